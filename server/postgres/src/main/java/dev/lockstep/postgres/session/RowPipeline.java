package dev.lockstep.postgres.session;

import dev.lockstep.common.Futures;
import dev.lockstep.common.MemoryBudget;
import dev.lockstep.duckdb.RowBatch;
import dev.lockstep.postgres.wire.MessageWriter;
import java.io.ByteArrayOutputStream;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Encodes the rows of a large result on several threads, and sends them in their order. */
final class RowPipeline {
  /** The heap size of the rows that one task encodes. */
  private static final int BATCH_BYTES = 512 << 10;

  /** The rows of a batch, and their encoding. */
  private static final int RESERVED_BYTES_PER_BATCH = 2 * BATCH_BYTES;

  /** Without room in the memory budget, the session's own thread encodes batches of this size. */
  private static final int UNRESERVED_BATCH_BYTES = 32 << 10;

  /** Encoding costs more than reading, so it runs in parallel; see journal/postgres-protocol.md. */
  private static final int MAX_PENDING_BATCHES = 8;

  /** Writes the message of one row. Thread-safe. */
  @FunctionalInterface
  interface RowEncoder {
    void writeRow(List<@Nullable Object> row, MessageWriter writer);
  }

  private record Batch(List<List<@Nullable Object>> rows, long byteCount, boolean isLast) {
    /** A small result needs no other thread, and large rows must not be in memory together. */
    boolean isEncodedInParallel() {
      return !isLast && byteCount < 2 * BATCH_BYTES;
    }
  }

  private RowPipeline() {}

  /** Sends up to {@code maxRowCount} rows and returns their number. */
  static long sendRows(
      Supplier<@Nullable List<@Nullable Object>> reader,
      long maxRowCount,
      RowEncoder encoder,
      MessageWriter writer) {
    Deque<CompletableFuture<byte[]>> pendingBatches = new ArrayDeque<>();
    long rowCount = 0;
    try (MemoryBudget.Lease memory = writer.openBufferLease()) {
      Batch batch;
      do {
        // A small result needs no reservation.
        boolean isReserved = rowCount > 0 && memory.tryRetainBytes(RESERVED_BYTES_PER_BATCH);
        batch =
            readBatch(
                reader, maxRowCount - rowCount, isReserved ? BATCH_BYTES : UNRESERVED_BATCH_BYTES);
        rowCount += batch.rows().size();
        Batch current = batch;
        boolean isParallel = isReserved && batch.isEncodedInParallel();
        if (isParallel) {
          pendingBatches.add(CompletableFuture.supplyAsync(() -> encodeBatch(current, encoder)));
        }
        while (pendingBatches.size() > (isParallel ? MAX_PENDING_BATCHES : 0)) {
          writer.sendEncodedMessages(Futures.await(pendingBatches.remove()));
          memory.releaseBytes(RESERVED_BYTES_PER_BATCH);
        }
        if (!isParallel) {
          batch.rows().forEach(row -> encoder.writeRow(row, writer));
          if (isReserved) {
            memory.releaseBytes(RESERVED_BYTES_PER_BATCH);
          }
        }
      } while (!batch.isLast());
    }
    return rowCount;
  }

  private static Batch readBatch(
      Supplier<@Nullable List<@Nullable Object>> reader, long maxRowCount, int batchBytes) {
    List<List<@Nullable Object>> batchRows = new ArrayList<>();
    long byteCount = 0;
    while (byteCount < batchBytes) {
      List<@Nullable Object> row = batchRows.size() < maxRowCount ? reader.get() : null;
      if (row == null) {
        return new Batch(batchRows, byteCount, true);
      }
      batchRows.add(row);
      byteCount += RowBatch.estimateBytes(row);
    }
    return new Batch(batchRows, byteCount, false);
  }

  private static byte[] encodeBatch(Batch batch, RowEncoder encoder) {
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    MessageWriter batchWriter = new MessageWriter(output);
    batch.rows().forEach(row -> encoder.writeRow(row, batchWriter));
    batchWriter.flush();
    return output.toByteArray();
  }
}
