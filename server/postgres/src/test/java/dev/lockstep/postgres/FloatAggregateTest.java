package dev.lockstep.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import java.sql.SQLException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A correlated sum or average of doubles reports the overflow of only the groups that it reads. */
class FloatAggregateTest extends EndpointTestBase {
  @ParameterizedTest
  @ValueSource(strings = {"sum", "avg"})
  void failsOnlyForTheKeyWhoseAggregateOverflows(String function) throws SQLException {
    execute("CREATE TABLE amounts (k integer, x double precision)");
    execute("INSERT INTO amounts VALUES (1, 2.5), (2, 1e308), (2, 1e308)");
    // The text of a double makes the statement run in DuckDB.
    for (String cast : new String[] {"", "::text"}) {
      String sql =
          "SELECT (SELECT %s(x) FROM amounts p WHERE p.k = a.k)%s FROM amounts a WHERE "
              .formatted(function, cast);

      assertThat(query(sql + "a.x < 3")).containsExactly("2.5");
      assertSqlState("22003", () -> query(sql + "a.x > 3"));
    }
  }

  @Test
  @ExpectedToFail(
      value = "journal/bugs/checked-subquery-runs-for-each-row.md",
      withExceptions = SQLException.class)
  void ignoresANanThatNoOuterRowMatches() throws SQLException {
    execute(
        "CREATE TABLE reading AS SELECT i % 1000 AS g, CASE WHEN i = 500 THEN 'NaN'::float8 ELSE i::float8 END AS x FROM generate_series(1, 20000) i");
    execute("CREATE TABLE sensor AS SELECT g FROM generate_series(0, 999) g WHERE g <> 500");

    assertThat(
            query(
                "SELECT count(*) FROM sensor WHERE 1 < (SELECT stddev(x) FROM reading r WHERE r.g = sensor.g)"))
        .containsExactly("999");
  }
}
