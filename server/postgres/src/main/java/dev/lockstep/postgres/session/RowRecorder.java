package dev.lockstep.postgres.session;

import dev.lockstep.duckdb.RowBatch;
import dev.lockstep.sql.ResultColumn;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Retains a small result while it is read, to compare or repeat it. Not thread-safe. */
final class RowRecorder {
  private static final int MAX_BYTES = 1 << 20;

  /** A complete result. */
  record Recording(List<ResultColumn> columns, List<List<@Nullable Object>> rows, long byteCount) {
    Rows openRows() {
      Iterator<List<@Nullable Object>> iterator = rows.iterator();
      return new Rows(columns, () -> iterator.hasNext() ? iterator.next() : null, () -> {});
    }
  }

  private final Rows source;
  private final Consumer<Recording> completionListener;
  private final List<List<@Nullable Object>> recordedRows = new ArrayList<>();
  private long byteCount;
  private boolean isComplete;

  RowRecorder(Rows source, Consumer<Recording> completionListener) {
    this.completionListener = completionListener;
    this.source = source;
  }

  Rows getRows() {
    return new Rows(source.columns(), this::readRow, source.closer());
  }

  /** Returns whether all rows have been read and retained. */
  boolean isComplete() {
    return isComplete;
  }

  /** Compares a complete recording with {@code other}, and closes that. */
  boolean matchesRows(Rows other) {
    try {
      return other.columns().equals(source.columns())
          && recordedRows.stream().allMatch(row -> row.equals(other.reader().get()))
          && other.reader().get() == null;
    } finally {
      other.closer().run();
    }
  }

  private @Nullable List<@Nullable Object> readRow() {
    List<@Nullable Object> row = source.reader().get();
    if (row == null) {
      isComplete = byteCount <= MAX_BYTES;
      if (isComplete) {
        completionListener.accept(
            new Recording(List.copyOf(source.columns()), List.copyOf(recordedRows), byteCount));
      }
    } else if (byteCount <= MAX_BYTES) {
      byteCount += RowBatch.estimateBytes(row);
      recordedRows.add(row);
      if (byteCount > MAX_BYTES) {
        recordedRows.clear();
      }
    }
    return row;
  }
}
