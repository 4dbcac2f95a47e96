package dev.lockstep.query.engine;

import static dev.lockstep.query.engine.TestWarehouse.row;
import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.common.LockstepException;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Joins that plain DuckDB answers. */
final class ValidJoinTest extends EngineTestBase {
  private static final String JOURNAL_FILE = "journal/bugs/errors-differ-from-duckdb.md";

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

  @Test
  @ExpectedToFail(value = JOURNAL_FILE, withExceptions = LockstepException.class)
  void castsOnlyTheKeysOfTheFilteredTable() {
    assertThat(
            query(
                "SELECT count(*) FROM f.numbers a JOIN f.codes b ON a.code = b.code"
                    + " WHERE a.code::INTEGER = 1"))
        .isEqualTo("1");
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
