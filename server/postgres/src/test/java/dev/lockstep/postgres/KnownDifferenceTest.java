package dev.lockstep.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import java.sql.SQLException;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Statements whose result is known to differ from PostgreSQL's, which each test asserts. */
class KnownDifferenceTest extends EndpointTestBase {
  @Test
  @ExpectedToFail(
      value = "journal/bug-postgres-quotient-last-digits.md",
      withExceptions = AssertionError.class)
  void keepsTheScaleOfADistinctQuotient() throws SQLException {
    assertThat(
            query("SELECT q / 3 FROM (SELECT DISTINCT n / 1.0 * 10 AS q FROM (VALUES (1)) v(n)) s"))
        .containsExactly("3.33333333333333333333");
  }

  @Test
  @ExpectedToFail(
      value = "journal/bug-regex-match-extent.md",
      withExceptions = AssertionError.class)
  void extractsTheLongestMatch() throws SQLException {
    assertThat(query("SELECT substring('34.7' FROM '\\d*(?:\\d\\.\\d)?')")).containsExactly("34.7");
  }

  @Test
  @ExpectedToFail(
      value = "journal/bug-regex-match-extent.md",
      withExceptions = AssertionError.class)
  void capturesOnlyTheLastRepetition() throws SQLException {
    assertThat(query("SELECT (regexp_match('xy', '(?:(x)|(y))+'))[1]")).containsExactly("null");
  }

  @Test
  @ExpectedToFail(
      value = "journal/bug-rare-silent-differences.md",
      withExceptions = AssertionError.class)
  void printsARegtypeAsItsName() throws SQLException {
    assertThat(query("SELECT 'int8'::regtype")).containsExactly("bigint");
  }

  @Test
  @ExpectedToFail(
      value = "journal/bug-rare-silent-differences.md",
      withExceptions = AssertionError.class)
  void readsTheArgumentOfNtileOnce() throws SQLException {
    assertThat(
            query(
                "SELECT max(tile) FROM (SELECT ntile(g) OVER (ORDER BY g) AS tile FROM generate_series(1, 4) g) t"))
        .containsExactly("1");
  }

  @Test
  @ExpectedToFail(
      value = "journal/bug-rare-silent-differences.md",
      withExceptions = AssertionError.class)
  void appliesExtraFloatDigits() throws SQLException {
    execute("SET extra_float_digits = 0");
    assertThat(query("SELECT 1.1::float8 + 2.2::float8")).containsExactly("3.3");
  }

  @Test
  @ExpectedToFail(
      value = "journal/bug-rare-silent-differences.md",
      withExceptions = AssertionError.class)
  void endsASeriesInTheRepeatedHour() throws SQLException {
    execute("SET TimeZone = 'Europe/Berlin'");
    assertThat(
            query(
                "SELECT count(*) FROM generate_series(timestamptz '2026-10-24 02:30', '2026-10-25 02:45+02', '1 day')"))
        .containsExactly("1");
  }

  @Test
  @ExpectedToFail(
      value = "journal/bug-postgres-quotient-last-digits.md",
      withExceptions = AssertionError.class)
  void keepsTheDigitsOfAProductInAView() throws SQLException {
    execute("CREATE VIEW products AS SELECT (1.0 / 7) * (1.0 / 3) AS product");
    assertThat(query("SELECT product = (1.0 / 7) * (1.0 / 3) FROM products")).containsExactly("t");
  }

  @Test
  @ExpectedToFail(
      value = "journal/bug-untaken-subquery-raises-error.md",
      withExceptions = SQLException.class)
  void skipsTheSubqueryOfABranchThatIsNotTaken() throws SQLException {
    assertThat(
            query(
                "SELECT max(CASE WHEN n <> 0 THEN (SELECT 8 / n) END) FROM (VALUES (0), (2)) v(n)"))
        .containsExactly("4");
  }

  @Test
  @ExpectedToFail(
      value = "journal/bug-undocumented-postgres-refusals.md",
      withExceptions = SQLException.class)
  void acceptsCascade() throws SQLException {
    execute("DROP TABLE IF EXISTS missing CASCADE");
    assertThat(query("SELECT 1")).containsExactly("1");
  }

  @Test
  @ExpectedToFail(
      value = "journal/bug-undocumented-postgres-refusals.md",
      withExceptions = SQLException.class)
  void comparesARowWithACorrelatedSubquery() throws SQLException {
    assertThat(
            query(
                "SELECT count(*) FROM generate_series(1, 2) g WHERE (g, 1) IN (SELECT h, 1 FROM generate_series(1, 3) h WHERE h = g)"))
        .containsExactly("2");
  }
}
