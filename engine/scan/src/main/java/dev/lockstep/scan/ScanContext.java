package dev.lockstep.scan;

import dev.lockstep.format.filter.RowPredicate;
import dev.lockstep.format.table.FileLocation;
import dev.lockstep.scan.vector.Batch;
import java.nio.ByteBuffer;
import java.util.BitSet;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** The statement on whose behalf scans run. Read-ahead calls it from other threads too. */
public interface ScanContext {
  /** Throws if the statement has ended, timed out or been cancelled. Called once per segment. */
  void checkActive();

  /** Charges the statement for memory of its scans, or throws to refuse it. */
  default void reserveBytes(long byteCount) {}

  /** Like {@link #reserveBytes}, for a segment's columns, which hold the rows of all tenants. */
  default void reserveDecodingBytes(long byteCount) {
    reserveBytes(byteCount);
  }

  /** Blocks a thread that reads a scan until {@code future} completes or the statement ends. */
  <T> T await(CompletableFuture<T> future);

  /** Returns the content of a file that is not in the object store yet, or was already fetched. */
  Optional<ByteBuffer> findLocalFile(FileLocation location);

  /**
   * Returns the indexes of the {@code rows} for which the {@link RowPredicate.LegacySql} of {@code
   * predicate} is true. The vectors are those of its {@code columnTypes}, in that order.
   */
  BitSet matchLegacySql(RowPredicate predicate, Batch rows);

  ScanCounters getCounters();
}
