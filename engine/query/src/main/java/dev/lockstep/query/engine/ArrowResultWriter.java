package dev.lockstep.query.engine;

import dev.lockstep.executor.expression.ValueType;
import dev.lockstep.query.ColumnarResult;
import dev.lockstep.scan.vector.Batch;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.channels.Channels;
import java.util.ArrayList;
import java.util.List;
import org.apache.arrow.vector.ipc.ArrowStreamWriter;
import org.apache.arrow.vector.ipc.WriteChannel;
import org.apache.arrow.vector.ipc.message.IpcOption;
import org.apache.arrow.vector.ipc.message.MessageSerializer;
import org.apache.arrow.vector.types.pojo.Field;
import org.apache.arrow.vector.types.pojo.Schema;

/** Writes a result of the Java executor as the Arrow stream that DuckDB would write for it. */
final class ArrowResultWriter {
  /** Fits in the L2 cache, and spreads the cost that readers have for each batch. */
  private static final long BATCH_BYTES = 512 << 10;

  private ArrowResultWriter() {}

  /**
   * Writes nothing before the first batch is complete, and no end marker after a failure.
   *
   * @param checkpoint runs between batches
   */
  static void writeResult(ColumnarResult result, Runnable checkpoint, OutputStream output)
      throws IOException {
    List<ArrowColumn> columns = new ArrayList<>();
    List<Field> fields = new ArrayList<>();
    for (ValueType type : result.getTypes()) {
      String name = result.getColumns().get(columns.size()).name();
      columns.add(new ArrowColumn(type));
      fields.add(columns.getLast().createField(name, /* isNullable= */ true));
    }
    WriteChannel channel = new WriteChannel(Channels.newChannel(output));
    int rowCount = fillColumns(result, columns);
    MessageSerializer.serialize(channel, new Schema(fields));
    for (; rowCount > 0; rowCount = fillColumns(result, columns)) {
      ArrowBatchMessage.writeBatch(columns, rowCount, channel, output);
      checkpoint.run();
    }
    ArrowStreamWriter.writeEndOfStream(channel, IpcOption.DEFAULT);
  }

  /** Returns the number of rows, which is 0 at the end of {@code result}. */
  private static int fillColumns(ColumnarResult result, List<ArrowColumn> columns) {
    columns.forEach(ArrowColumn::clearValues);
    int rowCount = 0;
    for (long byteCount = 0; byteCount < BATCH_BYTES; ) {
      Batch batch = result.readBatch();
      if (batch == null) {
        break;
      }
      rowCount += batch.rowCount();
      byteCount = rowCount;
      for (int i = 0; i < columns.size(); i++) {
        columns.get(i).appendValues(batch.getVector(i), batch.rowCount());
        byteCount += columns.get(i).getByteCount();
      }
    }
    return rowCount;
  }
}
