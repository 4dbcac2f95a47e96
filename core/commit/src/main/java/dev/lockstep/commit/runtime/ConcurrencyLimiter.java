package dev.lockstep.commit.runtime;

import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.SequencedSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;

/** A fair semaphore that waits through a {@link Scheduler}. Thread-safe. */
public final class ConcurrencyLimiter {
  /** Compared by identity. */
  private static final class Request {
    final int permitCount;
    final CompletableFuture<Boolean> grant = new CompletableFuture<>();

    Request(int permitCount) {
      this.permitCount = permitCount;
    }
  }

  private final Scheduler scheduler;
  private final int maxPermitCount;
  private final SequencedSet<Request> waiters = new LinkedHashSet<>();
  private int freePermitCount;

  public ConcurrencyLimiter(int permitCount, Scheduler scheduler) {
    this.maxPermitCount = permitCount;
    this.freePermitCount = permitCount;
    this.scheduler = scheduler;
  }

  /**
   * Runs {@code task} with {@code permitCount} permits, or with all if there are fewer. Returns
   * empty if they are not free before {@code deadline}.
   */
  public <T> Optional<T> tryCall(int permitCount, Deadline deadline, Supplier<T> task) {
    return callWithGrant(
        permitCount,
        grant ->
            scheduler.waitFor(grant, deadline.getRemaining())
                ? Optional.of(task.get())
                : Optional.empty());
  }

  /** Runs {@code task} with one permit, however long the wait for it is. */
  public <T> T call(Supplier<T> task) {
    return callWithGrant(
        1,
        grant -> {
          var _ = scheduler.getResult(grant);
          return task.get();
        });
  }

  private <T> T callWithGrant(int permitCount, Function<CompletableFuture<Boolean>, T> task) {
    Request request = new Request(Math.min(permitCount, maxPermitCount));
    try {
      addRequest(request).forEach(admitted -> admitted.grant.complete(true));
      return task.apply(request.grant);
    } finally {
      removeRequest(request).forEach(admitted -> admitted.grant.complete(true));
    }
  }

  private synchronized List<Request> addRequest(Request request) {
    waiters.add(request);
    return admitWaiters();
  }

  private synchronized List<Request> removeRequest(Request request) {
    if (!waiters.remove(request)) {
      freePermitCount += request.permitCount;
    }
    return admitWaiters();
  }

  /** The caller completes the grants, outside the monitor. */
  private List<Request> admitWaiters() {
    List<Request> admitted = new ArrayList<>();
    while (!waiters.isEmpty() && waiters.getFirst().permitCount <= freePermitCount) {
      admitted.add(waiters.removeFirst());
      freePermitCount -= admitted.getLast().permitCount;
    }
    return admitted;
  }
}
