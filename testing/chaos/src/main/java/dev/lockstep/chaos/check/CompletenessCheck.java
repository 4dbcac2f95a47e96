package dev.lockstep.chaos.check;

import dev.lockstep.chaos.history.Event.End;
import dev.lockstep.chaos.history.Event.Lookup;
import dev.lockstep.chaos.history.Event.Read;
import dev.lockstep.chaos.history.Event.Send;
import dev.lockstep.chaos.history.Event.Submission;
import dev.lockstep.chaos.history.ScanResult;
import dev.lockstep.chaos.model.Filter;
import dev.lockstep.chaos.model.Operation;
import dev.lockstep.chaos.model.Table;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/** Keeps an empty or truncated history from passing. */
final class CompletenessCheck {
  private CompletenessCheck() {}

  static void checkRecorder(Timeline timeline, Violations violations) {
    violations.checkPromise(
        Promise.COMPLETE_HISTORY,
        !timeline.listEvents(End.class).isEmpty(),
        "%s has no End event",
        timeline.getName());
    Map<String, Long> lastSendTimes = new HashMap<>();
    for (Send send : timeline.listEvents(Send.class)) {
      lastSendTimes.merge(send.key(), send.call().endMicros(), Math::max);
    }
    Set<String> resolvedKeys =
        timeline.listEvents(Lookup.class).stream()
            .filter(lookup -> lookup.call().isSuccess() && !lookup.state().equals("pending"))
            .filter(
                lookup ->
                    lookup.call().startMicros() >= lastSendTimes.getOrDefault(lookup.key(), 0L))
            .map(Lookup::key)
            .collect(Collectors.toSet());
    for (Submission submission : timeline.listEvents(Submission.class)) {
      violations.checkPromise(
          Promise.COMPLETE_HISTORY,
          resolvedKeys.contains(submission.key()),
          "key=%s has no final lookup",
          submission.key());
    }
    checkFinalReads(timeline, violations);
  }

  /** Every table must have been read whole, at a version that includes its last commit. */
  private static void checkFinalReads(Timeline timeline, Violations violations) {
    Map<Table, Long> readVersions = new HashMap<>();
    for (Read read : timeline.listEvents(Read.class)) {
      read.results().stream()
          .filter(result -> !result.readsView() && result.policy() == null)
          .map(ScanResult::scan)
          .filter(scan -> scan.filter().equals(Filter.ALL))
          .forEach(scan -> readVersions.merge(scan.table(), read.version(), Math::max));
    }
    Set<Table> unreadTables = new HashSet<>();
    for (Timeline.Decision decision : timeline.getDecisions()) {
      Submission submission = decision.submission();
      Outcome outcome = decision.outcome();
      submission.commit().operations().stream()
          .map(Operation::table)
          .filter(table -> readVersions.getOrDefault(table, 0L) < outcome.version().orElse(0))
          .forEach(unreadTables::add);
    }
    violations.checkPromise(
        Promise.COMPLETE_HISTORY, unreadTables.isEmpty(), "no final read of %s", unreadTables);
  }
}
