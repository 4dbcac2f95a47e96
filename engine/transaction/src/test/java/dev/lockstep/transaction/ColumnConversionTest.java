package dev.lockstep.transaction;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.lockstep.common.ErrorCode;
import dev.lockstep.common.LockstepException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ColumnConversionTest extends WarehouseTestBase {
  private static final String TO_DOUBLE = "ALTER TABLE fleet.t ALTER fuel TYPE DOUBLE";

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "SMALLINT | DOUBLE | -21 | 21.5",
        "BIGINT | DOUBLE | -9007199254740992 | 21.5",
        "INTEGER | DECIMAL(12,2) | -2147483648 | 21.25",
        "BIGINT | DECIMAL(9,2) | -9999999 | 21.25",
        "DECIMAL(9,2) | DECIMAL(38,20) | -21.75 | 21.0625"
      })
  void keepsOldRowsAndAcceptsFractions(
      String oldType, String newType, String oldValue, String newValue) {
    warehouse.execute(
        "CREATE TABLE fleet.t (id INT, fuel %s)".formatted(oldType),
        "INSERT INTO fleet.t VALUES (1, %s), (2, NULL), (3, 0)".formatted(oldValue));
    warehouse.execute("DELETE FROM fleet.t WHERE fuel = 0");

    warehouse.execute(
        "ALTER TABLE fleet.t ALTER fuel TYPE " + newType,
        "INSERT INTO fleet.t VALUES (4, %s)".formatted(newValue));

    assertThat(warehouse.query("SELECT DISTINCT typeof(fuel) FROM fleet.t"))
        .containsExactly(newType);
    assertThat(warehouse.query("SELECT id FROM fleet.t ORDER BY fuel NULLS LAST"))
        .containsExactly("1", "4", "2");
    assertThat(
            warehouse.query(
                "SELECT id FROM fleet.t WHERE fuel IN (%s, %s) ORDER BY id"
                    .formatted(oldValue, newValue)))
        .containsExactly("1", "4");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "BIGINT | DOUBLE | 9007199254740993",
        "BIGINT | DOUBLE | 9223372036854775807",
        "INTEGER | DECIMAL(4,2) | 100",
        "DECIMAL(4,1) | DECIMAL(4,2) | 100.5"
      })
  void refusesValueThatTheNewTypeCannotHold(String oldType, String newType, String value) {
    warehouse.execute(
        "CREATE TABLE fleet.t (fuel %s)".formatted(oldType),
        "INSERT INTO fleet.t VALUES (1), (%s)".formatted(value));

    assertThatThrownBy(() -> warehouse.execute("ALTER TABLE fleet.t ALTER fuel TYPE " + newType))
        .hasMessageContainingAll("fuel", value, "cannot hold");
    assertThat(warehouse.query("SELECT typeof(fuel), max(fuel)::VARCHAR FROM fleet.t GROUP BY 1"))
        .containsExactly(oldType + "|" + value);
  }

  @Test
  void keepsTheKeyThePropertiesAndTheViews() {
    warehouse.execute(
        "CREATE TABLE fleet.t (id INT PRIMARY KEY, seen DATE NOT NULL, fuel INT) LATEST BY (seen) CLUSTER BY (seen)",
        "ALTER TABLE fleet.t SET TTL seen + INTERVAL 900 YEAR, SET MAX FUTURE INTERVAL 1 DAY",
        "CREATE VIEW fleet.v AS SELECT id, fuel FROM fleet.t",
        "CREATE POLICY own ON fleet.t USING (id = lockstep_claim('id'))",
        "INSERT INTO fleet.t VALUES (1, '1990-01-02', 21)");
    String listDefinitions =
        """
        SELECT option_name, option_value FROM information_schema.table_options WHERE table_name = 't'
        UNION ALL SELECT 'policy', count(*)::VARCHAR FROM information_schema.policies ORDER BY 1""";
    var definitions = warehouse.query(listDefinitions);

    warehouse.execute(TO_DOUBLE + ", ADD COLUMN note VARCHAR");
    warehouse.commit(
        BaseVersion.LATEST,
        TestWarehouse.createUpsert(
            "fleet.t",
            "{'id':1,'seen':'1990-01-01','fuel':0.5}, {'id':2,'seen':'1990-01-01','fuel':1.5}"));

    assertThat(warehouse.query(listDefinitions)).hasSizeGreaterThan(3).isEqualTo(definitions);
    assertThat(warehouse.query("FROM fleet.v ORDER BY id")).containsExactly("1|21.0", "2|1.5");
  }

  @Test
  void keepsAMaterializedViewOfOtherColumnsOnly() {
    warehouse.execute(
        "CREATE TABLE fleet.t (id INT, fuel INT, distance INT)",
        "INSERT INTO fleet.t VALUES (1, 21, 5), (1, 22, 6)",
        "CREATE MATERIALIZED VIEW fleet.totals AS SELECT id, sum(distance) FROM fleet.t GROUP BY id");

    warehouse.execute(TO_DOUBLE);

    assertThat(warehouse.query("FROM fleet.totals")).containsExactly("1|11");
    assertThatThrownBy(() -> warehouse.execute("ALTER TABLE fleet.t ALTER distance TYPE DOUBLE"))
        .hasMessageContaining("totals");
  }

  @Test
  void conflictsWithRowsThatWereAddedAfterItsBase() {
    long baseVersion = warehouse.execute("CREATE TABLE fleet.t (fuel INT)");
    warehouse.execute("INSERT INTO fleet.t VALUES (21)");

    assertThatThrownBy(
            () -> warehouse.commit(BaseVersion.of(baseVersion), Operation.Sql.of(TO_DOUBLE)))
        .satisfies(
            error ->
                assertThat(((LockstepException) error).getCode()).isEqualTo(ErrorCode.CONFLICT));
    assertThat(warehouse.query("FROM fleet.t")).containsExactly("21");
  }

  @Test
  void refusesFloatingPointLatestByColumn() {
    warehouse.execute(
        "CREATE TABLE fleet.t (id INT PRIMARY KEY, fuel INT NOT NULL) LATEST BY (fuel)");

    assertThatThrownBy(() -> warehouse.execute(TO_DOUBLE)).hasMessageContaining("LATEST BY");
  }
}
