package dev.lockstep.parquet;

import dev.lockstep.common.Futures;
import dev.lockstep.format.schema.Column;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;

/**
 * Cuts the values of a {@link ColumnReader} into row groups, and encodes their chunks on the common
 * pool while it reads the next ones. Not thread-safe. See journal/bulk-transfer.md.
 */
public final class ColumnPipeline {
  private static final int MAX_PENDING_ROW_GROUPS = 3;

  /** Bounds the fixed-width values of a row group, and separately its binary values. */
  private static final int MAX_ROW_GROUP_BYTES = RowGroupLimits.TARGET_BYTES;

  private final List<Column> columns;
  private final ColumnReader reader;
  private final int maxPendingCount;
  private final List<ColumnBuffer> buffers = new ArrayList<>();
  private final Queue<List<CompletableFuture<EncodedChunk.Buffered>>> pending = new ArrayDeque<>();
  private boolean exhausted;

  /** Those of {@code columns} that {@code reader} lacks are NULL. */
  public ColumnPipeline(List<Column> columns, ColumnReader reader) {
    this(columns, reader, MAX_PENDING_ROW_GROUPS);
  }

  ColumnPipeline(List<Column> columns, ColumnReader reader, int maxPendingCount) {
    this.maxPendingCount = maxPendingCount;
    this.columns = List.copyOf(columns);
    this.reader = reader;
    int maxRowCount =
        Math.min(
            ParquetEncoder.MAX_ROW_GROUP_ROW_COUNT,
            MAX_ROW_GROUP_BYTES / Long.BYTES / columns.size());
    long binaryCount = reader.getColumns().stream().filter(ParquetTypes::isBinary).count();
    int maxBytes = (int) (MAX_ROW_GROUP_BYTES / Math.max(1, binaryCount));
    reader
        .getColumns()
        .forEach(column -> buffers.add(new ColumnBuffer(column, maxRowCount, maxBytes)));
  }

  public boolean hasRowGroup() throws IOException {
    while (!exhausted && pending.size() < maxPendingCount) {
      reader.fillBuffers(buffers);
      int rowCount = buffers.stream().mapToInt(ColumnBuffer::getRowCount).min().orElseThrow();
      exhausted = rowCount == 0;
      if (!exhausted) {
        startEncoding(rowCount);
      }
    }
    return !pending.isEmpty();
  }

  /** Adds the row group that {@link #hasRowGroup} has found to {@code file}. */
  public void writeRowGroup(ParquetEncoder file) {
    file.writeChunks(pending.remove().stream().map(chunk -> Futures.await(chunk)).toList());
  }

  private void startEncoding(int rowCount) {
    Map<Column, ColumnBuffer> filledBuffers = new HashMap<>();
    buffers.replaceAll(
        buffer -> {
          filledBuffers.put(buffer.getColumn(), buffer);
          return buffer.splitOff(rowCount);
        });
    List<CompletableFuture<EncodedChunk.Buffered>> chunks = new ArrayList<>();
    for (Column column : columns) {
      ColumnBuffer values =
          filledBuffers.computeIfAbsent(column, _ -> createNulls(column, rowCount));
      if (!column.nullable() && values.getNullCount() > 0) {
        throw InvalidInputException.forNullValue(column);
      }
      chunks.add(CompletableFuture.supplyAsync(() -> EncodedChunk.Buffered.encodeColumn(values)));
    }
    pending.add(chunks);
  }

  private static ColumnBuffer createNulls(Column column, int rowCount) {
    ColumnBuffer nulls = new ColumnBuffer(column, rowCount);
    nulls.addNulls(rowCount);
    return nulls;
  }
}
