package dev.lockstep.scan.resident;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.lockstep.format.schema.Column;
import dev.lockstep.scan.column.DecodedColumn;
import dev.lockstep.scan.column.DoubleColumn;
import dev.lockstep.scan.vector.Batch;
import dev.lockstep.scan.vector.Layout;
import dev.lockstep.scan.vector.Vector;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Rows on the heap, as codes, on their way into runs. Not thread-safe. */
final class RowBuffer {
  private static final int FULL_ROW_COUNT = 1 << 16;
  private static final int FULL_VALUE_COUNT = 1 << 19;
  private static final int FULL_ENTRY_BYTES = 4 << 20;
  private static final int UNKNOWN = -1;

  /** One column. Its NULL flags are valid only if it has any. */
  private static final class Values {
    long[] codes = {};
    boolean[] nulls = {};
    boolean hasNulls;
  }

  private final BytePool entries = new BytePool();
  private final List<Values> columns = new ArrayList<>();
  private int[] translation = {};
  private int columnCount;
  private int rowCount;

  void clearRows(RowLayout layout) {
    columnCount = layout.getColumnCount();
    while (columns.size() < columnCount) {
      columns.add(new Values());
    }
    for (int column = 0; column < columnCount; column++) {
      columns.get(column).hasNulls = false;
    }
    entries.clearEntries();
    rowCount = 0;
  }

  int getRowCount() {
    return rowCount;
  }

  boolean isFull() {
    return rowCount >= FULL_ROW_COUNT
        || rowCount * columnCount >= FULL_VALUE_COUNT
        || entries.getByteCount() >= FULL_ENTRY_BYTES;
  }

  long[] getCodes(int column) {
    return columns.get(column).codes;
  }

  /** Returns null if the column has no NULL. */
  boolean @Nullable [] findNulls(int column) {
    return columns.get(column).hasNulls ? columns.get(column).nulls : null;
  }

  /** Returns the entries of all columns of kind {@link CodeKind#BYTES}. */
  BytePool getEntries() {
    return entries;
  }

  private void reserveRows(int addedCount) {
    int end = rowCount + addedCount;
    for (int column = 0; column < columnCount; column++) {
      Values values = columns.get(column);
      if (values.codes.length < end) {
        values.codes = Arrays.copyOf(values.codes, Math.max(end, 2 * rowCount));
        values.nulls = Arrays.copyOf(values.nulls, values.codes.length);
      }
      if (values.hasNulls) {
        Arrays.fill(values.nulls, rowCount, end, false);
      }
    }
  }

  private static boolean[] getWritableNulls(Values values, int end) {
    if (!values.hasNulls) {
      values.hasNulls = true;
      Arrays.fill(values.nulls, 0, end, false);
    }
    return values.nulls;
  }

  /**
   * Appends rows that begin at {@code version}. The first vectors of {@code batch} are {@code
   * batchColumns}, which include the primary key. Other columns are undefined.
   */
  void appendBatch(RowLayout layout, List<Column> batchColumns, Batch batch, int version) {
    int count = batch.rowCount();
    reserveRows(count);
    for (int index = 0; index < batchColumns.size(); index++) {
      int columnId = batchColumns.get(index).id();
      int column = layout.findColumn(columnId);
      Vector vector = batch.getVector(index);
      long[] codes = getCodes(column);
      switch (layout.getKind(column)) {
        case INTEGER -> copyIntegers(vector, count, columnId, codes);
        case FLOATING_POINT -> encodeDoubles(vector.getDoubles(), count, codes);
        case BYTES -> encodeObjects(vector, count, codes);
      }
      if (vector.mayHaveNulls()) {
        boolean[] nulls = getWritableNulls(columns.get(column), rowCount + count);
        System.arraycopy(vector.getNulls(), 0, nulls, rowCount, count);
      }
    }
    Arrays.fill(getCodes(layout.getBeginVersionColumn()), rowCount, rowCount + count, version);
    if (layout.hasPrimaryKey()) {
      hashKeys(layout, rowCount + count);
    }
    rowCount += count;
  }

  private void copyIntegers(Vector vector, int count, int columnId, long[] codes) {
    if (vector.getLayout() != Layout.LONGS) {
      throw UnsuitableLayoutException.ofWideDecimal(columnId);
    }
    System.arraycopy(vector.getLongs(), 0, codes, rowCount, count);
  }

