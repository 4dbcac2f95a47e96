package dev.lockstep.scan.resident;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.lockstep.format.schema.Column;
import dev.lockstep.parquet.read.VectorDecoder;
import dev.lockstep.scan.ScanContext;
import dev.lockstep.scan.column.DecodedColumn;
import dev.lockstep.scan.column.DoubleColumn;
import dev.lockstep.scan.file.ColumnRef;
import dev.lockstep.scan.file.Segment;
import dev.lockstep.scan.vector.Batch;
import dev.lockstep.scan.vector.Layout;
import dev.lockstep.scan.vector.Vector;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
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
  private final CodeUnpacker unpacker = new CodeUnpacker();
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

  /** Returns how many rows of {@code layout} fill a buffer. */
  static int computeCapacity(RowLayout layout) {
    return Math.min(FULL_ROW_COUNT, FULL_VALUE_COUNT / layout.getColumnCount());
  }

  /**
   * Replaces the content with the rows of {@code segment}, which begin at {@code version}. It may
   * block. {@code decodedColumns} include the primary key, and other columns are undefined.
   */
  void decodeSegment(
      ScanContext context,
      RowLayout layout,
      List<Column> decodedColumns,
      Segment segment,
      int version) {
    int count = segment.getRowCount();
    clearRows(layout);
    reserveRows(count);
    for (Column tableColumn : decodedColumns) {
      int column = layout.findColumn(tableColumn.id());
      Values values = columns.get(column);
      if (segment.hasColumn(tableColumn.id())) {
        VectorDecoder.Result decoded =
            segment.decodeValues(context, ColumnRef.of(tableColumn), values.codes);
        decoded.nulls().stream().forEach(row -> getWritableNulls(values, count)[row] = true);
        convertValues(decoded, layout.getKind(column), tableColumn.id(), count);
      } else {
        Arrays.fill(getWritableNulls(values, count), 0, count, true);
      }
    }
    finishRows(layout, count, version);
  }

  private void convertValues(VectorDecoder.Result decoded, CodeKind kind, int columnId, int count) {
    long[] codes = decoded.values();
    List<Object> dictionary = decoded.dictionary();
    BitSet nulls = decoded.nulls();
    if (kind == CodeKind.FLOATING_POINT) {
      for (int row = 0; row < count; row++) {
        codes[row] = DoubleColumn.encode(Double.longBitsToDouble(codes[row]));
      }
    } else if (kind == CodeKind.BYTES && dictionary != null) {
      int[] known = clearTranslation(dictionary.size());
      for (int row = nulls.nextClearBit(0); row < count; row = nulls.nextClearBit(row + 1)) {
        int index = (int) codes[row];
        if (known[index] == UNKNOWN) {
          known[index] = encodeObject(dictionary.get(index));
        }
        codes[row] = known[index];
      }
    } else if (kind == CodeKind.BYTES || dictionary != null) {
      // A file chooses by itself whether to store decimals as wide ones.
      for (int row = nulls.nextClearBit(0); row < count; row = nulls.nextClearBit(row + 1)) {
        codes[row] =
            dictionary == null
                ? encodeObject(codes[row])
                : narrowDecimal(dictionary.get((int) codes[row]), columnId);
      }
    }
  }

  private static long narrowDecimal(Object unscaled, int columnId) {
    if (Vector.narrowInteger(unscaled) instanceof Long narrow) {
      return narrow;
    }
    throw UnsuitableLayoutException.ofWideDecimal(columnId);
  }

  /** Appends rows of version 0. The vectors of {@code batch} are the columns of the layout. */
  void appendBatch(RowLayout layout, Batch batch) {
    int count = batch.rowCount();
    reserveRows(count);
    for (int column = 0; column < layout.getColumns().size(); column++) {
      Vector vector = batch.getVector(column);
      long[] codes = getCodes(column);
      switch (layout.getKind(column)) {
        case INTEGER -> copyIntegers(vector, count, layout.getColumnId(column), codes);
        case FLOATING_POINT -> encodeDoubles(vector.getDoubles(), count, codes);
        case BYTES -> encodeObjects(vector, count, codes);
      }
      if (vector.mayHaveNulls()) {
        boolean[] nulls = getWritableNulls(columns.get(column), rowCount + count);
        System.arraycopy(vector.getNulls(), 0, nulls, rowCount, count);
      }
    }
    finishRows(layout, count, 0);
  }

  /** Fills the hidden columns of the added rows, and counts them. */
  private void finishRows(RowLayout layout, int count, int version) {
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
      unpacker.unpackCodes(run, column, codes, rowCount);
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
