package dev.lockstep.transaction;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.primitives.Bytes;
import com.google.common.primitives.Longs;
import com.google.protobuf.ByteString;
import dev.lockstep.commit.Attempt;
import dev.lockstep.commit.KeyState;
import dev.lockstep.commit.OpenResult;
import dev.lockstep.common.ErrorCode;
import dev.lockstep.format.data.LocalFile;
import dev.lockstep.format.filter.Bounds;
import dev.lockstep.format.filter.ColumnBounds;
import dev.lockstep.format.filter.Value;
import dev.lockstep.format.schema.TableName;
import dev.lockstep.format.schema.TableSchema;
import dev.lockstep.format.table.DataFile;
import dev.lockstep.format.table.Table;
import dev.lockstep.input.JsonRows;
import dev.lockstep.parquet.write.ParquetEncoder;
import dev.lockstep.sql.SqlLiterals;
import dev.lockstep.staging.StagedFile;
import dev.lockstep.staging.Stager;
import dev.lockstep.storage.ObjectStore;
import dev.lockstep.storage.RequestType;
import dev.lockstep.transaction.workspace.DatasetRights;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.function.UnaryOperator;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Commits of files that a client staged, or that exist outside the warehouse. */
class ExternalFilesTest extends WarehouseTestBase {
  @TempDir Path directory;

  @Test
  void commitsAndReplaysFilesOfClientAttempt() {
    Attempt attempt = openAttempt("key");
    CommitRequest request = createClientRequest(attempt, stageUpsert(attempt));

    try (Transaction preview =
        warehouse
            .getManager()
            .begin(warehouse.getSnapshot(initialVersion), DatasetRights.ALL, attempt.getId())) {
      preview.apply(request.operations().getFirst());
      assertThat(warehouse.query(preview.getQueryContext(), "SELECT count(*) FROM fleet.vehicles"))
          .containsExactly("4");
    }
    long version = warehouse.getManager().commit(request).version();

    assertThat(readTable(VEHICLES)).contains("2|null|null");
    assertThat(warehouse.getManager().commit(request)).isEqualTo(CommitResult.ofReplay(version));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void rejectsMissingOrTruncatedStagedFile(boolean isTruncated) {
    Attempt attempt = openAttempt("key");
    CommitRequest request = createClientRequest(attempt, stageUpsert(attempt));
    ObjectStore store = warehouse.getStore();
    String objectKey =
        store.streamObjects(attempt.getStagingPrefix().getPrefix()).findFirst().orElseThrow().key();
    store.deleteObjects(List.of(objectKey));
    if (isTruncated) {
      store.putIfAbsent(objectKey, new byte[8]);
    }

    warehouse
        .assertRefused(ErrorCode.INVALID_REQUEST, () -> warehouse.getManager().commit(request))
        .contains(objectKey, "missing or truncated");
    assertThat(warehouse.getCommitService().getCommitter().findOutcome("key"))
        .isInstanceOf(KeyState.Absent.class);
  }

  @Test
  void rejectsFilesOfAnotherAttempt() {
    Attempt other = openAttempt("other");
    Operation upsert = stageUpsert(other);
    warehouse.getCommitService().getCommitter().abandonAttempt("other", other.getId());
    CommitRequest request = createClientRequest(openAttempt("key"), upsert);

    warehouse
        .assertRefused(ErrorCode.INVALID_REQUEST, () -> warehouse.getManager().commit(request))
        .contains("staging prefix");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "ALTER TABLE fleet.vehicles DROP depot",
        "CREATE OR REPLACE TABLE fleet.vehicles (id BIGINT PRIMARY KEY, depot VARCHAR, trips INT)"
      })
  void recordsConflictForFilesOfOutdatedSchema(String ddl) {
    Attempt attempt = openAttempt("key");
    CommitRequest request = createClientRequest(attempt, stageUpsert(attempt));
    warehouse.execute(ddl);

    warehouse
        .assertRefused(ErrorCode.CONFLICT, () -> warehouse.getManager().commit(request))
        .contains(VEHICLES);
    assertThat(warehouse.getCommitService().getCommitter().findOutcome("key"))
        .isInstanceOf(KeyState.Finished.class);
  }

