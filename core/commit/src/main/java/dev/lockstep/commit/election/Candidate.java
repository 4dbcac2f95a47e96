package dev.lockstep.commit.election;

import com.google.common.collect.Comparators;
import dev.lockstep.catalog.Catalog;
import dev.lockstep.catalog.Entry;
import dev.lockstep.catalog.Operation;
import dev.lockstep.catalog.Revision;
import dev.lockstep.catalog.TransactionResult;
import dev.lockstep.catalog.TransactionResult.Applied;
import dev.lockstep.commit.runtime.Deadline;
import dev.lockstep.commit.runtime.Scheduler;
import dev.lockstep.common.ErrorCode;
import dev.lockstep.common.LockstepException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Decides when a node takes the next epoch. One thread polls; any may call {@link #isStandby},
 * {@link #listStandbys}, {@link #recordSequencerProgress} and the methods for yielding.
 *
 * <p>The few candidates that hold a {@link StandbySlot} poll the heartbeat often. The others poll
 * rarely, so that a large cluster is no load on the catalog, and take over only if the sequencer
 * and all standbys fail together. A mistaken takeover costs time, never correctness.
 *
 * <p>A stall of the catalog's writes, or of the whole machine, also stops the heartbeat. So a
 * candidate first completes a write of its own, and then leaves the sequencer time for one. See
 * journal/bugs/stall-deposes-sequencer.md.
 */
public final class Candidate implements AutoCloseable {
  private static final Duration HEARTBEAT_TIMEOUT = Duration.ofSeconds(1);

  /** For the hot standby of a busy sequencer, whose packs show its progress every few ms. */
  private static final Duration PROGRESS_TIMEOUT = Duration.ofMillis(650);

  /** The last part of each timeout. It exceeds {@link Heartbeat#INTERVAL}. */
  private static final Duration CONFIRMATION_TIME = Duration.ofMillis(350);

  /** The head start of the hot standby. */
  private static final Duration YIELD_DELAY = Duration.ofMillis(200);

  /** The head start of all other standbys over a slow one. */
  private static final Duration SLOW_YIELD_DELAY = Duration.ofSeconds(1);

  /** A slower poll has waited for the catalog, as in its election, and so has the sequencer. */
  private static final Duration MAX_POLL_DURATION = Duration.ofMillis(400);

  private static final Duration STANDBY_POLL_INTERVAL = Duration.ofMillis(125);
  private static final Duration BACKGROUND_POLL_INTERVAL = Duration.ofSeconds(3);

  private final Catalog catalog;
  private final NodeIdentity identity;
  private final Scheduler scheduler;
  private final StandbySlot slot;

  private @Nullable Revision observedHeartbeat;
  private long observedAtNanos;

  /** Set while the heartbeat is late although the catalog has completed a write. */
  private @Nullable Deadline takeoverTime;

  private volatile long progressAtNanos;
  private volatile boolean isYielding;
  private volatile boolean isSlow;

  public Candidate(Catalog catalog, NodeIdentity identity, String zone, Scheduler scheduler) {
    this.catalog = catalog;
    this.identity = identity;
    this.scheduler = scheduler;
    this.progressAtNanos = scheduler.getNanos() - HEARTBEAT_TIMEOUT.toNanos();
    this.slot = new StandbySlot(catalog, identity, zone, scheduler);
  }

  /**
   * Polls the heartbeat once, and takes the next epoch if it was released or has timed out.
   *
   * @throws LockstepException if the catalog is unavailable
   */
  public Optional<Lease> pollHeartbeat() {
    // Cleared first: time during which the catalog is unreachable says nothing about the holder.
    Revision previous = observedHeartbeat;
    observedHeartbeat = null;
    Deadline pendingTakeover = takeoverTime;
    takeoverTime = null;
    long startNanos = scheduler.getNanos();
    slot.refreshSlot();
    Optional<Entry> heartbeat = catalog.readStale(Heartbeat.PATH);
    if (heartbeat.isEmpty()) {
      return Optional.empty();
    }
    observedHeartbeat = heartbeat.get().revision();
    long lastProgressNanos = progressAtNanos;
    if (!observedHeartbeat.equals(previous)
        || scheduler.hasElapsed(startNanos, MAX_POLL_DURATION)) {
      observedAtNanos = scheduler.getNanos();
    } else if (lastProgressNanos - observedAtNanos > 0) {
      observedAtNanos = lastProgressNanos;
    } else if (pendingTakeover != null
        && !scheduler.hasElapsed(pendingTakeover.nanos(), MAX_POLL_DURATION)) {
      takeoverTime = pendingTakeover;
    }
    boolean isVacant =
        heartbeat.get().value().equals(Heartbeat.RELEASED)
            ? scheduler.hasElapsed(observedAtNanos, getYieldDelay())
            : takeoverTime != null && takeoverTime.hasPassed();
    if (isVacant) {
      takeoverTime = null;
      return replaceLease(Lease.readLatest(catalog), heartbeat.get());
    }
    if (takeoverTime == null && getSuspicionTime().hasPassed()) {
      // A linearizable read waits for the catalog's earlier writes.
      var _ = Lease.readLatest(catalog);
      takeoverTime = Deadline.createAfter(scheduler, CONFIRMATION_TIME);
    }
    return Optional.empty();
  }

  /** Records that the sequencer has sent a pack, which counts as a heartbeat. */
  public void recordSequencerProgress() {
    progressAtNanos = scheduler.getNanos();
  }

  /** Sets whether another standby is better prepared to take over. */
  public void setYielding(boolean newIsYielding) {
    isYielding = newIsYielding;
  }

  /** Returns for how long this node leaves a vacant epoch to another standby. */
  public Duration getYieldDelay() {
    return isSlow ? SLOW_YIELD_DELAY : isYielding ? YIELD_DELAY : Duration.ZERO;
  }

  /** Sets whether this node is much slower than its peers. */
  public void setSlow(boolean newIsSlow) {
    isSlow = newIsSlow;
  }

  private Deadline getSuspicionTime() {
    boolean wasBusy = observedAtNanos - progressAtNanos < Heartbeat.INTERVAL.toNanos();
    Duration timeout = wasBusy ? PROGRESS_TIMEOUT : HEARTBEAT_TIMEOUT.plus(getYieldDelay());
    return new Deadline(scheduler, observedAtNanos + timeout.minus(CONFIRMATION_TIME).toNanos());
  }

  /**
   * Takes the next epoch at once if this node, or a previous process with its identity, holds the
   * current one. That fences the holder's own transactions with unknown outcomes.
   */
  public Optional<Lease> replaceOwnLease() {
    Lease current = Lease.readLatest(catalog);
    return current.holder().equals(identity) ? replaceLease(current) : Optional.empty();
  }

  /** Takes the epoch after that of {@code current}, even if its holder writes heartbeats. */
  public Optional<Lease> replaceLease(Lease current) {
    return catalog.read(Heartbeat.PATH).flatMap(heartbeat -> replaceLease(current, heartbeat));
  }

  public boolean isStandby() {
    return slot.isHeld();
  }

  /** Returns the holders of the standby slots, from one catalog replica. */
  public List<NodeIdentity> listStandbys() {
    return slot.listHolders();
  }

  /** Returns how long to wait before the next {@link #pollHeartbeat}. */
  public Duration getPollDelay() {
    Duration interval = isStandby() ? STANDBY_POLL_INTERVAL : BACKGROUND_POLL_INTERVAL;
    Duration delay =
        Duration.ofNanos((long) (interval.toNanos() * scheduler.getRandom().nextDouble(0.8, 1.2)));
    Deadline nextStep =
        takeoverTime != null ? takeoverTime : isStandby() ? getSuspicionTime() : null;
    return nextStep == null || nextStep.hasPassed()
        ? delay
        : Comparators.min(delay, nextStep.getRemaining());
  }

  /** Frees this node's standby slot. */
  @Override
  public void close() {
    slot.releaseSlot();
  }

  private Optional<Lease> replaceLease(Lease current, Entry heartbeat) {
    long epoch = current.epoch() + 1;
    // The heartbeat's revision is a condition, so a stale read cannot depose a live sequencer.
    TransactionResult result =
        catalog.transact(
            new Operation.Update(
                Lease.PATH, current.revision(), Lease.encodeValue(epoch, identity)),
            new Operation.Update(Heartbeat.PATH, heartbeat.revision(), Heartbeat.ALIVE));
    return switch (result) {
      case Applied applied ->
          Optional.of(new Lease(epoch, identity, applied.getRevision(Lease.PATH)));
      case TransactionResult.Rejected _ -> Optional.empty();
      case TransactionResult.Unknown(String cause) ->
          throw new LockstepException(
              ErrorCode.UNAVAILABLE,
              "the takeover of epoch=%d has an unknown result: %s".formatted(epoch, cause));
    };
  }
}
