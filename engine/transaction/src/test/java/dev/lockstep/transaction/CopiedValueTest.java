package dev.lockstep.transaction;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import dev.lockstep.common.ErrorCode;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Assignments of values that the statement does not compute. */
class CopiedValueTest extends WarehouseTestBase {
  /** Each assigns {@code %s}, an expression on the source's columns, beside a computed column. */
  private static final List<String> STATEMENTS =
      List.of(
          "INSERT INTO fleet.t (id, n) SELECT id, x FROM (SELECT *, %s AS x, row_number() OVER () AS r FROM fleet.s) WHERE r = 1",
          "INSERT INTO fleet.t (id, n) SELECT id, %s FROM fleet.s WHERE id > (SELECT max(id) FROM fleet.t)",
          "INSERT INTO fleet.t (id, n) SELECT * FROM (SELECT id + 0, %s FROM fleet.s)",
          "INSERT INTO fleet.t (id, n) FROM (SELECT id + 0, %s FROM fleet.s)",
          "INSERT INTO fleet.t (id, n) SELECT * REPLACE (%s AS v) FROM (SELECT id + 0 AS id, v FROM fleet.s)",
          "INSERT INTO fleet.t (id, n) SELECT a, b FROM (SELECT id + 0, %s FROM fleet.s) AS q(a, b)",
          "INSERT INTO fleet.t (id, n) SELECT 3, 1 WHERE false UNION ALL SELECT id + 0, %s FROM fleet.s",
          "INSERT INTO fleet.t (id, n) SELECT id, x FROM (SELECT *, %s AS x FROM fleet.s UNION ALL SELECT *, 1 FROM fleet.s)",
          "INSERT INTO fleet.t (id, n) SELECT id, p.x FROM (SELECT id + 0 AS id, {'x': %s} AS p FROM fleet.s)",
          "INSERT INTO fleet.t (id, n) SELECT id, q.p.x FROM (SELECT id + 0 AS id, {'x': %s} AS p FROM fleet.s) q",
          "INSERT INTO fleet.t (id, n) SELECT COLUMNS(*) FROM (SELECT id + 0 AS id, %s AS x FROM fleet.s)",
          "INSERT INTO fleet.t (id, n) SELECT COLUMNS('^[ix]') FROM (SELECT id + 0 AS id, 1 AS y, %s AS x FROM fleet.s)",
          "INSERT INTO fleet.t (id, n) SELECT id, #2 FROM (SELECT id + 0 AS id, %s FROM fleet.s)",
          "INSERT INTO fleet.t (id, n) SELECT id, y FROM (UNPIVOT (SELECT id + 0 AS id, %s AS x FROM fleet.s) ON x INTO NAME k VALUE y)",
          "INSERT INTO fleet.t (id, n) SELECT id, value FROM (UNPIVOT (SELECT id + 0 AS id, %s AS x FROM fleet.s) ON COLUMNS(* EXCLUDE (id)))",
          "INSERT INTO fleet.t (id, n) SELECT id, u.y FROM (SELECT id + 0 AS id, %s AS x FROM fleet.s) UNPIVOT (y FOR k IN (x)) u",
          "INSERT INTO fleet.t (id, n) SELECT * EXCLUDE (k) FROM (SELECT id + 0 AS id, %s AS x FROM fleet.s) q UNPIVOT (y FOR k IN (x))",
          "WITH a(k, x) AS (SELECT id + 0, %s FROM fleet.s), b AS (SELECT k, x y FROM a) INSERT INTO fleet.t (id, n) SELECT k, y FROM b",
          "INSERT INTO fleet.t (id, n) SELECT 2, q.x FROM (SELECT %s AS x FROM fleet.s) q, (SELECT 1 + 1 AS x) p",
          "WITH a AS (SELECT id + 0 AS k, %s AS x FROM fleet.s) UPDATE fleet.t SET n = (SELECT x FROM a)",
          "UPDATE fleet.t SET n = q.x FROM (SELECT id - 1 AS k, %s AS x FROM fleet.s) q WHERE q.k = t.id",
          "MERGE INTO fleet.t USING (SELECT id, %s AS x, row_number() OVER () AS r FROM fleet.s) q ON t.id = q.id WHEN NOT MATCHED THEN INSERT (id, n) VALUES (q.id, q.x)",
          "MERGE INTO fleet.t USING (SELECT id + 0 AS id, %s AS n FROM fleet.s) q USING (id) WHEN NOT MATCHED THEN INSERT BY NAME");

  @BeforeEach
  void createTables() {
    warehouse.execute(
        "CREATE TABLE fleet.t (id INT, n INT, big BIGINT, price DECIMAL(9,2), ts TIMESTAMP, bytes BLOB, note VARCHAR)",
        "INSERT INTO fleet.t (id, note) VALUES (1, '\\xdeadbeef')",
        "CREATE TABLE fleet.s AS SELECT 2 AS id, 7.5 AS v");
  }

