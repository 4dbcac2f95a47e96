package dev.lockstep.server.metrics;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicIntegerArray;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Counts latencies of up to an hour, with an error of at most 6.25%. Nodes exchange their counts,
 * because percentiles cannot be merged. Thread-safe.
 */
public final class LatencyHistogram {
  private static final int SUBDIVISION_BITS = 3;
  private static final int SUBDIVISION_COUNT = 1 << SUBDIVISION_BITS;
  private static final int BUCKET_COUNT = 240;
  private static final int ENCODED_BUCKET_BYTES = 1 + Integer.BYTES;

  private final AtomicIntegerArray counts = new AtomicIntegerArray(BUCKET_COUNT);

  void recordLatency(long nanos) {
    long micros = Math.max(0, TimeUnit.NANOSECONDS.toMicros(nanos));
    int shift = Math.max(0, Long.SIZE - 1 - Long.numberOfLeadingZeros(micros) - SUBDIVISION_BITS);
    counts.incrementAndGet(
        Math.min(BUCKET_COUNT - 1, shift * SUBDIVISION_COUNT + (int) (micros >> shift)));
  }

  /** Returns the counts in the form that {@link #addCounts} reads, and resets them. */
  byte[] drainCounts() {
    ByteBuffer buffer = ByteBuffer.allocate(BUCKET_COUNT * ENCODED_BUCKET_BYTES);
    for (int index = 0; index < BUCKET_COUNT; index++) {
      int count = counts.getAndSet(index, 0);
      if (count > 0) {
        buffer.put((byte) index).putInt(count);
      }
    }
    return Arrays.copyOf(buffer.array(), buffer.position());
  }

  public void addCounts(byte[] encoded) {
    for (ByteBuffer buffer = ByteBuffer.wrap(encoded); buffer.hasRemaining(); ) {
      counts.addAndGet(Byte.toUnsignedInt(buffer.get()), buffer.getInt());
    }
  }

  public long getCount() {
    return IntStream.range(0, BUCKET_COUNT).mapToLong(counts::get).sum();
  }

  /** Returns null if the histogram is empty. */
  public @Nullable Double computeQuantileMillis(double quantile) {
    long remainingCount = Math.max(1, (long) Math.ceil(quantile * (double) getCount()));
    for (int index = 0; index < BUCKET_COUNT; index++) {
      remainingCount -= counts.get(index);
      if (remainingCount <= 0) {
        int shift = Math.max(0, index / SUBDIVISION_COUNT - 1);
        long startMicros = (long) (index - shift * SUBDIVISION_COUNT) << shift;
        long middleMicros = startMicros + ((1L << shift) >> 1);
        return middleMicros / 1e3;
      }
    }
    return null;
  }
}
