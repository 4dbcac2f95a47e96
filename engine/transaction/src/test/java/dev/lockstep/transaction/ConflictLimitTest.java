package dev.lockstep.transaction;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.lockstep.common.ErrorCode;
import dev.lockstep.transaction.workspace.DatasetRights;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Conflict checks that cover more rows, or read more, than their commits need. */
class ConflictLimitTest extends WarehouseTestBase {
  private final Random random = new Random(1);

  @Test
  void ignoresARowOutsideAYear() {
    assertNoConflict("year(ts) = 2026");
  }

  @Test
  void ignoresARowOutsideABucket() {
    assertNoConflict("time_bucket(INTERVAL 1 DAY, ts) = TIMESTAMP '2026-12-31'");
  }

  @Test
  @ExpectedToFail(
      value = "journal/bugs/wide-reads-conflict-falsely.md",
      withExceptions = AssertionError.class)
  void ignoresARowOutsideASubquery() {
    assertNoConflict("ts = (SELECT min(ts) FROM fleet.days)");
  }

  private void assertNoConflict(String condition) {
    long base =
        warehouse.execute(
            "CREATE TABLE fleet.times AS SELECT TIMESTAMP '2026-12-31' AS ts",
            "CREATE TABLE fleet.days AS FROM fleet.times");
    warehouse.execute("INSERT INTO fleet.times VALUES ('2028-01-01')");
    Operation insert =
        Operation.Sql.of(
            "INSERT INTO fleet.events (id) SELECT count(*) FROM fleet.times WHERE " + condition);

    assertThatCode(() -> warehouse.commit(BaseVersion.of(base), insert)).doesNotThrowAnyException();
  }

  @Test
  void ignoresAnotherKeyThanThatOfARolledBackInsert() {
    try (Transaction transaction = warehouse.begin()) {
      transaction.apply(Operation.Sql.of("INSERT INTO fleet.vehicles (id) VALUES (4)"));
      transaction.rollBackTo(Transaction.Savepoint.START);
      transaction.apply(TestWarehouse.createAppend(EVENTS, "{'id':2}"));
      warehouse.execute("INSERT INTO fleet.vehicles (id) VALUES (5)");

      assertThatCode(() -> transaction.commit("")).doesNotThrowAnyException();
    }
  }

  @Test
  void conflictsWithADroppedColumnThatARolledBackInsertHasNamed() {
    warehouse.execute("CREATE TABLE fleet.notes (id INTEGER, note VARCHAR)");
    try (Transaction transaction = warehouse.begin()) {
      transaction.apply(Operation.Sql.of("INSERT INTO fleet.notes (id, note) VALUES (1, 'a')"));
      transaction.rollBackTo(Transaction.Savepoint.START);
      transaction.apply(TestWarehouse.createAppend(EVENTS, "{'id':2}"));
      warehouse.execute("ALTER TABLE fleet.notes DROP COLUMN note");

      warehouse.assertRefused(ErrorCode.CONFLICT, () -> transaction.commit(""));
    }
  }

  /** The client has seen that each undone script succeeds, or fails, without the key 4. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "INSERT INTO fleet.vehicles (id) VALUES (4)",
        "INSERT INTO fleet.vehicles (id) VALUES (2); INSERT INTO fleet.vehicles (id) VALUES (4), (7)",
        "INSERT INTO fleet.vehicles (id) VALUES (4) ON CONFLICT DO NOTHING",
        "UPDATE fleet.vehicles SET id = 4 WHERE id = 3",
        "DELETE FROM fleet.vehicles WHERE id = 4",
        "INSERT INTO fleet.events SELECT id, 1 FROM fleet.vehicles WHERE id = 4",
        "CREATE TABLE fleet.x AS FROM fleet.vehicles WHERE id = 4",
        "ALTER TABLE fleet.vehicles RENAME TO x; INSERT INTO fleet.x (id) VALUES (4)",
        "INSERT INTO fleet.events (id) SELECT if(count(*) = 0, error('absent'), 1) FROM fleet.vehicles WHERE id = 4"
      })
  void conflictsWithAKeyThatARolledBackStatementHasRead(String script) {
    try (Transaction transaction = warehouse.begin()) {
      Throwable failure =
          catchThrowable(
              () ->
                  Stream.of(script.split(";", -1))
                      .map(Operation.Sql::of)
                      .forEach(transaction::apply));
      assertThat(failure != null).as("%s", failure).isEqualTo(script.contains("error("));
      transaction.rollBackTo(Transaction.Savepoint.START);
      transaction.apply(TestWarehouse.createAppend(EVENTS, "{'id':2}"));
      warehouse.execute("INSERT INTO fleet.vehicles (id) VALUES (4)");

      warehouse.assertRefused(ErrorCode.CONFLICT, () -> transaction.commit(""));
    }
  }

  @Test
  @ExpectedToFail(
      value = "journal/bugs/random-keys-check-every-change.md",
      withExceptions = AssertionError.class)
  void checksAnOldBaseOfRandomKeysWithFewerRequestsThanChanges() {
    int changeCount = 32;
    for (int index = 0; index < changeCount; index++) {
      warehouse.commit(BaseVersion.LATEST, createRandomUpsert());
    }
    warehouse.getEngine().clearCaches();
    warehouse.getStore().resetCounts();

    try (var resolver =
        warehouse.startResolver(TestWarehouse.createNodeCache(warehouse.getStore()))) {
      var _ =
          warehouse
              .createManager(resolver, warehouse.getStore())
              .commit(
                  TestWarehouse.createRequest(
                      initialBase, List.of(), DatasetRights.ALL, createRandomUpsert()));
    }

    assertThat(warehouse.getStore().getRequestCount()).isLessThan(changeCount / 2);
  }

  private Operation createRandomUpsert() {
    return TestWarehouse.createUpsert(
        VEHICLES, random.longs(20_000).mapToObj("{'id':%d}"::formatted).collect(joining(",")));
  }
}
