package dev.lockstep.input;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Iterables;
import dev.lockstep.format.schema.TableSchema;
import dev.lockstep.parquet.InvalidInputException;
import dev.lockstep.staging.RowSource;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import org.apache.arrow.vector.types.TimeUnit;
import org.apache.arrow.vector.types.pojo.ArrowType;
import org.apache.arrow.vector.types.pojo.Field;
import org.apache.arrow.vector.types.pojo.Schema;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A value is loaded as it was given, or refused. */
class AlteredValuesTest {
  private static final TableSchema TIME_KEY = TestInput.createKeyedSchema("time TIMESTAMP");

  private static RowSource openText(String path, String text) {
    return InputFiles.open(
        text.getBytes(UTF_8), InputFormat.fromFileName(path), path, InputOptions.DEFAULT);
  }

  private static void assertRefused(RowSource source, TableSchema schema, String expectedMessage) {
    assertThatThrownBy(() -> TestInput.readRows(source, schema))
        .isInstanceOf(InvalidInputException.class)
        .hasMessageContaining(expectedMessage);
  }

  @ParameterizedTest
  @ValueSource(strings = {"1.23456789e+18", "1e18", "9007199254740992.0", "1.2345678901234568e+16"})
  void refusesIntegerThatWasWrittenAsALargeDouble(String number) {
    assertRefused(openText("a.json", "{\"id\": " + number + "}"), TestInput.SCHEMA, "digits");
    assertRefused(openText("a.csv", "id\n" + number), TestInput.SCHEMA, "digits");
  }

  @Test
  void readsIntegerThatADoubleHoldsExactly() {
    RowSource source = openText("a.json", "{\"id\": 1.5E10} {\"id\": 9007199254740991.0}");

    assertThat(TestInput.readRows(source, TestInput.SCHEMA))
        .map(List::getFirst)
        .containsExactly(15_000_000_000L, 9_007_199_254_740_991L);
  }

  @ParameterizedTest
  @ValueSource(strings = {"0000001", "000000001Z", "0000000001+01:00"})
  void refusesTextWithAFractionOfAMicrosecondOnlyInAKey(String fraction) {
    RowSource source = JsonRows.parse("[{\"time\": \"2027-01-07T12:00:00." + fraction + "\"}]");

    assertRefused(source, TIME_KEY, "primary key");
    assertThatThrownBy(() -> source.readBatch(TIME_KEY)).hasMessageContaining("primary key");
    assertThat(TestInput.readRows(source, TestInput.createSchema("time TIMESTAMP"))).hasSize(1);
  }

  @Test
  void refusesTypedKeyWithAFractionOfAMicrosecond(@TempDir Path directory) throws Exception {
    Path file =
        TestInput.writeParquet(
            directory, "SELECT TIMESTAMP_NS '2027-01-07 12:00:00.0000001' AS time");

    assertRefused(InputFiles.open(file), TIME_KEY, "primary key");
    assertRefused(
        MemoryRows.of(List.of(Map.of("time", Instant.ofEpochSecond(0, 1)))),
        TIME_KEY,
        "primary key");
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 20_000})
  void refusesParquetDurationWhoseUnitWouldBeLost(int rowCount, @TempDir Path directory)
      throws Exception {
    Schema schema =
        new Schema(List.of(Field.nullable("id", new ArrowType.Duration(TimeUnit.MILLISECOND))));
    RowSource source =
        InputFiles.open(
            TestInput.writeParquet(
                directory,
                "SELECT range AS id FROM range(%d)".formatted(rowCount),
                ", KV_METADATA {'ARROW:schema': '%s'}"
                    .formatted(Base64.getEncoder().encodeToString(schema.serializeAsMessage()))));

    assertRefused(source, TestInput.SCHEMA, "column 'id' is a duration");
    assertThat(source.findLocalParquet(TestInput.SCHEMA)).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 20_000})
  void ignoresUnnamedPandasIndexOfDurations(int rowCount, @TempDir Path directory)
      throws Exception {
    Schema schema =
        new Schema(
            List.of(
                Field.nullable("id", new ArrowType.Int(64, true)),
                Field.nullable("__index_level_0__", new ArrowType.Duration(TimeUnit.MILLISECOND))));
    RowSource source =
        InputFiles.open(
            TestInput.writeParquet(
                directory,
                "SELECT range AS id, 5::BIGINT AS __index_level_0__ FROM range(%d)"
                    .formatted(rowCount),
                ", KV_METADATA {'ARROW:schema': '%s'}"
                    .formatted(Base64.getEncoder().encodeToString(schema.serializeAsMessage()))));

    assertThat(TestInput.readRows(source, TestInput.createSchema("id BIGINT")))
        .hasSize(rowCount)
        .startsWith(List.of(0L));
  }

  @Test
  void readsKeysOfWholeMicroseconds() {
    RowSource source =
        MemoryRows.of(
            List.of(Map.of("time", "2027-01-07 12:00:00.123456000"), Map.of("time", Instant.MAX)));

    assertThat(TestInput.readRows(source, TIME_KEY)).hasSize(2);
  }

  @Test
  void refusesPartitionValueThatIsNotUtf8() {
    assertRefused(openText("name=K%F6ln/a.csv", "id\n1"), TestInput.SCHEMA, "K%F6ln");
  }

  @Test
  void refusesBlobInAPartitionDirectory() {
    assertRefused(
        openText("payload=abcd/a.csv", "id\n1"),
        TestInput.createSchema("id BIGINT", "payload BLOB"),
        "column 'payload'");
  }

  @Test
  void copiesABufferThatTheProducerReuses() {
    byte[] buffer = new byte[1];
    RowSource source =
        MemoryRows.of(
            Iterables.transform(
                List.of(1, 2),
                value -> {
                  buffer[0] = value.byteValue();
                  return Map.of("payload", buffer);
                }));

    assertThat(TestInput.readRows(source, TestInput.createSchema("payload BLOB")))
        .map(List::getFirst)
        .containsExactly(new byte[] {1}, new byte[] {2});
  }
}
