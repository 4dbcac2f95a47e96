package dev.lockstep.transaction;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import dev.lockstep.commit.OpenResult;
import dev.lockstep.common.ErrorCode;
import dev.lockstep.common.LockstepException;
import dev.lockstep.format.root.Relation;
import dev.lockstep.format.root.Snapshot;
import dev.lockstep.format.schema.Rollup;
import dev.lockstep.format.table.Table;
import dev.lockstep.transaction.workspace.DatasetRights;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * A commit with a base before a concurrent one gets the same verdict however it is sent. If it is
 * accepted, it has the effect that it would have had after the other.
 */
class ConflictModeTest extends WarehouseTestBase {
  private static final long SEED = 1;

  private static final String SETUP =
      """
      CREATE SCHEMA {d}; CREATE TABLE {d}.t (id INT PRIMARY KEY, v INT);
      CREATE TABLE {d}.e (id INT, v INT);
      INSERT INTO {d}.t VALUES (1, 10), (2, 20); INSERT INTO {d}.e VALUES (1, 10), (2, 20);
      CREATE MATERIALIZED VIEW {d}.m AS SELECT id, sum(v) AS total FROM {d}.e GROUP BY id;
      CREATE VIEW {d}.w AS SELECT v, count(*) AS n FROM {d}.t GROUP BY v""";

  private static final List<String> CONCURRENT_COMMITS =
      List.of(
          "INSERT INTO {d}.t VALUES (3, 30); INSERT INTO {d}.e VALUES (3, 30)",
          "UPDATE {d}.t SET v = 11 WHERE id = 1",
          "ALTER TABLE {d}.t ADD COLUMN note VARCHAR",
          "DROP MATERIALIZED VIEW {d}.m",
          "DROP VIEW {d}.w; CREATE MATERIALIZED VIEW {d}.w AS SELECT v, count(*) AS n FROM {d}.t GROUP BY v");

  private enum Mode {
    PLAIN,
    COLD_CACHES,
    QUERY_AFTER_EACH_OPERATION,
    QUERY_AFTER_ONE_OPERATION,
    SAVEPOINTS,
    ROLLED_BACK_WRITES
  }

  private final Random random = new Random(SEED);
  private int datasetCount;

  static Stream<String> listCommits() {
    return Stream.of(
        "CREATE TABLE {d}.x CLONE {d}.t; ALTER TABLE {d}.t RENAME TO old; ALTER TABLE {d}.x RENAME TO t",
        "CREATE TABLE {d}.x CLONE {d}.t; DELETE FROM {d}.t WHERE id = 2",
        "CREATE TABLE {d}.x CLONE {d}.e; TRUNCATE {d}.e",
        """
        CREATE TABLE {d}.x CLONE {d}.t; UPDATE {d}.x SET v = 0 WHERE id = 2;
        ALTER TABLE {d}.t RENAME TO old; ALTER TABLE {d}.x RENAME TO t""",
        """
        CREATE SCHEMA {d}_copy CLONE {d}; ALTER TABLE {d}.t RENAME TO old;
        ALTER TABLE {d}_copy.t RENAME TO {d}.t""",
        "CREATE TABLE {d}.x AS FROM {d}.w; INSERT INTO {d}.e VALUES (4, 40)",
        "CREATE TABLE {d}.x AS FROM {d}.m; DELETE FROM {d}.t WHERE id = 2",
        "INSERT OR REPLACE INTO {d}.t (id, v) VALUES (1, 12); UPDATE {d}.e SET v = 0 WHERE id = 2",
        "UPDATE {d}.t SET v = v + 1 WHERE id = 2; DELETE FROM {d}.t WHERE v % 11 = 0",
        "CREATE OR REPLACE TABLE {d}.e (id INT, v INT); INSERT INTO {d}.e VALUES (5, 50)",
        "CREATE OR REPLACE TABLE {d}.e CLONE {d}.e",
        "CREATE OR REPLACE VIEW {d}.w AS SELECT 1 AS v");
  }

  @ParameterizedTest
  @MethodSource("listCommits")
  void givesOneVerdictInAllModes(String commit) {
    for (String concurrentCommit : CONCURRENT_COMMITS) {
      Optional<List<String>> expected = runPair(concurrentCommit, commit, Mode.PLAIN);
      expected.ifPresent(
          state ->
              assertThat(state)
                  .as("the state after: %s", concurrentCommit)
                  .isEqualTo(runSerially(concurrentCommit, commit)));
      for (Mode mode : Mode.values()) {
        assertThat(runPair(concurrentCommit, commit, mode))
            .as("mode=%s after: %s", mode, concurrentCommit)
            .isEqualTo(expected);
      }
    }
  }

