package dev.lockstep.chaos.check;

import dev.lockstep.chaos.history.Event.Read;
import dev.lockstep.chaos.history.Event.Selection;
import dev.lockstep.chaos.history.Event.Submission;
import dev.lockstep.chaos.history.Selector;
import java.time.Instant;
import java.util.Comparator;
import java.util.List;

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
      case MIN_VERSION -> checkFreshness(selection, selector.version(), violations);
      case VERSION, PIN, TAG ->
          violations.checkPromise(
              Promise.SELECTED_VERSION, selection.version() == selector.version(), "%s", selection);
      // A timestamp is on the cluster's clock, so it can only be compared with other timestamps.
      case TIMESTAMP -> {}
    }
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
