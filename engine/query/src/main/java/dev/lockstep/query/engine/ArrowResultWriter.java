package dev.lockstep.query.engine;

import dev.lockstep.executor.expression.ValueType;
import dev.lockstep.query.ColumnarResult;
import dev.lockstep.scan.vector.Batch;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.util.ArrayList;
import java.util.List;
import org.apache.arrow.memory.ArrowBuf;
import org.apache.arrow.memory.BufferAllocator;
import org.apache.arrow.memory.RootAllocator;
import org.apache.arrow.vector.ipc.ArrowStreamWriter;
import org.apache.arrow.vector.ipc.WriteChannel;
import org.apache.arrow.vector.ipc.message.ArrowFieldNode;
import org.apache.arrow.vector.ipc.message.ArrowRecordBatch;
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
      fields.add(Field.nullable(name, columns.getLast().getArrowType()));
    }
    WriteChannel channel = new WriteChannel(Channels.newChannel(output));
    int rowCount = fillColumns(result, columns);
    MessageSerializer.serialize(channel, new Schema(fields));
    try (BufferAllocator allocator = new RootAllocator()) {
      for (; rowCount > 0; rowCount = fillColumns(result, columns)) {
        writeBatch(columns, rowCount, allocator, channel);
        checkpoint.run();
      }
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

  private static void writeBatch(
      List<ArrowColumn> columns, int rowCount, BufferAllocator allocator, WriteChannel channel)
      throws IOException {
    List<ArrowFieldNode> nodes = new ArrayList<>();
    List<ByteBuffer> contents = new ArrayList<>();
    for (ArrowColumn column : columns) {
      nodes.add(new ArrowFieldNode(rowCount, column.getNullCount()));
      contents.addAll(column.listBuffers());
    }
    try (ArrowBuf body = allocator.buffer(contents.stream().mapToLong(ByteBuffer::limit).sum())) {
      List<ArrowBuf> buffers = new ArrayList<>();
      for (ByteBuffer content : contents) {
        buffers.add(body.slice(body.writerIndex(), content.limit()));
        body.writeBytes(content.array(), content.arrayOffset(), content.limit());
      }
      try (ArrowRecordBatch batch = new ArrowRecordBatch(rowCount, nodes, buffers)) {
        MessageSerializer.serialize(channel, batch);
      }
    }
  }
}
