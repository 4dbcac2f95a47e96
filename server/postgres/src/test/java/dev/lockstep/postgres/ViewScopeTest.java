package dev.lockstep.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** A view gives the rows of its copy in any statement, whatever names that statement has. */
class ViewScopeTest extends EndpointTestBase {
  private static final String ROWS =
      "CREATE TABLE t AS SELECT * FROM (VALUES (1, 1), (1, 2), (2, 3), (2, 4), (3, 5)) v(k, n)";

  /** Each has the columns k, @a and @b. A quotient makes the PostgreSQL port expand the view. */
  private static final List<String> VIEWS =
      List.of(
          "SELECT k, n AS @a, row_number() OVER (PARTITION BY k ORDER BY n) AS @b FROM t QUALIFY @b = 1",
          "SELECT k, -n AS @a, n AS @b FROM t QUALIFY row_number() OVER (PARTITION BY k ORDER BY @a) = 1",
          "SELECT k, n % 2 AS @a, n AS @b FROM t QUALIFY row_number() OVER (PARTITION BY @a ORDER BY n) = 1",
          "SELECT k, n / 1.0 AS @a, rank() OVER (ORDER BY k) AS @b FROM t QUALIFY @b = 1",
          "WITH c AS (SELECT k, n AS @a, rank() OVER (ORDER BY k) AS @b FROM t QUALIFY @b = 3) SELECT * FROM c"
              + " UNION ALL SELECT 9, 9, 9",
          "SELECT k, n + 1 AS @a, @a * 2 AS @b FROM t WHERE @a > 3",
          "SELECT k, n % 2 AS @a, count(*) AS @b FROM t GROUP BY k, @a HAVING @b = 1",
          "SELECT k, -n AS @a, sum(@a) OVER (ORDER BY @a) AS @b FROM t ORDER BY @a LIMIT 3",
          "SELECT DISTINCT ON (@a) k, n % 2 AS @a, n AS @b FROM t ORDER BY @a, @b");

  private static final List<String> QUERIES =
      List.of(
          "SELECT count(*), sum(v.k) FROM other o, @v v",
          "SELECT count(*), sum(v.k) FROM other o LEFT JOIN @v v ON o.k = v.k",
          "SELECT count(*), sum(v.k) FROM @v u JOIN @v v USING (k)",
          "SELECT sum((SELECT count(*) FROM @v v WHERE v.k = o.k)) FROM other o",
          "SELECT count(*) FROM other WHERE k NOT IN (SELECT k FROM @v)",
          "WITH c AS (SELECT * FROM other) SELECT count(v.*), max(v.@b) FROM c, @v v WHERE v.k > 0",
          "WITH RECURSIVE r(@b) AS (SELECT 1 UNION ALL SELECT @b + 1 FROM r WHERE @b < 3)"
              + " SELECT count(*) FROM r, @v v",
          "SELECT count(*) FROM (SELECT 'text' AS @a, 'text' AS @b) o, @v v UNION ALL SELECT 0 ORDER BY 1");

  private static final List<String> CHANGES =
      List.of(
          "DELETE FROM target WHERE k NOT IN (SELECT k FROM @v)",
          "DELETE FROM target USING @v v WHERE target.k = v.k",
          "UPDATE target SET k = (SELECT count(*) FROM @v)",
          "UPDATE target SET k = 0 FROM (SELECT DISTINCT k FROM @v) v WHERE target.k = v.k",
          "INSERT INTO target SELECT o.* FROM other o, @v v");

