package dev.lockstep.parquet.write;

import dev.lockstep.common.LoadMemory;
import dev.lockstep.format.schema.Column;
import dev.lockstep.parquet.InvalidInputException;
import dev.lockstep.parquet.metadata.ParquetTypes;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Cuts the values of a {@link ColumnReader} into row groups. Not thread-safe. */
public final class ColumnGroups {
  /** Bounds the fixed-width values of a row group, and separately its binary values. */
  private static final int MAX_ROW_GROUP_BYTES = RowGroupLimits.TARGET_BYTES;

  private final LoadMemory memory = LoadMemory.getCurrent();

  /** The heap of {@link #buffers} without their binary values. */
  private final long slotBytes;

  /** The heap of the binary values of full {@link #buffers}, whose arrays double. */
  private final long maxBinaryBytes;

  private final List<Column> columns;
  private final ColumnReader reader;
  private final List<ColumnBuffer> buffers = new ArrayList<>();

  /** Those of {@code columns} that {@code reader} lacks are NULL. */
  public ColumnGroups(List<Column> columns, ColumnReader reader) {
    this.columns = List.copyOf(columns);
    this.reader = reader;
    int maxRowCount =
        Math.min(
            ParquetEncoder.MAX_ROW_GROUP_ROW_COUNT,
            MAX_ROW_GROUP_BYTES / Long.BYTES / columns.size());
    long binaryCount = reader.getColumns().stream().filter(ParquetTypes::isBinary).count();
    int maxBytes = (int) (MAX_ROW_GROUP_BYTES / Math.max(1, binaryCount));
    this.slotBytes = (long) Long.BYTES * maxRowCount * columns.size();
    this.maxBinaryBytes = binaryCount == 0 ? 0 : 2L * MAX_ROW_GROUP_BYTES;
    memory.reserveBytes(LoadMemory.Purpose.ROW_GROUPS, slotBytes + maxBinaryBytes);
    memory.markLarge();
    reader
        .getColumns()
        .forEach(column -> buffers.add(new ColumnBuffer(column, maxRowCount, maxBytes)));
  }

  /**
   * Returns a buffer for each column, or none at the end. The memory of their encoding is reserved.
   *
   * @param heldBytes the heap of the earlier row groups that the caller still holds
   */
  public List<ColumnBuffer> readRowGroup(long heldBytes) throws IOException {
    memory.checkActive();
    memory.reserveBytes(LoadMemory.Purpose.ROW_GROUPS, heldBytes + slotBytes + maxBinaryBytes);
    reader.fillBuffers(buffers);
    int rowCount = buffers.stream().mapToInt(ColumnBuffer::getRowCount).min().orElseThrow();
    if (rowCount == 0) {
      return List.of();
    }
    memory.reserveBytes(
        LoadMemory.Purpose.ROW_GROUPS, heldBytes + estimateEncodingBytes(buffers) + slotBytes);
    Map<Column, ColumnBuffer> filledBuffers = new HashMap<>();
    buffers.replaceAll(
        buffer -> {
          filledBuffers.put(buffer.getColumn(), buffer);
          return buffer.splitOff(rowCount);
        });
    List<ColumnBuffer> rowGroup = new ArrayList<>();
    for (Column column : columns) {
      ColumnBuffer values =
          filledBuffers.computeIfAbsent(column, _ -> createNulls(column, rowCount));
      if (!column.nullable() && values.getNullCount() > 0) {
        throw InvalidInputException.forNullValue(column);
      }
      rowGroup.add(values);
    }
    return rowGroup;
  }

  public static long estimateEncodingBytes(List<ColumnBuffer> rowGroup) {
    return rowGroup.stream().mapToLong(ColumnBuffer::estimateEncodingBytes).sum();
  }

  private static ColumnBuffer createNulls(Column column, int rowCount) {
    ColumnBuffer nulls = new ColumnBuffer(column, rowCount);
    nulls.addNulls(rowCount);
    return nulls;
  }
}
