package dev.lockstep.server.query;

import dev.lockstep.common.ErrorCode;
import dev.lockstep.common.LockstepException;
import dev.lockstep.server.service.RunQueue;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;

/**
 * Bounds the pages that a node plans, fetches and executes at once. Thread-safe.
 *
 * <p>A page waits or is refused before it has cost anything. Without this bound, an overloaded node
 * shares its cores among hundreds of pages, finishes none in time, and never recovers; see
 * journal/overload.md.
 */
final class PageQueue {
  /** A page also waits for the store, so a core needs several to stay busy. */
  private static final int SLOTS_PER_CORE = 4;

  private static final int MIN_SLOTS = 8;

  /** By then the client has probably retried. */
  private static final Duration MAX_WAIT = Duration.ofSeconds(5);

  /** A page that runs longer gives up its slot, so that long scans cannot block panels. */
  private static final Duration MAX_SLOT_TIME = Duration.ofSeconds(2);

  /** The right to execute one page. */
  interface Slot extends AutoCloseable {
    @Override
    void close();
  }

  private final Semaphore slots;
  private final Duration maxWait;
  private final Duration maxSlotTime;

  PageQueue(int slotCount, Duration maxWait, Duration maxSlotTime) {
    this.slots = new Semaphore(slotCount, /* fair= */ true);
    this.maxWait = maxWait;
    this.maxSlotTime = maxSlotTime;
  }

  static PageQueue create(int coreCount) {
    return new PageQueue(Math.max(MIN_SLOTS, SLOTS_PER_CORE * coreCount), MAX_WAIT, MAX_SLOT_TIME);
  }

  boolean hasFreeSlot() {
    return slots.availablePermits() > 0;
  }

  /** Waits for a slot, or throws {@code OVERLOADED}. */
  Slot acquireSlot() {
    try {
      if (!slots.tryAcquire(maxWait.toNanos(), TimeUnit.NANOSECONDS)) {
        throw new LockstepException(
            ErrorCode.OVERLOADED,
            "the query waited %d ms for its turn on this node; retry later"
                .formatted(maxWait.toMillis()));
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new LockstepException(ErrorCode.UNAVAILABLE, "the query was interrupted", e);
    }
    RunQueue.SYSTEM.waitUntilShort();
    CompletableFuture<Boolean> release = new CompletableFuture<>();
    var _ =
        release
            .completeOnTimeout(true, maxSlotTime.toNanos(), TimeUnit.NANOSECONDS)
            .thenRun(slots::release);
    return () -> release.complete(true);
  }
}
