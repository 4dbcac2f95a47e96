package dev.lockstep.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import java.sql.SQLException;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Statements whose result is known to differ from PostgreSQL's, which each test asserts. */
class KnownDifferenceTest extends EndpointTestBase {
  @Test
  @ExpectedToFail(
      value = "journal/bugs/postgres-quotient-last-digits.md",
      withExceptions = AssertionError.class)
  void keepsTheScaleOfADistinctQuotient() throws SQLException {
    assertThat(
            query("SELECT q / 3 FROM (SELECT DISTINCT n / 1.0 * 10 AS q FROM (VALUES (1)) v(n)) s"))
        .containsExactly("3.33333333333333333333");
  }

  @Test
  @ExpectedToFail(
      value = "journal/bugs/system-relation-has-no-regclass.md",
      withExceptions = AssertionError.class)
  void findsTheRegclassOfASystemViewAndAnIndex() throws SQLException {
    execute("CREATE TABLE t (id int PRIMARY KEY)");
    assertThat(query("SELECT to_regclass('pg_tables'), to_regclass('t_pkey')"))
        .containsExactly("pg_tables|t_pkey");
  }

  @Test
  @ExpectedToFail(
      value = "journal/bugs/oid-alias-sorted-by-name.md",
      withExceptions = AssertionError.class)
  void sortsRegtypesByOid() throws SQLException {
    assertThat(query("SELECT 'int8'::regtype UNION ALL SELECT 'bool'::regtype ORDER BY 1"))
        .containsExactly("boolean", "bigint");
  }

  @Test
  @ExpectedToFail(
      value = "journal/bugs/postgres-quotient-last-digits.md",
      withExceptions = AssertionError.class)
  void keepsTheDigitsOfAProductInAView() throws SQLException {
    execute("CREATE VIEW products AS SELECT (1.0 / 7) * (1.0 / 3) AS product");
    assertThat(query("SELECT product = (1.0 / 7) * (1.0 / 3) FROM products")).containsExactly("t");
  }

  @Test
  @ExpectedToFail(
      value = "journal/bugs/untaken-subquery-raises-error.md",
      withExceptions = SQLException.class)
  void skipsTheSubqueryOfABranchThatIsNotTaken() throws SQLException {
    assertThat(
            query(
                "SELECT max(CASE WHEN n <> 0 THEN (SELECT 8 / n) END) FROM (VALUES (0), (2)) v(n)"))
        .containsExactly("4");
  }
}
