package dev.lockstep.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import java.sql.SQLException;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** {@code CASCADE} and {@code RESTRICT} in {@code DROP TABLE} and {@code DROP VIEW}. */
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
  @ValueSource(strings = {"CASCADE", "RESTRICT"})
  void refusesARelationThatAViewNames(String behavior) throws SQLException {
    assertSqlState("0A000", () -> execute("DROP TABLE scratch, orders " + behavior));

    assertThat(query("SELECT totals, (SELECT count(*) FROM scratch) FROM totals"))
        .containsExactly("0|0");
  }
}
