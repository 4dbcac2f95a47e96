package dev.lockstep.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import java.sql.SQLException;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Dropping tables, views and columns on which a view may depend. */
class DropBehaviorTest extends EndpointTestBase {
  @BeforeEach
  void createRelations() throws SQLException {
    execute("CREATE TABLE orders (id int); CREATE TABLE scratch (id int)");
    execute("CREATE VIEW totals AS SELECT count(*) AS totals FROM orders");
  }

  @ParameterizedTest
  @ValueSource(strings = {"CASCADE", "RESTRICT"})
  void dropsRelationsThatNoOtherViewNames(String behavior) throws SQLException {
    execute("DROP VIEW totals " + behavior);
    execute("DROP TABLE IF EXISTS orders, missing, scratch " + behavior);

    assertThat(query("SELECT to_regclass('totals'), to_regclass('orders'), to_regclass('scratch')"))
        .containsExactly("null|null|null");
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "CASCADE", "RESTRICT"})
  void refusesARelationThatAViewNames(String behavior) throws SQLException {
    assertSqlState("2BP01", () -> execute("DROP TABLE scratch, orders " + behavior));

    assertThat(query("SELECT totals, (SELECT count(*) FROM scratch) FROM totals"))
        .containsExactly("0|0");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "DROP VIEW ids",
        "ALTER TABLE orders DROP id",
        "ALTER TABLE orders ALTER id TYPE bigint"
      })
  void refusesAChangeThatWouldBreakAView(String sql) throws SQLException {
    execute("ALTER TABLE orders ADD note text");
    execute("CREATE VIEW ids AS SELECT id FROM orders; CREATE VIEW top AS SELECT max(id) FROM ids");

    assertSqlState("2BP01", () -> execute(sql));
    execute("ALTER TABLE orders DROP note");
    assertThat(query("TABLE top")).containsExactly("null");
  }

  @Test
  void ignoresAnAliasAndTheViewsOfTheSameStatement() throws SQLException {
    execute("CREATE VIEW renamed AS SELECT totals AS scratch FROM totals");

    execute("DROP TABLE scratch");
    execute("DROP VIEW totals, renamed");

    assertThat(query("SELECT to_regclass('totals'), to_regclass('scratch')"))
        .containsExactly("null|null");
  }
}
