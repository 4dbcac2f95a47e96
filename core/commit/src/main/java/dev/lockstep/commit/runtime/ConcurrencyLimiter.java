package dev.lockstep.commit.runtime;

import java.util.LinkedHashSet;
import java.util.Optional;
import java.util.SequencedSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** A fair semaphore that waits through a {@link Scheduler}. Thread-safe. */
public final class ConcurrencyLimiter {
  /** Compared by identity. */
  private static final class Permit {
    final CompletableFuture<Boolean> grant = new CompletableFuture<>();
  }

  private final Scheduler scheduler;
  private final SequencedSet<Permit> waiters = new LinkedHashSet<>();
  private int freePermitCount;

  public ConcurrencyLimiter(int permitCount, Scheduler scheduler) {
    this.freePermitCount = permitCount;
    this.scheduler = scheduler;
  }

  /** Runs {@code task} with a permit, or returns empty if none is free before {@code deadline}. */
  public <T> Optional<T> tryCall(Deadline deadline, Supplier<T> task) {
    Permit permit = requestPermit();
    try {
      return scheduler.waitFor(permit.grant, deadline.getRemaining())
          ? Optional.of(task.get())
          : Optional.empty();
    } finally {
      releasePermit(permit).ifPresent(next -> next.grant.complete(true));
    }
  }

  private synchronized Permit requestPermit() {
    Permit permit = new Permit();
    if (freePermitCount > 0) {
      freePermitCount--;
      permit.grant.complete(true);
    } else {
      waiters.add(permit);
    }
    return permit;
  }

  /** Returns the waiter that gets {@code permit}, if it had been granted. */
  private synchronized Optional<Permit> releasePermit(Permit permit) {
    if (waiters.remove(permit)) {
      return Optional.empty();
    }
    if (waiters.isEmpty()) {
      freePermitCount++;
      return Optional.empty();
    }
    return Optional.of(waiters.removeFirst());
  }
}
