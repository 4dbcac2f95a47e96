package dev.lockstep.input;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.lockstep.format.schema.TableSchema;
import dev.lockstep.input.arrow.ArrowColumnReader;
import dev.lockstep.input.arrow.ArrowCursor;
import dev.lockstep.parquet.InvalidInputException;
import dev.lockstep.staging.ColumnMatcher;
import dev.lockstep.staging.RowSource;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import org.apache.arrow.memory.BufferAllocator;
import org.apache.arrow.memory.RootAllocator;
import org.apache.arrow.vector.BigIntVector;
import org.apache.arrow.vector.VectorSchemaRoot;
import org.apache.arrow.vector.dictionary.DictionaryProvider;
import org.apache.arrow.vector.ipc.ArrowStreamWriter;
import org.apache.arrow.vector.types.pojo.ArrowType;
import org.apache.arrow.vector.types.pojo.Field;
import org.apache.arrow.vector.types.pojo.FieldType;
import org.apache.arrow.vector.types.pojo.Schema;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Extension types that store a number, as a pandas Period stores its ordinal. */
class ArrowExtensionTest {
  private static final TableSchema SCHEMA = TestInput.createSchema("id BIGINT");
  private static final Field PLAIN_ID = Field.nullable("id", new ArrowType.Int(64, true));
  private static final Field PERIOD_ID = createField("id", "pandas.period");

  private static Field createField(String name, String extensionName) {
    return new Field(
        name,
        new FieldType(
            true, PLAIN_ID.getType(), null, Map.of("ARROW:extension:name", extensionName)),
        List.of());
  }

  /** Returns one row in which every value is 1. */
  private static VectorSchemaRoot createBatch(BufferAllocator allocator, Field... fields) {
    VectorSchemaRoot batch = VectorSchemaRoot.create(new Schema(List.of(fields)), allocator);
    batch.getFieldVectors().forEach(vector -> ((BigIntVector) vector).setSafe(0, 1));
    batch.setRowCount(1);
    return batch;
  }

  private static RowSource openStream(Field... fields) throws IOException {
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    try (BufferAllocator allocator = new RootAllocator();
        VectorSchemaRoot batch = createBatch(allocator, fields);
        ArrowStreamWriter writer = new ArrowStreamWriter(batch, null, output)) {
      writer.writeBatch();
    }
    return InputFiles.open(output.toByteArray(), InputFormat.ARROW, "input", InputOptions.DEFAULT);
  }

  @Test
  void refusesAnOpaqueNumber() {
    assertThatThrownBy(
            () -> TestInput.readRows(openStream(createField("id", "arrow.opaque")), SCHEMA))
        .hasMessageContainingAll("arrow.opaque", "meaning would be lost");
  }

  @Test
  void refusesAPeriodByRow() {
    assertThatThrownBy(() -> TestInput.readRows(openStream(PERIOD_ID), SCHEMA))
        .isInstanceOf(InvalidInputException.class)
        .hasMessageContaining("pandas.period");
  }

  @Test
  void refusesAPeriodByColumn() {
    try (BufferAllocator allocator = new RootAllocator();
        VectorSchemaRoot batch = createBatch(allocator, PERIOD_ID)) {
      ArrowCursor cursor = new ArrowCursor(batch, new DictionaryProvider.MapDictionaryProvider());

      assertThatThrownBy(
              () -> ArrowColumnReader.copySmallBatch(cursor, SCHEMA, InputOptions.DEFAULT))
          .hasStackTraceContaining("pandas.period");
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 20_000})
  void refusesAPeriodInParquet(int rowCount, @TempDir Path directory) throws Exception {
    RowSource source =
        InputFiles.open(
            TestInput.writeParquet(
                directory,
                "SELECT range AS id FROM range(%d)".formatted(rowCount),
                ", KV_METADATA {'ARROW:schema': '%s'}"
                    .formatted(
                        Base64.getEncoder()
                            .encodeToString(new Schema(List.of(PERIOD_ID)).serializeAsMessage()))));

    assertThatThrownBy(() -> TestInput.readRows(source, SCHEMA))
        .isInstanceOf(InvalidInputException.class)
        .hasMessageContaining("pandas.period");
    assertThat(source.findLocalParquet(SCHEMA)).isEmpty();
  }

  @Test
  void ignoresAnUnnamedIndexOfPeriods() throws IOException {
    RowSource source =
        openStream(PLAIN_ID, createField(ColumnMatcher.UNNAMED_INDEX, "pandas.period"));

    assertThat(TestInput.readRows(source, SCHEMA)).containsExactly(List.of(1L));
  }

  @ParameterizedTest
  @ValueSource(strings = {"google:sqlType:integer", ""})
  void loadsAnAnnotatedPlainNumber(String extensionName, @TempDir Path directory) throws Exception {
    Field field = createField("id", extensionName);
    String recordedSchema =
        Base64.getEncoder().encodeToString(new Schema(List.of(field)).serializeAsMessage());
    RowSource parquet =
        InputFiles.open(
            TestInput.writeParquet(
                directory,
                "SELECT 1::BIGINT AS id",
                ", KV_METADATA {'ARROW:schema': '%s'}".formatted(recordedSchema)));

    assertThat(TestInput.readRows(openStream(field), SCHEMA)).containsExactly(List.of(1L));
    assertThat(TestInput.readRows(parquet, SCHEMA)).containsExactly(List.of(1L));
  }

  @Test
  void loadsBool8() throws IOException {
    assertThat(
            TestInput.readRows(
                openStream(createField("id", "arrow.bool8")), TestInput.createSchema("id BOOLEAN")))
        .containsExactly(List.of(true));
  }

  @Test
  void hasTheFingerprintOfItsNumber() throws IOException {
    assertThat(TestInput.computeFingerprint(openStream(PERIOD_ID)))
        .isEqualTo(TestInput.computeFingerprint(openStream(PLAIN_ID)));
  }
}
