package dev.lockstep.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import java.sql.SQLException;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Statements whose result is known to differ from PostgreSQL's, which each test asserts. */
class KnownDifferenceTest extends EndpointTestBase {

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
