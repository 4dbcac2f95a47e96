package dev.lockstep.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import java.sql.SQLException;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Aliases that collide with columns and tables. The expected rows are those of PostgreSQL 15. */
class NameResolutionTest extends EndpointTestBase {
  @BeforeEach
  void createTable() throws SQLException {
    execute("CREATE TABLE t (n int, k int); INSERT INTO t VALUES (9, 1), (10, 2), (25, 3)");
  }

  @ParameterizedTest
  @CsvSource(
      delimiterString = " ==> ",
      quoteCharacter = '`',
      textBlock =
          """
          SELECT n / 20 AS "N", count(*) FROM t GROUP BY "N" ORDER BY "N" ==> 0|2 1|1
          SELECT n / 20 AS "N", count(*) FROM t GROUP BY ROLLUP (("N", k / 9)) ORDER BY 1 ==> 0|2 1|1 null|3
          SELECT n::text AS "N" FROM t ORDER BY n ==> 9 10 25
          SELECT n::text AS "N", n FROM t ORDER BY ("N") ==> 10|10 25|25 9|9
          SELECT n, -n AS "N" FROM t UNION SELECT 1, -1 ORDER BY "N" LIMIT 1 ==> 25|-25
          SELECT DISTINCT ON (n) n / 20 AS "N" FROM t ORDER BY n ==> 0 0 1
          SELECT n::text AS n FROM t ORDER BY n::int ==> 9 10 25
          SELECT n::text AS n FROM t ORDER BY +n ==> 9 10 25
          SELECT n::text AS n FROM t ORDER BY n ==> 10 25 9
          SELECT count(*) FROM (SELECT DISTINCT ON (n::int) n / 20 AS n FROM t) s ==> 3
          SELECT n / 5 AS n FROM t GROUP BY n / 5 HAVING n / 5 >= 2 ORDER BY 1 ==> 2 5
          SELECT n / 4.0 AS n FROM t GROUP BY 1 HAVING n / 4.0 > 3 ==> 6.25
          SELECT n / 5, sum(n) AS "N" FROM t GROUP BY 1 HAVING n / 5 = 2 AND sum(n) > 0 ==> 2|10
          SELECT n / 5 AS n FROM t FULL JOIN (SELECT 40 n) u USING (n) GROUP BY 1 HAVING n / 5 > 5 ==> 8
          SELECT k / 2, sum(n) AS n FROM t GROUP BY 1 HAVING sum(n) > 0 ORDER BY n DESC ==> 1|35 0|9
          WITH "T" AS (SELECT * FROM t LIMIT 1) SELECT count(*), (SELECT count(*) FROM "T") FROM t ==> 3|1
          """)
  void resolvesNamesAsPostgresDoes(String sql, String expectedRows) throws SQLException {
    assertThat(String.join(" ", query(sql))).isEqualTo(expectedRows);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT k FROM t \"T\" WHERE EXISTS (SELECT 1 FROM t WHERE t.k = \"T\".k + 1)",
        "SELECT (SELECT n FROM (SELECT 1 AS \"N\") s) FROM t"
      })
  void refusesANameThatAnInnerOneHidesByLetterCase(String sql) {
    assertSqlState("42702", () -> query(sql));
  }

  @Test
  void sortsAParenthesizedQueryByItsInputColumn() throws SQLException {
    assertThat(query("(SELECT -n AS n FROM t) ORDER BY n::int"))
        .containsExactly("-9", "-10", "-25");
  }
}
