package dev.lockstep.transaction;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.common.ErrorCode;
import java.math.BigDecimal;
import java.time.LocalDateTime;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class AssignmentTest extends WarehouseTestBase {
  /** Each assigns the value {@code %2$s} to the column {@code %1$s}. */
  private static final List<String> STATEMENTS =
      List.of(
          "INSERT INTO fleet.t (id, %s) VALUES (2, %s)",
          "INSERT INTO fleet.t (id, %s) SELECT 1 + 1, %s AS v",
          "INSERT INTO fleet.t (id, %s) SELECT * FROM (VALUES (2, %s)) AS v(a, b)",
          "INSERT INTO fleet.t (id, %s) SELECT 2, %2$s UNION ALL SELECT 3, %2$s",
          "INSERT INTO fleet.t BY NAME SELECT 2 AS id, unnest([%2$s]) AS %1$s",
          "WITH v AS (SELECT %2$s AS x) INSERT INTO fleet.t (id, %1$s) SELECT 2, x FROM v",
          "INSERT OR REPLACE INTO fleet.t (id, %s) VALUES (1, %s)",
          "INSERT INTO fleet.t (id) VALUES (1) ON CONFLICT DO UPDATE SET %s = %s",
          "UPDATE fleet.t SET %s = %s WHERE id + 1 = 2",
          "UPDATE fleet.t SET %s = v.x FROM (SELECT %s AS x, now() AS y) AS v",
          "MERGE INTO fleet.t USING (SELECT 1 AS id, %2$s AS x) AS s USING (id)"
              + " WHEN MATCHED THEN UPDATE SET %1$s = s.x",
          "MERGE INTO fleet.t USING (SELECT 2 AS id) AS s USING (id)"
              + " WHEN NOT MATCHED THEN INSERT (id, %s) VALUES (s.id, %s)",
          "MERGE INTO fleet.t USING (SELECT 2 AS id, %2$s AS %1$s) AS s USING (id)"
              + " WHEN NOT MATCHED THEN INSERT BY NAME");

  @BeforeEach
  void createTable() {
    warehouse.execute(
        "CREATE TABLE fleet.t (id INT PRIMARY KEY, n INT, price DECIMAL(9,2), wide DECIMAL(38,19),"
            + " d DATE, ts TIMESTAMP, flag BOOLEAN)",
        "INSERT INTO fleet.t (id, n, price) VALUES (1, 7, 1.25)");
  }

  @Test
  void refusesFractionInEveryStatementForm() {
    for (String statement : STATEMENTS) {
      warehouse
          .assertRefused(
              ErrorCode.INVALID_DATA, () -> warehouse.execute(statement.formatted("n", "7.5")))
          .contains("table fleet.t: column 'n': '7.5' is not a valid INTEGER");
      warehouse
          .assertRefused(
              ErrorCode.INVALID_DATA, () -> execute(statement.formatted("price", "$1"), 0.125))
          .contains("'0.125'", "more than 2 decimal places");
    }
  }

  @Test
  void storesExactValueInEveryStatementForm() {
    for (String statement : STATEMENTS) {
      execute(statement.formatted("wide", "$1"), 1234.1);

      assertThat(warehouse.query("SELECT max(wide) FROM fleet.t"))
          .as(statement)
          .containsExactly("1234.1000000000000000000");
      warehouse.commit(
          BaseVersion.LATEST, TestWarehouse.createOverwrite("fleet.t", "true", "{'id':1}"));
    }
  }

  @Test
  void refusesEveryKindOfLoss() {
    for (String assignment :
        List.of(
            "n = -0.5",
            "n = '7.5'",
            "n = 75e-1",
            "n = 1e-30",
            "n = price",
            "n = coalesce(price, 0)",
            "n = CASE WHEN id = 1 THEN 0.5 END",
            "price = 0.0004",
            "price = 0.125::DOUBLE",
            "d = '2027-01-07 08:00'",
            "d = TIMESTAMP '2027-01-07 08:00:00'",
            "ts = '2027-01-07T08:00:00+02:00'",
            "flag = 2")) {
      warehouse.assertRefused(
          ErrorCode.INVALID_DATA, () -> warehouse.execute("UPDATE fleet.t SET " + assignment));
    }
    for (Object parameter : List.of("7.5", 7.5f, new BigDecimal("7.00000000000000000001"))) {
      warehouse.assertRefused(
          ErrorCode.INVALID_DATA, () -> execute("UPDATE fleet.t SET n = $1", parameter));
    }
    warehouse.assertRefused(
        ErrorCode.INVALID_DATA,
        () -> execute("UPDATE fleet.t SET d = $1", LocalDateTime.of(2027, 1, 7, 8, 0)));
    warehouse.assertRefused(
        ErrorCode.INVALID_REQUEST,
        () -> warehouse.execute("UPDATE fleet.t SET wide = 0." + "123456789".repeat(5)));
  }

  @Test
  void convertsValuesThatFit() {
    assertStored("n", "8.0", "8");
    assertStored("n", "'1.5e1'", "15");
    assertStored("n", "id = 1", "1");
    assertStored("price", "0.1::FLOAT", "0.10");
    assertStored("d", "'2027-01-07 00:00:00'", "2027-01-07");
    assertStored("ts", "'2027-01-07 08:00:00+00:00'", "2027-01-07T08:00");
    assertStored("ts", "TIMESTAMPTZ '2027-01-07 08:00:00+02'", "2027-01-07T06:00");
    assertStored(
        "ts", "'2025-12-31 23:59:59.999999999'::TIMESTAMP_NS", "2025-12-31T23:59:59.999999");
    assertStored("flag", "1", "true");
    assertStored(
        "wide",
        "1234567890123456789.12345678900000000000000",
        "1234567890123456789.1234567890000000000");
  }

  @Test
  void roundsComputedAndCastValues() {
    assertStored("price", "price * 1.1", "1.38");
    assertStored("n", "CAST(7.5 AS INT)", "8");
    assertStored("price", "0.125::DECIMAL(9,2)", "0.13");
    for (String statement :
        List.of(
            "INSERT INTO fleet.t (id, price) SELECT 2, avg(trips) FROM fleet.vehicles",
            "INSERT INTO fleet.t (id, price) WITH a AS (SELECT avg(trips) AS x FROM fleet.vehicles)"
                + " SELECT 3, x FROM a",
            "INSERT INTO fleet.t (id, price) SELECT * FROM (SELECT 4, avg(trips) FROM fleet.vehicles)",
            "MERGE INTO fleet.t USING (SELECT 5 AS id, avg(trips) AS x FROM fleet.vehicles) AS s"
                + " USING (id) WHEN NOT MATCHED THEN INSERT (id, price) VALUES (s.id, s.x)")) {
      warehouse.execute(statement);
    }

    assertThat(warehouse.query("SELECT price, count(*) FROM fleet.t WHERE id > 1 GROUP BY 1"))
        .containsExactly("43.33|4");
  }

  private void assertStored(String column, String value, String expected) {
    warehouse.execute("UPDATE fleet.t SET %s = %s".formatted(column, value));
    assertThat(warehouse.query("SELECT %s FROM fleet.t".formatted(column)))
        .as(value)
        .containsExactly(expected);
  }

  private void execute(String sql, Object parameter) {
    warehouse.commit(BaseVersion.LATEST, Operation.Sql.of(sql, List.of(parameter)));
  }
}
