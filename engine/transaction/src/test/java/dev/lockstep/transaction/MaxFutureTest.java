package dev.lockstep.transaction;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.lockstep.format.schema.TableName;
import dev.lockstep.input.MemoryRows;
import dev.lockstep.transaction.workspace.DatasetRights;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class MaxFutureTest extends WarehouseTestBase {
  private static final String POSITIONS = "fleet.positions";
  private static final String SET_LIMIT =
      "ALTER TABLE fleet.positions SET MAX FUTURE INTERVAL 1 DAY";

  @BeforeEach
  void createPositions() {
    createTable("TIMESTAMP");
  }

  private void createTable(String type) {
    warehouse.execute(
        "CREATE OR REPLACE TABLE fleet.positions (id INT PRIMARY KEY, t %s NOT NULL, v VARCHAR) LATEST BY (t)"
            .formatted(type));
  }

  private long upsertRows(String rows) {
    return commitOperation(TestWarehouse.createUpsert(POSITIONS, rows)).skippedRowCount();
  }

  private CommitResult commitOperation(Operation operation) {
    return warehouse
        .getManager()
        .commit(
            TestWarehouse.createRequest(
                BaseVersion.LATEST, List.of(), DatasetRights.ALL, operation));
  }

  private List<String> readValues() {
    return warehouse.query("SELECT id, v FROM fleet.positions ORDER BY id");
  }

  @ParameterizedTest
  @ValueSource(strings = {"DATE", "TIMESTAMP", "TIMESTAMPTZ"})
  void skipsFutureRowBeforeItReplacesAValidOneOfItsKey(String type) {
    createTable(type);
    // Caches the schema without the limit.
    assertThat(upsertRows("{'id':1,'t':'1990-01-01','v':'old'}")).isZero();
    warehouse.execute(SET_LIMIT);

    assertThat(
            upsertRows(
                "{'id':1,'t':'1990-01-02','v':'valid'}, {'id':1,'t':'2999-01-01','v':'future'}, {'id':2,'t':'infinity'}"))
        .isEqualTo(2);
    assertThat(readValues()).containsExactly("1|valid");
    assertThat(upsertRows("{'id':1,'t':'2999-01-01','v':'future'}")).isOne();
    assertThat(upsertRows("{'id':1,'t':'1990-01-03','v':'next'}")).isZero();
    assertThat(readValues()).containsExactly("1|next");
  }

  @Test
  void skipsFutureRowsOfARowReader() {
    warehouse.execute(SET_LIMIT);
    var rows =
        MemoryRows.of(
            List.of(
                Map.of("id", 1, "t", "1990-01-01", "v", "valid"),
                Map.of("id", 1, "t", "2999-01-01", "v", "future")));

    CommitResult result =
        commitOperation(new Operation.Upsert(TableName.parse(POSITIONS), RowInput.of(rows)));

    assertThat(result.skippedRowCount()).isOne();
    assertThat(readValues()).containsExactly("1|valid");
  }

  @ParameterizedTest
  @CsvSource({
    "INSERT OR REPLACE INTO, ''",
    "INSERT INTO, 'ON CONFLICT DO UPDATE SET t = excluded.t, v = excluded.v'"
  })
  void skipsFutureRowsOfAnInsert(String command, String clause) {
    warehouse.execute(SET_LIMIT);

    CommitResult result =
        commitOperation(
            Operation.Sql.of(
                """
                %s fleet.positions VALUES (1, now()::TIMESTAMP + INTERVAL 25 HOUR, 'future'),
                  (1, now()::TIMESTAMP + INTERVAL 24 HOUR, 'at the limit') %s"""
                    .formatted(command, clause),
                List.of()));

    assertThat(result.skippedRowCount()).isOne();
    assertThat(result.rowCounts().getFirst()).hasValue(1);
    assertThat(readValues()).containsExactly("1|at the limit");
  }

  @Test
  void refusesUpdateAndPlainInsertBeyondTheLimitUntilItIsDropped() {
    warehouse.execute(SET_LIMIT, "INSERT INTO fleet.positions VALUES (1, '1990-01-01', 'valid')");
    String update = "UPDATE fleet.positions SET t = '2999-01-01', v = 'future'";

    assertThatThrownBy(() -> warehouse.execute(update)).hasMessageContaining("MAX FUTURE");
    assertThatThrownBy(
            () -> warehouse.execute("INSERT INTO fleet.positions VALUES (2, '2999-01-01', '')"))
        .hasMessageContaining("MAX FUTURE");
    assertThat(readValues()).containsExactly("1|valid");

    warehouse.execute("ALTER TABLE fleet.positions DROP MAX FUTURE", update);
    assertThat(readValues()).containsExactly("1|future");
  }

  @Test
  void keepsTheLimitBesideATtlAndInAClone() {
    warehouse.execute(
        SET_LIMIT, "ALTER TABLE fleet.positions SET TTL t + INTERVAL 9 YEAR, RENAME t TO seen");
    warehouse.execute("CREATE TABLE fleet.copy CLONE fleet.positions");

    assertThat(
            warehouse.query(
                "SELECT table_name, option_value FROM information_schema.table_options WHERE option_name = 'max_future' ORDER BY 1"))
        .containsExactly("copy|INTERVAL 1 DAY", "positions|INTERVAL 1 DAY");
  }

  @Test
  void needsATemporalLatestByColumn() {
    createTable("BIGINT");
    assertThatThrownBy(() -> warehouse.execute(SET_LIMIT)).hasMessageContaining("BIGINT");

    warehouse.execute("CREATE OR REPLACE TABLE fleet.positions (id INT, t TIMESTAMP)");
    assertThatThrownBy(() -> warehouse.execute(SET_LIMIT)).hasMessageContaining("needs LATEST BY");
  }
}
