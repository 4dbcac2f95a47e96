package dev.lockstep.kafka;

import dev.lockstep.client.LockstepHttpClient;
import dev.lockstep.common.MonotonicClock;
import java.time.InstantSource;
import org.apache.kafka.connect.sink.SinkTaskContext;

/** What the sessions of one task share. */
record TaskServices(
    SinkConfig config,
    SinkTaskContext context,
    LockstepHttpClient client,
    TopicLogs logs,
    DeadLetterQueue deadLetters,
    MonotonicClock clock,
    InstantSource wallClock) {}
