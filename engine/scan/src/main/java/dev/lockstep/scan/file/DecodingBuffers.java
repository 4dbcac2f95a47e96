package dev.lockstep.scan.file;

import dev.lockstep.parquet.ParquetEncoder;
import java.util.concurrent.BlockingDeque;
import java.util.concurrent.LinkedBlockingDeque;

/**
 * Reuses the arrays into which row groups are decoded before they are packed. They would be most of
 * the allocation of a cold scan. The last one is most likely in a CPU cache. Thread-safe.
 */
final class DecodingBuffers {
  private static final int MIN_LENGTH = 16_384;
  private static final BlockingDeque<long[]> BUFFERS =
      new LinkedBlockingDeque<>(Runtime.getRuntime().availableProcessors());

  private DecodingBuffers() {}

  /** Returns an array with arbitrary content. */
  static long[] takeBuffer(int length) {
    long[] buffer = isPooled(length) ? BUFFERS.pollFirst() : null;
    return buffer != null && buffer.length == length ? buffer : new long[length];
  }

  static void releaseBuffer(long[] buffer) {
    if (isPooled(buffer.length)) {
      var _ = BUFFERS.offerFirst(buffer);
    }
  }

  private static boolean isPooled(int length) {
    return length >= MIN_LENGTH && length <= ParquetEncoder.MAX_ROW_GROUP_ROW_COUNT;
  }
}
