package dev.lockstep.parquet.write;

import com.google.common.collect.Lists;
import dev.lockstep.common.Futures;
import dev.lockstep.format.schema.Column;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;

/**
 * Encodes the chunks of the row groups of a {@link ColumnReader} on the common pool while it reads
 * the next ones. Not thread-safe. See journal/bulk-transfer.md.
 */
public final class ColumnPipeline implements AutoCloseable {
  private static final int MAX_PENDING_ROW_GROUPS = 3;

  /** No further row group is read while those that are pending take this much heap. */
  private static final long MAX_PENDING_BYTES = Runtime.getRuntime().maxMemory() / 16;

  private record PendingRowGroup(
      List<CompletableFuture<EncodedChunk.Buffered>> chunks, long heapBytes) {}

  private final ColumnGroups rowGroups;
  private final int maxPendingCount;
  private final Queue<PendingRowGroup> pending = new ArrayDeque<>();
  private long pendingBytes;
  private boolean exhausted;

  /** Those of {@code columns} that {@code reader} lacks are NULL. */
  public ColumnPipeline(List<Column> columns, ColumnReader reader) {
    this(columns, reader, MAX_PENDING_ROW_GROUPS);
  }

  ColumnPipeline(List<Column> columns, ColumnReader reader, int maxPendingCount) {
    this.maxPendingCount = maxPendingCount;
    this.rowGroups = new ColumnGroups(columns, reader);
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
      List<ColumnBuffer> buffers = rowGroups.readRowGroup(pendingBytes);
      exhausted = buffers.isEmpty();
      if (!exhausted) {
        startEncoding(buffers);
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

  private void startEncoding(List<ColumnBuffer> buffers) {
    long heapBytes = ColumnGroups.estimateEncodingBytes(buffers);
    pendingBytes += heapBytes;
    List<CompletableFuture<EncodedChunk.Buffered>> chunks = new ArrayList<>();
    ColumnShredder shredder =
        new ColumnShredder(
            Lists.transform(buffers, ColumnBuffer::getColumn), EncodingProfile.PORTABLE);
    for (ColumnBuffer values : buffers) {
      ShreddedColumn shredded = shredder.shredColumn(values);
      chunks.add(
          CompletableFuture.supplyAsync(
              () -> EncodedChunk.Buffered.encodeColumn(values, shredded)));
    }
    pending.add(new PendingRowGroup(chunks, heapBytes));
  }
}
