package dev.lockstep.chaos.check;

import dev.lockstep.chaos.history.Event.Lookup;
import dev.lockstep.chaos.history.Event.Send;
import dev.lockstep.chaos.history.Event.Submission;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/** P1 and P6: each key has one outcome, which never changes or disappears. */
final class OutcomeCheck {
  private OutcomeCheck() {}

  /** Returns the serial order: the submission of each committed version. */
  static NavigableMap<Long, Submission> orderCommits(
      List<Timeline> timelines, Violations violations) {
    Map<String, Outcome> outcomeByKey = new HashMap<>();
    NavigableMap<Long, Submission> commits = new TreeMap<>();
    for (Timeline timeline : timelines) {
      for (Outcome outcome : timeline.getOutcomes()) {
        Outcome first = outcomeByKey.putIfAbsent(outcome.key(), outcome);
        if (first != null) {
          violations.checkPromise(
              Promise.SINGLE_OUTCOME,
              first.version().equals(outcome.version()),
              "%s contradicts %s",
              outcome,
              first);
        }
      }
      for (Timeline.Decision decision : timeline.getDecisions()) {
        Submission submission = decision.submission();
        Outcome outcome = decision.outcome();
        if (outcome.version().isPresent()) {
          Submission other = commits.putIfAbsent(outcome.version().getAsLong(), submission);
          if (other != null) {
            violations.checkPromise(
                Promise.SINGLE_OUTCOME,
                other.key().equals(submission.key()),
                "%s has the version of key=%s",
                outcome,
                other.key());
          }
        }
      }
    }
    return commits;
  }

  static void checkResponses(Timeline timeline, Violations violations) {
    Map<String, Long> submissionTimes = new HashMap<>();
    timeline
        .listEvents(Submission.class)
        .forEach(submission -> submissionTimes.put(submission.key(), submission.timeMicros()));
    for (Outcome outcome : timeline.getOutcomes()) {
      violations.checkPromise(
          Promise.SINGLE_OUTCOME,
          submissionTimes.getOrDefault(outcome.key(), Long.MAX_VALUE) <= outcome.call().endMicros(),
          "%s precedes any commit request",
          outcome);
    }
    for (Lookup lookup : timeline.listEvents(Lookup.class)) {
      boolean isFinal = lookup.state().equals("committed") || lookup.state().equals("refused");
      timeline
          .findOutcomeBefore(lookup.key(), lookup.call())
          .filter(_ -> lookup.call().isSuccess())
          .ifPresent(
              outcome ->
                  violations.checkPromise(
                      Promise.DURABILITY, isFinal, "%s follows %s", lookup, outcome));
    }
    for (Send send : timeline.listEvents(Send.class)) {
      timeline
          .findOutcomeBefore(send.key(), send.call())
          .ifPresent(
              outcome ->
                  violations.checkPromise(
                      Promise.SINGLE_OUTCOME, isValidRetry(send), "%s follows %s", send, outcome));
    }
  }

  /** Returns whether {@code send} got a valid response for a key that already had an outcome. */
  private static boolean isValidRetry(Send send) {
    if (send.call().isRetryable()) {
      return true;
    }
    return send.altered()
        ? send.call().hasError("IDEMPOTENCY_KEY_REUSED")
        : send.replayed() || send.call().hasError("CONFLICT");
  }
}
