package dev.lockstep.query.engine;

import static dev.lockstep.query.engine.TestWarehouse.row;
import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.common.ErrorCode;
import dev.lockstep.query.QueryContext;
import java.math.BigDecimal;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class CatalogQueriesTest extends EngineTestBase {
  @BeforeEach
  void createTableAndView() {
    warehouse.createTable("f.t", "k INTEGER, price DECIMAL(9,2)", "k");
    warehouse.insert("f.t", row(1, new BigDecimal("2.50")));
    warehouse.createView("f.v", "SELECT k AS id, price FROM t WHERE k > 0;");
  }

  @Test
  void answersFromTheVersionBeingRead() {
    QueryContext before = createContext();
    warehouse.addColumn("f.t", "note", "VARCHAR");
    warehouse.createTable("g.u", "a INTEGER");

    assertThat(query(before, "DESCRIBE f.t"))
        .isEqualTo("k,INTEGER,NO,PRI,null,null;price,DECIMAL(9,2),YES,null,null,null");
    assertThat(query("SHOW f.t")).contains("note,VARCHAR");
    assertThat(query("DESCRIBE f.v")).startsWith("id,INTEGER,YES");
    assertThat(query(before, "SHOW ALL TABLES")).isEqualTo("f,t,BASE TABLE;f,v,VIEW");
    assertThat(query("SHOW TABLES")).isEqualTo("t;u;v");
    assertThat(query(createContext().toBuilder().setDefaultDataset("G").build(), "SHOW TABLES"))
        .isEqualTo("u");
    assertThat(query("SHOW TABLES FROM f")).isEqualTo("t;v");
    assertThat(
            query(
                "SELECT table_name, ordinal_position, numeric_scale FROM information_schema.columns WHERE table_schema = 'f' AND column_name = 'price'"))
        .isEqualTo("t,2,2;v,2,2");
    assertThat(
            query(
                "SELECT column_name, constraint_type FROM information_schema.key_column_usage NATURAL JOIN information_schema.table_constraints"))
        .isEqualTo("k,PRIMARY KEY");
    assertThat(query("SELECT view_definition FROM information_schema.views"))
        .startsWith("SELECT k AS id");
    assertFails(ErrorCode.TABLE_NOT_FOUND, () -> query(before, "DESCRIBE g.u"));
    assertThat(warehouse.store.getRequestCount()).isZero();
  }

  @Test
  void resolvesTheNamesOfAViewInItsOwnDataset() {
    warehouse.createTable("g.t", "k INTEGER");
    QueryContext context = createContext().toBuilder().setDefaultDataset("g").build();

    assertThat(query(context, "WITH t AS (SELECT 9 AS k, 9 AS price) FROM f.v"))
        .isEqualTo("1,2.50");
    assertThat(query(context, "SELECT count(*) FROM t")).isEqualTo("0");
    assertFails(ErrorCode.TABLE_NOT_FOUND, () -> query("FROM t"));
  }

  @Test
  void refusesAViewWhoseColumnWasDropped() {
    warehouse.dropColumn("f.t", "price");
    assertFails(
        ErrorCode.INVALID_SQL, () -> query("SELECT v.price FROM (SELECT 7 AS price) other, f.v"));
  }

  @Test
  void refusesCyclicAndExplodingViews() {
    warehouse.createView("f.a", "FROM b");
    warehouse.createView("f.b", "FROM a");
    assertFails(ErrorCode.INVALID_SQL, () -> query("FROM f.a"));

    warehouse.createView("f.wide", "FROM t" + " UNION ALL FROM t".repeat(49));
    assertFails(
        ErrorCode.LIMIT_EXCEEDED, () -> query("FROM f.wide" + " UNION ALL FROM f.wide".repeat(49)));
  }
}
