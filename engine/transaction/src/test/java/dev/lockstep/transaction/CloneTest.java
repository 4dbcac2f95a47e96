package dev.lockstep.transaction;

import static java.util.stream.Collectors.toSet;
import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.common.ErrorCode;
import dev.lockstep.format.root.Snapshot;
import dev.lockstep.format.schema.TableName;
import dev.lockstep.format.table.DataFile;
import dev.lockstep.format.table.FileEntry;
import dev.lockstep.format.table.FileLocation;
import dev.lockstep.query.AccessPolicy;
import dev.lockstep.transaction.workspace.DatasetRights;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CloneTest extends WarehouseTestBase {
  private long firstVersion;

  @BeforeEach
  void createTrips() {
    firstVersion =
        warehouse.execute(
            "CREATE TABLE fleet.trips (id INT PRIMARY KEY, n INT NOT NULL) LATEST BY (n)",
            "CREATE MATERIALIZED VIEW fleet.counts AS SELECT n, count(*) FROM fleet.trips GROUP BY n",
            "INSERT INTO fleet.trips VALUES (1, 5), (2, 5), (3, 5)");
    warehouse.commit(
        BaseVersion.LATEST,
        TestWarehouse.createUpsert("fleet.trips", "{'id':1,'n':4},{'id':2,'n':6}"),
        TestWarehouse.createDelete("fleet.trips", "id = 3"));
  }

  @Test
  void sharesFilesAndThenChangesIndependently() {
    warehouse.execute(
        "CREATE SCHEMA test CLONE fleet",
        "CREATE TABLE test.old CLONE fleet.trips AT VERSION " + firstVersion);
    assertThat(listFiles("test.trips")).isNotEmpty().isEqualTo(listFiles("fleet.trips"));

    warehouse.execute(
        "DELETE FROM fleet.trips WHERE id = 1", "UPDATE test.trips SET n = 9 WHERE id = 2");

    assertThat(readTable("fleet.trips")).containsExactly("2|6");
    assertThat(readTable("test.trips")).containsExactly("1|5", "2|9");
    assertThat(readTable("test.old")).containsExactly("1|5", "2|5", "3|5");
  }

  @Test
  void sharesAFileIndexWithItsConditionalRowsAndDeletes() {
    for (int id = 10; id < 110; id++) {
      warehouse.commit(
          BaseVersion.LATEST,
          TestWarehouse.createUpsert(
              "fleet.trips", "{'id':%d,'n':7},{'id':2,'n':1}".formatted(id)));
    }
    long version = warehouse.execute("DELETE FROM fleet.trips WHERE id > 10 AND n = 7");
    warehouse.execute("ALTER TABLE fleet.trips ADD COLUMN note VARCHAR", "DELETE FROM fleet.trips");

    warehouse.execute(
        "CREATE TABLE fleet.old CLONE fleet.trips AT VERSION " + version,
        "UPDATE fleet.old SET n = 8 WHERE id = 10");

    assertThat(
            warehouse
                .getSnapshot(warehouse.getLatestVersion())
                .getTable(TableName.parse("fleet.old"))
                .getManifest()
                .sharedEntries())
        .isNotNull();
    assertThat(readTable("fleet.old")).containsExactlyInAnyOrder("1|5", "2|6", "10|8");
    assertThat(readTable("fleet.trips")).isEmpty();
  }

  /** Both tables have the same index nodes and entry ids, but not the same deleted rows. */
  @Test
  void keepsTheRowsThatItsSourceDeletesLater() {
    warehouse.execute("CREATE TABLE fleet.stops (id INT, n INT)");
    for (int commit = 0; commit < 5; commit++) {
      warehouse.commit(
          BaseVersion.LATEST,
          IntStream.range(0, 30)
              .mapToObj(
                  id ->
                      TestWarehouse.createAppend(
                          "fleet.stops", "{'id':%d,'n':1},{'id':%d,'n':2}".formatted(id, id)))
              .flatMap(
                  append -> Stream.of(append, TestWarehouse.createDelete("fleet.stops", "id = -1")))
              .toArray(Operation[]::new));
    }
    long version = warehouse.getLatestVersion();
    warehouse.execute("DELETE FROM fleet.stops WHERE n = 1");
    assertThat(readTable("fleet.stops")).hasSize(150);

    warehouse.execute("CREATE TABLE fleet.old CLONE fleet.stops AT VERSION " + version);

    assertThat(readTable("fleet.old")).hasSize(300);
  }

  @Test
  void conflictsWithIngestOnlyIfItAlsoChangesTheSource() {
    BaseVersion oldBase = BaseVersion.of(firstVersion);
    Operation clone = Operation.Sql.of("CREATE TABLE fleet.copy CLONE fleet.trips");

    warehouse.assertRefused(
        ErrorCode.CONFLICT,
        () ->
            warehouse.commit(
                oldBase, clone, TestWarehouse.createUpsert("fleet.trips", "{'id':9,'n':1}")));
    warehouse.commit(oldBase, clone);

    assertThat(readTable("fleet.copy")).containsExactly("1|5", "2|5", "3|5");
  }

  @Test
  void refusesASourceThatIsChangedOrUnreadableAndATargetThatExists() {
    warehouse
        .assertRefused(
            ErrorCode.INVALID_SQL,
            () ->
                warehouse.execute(
                    "DELETE FROM fleet.trips WHERE id = 1",
                    "CREATE TABLE fleet.copy CLONE fleet.trips"))
        .contains("has changed the source");
    warehouse
        .assertRefused(
            ErrorCode.INVALID_SQL,
            () ->
                warehouse.execute(
                    "CREATE TABLE fleet.added (id INT)", "CREATE SCHEMA test CLONE fleet"))
        .contains("has changed the source");
    warehouse
        .assertRefused(
            ErrorCode.INVALID_SQL,
            () -> warehouse.execute("CREATE TABLE fleet.trips CLONE fleet.trips"))
        .contains("already exists");
    warehouse
        .assertRefused(
            ErrorCode.VERSION_NOT_FOUND,
            () -> warehouse.execute("CREATE SCHEMA test CLONE fleet AT TAG \"No-Such\""))
        .contains("No-Such");
    warehouse.assertRefused(
        ErrorCode.PERMISSION_DENIED,
        () ->
            warehouse
                .getManager()
                .commit(
                    TestWarehouse.createRequest(
                        BaseVersion.OMITTED,
                        List.of(),
                        new DatasetRights(AccessPolicy.ofDatasets("test"::equals), _ -> true),
                        Operation.Sql.of("CREATE SCHEMA test CLONE fleet"))));
  }

  /** The erasure of deleted and replaced rows is due by these times. */
  @Test
  void keepsTheTimesOfTheEntries(@TempDir Path directory) {
    AtomicReference<Duration> offset = new AtomicReference<>(Duration.ZERO);
    try (TestWarehouse other =
        new TestWarehouse(
            directory,
            ShiftedSchedulers.replaceWallClock(() -> Instant.now().plus(offset.get())))) {
      other.execute("CREATE SCHEMA d", "CREATE TABLE d.t AS FROM range(10) AS r(id)");
      other.execute("DELETE FROM d.t WHERE id = 1");
      offset.set(Duration.ofDays(2));
      other.execute("CREATE SCHEMA later");

      Snapshot snapshot = other.getSnapshot(other.execute("CREATE TABLE d.copy CLONE d.t"));

      assertThat(listEntryTimes(snapshot, "d.copy"))
          .hasSize(2)
          .isEqualTo(listEntryTimes(snapshot, "d.t"));
    }
  }

  private static List<Long> listEntryTimes(Snapshot snapshot, String table) {
    return snapshot.getTable(TableName.parse(table)).listEntries(_ -> true, 100).stream()
        .map(FileEntry::epochSecond)
        .toList();
  }

  private Set<FileLocation> listFiles(String table) {
    return warehouse
        .getSnapshot(warehouse.getLatestVersion())
        .getTable(TableName.parse(table))
        .listEntries(_ -> true, 100)
        .stream()
        .flatMap(entry -> entry.content().findFile().stream())
        .map(DataFile::location)
        .collect(toSet());
  }
}
