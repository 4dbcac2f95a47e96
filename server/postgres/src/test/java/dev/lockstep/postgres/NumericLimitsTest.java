package dev.lockstep.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import java.math.BigDecimal;
import java.sql.SQLException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Numbers that need more digits than a DECIMAL or a numeric key has. */
class NumericLimitsTest extends EndpointTestBase {
  @Test
  void keepsTheDecimalsOfAValueBesideAWideDecimalOverHttp() {
    assertThat(queryInEngine("SELECT coalesce(NULL::DECIMAL(38,2), 0.001) > 0"))
        .containsExactly("true");
  }

  @Test
  void distinguishesNumbersThatDifferAfterThe64thDecimal() throws SQLException {
    String prefix = "0." + "1".repeat(70);

    assertThat(query("SELECT ? < ?", new BigDecimal(prefix + "1"), new BigDecimal(prefix + "2")))
        .containsExactly("t");
    assertThat(query("SELECT %1$s1 = %1$s2, %1$s1 = %1$s10, %1$s1 >= %1$s2".formatted(prefix)))
        .containsExactly("f|t|f");
    assertThat(
            query(
                "SELECT n / 3.0 + 1e-70 > n / 3.0, n / 2.0 = 2 * n / 4.00, n / 2.0 <= n / 3.0 FROM (VALUES (1), (NULL)) v(n)"))
        .containsExactlyInAnyOrder("t|t|f", "null|null|null");
  }

  @Test
  void joinsAsOfAQuotient() throws SQLException {
    assertThat(
            query(
                """
                WITH t(price, qty) AS (VALUES (1.00, 3), (4.00, 3), (5.00, 2))
                SELECT a.price, b.price FROM t a ASOF JOIN t b ON a.price / a.qty > b.price / b.qty"""))
        .containsExactlyInAnyOrder("4.00|1.00", "5.00|4.00");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT m / 3.0 + 2e-70 > n / 3.0 + 1e-70 FROM (VALUES (1, 1)) v(m, n)",
        "SELECT count(DISTINCT x) FROM (VALUES (%1$s1111), (%1$s1112)) v(x)",
        "SELECT count(DISTINCT x) FROM (VALUES (%1$s1111), (%1$s)) v(x)",
        "SELECT %1$s12 BETWEEN %1$s13 AND 1"
      })
  void refusesToCompareConstantsByTheirFirst64Decimals(String sql) {
    assertSqlState("0A000", () -> execute(sql.formatted("0." + "1".repeat(64))));
  }

  @Test
  void groupsLongConstantsThatDifferEarlier() throws SQLException {
    assertThat(
            query(
                "SELECT count(DISTINCT x) FROM (VALUES (0.1%1$s), (0.1%1$s), (0.2%1$s)) v(x)"
                    .formatted("1".repeat(70))))
        .containsExactly("2");
    assertSqlState("22003", () -> execute("SELECT 1e-50, 1e999999999"));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT count(DISTINCT x::numeric) FROM (VALUES ('%1$s1'), ('%1$s2')) v(x)",
        "SELECT (x::jsonb ->> 0)::numeric + 1 FROM (VALUES ('[%1$s]')) v(x)",
        "SELECT CAST('1e-300'::float8 AS numeric) + 7"
      })
  void refusesToRoundAConvertedTextOrFloatTo64Decimals(String sql) {
    assertSqlState("0A000", () -> execute(sql.formatted("0." + "1".repeat(70))));
  }

  @Test
  void usesALongTextWhereNoDecimalIsLost() throws SQLException {
    assertThat(
            query(
                "SELECT x::numeric > 7, x::numeric IN (7, 8), round(x::numeric, 1), y::numeric FROM (VALUES ('7.%1$s1', '2.5%1$s')) v(x, y)"
                    .formatted("0".repeat(70))))
        .containsExactly("t|f|7.0|2.5");
  }

  @Test
  void sumsProductsOfConvertedFloats() throws SQLException {
    assertThat(
            query(
                "SELECT round(sum(x::numeric * x::numeric), 4) FROM (VALUES (1.23456789012345e-19::float8), (0.5)) v(x)"))
        .containsExactly("0.2500");
  }

  @Test
  void multipliesFourQuotientsOfTexts() throws SQLException {
    assertThat(
            query(
                "SELECT round(p, 6) FROM (SELECT %1$s * %1$s * %1$s * %1$s AS p FROM (VALUES ('1')) v(x)) s"
                    .formatted("(x::numeric / 3)")))
        .containsExactly("0.012346");
  }

  @Test
  @ExpectedToFail(
      value = "journal/bugs/numeric-key-has-64-decimals.md",
      withExceptions = AssertionError.class)
  void ordersProductsThatDifferAfterThe64thDecimal() throws SQLException {
    assertThat(
            query("SELECT 1+m/3.0*1e-35*1e-35*2 > 1+n/3.0*1e-35*1e-35 FROM (VALUES (1,1)) v(m,n)"))
        .containsExactly("t");
  }

  @Test
  void roundsBeyondTheFirstDigitOfTheType() throws SQLException {
    assertThat(
            query(
                "SELECT round(v, -3), trunc(v, -2147483648) * 12 FROM (VALUES (999.9), (NULL)) t(v)"))
        .containsExactlyInAnyOrder("1000|0", "null|null");
  }

  @Test
  void storesAQuotientInANewTable() throws SQLException {
    execute("CREATE TABLE halves AS SELECT avg(n) AS q FROM (VALUES (0), (1)) v(n)");
    execute("CREATE TABLE rates AS SELECT n / 3000000.0 AS q FROM (VALUES (1)) v(n)");

    assertThat(query("SELECT q = 0.5 FROM halves")).containsExactly("t");
    assertThat(query("SELECT q = 0.000000333333333333333333 FROM rates")).containsExactly("t");
  }

  @ParameterizedTest
  @ValueSource(strings = {"(n / 7.0) * (n / 3.0)", "1e13 / n", "-1e13 / n"})
  void refusesANewTableThatWouldChangeAQuotient(String value) {
    assertSqlState(
        "0A000", () -> execute("CREATE TABLE t AS SELECT " + value + " FROM (VALUES (1)) v(n)"));
    assertSqlState("42P01", () -> execute("TABLE t"));
  }

  @Test
  void dividesAQuotientAfterDistinct() throws SQLException {
    execute("CREATE TABLE t AS SELECT 1 AS n");

    assertThat(query("SELECT q / 7 FROM (SELECT DISTINCT n / 1.0 AS q FROM t) s"))
        .containsExactly("0.14285714285714285714");
  }

  @Test
  void keepsOneOfTwoEqualQuotientsWithDifferentScales() throws SQLException {
    assertThat(
            query(
                "SELECT q / 2 FROM (SELECT DISTINCT a / b::numeric AS q FROM (VALUES (2, 1), (18000, 9000)) v(a, b)) s"))
        .containsExactly("1");
  }
}
