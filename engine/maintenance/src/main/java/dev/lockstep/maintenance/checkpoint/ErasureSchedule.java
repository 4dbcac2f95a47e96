package dev.lockstep.maintenance.checkpoint;

import com.google.common.collect.Comparators;
import dev.lockstep.commit.outcome.OutcomeIndex;
import dev.lockstep.format.root.CommitInfo;
import dev.lockstep.format.root.Head;
import dev.lockstep.format.root.RootPointer;
import dev.lockstep.format.root.VersionIndex;
import dev.lockstep.maintenance.MaintenanceContext;
import dev.lockstep.maintenance.cleanup.Collector;
import java.time.Duration;
import java.util.Set;
import java.util.stream.LongStream;

/**
 * Decides when the old metadata objects with dead nodes are rewritten. Such nodes can hold deleted
 * values, in bounds, conditions and hashes. See journal/checkpoint-erasure.md.
 */
final class ErasureSchedule {
  /** Half of the day that compaction leaves of the promised 7 days. */
  private static final Duration MAX_INTERVAL = Duration.ofHours(12);

  /**
   * The message of a refusal can quote a deleted value, and outcomes expire only when a pack is
   * written. So an idle warehouse erases at this interval, until its last refusal is gone.
   */
  private static final Duration REFUSAL_INTERVAL = MAX_INTERVAL;

  /** These commits remove no value, so an idle warehouse comes to rest. */
  private static final Set<String> CLEANUP_MESSAGES =
      Set.of(Checkpointer.MESSAGE, Collector.EXPIRE_MESSAGE, Collector.RELEASE_MESSAGE);

  private final MaintenanceContext context;

  /** What died up to this version needs no further erasure. */
  private long erasedVersion = -1;

  /** Starts as true, because the progress of an earlier process is unknown. */
  private boolean isPending = true;

  private boolean hasStarted;
  private boolean hadRefusalAtStart;
  private long lastStartNanos;

  ErasureSchedule(MaintenanceContext context) {
    this.context = context;
    this.lastStartNanos = context.scheduler().getNanos();
  }

  /** Returns whether to erase what died up to {@code version} now. */
  boolean isDue(long version, RootPointer latest, Duration minInterval) {
    isPending =
        isPending
            || hasDataCommit(erasedVersion, version, latest)
            || (context.scheduler().hasElapsed(lastStartNanos, REFUSAL_INTERVAL)
                && (hadRefusalAtStart || mayHaveRefusal(latest)));
    if (!isPending) {
      erasedVersion = Math.max(erasedVersion, version);
      return false;
    }
    // Each copy is stored for the whole period. The first does not wait for a long period, because
    // this timer starts again with each process.
    Duration rotationInterval =
        hasStarted ? context.retention().getPolicy().getRotationInterval() : minInterval;
    Duration interval = Comparators.min(rotationInterval, MAX_INTERVAL);
    return context.scheduler().hasElapsed(lastStartNanos, interval);
  }

  /** {@code previous} precedes the erasure's first commit, which can make refusals expire. */
  void recordStart(long version, RootPointer previous) {
    hadRefusalAtStart = mayHaveRefusal(previous);
    erasedVersion = version;
    isPending = false;
    hasStarted = true;
    lastStartNanos = context.scheduler().getNanos();
  }

  /**
   * Tests the versions after {@code startVersion}. One that has expired counts as such a commit.
   */
  private boolean hasDataCommit(long startVersion, long endVersion, RootPointer latest) {
    VersionIndex index = new VersionIndex(context.nodes(), Head.read(context.nodes(), latest));
    return !LongStream.rangeClosed(startVersion + 1, endVersion)
        .allMatch(
            version ->
                index
                    .findSnapshot(version)
                    .filter(snapshot -> isCleanup(snapshot.getRootManifest().commit()))
                    .isPresent());
  }

  private boolean mayHaveRefusal(RootPointer pointer) {
    return OutcomeIndex.mayHaveRefusal(context.nodes(), Head.read(context.nodes(), pointer));
  }

  private static boolean isCleanup(CommitInfo commit) {
    return commit.maintenance() && CLEANUP_MESSAGES.contains(commit.message());
  }
}
