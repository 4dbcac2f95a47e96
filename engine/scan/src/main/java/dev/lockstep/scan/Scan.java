package dev.lockstep.scan;

import dev.lockstep.format.filter.ColumnBounds;
import dev.lockstep.format.filter.Filter;
import dev.lockstep.format.schema.Column;
import dev.lockstep.scan.column.KeyBitmap;
import dev.lockstep.scan.file.RecentCopies;
import dev.lockstep.scan.vector.BatchSource;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;

/** The rows of a {@link ScanRequest}, in no defined order. Only {@link #narrow} is thread-safe. */
public interface Scan extends ScanReader {
  /**
   * Returns an upper bound of the row count, rows already read included. It fetches no data file.
   */
  long estimateRowCount();

  /** Returns an upper bound of the rows in the files that other nodes could read, without I/O. */
  default long estimateFileRowCount() {
    return 0;
  }

  /** Like {@link #estimateRowCount}, but samples the decoded rows, and so may be too low. */
  long estimateMatchCount();

  /** Returns the exact row count, rows already read included, from a separate pass. */
  long countMatches();

  /**
   * Makes all passes return their rows in the order of the table's entries, whatever is cached.
   * Call it before reading, and do not combine it with an order hint or {@link #expectFullRead}.
   */
  void keepStoredOrder();

  /** Returns bounds that cover a column in all rows. Call it before reading. */
  ColumnBounds computeBounds(int columnId);

  /**
   * Lets the scan and its forks omit rows that fail {@code filter}. It applies exactly to the
   * segments that they open afterwards, and so to all rows if nothing has been read yet. A range
   * replaces an earlier range of the same column that contains it.
   */
  void narrow(Filter filter);

  /** Lets the scan omit any rows that have none of {@code keys} in a column of 64-bit integers. */
  void narrowToKeys(Column column, KeyBitmap keys);

  /** Also reads the segments in the order of {@code firstRows}. Call it before reading. */
  void narrowToFirstRows(FirstRowsRequest firstRows);

  /**
   * Returns only the rows that satisfy {@code range}, as one of several scans that together read
   * all rows. Call it before reading.
   *
   * @param share this scan's part of those rows, and so of the caches that they may fill
   */
  void restrictToRange(Filter range, double share);

  /**
   * Divides the rows into at most {@code rangeCount} ranges of {@code column}. It fetches no file.
   */
  KeyDistribution computeDistribution(Column column, int rangeCount);

  /**
   * Promises that all rows will be read without waiting for a client, so the scan decodes far
   * ahead.
   */
  void expectFullRead();

  /** Announces that {@link #limitReadAhead} may follow, which cannot undo a fetch. */
  void limitFetchAhead();

  /** Withdraws {@link #expectFullRead}, and releases what was decoded too far ahead. */
  void limitReadAhead();

  /**
   * Returns a reader for another thread. Each remaining row reaches exactly one of the readers.
   *
   * @param separatesSegments whether no later batch of any reader may span segments, so that {@link
   *     #getSegmentIndex} orders the batches
   */
  ScanReader fork(boolean separatesSegments);

  /** {@code listener} runs before this reader takes a segment, and may call {@link #fork}. */
  void setSegmentListener(Runnable listener);

  /** Returns about how many rows this reader has tested against the filter or returned. */
  long getTestedRowCount();

  /**
   * Returns a new pass over all rows except those of {@link #extractParquetSplits}, with other
   * {@code columns}. The files of a scan are counted once, however many passes it has.
   */
  BatchSource reopen(List<Column> columns);

  /**
   * Like {@link #reopen}, in the order of the latest pass over the same {@code columns}, as far as
   * that pass came. Otherwise the order depends on what is cached, and on the store's latencies.
   */
  BatchSource repeatPass(List<Column> columns);

  /**
   * Returns two scans that replace this one, or empty if no file has usable partial aggregates. It
   * reads the file index, but no data. Call it before any other method.
   *
   * @param rollup its filter takes the place of this scan's filter for the groups
   */
  Optional<RollupSplit> splitByRollup(RollupRequest rollup);

  /**
   * Removes row groups of large files from the scan and writes them to local Parquet files, up to
   * {@code maxBytes} in total. {@link #readBatch} returns the other rows. Call it before reading.
   *
   * @param paths supplies unused paths, whose files the caller deletes
   */
  List<ParquetSplit> extractParquetSplits(
      Supplier<Path> paths, long maxBytes, RecentCopies recentCopies);
}
