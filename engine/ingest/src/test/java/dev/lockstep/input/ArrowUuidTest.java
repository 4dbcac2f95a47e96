package dev.lockstep.input;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.staging.RowSource;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.apache.arrow.memory.BufferAllocator;
import org.apache.arrow.memory.RootAllocator;
import org.apache.arrow.vector.FixedSizeBinaryVector;
import org.apache.arrow.vector.VectorSchemaRoot;
import org.apache.arrow.vector.ipc.ArrowStreamWriter;
import org.apache.arrow.vector.types.pojo.ArrowType;
import org.apache.arrow.vector.types.pojo.Field;
import org.apache.arrow.vector.types.pojo.FieldType;
import org.apache.arrow.vector.types.pojo.Schema;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The extension type that pyarrow infers for a column of Python's UUID objects. */
class ArrowUuidTest {
  private static final Map<String, String> UUID_METADATA =
      Map.of("ARROW:extension:name", "arrow.uuid", "ARROW:extension:metadata", "");
  private static final String ID = "f81d4fae-7dec-11d0-a765-00a0c91e6bf6";

  private static byte[] parseBytes(String id) {
    return HexFormat.of().parseHex(id.replace("-", ""));
  }

  private static RowSource openStream(String id, Map<String, String> metadata) throws IOException {
    FieldType type = new FieldType(true, new ArrowType.FixedSizeBinary(16), null, metadata);
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    try (BufferAllocator allocator = new RootAllocator();
        VectorSchemaRoot batch =
            VectorSchemaRoot.create(
                new Schema(List.of(new Field("id", type, List.of()))), allocator);
        ArrowStreamWriter writer = new ArrowStreamWriter(batch, null, output)) {
      ((FixedSizeBinaryVector) batch.getVector(0)).setSafe(0, parseBytes(id));
      batch.setRowCount(1);
      writer.writeBatch();
    }
    return InputFiles.open(output.toByteArray(), InputFormat.ARROW, "input", InputOptions.DEFAULT);
  }

  private static Object readValue(String id, String type) throws IOException {
    return TestInput.readRows(openStream(id, UUID_METADATA), TestInput.createSchema("id " + type))
        .getFirst()
        .getFirst();
  }

  @ParameterizedTest
  @ValueSource(strings = {ID, "00000000-0000-0000-0000-000000000001"})
  void loadsAsItsTextIntoVarchar(String id) throws IOException {
    assertThat(readValue(id, "VARCHAR")).isEqualTo(id);
  }

  @Test
  void loadsIntoUuidAndBlob() throws IOException {
    assertThat(readValue(ID, "UUID")).isEqualTo(UUID.fromString(ID));
    assertThat(readValue(ID, "BLOB")).isEqualTo(parseBytes(ID));
  }

  @Test
  void hasTheFingerprintOfItsBytes() throws IOException {
    assertThat(TestInput.computeFingerprint(openStream(ID, UUID_METADATA)))
        .isEqualTo(TestInput.computeFingerprint(openStream(ID, Map.of())));
  }
}
