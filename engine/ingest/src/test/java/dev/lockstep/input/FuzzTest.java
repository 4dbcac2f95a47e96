package dev.lockstep.input;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.hash.Hashing;
import com.google.common.io.Resources;
import com.google.common.primitives.Bytes;
import dev.lockstep.format.data.StagingPrefix;
import dev.lockstep.format.filter.Value;
import dev.lockstep.format.schema.ColumnType;
import dev.lockstep.format.schema.TableSchema;
import dev.lockstep.input.value.TextValues;
import dev.lockstep.parquet.InvalidInputException;
import dev.lockstep.staging.RowSource;
import dev.lockstep.staging.Stager;
import dev.lockstep.storage.InMemoryObjectStore;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/** Mutates valid input. A parser may accept or refuse it, but must not fail in any other way. */
class FuzzTest {
  private static final byte[] SYNTAX_BYTES = "\"\n\r,;{}[]:\\.-+eE019TZ \0".getBytes(UTF_8);

  @TempDir Path directory;

  private static byte[] mutate(byte[] original, Random random) {
    byte[] bytes = original.clone();
    for (int count = 1 + random.nextInt(3); count > 0 && bytes.length > 0; count--) {
      int index = random.nextInt(bytes.length);
      int end = random.nextInt(index, Math.min(bytes.length, index + 8) + 1);
      switch (random.nextInt(5)) {
        case 0 -> bytes[index] = (byte) random.nextInt();
        case 1 -> bytes[index] = (byte) (bytes[index] ^ (1 << random.nextInt(Byte.SIZE)));
        case 2 -> bytes[index] = SYNTAX_BYTES[random.nextInt(SYNTAX_BYTES.length)];
        case 3 ->
            bytes =
                Bytes.concat(
                    Arrays.copyOf(bytes, index), Arrays.copyOfRange(bytes, end, bytes.length));
        default ->
            bytes =
                Bytes.concat(
                    Arrays.copyOf(bytes, end), Arrays.copyOfRange(bytes, index, bytes.length));
      }
    }
    return bytes;
  }

  @ParameterizedTest
  @EnumSource
  void mutatedFilesAreStagedOrRefused(InputFormat format) throws Exception {
    assertStagedOrRefused(
        format, TestInput.encodeTable(format, directory), TestInput.SCHEMA, InputOptions.DEFAULT);
  }

  @ParameterizedTest
  @CsvSource({"PARQUET, nested.parquet", "ARROW, nested.arrow"})
  void mutatedNestedFilesAreStagedOrRefused(InputFormat format, String resourceName)
      throws Exception {
    assertStagedOrRefused(
        format,
        Resources.toByteArray(Resources.getResource(resourceName)),
        TestInput.createSchema(
            "large JSON", "fixed JSON", "dictionary JSON", "nulls JSON", "required_a BIGINT"),
        InputOptions.parse(Map.of("unknown_columns", "ignore")));
  }

  private void assertStagedOrRefused(
      InputFormat format, byte[] original, TableSchema schema, InputOptions options)
      throws IOException {
    int seedCount = Integer.getInteger("fuzz.seeds", 3_000);
    int refusedCount = 0;
    for (int seed = 0; seed < seedCount; seed++) {
      Random random = new Random(seed);
      Path file = Files.write(directory.resolve("input"), mutate(original, random));
      RowSource source = InputFiles.open(file, format, "input", options);
      try {
        source.updateFingerprint(Hashing.crc32c().newHasher());
        new Stager(new InMemoryObjectStore(), new StagingPrefix("01234567"), directory, random)
            .stageRows(schema, source);
      } catch (InvalidInputException _) {
        refusedCount++;
      } catch (RuntimeException | OutOfMemoryError e) {
        throw new AssertionError("seed=" + seed, e);
      }
    }
    assertThat(refusedCount).isStrictlyBetween(0, seedCount);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "BIGINT|-1,234,567.0",
        "DECIMAL|12345.5e-1",
        "DOUBLE|-1.5E+10",
        "FLOAT|Infinity",
        "BLOB|\\x00ff",
        "DATE|7 Jan 2027",
        "TIMESTAMP|2027-01-07T12:30:00.123456Z",
        "TIMESTAMPTZ|13/01/2027 1:30:00.5 PM +01:00",
        "UUID|f81d4fae-7dec-11d0-a765-00a0c91e6bf6",
        "JSON|{\"a\":[1,\"b\"]}"
      })
  void mutatedValuesAreParsedOrRefused(String typeName, String original) {
    ColumnType type = TestInput.parseType(typeName);
    int refusedCount = 0;
    for (int seed = 0; seed < 10_000; seed++) {
      String text = new String(mutate(original.getBytes(UTF_8), new Random(seed)), UTF_8);
      try {
        assertThat(Value.of(type, TextValues.DEFAULT.parseValue(text, type))).isNotNull();
      } catch (InvalidInputException _) {
        refusedCount++;
      }
    }
    assertThat(refusedCount).isStrictlyBetween(0, 10_000);
  }
}
