package dev.lockstep.scan.file;

import dev.lockstep.parquet.write.ParquetEncoder;
import java.util.concurrent.atomic.AtomicReferenceArray;
import org.jspecify.annotations.Nullable;

/**
 * Reuses the arrays into which columns are decoded before they are packed, which would be most of
 * the allocation of decoding. A thread decodes the columns of a segment in turn, so it gets back
 * its own last array. Thread-safe.
 */
final class DecodingBuffers {
  private static final int MIN_LENGTH = 256;
  private static final AtomicReferenceArray<long @Nullable []> BUFFERS =
      new AtomicReferenceArray<>(2 * Runtime.getRuntime().availableProcessors() + 5);

  private DecodingBuffers() {}

  /** Returns an array with arbitrary content. */
  static long[] takeBuffer(int length) {
    long[] buffer = isPooled(length) ? BUFFERS.getAndSet(getThreadIndex(), null) : null;
    return buffer != null && buffer.length == length ? buffer : new long[length];
  }

  static void releaseBuffer(long[] buffer) {
    if (isPooled(buffer.length)) {
      BUFFERS.set(getThreadIndex(), buffer);
    }
  }

  private static int getThreadIndex() {
    return (int) (Thread.currentThread().threadId() % BUFFERS.length());
  }

  private static boolean isPooled(int length) {
    return length >= MIN_LENGTH && length <= ParquetEncoder.MAX_ROW_GROUP_ROW_COUNT;
  }
}
