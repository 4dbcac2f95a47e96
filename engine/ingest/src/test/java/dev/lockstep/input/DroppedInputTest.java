package dev.lockstep.input;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.primitives.Bytes;
import dev.lockstep.format.schema.TableSchema;
import dev.lockstep.parquet.InvalidInputException;
import dev.lockstep.staging.RowSource;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.channels.Channels;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import org.apache.arrow.memory.BufferAllocator;
import org.apache.arrow.memory.RootAllocator;
import org.apache.arrow.vector.BigIntVector;
import org.apache.arrow.vector.VectorSchemaRoot;
import org.apache.arrow.vector.ipc.ArrowFileWriter;
import org.apache.arrow.vector.ipc.ArrowStreamWriter;
import org.apache.arrow.vector.types.pojo.Schema;
import org.junit.jupiter.api.Test;

/** A file with rows or columns that would not be loaded is refused. */
class DroppedInputTest {
  @Test
  void refusesConcatenatedArrowStreams() throws IOException {
    byte[] content = Bytes.concat(TestInput.encodeArrow(2), TestInput.encodeArrow(2));

    for (byte[] file : List.of(content, TestInput.compress(content))) {
      RowSource source = openArrow(file);
      assertThatThrownBy(() -> TestInput.readRows(source, TestInput.SCHEMA))
          .isInstanceOf(InvalidInputException.class)
          .hasMessageContaining("data follows the end of the Arrow stream");
      assertThatThrownBy(() -> source.readBatch(TestInput.SCHEMA))
          .isInstanceOf(InvalidInputException.class);
    }
  }

  @Test
  void refusesNamedRangeIndexThatTheTableLacks() throws IOException {
    RowSource source = openArrow(encodeFrameWithIndex());
    TableSchema otherName = TestInput.createSchema("order_id BIGINT", "total BIGINT");

    assertThat(TestInput.readRows(source, TestInput.createSchema("id BIGINT", "total BIGINT")))
        .containsExactly(List.of(5L, 70L));
    assertThatThrownBy(() -> TestInput.readRows(source, otherName))
        .isInstanceOf(InvalidInputException.class)
        .hasMessageContaining("the table has no column 'id'");
    assertThat(source.readBatch(otherName)).isEmpty();
  }

  @Test
  void refusesConcatenatedArrowFiles() throws IOException {
    byte[] content = Bytes.concat(encodeArrowFile(), encodeArrowFile());

    for (byte[] file : List.of(content, TestInput.compress(content))) {
      assertThatThrownBy(() -> TestInput.readRows(openArrow(file), TestInput.SCHEMA))
          .isInstanceOf(InvalidInputException.class)
          .hasMessageContaining("concatenated");
    }
  }

  @Test
  void verifiesTheGzipChecksumOfAnArrowFile() throws IOException {
    byte[] content = TestInput.compress(encodeArrowFile());
    assertThat(TestInput.readRows(openArrow(content), TestInput.SCHEMA)).hasSize(1);

    content[content.length - Long.BYTES] ^= 1;

    assertThatThrownBy(() -> TestInput.readRows(openArrow(content), TestInput.SCHEMA))
        .isInstanceOf(InvalidInputException.class);
  }

  @Test
  void refusesDamageInALaterGzipMember() throws IOException {
    byte[] first = TestInput.compress("id\n1\n".getBytes(UTF_8));
    byte[] content = Bytes.concat(first, TestInput.compress("2\n".getBytes(UTF_8)));
    assertThat(readCsv(content)).hasSize(2);

    for (int length = first.length + 1; length < content.length; length++) {
      byte[] truncated = Arrays.copyOf(content, length);
      assertThatThrownBy(() -> readCsv(truncated)).isInstanceOf(InvalidInputException.class);
    }
    content[first.length] ^= 1;
    assertThatThrownBy(() -> readCsv(content)).isInstanceOf(InvalidInputException.class);
  }

  @Test
  void refusesGzipHeaderWithAnEndlessFileName() {
    byte[] header = {0x1f, (byte) 0x8b, 8, 8, 0, 0, 0, 0, 0, 0};
    byte[] content = Bytes.concat(header, "n".repeat(4 << 20).getBytes(UTF_8));

    assertThatThrownBy(() -> readCsv(content)).hasMessageContaining("without content");
  }

  private static List<List<Object>> readCsv(byte[] content) {
    return TestInput.readRows(
        InputFiles.open(content, InputFormat.CSV, "a.csv", InputOptions.DEFAULT), TestInput.SCHEMA);
  }

  private static byte[] encodeArrowFile() throws IOException {
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    try (BufferAllocator allocator = new RootAllocator();
        BigIntVector ids = new BigIntVector("id", allocator)) {
      ids.setSafe(0, 1);
      ids.setValueCount(1);
      try (VectorSchemaRoot batch = VectorSchemaRoot.of(ids);
          ArrowFileWriter writer = new ArrowFileWriter(batch, null, Channels.newChannel(output))) {
        writer.writeBatch();
      }
    }
    return output.toByteArray();
  }

  private static RowSource openArrow(byte[] content) {
    return InputFiles.open(content, InputFormat.ARROW, "run=1/part", InputOptions.DEFAULT);
  }

  private static byte[] encodeFrameWithIndex() throws IOException {
    String metadata =
        """
        {"index_columns": [{"kind": "range", "name": "id", "start": 5, "stop": 6, "step": 1}]}
        """;
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    try (BufferAllocator allocator = new RootAllocator();
        BigIntVector totals = new BigIntVector("total", allocator)) {
      totals.setSafe(0, 70);
      totals.setValueCount(1);
      Schema schema = new Schema(List.of(totals.getField()), Map.of("pandas", metadata));
      try (VectorSchemaRoot batch = new VectorSchemaRoot(schema, List.of(totals), 1);
          ArrowStreamWriter writer = new ArrowStreamWriter(batch, null, output)) {
        writer.writeBatch();
      }
    }
    return output.toByteArray();
  }
}
