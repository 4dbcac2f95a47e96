package dev.lockstep.query.engine;

import static dev.lockstep.query.engine.TestWarehouse.row;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Joins that plain DuckDB answers. */
final class ValidJoinTest extends EngineTestBase {
  @BeforeEach
  void createTables() {
    warehouse.createTable("f.numbers", "code VARCHAR");
    warehouse.createTable("f.codes", "code VARCHAR, n INTEGER");
    warehouse.createTable("f.documents", "id INTEGER, doc JSON");
    warehouse.insert("f.numbers", row("1"));
    warehouse.insert("f.codes", row("1", 1), row("b", 1));
    warehouse.insert("f.documents", row(1, "{}"));
    warehouse.createView("f.first", "SELECT COLUMNS(*) FROM f.documents ORDER BY id LIMIT 12");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "JOIN f.codes b ON a.code = b.code WHERE a.code::INTEGER = 1",
        "LEFT JOIN f.codes b ON a.code = b.code WHERE a.code::INTEGER BETWEEN 1 AND 2",
        "JOIN f.codes b ON a.code = b.code AND 0 < trim(a.code)::INTEGER",
        "JOIN f.codes b USING (code) WHERE a.code::INTEGER = 1",
        ", f.codes b WHERE a.code = b.code AND a.code::INTEGER = 1"
      })
  void castsOnlyTheKeysOfTheFilteredTable(String join) {
    assertThat(query("SELECT count(*) FROM f.numbers a " + join)).isEqualTo("1");
  }

  @Test
  void joinsOnACorrelatedSubqueryBesideAJsonColumn() {
    assertThat(
            query(
                "SELECT count(*) FROM f.documents d RIGHT JOIN f.codes c ON (1 <> 7 AND d.id = c.n)"
                    + " OR (1 = 4 AND d.id >= ALL (SELECT id FROM f.first v WHERE v.id = c.n))"))
        .isEqualTo("2");
  }
}