  @Test
  void refusesACopiedColumnBesideAComputedOne() {
    for (String statement : STATEMENTS) {
      assertThatCode(
              () ->
                  warehouse.assertRefused(
                      ErrorCode.INVALID_DATA, () -> warehouse.execute(statement.formatted("v"))))
          .as(statement)
          .doesNotThrowAnyException();
    }
  }

  @Test
  void roundsTheSameColumnIfItIsComputed() {
    for (String statement : STATEMENTS) {
      warehouse.execute(statement.formatted("v * 1"));

      assertThat(warehouse.query("SELECT max(n) FROM fleet.t")).as(statement).containsExactly("8");
      warehouse.execute("TRUNCATE fleet.t", "INSERT INTO fleet.t (id) VALUES (1)");
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT COLUMNS(*) * 1 FROM fleet.s",
        "SELECT max(COLUMNS(*)) FROM fleet.s",
        "SELECT id, v FROM (SELECT max(COLUMNS(*)) FROM fleet.s)",
        "SELECT id, \"avg(v)\" FROM (SELECT id, avg(v) FROM fleet.s GROUP BY id)",
        "SELECT 2, \"2\" FROM fleet.s PIVOT (avg(v) FOR id IN (2))",
        "SELECT 2, a FROM (PIVOT fleet.s ON id IN (2 AS a) USING avg(v))",
        "SELECT 2, a_mean FROM (PIVOT fleet.s ON id IN (2 AS a) USING avg(v) AS mean, sum(v))",
        "WITH p AS (FROM fleet.s), q AS (FROM p) SELECT 2, a FROM q r PIVOT (avg(v) FOR id IN (2 AS a)) u",
        "WITH q AS (SELECT *, 1 AS k FROM fleet.s) PIVOT q ON k IN (1) USING avg(v) GROUP BY id"
      })
  void roundsAComputedColumnWithAGeneratedName(String query) {
    warehouse.execute("INSERT INTO fleet.t (id, n) " + query);

    assertThat(warehouse.query("SELECT max(n) FROM fleet.t")).containsExactly("8");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT v FROM (SELECT COLUMNS('id') + 1, * FROM fleet.s)",
        "SELECT q.v FROM (SELECT COLUMNS('id') + 1, * FROM fleet.s) q",
        "SELECT v FROM fleet.s, (SELECT max(COLUMNS('id')) FROM fleet.t)",
        "SELECT s.v FROM fleet.s, (SELECT max(COLUMNS('id')) FROM fleet.t)"
      })
  void refusesACopiedColumnBesideComputedColumnsOfUnknownNames(String query) {
    warehouse.assertRefused(
        ErrorCode.INVALID_DATA, () -> warehouse.execute("INSERT INTO fleet.t (n) " + query));
  }

  @Test
  void appliesAnExplicitCastOfALiteral() {
    assertStored("price", "CAST(7.5 AS INTEGER)", "8.00");
    assertStored("price", "CAST(19.99 AS BIGINT)", "20.00");
    assertStored("big", "CAST(9007199254740993 AS DOUBLE)", "9007199254740992");
    warehouse.assertRefused(
        ErrorCode.INVALID_SQL,
        () -> warehouse.execute("UPDATE fleet.t SET big = CAST(3000000000 AS INTEGER)"));
  }

  @Test
  void refusesAFloatWhoseDigitsDifferFromItsValue() {
    for (String value : List.of("123456792::FLOAT", "1234567890123456768::DOUBLE")) {
      warehouse.assertRefused(
          ErrorCode.INVALID_DATA, () -> warehouse.execute("UPDATE fleet.t SET big = " + value));
    }
    assertStored("big", "1e18", "1000000000000000000");
    assertStored("big", "123456792::DOUBLE", "123456792");
  }

  @Test
  void refusesANamedTimeZone() {
    for (String zone : List.of("America/New_York", "EST", "UTC+2")) {
      warehouse.assertRefused(
          ErrorCode.INVALID_DATA,
          () ->
              warehouse.execute(
                  "UPDATE fleet.t SET ts = '2020-01-04 10:00:00 %s'".formatted(zone)));
    }
    assertStored("ts", "'2020-01-04 10:00:00 UTC'", "2020-01-04T10:00");
  }

  @Test
  void decodesHexadecimalTextInEveryStatement() {
    for (String statement :
        List.of(
            "UPDATE fleet.t SET bytes = note",
            "UPDATE fleet.t SET bytes = lower(note)",
            "MERGE INTO fleet.t USING (SELECT 1 AS id, '\\xdeadbeef' AS bytes) q USING (id) WHEN MATCHED THEN UPDATE SET bytes = q.bytes")) {
      warehouse.execute(
          "UPDATE fleet.t SET bytes = NULL", statement, "UPDATE fleet.t SET bytes = bytes");

      assertThat(warehouse.query("SELECT hex(bytes) FROM fleet.t"))
          .as(statement)
          .containsExactly("DEADBEEF");
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT p.x FROM (SELECT {'x': %s, 'y': id + 1} AS p FROM fleet.s)",
        "SELECT p.q.x FROM (SELECT {'q': {'x': %s, 'y': id + 1}} AS p FROM fleet.s)",
        "SELECT p['x'] FROM (SELECT MAP {'x': %s, 'y': id + 1} AS p FROM fleet.s)",
        "SELECT p[1] FROM (SELECT (%s, id + 1) AS p FROM fleet.s)",
        "SELECT [%s, id + 1][1] FROM fleet.s",
        "SELECT p[id - 1] FROM (SELECT id, [%s] AS p FROM fleet.s)",
        "SELECT (SELECT %s FROM fleet.s WHERE id = t.id + 1) FROM fleet.t",
        "SELECT CASE WHEN abs(id) < 0 THEN NULL WHEN CASE WHEN true THEN id + 1 END > 0 THEN %s END FROM fleet.s",
        "SELECT if(abs(id) > 0, %s, NULL) FROM fleet.s",
        "SELECT CASE k WHEN 3 THEN x END FROM (SELECT id + 1 AS k, %s AS x FROM fleet.s)"
      })
  void refusesACopiedValueBesideAComputationThatItDoesNotComeFrom(String query) {
    String insert = "INSERT INTO fleet.t (n) " + query;
    warehouse.assertRefused(ErrorCode.INVALID_DATA, () -> warehouse.execute(insert.formatted("v")));

    warehouse.execute(insert.formatted("v * 1"));

    assertThat(warehouse.query("SELECT max(n) FROM fleet.t")).containsExactly("8");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT a_price FROM fleet.p PIVOT (count(*) FOR k IN ('a'))",
        "SELECT a_price FROM fleet.p PIVOT (count(*) AS price FOR k IN ('a'))",
        "SELECT a_price FROM (PIVOT fleet.p ON k IN ('a_price') USING count(*))",
        "SELECT a_price FROM fleet.p, (PIVOT fleet.s ON id IN (2 AS a) USING avg(v))",
        "WITH q AS (FROM fleet.p) SELECT a_price FROM q PIVOT (count(*) FOR k IN ('a_price'))",
        "SELECT a_price FROM fleet.s, (FROM (FROM fleet.p WHERE s.id = 2) PIVOT (count(*) FOR k IN ('a_price')))"
      })
  void refusesACopiedColumnNamedLikeAPivotElement(String query) {
    warehouse.execute("CREATE TABLE fleet.p AS SELECT 'a' AS k, 7.5 AS a_price");

    warehouse.assertRefused(
        ErrorCode.INVALID_DATA, () -> warehouse.execute("INSERT INTO fleet.t (n) " + query));
  }

  private void assertStored(String column, String value, String expected) {
    warehouse.execute("UPDATE fleet.t SET %s = %s".formatted(column, value));
    assertThat(warehouse.query("SELECT %s FROM fleet.t".formatted(column)))
        .as(value)
        .containsExactly(expected);
  }

  @Test
  void roundsAComputedListElementBesideAnIntegerOrNull() {
    String insert = "INSERT INTO fleet.t (id, n) SELECT 9, unnest([%s]) FROM fleet.s";
    for (String elements : List.of("v, 0", "v * 1, 0.5", "v * 1, v, 0")) {
      warehouse.assertRefused(
          ErrorCode.INVALID_DATA, () -> warehouse.execute(insert.formatted(elements)));
    }

    warehouse.execute(insert.formatted("v * 1, 0, -100, NULL"));

    assertThat(warehouse.query("SELECT n FROM fleet.t WHERE id = 9 AND n IS NOT NULL ORDER BY n"))
        .containsExactly("-100", "0", "8");
  }

  @Test
  void storesNoOtherNumberThanZeroAndOneAsABoolean() {
    warehouse.execute("CREATE TABLE fleet.flags (v BOOLEAN)");
    String insert = "INSERT INTO fleet.flags SELECT %s FROM range(1, 3) r(id)";
    for (String value : List.of("unnest([5, id - 1])", "if(id = 1, 5, id - 1)", "id * 5")) {
      warehouse.assertRefused(
          ErrorCode.INVALID_DATA, () -> warehouse.execute(insert.formatted(value)));
    }
    warehouse.execute(insert.formatted("unnest([1, id - 1])"));
    warehouse.assertRefused(
        ErrorCode.INVALID_DATA, () -> warehouse.execute("UPDATE fleet.flags SET v = v::INT + 1"));

    warehouse.execute("UPDATE fleet.flags SET v = v::INT + 1 > 1");

    assertThat(warehouse.query("FROM fleet.flags ORDER BY v"))
        .containsExactly("false", "true", "true", "true");
  }
}
