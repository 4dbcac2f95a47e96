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
      Message input = chunks == null ? response.exchangeMessage(pull) : chunks;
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

  /** A repeated value gets a copy of the two words that describe its first occurrence. */
  private static void readTexts(
      Message input, int rowCount, DuckDBWritableVector vector, ByteBuffer data) {
    byte[][] texts = new byte[rowCount][];
    int[] firstRowIndexes = new int[rowCount];
    for (int row = 0; row < rowCount; row++) {
      firstRowIndexes[row] = input.readInt();
      if (firstRowIndexes[row] == VectorLayout.NEW_TEXT) {
        texts[row] = input.readBytes();
        firstRowIndexes[row] = row;
      }
    }
    vector.setStringUtf8Batch(0, texts);
    LongBuffer words = data.duplicate().clear().order(data.order()).asLongBuffer();
    for (int row = 0; row < rowCount; row++) {
      words.put(2 * row, words.get(2 * firstRowIndexes[row]));
      words.put(2 * row + 1, words.get(2 * firstRowIndexes[row] + 1));
    }
  }
}