  static LongStream listSeeds() {
    long firstSeed = Long.getLong("lockstep.firstSeed", 1);
    return LongStream.range(firstSeed, firstSeed + Long.getLong("lockstep.seedCount", 2));
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void givesTheRowsOfItsCopy(long seed) throws SQLException {
    Random random = new Random(seed);
    execute(ROWS);
    execute("CREATE TABLE other AS SELECT k, n AS x, n + 1 AS y, 2 AS z FROM t");
    for (String view : VIEWS) {
      List<String> aliases = new ArrayList<>(List.of("x", "y", "z"));
      Collections.shuffle(aliases, random);
      String definition = bindNames(view, aliases, "");
      executeOnPort(
          view.contains("/") || random.nextBoolean(), "CREATE VIEW base AS " + definition);
      executeOnPort(
          random.nextBoolean(),
          "CREATE VIEW nested AS SELECT b.* FROM (SELECT 7 AS x, 7 AS y, 7 AS z) o, base b");
      executeInEngine("CREATE OR REPLACE TABLE copied AS FROM base");
      for (String query : QUERIES) {
        String sql = bindNames(query, aliases, random.nextBoolean() ? "base" : "nested");
        List<String> expected = queryInEngine(bindNames(query, aliases, "copied"));
        assertThat(queryInEngine(sql)).as("%s; %s", definition, sql).isEqualTo(expected);
        assertThat(query(sql)).as("%s; %s", definition, sql).isEqualTo(expected);
      }
      for (String change : CHANGES) {
        boolean isTranslated = random.nextBoolean();
        assertThat(applyChange(isTranslated, bindNames(change, aliases, "base")))
            .as("%s; %s", definition, change)
            .isEqualTo(applyChange(isTranslated, bindNames(change, aliases, "copied")));
      }
      executeInEngine("DROP VIEW nested, base");
    }
  }

  @Test
  void hidesTheTargetFromTheSourceOfAChange() throws SQLException {
    execute(ROWS);
    execute("CREATE TABLE other AS SELECT 1 AS k, 2 AS rn");
    String source =
        "(SELECT k, n, row_number() OVER (PARTITION BY k ORDER BY n DESC) AS rn FROM t QUALIFY rn = 1) s";
    for (boolean isTranslated : List.of(false, true)) {
      assertThat(
              applyChange(
                  isTranslated,
                  "UPDATE target SET k = s.n FROM %s WHERE target.k = s.k".formatted(source)))
          .containsExactly("2|2");
      assertThat(
              applyChange(
                  isTranslated,
                  "DELETE FROM target USING %s WHERE target.k = s.k".formatted(source)))
          .isEmpty();
    }
  }

  @Test
  void refusesAPositionBesideTheSourceOfAChange() {
    executeInEngine("CREATE TABLE target AS SELECT 1 AS k, 2 AS n");
    executeInEngine("CREATE TABLE other AS SELECT 30 AS a");

    for (String sql :
        List.of(
            "UPDATE target SET n=#1 FROM other", "DELETE FROM target USING other WHERE 30=#1")) {
      assertThatThrownBy(() -> executeInEngine(sql)).hasMessageContaining("name the column");
    }
    executeInEngine("UPDATE target SET n = a + length('#') FROM other");
    assertThat(queryInEngine("FROM target")).containsExactly("1|31");
  }

  @Test
  void readsAViewWithQualifyInJava() throws SQLException {
    execute(ROWS);
    executeInEngine("CREATE VIEW latest AS " + bindNames(VIEWS.getFirst(), List.of("x", "y"), ""));

    assertThat(queryInEngine("EXPLAIN SELECT count(*) FROM latest a JOIN latest b USING (k)"))
        .anyMatch(line -> line.matches("executor.java.*"));
  }

  @Test
  void summarizesAViewWithQualify() throws SQLException {
    execute(ROWS);
    executeInEngine("CREATE VIEW latest AS " + bindNames(VIEWS.getFirst(), List.of("x", "y"), ""));
    executeInEngine("CREATE TABLE copied AS FROM latest");

    for (String sql : List.of("SUMMARIZE @v", "SUMMARIZE SELECT k FROM @v", "DESCRIBE FROM @v")) {
      assertThat(queryInEngine(sql.replace("@v", "latest")))
          .isNotEmpty()
          .isEqualTo(queryInEngine(sql.replace("@v", "copied")));
    }
  }

  private static String bindNames(String sql, List<String> aliases, String relation) {
    return sql.replace("@a", aliases.get(0)).replace("@b", aliases.get(1)).replace("@v", relation);
  }

  private List<String> applyChange(boolean isTranslated, String sql) throws SQLException {
    executeInEngine("CREATE OR REPLACE TABLE target CLONE other");
    executeOnPort(isTranslated, sql);
    return queryInEngine("FROM target ORDER BY ALL");
  }
}
