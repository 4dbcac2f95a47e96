package dev.lockstep.transaction;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.lockstep.common.LockstepException;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Queries that have both a table and a column named {@code t}. */
class ColumnNamedLikeTableTest extends WarehouseTestBase {
  private static final List<String> SETUP =
      List.of(
          "CREATE SCHEMA a",
          "CREATE SCHEMA b",
          "CREATE SCHEMA c",
          "CREATE SCHEMA d",
          "CREATE TABLE a.t AS SELECT * FROM (VALUES (1), (2)) v(id)",
          "CREATE TABLE b.t AS SELECT * FROM (VALUES (1, 5), (2, 6)) v(id, n)",
          "CREATE TABLE c.t AS SELECT * FROM (VALUES (1, 'x'), (2, 'y')) v(id, t)",
          "CREATE TABLE d.t AS SELECT * FROM (VALUES (1, 'p'), (3, 'q')) v(id, t)",
          "CREATE TABLE a.documents AS SELECT json_object('id', 44) AS t",
          "CREATE VIEW a.scalars AS SELECT 1 AS k, 'v' AS t",
          "CREATE VIEW a.structs AS SELECT {id: 44} AS t");

  @BeforeEach
  void createTables() {
    SETUP.forEach(warehouse::execute);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT (SELECT a.t.id FROM (SELECT {id: 44}) q(t)) FROM a.t",
        "SELECT (SELECT a.t.id FROM (SELECT {id: 44} AS t) WHERE t IS NOT NULL) FROM a.t",
        "SELECT (SELECT a.t.id FROM (SELECT unnest({t: {id: 44}}))) FROM a.t",
        "SELECT (SELECT a.t.id FROM (SELECT * RENAME (x AS t) FROM (SELECT {id: 44} x))) FROM a.t",
        "SELECT (SELECT a.t.id FROM (SELECT t FROM b.t WHERE n = 5)) FROM a.t",
        "WITH p(t) AS (SELECT {id: 44}), q AS (FROM p) SELECT t.id, (SELECT a.t.id FROM q) FROM a.t",
        "SELECT x FROM a.t, LATERAL (SELECT {id: 44} AS t, a.t.id AS x)",
        "SELECT (SELECT a.t.id FROM (SELECT COLUMNS('(t)x') AS '\\1' FROM (SELECT {id: 44} tx))) FROM a.t",
        "SELECT (SELECT a.t.id FROM (SELECT unnest(row(row(44))::STRUCT(t STRUCT(id INT))))) FROM a.t",
        "WITH q AS (PIVOT (SELECT 't' AS k, {id: 44} AS v) ON k IN ('t') USING first(v)) SELECT (SELECT a.t.id FROM q) FROM a.t",
        "SELECT (SELECT a.t.id FROM unnest(from_json('[{\"t\":{\"id\":44}}]', '[{\"t\":{\"id\":\"INT\"}}]'))) FROM a.t",
        "SELECT t::VARCHAR, (SELECT a.t.id + t.id + x FROM unnest([1]) u(x)) FROM a.t",
        "SELECT t.*, (SELECT a.t.id + t.id + x FROM (SELECT unnest([1]) AS x)) FROM a.t",
        "SELECT (SELECT a.t.id FROM a.structs) FROM a.t",
        "SELECT (SELECT a.t.id FROM a.documents) FROM a.t",
        "WITH q AS (FROM a.structs) SELECT (SELECT a.t.id FROM q) FROM a.t",
        "SELECT list_transform([{id: 44}], lambda t: a.t.id)[1] FROM a.t",
        "SELECT list_transform([{id: 44}], lambda t, i: a.t.id + t.id)[1] FROM a.t",
        "SELECT (SELECT a.t.id FROM (SELECT s.* FROM (SELECT from_json('{\"t\":{\"id\":9}}', '{\"t\":{\"id\":\"INT\"}}') s))) FROM a.t",
        "SELECT (SELECT a.t.id FROM (SELECT * SIMILAR TO 'x(.)' AS '\\1' FROM (SELECT {id: 9} xt))) FROM a.t",
        "SELECT t, (SELECT a.t.id) FROM a.t WHERE id > 5",
        "SELECT to_json(t)::VARCHAR, (SELECT b.t.id FROM a.structs) FROM b.t",
        "SELECT t.id, (SELECT count(*) FROM a.scalars WHERE k < t.id AND k <= b.t.id) FROM b.t GROUP BY t.id",
        "SELECT \"(t.id + 1)\" FROM (SELECT t.id + 1, (SELECT a.t.id) FROM a.t)",
        "SELECT a.t.id FROM a.t, a.structs",
        "SELECT (SELECT t.id FROM a.structs) FROM a.t",
        "SELECT t, (SELECT t::VARCHAR FROM b.t WHERE b.t.id = c.t.id) FROM c.t",
        "SELECT t, c.t.t, t.t FROM c.t WHERE c.t.id = 1",
        "SELECT t, (SELECT t FROM d.t WHERE d.t.id = c.t.id) FROM c.t",
        "SELECT t, (SELECT t FROM a.scalars WHERE k = c.t.id) FROM c.t",
        "SELECT t, (SELECT t FROM (SELECT 1 AS k, 7 AS t) WHERE k = c.t.id) FROM c.t",
        "SELECT t, (SELECT max(x.t) FROM c.t x WHERE x.id < c.t.id AND t.id > 0) FROM c.t",
        "SELECT (SELECT t FROM c.t WHERE c.t.id = k), (SELECT t FROM d.t WHERE d.t.id = k) FROM a.scalars",
        "SELECT (SELECT c.t.t || d.t.t FROM c.t, d.t WHERE c.t.id = k AND d.t.id = k) FROM a.scalars"
      })
  void returnsTheRowsThatDuckDbReturns(String query) throws SQLException {
    String sql = query + " ORDER BY ALL";
    try (Connection reference = PlainDuckDb.connect();
        Statement statement = reference.createStatement()) {
      for (String definition : SETUP) {
        statement.execute(definition);
      }

      assertThat(warehouse.query(sql)).as(sql).isEqualTo(PlainDuckDb.query(reference, sql));
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT (SELECT a.t.id + t.id FROM (SELECT {id: 44} AS t)) FROM a.t",
        "SELECT (SELECT a.t.id + t.id FROM (SELECT * SIMILAR TO 'x(.)' AS '\\1' FROM (SELECT {id: 9} xt))) FROM a.t",
        "SELECT (SELECT t::VARCHAR || (SELECT t::VARCHAR FROM b.t WHERE b.t.id = a.t.id) FROM a.t WHERE id = k) FROM a.scalars"
      })
  void refusesAnAmbiguousName(String sql) {
    assertThatThrownBy(() -> warehouse.query(sql), sql)
        .isInstanceOf(LockstepException.class)
        .hasMessageContaining("ambiguous");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "WITH q AS (SELECT 1 AS k, {id: 44} AS t) MERGE INTO e.t USING q ON e.t.id = k WHEN MATCHED THEN UPDATE SET n = (SELECT e.t.id FROM q)",
        "WITH q AS (SELECT 1 AS k, * FROM a.documents) MERGE INTO e.t USING q ON e.t.id = k WHEN MATCHED AND EXISTS (FROM q WHERE k = e.t.id) THEN UPDATE SET n = 1",
        "WITH q AS (FROM a.scalars) MERGE INTO e.t USING q ON e.t.id = k WHEN MATCHED THEN UPDATE SET n = (SELECT e.t.id FROM q)",
        "WITH q AS (FROM a.structs) INSERT INTO e.t SELECT 1, 0 FROM q ON CONFLICT DO UPDATE SET n = (SELECT e.t.id FROM q)"
      })
  void readsTheTargetBesideAColumnOfASharedCte(String sql) {
    warehouse.execute(
        "CREATE SCHEMA e", "CREATE TABLE e.t PRIMARY KEY (id) AS SELECT 1 AS id, 0 AS n");

    warehouse.execute(sql);

    assertThat(warehouse.query("SELECT n FROM e.t")).containsExactly("1");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "UPDATE b.t SET n = 0 FROM (VALUES (1), (2)) v(k) WHERE t.id = k AND EXISTS (FROM q WHERE q.id = t.id)",
        "DELETE FROM b.t USING (VALUES (1), (2)) v(k) WHERE t.id = k AND EXISTS (FROM q WHERE q.id = t.id)"
      })
  void changesAJoinedTargetWhoseNameOnlyASubqueryRepeats(String sql) {
    warehouse.execute("WITH q AS (SELECT id, count(*) AS t FROM d.t GROUP BY id) " + sql);

    assertThat(warehouse.query("SELECT id FROM b.t WHERE n > 0")).containsExactly("2");
  }

  @Test
  void prefersAQualifiedTableToAGeneratedColumn() {
    String item = "(SELECT 't' AS k, {id: 44} AS v) PIVOT (first(v) FOR k IN ('t'))";

    assertThat(warehouse.query("SELECT (SELECT a.t.id FROM %s) FROM a.t".formatted(item)))
        .containsExactlyInAnyOrder("1", "2");
  }

  /** DuckDB refuses this, and PostgreSQL accepts it. */
  @Test
  void acceptsBothSpellingsBesideAScalarColumn() {
    assertThat(warehouse.query("SELECT (SELECT a.t.id + t.id + t FROM (SELECT 7 AS t)) FROM a.t"))
        .containsExactlyInAnyOrder("9", "11");
  }
}
