package dev.lockstep.duckdb;

import dev.lockstep.duckdb.protocol.Message;
import dev.lockstep.duckdb.protocol.MessageChannel;
import dev.lockstep.duckdb.protocol.MessageType;
import dev.lockstep.duckdb.protocol.VectorLayout;
import dev.lockstep.format.schema.Column;
import dev.lockstep.scan.vector.Batch;
import dev.lockstep.scan.vector.BatchSource;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Answers a child's requests for rows, on the thread of the statement. */
final class SourceFeeder implements AutoCloseable {
  /** Messages start small and grow, so that a LIMIT reads little more than it needs. */
  private static final int FIRST_MESSAGE_ROWS = 1024;

  private static final int MAX_MESSAGE_ROWS = 64 << 10;
  private static final int TARGET_MESSAGE_BYTES = MessageChannel.BULK_MESSAGE_BYTES * 3 / 4;

  private final Execution execution;
  private final Map<Long, Pass> passes = new HashMap<>();
  private boolean closed;

  SourceFeeder(Execution execution) {
    this.execution = execution;
  }

  synchronized void sendChunks(Message pull, MessageChannel channel) throws IOException {
    if (closed) {
      throw new IOException("the request was cancelled");
    }
    try {
      passes.computeIfAbsent(pull.readLong(), _ -> openPass(pull)).sendChunks(channel);
    } catch (RuntimeException e) {
      execution.abort(e);
      execution.checkActive();
    }
  }

  private Pass openPass(Message pull) {
    RowSource source = execution.getRowSource(pull.readInt());
    List<Column> columns = pull.readList(input -> source.columns().get(input.readInt()));
    return new Pass(columns, source.opener().apply(columns));
  }

  synchronized void closePasses() {
    passes.values().forEach(pass -> pass.batches.close());
    passes.clear();
  }

  @Override
  public synchronized void close() {
    closed = true;
    closePasses();
  }

  /** One of the reads of a source by a statement. */
  private final class Pass {
    private final List<Column> columns;
    private final BatchSource batches;
    private final Message message = new Message(MessageType.CHUNKS);
    private int targetRowCount = FIRST_MESSAGE_ROWS;
    private int reservedBytes;
    private boolean filled;
    private boolean ended;

    Pass(List<Column> columns, BatchSource batches) {
      this.columns = columns;
      this.batches = batches;
    }

    void sendChunks(MessageChannel channel) throws IOException {
      if (!filled) {
        fillMessage();
      }
      channel.sendMessage(message);
      // A long scan reads ahead while the child consumes this message.
      filled = !ended && targetRowCount == MAX_MESSAGE_ROWS;
      targetRowCount = Math.min(MAX_MESSAGE_ROWS, 8 * targetRowCount);
      if (filled) {
        fillMessage();
      }
    }

    private void reserveMessageHeap() {
      int capacity = message.getBuffer().capacity();
      if (capacity > reservedBytes) {
        execution.reserveHeap(capacity - reservedBytes);
        reservedBytes = capacity;
      }
    }

    private void fillMessage() {
      message.clear();
      for (int rowCount = 0;
          !ended && rowCount < targetRowCount && message.getSize() < TARGET_MESSAGE_BYTES; ) {
        execution.checkActive();
        Batch batch = batches.readBatch();
        if (batch == null) {
          ended = true;
        } else {
          ChunkEncoder.writeBatch(message, columns, batch);
          rowCount += batch.rowCount();
          reserveMessageHeap();
        }
      }
      message.writeInt(ended ? VectorLayout.END_OF_SOURCE : VectorLayout.END_OF_MESSAGE);
    }
  }
}