  @Test
  void discardsAttemptWhoseSqlReadsFilesOfOutdatedSchema() {
    Attempt attempt = openAttempt("key");
    Operation update = Operation.Sql.of("UPDATE fleet.vehicles SET trips = 1");
    CommitRequest request = createClientRequest(attempt, stageUpsert(attempt), update);
    warehouse.execute("ALTER TABLE fleet.vehicles DROP depot");

    warehouse
        .assertRefused(ErrorCode.ATTEMPT_DISCARDED, () -> warehouse.getManager().commit(request))
        .contains(VEHICLES);
  }

  @Test
  void importsFileWithoutCopyingIt() throws SQLException, IOException {
    String uri = TestWarehouse.IMPORT_PREFIX + "events.parquet";
    writeParquet(uri);
    warehouse.getStore().resetCounts();

    warehouse.commit(BaseVersion.OMITTED, createImport(uri));

    assertThat(warehouse.getStore().getByteCount(RequestType.PUT)).isLessThan(20_000);
    warehouse.execute(
        "DELETE FROM fleet.events WHERE id < 50000",
        "ALTER TABLE fleet.events RENAME distance TO length");
    assertThat(warehouse.query("SELECT count(*), max(length) FROM fleet.events"))
        .containsExactly("50000|6");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "s3://lake/other/a.parquet",
        "s3://lake/allowed-not/a.parquet",
        "s3://lake/allowed/../other/a.parquet"
      })
  void deniesImportOutsideAllowedPrefixes(String uri) {
    warehouse.assertRefused(
        ErrorCode.PERMISSION_DENIED,
        () -> warehouse.commit(BaseVersion.OMITTED, createImport(uri)));
  }

  @ParameterizedTest
  @ValueSource(longs = {0, 2, 2_000_000_000})
  void refusesStagedFileWithFalseRowCount(long rowCount) {
    Attempt attempt = openAttempt("key");
    Operation upsert = stageUpsert(attempt, rowCount, UnaryOperator.identity());

    warehouse
        .assertRefused(
            ErrorCode.INVALID_REQUEST,
            () -> warehouse.getManager().commit(createClientRequest(attempt, upsert)))
        .contains("rowCount=" + rowCount);
  }

  @Test
  void ignoresFalseBoundsOfStagedFile() {
    Attempt attempt = openAttempt("key");
    Bounds bounds = new Bounds(Map.of(1, ColumnBounds.of(Value.ofLong(7), Value.ofLong(7), false)));
    Operation upsert = stageUpsert(attempt, 1, _ -> bounds);

    warehouse.getManager().commit(createClientRequest(attempt, upsert));

    assertThat(warehouse.query("SELECT * FROM fleet.vehicles WHERE id = 2"))
        .containsExactly("2|null|null");
  }

  /** The second row group ends with the greatest id, and its statistics leave that out. */
  @ParameterizedTest
  @ValueSource(ints = {100, 100_000})
  void findsRowThatStatisticsOfStagedFileExclude(int rowGroupSize) throws IOException {
    long version = warehouse.execute("CREATE TABLE fleet.readings (id BIGINT, value BIGINT)");
    Table table = warehouse.getSnapshot(version).getTable(TableName.parse("fleet.readings"));
    Random random = new Random(1);
    ParquetEncoder encoder = new ParquetEncoder(table.getSchema().columns());
    for (long firstId : new long[] {1_000_000, 2_000_000}) {
      encoder.writeRowGroup(
          LongStream.range(firstId, firstId + rowGroupSize)
              .mapToObj(id -> new Object[] {id, random.nextLong()})
              .toList());
    }
    long maxId = 2_000_000L + rowGroupSize - 1;
    int bodyLength = (int) encoder.getSize();
    byte[] content = encoder.finish();
    byte[] footer = Arrays.copyOfRange(content, bodyLength, content.length);
    content[bodyLength + Bytes.indexOf(footer, Longs.toByteArray(Long.reverseBytes(maxId)))]--;
    Attempt attempt = openAttempt("key");
    StagedFile file =
        Stager.createPartial(warehouse.getStore(), attempt.getStagingPrefix(), directory, random)
            .adoptStandaloneFile(
                table.getSchema(), LocalFile.write(directory.resolve("file"), content));
    Operation append =
        new Operation.Append(table.getName(), new RowInput.Staged(table.getId(), List.of(file)));

    warehouse.getManager().commit(createClientRequest(attempt, append));

    assertThat(warehouse.query("SELECT id FROM fleet.readings WHERE id >= " + maxId))
        .containsExactly(Long.toString(maxId));
  }

  /** Describes the staged file with {@code rowCount} and changed bounds. */
  private Operation stageUpsert(Attempt attempt, long rowCount, UnaryOperator<Bounds> change) {
    var upsert = (Operation.Upsert) stageUpsert(attempt);
    var staged = (RowInput.Staged) upsert.rows();
    DataFile file = staged.files().getFirst().file();
    DataFile described =
        new DataFile(
            file.location(),
            rowCount,
            file.schemaId(),
            file.columnIds(),
            List.of(),
            change.apply(file.bounds()));
    return new Operation.Upsert(
        upsert.table(),
        new RowInput.Staged(
            staged.tableId(), List.of(new StagedFile(described, Optional.empty()))));
  }

  @Test
  void appliesLatestByToStagedFilesAndRefusesAClientThatIgnoresIt() {
    long version =
        warehouse.execute(
            "CREATE OR REPLACE TABLE fleet.vehicles (id INT PRIMARY KEY, t INT NOT NULL) LATEST BY (t)",
            "INSERT INTO fleet.vehicles VALUES (1, 9)");
    Table table = warehouse.getSnapshot(version).getTable(TableName.parse(VEHICLES));
    TableSchema oldClientSchema =
        TableSchema.fromProto(
            table.getSchema().toProto().toBuilder().clearLatestByColumnId().build());
    String rows = "[{'id': 1, 't': 1}, {'id': 2, 't': 5}, {'id': 2, 't': 4}]".replace('\'', '"');

    Attempt oldAttempt = openAttempt("old");
    assertThatThrownBy(
            () ->
                warehouse
                    .getManager()
                    .commit(
                        createClientRequest(
                            oldAttempt, stageUpsert(oldAttempt, table, oldClientSchema, rows))))
        .hasMessageContaining("upgrade the client");
    Attempt attempt = openAttempt("new");
    warehouse
        .getManager()
        .commit(createClientRequest(attempt, stageUpsert(attempt, table, table.getSchema(), rows)));

    assertThat(readTable(VEHICLES)).containsExactly("1|9", "2|5");
  }

  private static Operation createImport(String uri) {
    return new Operation.Import(TableName.parse(EVENTS), List.of(uri));
  }

  private void writeParquet(String uri) throws SQLException, IOException {
    Path file = directory.resolve("events.parquet");
    try (Connection connection = PlainDuckDb.connect();
        Statement statement = connection.createStatement()) {
      statement.execute(
          "COPY (SELECT (range % 7)::INT AS \"Distance\", range AS id FROM range(100000)) TO "
              + SqlLiterals.quote(file.toString()));
    }
    warehouse.putExternalObject(uri, Files.readAllBytes(file));
  }

  private Attempt openAttempt(String key) {
    return ((OpenResult.Opened) warehouse.getCommitService().getCommitter().openClientAttempt(key))
        .attempt();
  }

  private Operation stageUpsert(Attempt attempt) {
    Table table = warehouse.getSnapshot(initialVersion).getTable(TableName.parse(VEHICLES));
    return stageUpsert(attempt, table, table.getSchema(), "[{\"id\": 2}]");
  }

  private Operation stageUpsert(Attempt attempt, Table table, TableSchema schema, String rows) {
    Stager stager =
        Stager.createPartial(
            warehouse.getStore(), attempt.getStagingPrefix(), directory, new Random(1));
    List<StagedFile> files = stager.stageRows(schema, JsonRows.parse(rows));
    stager.finish(ByteString.EMPTY);
    return new Operation.Upsert(table.getName(), new RowInput.Staged(table.getId(), files));
  }

  private static CommitRequest createClientRequest(Attempt attempt, Operation... operations) {
    return new CommitRequest(
        attempt.getKey(),
        BaseVersion.LATEST,
        "",
        List.of(operations),
        List.of(),
        DatasetRights.ALL,
        attempt.getId());
  }
}
