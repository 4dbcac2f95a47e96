package dev.lockstep.scan.service;

import static com.google.common.base.Preconditions.checkState;

import dev.lockstep.common.Futures;
import dev.lockstep.common.MonotonicClock;
import dev.lockstep.format.filter.RowPredicate;
import dev.lockstep.format.table.FileLocation;
import dev.lockstep.scan.ScanContext;
import dev.lockstep.scan.ScanCounters;
import dev.lockstep.scan.vector.Batch;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.BitSet;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;

/** The context of work that no statement waits for. Each instance belongs to one thread. */
final class BackgroundContext implements ScanContext {
  /** Virtual threads are not preempted, so a statement could otherwise wait for a whole file. */
  private static final Duration TIME_SLICE = Duration.ofNanos(500_000);

  private final ScanCounters counters = new ScanCounters();
  private final MonotonicClock clock;
  private final BooleanSupplier isClosed;
  private long sliceStartNanos;

  BackgroundContext(MonotonicClock clock, BooleanSupplier isClosed) {
    this.clock = clock;
    this.isClosed = isClosed;
    this.sliceStartNanos = clock.getNanos();
  }

  @Override
  public void checkActive() {
    checkState(!isClosed.getAsBoolean(), "the scanner is closed");
    if (clock.hasElapsed(sliceStartNanos, TIME_SLICE)) {
      LockSupport.parkNanos(1);
      sliceStartNanos = clock.getNanos();
    }
  }

  @Override
  public <T> T await(CompletableFuture<T> future) {
    return Futures.await(future);
  }

  @Override
  public Optional<ByteBuffer> findLocalFile(FileLocation location) {
    return Optional.empty();
  }

  @Override
  public BitSet matchLegacySql(RowPredicate predicate, Batch rows) {
    throw new IllegalStateException("only a statement evaluates a delete of format version 1");
  }

  @Override
  public ScanCounters getCounters() {
    return counters;
  }
}
