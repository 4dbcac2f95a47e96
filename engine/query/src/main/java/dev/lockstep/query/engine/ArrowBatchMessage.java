package dev.lockstep.query.engine;

import com.google.flatbuffers.FlatBufferBuilder;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.apache.arrow.flatbuf.MessageHeader;
import org.apache.arrow.flatbuf.RecordBatch;
import org.apache.arrow.vector.ipc.WriteChannel;
import org.apache.arrow.vector.ipc.message.ArrowBuffer;
import org.apache.arrow.vector.ipc.message.ArrowFieldNode;
import org.apache.arrow.vector.ipc.message.FBSerializables;
import org.apache.arrow.vector.ipc.message.IpcOption;
import org.apache.arrow.vector.ipc.message.MessageSerializer;

/** Writes a record batch. Arrow's own writer would need a copy of its whole body in memory. */
final class ArrowBatchMessage {
  private static final byte[] PADDING = new byte[Long.BYTES];

  private ArrowBatchMessage() {}

  /** {@code channel} writes to {@code output}, without a buffer. */
  static void writeBatch(
      List<ArrowColumn> columns, int rowCount, WriteChannel channel, OutputStream output)
      throws IOException {
    List<ArrowFieldNode> nodes = new ArrayList<>();
    List<ArrowBytes> buffers = new ArrayList<>();
    columns.forEach(column -> column.collectBuffers(nodes, buffers));
    ByteBuffer header = encodeHeader(rowCount, nodes, buffers);
    MessageSerializer.writeMessageBuffer(channel, header.remaining(), header, IpcOption.DEFAULT);
    for (ArrowBytes buffer : buffers) {
      buffer.writeBytes(output);
      output.write(PADDING, 0, countPaddingBytes(buffer));
    }
  }

  private static int countPaddingBytes(ArrowBytes buffer) {
    return Math.floorMod(-buffer.byteCount(), PADDING.length);
  }

  private static ByteBuffer encodeHeader(
      int rowCount, List<ArrowFieldNode> nodes, List<ArrowBytes> buffers) {
    List<ArrowBuffer> ranges = new ArrayList<>();
    long bodyBytes = 0;
    for (ArrowBytes buffer : buffers) {
      ranges.add(new ArrowBuffer(bodyBytes, buffer.byteCount()));
      bodyBytes += buffer.byteCount() + countPaddingBytes(buffer);
    }
    FlatBufferBuilder builder = new FlatBufferBuilder();
    RecordBatch.startNodesVector(builder, nodes.size());
    int nodesOffset = FBSerializables.writeAllStructsToVector(builder, nodes);
    RecordBatch.startBuffersVector(builder, ranges.size());
    int buffersOffset = FBSerializables.writeAllStructsToVector(builder, ranges);
    RecordBatch.startRecordBatch(builder);
    RecordBatch.addLength(builder, rowCount);
    RecordBatch.addNodes(builder, nodesOffset);
    RecordBatch.addBuffers(builder, buffersOffset);
    int headerOffset = RecordBatch.endRecordBatch(builder);
    return MessageSerializer.serializeMessage(
        builder, MessageHeader.RecordBatch, headerOffset, bodyBytes, IpcOption.DEFAULT);
  }
}
