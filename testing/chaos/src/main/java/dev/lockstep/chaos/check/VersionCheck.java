package dev.lockstep.chaos.check;

import dev.lockstep.chaos.history.Event.Selection;
import dev.lockstep.chaos.history.Event.Submission;
import dev.lockstep.chaos.history.Selector;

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
      if (outcome.version().orElse(Long.MAX_VALUE) <= knownVersion) {
        violations.addViolation(
            Promise.FRESHNESS, "%s was first sent after version=%d existed", outcome, knownVersion);
      }
    }
  }

  private static void checkSelection(
      Selection selection, Timeline timeline, Violations violations) {
    Selector selector = selection.selector();
    long minVersion =
        switch (selector.kind()) {
          case LATEST -> timeline.getMaxVersionBefore(selection.call().startMicros());
          case MIN_VERSION -> selector.version();
          // A timestamp is on the sequencer's clock, so only the contents can be checked.
          case TIMESTAMP -> 0;
          case VERSION, PIN, TAG -> {
            if (selection.version() != selector.version()) {
              violations.addViolation(Promise.SELECTED_VERSION, "%s", selection);
            }
            yield 0;
          }
        };
    if (selection.version() < minVersion) {
      violations.addViolation(Promise.FRESHNESS, "expected version>=%d: %s", minVersion, selection);
    }
  }
}
