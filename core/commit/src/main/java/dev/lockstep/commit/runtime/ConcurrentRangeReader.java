package dev.lockstep.commit.runtime;

import dev.lockstep.format.pack.RangeReader;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentMap;

/** Reads ranges concurrently, with one request for all threads that need the same range. */
public final class ConcurrentRangeReader implements RangeReader {
  private static final int MAX_CONCURRENT_READS = 256;

  private final RangeReader delegate;
  private final Scheduler scheduler;
  private final ConcurrencyLimiter limiter;
  private final ConcurrentMap<ByteRange, CompletableFuture<byte[]>> activeReads =
      new ConcurrentHashMap<>();

  public ConcurrentRangeReader(RangeReader delegate, Scheduler scheduler) {
    this.delegate = delegate;
    this.scheduler = scheduler;
    this.limiter = new ConcurrencyLimiter(MAX_CONCURRENT_READS, scheduler);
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
    try {
      return limiter.call(
          () -> delegate.readRange(range.objectKey(), range.offset(), range.length()));
    } finally {
      // compute waits for the computeIfAbsent that started this read; remove could run before it.
      activeReads.compute(range, (_, _) -> null);
    }
  }
}
