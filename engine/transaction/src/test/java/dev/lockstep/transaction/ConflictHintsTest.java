package dev.lockstep.transaction;

import static dev.lockstep.transaction.TestWarehouse.createAppend;
import static dev.lockstep.transaction.TestWarehouse.createDelete;
import static dev.lockstep.transaction.TestWarehouse.createUpsert;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.common.CommitTimer;
import dev.lockstep.common.ErrorCode;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The tenants and keys of the writers interleave, so that bounds decide nothing. */
class ConflictHintsTest extends WarehouseTestBase {
  private BaseVersion base;

  @BeforeEach
  void createTables() {
    base =
        BaseVersion.of(
            warehouse.execute(
                "CREATE TABLE fleet.trips AS SELECT range % 10 AS tenant, range AS id FROM range(100)",
                "CREATE TABLE fleet.visits PRIMARY KEY (id) AS FROM fleet.trips"));
  }

  @Test
  void deletesATenantBesideAppendsOfOthersWithoutValidation() {
    warehouse.commit(base, createAppend("fleet.trips", formatRows(101, 103, 105)));

    assertThat(countValidations(createDelete("fleet.trips", "tenant = 4"))).isZero();
    assertThat(warehouse.query("SELECT count(*) FROM fleet.trips")).containsExactly("93");
  }

  @ParameterizedTest
  @ValueSource(strings = {"tenant = 3", "tenant IN (2, 5)", "tenant = 2 OR id = 103"})
  void refusesADeleteOfAnAppendedRow(String condition) {
    warehouse.commit(base, createAppend("fleet.trips", formatRows(101, 103, 105)));

    assertConflict(createDelete("fleet.trips", condition));
  }

  @Test
  void upsertsBesideADeleteOfOtherKeysWithoutValidation() {
    deleteTenantAfterUpsert();

    assertThat(countValidations(createUpsert("fleet.visits", formatRows(2, 12, 16, 96)))).isZero();
    assertThat(warehouse.query("SELECT count(*) FROM fleet.visits")).containsExactly("90");
  }

  @Test
  void refusesAnUpsertOfADeletedKey() {
    deleteTenantAfterUpsert();

    assertConflict(createUpsert("fleet.visits", formatRow(2, 2) + "," + formatRow(6, 14)));
  }

  @Test
  void refusesADeleteOfARowThatMovedToAnotherTenant() {
    warehouse.commit(base, createUpsert("fleet.visits", formatRow(1, 1) + "," + formatRow(5, 14)));

    assertConflict(createDelete("fleet.visits", "tenant = 4"));
  }

  @Test
  void refusesADeleteOfATenantThatGainedARow() {
    warehouse.commit(base, createUpsert("fleet.visits", formatRow(1, 1) + "," + formatRow(4, 15)));

    assertConflict(createDelete("fleet.visits", "tenant = 4"));
  }

  private void deleteTenantAfterUpsert() {
    warehouse.commit(base, createUpsert("fleet.visits", formatRows(1, 13, 95)));
    assertThat(countValidations(createDelete("fleet.visits", "tenant = 4"))).isOne();
  }

  /** Commits {@code operation} on a clock that advances by 1 ns for each stage. */
  private long countValidations(Operation operation) {
    CommitTimer timer = new CommitTimer(new AtomicLong()::incrementAndGet);
    var _ = timer.timeCommit(() -> warehouse.commit(base, operation));
    return timer.getStageTime(CommitTimer.Stage.VALIDATE).toNanos();
  }

  private void assertConflict(Operation operation) {
    warehouse.assertRefused(ErrorCode.CONFLICT, () -> warehouse.commit(base, operation));
  }

  private static String formatRows(int... ids) {
    return IntStream.of(ids).mapToObj(id -> formatRow(id % 10, id)).collect(joining(","));
  }

  private static String formatRow(int tenant, int id) {
    return "{'tenant': %d, 'id': %d}".formatted(tenant, id);
  }
}
