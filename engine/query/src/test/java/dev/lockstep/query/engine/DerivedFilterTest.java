package dev.lockstep.query.engine;

import static dev.lockstep.query.engine.TestWarehouse.row;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** See journal/bugs/threshold-below-window.md. */
final class DerivedFilterTest extends EngineTestBase {
  /** Each has the columns k, v and w. */
  private static final List<String> SOURCES =
      List.of(
          "SELECT id AS k, amount AS v, kind AS w FROM f.orders",
          "SELECT id AS k, count(*) OVER () AS v, amount AS w FROM f.orders",
          "SELECT id AS k, sum(amount) OVER (ORDER BY id) AS v, lag(amount) OVER (ORDER BY id) AS w FROM f.orders",
          "SELECT amount AS k, rank() OVER (PARTITION BY kind ORDER BY id) AS v, id AS w FROM f.orders",
          "SELECT max(id) AS k, count(*) AS v, sum(amount) AS w FROM f.orders",
          "SELECT min(weight) AS k, count(*) AS v, max(id) AS w FROM f.orders WHERE kind > 0",
          "SELECT kind AS k, max(id) AS v, sum(count(*)) OVER () AS w FROM f.orders GROUP BY kind",
          "SELECT kind AS k, count(*) AS v, max(amount) AS w FROM f.orders GROUP BY ROLLUP (kind)",
          "SELECT id AS k, (SELECT count(*) FROM f.orders) AS v, (SELECT max(id) FROM f.kinds) AS w FROM f.orders",
          "SELECT DISTINCT ON (kind) id AS k, kind AS v, amount AS w FROM f.orders ORDER BY kind, id",
          "SELECT id AS k, amount AS v, count(*) OVER (PARTITION BY kind) AS w FROM f.orders"
              + " QUALIFY row_number() OVER (PARTITION BY kind ORDER BY id DESC) <= 3");

  private static final List<String> WRAPPERS =
      List.of(
          "%s",
          "SELECT k, v, w FROM (%s) WHERE k > 3",
          "SELECT k, sum(v) OVER () AS v, w FROM (%s)",
          "SELECT max(k) AS k, count(v) AS v, min(w) AS w FROM (%s)",
          "SELECT k, v, w FROM (%s) s ANTI JOIN f.kinds ON s.k = kinds.id",
          "SELECT k, v, kinds.id AS w FROM (%s) s LEFT JOIN f.kinds ON s.k = kinds.id",
          "SELECT k, v, w FROM (%s) s, (FROM f.kinds ORDER BY id LIMIT 2)",
          "FROM (%s) UNION ALL SELECT id, count(*) OVER (), 0 FROM f.kinds");

  @BeforeEach
  void createTables() {
    warehouse.createTable("f.orders", "id BIGINT, kind INTEGER, amount BIGINT, weight FLOAT");
    warehouse.createTable("f.kinds", "id INTEGER");
    for (int file = 0; file < 4; file++) {
      warehouse.insert(
          "f.orders",
          IntStream.rangeClosed(25 * file + 1, 25 * file + 25)
              .mapToObj(id -> row((long) id, id % 7 == 0 ? null : id % 5, id * 37L % 41, id / 4f))
              .toArray(Object[][]::new));
    }
    warehouse.insert("f.kinds", row(1), row(2), row(4), row(99));
  }

  @Test
  void computesWindowsAndAggregatesOverAllRowsBelowALimit() {
    assertThat(query("SELECT id, count(*) OVER (), [1][1] FROM f.orders ORDER BY id DESC LIMIT 2"))
        .isEqualTo("100,100,1;99,100,1");
    assertThat(query("SELECT max(weight), count(*), [1][1] FROM f.orders ORDER BY 1 LIMIT 7"))
        .isEqualTo("25.0,100,1");
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2})
  void changesNoColumnByAnUnsupportedColumnOrByDerivedFilters(long seed) {
    DuckDbQueryEngine unfiltered = openEngine(config -> config.setExecutorMemoryBytes(0));
    Random random = new Random(seed);
    for (int round = 0; round < 80; round++) {
      String source = chooseElement(SOURCES, random);
      for (int depth = random.nextInt(3); depth > 0; depth--) {
        source = chooseElement(WRAPPERS, random).formatted(source);
      }
      String clauses =
          " FROM (%s) ORDER BY %s %s, k, v, w LIMIT %d OFFSET %d"
              .formatted(
                  source,
                  chooseElement(List.of("k", "k", "v", "w"), random),
                  chooseElement(List.of("ASC", "DESC", "DESC NULLS FIRST"), random),
                  1 + random.nextInt(6),
                  random.nextInt(3) / 2);
      String extendedSql = "SELECT k, v, w, [k]" + clauses;
      QueryResultRows extended = readRows(engine, extendedSql);

      assertThat(extended.usesDuckDb()).as(extendedSql).isTrue();
      assertThat(extended.text())
          .as(extendedSql)
          .isEqualTo(readRows(engine, "SELECT k, v, w" + clauses).text())
          .isEqualTo(readRows(unfiltered, extendedSql).text());
    }
  }

  private record QueryResultRows(String text, boolean usesDuckDb) {}

  private QueryResultRows readRows(DuckDbQueryEngine target, String sql) {
    var result = target.execute(createContext(), sql, List.of());
    return new QueryResultRows(
        format(result.readAllRows().stream().map(row -> row.subList(0, 3)).toList()),
        result.getStats().fallbackReason() != null);
  }

  private static String chooseElement(List<String> elements, Random random) {
    return elements.get(random.nextInt(elements.size()));
  }
}
