package dev.lockstep.query.heap;

import dev.lockstep.duckdb.Execution;
import dev.lockstep.duckdb.RowSource;
import dev.lockstep.format.schema.Column;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The result of a {@link HeapScan}. Immutable. */
public final class HeapRows {
  /** The selected rows of one split; at least one. */
  static final class Chunk {
    private final List<ColumnVector> vectors;
    private final int[] rowIndexes;

    Chunk(List<ColumnVector> vectors, int[] rowIndexes) {
      this.vectors = vectors;
      this.rowIndexes = rowIndexes;
    }

    private @Nullable Object[] readRow(int rowIndex) {
      @Nullable Object[] row = new Object[vectors.size()];
      for (int i = 0; i < row.length; i++) {
        row[i] = vectors.get(i).getValue(rowIndex);
      }
      return row;
    }
  }

  private final List<Column> columns;
  private final List<Chunk> chunks;

  HeapRows(List<Column> columns, List<Chunk> chunks) {
    this.columns = columns;
    this.chunks = chunks;
  }

  public boolean isEmpty() {
    return chunks.isEmpty();
  }

  /** Returns a new list of rows with canonical Java values. */
  public List<@Nullable Object[]> toArrays() {
    List<@Nullable Object[]> rows = new ArrayList<>();
    for (Chunk chunk : chunks) {
      for (int rowIndex : chunk.rowIndexes) {
        rows.add(chunk.readRow(rowIndex));
      }
    }
    return rows;
  }

  /** Returns a FROM item with physical column names that is valid until {@code execution} ends. */
  public String register(Execution execution) {
    List<Column> renamed =
        columns.stream()
            .map(column -> new Column(column.id(), column.getPhysicalName(), column.type(), true))
            .toList();
    List<List<@Nullable Object>> rows = new ArrayList<>();
    for (@Nullable Object[] row : toArrays()) {
      rows.add(Arrays.asList(row));
    }
    return execution.registerRowSource(RowSource.ofRows(renamed, rows.size(), rows));
  }
}
