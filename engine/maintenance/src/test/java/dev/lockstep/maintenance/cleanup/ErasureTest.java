package dev.lockstep.maintenance.cleanup;

import static com.google.common.base.Preconditions.checkState;
import static dev.lockstep.maintenance.MaintainedWarehouse.RETENTION;
import static dev.lockstep.maintenance.MaintainedWarehouse.createRow;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.MoreCollectors;
import com.google.common.primitives.Bytes;
import com.google.common.primitives.Ints;
import dev.lockstep.commit.Committer;
import dev.lockstep.commit.OpenResult;
import dev.lockstep.commit.outcome.Fingerprint;
import dev.lockstep.commit.outcome.Outcome;
import dev.lockstep.commit.request.ConflictChecker;
import dev.lockstep.commit.retention.RetentionPolicy;
import dev.lockstep.commit.retention.VersionSelector;
import dev.lockstep.format.change.Change;
import dev.lockstep.format.change.ChangeSet;
import dev.lockstep.format.change.TableTarget;
import dev.lockstep.format.filter.Filter;
import dev.lockstep.format.filter.KeyHashes;
import dev.lockstep.format.filter.Value;
import dev.lockstep.format.root.Snapshot;
import dev.lockstep.format.schema.TableName;
import dev.lockstep.format.schema.TableSchema;
import dev.lockstep.format.table.DataFile;
import dev.lockstep.format.table.EntryContent;
import dev.lockstep.format.table.FileEntry;
import dev.lockstep.format.table.Table;
import dev.lockstep.input.parquet.ParquetImporter;
import dev.lockstep.maintenance.MaintainedWarehouse;
import dev.lockstep.staging.Stager;
import dev.lockstep.storage.ObjectSummary;
import dev.lockstep.storage.RestoredImports;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.Statement;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** No object keeps a deleted value after its rewrite and the retention period. */
class ErasureTest {
  /**
   * The promised 1.3 periods, and a step of 1/12 for each of the three jobs that follow another.
   */
  private static final Duration ERASURE_TIME = RETENTION.multipliedBy(19).dividedBy(12);

  private static final String SECRET = "erased@example.com";

  /** Column bounds keep only a prefix of this value. */
  private static final String LONG_VALUE = "-".repeat(200) + SECRET;

  private static final String IMPORT_URI = "s3://lake/import.parquet";

  private MaintainedWarehouse warehouse;
  private TableName drivers;

  @BeforeEach
  void startWarehouse(@TempDir Path directory) {
    warehouse = new MaintainedWarehouse(directory, /* maxOutputBytes= */ 1 << 20);
    drivers = warehouse.createTable("drivers", true);
  }

  @AfterEach
  void stopWarehouse() {
    warehouse.close();
  }

  @Test
  void erasesValueOfPackedFile() {
    warehouse.writeRows(drivers, List.of(createRow(1, 1L, LONG_VALUE)));

    assertErased();
  }

  @Test
  void erasesValueWhosePackHoldsPendingDelete() {
    TableName sessions = createLargeTable(/* keyed= */ true);
    warehouse.commit(
        stager ->
            List.of(
                warehouse.stageRows(stager, drivers, List.of(createRow(1, 1L, LONG_VALUE))),
                stageKeyDelete(stager, warehouse.getTable(sessions))));
    FileEntry delete = getOnlyDelete(sessions);

    // Without major steps, the delete stays pending.
    assertErased(
        () -> {
          for (int round = 0; round < 3; round++) {
            Snapshot snapshot = warehouse.getLatest();
            var _ =
                warehouse.compactor.compactTables(
                    snapshot,
                    List.of(snapshot.getTable(drivers), snapshot.getTable(sessions)),
                    Long.MAX_VALUE - 1);
          }
        });

    assertThat(getOnlyDelete(sessions).epochSecond()).isEqualTo(delete.epochSecond());
    assertThat(warehouse.readRowsCold(new VersionSelector.AtLeast(0), sessions))
        .hasSize(99_999)
        .doesNotContain(createRow(7, 49L, ""));
  }

