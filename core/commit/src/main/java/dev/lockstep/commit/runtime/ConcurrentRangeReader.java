package dev.lockstep.commit.runtime;

import dev.lockstep.format.pack.RangeReader;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentMap;
import java.util.concurrent.Semaphore;

/** Reads ranges concurrently, with one request for all threads that need the same range. */
public final class ConcurrentRangeReader implements RangeReader {
  /** A simulated warehouse stays far below it, so the semaphore never blocks a simulated task. */
  private static final int MAX_CONCURRENT_READS = 256;

  private final RangeReader delegate;
  private final Scheduler scheduler;
  private final Semaphore permits = new Semaphore(MAX_CONCURRENT_READS);
  private final ConcurrentMap<ByteRange, CompletableFuture<byte[]>> activeReads =
      new ConcurrentHashMap<>();

  public ConcurrentRangeReader(RangeReader delegate, Scheduler scheduler) {
    this.delegate = delegate;
    this.scheduler = scheduler;
  }

  @Override
  public byte[] readRange(String objectKey, long offset, int length) {
    return scheduler.getResult(startRead(new ByteRange(objectKey, offset, length)));
  }

  @Override
  public List<byte[]> readRanges(List<ByteRange> ranges) {
    List<CompletableFuture<byte[]>> reads = ranges.stream().map(this::startRead).toList();
    return reads.stream().map(scheduler::getResult).toList();
  }

  private CompletableFuture<byte[]> startRead(ByteRange range) {
    return activeReads.computeIfAbsent(range, _ -> scheduler.startTask(() -> read(range)));
  }

  private byte[] read(ByteRange range) {
    permits.acquireUninterruptibly();
    try {
      return delegate.readRange(range.objectKey(), range.offset(), range.length());
    } finally {
      permits.release();
      // compute waits for the computeIfAbsent that started this read; remove could run before it.
      activeReads.compute(range, (_, _) -> null);
    }
  }
}
