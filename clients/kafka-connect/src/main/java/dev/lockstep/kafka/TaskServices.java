package dev.lockstep.kafka;

import dev.lockstep.client.LockstepHttpClient;
import dev.lockstep.common.MonotonicClock;
import org.apache.kafka.connect.sink.SinkTaskContext;

/** What the sessions of one task share. */
record TaskServices(
    SinkConfig config,
    SinkTaskContext context,
    LockstepHttpClient client,
    TopicLogs logs,
    MonotonicClock clock) {}
