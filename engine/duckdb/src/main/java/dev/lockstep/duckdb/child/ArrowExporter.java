package dev.lockstep.duckdb.child;

import dev.lockstep.common.MonotonicClock;
import dev.lockstep.duckdb.protocol.Message;
import dev.lockstep.duckdb.protocol.MessageChannel;
import dev.lockstep.duckdb.protocol.MessageType;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.WritableByteChannel;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.CompletableFuture;
import org.apache.arrow.memory.BufferAllocator;
import org.apache.arrow.memory.RootAllocator;
import org.apache.arrow.vector.ipc.ArrowReader;
import org.apache.arrow.vector.ipc.ArrowStreamWriter;
import org.duckdb.DuckDBResultSet;

/** Sends a result as the parts of an Arrow IPC stream, without the end marker. */
final class ArrowExporter implements WritableByteChannel {
  private static final long BATCH_ROW_COUNT = 16_384;
  private static final int PART_BYTES = MessageChannel.BULK_MESSAGE_BYTES;
  private static final int MIN_PENDING_PARTS = 4;

  /**
   * DuckDB refills its 16 MiB of results in bursts. Only a reader that keeps up gets this window.
   */
  private static final int MAX_PENDING_PARTS = 48;

  /** A smaller part is sent after this long, so that a slow result still streams. */
  private static final Duration MAX_PART_DELAY = Duration.ofMillis(50);

  private final Response response;

  /** Each completes with its part, whose buffer is then free. */
  private final Deque<CompletableFuture<Message>> pendingParts = new ArrayDeque<>();

  private Message part = new Message(MessageType.PART);
  private long partCount;
  private long partStartNanos = MonotonicClock.SYSTEM.getNanos();

  ArrowExporter(Response response) {
    this.response = response;
  }

  /** Returns the last part. Only that has the end marker. */
  Message exportResult(Connection connection, String sql) throws SQLException, IOException {
    String checkedSql = ArrowRanges.addChecks(sql, Jdbc.describeColumns(connection, sql));
    try (BufferAllocator allocator = new RootAllocator();
        ResultSet result = Jdbc.query(connection, checkedSql);
        ArrowReader reader =
            (ArrowReader)
                result
                    .unwrap(DuckDBResultSet.class)
                    .arrowExportStream(allocator, BATCH_ROW_COUNT)) {
      boolean hasBatch = reader.loadNextBatch();
      try (ArrowStreamWriter writer =
          new ArrowStreamWriter(reader.getVectorSchemaRoot(), reader, this)) {
        for (; hasBatch; hasBatch = reader.loadNextBatch()) {
          reader.getVectorSchemaRoot().getFieldVectors().forEach(ArrowNulls::clearNullValues);
          writer.writeBatch();
          // Closing the writer after a failure adds the end marker, which must not fill the part.
          if (part.getSize() > PART_BYTES / 2
              || MonotonicClock.SYSTEM.hasElapsed(partStartNanos, MAX_PART_DELAY)) {
            sendPart();
          }
        }
      }
    }
    return part.setType(MessageType.DONE);
  }

  @Override
  public int write(ByteBuffer source) throws IOException {
    if (part.getSize() == PART_BYTES) {
      sendPart();
    }
    int length = Math.min(source.remaining(), PART_BYTES - part.getSize());
    part.reserveBytes(length).put(source.slice(source.position(), length));
    source.position(source.position() + length);
    return length;
  }

  private void sendPart() throws IOException {
    Message full = part;
    pendingParts.add(response.startExchange(full).thenApply(_ -> full));
    part =
        pendingParts.size() < Math.clamp(++partCount / 2, MIN_PENDING_PARTS, MAX_PENDING_PARTS)
            ? new Message(MessageType.PART)
            : Response.awaitExchange(pendingParts.remove());
    part.clear();
    partStartNanos = MonotonicClock.SYSTEM.getNanos();
  }

  @Override
  public boolean isOpen() {
    return true;
  }

  @Override
  public void close() {}
}
