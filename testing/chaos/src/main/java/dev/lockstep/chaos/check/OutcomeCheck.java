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
        if (first != null && !first.version().equals(outcome.version())) {
          violations.addViolation(Promise.SINGLE_OUTCOME, "%s contradicts %s", outcome, first);
        }
      }
      for (Timeline.Decision decision : timeline.getDecisions()) {
        Submission submission = decision.submission();
        Outcome outcome = decision.outcome();
        if (outcome.version().isPresent()) {
          Submission other = commits.putIfAbsent(outcome.version().getAsLong(), submission);
          if (other != null && !other.key().equals(submission.key())) {
            violations.addViolation(
                Promise.SINGLE_OUTCOME, "%s has the version of key=%s", outcome, other.key());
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
      if (submissionTimes.getOrDefault(outcome.key(), Long.MAX_VALUE)
          > outcome.call().endMicros()) {
        violations.addViolation(Promise.SINGLE_OUTCOME, "%s precedes any commit request", outcome);
      }
    }
    for (Lookup lookup : timeline.listEvents(Lookup.class)) {
      if (lookup.state().equals("absent") || lookup.state().equals("pending")) {
        timeline
            .findOutcomeBefore(lookup.key(), lookup.call())
            .ifPresent(
                outcome ->
                    violations.addViolation(Promise.DURABILITY, "%s follows %s", lookup, outcome));
      }
    }
    for (Send send : timeline.listEvents(Send.class)) {
      timeline
          .findOutcomeBefore(send.key(), send.call())
          .filter(_ -> !isValidRetry(send))
          .ifPresent(
              outcome ->
                  violations.addViolation(Promise.SINGLE_OUTCOME, "%s follows %s", send, outcome));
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