  /** Minor compaction rewrites one later row, but leaves many to a major step. */
  @ParameterizedTest
  @CsvSource({"true, 1", "false, 1", "true, 50000", "false, 50000"})
  void keepsRowThatFollowsMovedDeleteInItsCommit(boolean keyed, int laterRowCount) {
    TableName sessions = createLargeTable(keyed);
    List<List<Object>> laterRows =
        LongStream.range(0, laterRowCount)
            .mapToObj(index -> createRow(7 - index * 10, index * index, "later"))
            .toList();
    warehouse.commit(
        stager ->
            List.of(
                stageKeyDelete(stager, warehouse.getTable(sessions)),
                warehouse.stageRows(
                    laterRowCount == 1 ? stager : stager.withoutPacking(), sessions, laterRows)));

    Snapshot snapshot = warehouse.getLatest();
    var _ =
        warehouse.compactor.compactTables(
            snapshot, List.of(snapshot.getTable(sessions)), Long.MAX_VALUE - 1);

    do {
      // A cached deletion vector would conceal a copy that deletes too much.
      assertThat(warehouse.readRowsCold(new VersionSelector.AtLeast(0), sessions))
          .hasSize(99_999 + laterRowCount)
          .filteredOn(row -> row.getFirst().equals(7L))
          .containsExactly(laterRows.getFirst());
    } while (warehouse.compact(warehouse.getLatest(), Long.MAX_VALUE - 1));

    assertThat(warehouse.getTable(sessions).listEntries(Filter.all()))
        .noneMatch(entry -> entry.content().findFile().orElseThrow().location().isPacked());
  }

  private TableName createLargeTable(boolean keyed) {
    TableName table = warehouse.createTable("sessions", keyed);
    warehouse.writeRows(
        table, LongStream.range(0, 100_000).mapToObj(id -> createRow(id, id * id, "")).toList());
    warehouse.compactFully();
    return table;
  }

  private FileEntry getOnlyDelete(TableName table) {
    return warehouse.getTable(table).listEntries(Filter.all()).stream()
        .filter(FileEntry::isDelete)
        .collect(MoreCollectors.onlyElement());
  }

  @Test
  void erasesValueThatCheckpointCopiedInBounds() {
    warehouse.writeRows(drivers, List.of(createRow(1, 1L, SECRET)));
    // Above 1 MiB of live metadata, a checkpoint is rewritten only once half of it is garbage.
    String sql = "SELECT '%s'".formatted("x".repeat(2 << 20));
    warehouse.commit(_ -> List.of(new Change.PutView(new TableName("fleet", "text"), sql, false)));
    for (int index = 0; index < 10; index++) {
      warehouse.createTable("other" + index, false);
    }
    warehouse.passTime(RETENTION);

    assertErased();
  }

  @Test
  void erasesConditionOfDeleteInLastPacks() {
    warehouse.passTime(RETENTION.multipliedBy(3));
    TableName sessions = createLargeTable(/* keyed= */ false);
    warehouse.passTime(RETENTION.multipliedBy(3));
    warehouse.deleteRows(sessions, "payload <> '%s'".formatted(SECRET));
    checkState(!listKeysWithSecret().isEmpty(), "no object has the condition");
    warehouse.compactFully();

    warehouse.passTime(ERASURE_TIME);

    assertThat(listKeysWithSecret()).isEmpty();
  }

  @Test
  void erasesMessageOfRefusalInIdleWarehouse() {
    Committer committer = warehouse.context.committer();
    var opened = (OpenResult.Opened) committer.openAttempt("key", Fingerprint.of(new byte[0]));
    Outcome outcome =
        committer.submit(
            opened.attempt(),
            ChangeSet.of(new Change.DropView(new TableName("fleet", SECRET))),
            ConflictChecker.CONSERVATIVE);
    checkState(outcome instanceof Outcome.Refused, "outcome=%s is no refusal", outcome);
    warehouse.createTable("last", false);
    checkState(!listKeysWithSecret().isEmpty(), "no object has the message");

    for (int day = 0; day < 7; day++) {
      warehouse.sequencerScheduler.advance(Duration.ofDays(1));
      warehouse.passTime(Duration.ofDays(1), RetentionPolicy.DEFAULT);
    }

    assertThat(listKeysWithSecret()).isEmpty();
    long idleVersion = warehouse.getLatest().getVersion();
    warehouse.passTime(Duration.ofDays(1), RetentionPolicy.DEFAULT);
    assertThat(warehouse.getLatest().getVersion()).isEqualTo(idleVersion);
  }

  @Test
  void erasesBoundsOfDroppedColumnOfImportedFile(@TempDir Path directory) throws Exception {
    TableName table = importFileWithSecret(directory);
    // This check finds nothing to erase, which must not postpone the next one.
    warehouse.compactFully();
    Table imported = warehouse.getTable(table);
    TableSchema schema =
        imported.getSchema().evolve(imported.getSchema().columns().subList(0, 2), List.of());
    warehouse.commit(_ -> List.of(new Change.AlterTable(TableTarget.of(imported), schema)));
    warehouse.compactFully();

    warehouse.passTime(ERASURE_TIME);

    assertThat(listKeysWithSecret()).isEmpty();
    assertThat(warehouse.readRowsCold(new VersionSelector.Latest(), table)).hasSize(20_000);
    assertThat(warehouse.metrics.compactionBytesWritten.sum()).isZero();
    assertThat(warehouse.verify().problems()).isEmpty();
  }

