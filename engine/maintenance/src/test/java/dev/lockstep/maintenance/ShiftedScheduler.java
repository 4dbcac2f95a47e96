package dev.lockstep.maintenance;

import dev.lockstep.commit.runtime.Scheduler;
import dev.lockstep.commit.runtime.SystemScheduler;
import java.time.Duration;
import java.time.Instant;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.random.RandomGenerator;

/** The real scheduler, with clocks that a test can move. */
public final class ShiftedScheduler implements Scheduler {
  private final Scheduler delegate = SystemScheduler.INSTANCE;
  private final AtomicLong monotonicShiftNanos = new AtomicLong();
  private volatile Duration wallShift = Duration.ZERO;

  public void advance(Duration duration) {
    monotonicShiftNanos.addAndGet(duration.toNanos());
  }

  public void setWallClockShift(Duration shift) {
    wallShift = shift;
  }

  @Override
  public long getNanos() {
    return delegate.getNanos() + monotonicShiftNanos.get();
  }

  @Override
  public Instant getWallTime() {
    return delegate.getWallTime().plus(wallShift);
  }

  @Override
  public RandomGenerator getRandom() {
    return delegate.getRandom();
  }

  @Override
  public void execute(Runnable task) {
    delegate.execute(task);
  }

  @Override
  public boolean waitFor(CompletableFuture<?> future, Duration timeout) {
    return delegate.waitFor(future, timeout);
  }
}
