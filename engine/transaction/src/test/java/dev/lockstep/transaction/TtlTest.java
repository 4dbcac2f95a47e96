package dev.lockstep.transaction;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import dev.lockstep.common.ErrorCode;
import dev.lockstep.format.root.CommitInfo;
import dev.lockstep.format.schema.TableName;
import dev.lockstep.format.table.Table;
import dev.lockstep.maintenance.MaintenanceDuties;
import dev.lockstep.maintenance.MaintenanceMetrics;
import dev.lockstep.maintenance.compaction.DatasetCompactor;
import dev.lockstep.maintenance.expiry.RowExpirer;
import dev.lockstep.query.QueryEngine;
import dev.lockstep.transaction.ddl.TtlChoice;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Supplier;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class TtlTest extends WarehouseTestBase {
  private static final String TRIPS = "fleet.trips";
  private static final String SET_TTL = "ALTER TABLE fleet.trips SET TTL closed + INTERVAL 1 DAY";

  private final MaintenanceMetrics metrics = new MaintenanceMetrics();
  private final AtomicBoolean isClockConfirmed = new AtomicBoolean();
  private RowExpirer expirer;

  @BeforeEach
  void createTrips() {
    expirer = createExpirer(warehouse, warehouse.getEngine());
    warehouse.execute(
        "CREATE TABLE fleet.trips (id INT PRIMARY KEY, closed TIMESTAMPTZ)",
        "INSERT INTO fleet.trips VALUES (1, now() - INTERVAL 1441 MINUTE), (2, now() - INTERVAL 23 HOUR), (3, NULL)");
  }

  private RowExpirer createExpirer(TestWarehouse node, QueryEngine engine) {
    return new RowExpirer(
        node.createMaintenanceContext(),
        node.createArchiver(node.createMaintenanceContext(), engine),
        MaintenanceDuties.ALL,
        metrics,
        node.getCommitService()::getEarliestClockTime,
        isClockConfirmed::get);
  }

  private List<String> expireAndListIds() {
    expirer.runStep();
    assertThat(metrics.failureCount.sum()).isZero();
    return warehouse.query("SELECT id FROM fleet.trips ORDER BY id");
  }

  @Test
  void expiresRowsInAnOrdinaryCommitThatViewsAndConflictsFollow() {
    long version =
        warehouse.execute(
            SET_TTL,
            "CREATE MATERIALIZED VIEW fleet.counts AS SELECT id, count(*) FROM fleet.trips GROUP BY id");

    assertThat(expireAndListIds()).containsExactly("2", "3");

    assertThat(readTable("fleet.counts")).containsExactly("2|1", "3|1");
    assertThat(warehouse.query(version, "FROM fleet.counts")).hasSize(3);
    CommitInfo commit =
        warehouse.getSnapshot(warehouse.getLatestVersion()).getRootManifest().commit();
    assertThat(commit.maintenance()).isFalse();
    assertThat(commit.message()).isEqualTo(RowExpirer.MESSAGE);
    warehouse.assertRefused(
        ErrorCode.CONFLICT,
        () ->
            warehouse.commit(
                BaseVersion.of(version), TestWarehouse.createUpsert(TRIPS, "{'id':1}")));
    warehouse.commit(BaseVersion.of(version), TestWarehouse.createUpsert(TRIPS, "{'id':2}"));
  }

  @Test
  void ignoresTheWallClockOfItsOwnNode() {
    warehouse.execute(SET_TTL);
    InstantSource fastClock = () -> Instant.parse("2999-01-01T00:00:00Z");
    expirer =
        new RowExpirer(
            ShiftedSchedulers.replaceScheduler(
                warehouse.createMaintenanceContext(),
                ShiftedSchedulers.replaceWallClock(fastClock)),
            warehouse.createArchiver(warehouse.createMaintenanceContext(), warehouse.getEngine()),
            MaintenanceDuties.ALL,
            metrics,
            fastClock,
            /* isClockConfirmed= */ () -> true);

    assertThat(expireAndListIds()).containsExactly("2", "3");
  }

  @Test
  void expiresNothingEarlyAfterAClockWasAheadForOneCommit(@TempDir Path otherDirectory) {
    AtomicReference<Duration> offset = new AtomicReference<>(Duration.ofDays(365));
    try (TestWarehouse other =
        new TestWarehouse(
            otherDirectory,
            ShiftedSchedulers.replaceWallClock(() -> Instant.now().plus(offset.get())))) {
      other.execute(
          "CREATE SCHEMA fleet",
          "CREATE TABLE fleet.trips (id INT, closed TIMESTAMPTZ)",
          "INSERT INTO fleet.trips VALUES (1, now() - INTERVAL 2 DAY), (2, now())",
          SET_TTL);
      offset.set(Duration.ZERO);

      createExpirer(other, other.getEngine()).runStep();

      assertThat(other.query("SELECT id FROM fleet.trips")).containsExactly("2");
    }
  }

  @Test
  void expiresNothingEarlyAfterTheOnlyClockJumps(@TempDir Path otherDirectory) {
    assertRecentRowSurvivesClockJump(otherDirectory, /* restartsNode= */ false);
  }

  @Test
  void expiresNothingEarlyAfterARestartWithTheOnlyClockAhead(@TempDir Path otherDirectory) {
    assertRecentRowSurvivesClockJump(otherDirectory, /* restartsNode= */ true);
  }

  @Test
  void startsFromTheLatestVersionUntilTheClockIsConfirmed(@TempDir Path otherDirectory) {
    AtomicReference<Duration> offset = new AtomicReference<>(Duration.ZERO);
    try (TestWarehouse other =
        new TestWarehouse(
            otherDirectory,
            ShiftedSchedulers.replaceWallClock(() -> Instant.now().plus(offset.get())))) {
      other.execute(
          "CREATE SCHEMA fleet",
          "CREATE TABLE fleet.trips (id INT, closed TIMESTAMPTZ)",
          "INSERT INTO fleet.trips VALUES (1, now() - INTERVAL 2 DAY), (2, now())",
          SET_TTL);
      offset.set(Duration.ofDays(365));

      for (int restartCount = 0; restartCount < 3; restartCount++) {
        createExpirer(other, other.getEngine()).runStep();
        assertThat(other.query("SELECT id FROM fleet.trips")).containsExactly("2");
      }

      isClockConfirmed.set(true);
      createExpirer(other, other.getEngine()).runStep();
      assertThat(other.query("SELECT id FROM fleet.trips")).isEmpty();
    }
  }

  private void assertRecentRowSurvivesClockJump(Path otherDirectory, boolean restartsNode) {
    AtomicReference<Duration> offset = new AtomicReference<>(Duration.ZERO);
    AtomicLong monotonicNanos = new AtomicLong();
    try (TestWarehouse other =
        new TestWarehouse(
            otherDirectory,
            ShiftedSchedulers.replaceWallClock(() -> Instant.now().plus(offset.get())))) {
      other.execute(
          "CREATE SCHEMA fleet",
          "CREATE TABLE fleet.trips (id INT, closed TIMESTAMPTZ)",
          "INSERT INTO fleet.trips VALUES (1, now() - INTERVAL 2 HOUR), (2, now())",
          SET_TTL);
      Supplier<RowExpirer> expirerFactory =
          () ->
              new RowExpirer(
                  ShiftedSchedulers.replaceMonotonicClock(
                      other.createMaintenanceContext(), monotonicNanos::get),
                  other.createArchiver(other.createMaintenanceContext(), other.getEngine()),
                  MaintenanceDuties.ALL,
                  metrics,
                  other.getCommitService()::getEarliestClockTime,
                  isClockConfirmed::get);
      RowExpirer running = expirerFactory.get();
      running.runStep();
      Duration elapsedTime = Duration.ofHours(23);
      monotonicNanos.set(elapsedTime.toNanos());
      offset.set(elapsedTime.plusDays(365));

      (restartsNode ? expirerFactory.get() : running).runStep();

      assertThat(other.query("SELECT id FROM fleet.trips")).containsExactly("2");
    }
  }

  @Test
  void expiresARowThatAnUpdateMakesEligible() {
    long version = warehouse.execute("UPDATE fleet.trips SET closed = NULL", SET_TTL);
    assertThat(expireAndListIds()).containsExactly("1", "2", "3");
    assertThat(getTrips().getContentVersion()).isEqualTo(version);

    warehouse.execute("UPDATE fleet.trips SET closed = now() - INTERVAL 2 DAY WHERE id = 3");

    assertThat(expireAndListIds()).containsExactly("1", "2");
  }

  @Test
  void waitsForTheIntervalUnlessTheTtlChanges() {
    warehouse.execute(SET_TTL);
    expirer.runStep();
    warehouse.execute("INSERT INTO fleet.trips VALUES (4, '2000-01-01')");
    assertThat(expireAndListIds()).containsExactly("2", "3", "4");

    warehouse.execute("ALTER TABLE fleet.trips SET TTL closed + INTERVAL 1 HOUR");

    assertThat(expireAndListIds()).containsExactly("3");
  }

  @Test
  void keepsRestoredRowsUntilTheTtlIsSetAgain() {
    long version = warehouse.execute(SET_TTL);
    expirer.runStep();

    restoreTrips(version, TtlChoice.DROP);

    assertThat(expireAndListIds()).containsExactly("1", "2", "3");
    assertThat(readTable("information_schema.table_options")).isEmpty();
    warehouse.execute(SET_TTL);
    assertThat(expireAndListIds()).containsExactly("2", "3");
  }

  @Test
  void refusesARestoreWithoutAChoiceIfEitherVersionHasATtl() {
    long withoutTtl = warehouse.getLatestVersion();
    long withTtl = warehouse.execute(SET_TTL);

    assertRestoreRefused(withoutTtl, TtlChoice.UNSPECIFIED, "ttl=keep");
    warehouse.execute("DROP TABLE fleet.trips");
    assertRestoreRefused(withTtl, TtlChoice.UNSPECIFIED, "ttl=keep");

    restoreTrips(withTtl, TtlChoice.KEEP);
    assertThat(expireAndListIds()).containsExactly("2", "3");
  }

  @Test
  void keepsTheCurrentTtlThroughARestore() {
    long version = warehouse.execute(SET_TTL);
    warehouse.execute("ALTER TABLE fleet.trips SET TTL closed + INTERVAL 1 HOUR");

    restoreTrips(version, TtlChoice.KEEP);

    assertThat(expireAndListIds()).containsExactly("3");
  }

  @Test
  void refusesToKeepATtlWhoseColumnWasAnotherOne() {
    long version = warehouse.getLatestVersion();
    warehouse.execute(
        "ALTER TABLE fleet.trips RENAME closed TO opened",
        "ALTER TABLE fleet.trips ADD closed TIMESTAMPTZ",
        SET_TTL);

    assertRestoreRefused(version, TtlChoice.KEEP, "ttl=drop");
  }

  @Test
  void keepsTheKeyAndTheTtlWithTheAdviceForAConversion() {
    warehouse.execute(
        SET_TTL, "ALTER TABLE fleet.trips ADD fare TEXT", "UPDATE fleet.trips SET fare = '7'");
    warehouse
        .assertRefused(
            ErrorCode.INVALID_SQL,
            () -> warehouse.execute("ALTER TABLE fleet.trips ALTER fare TYPE INT USING fare::INT"))
        .contains("ADD COLUMN, UPDATE, DROP COLUMN and RENAME COLUMN");

    warehouse.execute(
        "ALTER TABLE fleet.trips ADD COLUMN converted INT",
        "UPDATE fleet.trips SET converted = fare::INT",
        "ALTER TABLE fleet.trips DROP COLUMN fare",
        "ALTER TABLE fleet.trips RENAME COLUMN converted TO fare");

    assertThat(expireAndListIds()).containsExactly("2", "3");
    assertThat(warehouse.query("SELECT sum(fare) FROM fleet.trips")).containsExactly("14");
  }

  private void restoreTrips(long version, TtlChoice ttl) {
    warehouse.commit(
        BaseVersion.LATEST, new Operation.Restore(List.of(TableName.parse(TRIPS)), version, ttl));
  }

  private void assertRestoreRefused(long version, TtlChoice ttl, String expectedAdvice) {
    warehouse
        .assertRefused(ErrorCode.INVALID_REQUEST, () -> restoreTrips(version, ttl))
        .contains(expectedAdvice);
  }

  @Test
  void deletesNothingIfTheTtlIsDroppedDuringAStep() {
    warehouse.execute(SET_TTL);
    expirer =
        createExpirer(
            warehouse,
            Reflection.newProxy(
                QueryEngine.class,
                (_, method, arguments) -> {
                  warehouse.execute("ALTER TABLE fleet.trips DROP TTL");
                  return method.invoke(warehouse.getEngine(), arguments);
                }));

    assertThat(expireAndListIds()).containsExactly("1", "2", "3");
    assertThat(getTrips().getSchema().findTtl()).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({
    "DATE, ''",
    "TIMESTAMP, PRIMARY KEY (id)",
    "TIMESTAMPTZ, PRIMARY KEY (id) LATEST BY (closed)"
  })
  void releasesTheFilesOfExpiredRows(String type, String clauses) {
    warehouse.execute(
        "CREATE OR REPLACE TABLE fleet.trips %s AS SELECT range AS id, (now() + INTERVAL (if(id < 2, 1, -2)) DAY)::%s AS closed FROM range(20000)"
            .formatted(clauses, type),
        SET_TTL);
    compactTrips();

    assertThat(expireAndListIds()).containsExactly("0", "1");
    compactTrips();

    assertThat(getTrips().findSummary().orElseThrow().rowCount()).isEqualTo(2);
    assertThat(getTrips().findSummary().orElseThrow().deleteCount()).isZero();
  }

  private void compactTrips() {
    DatasetCompactor compactor = warehouse.createErasingCompactor(/* maxOutputBytes= */ 32 << 10);
    warehouse.compactUntilIdle(compactor, TRIPS, Long.MAX_VALUE - 1);
  }

  private Table getTrips() {
    return warehouse.getSnapshot(warehouse.getLatestVersion()).getTable(TableName.parse(TRIPS));
  }

  @ParameterizedTest
  @CsvSource(
      quoteCharacter = '"',
      value = {"30 DAYS, 30 DAY", "'6 months', 6 MONTH", "'2' hour, 2 HOUR", "0 SECOND, 0 SECOND"})
  void listsTheTtlUnderTheCurrentColumnName(String interval, String expectedInterval) {
    warehouse.execute(
        "ALTER TABLE fleet.trips SET TTL closed + INTERVAL %s, RENAME closed TO ended"
            .formatted(interval));

    assertThat(readTable("information_schema.table_options"))
        .containsExactly("lockstep|fleet|trips|ttl|\"ended\" + INTERVAL " + expectedInterval);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      value = {
        "SET TTL id + INTERVAL 1 DAY | must be DATE",
        "SET TTL closed | column + INTERVAL n unit",
        "SET TTL closed - INTERVAL 1 DAY | column + INTERVAL n unit",
        "SET TTL closed + INTERVAL '-1 day' | whole number",
        "SET TTL closed + INTERVAL 1.5 DAY | whole number",
        "SET TTL closed + INTERVAL '1 day 2 hours' | one of the units",
        "SET TTL closed + INTERVAL 1 DAY + INTERVAL 1 YEAR | +",
        "SET TTL closed + INTERVAL 5000 YEAR | limit of 1000 YEAR",
        "DROP COLUMN closed | run DROP TTL first",
        "ADD ttl INT, DROP TTL, DROP TTL | write DROP COLUMN ttl"
      })
  void refusesInvalidAlterations(String alteration, String expectedMessage) {
    warehouse.execute(SET_TTL);

    warehouse
        .assertRefused(
            ErrorCode.INVALID_SQL, () -> warehouse.execute("ALTER TABLE fleet.trips " + alteration))
        .contains(expectedMessage);
  }
}
