package dev.lockstep.chaos.check;

import dev.lockstep.chaos.history.Event.Read;
import dev.lockstep.chaos.history.Event.Selection;
import dev.lockstep.chaos.history.Event.Submission;
import dev.lockstep.chaos.history.Selector;
import java.time.Instant;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.TimeUnit;

/** P3 and P4: every response has a version that its selector and real time allow. */
final class VersionCheck {
  private VersionCheck() {}

  static void checkVersions(Timeline timeline, Violations violations) {
    for (Selection selection : timeline.listEvents(Selection.class)) {
      if (selection.call().isSuccess()) {
        checkSelection(selection, timeline, violations);
      }
    }
    for (Timeline.Decision decision : timeline.getDecisions()) {
      Submission submission = decision.submission();
      Outcome outcome = decision.outcome();
      long knownVersion = timeline.getMaxVersionBefore(submission.timeMicros());
      if (outcome.version().isPresent()) {
        violations.checkPromise(
            Promise.FRESHNESS,
            outcome.version().getAsLong() > knownVersion,
            "%s was first sent after version=%d existed",
            outcome,
            knownVersion);
      }
    }
  }

  /** Equal timestamps select one version, and a later timestamp never selects an earlier one. */
  static void checkTimestamps(List<Timeline> timelines, Violations violations) {
    List<Read> reads =
        timelines.stream()
            .flatMap(timeline -> timeline.listEvents(Read.class).stream())
            .filter(
                read ->
                    read.call().isSuccess() && read.selector().kind() == Selector.Kind.TIMESTAMP)
            .sorted(Comparator.comparing(read -> Instant.parse(read.selector().argument())))
            .toList();
    for (int index = 1; index < reads.size(); index++) {
      Read previous = reads.get(index - 1);
      Read read = reads.get(index);
      violations.checkPromise(
          Promise.TIMESTAMP_ORDER,
          read.selector().equals(previous.selector())
              ? read.version() == previous.version()
              : read.version() >= previous.version(),
          "%s read version=%d in %s, but %s read version=%d in %s",
          previous.selector().argument(),
          previous.version(),
          previous.call(),
          read.selector().argument(),
          read.version(),
          read.call());
    }
  }

  private static void checkSelection(
      Selection selection, Timeline timeline, Violations violations) {
    Selector selector = selection.selector();
    switch (selector.kind()) {
      case LATEST ->
          checkFreshness(
              selection, timeline.getMaxVersionBefore(selection.call().startMicros()), violations);
      case STALE -> checkStaleness(selection, timeline, violations);
      case MIN_VERSION -> checkFreshness(selection, selector.version(), violations);
      case VERSION, PIN, TAG ->
          violations.checkPromise(
              Promise.SELECTED_VERSION, selection.version() == selector.version(), "%s", selection);
      // A timestamp is on the cluster's clock, so it can only be compared with other timestamps.
      case TIMESTAMP -> {}
    }
  }

  /** The version was the latest at most {@code staleness_ms} before the request was sent. */
  private static void checkStaleness(
      Selection selection, Timeline timeline, Violations violations) {
    long stalenessMillis = Long.parseLong(selection.selector().argument());
    long minVersion =
        timeline.getMaxVersionBefore(
            selection.call().startMicros() - TimeUnit.MILLISECONDS.toMicros(stalenessMillis));
    violations.checkPromise(
        Promise.STALENESS_BOUND,
        stalenessMillis <= selection.selector().version() && selection.version() >= minVersion,
        "expected version>=%d and staleness_ms<=%d: %s",
        minVersion,
        selection.selector().version(),
        selection);
  }

  private static void checkFreshness(Selection selection, long minVersion, Violations violations) {
    violations.checkPromise(
        Promise.FRESHNESS,
        selection.version() >= minVersion,
        "expected version>=%d: %s",
        minVersion,
        selection);
  }
}
