package dev.lockstep.commit.runtime;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;

/** A condition variable that waits through a {@link Scheduler}. Thread-safe. */
public final class Signal {
  private final Scheduler scheduler;
  private CompletableFuture<Boolean> nextChange = new CompletableFuture<>();

  public Signal(Scheduler scheduler) {
    this.scheduler = scheduler;
  }

  /** Makes all waiters evaluate their conditions again. Call it after changing the state. */
  public void wakeWaiters() {
    CompletableFuture<Boolean> change;
    synchronized (this) {
      change = nextChange;
      nextChange = new CompletableFuture<>();
    }
    change.complete(true);
  }

  /**
   * Blocks until {@code condition} holds or {@code timeout} passes, and returns whether it does.
   */
  public boolean waitUntil(BooleanSupplier condition, Duration timeout) {
    Deadline deadline = Deadline.createAfter(scheduler, timeout);
    while (true) {
      // Taken before the condition is evaluated, so that no change in between is missed.
      CompletableFuture<Boolean> change = getNextChange();
      if (condition.getAsBoolean()) {
        return true;
      }
      if (deadline.hasPassed()) {
        return false;
      }
      scheduler.waitFor(change, deadline.getRemaining());
    }
  }

  private synchronized CompletableFuture<Boolean> getNextChange() {
    return nextChange;
  }
}