  @Test
  @ExpectedToFail(
      value = "journal/bugs/copies-outlive-erasure.md",
      withExceptions = AssertionError.class)
  void erasesRestoredImportOfDroppedTable(@TempDir Path directory) throws Exception {
    Table table = warehouse.getTable(importFileWithSecret(directory));
    String copyKey = RestoredImports.formatKey(IMPORT_URI);
    warehouse.objects.putIfAbsent(copyKey, warehouse.objects.getObject(IMPORT_URI));
    warehouse.commit(_ -> List.of(new Change.DropTable(TableTarget.of(table))));

    warehouse.passTime(Duration.ofDays(7));

    assertThat(listKeysWithSecret()).doesNotContain(copyKey);
  }

  /** The file is too large for a merge, and the maximum of its last column is the secret. */
  private TableName importFileWithSecret(Path directory) throws Exception {
    Path file = directory.resolve("import.parquet");
    try (Connection connection = DriverManager.getConnection("jdbc:duckdb:");
        Statement statement = connection.createStatement()) {
      statement.execute(
          "COPY (SELECT i AS id, i AS customer, if(i = 0, '%s', '0' || repeat(md5(i::VARCHAR), 40)) AS payload FROM range(20000) r(i)) TO '%s' (FORMAT parquet, COMPRESSION uncompressed)"
              .formatted(SECRET, file));
    }
    warehouse.objects.overwriteObject(IMPORT_URI, Files.readAllBytes(file));
    Table table = warehouse.getTable(warehouse.createTable("imported", false));
    warehouse.commit(
        stager -> {
          DataFile imported =
              new ParquetImporter(warehouse.objects, stager)
                  .importFile(IMPORT_URI, table.getSchema())
                  .getFirst();
          return List.of(
              new Change.WriteRows(
                  TableTarget.of(table), List.of(new EntryContent.Rows(imported)), null));
        });
    checkState(!listKeysWithSecret().isEmpty(), "no bounds have the value");
    return table.getName();
  }

  @Test
  void erasesKeyHashOfIdleHead() {
    KeyHashes hashes =
        KeyHashes.of(IntStream.of(KeyHashes.hashKey(List.of(Value.ofLong(1))))).orElseThrow();
    byte[] storedHash = Ints.toByteArray(Integer.reverseBytes(hashes.stream().sum()));
    warehouse.commit(
        stager -> {
          var write =
              (Change.WriteRows)
                  warehouse.stageRows(stager, drivers, List.of(createRow(1, 1L, LONG_VALUE)));
          return List.of(new Change.WriteRows(write.target(), write.contents(), hashes));
        });
    checkState(!listKeysWith(storedHash).isEmpty(), "no object has the hash");
    // A delete by a condition in the same summary would remove the hashes of its table.
    warehouse.commit(
        _ -> List.of(new Change.DropTable(TableTarget.of(warehouse.getTable(drivers)))));

    warehouse.passTime(ERASURE_TIME);

    assertThat(listKeysWith(storedHash)).isEmpty();
  }

  @Test
  void erasesBoundsInTimeWithShortPeriod() {
    assertErasedWithShortPeriod(/* viewBytes= */ 2 << 20);
  }

  @Test
  void erasesBoundsInTimeBesideLargeMetadata() {
    assertErasedWithShortPeriod(/* viewBytes= */ 24 << 20);
  }

  /** The rounds after the first show that a move does not spread to further checkpoints. */
  @ParameterizedTest
  @ValueSource(ints = {128, 512})
  void rewritesOnlyCheckpointsWithDeadNodes(int viewCount) {
    warehouse.writeRows(drivers, List.of(createRow(1, 1L, SECRET)));
    String sql = "SELECT '%s'".formatted("x".repeat(64 << 10));
    warehouse.commit(
        _ ->
            IntStream.range(0, viewCount)
                .<Change>mapToObj(
                    index -> new Change.PutView(new TableName("fleet", "v" + index), sql, false))
                .toList());
    Duration interval = RETENTION.dividedBy(12);
    warehouse.passTime(interval.multipliedBy(4));
    Map<String, Long> initialSizes = getCheckpointSizes();
    checkState(
        listKeysWithSecret().stream().anyMatch(initialSizes::containsKey),
        "no checkpoint has the value");
    warehouse.deleteRows(drivers, "id = 1");
    warehouse.compactFully();

    Map<String, Long> writtenSizes = new HashMap<>();
    for (int round = 0; round < ERASURE_TIME.dividedBy(interval); round++) {
      warehouse.writeRows(drivers, List.of(createRow(round, 1L, "")));
      warehouse.passTime(interval);
      writtenSizes.putAll(getCheckpointSizes());
    }

    writtenSizes.keySet().removeAll(initialSizes.keySet());
    assertThat(writtenSizes.values().stream().mapToLong(Long::longValue).sum()).isLessThan(3 << 20);
    assertThat(listKeysWithSecret()).isEmpty();
  }

