package dev.lockstep.chaos.check;

import com.google.common.collect.ListMultimap;
import com.google.common.collect.Multimaps;
import dev.lockstep.chaos.history.Event.Abandonment;
import dev.lockstep.chaos.history.Event.LateCommit;
import dev.lockstep.chaos.history.Event.Lookup;
import dev.lockstep.chaos.history.Event.Send;
import java.util.stream.LongStream;

/** P5: no key stays pending for 30 s without a writer, and a discarded attempt never commits. */
final class RecoveryCheck {
  private static final long MAX_PENDING_MICROS = 30_000_000;

  private RecoveryCheck() {}

  /** Returns the longest time for which a key was seen pending after its writer had stopped. */
  static long checkIntents(Timeline timeline, Violations violations) {
    ListMultimap<String, Send> sends = Multimaps.index(timeline.listEvents(Send.class), Send::key);
    ListMultimap<String, Abandonment> abandonments =
        Multimaps.index(timeline.listEvents(Abandonment.class), Abandonment::key);
    long maxPendingMicros = 0;
    for (Lookup lookup : timeline.listEvents(Lookup.class)) {
      if (!lookup.state().equals("pending")) {
        continue;
      }
      long lastActivityMicros =
          LongStream.concat(
                  abandonments.get(lookup.key()).stream().mapToLong(Abandonment::timeMicros),
                  sends.get(lookup.key()).stream()
                      .filter(send -> send.call().startMicros() <= lookup.call().endMicros())
                      .mapToLong(send -> send.call().endMicros()))
              .max()
              .orElse(0);
      long pendingMicros = lookup.call().startMicros() - lastActivityMicros;
      maxPendingMicros = Math.max(maxPendingMicros, pendingMicros);
      violations.checkPromise(
          Promise.INTENT_RECOVERY,
          pendingMicros <= MAX_PENDING_MICROS,
          "%d ms without a writer: %s",
          pendingMicros / 1000,
          lookup);
    }
    for (LateCommit commit : timeline.listEvents(LateCommit.class)) {
      violations.checkPromise(
          Promise.INTENT_RECOVERY, !commit.call().isSuccess(), "a discarded attempt: %s", commit);
    }
    return maxPendingMicros;
  }
}
