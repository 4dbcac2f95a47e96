package dev.lockstep.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import java.sql.SQLException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A correlated subquery does not fail for a row that skips its branch. */
class UntakenBranchTest extends EndpointTestBase {
  private static final String FROM = " FROM (VALUES (0, 'x'), (2, '4')) v(n, code)";

  @ParameterizedTest
  @ValueSource(
      strings = {
        "CASE WHEN n <> 0 THEN (SELECT 8 / n) END",
        "CASE WHEN n = 0 THEN 0 ELSE round((SELECT avg(8) / n)) END",
        "CASE n WHEN 0 THEN 0 ELSE (ARRAY(SELECT 8 / n))[1] END",
        "CASE WHEN n = 0 THEN 0 WHEN EXISTS (SELECT 1 WHERE 8 / n > 0) THEN 4 END",
        "CASE WHEN n <> 0 THEN CASE WHEN 8 / n > 1 THEN (SELECT 8 / n) END END",
        "CASE WHEN code ~ '^[0-9]+$' THEN (SELECT code::int AS number) END",
        "CASE WHEN n <> 0 THEN concat((SELECT 8 / n), '') END",
        "CASE WHEN n <> 0 THEN to_char((SELECT 8 / n), 'FM9') END",
        "coalesce(nullif(n - 2, 0), (SELECT 8 / n))"
      })
  void skipsTheSubqueryOfABranchThatIsNotTaken(String value) throws SQLException {
    assertThat(query("SELECT max(" + value + ")" + FROM)).containsExactly("4");
  }

  @Test
  void failsInABranchThatIsTaken() {
    assertSqlState("22012", () -> execute("SELECT CASE WHEN n = 0 THEN (SELECT 8 / n) END" + FROM));
  }

  @Test
  void computesTheArgumentOfAnAggregateOrWindowForAllRows() throws SQLException {
    assertThat(
            query(
                "SELECT CASE WHEN n IS NULL THEN sum((SELECT n / 1)) END"
                    + FROM
                    + " GROUP BY ROLLUP (n)"))
        .containsExactlyInAnyOrder("2", "null", "null");
    assertThat(
            query("SELECT CASE WHEN n = 0 THEN lead((SELECT n / 1)) OVER (ORDER BY n) END" + FROM))
        .containsExactlyInAnyOrder("2", "null");
  }

  @Test
  void acceptsAConditionThatIsAGroupKey() throws SQLException {
    assertThat(
            query(
                "SELECT CASE WHEN code = '4' THEN (SELECT n / 1) END"
                    + FROM
                    + " GROUP BY n, code = '4'"))
        .containsExactlyInAnyOrder("2", "null");
  }

  @Test
  void acceptsAConditionThatIsAKeyOfGroupingSets() throws SQLException {
    assertThat(
            query(
                "SELECT CASE WHEN n > 0 THEN (SELECT coalesce(n, 7) / 1) END"
                    + FROM
                    + " GROUP BY GROUPING SETS ((n), (n > 0))"))
        .containsExactlyInAnyOrder("7", "null", "null", "null");
  }

  @Test
  void acceptsAnOutputWithTheNameOfAGroupedColumn() throws SQLException {
    assertThat(
            query(
                "SELECT n::text, CASE WHEN n > 0 THEN (SELECT 8 / v.n) END"
                    + FROM
                    + " GROUP BY ROLLUP (n)"))
        .containsExactlyInAnyOrder("0|null", "2|4", "null|null");
  }

  @Test
  void skipsASubqueryBeforeTheGrouping() throws SQLException {
    String value = "CASE WHEN code = '4' THEN (SELECT 8 / n) END";

    assertThat(query("SELECT sum(" + value + ")" + FROM + " GROUP BY code"))
        .containsExactlyInAnyOrder("4", "null");
    assertThat(query("SELECT code" + FROM + " WHERE " + value + " > 0 GROUP BY code"))
        .containsExactly("4");
  }

  @Test
  @ExpectedToFail(
      value = "journal/bugs/untaken-subquery-raises-error.md",
      withExceptions = SQLException.class)
  void skipsASubqueryWithinALessCommonFunction() throws SQLException {
    assertThat(query("SELECT max(CASE WHEN n <> 0 THEN gcd((SELECT 8 / n), 4) END)" + FROM))
        .containsExactly("4");
  }

  @Test
  @ExpectedToFail(
      value = "journal/bugs/untaken-subquery-raises-error.md",
      withExceptions = SQLException.class)
  void skipsASubqueryAfterAConditionOnAnAggregate() throws SQLException {
    assertThat(query("SELECT CASE WHEN max(n) <> 0 THEN (SELECT 8 / n) END" + FROM + " GROUP BY n"))
        .containsExactlyInAnyOrder("4", "null");
  }
}
