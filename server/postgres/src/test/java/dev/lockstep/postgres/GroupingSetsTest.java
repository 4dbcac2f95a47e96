package dev.lockstep.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import java.sql.SQLException;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** With several grouping sets, an expression reads the key that PostgreSQL reads. */
class GroupingSetsTest extends EndpointTestBase {
  @BeforeEach
  void createTable() throws SQLException {
    execute("CREATE TABLE sales (ts timestamptz, price numeric(12,2), code text)");
    execute("INSERT INTO sales VALUES ('2026-03-01 10:00Z', 10, 'a')");
    execute("SET TimeZone = 'America/New_York'");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT sales.price / 2 FROM sales GROUP BY GROUPING SETS ((price), (price::text))",
        "SELECT ts::date FROM sales GROUP BY GROUPING SETS ((ts), (ts::timestamp))",
        "SELECT code, code::varchar FROM sales GROUP BY ROLLUP (1, 2)",
        "SELECT 1 FROM sales GROUP BY ROLLUP (price, price::text) HAVING price / 2 > 1",
        "SELECT price::text FROM sales GROUP BY ROLLUP (price, price::text) ORDER BY price / 2",
        "SELECT 1 FROM sales GROUP BY ROLLUP (ts::date, ts) HAVING (SELECT ts::date) IS NULL"
      })
  void refusesAnExpressionWhoseTranslationHasAnotherKey(String sql) {
    assertSqlState("0A000", () -> execute(sql));
  }

  @Test
  void acceptsAKeyThatIsComputedFromAnother() throws SQLException {
    assertThat(
            query(
                """
                SELECT coalesce(CAST(ts AS date)::text, 'all'), max(ts::date), grouping(ts)
                FROM sales GROUP BY ROLLUP (ts::date, ts) ORDER BY 1, 3"""))
        .containsExactly("2026-03-01|2026-03-01|0", "2026-03-01|2026-03-01|1", "all|2026-03-01|1");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"(1), (code, price)", "(code), (name, price)", "(code), (sales.code, ts)"})
  void treatsAllSpellingsOfAKeyAsOne(String sets) throws SQLException {
    assertThat(query("SELECT code AS name FROM sales GROUP BY GROUPING SETS (" + sets + ")"))
        .containsExactly("a", "a");
  }

  @Test
  void keepsTwoOutputsOfOneColumnApart() throws SQLException {
    assertThat(query("SELECT code a, code b FROM sales GROUP BY GROUPING SETS ((a), (b), (2))"))
        .containsExactlyInAnyOrder("a|null", "null|a", "null|a");
  }

  @Test
  void readsNoLiteralFromAConstantKey() throws SQLException {
    assertThat(
            query(
                "SELECT 1 AS source, count(*) + 1 FROM sales GROUP BY ROLLUP (1) HAVING count(*) = 1"))
        .containsExactlyInAnyOrder("1|2", "null|2");
    assertThat(
            query(
                "SELECT 'All' AS channel, coalesce(code, 'All') FROM sales GROUP BY ROLLUP (channel, code) ORDER BY channel, 2 DESC"))
        .containsExactly("All|a", "All|All", "null|All");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT code FROM sales s JOIN (SELECT 10 AS price) r USING (price) GROUP BY GROUPING SETS ((s.code, ts), (code))",
        "SELECT coalesce(s.code, code) FROM sales s GROUP BY GROUPING SETS ((coalesce(s.code, code), ts), (coalesce(code, s.code)))"
      })
  void ignoresTheQualifierOfAnUnambiguousColumn(String sql) throws SQLException {
    assertThat(query(sql)).containsExactly("a", "a");
  }

  @Test
  void treatsAColumnOfUsingAsItsLeftColumn() throws SQLException {
    assertThat(
            query(
                "SELECT code FROM sales s JOIN sales r USING (code) GROUP BY GROUPING SETS ((s.code, s.ts), (code))"))
        .containsExactly("a", "a");
  }

  @ParameterizedTest
  @CsvSource({
    "INNER, r, null",
    "LEFT, s, 10.00",
    "RIGHT, r, 10.00",
    "RIGHT, s, null",
    "FULL, s, null"
  })
  void matchesAColumnOfUsingWithTheSideOfItsJoin(String kind, String side, String expectedPrice)
      throws SQLException {
    assertThat(
            query(
                "SELECT price FROM sales s %s JOIN sales r USING (price) GROUP BY GROUPING SETS ((%s.price, s.ts), (price))"
                    .formatted(kind, side)))
        .containsExactlyInAnyOrder("10.00", expectedPrice);
  }

  @ParameterizedTest
  @ValueSource(strings = {"(r.price), (price)", "(r.price), (s.price)"})
  void refusesAConvertedColumnOfUsingBesideItsSide(String sets) throws SQLException {
    String sql =
        "SELECT price FROM (SELECT 10 AS price) s JOIN sales r USING (price) GROUP BY GROUPING SETS (%s)";

    assertSqlState("0A000", () -> execute(sql.formatted(sets)));
    assertThat(query(sql.formatted("(price), ()"))).hasSize(2);
  }

  @Test
  void refusesAColumnOfUsingWhoseSidesDifferInLength() throws SQLException {
    execute("CREATE TABLE codes (code varchar(9))");

    assertSqlState(
        "0A000",
        () ->
            execute(
                "SELECT code FROM codes c JOIN sales USING (code) GROUP BY GROUPING SETS ((c.code), (code))"));
  }

  @Test
  void acceptsAnotherSpellingOfACast() throws SQLException {
    assertThat(
            query(
                "SELECT price::integer, date(ts) FROM sales GROUP BY ROLLUP ((price::int, price, ts::date, ts))"))
        .containsExactlyInAnyOrder("10|2026-03-01", "null|null");
  }

  @Test
  void acceptsADerivedKeyInAnIndependentSubquery() throws SQLException {
    assertThat(
            query(
                "SELECT count(*) FROM sales GROUP BY ROLLUP (ts::date, ts) HAVING EXISTS (SELECT ts::date FROM sales)"))
        .containsExactly("1", "1", "1");
  }
}
