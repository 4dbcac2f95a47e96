package dev.lockstep.maintenance.checkpoint;

import dev.lockstep.format.change.Change;
import dev.lockstep.format.ledger.LedgerSummary;
import dev.lockstep.format.pack.NodeRef;
import dev.lockstep.format.root.RootPointer;
import dev.lockstep.maintenance.MaintenanceContext;
import dev.lockstep.maintenance.MaintenanceMetrics;
import dev.lockstep.maintenance.PointerTimeline;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * Retires old metadata packs by having the sequencer copy what survives in them. It waits until a
 * pack is old enough for most of its nodes to be superseded. It rewrites the oldest checkpoints
 * once half of all checkpoint bytes are garbage, and those with dead nodes when {@link
 * ErasureSchedule} says so.
 */
public final class Checkpointer {
  static final String MESSAGE = "checkpoint";

  /**
   * A checkpoint and its cleanup write a few packs themselves. Tolerating this many lets an idle
   * warehouse come to rest.
   */
  private static final int MAX_IDLE_PACKS = 8;

  private static final long MIN_CHECKPOINT_GARBAGE_BYTES = 64 << 10;
  private static final long MAX_QUIET_REWRITE_BYTES = 1 << 20;

  /** Each copies 512 KiB, and about that much survives each second at 1,000 commits/s. */
  private static final int MAX_COMMITS_PER_STEP = 32;

  private final MaintenanceContext context;
  private final MaintenanceMetrics metrics;
  private final ErasureSchedule erasure;
  private Duration packAge;
  private PointerTimeline timeline;
  private long packsBefore;
  private long checkpointsBefore;
  private @Nullable CheckpointRetirement retirement;

  public Checkpointer(MaintenanceContext context, MaintenanceMetrics metrics) {
    this.context = context;
    this.metrics = metrics;
    this.erasure = new ErasureSchedule(context);
    this.packAge = context.getIntervalPolicy().getRotationInterval();
    this.timeline = new PointerTimeline(context.scheduler(), packAge);
  }

  /** Commits a bounded number of checkpoint steps, if any are due. Call it from one thread. */
  public void runStep() {
    Duration rotationInterval = context.getIntervalPolicy().getRotationInterval();
    if (!rotationInterval.equals(packAge)) {
      packAge = rotationInterval;
      timeline = new PointerTimeline(context.scheduler(), packAge);
    }
    RootPointer pointer = context.heads().readFromCatalog();
    timeline.record(pointer);
    pointer = startErasureIfDue(pointer);
    LedgerSummary ledger = context.openLedger(pointer).getSummary();
    advanceTargets(pointer.head(), ledger);
    boolean hasPacksToDrop =
        ledger.oldestPack() < packsBefore || ledger.oldestCheckpoint() < checkpointsBefore;
    for (int i = 0;
        i < MAX_COMMITS_PER_STEP && (hasPacksToDrop || needsRelocation(pointer.head()));
        i++) {
      pointer = commitCheckpoint();
      hasPacksToDrop = false;
    }
    continueRetirement();
  }

  private void continueRetirement() {
    for (int i = 0; i < MAX_COMMITS_PER_STEP && retirement != null; i++) {
      if (retirement.isFinished()) {
        retirement = null;
        return;
      }
      Change.RetireCheckpoints change =
          retirement.planChange(context.heads().readFromCatalog().head());
      if (!context.commitChange(change, MESSAGE)) {
        return;
      }
      retirement.recordCommit(change);
      metrics.checkpointCount.increment();
    }
  }

  private RootPointer commitCheckpoint() {
    context.commitChange(new Change.Checkpoint(packsBefore, checkpointsBefore), MESSAGE);
    metrics.checkpointCount.increment();
    return context.heads().readFromCatalog();
  }

  /** Returns the latest pointer. A node that died by some pack is in no later object. */
  private RootPointer startErasureIfDue(RootPointer latest) {
    RootPointer old = timeline.findPointerOlderThan(packAge).orElse(null);
    if (old == null || retirement != null || !erasure.isDue(old.version(), latest, packAge)) {
      return latest;
    }
    packsBefore = Math.max(packsBefore, old.getSequence() + 1);
    RootPointer pointer = commitCheckpoint();
    retirement =
        new CheckpointRetirement(
            context.nodes(), pointer.head(), context.openLedger(pointer), old.getSequence());
    erasure.recordStart(old.version(), latest);
    return pointer;
  }

  private void advanceTargets(NodeRef head, LedgerSummary ledger) {
    long oldSequence =
        timeline.findPointerOlderThan(packAge).map(RootPointer::getSequence).orElse(0L);
    // A pack with files is never tolerated, because it would keep deleted rows in the store.
    if (oldSequence - ledger.oldestPack() >= MAX_IDLE_PACKS
        || ledger.oldestPackWithFiles() <= oldSequence) {
      packsBefore = Math.max(packsBefore, oldSequence + 1);
      // A small, quiet warehouse can afford to leave no dead checkpoint behind.
      boolean quiet = head.pack().sequence() - oldSequence <= MAX_IDLE_PACKS;
      if (quiet && head.checkpointBytes() <= MAX_QUIET_REWRITE_BYTES) {
        checkpointsBefore = head.pack().sequence() + 1;
      }
    }
    long garbageBytes = ledger.checkpointBytes() - head.checkpointBytes();
    boolean previousPassFinished = ledger.oldestCheckpoint() >= checkpointsBefore;
    if (previousPassFinished
        && garbageBytes > Math.max(head.checkpointBytes(), MIN_CHECKPOINT_GARBAGE_BYTES)) {
      checkpointsBefore =
          ledger.oldestCheckpoint()
              + Math.ceilDiv(head.pack().sequence() + 1 - ledger.oldestCheckpoint(), 4);
    }
  }

  private boolean needsRelocation(NodeRef head) {
    return head.oldestPack() < packsBefore || head.oldestCheckpoint() < checkpointsBefore;
  }
}
