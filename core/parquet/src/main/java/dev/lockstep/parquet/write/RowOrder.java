package dev.lockstep.parquet.write;

import dev.lockstep.format.schema.TypeKind;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;

/**
 * An order of the rows of some column buffers. Sorts are stable and in SQL's order, with NULL last.
 * A later column, or a later part of a string, is read only for rows that tie so far. Not
 * thread-safe.
 */
public final class RowOrder {
  /** The most heap for each row during a sort. */
  public static final int BYTES_PER_ROW = 32;

  /** A key holds this many bytes of a binary value, and then the number of remaining ones. */
  private static final int PREFIX_BYTES = Long.BYTES - 1;

  /** The step of a column that moves its NULLs to the end. Other steps are byte offsets. */
  private static final int NULLS_STEP = -1;

  private static final int TASK_FIELD_COUNT = 4;

  private final int[] rows;
  private final long[] keys;
  private final KeySorter sorter;
  private final BitSet ties = new BitSet();
  private List<ColumnBuffer> columns = List.of();

  /** A stack of ranges to sort, because long strings would overflow that of the thread. */
  private int[] tasks = new int[TASK_FIELD_COUNT];

  private int taskEnd;

  /** Starts with the rows in their stored order. */
  public RowOrder(int rowCount) {
    this(new int[rowCount]);
    for (int row = 0; row < rowCount; row++) {
      rows[row] = row;
    }
  }

  /** Starts with {@code rows}, which it reorders. */
  public RowOrder(int[] rows) {
    this.rows = rows;
    this.keys = new long[rows.length];
    this.sorter = new KeySorter(keys, rows);
  }

  /** Returns the row indexes in order. Later sorts change the array. */
  public int[] getRows() {
    return rows;
  }

  /** Returns whether the last sort has found the row at {@code index} equal to the one before. */
  public boolean equalsPrevious(int index) {
    return ties.get(index);
  }

  public void sortRows(List<ColumnBuffer> keyColumns) {
    sortRange(keyColumns, 0, rows.length);
  }

  /** Sorts the rows from index {@code start} to before {@code end} of {@link #getRows}. */
  public void sortRange(List<ColumnBuffer> keyColumns, int start, int end) {
    columns = keyColumns;
    ties.clear(start, end);
    addTask(start, end, 0, NULLS_STEP);
    while (taskEnd > 0) {
      taskEnd -= TASK_FIELD_COUNT;
      runTask(tasks[taskEnd], tasks[taskEnd + 1], tasks[taskEnd + 2], tasks[taskEnd + 3]);
    }
  }

  private void addTask(int start, int end, int columnIndex, int step) {
    if (end - start < 2) {
      return;
    }
    if (columnIndex == columns.size()) {
      ties.set(start + 1, end);
      return;
    }
    if (taskEnd == tasks.length) {
      tasks = Arrays.copyOf(tasks, 2 * taskEnd);
    }
    tasks[taskEnd++] = start;
    tasks[taskEnd++] = end;
    tasks[taskEnd++] = columnIndex;
    tasks[taskEnd++] =
        step == NULLS_STEP && columns.get(columnIndex).getNullCount() == 0 ? 0 : step;
  }

  private void runTask(int start, int end, int columnIndex, int step) {
    ColumnBuffer column = columns.get(columnIndex);
    if (step == NULLS_STEP) {
      for (int i = start; i < end; i++) {
        keys[i] = column.getNullRows().get(rows[i]) ? 1 : 0;
      }
    } else if (column.isBinary()) {
      loadPrefixes(column, step, start, end);
    } else {
      loadNumbers(column, start, end);
    }
    sorter.sortRange(start, end);
    for (int tieStart = start, i = start + 1; i <= end; i++) {
      if (i == end || keys[i] != keys[tieStart]) {
        if (step == NULLS_STEP && keys[tieStart] == 0) {
          addTask(tieStart, i, columnIndex, 0);
        } else if (step != NULLS_STEP
            && column.isBinary()
            && (byte) keys[tieStart] > PREFIX_BYTES) {
          addTask(tieStart, i, columnIndex, step + PREFIX_BYTES);
        } else {
          addTask(tieStart, i, columnIndex + 1, NULLS_STEP);
        }
        tieStart = i;
      }
    }
  }

  private void loadNumbers(ColumnBuffer column, int start, int end) {
    TypeKind kind = column.getColumn().type().kind();
    if (kind == TypeKind.FLOAT || kind == TypeKind.DOUBLE) {
      for (int i = start; i < end; i++) {
        // Adding zero turns -0.0 into 0.0.
        long bits = Double.doubleToLongBits(column.getDouble(column.findValueIndex(rows[i])) + 0.0);
        keys[i] = bits < 0 ? bits ^ Long.MAX_VALUE : bits;
      }
      return;
    }
    long[] numbers = column.getNumbers();
    for (int i = start; i < end; i++) {
      keys[i] = numbers[column.findValueIndex(rows[i])];
    }
  }

  private void loadPrefixes(ColumnBuffer column, int offset, int start, int end) {
    // Only the first byte of a big-endian two's complement number is signed.
    boolean isSigned = offset == 0 && column.getColumn().type().kind() == TypeKind.DECIMAL;
    for (int i = start; i < end; i++) {
      int index = column.findValueIndex(rows[i]);
      int length = column.getLength(index) - offset;
      long prefix =
          column.readWord(column.getOffset(index) + offset, Math.min(length, PREFIX_BYTES));
      keys[i] =
          (Long.reverseBytes(prefix) | Math.min(length, Long.BYTES))
              ^ (isSigned ? 0 : Long.MIN_VALUE);
    }
  }
}
