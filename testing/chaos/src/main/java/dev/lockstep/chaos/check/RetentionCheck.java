package dev.lockstep.chaos.check;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import dev.lockstep.chaos.history.Call;
import dev.lockstep.chaos.history.Event.Hold;
import dev.lockstep.chaos.history.Event.Selection;
import dev.lockstep.chaos.history.Event.Send;
import dev.lockstep.chaos.history.Event.Submission;
import dev.lockstep.chaos.history.Selector;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** P8: a version is reported as expired only after the retention period since its last use. */
final class RetentionCheck {
  /** The cluster used a version at some time between the start and the end. */
  private record Use(long startMicros, long endMicros) {}

  private final Timeline timeline;
  private final long retentionMicros;
  private final Violations violations;
  private final ListMultimap<Long, Use> usesByVersion = ArrayListMultimap.create();
  private final ListMultimap<String, Use> usesByPin = ArrayListMultimap.create();
  private final ListMultimap<String, Use> usesByTimestamp = ArrayListMultimap.create();

  /** Times at which a version was the latest. Unlike a pin, that retains all later versions too. */
  private final ListMultimap<Long, Use> usesAsLatest = ArrayListMultimap.create();

  RetentionCheck(Timeline timeline, long retentionMicros, Violations violations) {
    this.timeline = timeline;
    this.retentionMicros = retentionMicros;
    this.violations = violations;
    timeline.listEvents(Selection.class).stream()
        .filter(selection -> selection.call().isSuccess())
        // A stale read writes no pin.
        .filter(selection -> selection.selector().kind() != Selector.Kind.STALE)
        .forEach(this::indexSelection);
    for (Timeline.Decision decision : timeline.getDecisions()) {
      Submission submission = decision.submission();
      Outcome outcome = decision.outcome();
      Use use = new Use(submission.timeMicros(), outcome.call().endMicros());
      outcome.version().ifPresent(version -> usesAsLatest.put(version, use));
    }
    usesByVersion.putAll(usesAsLatest);
  }

  void checkExpirations() {
    for (Selection selection : timeline.listEvents(Selection.class)) {
      if (!selection.call().isRetryable() && isGuaranteed(selection)) {
        violations.checkPromise(
            Promise.RETENTION,
            !selection.call().hasError("VERSION_EXPIRED", "VERSION_NOT_FOUND"),
            "%s",
            selection);
      }
    }
    Map<String, Long> baseVersions = new HashMap<>();
    for (Submission submission : timeline.listEvents(Submission.class)) {
      baseVersions.put(submission.key(), submission.commit().baseVersion());
    }
    for (Send send : timeline.listEvents(Send.class)) {
      long baseVersion = baseVersions.getOrDefault(send.key(), 0L);
      if (!send.call().isRetryable() && isCovered(send.call(), usesAsLatest.get(baseVersion))) {
        violations.checkPromise(
            Promise.RETENTION,
            !send.call().hasError("VERSION_EXPIRED"),
            "base=%d: %s",
            baseVersion,
            send);
      }
    }
  }

  private void indexSelection(Selection selection) {
    Use use = new Use(selection.call().startMicros(), selection.call().endMicros());
    boolean isLatest = selection.selector().kind() == Selector.Kind.LATEST;
    (isLatest ? usesAsLatest : usesByVersion).put(selection.version(), use);
    if (selection instanceof Hold hold) {
      usesByPin.put(hold.name(), use);
    }
    if (selection.selector().kind() == Selector.Kind.TIMESTAMP) {
      usesByTimestamp.put(selection.selector().argument(), use);
    }
  }

  private boolean isGuaranteed(Selection selection) {
    Selector selector = selection.selector();
    return switch (selector.kind()) {
      // The recorder asks only for versions that exist, and deletes a tag after its last read.
      case LATEST, STALE, MIN_VERSION, TAG -> true;
      case VERSION -> isCovered(selection.call(), usesByVersion.get(selector.version()));
      case PIN -> isCovered(selection.call(), usesByPin.get(selector.argument()));
      case TIMESTAMP -> isCovered(selection.call(), usesByTimestamp.get(selector.argument()));
    };
  }

  private boolean isCovered(Call call, List<Use> uses) {
    return uses.stream()
        .anyMatch(
            use ->
                use.endMicros() < call.startMicros()
                    && call.endMicros() < use.startMicros() + retentionMicros);
  }
}