  private void encodeDoubles(double[] numbers, int count, long[] codes) {
    for (int row = 0; row < count; row++) {
      codes[rowCount + row] = DoubleColumn.encode(numbers[row]);
    }
  }

  private void encodeObjects(Vector vector, int count, long[] codes) {
    Vector dictionary = vector.getDictionary();
    if (dictionary == null) {
      for (int row = 0; row < count; row++) {
        codes[rowCount + row] = encodeObject(vector.getValue(row));
      }
      return;
    }
    int[] known = clearTranslation(dictionary.getSize());
    int[] indexes = vector.getCodes();
    for (int row = 0; row < count; row++) {
      if (known[indexes[row]] == UNKNOWN) {
        known[indexes[row]] = encodeObject(dictionary.getValue(indexes[row]));
      }
      codes[rowCount + row] = known[indexes[row]];
    }
  }

  private int encodeObject(@Nullable Object value) {
    return switch (value) {
      case null -> 0;
      case String text -> entries.addBytes(text.getBytes(UTF_8));
      default -> entries.addBytes(DecodedColumn.encodeValue(value).bytes().toByteArray());
    };
  }

  private int[] clearTranslation(int codeCount) {
    translation = translation.length < codeCount ? new int[2 * codeCount] : translation;
    Arrays.fill(translation, 0, codeCount, UNKNOWN);
    return translation;
  }

  private void hashKeys(RowLayout layout, int end) {
    long[] hashes = getCodes(layout.getKeyHashColumn());
    Arrays.fill(hashes, rowCount, end, 0);
    for (int column : layout.getPrimaryKey()) {
      CodeKind kind = layout.getKind(column);
      long[] codes = getCodes(column);
      for (int row = rowCount; row < end; row++) {
        long key =
            kind == CodeKind.BYTES
                ? entries.getHash((int) codes[row])
                : kind.normalizeCode(codes[row]);
        hashes[row] = (int) BytePool.mixHash(hashes[row] << Integer.SIZE, key);
      }
    }
  }

  /** Appends the first {@code count} of the ascending {@code rows} of {@code run}. */
  void appendRun(RowLayout layout, long run, int[] rows, int count) {
    reserveRows(Runs.getRowCount(run));
    for (int column = 0; column < columnCount; column++) {
      Values values = columns.get(column);
      long[] codes = values.codes;
      Runs.unpackCodes(run, column, codes, rowCount);
      for (int i = 0; count < Runs.getRowCount(run) && i < count; i++) {
        codes[rowCount + i] = codes[rowCount + rows[i]];
      }
      if (layout.getKind(column) == CodeKind.BYTES && Runs.getMaxCode(run, column) >= 0) {
        translateEntries(run, column, codes, count);
      }
      if (Runs.hasNulls(run, column)) {
        boolean[] nulls = getWritableNulls(values, rowCount + count);
        for (int i = 0; i < count; i++) {
          nulls[rowCount + i] =
              (Runs.getNullMask(run, column, rows[i] / Long.SIZE) >>> rows[i] & 1) != 0;
        }
      }
    }
    rowCount += count;
  }

  private void translateEntries(long run, int column, long[] codes, int count) {
    long runEntries = Runs.getEntries(run, column);
    int[] known = clearTranslation((int) Runs.getMaxCode(run, column) + 1);
    for (int row = rowCount; row < rowCount + count; row++) {
      int code = (int) codes[row];
      if (known[code] == UNKNOWN) {
        known[code] = entries.addEntry(runEntries, code);
      }
      codes[row] = known[code];
    }
  }

  /** Compares a value with that of a run, as SQL does. Neither is NULL. */
  int compareValue(RowLayout layout, int column, int row, long run, int runRow) {
    long code = getCodes(column)[row];
    long runCode = Runs.getCode(run, column, runRow);
    CodeKind kind = layout.getKind(column);
    return kind == CodeKind.BYTES
        ? entries.compareEntry((int) code, Runs.getEntries(run, column), (int) runCode)
        : Long.compare(kind.normalizeCode(code), kind.normalizeCode(runCode));
  }
}
