package dev.lockstep.input;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.primitives.Bytes;
import com.google.flatbuffers.FlatBufferBuilder;
import dev.lockstep.parquet.InvalidInputException;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.channels.Channels;
import java.util.ArrayList;
import java.util.List;
import org.apache.arrow.flatbuf.Endianness;
import org.apache.arrow.flatbuf.MessageHeader;
import org.apache.arrow.memory.ArrowBuf;
import org.apache.arrow.memory.BufferAllocator;
import org.apache.arrow.memory.RootAllocator;
import org.apache.arrow.vector.ipc.ArrowStreamWriter;
import org.apache.arrow.vector.ipc.WriteChannel;
import org.apache.arrow.vector.ipc.message.ArrowFieldNode;
import org.apache.arrow.vector.ipc.message.ArrowRecordBatch;
import org.apache.arrow.vector.ipc.message.IpcOption;
import org.apache.arrow.vector.ipc.message.MessageSerializer;
import org.apache.arrow.vector.types.FloatingPointPrecision;
import org.apache.arrow.vector.types.pojo.ArrowType;
import org.apache.arrow.vector.types.pojo.Field;
import org.apache.arrow.vector.types.pojo.FieldType;
import org.apache.arrow.vector.types.pojo.Schema;
import org.junit.jupiter.api.Test;

/** Arrow's own loader would accept these streams, and return other values than they describe. */
class MalformedArrowTest {
  private static final Field NUMBER = Field.nullable("a", new ArrowType.Int(32, true));
  private static final Field LIST =
      new Field("a", FieldType.nullable(ArrowType.List.INSTANCE), List.of(NUMBER));
  private static final Field STRUCT =
      new Field("a", FieldType.nullable(ArrowType.Struct.INSTANCE), List.of(NUMBER));
  private static final byte[] NO_NULLS = {};

  @Test
  void refusesBigEndianSchema() throws IOException {
    FlatBufferBuilder builder = new FlatBufferBuilder();
    int fields =
        org.apache.arrow.flatbuf.Schema.createFieldsVector(
            builder, new int[] {NUMBER.getField(builder)});
    int schema =
        org.apache.arrow.flatbuf.Schema.createSchema(builder, Endianness.Big, fields, 0, 0);
    ByteBuffer message =
        MessageSerializer.serializeMessage(
            builder, MessageHeader.Schema, schema, 0, IpcOption.DEFAULT);
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    MessageSerializer.writeMessageBuffer(
        new WriteChannel(Channels.newChannel(output)), message.remaining(), message);
    byte[] content =
        Bytes.concat(output.toByteArray(), encodeBatch(1, List.of(1), NO_NULLS, encodeInts(1)));

    assertThatThrownBy(() -> readRows(content))
        .isInstanceOf(InvalidInputException.class)
        .hasMessageContaining("big-endian");
  }

  @Test
  void readsCompleteBuffers() throws IOException {
    assertThat(readRows(NUMBER, encodeBatch(2, List.of(2), NO_NULLS, encodeInts(7, 8))))
        .containsExactly(List.of("7"), List.of("8"));
    assertThat(
            readRows(
                LIST,
                encodeBatch(
                    1, List.of(1, 3), NO_NULLS, encodeInts(0, 2), NO_NULLS, encodeInts(7, 8, 9))))
        .containsExactly(List.of("[7,8]"));
  }

  @Test
  void readsHalfPrecisionFloats() throws IOException {
    Field half = Field.nullable("a", new ArrowType.FloatingPoint(FloatingPointPrecision.HALF));

    assertThat(
            readRows(
                half, encodeBatch(1, List.of(1), NO_NULLS, encodeInts(Float.floatToFloat16(1.5f)))))
        .containsExactly(List.of("1.5"));
  }

  @Test
  void refusesShortDataBuffer() throws IOException {
    assertRefused(NUMBER, encodeBatch(5, List.of(5), NO_NULLS, encodeInts(7, 8)));
    assertRefused(STRUCT, encodeBatch(5, List.of(5, 5), NO_NULLS, NO_NULLS, encodeInts(7, 8)));
  }

  @Test
  void refusesShortValidityBuffer() throws IOException {
    assertRefused(NUMBER, encodeBatch(9, List.of(9), new byte[] {-1}, encodeInts(new int[9])));
  }

  @Test
  void refusesVectorWithFewerValuesThanItsParent() throws IOException {
    assertRefused(NUMBER, encodeBatch(5, List.of(2), NO_NULLS, encodeInts(7, 8)));
    assertRefused(STRUCT, encodeBatch(5, List.of(5, 2), NO_NULLS, NO_NULLS, encodeInts(7, 8)));
    assertRefused(
        LIST,
        encodeBatch(1, List.of(1, 2), NO_NULLS, encodeInts(0, 5), NO_NULLS, encodeInts(7, 8)));
  }

  private static void assertRefused(Field field, byte[] batch) {
    assertThatThrownBy(() -> readRows(field, batch))
        .isInstanceOf(InvalidInputException.class)
        .hasMessageContaining("not a valid Arrow stream");
  }

  private static List<List<Object>> readRows(Field field, byte[] batch) throws IOException {
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    MessageSerializer.serialize(
        new WriteChannel(Channels.newChannel(output)), new Schema(List.of(field)));
    return readRows(Bytes.concat(output.toByteArray(), batch));
  }

  private static List<List<Object>> readRows(byte[] content) {
    return TestInput.readRows(
        InputFiles.open(content, InputFormat.ARROW, "input", InputOptions.DEFAULT),
        TestInput.createSchema("a JSON"));
  }

  private static byte[] encodeInts(int... values) {
    ByteBuffer bytes = ByteBuffer.allocate(values.length * Integer.BYTES);
    bytes.order(ByteOrder.LITTLE_ENDIAN).asIntBuffer().put(values);
    return bytes.array();
  }

  /** Returns a record batch and the end of its stream. */
  private static byte[] encodeBatch(int rowCount, List<Integer> valueCounts, byte[]... contents)
      throws IOException {
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    WriteChannel channel = new WriteChannel(Channels.newChannel(output));
    try (BufferAllocator allocator = new RootAllocator()) {
      List<ArrowBuf> buffers = new ArrayList<>();
      for (byte[] content : contents) {
        buffers.add(allocator.buffer(content.length));
        buffers.getLast().writeBytes(content);
      }
      List<ArrowFieldNode> nodes =
          valueCounts.stream().map(count -> new ArrowFieldNode(count, 0)).toList();
      try (ArrowRecordBatch batch = new ArrowRecordBatch(rowCount, nodes, buffers)) {
        MessageSerializer.serialize(channel, batch);
      }
      buffers.forEach(ArrowBuf::close);
    }
    ArrowStreamWriter.writeEndOfStream(channel, IpcOption.DEFAULT);
    return output.toByteArray();
  }
}
