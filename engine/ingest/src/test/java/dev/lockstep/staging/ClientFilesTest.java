package dev.lockstep.staging;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Iterables;
import com.google.common.primitives.Bytes;
import com.google.common.primitives.Longs;
import com.google.protobuf.ByteString;
import dev.lockstep.format.filter.Bounds;
import dev.lockstep.format.filter.ColumnBounds;
import dev.lockstep.format.schema.Column;
import dev.lockstep.format.schema.TableSchema;
import dev.lockstep.format.table.DataFile;
import dev.lockstep.parquet.InvalidInputException;
import dev.lockstep.parquet.ParquetEncoder;
import java.io.IOException;
import java.nio.file.Files;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

class ClientFilesTest extends StagingTestBase {
  private static final String JOURNAL = "journal/bug-malformed-large-staged-file.md";
  private static final TableSchema SCHEMA = TestRows.createSchema(TestRows.ALL_TYPES);

  /** The order of the key differs from that of the columns. */
  private static final TableSchema KEYED_SCHEMA =
      TableSchema.create(
          List.of(new Column(1, "id", BIGINT, false), new Column(2, "region", VARCHAR, false)),
          List.of(2, 1),
          List.of());

  @ParameterizedTest
  @CsvSource({"1,1", "7,2", "9,9", "500,2", "500,400", "3000,40", "15000,3"})
  void describesSmallFileAsItsWriterDoes(int rowCount, int distinctCount) {
    StagedFile staged =
        stageFile(
            SCHEMA,
            TestRows.generateRows(TestRows.ALL_TYPES, rowCount, distinctCount, new Random(1)));

    assertThat(ClientFiles.describeFile(store, SCHEMA, falsify(staged.file()))).isEqualTo(staged);
  }

  @Test
  void computesKeyHashes() {
    StagedFile staged = stageFile(KEYED_SCHEMA, createKeyedRows(1_000));

    assertThat(staged.keyHashes()).isPresent();
    assertThat(ClientFiles.describeFile(store, KEYED_SCHEMA, falsify(staged.file())))
        .isEqualTo(staged);
  }

  @Test
  void describesLargeFileByItsFooter() {
    List<Object[]> rows = TestRows.generateRows(TestRows.ALL_TYPES, 60_000, 60_000, new Random(1));
    StagedFile staged = stageFile(SCHEMA, rows);

    DataFile described = ClientFiles.describeFile(store, SCHEMA, falsify(staged.file())).file();

    assertThat(described.location().tail()).isNotNull();
    assertThat(described.decodedBytes()).isZero();
    assertThat(described.level()).isZero();
    assertBoundsCoverRows(described.bounds(), SCHEMA, rows);
  }

  @Test
  void doesNotDecodeLongValuesOfSmallFile() {
    TableSchema schema = TestRows.createSchema(List.of(VARCHAR));
    List<Object[]> rows = Collections.nCopies(3_000, new Object[] {"x".repeat(4_000)});

    DataFile described =
        ClientFiles.describeFile(store, schema, falsify(stageFile(schema, rows).file())).file();

    assertThat(described.decodedBytes()).isZero();
    assertBoundsCoverRows(described.bounds(), schema, rows);
  }

  @Test
  void refusesFileOfAnotherType() {
    DataFile file = stageFile(KEYED_SCHEMA, createKeyedRows(1)).file();

    assertThatThrownBy(
            () ->
                ClientFiles.describeFile(
                    store, TestRows.createSchema(List.of(BIGINT, BIGINT)), file))
        .hasMessage("it has no column 'c2' of type BIGINT");
  }

  @Test
  void refusesRepeatedKeyInSmallFile() {
    assertRepeatedKeyIsRefused(/* rowCount= */ 10);
  }

  @Test
  @ExpectedToFail(value = JOURNAL, withExceptions = AssertionError.class)
  void refusesRepeatedKeyInLargeFile() {
    assertRepeatedKeyIsRefused(/* rowCount= */ 20_000);
  }

  @Test
  @ExpectedToFail(value = JOURNAL, withExceptions = AssertionError.class)
  void ignoresFalseStatisticsOfLargeFile() throws IOException {
    int rowCount = 300_000;
    List<Object[]> rows = createKeyedRows(rowCount);
    ParquetEncoder encoder = new ParquetEncoder(KEYED_SCHEMA.columns());
    encoder.writeRowGroup(rows);
    int bodyLength = (int) encoder.getSize();
    byte[] content = encoder.finish();
    byte[] footer = ByteString.copyFrom(content).substring(bodyLength).toByteArray();
    int maxOffset = Bytes.indexOf(footer, Longs.toByteArray(Long.reverseBytes(rowCount - 1)));
    content[bodyLength + maxOffset]--;
    DataFile file = adoptFile(KEYED_SCHEMA, Files.write(directory.resolve("file"), content)).file();
    stager.finish(ByteString.EMPTY);

    assertBoundsCoverRows(
        ClientFiles.describeFile(store, KEYED_SCHEMA, file).file().bounds(), KEYED_SCHEMA, rows);
  }

  private void assertRepeatedKeyIsRefused(int rowCount) {
    List<Object[]> rows = Collections.nCopies(rowCount, new Object[] {1L, "north"});
    DataFile file =
        stager
            .withoutPacking()
            .stageFile(KEYED_SCHEMA, rowCount, encoder -> encoder.writeRowGroup(rows));

    assertThatThrownBy(() -> ClientFiles.describeFile(store, KEYED_SCHEMA, file))
        .isInstanceOf(InvalidInputException.class)
        .hasMessage("it holds several rows with one primary key");
  }

  private static List<Object[]> createKeyedRows(int rowCount) {
    return LongStream.range(0, rowCount).mapToObj(id -> new Object[] {id, "north"}).toList();
  }

  private StagedFile stageFile(TableSchema schema, List<Object[]> rows) {
    StagedFile staged = Iterables.getOnlyElement(stageRows(schema, rows));
    stager.finish(ByteString.EMPTY);
    return staged;
  }

  private static DataFile falsify(DataFile file) {
    return new DataFile(
        file.location(),
        file.rowCount(),
        file.schemaId(),
        file.columnIds(),
        List.of(),
        new Bounds(Map.of(1, ColumnBounds.ONLY_NULLS)),
        "s3://lake/other.parquet",
        /* decodedBytes= */ 1,
        /* level= */ 3,
        /* importIds= */ List.of(1L));
  }
}
