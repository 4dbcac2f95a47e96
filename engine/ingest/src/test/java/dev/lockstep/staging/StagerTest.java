package dev.lockstep.staging;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import dev.lockstep.common.ErrorCode;
import dev.lockstep.format.Checksums;
import dev.lockstep.format.data.DataPack;
import dev.lockstep.format.data.LocalFile;
import dev.lockstep.format.filter.ColumnBounds;
import dev.lockstep.format.filter.Value;
import dev.lockstep.format.schema.ColumnType;
import dev.lockstep.format.schema.TableSchema;
import dev.lockstep.format.schema.TypeKind;
import dev.lockstep.parquet.InvalidInputException;
import dev.lockstep.parquet.write.ParquetEncoder;
import dev.lockstep.storage.ForwardingObjectStore;
import dev.lockstep.storage.ObjectStore;
import dev.lockstep.storage.ObjectSummary;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class StagerTest extends StagingTestBase {
  private static final TableSchema KEYED = TestRows.createSchema(List.of(BIGINT, VARCHAR), 1);
  private static final ByteString CHANGE_SET = ByteString.copyFromUtf8("changes");

  private List<String> listKeys() {
    return store.streamObjects("").map(ObjectSummary::key).toList();
  }

  @Test
  void writesSmallFilesAndChangeSetAsOneObject() {
    for (long id = 0; id < 20; id++) {
      stageRows(KEYED, List.<Object[]>of(new Object[] {id, "a"}));
    }
    assertThat(listKeys()).isEmpty();

    stager.finish(CHANGE_SET);

    assertThat(listKeys()).containsExactly(PREFIX.getDataPackKey());
    assertThat(DataPack.readChangeSet("pack", store.getObject(PREFIX.getDataPackKey())))
        .isEqualTo(CHANGE_SET);
    assertThat(stager.getPackedFiles())
        .hasSize(20)
        .allSatisfy(
            (location, content) ->
                assertThat(
                        store.getRange(
                            location.objectKey(), location.offset(), (int) location.length()))
                    .isEqualTo(content));
    assertThatThrownBy(() -> stageRows(KEYED, List.<Object[]>of(new Object[] {1L, "late"})))
        .hasMessageContaining("already finished");
  }

  @Test
  void partialStagerDoesNotCompleteTheAttempt() {
    stager = Stager.createPartial(store, PREFIX, directory, new Random(1));
    stageRows(KEYED, List.<Object[]>of(new Object[] {1L, "a"}));

    stager.finish(ByteString.EMPTY);

    assertThat(listKeys())
        .hasSize(1)
        .allMatch(PREFIX::covers)
        .doesNotContain(PREFIX.getDataPackKey());
  }

  @Test
  void stagesNoFileForNoRows() {
    assertThat(stageRows(KEYED, List.of())).isEmpty();
  }

  @Test
  void keepsLastRowOfEachKeyUnderSqlEquality() throws Exception {
    TableSchema schema =
        TestRows.createSchema(List.of(DOUBLE, ColumnType.of(TypeKind.BLOB), VARCHAR), 1, 2);
    List<Object[]> rows =
        List.of(
            new Object[] {0.0, new byte[] {1}, "a"},
            new Object[] {Double.NaN, new byte[] {1}, "z"},
            new Object[] {0.0, new byte[] {2}, "other"},
            new Object[] {-0.0, new byte[] {1}, "new zero"},
            new Object[] {Double.NaN, new byte[] {1}, "new NaN"});

    StagedFile staged = stageRows(schema, rows).getFirst();

    assertThat(duckDb.readRows(downloadFile(staged), schema))
        .map(row -> row[2])
        .containsExactlyInAnyOrder("other", "new zero", "new NaN");
    assertThat(staged.keyHashes().orElseThrow().stream()).hasSize(3);
    assertThat(staged.file().bounds().columns().get(3))
        .isEqualTo(
            ColumnBounds.ofValues(
                List.of(
                    Value.ofString("new NaN"), Value.ofString("new zero"), Value.ofString("other")),
                false));
  }

  @Test
  void namesPositionAndColumnOfMissingValue() {
    assertThatThrownBy(
            () -> stageRows(KEYED, List.of(new Object[] {1L, "a"}, new Object[] {null, "b"})))
        .isInstanceOf(InvalidInputException.class)
        .hasMessageStartingWith("row 2: column 'n1' is NOT NULL");
    assertThat(stager.getPackedFiles()).isEmpty();
  }

  @Test
  void rollsKeyedInputIntoFilesWithUniqueKeys() throws Exception {
    Random random = new Random(1);
    List<Object[]> rows =
        IntStream.range(0, 2 * ParquetEncoder.MAX_ROW_GROUP_ROW_COUNT + 5)
            .mapToObj(
                _ -> new Object[] {random.nextLong(150_000), Long.toString(random.nextLong())})
            .toList();

    List<StagedFile> files = stageRows(KEYED, rows);

    assertThat(files).hasSize(3);
    assertThat(files.getFirst().keyHashes()).isEmpty();
    Map<Object, Object> actual = new HashMap<>();
    for (StagedFile file : files) {
      actual.putAll(
          duckDb.readRows(downloadFile(file), KEYED).stream()
              .collect(Collectors.toMap(row -> row[0], row -> row[1])));
    }
    assertThat(actual)
        .isEqualTo(
            rows.stream()
                .collect(Collectors.toMap(row -> row[0], row -> row[1], (_, last) -> last)));
  }

  @Test
  void uploadsLargeFilesBeforeThePackAndRemovesScratchFiles() throws Exception {
    TableSchema schema = TestRows.createSchema(List.of(ColumnType.of(TypeKind.BLOB)));
    Random random = new Random(1);
    List<Object[]> rows =
        Stream.generate(() -> new Object[] {new byte[100_000]}).limit(450).toList();
    rows.forEach(row -> random.nextBytes((byte[]) row[0]));

    List<StagedFile> files = stageRows(schema, rows);

    assertThat(directory).isEmptyDirectory();
    assertThat(listKeys()).hasSize(2).allMatch(PREFIX::covers);
    List<Object[]> actual = new ArrayList<>();
    for (StagedFile file : files) {
      assertThat(file.file().location().tail()).isNotNull();
      actual.addAll(duckDb.readRows(downloadFile(file), schema));
    }
    assertSameRows(actual, rows);
  }

  @Test
  void adoptedFileHasTheKeyHashesOfStagedRows() throws Exception {
    TableSchema schema =
        TestRows.createSchema(List.of(ColumnType.of(TypeKind.SMALLINT), VARCHAR, DOUBLE), 2, 1);
    Path file =
        duckDb.writeParquet(
            directory.resolve("keys.parquet"), "SELECT 7::SMALLINT AS c1, 'é' AS c2", "");

    StagedFile adopted = adoptFile(schema, file);

    assertThat(adopted.file().columnIds()).containsExactly(1, 2);
    assertThat(adopted.keyHashes())
        .isPresent()
        .isEqualTo(
            stageRows(schema, List.<Object[]>of(new Object[] {(short) 7, "é", 1.0}))
                .getFirst()
                .keyHashes());
  }

  @Test
  void adoptsEmptyFileAndInfiniteTimestamps() throws Exception {
    TableSchema schema = TestRows.createSchema(List.of(ColumnType.of(TypeKind.TIMESTAMP)), 1);
    String query = "SELECT unnest(['-infinity', 'infinity']::TIMESTAMP[]) AS c1";

    assertThat(
            adoptFile(schema, duckDb.writeParquet(directory.resolve("a"), query + " LIMIT 0", ""))
                .file()
                .rowCount())
        .isZero();
    assertThat(
            adoptFile(schema, duckDb.writeParquet(directory.resolve("b"), query, ""))
                .file()
                .rowCount())
        .isEqualTo(2);
  }

  @Test
  void refusesFileThatWasDamagedAfterItWasWritten() throws Exception {
    LocalFile file = writeHashes(10);
    flipBit(file.path());

    assertThatThrownBy(() -> stager.adoptFile(KEYED, file))
        .hasFieldOrPropertyWithValue("code", ErrorCode.UNAVAILABLE)
        .hasMessageContaining("damaged on the local disk");
    assertThat(stager.getPackedFiles()).isEmpty();
  }

  @Test
  void refusesFileThatIsDamagedDuringItsUpload() throws Exception {
    ObjectStore damaging =
        new ForwardingObjectStore(store) {
          @Override
          public void putFileIfAbsent(String key, Path file) {
            flipBit(file);
            super.putFileIfAbsent(key, file);
          }
        };
    stager = new Stager(damaging, PREFIX, directory, new Random(1));
    LocalFile file = writeHashes(500_000);

    assertThatThrownBy(() -> stager.adoptFile(KEYED, file))
        .hasMessageContaining("damaged on the local disk");
  }

  private LocalFile writeHashes(int rowCount) throws Exception {
    String query = "SELECT range AS c1, md5(range::VARCHAR) AS c2 FROM range(" + rowCount + ")";
    Path file = duckDb.writeParquet(directory.resolve("hashes.parquet"), query, "");
    return new LocalFile(file, Checksums.computeForFile(file));
  }

  private static void flipBit(Path file) {
    try {
      byte[] content = Files.readAllBytes(file);
      content[content.length / 4] ^= 1;
      Files.write(file, content);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Test
  void refusesToAdoptNullInNotNullColumn() throws Exception {
    Path file =
        duckDb.writeParquet(
            directory.resolve("nulls.parquet"), "SELECT unnest([1, NULL]::BIGINT[]) AS c1", "");

    assertThatThrownBy(() -> adoptFile(KEYED, file)).hasMessageContaining("'n1' is NOT NULL");
  }
}
