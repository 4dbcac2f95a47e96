package dev.lockstep.transaction;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.lockstep.common.LockstepException;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Compares statements on tables of one name, in different datasets, with plain DuckDB. */
class DuplicateTableNameTest extends WarehouseTestBase {
  private static final List<String> SETUP =
      List.of(
          "CREATE SCHEMA a",
          "CREATE SCHEMA b",
          "CREATE TABLE a.t (id INT PRIMARY KEY, k INT, n INT)",
          "CREATE TABLE b.t (id INT, k INT, n INT)",
          "INSERT INTO a.t VALUES (1, 10, 100), (2, 20, 200), (3, 30, 300)",
          "INSERT INTO b.t VALUES (1, 20, 5), (7, 70, 6)");

  private Connection reference;

  @BeforeEach
  void createTables() throws SQLException {
    reference = PlainDuckDb.connect();
    for (String sql : SETUP) {
      executeOnBoth(sql);
    }
  }

  @AfterEach
  void closeReference() throws SQLException {
    reference.close();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "DELETE FROM a.t USING b.t WHERE a.t.k = b.t.k",
        "DELETE FROM a.t USING b.t WHERE b.t.k = a.t.k",
        "DELETE FROM b.t USING a.t WHERE b.t.k = a.t.k",
        "UPDATE a.t SET n = a.t.n + b.t.n FROM b.t WHERE a.t.id = b.t.id",
        "UPDATE a.t SET n = b.t.n FROM b.t WHERE a.t.id = b.t.id",
        "UPDATE a.t AS x SET n = t.n FROM b.t WHERE x.id = b.t.id",
        "UPDATE a.t SET n = x.n FROM b.t AS x WHERE t.id = x.id",
        "UPDATE a.t SET n = (SELECT max(t.n) FROM b.t WHERE b.t.id = a.t.id) WHERE t.id < 3",
        "DELETE FROM a.t WHERE id IN (SELECT t.id FROM b.t WHERE b.t.n = 5)",
        "DELETE FROM a.t WHERE EXISTS (SELECT 1 FROM b.t WHERE b.t.id > 0 AND t.k = a.t.k)",
        "MERGE INTO a.t USING b.t USING (id) WHEN MATCHED THEN UPDATE SET n = a.t.n + b.t.n WHEN NOT MATCHED THEN INSERT",
        "MERGE INTO a.t USING b.t ON a.t.id = b.t.id WHEN MATCHED THEN UPDATE WHEN NOT MATCHED BY SOURCE AND a.t.k = 20 THEN DELETE",
        "MERGE INTO a.t AS x USING b.t ON x.k = b.t.k WHEN MATCHED THEN UPDATE SET n = t.n",
        "MERGE INTO a.t USING b.t s ON t.id = s.id WHEN MATCHED THEN UPDATE SET n = (SELECT max(b.t.k) FROM b.t WHERE b.t.id > a.t.id)",
        "MERGE INTO a.t USING b.t s ON a.t.id = s.id WHEN MATCHED THEN UPDATE SET n = a.t.n + (SELECT max(a.t.n) FROM a.t)",
        "WITH t AS (SELECT 20 AS k) DELETE FROM a.t WHERE EXISTS (FROM t WHERE t.k = a.t.k)"
      })
  void changesTheRowsThatDuckDbChanges(String sql) throws SQLException {
    executeOnBoth(sql);

    assertEqualRows("FROM a.t ORDER BY ALL");
    assertEqualRows("FROM b.t ORDER BY ALL");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT id, (SELECT count(*) FROM b.t WHERE b.t.id = t.id) FROM a.t ORDER BY 1",
        "SELECT id FROM a.t WHERE EXISTS (FROM b.t WHERE b.t.n > 5 AND t.id = 7) ORDER BY 1",
        "SELECT t.* FROM a.t WHERE a.t.id IN (SELECT t.id FROM b.t)",
        "SELECT * EXCLUDE (a.t.n) FROM a.t JOIN b.t ON a.t.id = b.t.id",
        "SELECT * EXCLUDE (b.t.n) FROM a.t JOIN b.t ON a.t.id = b.t.id",
        "SELECT k FROM (SELECT * RENAME (a.t.k AS x) FROM a.t JOIN b.t ON a.t.id = b.t.id)",
        "SELECT id, (SELECT max(t.n.abs()) FROM b.t WHERE b.t.id = a.t.id) FROM a.t ORDER BY 1",
        "SELECT t.n FROM (SELECT t.n FROM a.t WHERE a.t.id = 2) AS t",
        "SELECT s.n FROM a.t, LATERAL (SELECT t.n + 1 AS n) s WHERE a.t.id IN (SELECT id FROM b.t)"
      })
  void returnsTheRowsThatDuckDbReturns(String sql) throws SQLException {
    assertEqualRows(sql);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "INSERT INTO b.t SELECT t.* FROM a.t JOIN b.t ON a.t.id = b.t.id",
        "UPDATE a.t SET n = t.n FROM b.t WHERE a.t.id = b.t.id",
        "DELETE FROM a.t USING (SELECT 1 AS id, 20 AS k) t WHERE t.k = a.t.k"
      })
  void refusesAnAmbiguousTableName(String sql) {
    assertThatThrownBy(() -> warehouse.execute(sql))
        .isInstanceOf(LockstepException.class)
        .hasMessageContaining("ambiguous");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT (SELECT t::VARCHAR FROM b.t WHERE b.t.id = 7) FROM a.t",
        "SELECT (SELECT t::VARCHAR FROM b.t WHERE b.t.id = a.t.id) FROM a.t ORDER BY t.id",
        "SELECT t::VARCHAR FROM a.t WHERE EXISTS (FROM b.t WHERE t.n = 5 AND b.t.k = a.t.k)",
        "SELECT t::VARCHAR FROM a.t WHERE EXISTS (FROM (SELECT 20 AS k) t WHERE t.k = a.t.k)",
        "WITH t AS (SELECT 1 AS x) SELECT t.x, (SELECT t::VARCHAR FROM b.t WHERE b.t.id = 7) FROM t",
        "SELECT (SELECT t::VARCHAR FROM (SELECT a.t.k) t) FROM a.t ORDER BY 1",
        "SELECT t::VARCHAR, (SELECT t::VARCHAR FROM b.t WHERE b.t.id = 7) FROM a.t ORDER BY 1",
        "SELECT t FROM (SELECT a.t.n + b.t.n AS t FROM a.t, b.t) ORDER BY 1"
      })
  void bindsAWholeRowToTheInnermostTable(String sql) throws SQLException {
    assertEqualRows(sql);
  }

  @Test
  void refusesTheWholeRowsOfTwoTables() {
    String sql = "SELECT t::VARCHAR FROM a.t, b.t WHERE a.t.id = 1";

    assertThatThrownBy(() -> warehouse.query(sql))
        .isInstanceOf(LockstepException.class)
        .hasMessageContaining("\"t\" not found");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "MERGE INTO a.t USING (SELECT 9 AS id, 1 AS x) t USING (id) WHEN NOT MATCHED THEN INSERT VALUES (id, x, 0)",
        "MERGE INTO a.t USING (SELECT 9 AS x) t ON a.t.id = x WHEN NOT MATCHED THEN INSERT VALUES (x, x, 0)",
        "MERGE INTO a.t USING (SELECT 9 AS x) t ON id = x WHEN NOT MATCHED THEN INSERT VALUES (t.x, x, 0)",
        "MERGE INTO a.t USING b.t AS t USING (id) WHEN NOT MATCHED THEN INSERT"
      })
  void insertsFromASourceWithTheNameOfTheTarget(String sql) throws SQLException {
    try (Statement statement = reference.createStatement()) {
      statement.execute(sql);
    }
    warehouse.execute(sql);

    assertEqualRows("FROM a.t ORDER BY ALL");
  }

  private void executeOnBoth(String sql) throws SQLException {
    warehouse.execute(sql);
    try (Statement statement = reference.createStatement()) {
      statement.execute(sql);
    }
  }

  private void assertEqualRows(String sql) throws SQLException {
    assertThat(warehouse.query(sql)).isEqualTo(PlainDuckDb.query(reference, sql));
  }
}
