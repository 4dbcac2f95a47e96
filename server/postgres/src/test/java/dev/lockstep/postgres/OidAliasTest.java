package dev.lockstep.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import java.sql.SQLException;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** {@code regclass} and {@code regtype}. The expected rows are those of PostgreSQL 15. */
class OidAliasTest extends EndpointTestBase {
  @BeforeEach
  void createTable() throws SQLException {
    execute("CREATE TABLE orders (id int)");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT t FROM (SELECT 'orders'::regclass AS t) s",
        "SELECT to_regclass('orders') t",
        "SELECT to_regclass ('orders') LIMIT 1",
        "SELECT coalesce(to_regclass('missing'), to_regclass('orders'))",
        "SELECT format('%s', 'orders'::regclass)",
        "SELECT 'orders'::regclass UNION SELECT 'orders'::regclass::oid",
        "SELECT t::regclass FROM (VALUES ('orders')) v (t)"
      })
  void printsTheName(String sql) throws SQLException {
    assertThat(query(sql)).containsExactly("orders");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "attrelid = 'orders'::text::regclass",
        "attrelid::regclass = 'orders'::regclass",
        "attrelid IN (SELECT 'orders'::regclass)",
        "attrelid = (SELECT t FROM (SELECT 'orders'::regclass AS t) s)",
        "attrelid IN (SELECT t FROM unnest(ARRAY['orders'::regclass]) t)",
        "attrelid = ANY ('{orders}'::regclass[])"
      })
  void comparesTheOid(String condition) throws SQLException {
    assertThat(query("SELECT attname FROM pg_attribute WHERE " + condition)).containsExactly("id");
  }

  @Test
  void passesTheOidToACastAndACatalogFunction() throws SQLException {
    assertThat(query("SELECT t, t::int, format_type(t, NULL) FROM (SELECT 'int8'::regtype AS t) s"))
        .containsExactly("bigint|20|bigint");
  }

  @Test
  void keepsTheColumnNameOfTheOperand() throws SQLException {
    assertThat(query("SELECT oid FROM (SELECT oid::regtype FROM pg_type WHERE oid = 20) s"))
        .containsExactly("bigint");
  }

  @Test
  @ExpectedToFail(
      value = "journal/bugs/system-relation-has-no-regclass.md",
      withExceptions = AssertionError.class)
  void resolvesNamesAsPostgresqlDoes() throws SQLException {
    assertThat(
            query("SELECT 'int'::regtype, 'DECIMAL(10, 2)'::regtype, 'pg_catalog.int8[]'::regtype"))
        .containsExactly("integer|numeric|bigint[]");
    assertThat(query("SELECT 'float'::regtype, 'float(24)'::regtype, 'char'::regtype"))
        .containsExactly("double precision|real|character");
    assertThat(query("SELECT '\"char\"'::regtype")).containsExactly("\"char\"");
    assertThat(query("SELECT 'timestamp(3) with time zone'::regtype, '_int4'::regtype"))
        .containsExactly("timestamp with time zone|integer[]");
    assertThat(query("SELECT 'inet'::regtype::int, 869::regtype, to_regtype('hstore')"))
        .containsExactly("869|inet|null");
    assertThat(query("SELECT to_regclass('pg_type'), 'pg_catalog.pg_rewrite'::regclass::int"))
        .containsExactly("pg_type|2618");
  }

  @Test
  @ExpectedToFail(
      value = "journal/bugs/system-relation-has-no-regclass.md",
      withExceptions = AssertionError.class)
  void refusesTheCastOfAMissingName() {
    assertMissingNameIsRefused("regclass", "42P01");
    assertMissingNameIsRefused("regtype", "42704");
    assertMissingNameIsRefused("regnamespace", "3F000");
  }

  private void assertMissingNameIsRefused(String type, String expectedState) {
    assertSqlState(expectedState, () -> query("SELECT 'missing'::" + type));
    assertSqlState(expectedState, () -> query("FROM pg_class WHERE oid = 'missing'::" + type));
  }

  @Test
  void comparesTheOrderOfOids() throws SQLException {
    assertThat(query("SELECT 'bool'::regtype < 'int8'::regtype")).containsExactly("t");
  }
}
