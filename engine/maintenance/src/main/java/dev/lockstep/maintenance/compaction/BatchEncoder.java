package dev.lockstep.maintenance.compaction;

import dev.lockstep.format.schema.Column;
import dev.lockstep.format.schema.ColumnType;
import dev.lockstep.format.schema.TypeKind;
import dev.lockstep.format.table.DataFile;
import dev.lockstep.format.table.FileEntry;
import dev.lockstep.parquet.metadata.ParquetTypes;
import dev.lockstep.parquet.write.ColumnBuffer;
import dev.lockstep.parquet.write.ParquetEncoder;
import dev.lockstep.parquet.write.RowGroupLimits;
import dev.lockstep.parquet.write.RowOrder;
import dev.lockstep.parquet.write.RowSizes;
import dev.lockstep.scan.vector.Batch;
import dev.lockstep.scan.vector.CanonicalValues;
import dev.lockstep.scan.vector.Layout;
import dev.lockstep.scan.vector.Vector;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Sorts the batches of a scan in memory and encodes them as Parquet. It holds no object per row,
 * and one bit for a NULL.
 */
final class BatchEncoder {
  /** The strings of a column share one array. */
  static final long MAX_BUFFER_BYTES = 1 << 30;

  /** A NULL takes one bit, and one and a half in the index by which sorted rows are gathered. */
  static final int NULLS_PER_BYTE = 4;

  /** That array doubles when it is full. */
  private static final int BINARY_COPY_COUNT = 3;

  /** Bounds the work for the entries that a batch does not use. */
  private static final int MAX_DICTIONARY_BYTES = 32 << 10;

  private final List<Column> columns;
  private final List<ColumnBuffer> buffers;
  private final int expectedRowCount;
  private int rowCount;

  BatchEncoder(List<Column> columns, int expectedRowCount) {
    this.columns = columns;
    this.buffers = columns.stream().map(ColumnBuffer::createGrowing).toList();
    this.expectedRowCount = expectedRowCount;
  }

  /** Returns about the peak heap of a merge of {@code inputs}, without its encoded output. */
  static long estimateHeapBytes(List<Column> columns, List<FileEntry> inputs, FileWeights weights) {
    long fixedBinaryCount =
        columns.stream().filter(ParquetTypes::isBinary).count()
            - FileWeights.listStringColumns(columns).size();
    long heapBytes = 0;
    long nullCount = 0;
    for (FileEntry input : inputs) {
      DataFile file = FileWeights.getFile(input);
      long slotBytes = file.rowCount() * file.columnIds().size() * DataFile.BYTES_PER_VALUE;
      long binaryBytes =
          Math.max(0, weights.getDecodedBytes(input) - slotBytes)
              + file.rowCount() * fixedBinaryCount * 2 * Long.BYTES;
      long missingCount = file.rowCount() * Math.max(0, columns.size() - file.columnIds().size());
      nullCount += file.nullCount() + missingCount;
      heapBytes +=
          weights.getBufferBytes(input)
              + (BINARY_COPY_COUNT - 1) * binaryBytes
              + missingCount / NULLS_PER_BYTE
              + file.rowCount() * RowOrder.BYTES_PER_ROW;
    }
    // The scan of one row group gives each NULL a slot.
    return heapBytes + Math.min(nullCount * DataFile.BYTES_PER_VALUE, RowGroupLimits.MAX_BYTES / 2);
  }

  void addBatch(Batch batch) {
    for (int index = 0; index < buffers.size(); index++) {
      addVector(batch.getVector(index), batch.rowCount(), buffers.get(index));
    }
    rowCount += batch.rowCount();
  }

  private void addVector(Vector source, int count, ColumnBuffer target) {
    ColumnBuffer entries = encodeDictionary(source, count, target.getColumn());
    if (!source.mayHaveNulls()) {
      target.reserveValues(count, count, expectedRowCount);
      addValues(source, entries, 0, count, target);
      return;
    }
    boolean[] nulls = source.getNulls();
    int valueCount = 0;
    for (int row = 0; row < count; row++) {
      valueCount += nulls[row] ? 0 : 1;
    }
    target.reserveValues(valueCount, count, expectedRowCount);
    for (int end = 0; valueCount > 0; ) {
      int start = end;
      while (nulls[start]) {
        start++;
      }
      end = start + 1;
      while (end < count && !nulls[end]) {
        end++;
      }
      target.padWithNulls(rowCount + start);
      addValues(source, entries, start, end, target);
      valueCount -= end - start;
    }
    target.padWithNulls(rowCount + count);
  }

