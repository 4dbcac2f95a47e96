package dev.lockstep.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import java.sql.SQLException;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** {@code regclass} and {@code regtype}. The expected rows are those of PostgreSQL 15. */
class OidAliasTest extends EndpointTestBase {
  private static final String WITH_TYPES =
      "WITH v (t) AS (SELECT 'int8'::regtype UNION ALL SELECT 'bool'::regtype) ";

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
  void refusesTheCastOfAMissingName() {
    assertMissingNameIsRefused("regclass", "42P01");
    assertMissingNameIsRefused("regtype", "42704");
    assertMissingNameIsRefused("regnamespace", "3F000");
  }

  private void assertMissingNameIsRefused(String type, String expectedState) {
    assertSqlState(expectedState, () -> query("SELECT 'missing'::" + type));
    assertSqlState(expectedState, () -> query("FROM pg_class WHERE oid = 'missing'::" + type));
    assertSqlState(
        expectedState, () -> query("SELECT t::" + type + " FROM (VALUES ('missing')) v (t)"));
  }

  @Test
  void comparesTheOrderOfOids() throws SQLException {
    assertThat(query("SELECT 'bool'::regtype < 'int8'::regtype")).containsExactly("t");
  }

  @Test
  void findsASystemViewAndAnIndex() throws SQLException {
    execute("CREATE TABLE t (id int PRIMARY KEY)");

    assertThat(
            query(
                "SELECT to_regclass('pg_tables'), to_regclass('t_pkey'), to_regclass('orders_pkey')"))
        .containsExactly("pg_tables|t_pkey|null");
    assertThat(query("SELECT indexrelid::regclass FROM pg_index WHERE indrelid = 't'::regclass"))
        .containsExactly("t_pkey");
  }

  @Test
  void labelsACastToOid() throws SQLException {
    assertThat(query("SELECT oid FROM (SELECT 'int'::regtype::oid) s")).containsExactly("23");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT t FROM v ORDER BY 1 LIMIT 1",
        "SELECT DISTINCT t FROM v ORDER BY t LIMIT 1",
        "SELECT * FROM v ORDER BY v.t LIMIT 1",
        "SELECT t FROM v GROUP BY 1 ORDER BY 1 LIMIT 1",
        "SELECT oid::regtype FROM pg_type ORDER BY oid LIMIT 1",
        "SELECT min(t) FROM v",
        "SELECT least('int8'::regtype, 'bool')",
        "SELECT t FROM v WHERE t < 'int8'",
        "SELECT (array_agg(t ORDER BY t))[1] FROM v",
        "SELECT first_value(t) OVER (ORDER BY t) FROM v LIMIT 1"
      })
  void ordersByOid(String sql) throws SQLException {
    assertThat(query(WITH_TYPES + sql)).containsExactly("boolean");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "TABLE v UNION ALL TABLE v ORDER BY 1",
        "SELECT array_agg(DISTINCT t) FROM v",
        "SELECT t FROM v ORDER BY ARRAY[t]",
        "SELECT t FROM v WHERE t <= ALL (TABLE v)",
        "SELECT CASE WHEN true THEN 16::oid ELSE t END FROM v",
        "SELECT CASE WHEN true THEN t ELSE 16::oid END FROM v",
        "SELECT to_regtype('orders')"
      })
  void refusesWhatANameCannotAnswer(String sql) {
    assertSqlState("0A000", () -> query(WITH_TYPES + sql));
  }
}
