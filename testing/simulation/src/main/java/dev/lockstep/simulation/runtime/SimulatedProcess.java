package dev.lockstep.simulation.runtime;

import dev.lockstep.commit.runtime.Scheduler;
import java.time.Duration;
import java.time.Instant;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;

/** A group of tasks that crash and pause together, with clocks of their own. */
public final class SimulatedProcess implements Scheduler {
  /** Unwinds a task of a killed process. Production code never catches an {@link Error}. */
  static final class ProcessKilledError extends Error {
    ProcessKilledError() {
      super("the process was killed", null, false, false);
    }
  }

  private static final Instant START_TIME = Instant.parse("2030-01-01T00:00:00Z");

  private final EventLoop loop;
  private final boolean isReliable;
  private final long monotonicOrigin;
  private final CompletableFuture<Boolean> exit = new CompletableFuture<>();

  private Duration wallClockOffset = Duration.ZERO;
  private long pausedUntilNanos;
  private Supplier<Duration> computationTime = () -> Duration.ZERO;

  /** A reliable process is never chosen for a random fault. */
  public SimulatedProcess(EventLoop loop, boolean isReliable) {
    this.loop = loop;
    this.isReliable = isReliable;
    // Like System.nanoTime, the origin is arbitrary and differs between processes.
    this.monotonicOrigin = loop.getRandom().nextLong();
  }

  boolean isReliable() {
    return isReliable;
  }

  public boolean isAlive() {
    return !exit.isDone();
  }

  /** Returns a future that completes when the process is killed. */
  public CompletableFuture<?> getExit() {
    return exit;
  }

  /** Stops all tasks at their current waits. Requests that they have sent can still take effect. */
  public void killProcess() {
    exit.complete(true);
  }

  /** Keeps all tasks from running for {@code duration}, while the clocks go on. */
  public void pauseProcess(Duration duration) {
    pausedUntilNanos = Math.max(pausedUntilNanos, loop.getNanos() + duration.toNanos());
  }

  public void shiftWallClock(Duration offset) {
    wallClockOffset = wallClockOffset.plus(offset);
  }

  @Override
  public long getNanos() {
    return monotonicOrigin + loop.getNanos();
  }

  @Override
  public Instant getWallTime() {
    return START_TIME.plusNanos(loop.getNanos()).plus(wallClockOffset);
  }

  @Override
  public RandomGenerator getRandom() {
    return loop.getRandom();
  }

  @Override
  public void execute(Runnable task) {
    checkAlive();
    loop.startTask(this, task);
  }

  @Override
  public boolean waitFor(CompletableFuture<?> future, Duration timeout) {
    if (!future.isDone()) {
      loop.suspendRunningTask(future, timeout);
    }
    return future.isDone();
  }

  public void setComputationTime(Supplier<Duration> newComputationTime) {
    computationTime = newComputationTime;
  }

  @Override
  public void markComputation() {
    Duration duration = computationTime.get();
    if (duration.isPositive()) {
      sleep(duration);
    }
  }

  public Duration getRemainingPause() {
    return Duration.ofNanos(Math.max(0, pausedUntilNanos - loop.getNanos()));
  }

  void checkAlive() {
    if (!isAlive()) {
      throw new ProcessKilledError();
    }
  }
}
