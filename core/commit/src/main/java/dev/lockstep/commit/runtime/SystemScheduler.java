package dev.lockstep.commit.runtime;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Suppliers;
import dev.lockstep.common.ErrorCode;
import dev.lockstep.common.Futures;
import dev.lockstep.common.LazyTimeouts;
import dev.lockstep.common.LockstepException;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Duration;
import java.time.Instant;
import java.util.NoSuchElementException;
import java.util.Optional;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeoutException;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import jdk.management.VirtualThreadSchedulerMXBean;

/** Real clocks, secure randomness and virtual threads. */
public final class SystemScheduler implements Scheduler {
  public static final Scheduler INSTANCE = new SystemScheduler();

  /**
   * With more, tasks overlap without a yield, which would only queue the caller behind long ones.
   * See journal/cpu-headroom.md.
   */
  private static final int MAX_YIELDING_CARRIER_COUNT = 8;

  // An attempt id authorizes a client to renew and commit the attempt, so it must be unpredictable.
  private final RandomGenerator random = new SecureRandom();

  private final Supplier<VirtualThreadSchedulerMXBean> carriers =
      Suppliers.memoize(
          () ->
              requireNonNull(
                  ManagementFactory.getPlatformMXBean(VirtualThreadSchedulerMXBean.class)));

  private final Optional<String> bootId = readBootId();

  private SystemScheduler() {}

  private static Optional<String> readBootId() {
    try {
      return Optional.of(Files.readAllLines(Path.of("/proc/sys/kernel/random/boot_id")).getFirst());
    } catch (IOException | NoSuchElementException _) {
      return Optional.empty(); // Only Linux has the file.
    }
  }

  @Override
  public Optional<String> findBootId() {
    return bootId;
  }

  @Override
  public long getNanos() {
    return System.nanoTime();
  }

  @Override
  public Instant getWallTime() {
    return Instant.now();
  }

  @Override
  public RandomGenerator getRandom() {
    return random;
  }

  @Override
  public void execute(Runnable task) {
    Futures.VIRTUAL_THREADS.execute(task);
  }

  @Override
  public void executeDedicated(Runnable task) {
    Thread.ofPlatform().name("dedicated").daemon().start(task);
  }

  @Override
  public void executeCritical(Runnable task) {
    Thread.ofPlatform().name("critical").daemon().start(task);
  }

  @Override
  @SuppressWarnings("ThreadPriorityCheck") // A virtual thread moves to the end of the run queue.
  public void yieldToQueuedTasks() {
    if (Thread.currentThread().isVirtual()
        && carriers.get().getParallelism() <= MAX_YIELDING_CARRIER_COUNT
        && carriers.get().getQueuedVirtualThreadCount() > 0) {
      Thread.yield();
    }
  }

  @Override
  public boolean waitFor(CompletableFuture<?> future, Duration timeout) {
    try {
      LazyTimeouts.awaitFuture(future, timeout);
      return true;
    } catch (ExecutionException | CancellationException | TimeoutException _) {
      return future.isDone();
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new LockstepException(ErrorCode.UNAVAILABLE, "the request was interrupted", e);
    }
  }
}
