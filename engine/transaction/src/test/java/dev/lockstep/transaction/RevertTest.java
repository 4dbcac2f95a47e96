package dev.lockstep.transaction;

import static dev.lockstep.transaction.TestWarehouse.createAppend;
import static dev.lockstep.transaction.TestWarehouse.createOverwrite;
import static dev.lockstep.transaction.TestWarehouse.createUpsert;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import dev.lockstep.common.ErrorCode;
import dev.lockstep.common.LockstepException;
import dev.lockstep.format.change.Change;
import dev.lockstep.format.root.Relation;
import dev.lockstep.format.root.Snapshot;
import dev.lockstep.query.AccessPolicy;
import dev.lockstep.storage.RequestType;
import dev.lockstep.transaction.workspace.DatasetRights;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class RevertTest {
  private static final String EVENTS = "FROM d.events ORDER BY ALL";
  private static final String CARS = "FROM d.cars ORDER BY ALL";

  private TestWarehouse warehouse;

  @BeforeEach
  void createTables(@TempDir Path directory) {
    warehouse = new TestWarehouse(directory);
    warehouse.execute(
        "CREATE SCHEMA d",
        "CREATE TABLE d.events (day INTEGER, v BIGINT)",
        "CREATE TABLE d.cars (id INTEGER PRIMARY KEY, seen INTEGER NOT NULL) LATEST BY (seen)");
    warehouse.execute(
        "INSERT INTO d.events VALUES (1, 10), (1, NULL), (2, 30)",
        "INSERT INTO d.cars VALUES (1, 1), (2, 1)");
  }

  @AfterEach
  void closeWarehouse() {
    warehouse.close();
  }

  private long revertVersion(long version) {
    return warehouse.execute("REVERT VERSION " + version);
  }

  private String getConflict(long version) {
    LockstepException error =
        catchThrowableOfType(LockstepException.class, () -> revertVersion(version));
    assertThat(error.getCode()).as(error.getMessage()).isEqualTo(ErrorCode.CONFLICT);
    return error.getMessage();
  }

  @Test
  void undoesAllTablesOfACommitAndKeepsLaterOnes() {
    long version =
        warehouse.commit(
            BaseVersion.LATEST,
            createOverwrite("d.events", "day = 1", "{'day': 1, 'v': 11}"),
            createUpsert("d.cars", "{'id': 1, 'seen': 5}, {'id': 3, 'seen': 5}"),
            TestWarehouse.createDelete("d.cars", "id = 2"),
            new Operation.MovePosition(new Change.MovePosition("d", "s", null, 7L)));
    warehouse.execute(
        "INSERT INTO d.events VALUES (1, 12)",
        "INSERT INTO d.cars VALUES (4, 1)",
        "ALTER TABLE d.events ADD note TEXT");
    warehouse.compactUntilIdle(
        warehouse.createCompactor(), "d.events", warehouse.getLatestVersion());

    assertThat(warehouse.executeAndCount("REVERT VERSION " + version)).isEqualTo(7);

    assertThat(warehouse.query(EVENTS))
        .containsExactly("1|10|null", "1|12|null", "1|null|null", "2|30|null");
    assertThat(warehouse.query(CARS)).containsExactly("1|1", "2|1", "4|1");
    Snapshot latest = warehouse.getSnapshot(warehouse.getLatestVersion());
    assertThat(Relation.Position.listAll(latest.getReader(), latest.findDataset("d").orElseThrow()))
        .containsExactly(new Relation.Position("s", 7));
  }

  @Test
  void removesOneCopyOfEachDuplicatedBatchOnce() {
    Operation batch = createAppend("d.events", "{'day': 1, 'v': 10}, {'day': 1, 'v': null}");
    long first = warehouse.commit(BaseVersion.LATEST, batch);
    long second = warehouse.commit(BaseVersion.LATEST, batch);

    long revert = revertVersion(first);
    assertThat(getConflict(first)).contains("already reverted by version " + revert);
    revertVersion(second);

    assertThat(warehouse.query(EVENTS)).containsExactly("1|10", "1|null", "2|30");
  }

  @ParameterizedTest
  @ValueSource(strings = {"%s", "[%s]", "{'x': %s}", "MAP {'k': [%s]}"})
  void tellsTheSignsOfZerosApart(String template) {
    String positive = template.formatted("'0.0'::DOUBLE");
    String negative = template.formatted("'-0.0'::DOUBLE");
    warehouse.execute(
        "CREATE TABLE d.z AS SELECT %s AS f".formatted(positive),
        "INSERT INTO d.z SELECT " + negative);
    List<String> rows = warehouse.query("SELECT f::VARCHAR FROM d.z ORDER BY 1");

    revertVersion(warehouse.execute("INSERT INTO d.z SELECT " + negative));

    assertThat(warehouse.query("SELECT f::VARCHAR FROM d.z ORDER BY 1"))
        .doesNotHaveDuplicates()
        .hasSize(2)
        .isEqualTo(rows);
  }

  @Test
  void letsOnlyOneOfTwoConcurrentRevertsCommit() {
    long version = warehouse.execute("DELETE FROM d.events WHERE day = 2");
    try (Transaction late = warehouse.begin()) {
      late.apply(Operation.Sql.of("REVERT VERSION " + version));
      revertVersion(version);
      assertThatThrownBy(() -> late.commit("")).hasMessageContaining("already reverted");
    }
    assertThat(warehouse.query(EVENTS)).containsExactly("1|10", "1|null", "2|30");
  }

  @Test
  void revertsARevertAndAPublication() {
    warehouse.execute("CREATE BRANCH fix");
    warehouse.executeOnBranch("fix", "UPDATE d.events SET v = 0");
    warehouse.execute("INSERT INTO d.events VALUES (3, 3)");
    long revert = revertVersion(warehouse.execute("PUBLISH BRANCH fix KEEP NEW ROWS"));
    assertThat(warehouse.query(EVENTS)).containsExactly("1|10", "1|null", "2|30", "3|3");

    revertVersion(revert);

    assertThat(warehouse.query(EVENTS)).containsExactly("1|0", "1|0", "2|0", "3|3");
  }

  @Test
  void revertsNewRowsThatAPublicationHasKept() {
    warehouse.execute("CREATE BRANCH fix");
    warehouse.executeOnBranch("fix", "TRUNCATE d.events", "TRUNCATE d.cars");
    long version =
        warehouse.execute("INSERT INTO d.events VALUES (3, 3)", "INSERT INTO d.cars VALUES (3, 3)");
    warehouse.execute("PUBLISH BRANCH fix KEEP NEW ROWS");

    revertVersion(version);

    assertThat(warehouse.query(EVENTS)).isEmpty();
    assertThat(warehouse.query(CARS)).isEmpty();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "INSERT INTO d.events VALUES (5, 5) | UPDATE d.events SET v = 6 WHERE day = 5",
        "INSERT INTO d.events VALUES (5, 5) | UPDATE d.events SET v = v WHERE day % 5 = 0",
        "DELETE FROM d.events WHERE day = 1 | DELETE FROM d.events WHERE v = 10",
        "UPDATE d.cars SET seen = 2 WHERE id = 1 | UPDATE d.cars SET seen = 2 WHERE id = 1",
        "DELETE FROM d.cars WHERE id = 1 | INSERT INTO d.cars VALUES (1, 0)"
      })
  void refusesIfALaterCommitChangedTheSameRows(String statement, String laterStatement) {
    long version = warehouse.execute(statement);
    warehouse.execute(
        "DELETE FROM d.events WHERE day = 2", "UPDATE d.cars SET seen = 9 WHERE id = 2");
    long laterVersion = warehouse.execute(laterStatement);
    warehouse.execute("INSERT INTO d.events VALUES (5, 5)");

    assertThat(getConflict(version)).contains("version %d changed a row".formatted(laterVersion));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "ALTER TABLE d.events ADD note TEXT",
        "CREATE SCHEMA other",
        "CREATE VIEW d.v AS SELECT 1 AS n",
        "DROP TABLE d.cars",
        "CREATE POLICY p ON d.cars USING (id = lockstep_claim('tenant'))"
      })
  void refusesACommitWithDdl(String ddl) {
    long version = warehouse.execute("INSERT INTO d.events VALUES (5, 5)", ddl);

    warehouse
        .assertRefused(ErrorCode.INVALID_REQUEST, () -> revertVersion(version))
        .contains("DDL");
  }

  @Test
  void refusesAnUnknownVersionAReplacedTableAndMissingRights() {
    long version = warehouse.execute("INSERT INTO d.events VALUES (5, 5)");
    warehouse.assertRefused(ErrorCode.VERSION_NOT_FOUND, () -> revertVersion(version + 1));
    CommitRequest request =
        TestWarehouse.createRequest(
            BaseVersion.LATEST,
            List.of(),
            DatasetRights.ofReader(AccessPolicy.ALLOW_ALL),
            Operation.Sql.of("REVERT VERSION " + version));
    warehouse.assertRefused(
        ErrorCode.PERMISSION_DENIED, () -> warehouse.getManager().commit(request));

    warehouse.execute("CREATE OR REPLACE TABLE d.events AS FROM d.events");

    assertThat(getConflict(version)).contains("d.events", "replaced");
  }

  @Test
  void namesNoUnreadableDatasetInADenial() {
    warehouse.execute("CREATE SCHEMA hidden", "CREATE TABLE hidden.t (id INT)");
    long version = warehouse.execute("INSERT INTO hidden.t VALUES (1)");
    warehouse.execute("CREATE BRANCH fix");
    warehouse
        .getManager()
        .commit(createRequest(DatasetRights.ALL, "DELETE FROM hidden.t").withBranch("fix"));
    DatasetRights limited = new DatasetRights(AccessPolicy.ofDatasets("d"::equals), "d"::equals);

    for (String sql : List.of("REVERT VERSION " + version, "PUBLISH BRANCH fix")) {
      warehouse
          .assertRefused(
              ErrorCode.PERMISSION_DENIED,
              () -> warehouse.getManager().commit(createRequest(limited, sql)))
          .doesNotContain("hidden");
    }
  }

  private static CommitRequest createRequest(DatasetRights rights, String sql) {
    return TestWarehouse.createRequest(
        BaseVersion.LATEST, List.of(), rights, Operation.Sql.of(sql));
  }

  @Test
  void readsNoUnrelatedFile() {
    for (int day = 10; day < 14; day++) {
      warehouse.execute(
          "INSERT INTO d.events SELECT %d, hash(i) >> 1 FROM range(100000) AS numbers(i)"
              .formatted(day));
    }
    long version = warehouse.execute("UPDATE d.events SET v = 0 WHERE day = 1");
    warehouse.getEngine().clearCaches();
    long readBytes = warehouse.getStore().getByteCount(RequestType.GET);

    revertVersion(version);

    assertThat(warehouse.getStore().getByteCount(RequestType.GET) - readBytes).isLessThan(100_000);
  }
}
