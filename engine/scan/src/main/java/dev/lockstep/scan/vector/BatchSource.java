package dev.lockstep.scan.vector;

import org.jspecify.annotations.Nullable;

/** Produces rows on demand. Not thread-safe. */
public interface BatchSource extends AutoCloseable {
  /** Returns at least one row, valid until the next call, or null after the last row. */
  @Nullable Batch readBatch();

  @Override
  void close();
}
