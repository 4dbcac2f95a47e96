package dev.lockstep.chaos.check;

import dev.lockstep.chaos.history.Event;
import dev.lockstep.chaos.history.Event.Abandonment;
import dev.lockstep.chaos.history.Event.Audit;
import dev.lockstep.chaos.history.Event.Fault;
import dev.lockstep.chaos.history.Event.Hold;
import dev.lockstep.chaos.history.Event.LateCommit;
import dev.lockstep.chaos.history.Event.Lookup;
import dev.lockstep.chaos.history.Event.Read;
import dev.lockstep.chaos.history.Event.Send;
import dev.lockstep.chaos.history.Event.Start;
import dev.lockstep.chaos.history.Event.Submission;
import dev.lockstep.chaos.history.History;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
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
    NavigableMap<Long, Submission> commits = OutcomeCheck.orderCommits(timelines, violations);
    ConflictCheck conflicts =
        new ConflictCheck(ContentCheck.replayCommits(commits, timelines, violations), violations);
    long maxPendingMicros = 0;
    for (Timeline timeline : timelines) {
      OutcomeCheck.checkResponses(timeline, violations);
      conflicts.checkDecisions(timeline);
      VersionCheck.checkVersions(timeline, violations);
      ErrorCheck.checkErrors(timeline, violations);
      maxPendingMicros =
          Math.max(maxPendingMicros, RecoveryCheck.checkIntents(timeline, violations));
      // A file with only faults has no Start event.
      for (Start start : timeline.listEvents(Start.class)) {
        new RetentionCheck(timeline, start.retentionMicros(), violations).checkExpirations();
        CompletenessCheck.checkRecorder(timeline, violations);
      }
      timeline.listEvents(Audit.class).stream()
          .filter(audit -> !audit.passed())
          .forEach(audit -> violations.addViolation(Promise.CLUSTER_HEALTH, "%s", audit));
    }
    if (commits.size() < 2) {
      violations.addViolation(Promise.COMPLETE_HISTORY, "the workload committed nothing");
    }
    return new Report(
        violations.toList(),
        countOperations(timelines),
        maxPendingMicros,
        FaultImpact.measureImpacts(histories));
  }

  private static Map<String, Long> countOperations(List<Timeline> timelines) {
    return timelines.stream()
        .flatMap(
            timeline ->
                Stream.concat(
                    timeline.getDecisions().stream().map(HistoryChecker::describeDecision),
                    timeline.listEvents(Event.class).stream()
                        .flatMap(event -> describeEvent(event).stream())))
        .collect(Collectors.groupingBy(name -> name, TreeMap::new, Collectors.counting()));
  }

  private static String describeDecision(Timeline.Decision decision) {
    return decision.outcome().version().isPresent() ? "keys committed" : "keys refused";
  }

  private static Optional<String> describeEvent(Event event) {
    return Optional.ofNullable(
        switch (event) {
          case Read read when read.call().isSuccess() ->
              "pages by " + read.selector().kind().name().toLowerCase(Locale.ROOT);
          case Read read when read.call().hasError("VERSION_EXPIRED") -> "pages expired";
          case Send send -> send.altered() ? "keys reused for another request" : "commit requests";
          case Lookup _ -> "key lookups";
          case Hold _ -> "pin and tag requests";
          case Abandonment _ -> "abandoned attempts";
          case LateCommit _ -> "commits of discarded attempts";
          case Fault _ -> "faults";
          default -> null;
        });
  }
}
