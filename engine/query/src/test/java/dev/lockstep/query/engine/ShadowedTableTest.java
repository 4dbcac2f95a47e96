package dev.lockstep.query.engine;

import static dev.lockstep.query.engine.TestWarehouse.row;
import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.common.ErrorCode;
import dev.lockstep.query.QueryContext;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** References from a subquery that has a table or column with the name of an outer table. */
final class ShadowedTableTest extends EngineTestBase {
  @BeforeEach
  void createTables() {
    for (String table : new String[] {"a.t", "b.t"}) {
      warehouse.createTable(table, "id INTEGER, parent INTEGER");
      warehouse.insert(table, row(1, 1), row(2, 1), row(3, 9));
    }
  }

  @Test
  void refusesAQualifiedColumnOfAnInnerTableWithoutItsDataset() {
    String sql = "SELECT id FROM a.t WHERE parent IN (SELECT a.t.id FROM t) ORDER BY id";
    QueryContext context = createContext();

    // Here the inner table is b.t, so a.t.id is a correlated column.
    assertThat(query(context.toBuilder().setDefaultDataset("b").build(), sql)).isEqualTo("1");
    assertThat(
            assertFails(
                ErrorCode.INVALID_SQL,
                () -> query(context.toBuilder().setDefaultDataset("A").build(), sql)))
        .hasMessageContaining("a.t is named both with and without its dataset");
  }

  @Test
  void acceptsBothSpellingsIfTheQualifiedTableIsInnermost() {
    assertThat(
            query(
                createContext().toBuilder().setDefaultDataset("a").build(),
                "SELECT id FROM t WHERE parent IN (SELECT a.t.id FROM a.t) ORDER BY id"))
        .isEqualTo("1;2");
  }

  @Test
  void prefersAQualifiedTableToAnInnerStruct() {
    assertThat(query("SELECT (SELECT a.t.id FROM (SELECT {id: 44} AS t)) FROM a.t ORDER BY 1"))
        .isEqualTo("1;2;3");
  }

  @Test
  void prefersATableWithoutItsDatasetToAGeneratedColumn() {
    String sql =
        "SELECT (SELECT a.t.id FROM (SELECT 't' AS k, {id: 44} AS v) PIVOT (first(v) FOR k IN ('t'))) FROM t";
    QueryContext context = createContext().toBuilder().setDefaultDataset("a").build();

    assertThat(query(context, sql + " ORDER BY 1")).isEqualTo("1;2;3");
    assertFails(
        ErrorCode.INVALID_SQL,
        () -> query(context.toBuilder().setDefaultDataset("b").build(), sql));
  }

  @Test
  void acceptsBothSpellingsBesideAnUnnestedColumn() {
    String sql =
        "SELECT (SELECT sum(e) FROM (SELECT unnest([1, 2]) e) WHERE e <= a.t.id AND e <= t.id) FROM t ORDER BY t.id";

    assertThat(query(createContext().toBuilder().setDefaultDataset("a").build(), sql))
        .isEqualTo("1;3;3");
  }

  @Test
  void describesBothSpellingsBesideAParameter() {
    String sql = "SELECT $1 AS p, (SELECT a.t.id + t.id) AS n FROM a.t";

    assertThat(engine.describe(createContext(), sql).columns()).hasSize(2);
  }

  @Test
  void refusesAFieldOfAnInnerColumnBesideTheQualifiedTable() {
    warehouse.createTable("a.u", "t JSON");
    warehouse.insert("a.u", row("{\"id\": 44}"));

    assertThat(query("SELECT (SELECT t.id::INTEGER FROM a.u) FROM a.t")).isEqualTo("44;44;44");
    for (String field :
        new String[] {"t.id::INTEGER FROM a.u", "t.id.abs() FROM (SELECT {id: 44} AS t)"}) {
      String sql = "SELECT (SELECT %s), (SELECT a.t.id) FROM a.t".formatted(field);
      assertThat(assertFails(ErrorCode.INVALID_SQL, () -> query(sql)))
          .hasMessageContaining("the name t is ambiguous");
    }
  }

  @Test
  void hidesTheReservedAliasInTheNameOfAMethodCall() {
    String subquery = "SELECT t.id.abs() FROM a.t WHERE 2 = (SELECT a.t.id)";

    assertThat(query("SELECT \"t.id.abs()\" FROM (%s)".formatted(subquery))).isEqualTo("2");
  }

  @Test
  void hidesTheReservedAliasInErrors() {
    assertThat(
            assertFails(ErrorCode.INVALID_SQL, () -> query("SELECT (SELECT a.t.missing) FROM a.t")))
        .hasMessageContainingAll("\"t\"", "missing");
  }

  @Test
  void acceptsBothSpellingsInASubqueryOnAList() {
    String sql = "SELECT id FROM t WHERE EXISTS (FROM unnest([2]) u(x) WHERE x = a.t.id)";

    assertThat(query(createContext().toBuilder().setDefaultDataset("a").build(), sql))
        .isEqualTo("2");
  }

  @Test
  void prefersAnInnerRowToAnOuterColumn() {
    assertThat(
            query(
                "SELECT t, (SELECT t::VARCHAR FROM b.t WHERE b.t.id = a.t.id)"
                    + " FROM a.t, (SELECT 7 AS t) WHERE id = 3"))
        .isEqualTo("7,{'id': 3, 'parent': 9}");
  }
}