  private Map<String, Long> getCheckpointSizes() {
    return warehouse
        .objects
        .streamObjects("metadata/")
        .filter(object -> object.key().endsWith(".checkpoint"))
        .collect(Collectors.toMap(ObjectSummary::key, ObjectSummary::size));
  }

  /** Each copy of the metadata is stored for the period, so their count must not grow with it. */
  @Test
  void copiesMetadataLessOftenWithLongPeriod() {
    Duration period = Duration.ofHours(6);
    int viewBytes = 2 << 20;
    warehouse.context.retention().setPolicy(new RetentionPolicy(period));
    warehouse.writeRows(drivers, List.of(createRow(1, 1L, SECRET)));
    String sql = "SELECT '%s'".formatted("x".repeat(viewBytes));
    warehouse.commit(_ -> List.of(new Change.PutView(new TableName("fleet", "text"), sql, false)));
    for (int index = 0; index < 12; index++) {
      warehouse.createTable("other" + index, false);
      warehouse.passTime(Duration.ofMinutes(5));
    }
    long storedBytes =
        warehouse.objects.streamObjects("metadata/").mapToLong(ObjectSummary::size).sum();
    warehouse.deleteRows(drivers, "id = 1");
    warehouse.compactFully();

    warehouse.passTime(period.multipliedBy(17).dividedBy(12));

    // The view is in its pack, and in one copy for each half of the hour.
    assertThat(storedBytes).isLessThan(4L * viewBytes);
    assertThat(listKeysWithSecret()).isEmpty();
  }

  private void assertErasedWithShortPeriod(int viewBytes) {
    RetentionPolicy policy = new RetentionPolicy(Duration.ofMinutes(2));
    warehouse.context.retention().setPolicy(policy);
    warehouse.writeRows(drivers, List.of(createRow(1, 1L, SECRET)));
    String sql = "SELECT '%s'".formatted("x".repeat(viewBytes));
    warehouse.commit(_ -> List.of(new Change.PutView(new TableName("fleet", "text"), sql, false)));
    for (int index = 0; index < 10; index++) {
      warehouse.createTable("other" + index, false);
    }
    warehouse.passTime(policy.getRotationInterval().multipliedBy(3), policy);
    warehouse.deleteRows(drivers, "id = 1");
    warehouse.compactFully();

    warehouse.passTime(policy.period().multipliedBy(19).dividedBy(12), policy);

    assertThat(listKeysWithSecret()).isEmpty();
  }

  private static Change stageKeyDelete(Stager stager, Table table) {
    TableSchema keySchema =
        TableSchema.create(List.of(table.getSchema().getColumn(1)), List.of(1), List.of());
    DataFile keys =
        stager.stageFile(
            keySchema, 1, encoder -> encoder.writeRowGroup(List.<Object[]>of(new Object[] {7L})));
    return new Change.WriteRows(
        TableTarget.of(table), List.of(new EntryContent.EqualityDelete(keys)), null);
  }

  private void assertErased() {
    assertErased(warehouse::compactFully);
  }

  private void assertErased(Runnable compaction) {
    checkState(!listKeysWithSecret().isEmpty(), "no object has the value before its deletion");
    warehouse.deleteRows(drivers, "id = 1");
    compaction.run();
    checkState(warehouse.getTable(drivers).countFiles() == 0, "the row was not rewritten");

    warehouse.passTime(ERASURE_TIME);

    assertThat(listKeysWithSecret()).isEmpty();
  }

  private List<String> listKeysWithSecret() {
    return listKeysWith(SECRET.getBytes(UTF_8));
  }

  private List<String> listKeysWith(byte[] content) {
    return warehouse.listKeys("").stream()
        .filter(key -> Bytes.indexOf(warehouse.objects.getObject(key), content) >= 0)
        .toList();
  }
}
