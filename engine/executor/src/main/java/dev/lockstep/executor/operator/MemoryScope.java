package dev.lockstep.executor.operator;

import dev.lockstep.scan.Scan;
import dev.lockstep.scan.ScanRequest;
import java.util.concurrent.atomic.AtomicLong;

/** A part of a statement's memory, which is released as a whole. Thread-safe. */
public final class MemoryScope implements ExecutionContext, AutoCloseable {
  private final ExecutionContext parent;
  private final Workers workers;
  private final AtomicLong reservedBytes = new AtomicLong();

  private final AtomicLong peakBytes = new AtomicLong();

  public MemoryScope(ExecutionContext parent) {
    this(parent, parent.getWorkers());
  }

  public MemoryScope(ExecutionContext parent, Workers workers) {
    this.parent = parent;
    this.workers = workers;
  }

  public long getPeakBytes() {
    return peakBytes.get();
  }

  public long getReservedBytes() {
    return reservedBytes.get();
  }

  @Override
  public void reserveBytes(long byteCount) {
    peakBytes.accumulateAndGet(reservedBytes.addAndGet(byteCount), Math::max);
    parent.reserveBytes(byteCount);
  }

  @Override
  public void releaseBytes(long byteCount) {
    reservedBytes.addAndGet(-byteCount);
    parent.releaseBytes(byteCount);
  }

  @Override
  public void close() {
    parent.releaseBytes(reservedBytes.getAndSet(0));
  }

  @Override
  public long getMemoryLimitBytes() {
    return parent.getMemoryLimitBytes();
  }

  @Override
  public Scan openScan(ScanRequest request) {
    return parent.openScan(request);
  }

  @Override
  public int getRowsPerWorker() {
    return parent.getRowsPerWorker();
  }

  @Override
  public Workers getWorkers() {
    return workers;
  }

  @Override
  public void checkActive() {
    parent.checkActive();
  }

  @Override
  public boolean isProfiled() {
    return parent.isProfiled();
  }
}
