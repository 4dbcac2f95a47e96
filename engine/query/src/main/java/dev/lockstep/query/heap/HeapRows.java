package dev.lockstep.query.heap;

import static java.util.stream.Collectors.joining;

import dev.lockstep.duckdb.Execution;
import dev.lockstep.duckdb.RowSource;
import dev.lockstep.duckdb.VectorWriter;
import dev.lockstep.format.schema.Column;
import dev.lockstep.format.schema.ColumnType;
import dev.lockstep.format.schema.TypeKind;
import dev.lockstep.sql.SqlLiterals;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The result of a {@link HeapScan}. Immutable. */
public final class HeapRows {
  /** The driver cannot write these types to a vector, so they pass through text. */
  private static final Set<TypeKind> TEXT_KINDS =
      Set.of(TypeKind.UUID, TypeKind.JSON, TypeKind.BLOB);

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
    List<Column> transported =
        columns.stream()
            .map(
                column ->
                    new Column(
                        column.id(),
                        column.getPhysicalName(),
                        isText(column) ? ColumnType.of(TypeKind.VARCHAR) : column.type(),
                        true))
            .toList();
    long rowCount = chunks.stream().mapToLong(chunk -> chunk.rowIndexes.length).sum();
    String source =
        execution.registerRowSource(new RowSource(transported, rowCount, ChunkCursor::new));
    if (columns.stream().noneMatch(HeapRows::isText)) {
      return source;
    }
    return columns.stream()
        .map(
            column ->
                isText(column)
                    ? SqlLiterals.cast(column.getPhysicalName(), column.type())
                        + " AS "
                        + column.getPhysicalName()
                    : column.getPhysicalName())
        .collect(joining(", ", "(SELECT ", " FROM " + source + ")"));
  }

  /** Fills DuckDB's vectors a column at a time. */
  private final class ChunkCursor implements RowSource.Cursor {
    private int chunkIndex;
    private int position;

    @Override
    public int writeRows(List<VectorWriter> outputs, int capacity) {
      List<Chunk> slices = new ArrayList<>();
      int rowCount = 0;
      while (rowCount < capacity && chunkIndex < chunks.size()) {
        Chunk chunk = chunks.get(chunkIndex);
        int end = Math.min(chunk.rowIndexes.length, position + capacity - rowCount);
        slices.add(new Chunk(chunk.vectors, Arrays.copyOfRange(chunk.rowIndexes, position, end)));
        rowCount += end - position;
        position = end % chunk.rowIndexes.length;
        chunkIndex += position == 0 ? 1 : 0;
      }
      for (int i = 0; rowCount > 0 && i < columns.size(); i++) {
        if (columns.get(i).type().kind() == TypeKind.VARCHAR) {
          outputs.get(i).writeTexts(collectTexts(slices, i, rowCount));
        } else {
          writeValues(slices, i, outputs.get(i));
        }
      }
      return rowCount;
    }
  }

  @SuppressWarnings("NullAway") // It cannot express null elements in an array of arrays.
  private static byte[][] collectTexts(List<Chunk> slices, int columnIndex, int rowCount) {
    byte[][] texts = new byte[rowCount][];
    int outputIndex = 0;
    for (Chunk slice : slices) {
      DictionaryVector vector = (DictionaryVector) slice.vectors.get(columnIndex);
      for (int rowIndex : slice.rowIndexes) {
        texts[outputIndex++] = vector.getUtf8(rowIndex);
      }
    }
    return texts;
  }

  private static void writeValues(List<Chunk> slices, int columnIndex, VectorWriter output) {
    int outputIndex = 0;
    for (Chunk slice : slices) {
      ColumnVector vector = slice.vectors.get(columnIndex);
      for (int rowIndex : slice.rowIndexes) {
        output.writeValue(outputIndex++, vector.getValue(rowIndex));
      }
    }
  }

  private static boolean isText(Column column) {
    return TEXT_KINDS.contains(column.type().kind());
  }
}