  /** Returns the entries of the dictionary of {@code source}, if its rows repeat them. */
  private static @Nullable ColumnBuffer encodeDictionary(Vector source, int count, Column column) {
    Vector dictionary = source.getDictionary();
    if (dictionary == null || !ParquetTypes.isBinary(column) || 4 * dictionary.getSize() > count) {
      return null;
    }
    ColumnBuffer entries = new ColumnBuffer(column, dictionary.getSize(), MAX_DICTIONARY_BYTES);
    for (int index = 0; index < dictionary.getSize(); index++) {
      if (entries.getWritableRowCount() == 0) {
        return null;
      }
      if (dictionary.isNull(index)) {
        // No row that has a value refers to this entry.
        entries.addString("");
      } else {
        entries.addObject(CanonicalValues.readValue(dictionary, index, column.type()));
      }
    }
    return entries;
  }

  /** Adds the rows from {@code start} to before {@code end}, of which none is NULL. */
  private static void addValues(
      Vector source, @Nullable ColumnBuffer entries, int start, int end, ColumnBuffer target) {
    ColumnType type = target.getColumn().type();
    if (source.getLayout() == Layout.LONGS && !target.isBinary()) {
      target.addLongs(source.getLongs(), start, end - start);
    } else if (type.kind() == TypeKind.DOUBLE) {
      target.addDoubles(source.getDoubles(), start, end - start);
    } else if (entries != null) {
      target.addValues(entries, source.getCodes(), start, end);
    } else if (type.kind() == TypeKind.VARCHAR) {
      Object[] strings = source.getObjects();
      for (int row = start; row < end; row++) {
        target.addString((String) strings[row]);
      }
    } else {
      for (int row = start; row < end; row++) {
        target.addObject(CanonicalValues.readValue(source, row, type));
      }
    }
  }

  /** Returns the size of the rows so far, as {@link FileWeights#getBufferBytes} counts it. */
  long getBufferBytes() {
    long byteCount = 0;
    for (ColumnBuffer buffer : buffers) {
      byteCount += FileWeights.computeBufferBytes(buffer.getDecodedBytes(), buffer.getNullCount());
    }
    return byteCount;
  }

  List<ColumnBuffer> getBuffers() {
    return buffers;
  }

  int getRowCount() {
    return rowCount;
  }

  /**
   * Divides the rows into up to {@code rangeCount} equally large ranges of {@code rangeColumns},
   * and returns the indexes of each range in the order of {@code sortColumns}.
   */
  List<int[]> sortRows(List<Column> rangeColumns, int rangeCount, List<Column> sortColumns) {
    RowOrder order = new RowOrder(rowCount);
    RowSizes sizes = new RowSizes(buffers);
    long rangeBytes = Math.ceilDiv(sizes.getTotalBytes(rowCount), Math.max(1, rangeCount));
    if (rangeCount > 1) {
      order.sortRows(selectBuffers(rangeColumns));
    }
    List<int[]> ranges = new ArrayList<>();
    for (int start = 0, end; start < rowCount; start = end) {
      end = rangeCount > 1 ? sizes.findEnd(order.getRows(), start, rowCount, rangeBytes) : rowCount;
      order.sortRange(selectBuffers(sortColumns), start, end);
      ranges.add(
          end - start == rowCount
              ? order.getRows()
              : Arrays.copyOfRange(order.getRows(), start, end));
    }
    return ranges;
  }

  /**
   * Sorts each {@code groupRowCount} consecutive indexes of {@code range} by {@code sortColumns}.
   */
  void sortGroups(int[] range, int groupRowCount, List<Column> sortColumns) {
    RowOrder order = new RowOrder(range);
    for (int start = 0; start < range.length; start += groupRowCount) {
      order.sortRange(
          selectBuffers(sortColumns), start, Math.min(range.length, start + groupRowCount));
    }
  }

  private List<ColumnBuffer> selectBuffers(List<Column> keys) {
    return keys.stream().map(columns::indexOf).map(buffers::get).toList();
  }

  void writeRows(int[] range, int maxRowGroupRowCount, ParquetEncoder encoder) {
    encoder.writeRows(buffers, range, maxRowGroupRowCount);
  }

  /** Call it after the last {@link #writeRows}. */
  void releaseMemory() {
    buffers.forEach(ColumnBuffer::releaseMemory);
  }
}