  private List<String> runSerially(String concurrentCommit, String commit) {
    String dataset = createDataset();
    commitScript(concurrentCommit, dataset);
    commitScript(commit, dataset);
    return readState(dataset);
  }

  /** Returns the final state, or empty after a conflict. */
  private Optional<List<String>> runPair(String concurrentCommit, String commit, Mode mode) {
    String dataset = createDataset();
    Snapshot base = warehouse.getSnapshot(warehouse.getLatestVersion());
    readState(dataset);
    commitScript(concurrentCommit, dataset);
    List<Operation> operations = parseScript(commit, dataset);
    try {
      switch (mode) {
        case PLAIN -> commitOperations(warehouse.getManager(), base, operations, null);
        case COLD_CACHES -> {
          warehouse.getEngine().clearCaches();
          try (var resolver =
              warehouse.startResolver(TestWarehouse.createNodeCache(warehouse.getStore()))) {
            commitOperations(
                warehouse.createManager(resolver, warehouse.getStore()), base, operations, null);
          }
        }
        case QUERY_AFTER_EACH_OPERATION -> commitAfterQueries(base, operations, operations.size());
        case QUERY_AFTER_ONE_OPERATION ->
            commitAfterQueries(base, operations, random.nextInt(operations.size()) + 1);
        case SAVEPOINTS -> commitInteractively(base, operations, List.of());
        case ROLLED_BACK_WRITES ->
            commitInteractively(
                base, operations, parseScript("INSERT INTO fleet.events VALUES (1, 1)", dataset));
      }
    } catch (LockstepException e) {
      assertThat(e.getCode()).as(e.getMessage()).isEqualTo(ErrorCode.CONFLICT);
      return Optional.empty();
    }
    return Optional.of(readState(dataset));
  }

  /** Each query stores the results of the operations before it, for the commit to reuse. */
  private void commitAfterQueries(Snapshot base, List<Operation> operations, int queryCount) {
    String key = "key-" + datasetCount;
    String attemptId =
        ((OpenResult.Opened)
                warehouse.getCommitService().getCommitter().openInteractiveAttempt(key))
            .attempt()
            .getId();
    for (int count = 1; count <= queryCount; count++) {
      try (Transaction preview = warehouse.getManager().begin(base, DatasetRights.ALL, attemptId)) {
        operations.subList(0, count).forEach(preview::apply);
      }
    }
    commitOperations(warehouse.getManager(), base, operations, attemptId);
  }

  private void commitOperations(
      TransactionManager manager, Snapshot base, List<Operation> operations, String attemptId) {
    var _ =
        manager.commit(
            new CommitRequest(
                "key-" + datasetCount,
                BaseVersion.of(base.getVersion()),
                "",
                operations,
                List.of(),
                DatasetRights.ALL,
                attemptId));
  }

  private void commitInteractively(
      Snapshot base, List<Operation> operations, List<Operation> undoneOperations) {
    try (Transaction transaction = warehouse.getManager().begin(base, DatasetRights.ALL, null)) {
      for (Operation operation : operations) {
        transaction.apply(operation);
        Transaction.Savepoint savepoint = transaction.createSavepoint();
        undoneOperations.forEach(transaction::apply);
        transaction.rollBackTo(savepoint);
      }
      transaction.commit("");
    }
  }

  private String createDataset() {
    String dataset = "d" + datasetCount++;
    commitScript(SETUP, dataset);
    return dataset;
  }

  private void commitScript(String script, String dataset) {
    warehouse.commit(BaseVersion.LATEST, parseScript(script, dataset).toArray(Operation[]::new));
  }

  private static List<Operation> parseScript(String script, String dataset) {
    return Stream.of(script.replace("{d}", dataset).split(";", -1))
        .<Operation>map(Operation.Sql::of)
        .toList();
  }

  private List<String> readState(String dataset) {
    Snapshot snapshot = warehouse.getSnapshot(warehouse.getLatestVersion());
    var found = snapshot.findDataset(dataset).orElseThrow();
    List<String> state =
        new ArrayList<>(Lists.transform(snapshot.listRelations(found), Relation::name));
    for (Table table : snapshot.listTables(found)) {
      state.add(
          "%s has rows=%s and rollups=%s"
              .formatted(
                  table.getName().name(),
                  readTable(table.getName().toSql()),
                  Lists.transform(table.getSchema().rollups(), Rollup::viewName)));
    }
    return state;
  }
}
