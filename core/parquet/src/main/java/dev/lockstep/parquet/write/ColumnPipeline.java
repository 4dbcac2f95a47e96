package dev.lockstep.parquet.write;

import dev.lockstep.common.Futures;
import dev.lockstep.common.LoadMemory;
import dev.lockstep.format.schema.Column;
import dev.lockstep.parquet.InvalidInputException;
import dev.lockstep.parquet.metadata.ParquetTypes;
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
public final class ColumnPipeline implements AutoCloseable {
  private static final int MAX_PENDING_ROW_GROUPS = 3;

  /** Bounds the fixed-width values of a row group, and separately its binary values. */
  private static final int MAX_ROW_GROUP_BYTES = RowGroupLimits.TARGET_BYTES;

  /** No further row group is read while those that are pending take this much heap. */
  private static final long MAX_PENDING_BYTES = Runtime.getRuntime().maxMemory() / 16;

  private record PendingRowGroup(
      List<CompletableFuture<EncodedChunk.Buffered>> chunks, long heapBytes) {}

  private final LoadMemory memory = LoadMemory.getCurrent();

  /** The heap of {@link #buffers} without their binary values. */
  private final long slotBytes;

  /** The heap of the binary values of full {@link #buffers}, whose arrays double. */
  private final long maxBinaryBytes;

  private final List<Column> columns;
  private final ColumnReader reader;
  private final int maxPendingCount;
  private final List<ColumnBuffer> buffers = new ArrayList<>();
  private final Queue<PendingRowGroup> pending = new ArrayDeque<>();
  private long pendingBytes;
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
    this.slotBytes = (long) Long.BYTES * maxRowCount * columns.size();
    this.maxBinaryBytes = binaryCount == 0 ? 0 : 2L * MAX_ROW_GROUP_BYTES;
    memory.reserveBytes(LoadMemory.Purpose.ROW_GROUPS, slotBytes + maxBinaryBytes);
    memory.markLarge();
    reader
        .getColumns()
        .forEach(column -> buffers.add(new ColumnBuffer(column, maxRowCount, maxBytes)));
  }

  /** Waits for the pending row groups, whose memory is in use until they are encoded. */
  @Override
  public void close() {
    for (PendingRowGroup rowGroup : pending) {
      rowGroup.chunks().forEach(chunk -> chunk.handle((_, _) -> true).join());
    }
  }

  public boolean hasRowGroup() throws IOException {
    while (!exhausted && pending.size() < maxPendingCount && pendingBytes < MAX_PENDING_BYTES) {
      memory.checkActive();
      memory.reserveBytes(LoadMemory.Purpose.ROW_GROUPS, pendingBytes + slotBytes + maxBinaryBytes);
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
    PendingRowGroup rowGroup = pending.remove();
    pendingBytes -= rowGroup.heapBytes();
    file.writeChunks(rowGroup.chunks().stream().map(chunk -> Futures.await(chunk)).toList());
  }

  private void startEncoding(int rowCount) {
    long heapBytes = buffers.stream().mapToLong(ColumnBuffer::estimateEncodingBytes).sum();
    pendingBytes += heapBytes;
    memory.reserveBytes(LoadMemory.Purpose.ROW_GROUPS, pendingBytes + slotBytes);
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
    pending.add(new PendingRowGroup(chunks, heapBytes));
  }

  private static ColumnBuffer createNulls(Column column, int rowCount) {
    ColumnBuffer nulls = new ColumnBuffer(column, rowCount);
    nulls.addNulls(rowCount);
    return nulls;
  }
}
