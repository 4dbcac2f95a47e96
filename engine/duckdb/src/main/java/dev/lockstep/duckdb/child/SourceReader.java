package dev.lockstep.duckdb.child;

import dev.lockstep.duckdb.protocol.Message;
import dev.lockstep.duckdb.protocol.MessageType;
import dev.lockstep.duckdb.protocol.VectorLayout;
import dev.lockstep.format.schema.ColumnType;
import java.io.IOException;
import java.lang.reflect.Field;
import java.nio.ByteBuffer;
import java.nio.LongBuffer;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import org.duckdb.DuckDBDataChunkWriter;
import org.duckdb.DuckDBWritableVector;
import org.jspecify.annotations.Nullable;

/**
 * One pass over a row source: pulls its chunks from the node and copies them to DuckDB's vectors.
 */
final class SourceReader {
  private static final Field DATA = DriverInternals.getField(DuckDBWritableVector.class, "data");
  private static final Field VALIDITY =
      DriverInternals.getField(DuckDBWritableVector.class, "validity");
  private static final AtomicLong LAST_PASS_ID = new AtomicLong();

  private final Response response;
  private final List<ColumnType> types;
  private final Message pull;
  private @Nullable Message chunks;
  private @Nullable CompletableFuture<Message> nextChunks;
  private int messageCount;
  private boolean ended;

  SourceReader(Response response, RowSourceFunction.Source source, List<Integer> columnIndexes) {
    this.response = response;
    this.types = columnIndexes.stream().map(index -> source.columns().get(index).type()).toList();
    this.pull =
        new Message(MessageType.PULL)
            .writeLong(LAST_PASS_ID.incrementAndGet())
            .writeInt(source.index())
            .writeList(columnIndexes, Message::writeInt);
  }

  /** Returns the number of rows written to {@code output}, which is 0 at the end. */
  int readChunk(DuckDBDataChunkWriter output) throws IOException {
    while (!ended) {
      Message input = chunks == null ? readMessage() : chunks;
      int rowCount = input.readInt();
      ended = rowCount == VectorLayout.END_OF_SOURCE;
      chunks = rowCount > 0 ? input : null;
      if (rowCount > 0) {
        for (int i = 0; i < types.size(); i++) {
          readVector(input, types.get(i), rowCount, output.vector(i));
        }
        return rowCount;
      }
    }
    return 0;
  }

  /** From the second message on, the next one is transferred while DuckDB processes this one. */
  private Message readMessage() throws IOException {
    Message message =
        nextChunks == null ? response.exchangeMessage(pull) : Response.awaitExchange(nextChunks);
    ByteBuffer buffer = message.getBuffer();
    boolean isLast = buffer.getInt(buffer.limit() - Integer.BYTES) == VectorLayout.END_OF_SOURCE;
    nextChunks = ++messageCount > 1 && !isLast ? response.startExchange(pull) : null;
    return message;
  }

  private static void readVector(
      Message input, ColumnType type, int rowCount, DuckDBWritableVector vector) {
    ByteBuffer buffer = input.getBuffer();
    int validityOffset = buffer.position();
    int validityBytes = VectorLayout.getValidityBytes(rowCount);
    buffer.position(validityOffset + validityBytes);
    ByteBuffer data = (ByteBuffer) DriverInternals.readField(DATA, vector);
    int valueBytes = VectorLayout.getValueBytes(type);
    if (VectorLayout.isText(type)) {
      readTexts(input, rowCount, vector, data);
    } else {
      data.put(0, buffer, buffer.position(), rowCount * valueBytes);
      buffer.position(buffer.position() + rowCount * valueBytes);
    }
    ((ByteBuffer) DriverInternals.readField(VALIDITY, vector))
        .put(0, buffer, validityOffset, validityBytes);
  }

  /**
   * Assigns the dictionary to the first rows, and then copies the two words of an entry to each of
   * its rows.
   */
  private static void readTexts(
      Message input, int rowCount, DuckDBWritableVector vector, ByteBuffer data) {
    byte[][] dictionary = input.readList(Message::readBytes).toArray(byte[][]::new);
    vector.setStringUtf8Batch(0, dictionary);
    LongBuffer words = data.duplicate().clear().order(data.order()).asLongBuffer();
    long[] entries = new long[2 * Math.max(1, dictionary.length)];
    words.get(0, entries);
    ByteBuffer buffer = input.getBuffer();
    short[] codes = new short[rowCount];
    buffer.asShortBuffer().get(codes);
    buffer.position(buffer.position() + rowCount * Short.BYTES);
    long[] values = new long[2 * rowCount];
    for (int row = 0; row < codes.length; row++) {
      values[2 * row] = entries[2 * codes[row]];
      values[2 * row + 1] = entries[2 * codes[row] + 1];
    }
    words.put(0, values);
  }
}
