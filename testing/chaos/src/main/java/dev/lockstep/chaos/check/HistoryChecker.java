package dev.lockstep.chaos.check;

import dev.lockstep.chaos.history.Event;
import dev.lockstep.chaos.history.Event.Abandonment;
import dev.lockstep.chaos.history.Event.Audit;
import dev.lockstep.chaos.history.Event.Denial;
import dev.lockstep.chaos.history.Event.Fault;
import dev.lockstep.chaos.history.Event.Hold;
import dev.lockstep.chaos.history.Event.LateCommit;
import dev.lockstep.chaos.history.Event.Lookup;
import dev.lockstep.chaos.history.Event.Read;
import dev.lockstep.chaos.history.Event.Send;
import dev.lockstep.chaos.history.Event.SerializationFailure;
import dev.lockstep.chaos.history.Event.Start;
import dev.lockstep.chaos.history.Event.Submission;
import dev.lockstep.chaos.history.History;
import dev.lockstep.chaos.history.Selector;
import dev.lockstep.chaos.model.Operation.Import;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Checks the histories of all recorders of one run.
 *
 * <p>Versions give the serial order of all commits, so no search is needed. Real-time order is
 * compared only within a recorder, so clocks on different machines need not agree.
 */
public final class HistoryChecker {
  private HistoryChecker() {}

  public static Report checkHistories(List<History> histories) {
    Violations violations = new Violations();
    List<Timeline> timelines = histories.stream().map(Timeline::new).toList();
    VersionCheck.checkTimestamps(timelines, violations);
    NavigableMap<Long, Submission> commits = OutcomeCheck.orderCommits(timelines, violations);
    ConflictCheck conflicts =
        new ConflictCheck(ContentCheck.replayCommits(commits, timelines, violations), violations);
    long maxPendingMicros = 0;
    for (Timeline timeline : timelines) {
      OutcomeCheck.checkResponses(timeline, violations);
      conflicts.checkDecisions(timeline);
      VersionCheck.checkVersions(timeline, violations);
      ErrorCheck.checkErrors(timeline, violations);
      DenialCheck.checkDenials(timeline, commits, violations);
      maxPendingMicros =
          Math.max(maxPendingMicros, RecoveryCheck.checkIntents(timeline, violations));
      // A file with only faults has no Start event.
      for (Start start : timeline.listEvents(Start.class)) {
        new RetentionCheck(timeline, start.retentionMicros(), violations).checkExpirations();
        CompletenessCheck.checkRecorder(timeline, violations);
      }
      for (Audit audit : timeline.listEvents(Audit.class)) {
        Promise promise =
            switch (audit.name()) {
              case Audit.ROW_EXPIRY -> Promise.ROW_EXPIRY;
              case Audit.STREAM_POSITION -> Promise.STREAM_POSITION;
              case Audit.CLONE_CONTENTS -> Promise.CLONE_CONTENTS;
              case Audit.BRANCH_CONTENTS -> Promise.BRANCH_CONTENTS;
              case Audit.MERGED_HISTORY -> Promise.SNAPSHOT_CONTENTS;
              case Audit.MECHANISMS -> Promise.COMPLETE_HISTORY;
              default -> Promise.CLUSTER_HEALTH;
            };
        violations.checkPromise(promise, audit.passed(), "%s", audit);
      }
      for (Fault fault : timeline.listEvents(Fault.class)) {
        violations.checkPromise(Promise.FAULT_CONTAINMENT, fault.failure() == null, "%s", fault);
      }
    }
    violations.checkPromise(
        Promise.COMPLETE_HISTORY, commits.size() >= 2, "the workload committed nothing");
    return new Report(
        violations.toList(),
        violations.getCheckCounts(),
        countOperations(timelines),
        maxPendingMicros,
        FaultImpact.measureImpacts(histories));
  }

  private static Map<String, Long> countOperations(List<Timeline> timelines) {
    return timelines.stream()
        .flatMap(
            timeline ->
                Stream.concat(
                    timeline.getDecisions().stream().flatMap(HistoryChecker::describeDecision),
                    timeline.listEvents(Event.class).stream()
                        .flatMap(HistoryChecker::describeEvent)))
        .collect(Collectors.groupingBy(name -> name, TreeMap::new, Collectors.counting()));
  }

  private static Stream<String> describeDecision(Timeline.Decision decision) {
    if (decision.outcome().version().isEmpty()) {
      return Stream.of("keys refused");
    }
    return Stream.concat(
        Stream.of("keys committed"),
        decision.submission().commit().operations().stream()
            .filter(Import.class::isInstance)
            .map(_ -> "files imported"));
  }

  private static Stream<String> describeEvent(Event event) {
    if (event instanceof Read read && read.call().isSuccess()) {
      return describeRead(read);
    }
    return Stream.ofNullable(
        switch (event) {
          case Read read when read.call().hasError("VERSION_EXPIRED") -> "pages expired";
          case Send send when send.altered() -> "keys reused for another request";
          case Send send -> "commit requests through " + send.call().describeInterface();
          case SerializationFailure _ -> "serialization failures";
          case Denial _ -> "pages of dropped tables denied to tenants";
          case Lookup _ -> "key lookups";
          case Hold _ -> "pin and tag requests";
          case Abandonment _ -> "abandoned attempts";
          case LateCommit _ -> "commits of discarded attempts";
          case Fault _ -> "faults";
          default -> null;
        });
  }

  private static Stream<String> describeRead(Read read) {
    List<String> names = new ArrayList<>();
    names.add("pages by " + read.selector().kind().name().toLowerCase(Locale.ROOT));
    names.add("pages through " + read.call().describeInterface());
    if (read.form() != Selector.Form.FIELD) {
      names.add("selectors in a SQL " + read.form().name().toLowerCase(Locale.ROOT));
    }
    read.results().stream()
        .filter(result -> result.executor() != null)
        .forEach(result -> names.add("statements over HTTP on the executor " + result.executor()));
    return names.stream();
  }
}
