package dev.lockstep.transaction;

import static dev.lockstep.transaction.TestWarehouse.createAppend;
import static dev.lockstep.transaction.TestWarehouse.createOverwrite;
import static dev.lockstep.transaction.TestWarehouse.createUpsert;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.lockstep.common.ErrorCode;
import dev.lockstep.common.LockstepException;
import dev.lockstep.query.QueryResult;
import java.util.List;
import org.junit.jupiter.api.Test;

class InteractiveTransactionTest extends WarehouseTestBase {
  @Test
  void readsOwnWritesThatOthersSeeOnlyAfterCommit() {
    try (Transaction transaction = warehouse.begin()) {
      assertThat(transaction.apply(createUpsert(VEHICLES, "{'id':2,'trips':20}"))).hasValue(1);
      assertThat(
              transaction.apply(
                  Operation.Sql.of("UPDATE fleet.vehicles SET trips = 1 WHERE id < 3")))
          .hasValue(2);

      assertThat(query(transaction, "SELECT sum(trips) FROM fleet.vehicles"))
          .containsExactly("122");
      assertThat(warehouse.query("SELECT sum(trips) FROM fleet.vehicles")).containsExactly("130");
      assertThat(transaction.commit("")).isEqualTo(initialVersion + 1);
    }
    assertThat(warehouse.query("SELECT sum(trips) FROM fleet.vehicles")).containsExactly("122");
  }

  @Test
  void rollsBackOnClose() {
    try (Transaction transaction = warehouse.begin()) {
      transaction.apply(createAppend(EVENTS, "{'id':5}"));
    }

    assertThat(warehouse.getLatestVersion()).isEqualTo(initialVersion);
    assertThat(warehouse.getCommitService().countIntents()).isZero();
  }

  @Test
  void undoesAllOfFailedOperation() {
    try (Transaction transaction = warehouse.begin()) {
      assertThatThrownBy(() -> transaction.apply(createOverwrite(EVENTS, "TRUE", "{'id':'x'}")))
          .isInstanceOf(LockstepException.class);
      transaction.apply(createAppend(EVENTS, "{'id':5}"));
      transaction.commit("");
    }

    assertThat(readTable(EVENTS)).hasSize(4);
  }

  @Test
  void refusesOnlyIfRowsThatItSelectedHaveChanged() {
    try (Transaction stale = warehouse.begin();
        Transaction unaffected = warehouse.begin();
        Transaction readOnly = warehouse.begin()) {
      query(stale, "FROM fleet.vehicles WHERE depot = 'North'");
      query(unaffected, "FROM fleet.vehicles WHERE depot = 'South'");
      query(readOnly, "FROM fleet.vehicles");
      warehouse.commit(initialBase, createUpsert(VEHICLES, "{'id':1}"));
      unaffected.apply(createAppend(EVENTS, "{'id':5}"));
      stale.apply(createAppend(EVENTS, "{'id':6}"));

      assertThat(unaffected.commit("")).isEqualTo(initialVersion + 2);
      assertThat(readOnly.commit("")).isEqualTo(initialVersion);
      warehouse.assertRefused(ErrorCode.CONFLICT, () -> stale.commit("")).contains(VEHICLES);
    }
  }

  private List<String> query(Transaction transaction, String sql) {
    try (QueryResult result =
        warehouse.getEngine().execute(transaction.getQueryContext(), sql, List.of())) {
      transaction.recordScans(result.getScans());
      return result.readAllRows().stream().map(row -> String.valueOf(row.getFirst())).toList();
    }
  }
}
