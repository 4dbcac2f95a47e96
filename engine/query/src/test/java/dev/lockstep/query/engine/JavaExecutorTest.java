package dev.lockstep.query.engine;

import static dev.lockstep.query.engine.TestWarehouse.row;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertThrows;

import com.google.common.base.Splitter;
import com.google.common.collect.Lists;
import dev.lockstep.common.ErrorCode;
import dev.lockstep.common.Futures;
import dev.lockstep.common.TenantShare;
import dev.lockstep.query.AccessPolicy;
import dev.lockstep.query.QueryCancelledException;
import dev.lockstep.query.QueryConfig;
import dev.lockstep.query.QueryContext;
import dev.lockstep.query.QueryResult;
import dev.lockstep.sql.ResultColumn;
import java.time.Duration;
import java.time.LocalDateTime;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** What a cached plan must not outlive, and when a statement falls back to DuckDB. */
final class JavaExecutorTest extends EngineTestBase {
  @BeforeEach
  void createTable() {
    engine = openEngine(config -> config.setThreadCount(4));
    warehouse.createTable("f.t", "k INTEGER, v VARCHAR", "k");
    warehouse.insert("f.t", row(1, "a"), row(2, "b"), row(3, "3"));
  }

  private String queryInJava(String sql, Object... parameters) {
    QueryResult result = execute(sql, parameters);
    assertThat(result.getStats().fallbackReason()).as(sql).isNull();
    return format(result.readAllRows());
  }

  @Test
  void sharesOnePlanAmongValuesDatasetsAndThreads() {
    warehouse.createTable("g.t", "k INTEGER, v VARCHAR", "k");
    warehouse.insert("g.t", row(1, "x"), row(2, "y"));

    List<String> answers =
        Futures.mapConcurrently(
            IntStream.range(0, 16).boxed().toList(),
            i ->
                queryInJava(
                    "SELECT v FROM %s.t WHERE k = %d AND v <> lower('%d') -- %3$d"
                        .formatted(i % 4 < 2 ? "f" : "g", 1 + i % 2, i)),
            Futures.VIRTUAL_THREADS);

    assertThat(String.join("", answers)).isEqualTo("abxy".repeat(4));
    assertThat(engine.getMetrics().planCount()).isOne();
    assertThat(engine.getMetrics().javaStatementCount()).isEqualTo(16);
  }

  @Test
  void sharesOnePlanAmongListsOfAnyLength() {
    for (int length : List.of(1, 2, 3, 16, 17, 2_000)) {
      String sql =
          "SELECT v FROM f.t WHERE k IN (%s%d) AND v NOT IN (%s'3') AND k < 4"
              .formatted("3, ".repeat(length - 1), 1 + length % 2, "'z',".repeat(length % 3));
      assertThat(queryInJava(sql)).isEqualTo(length % 2 == 0 ? "a" : "b");
    }
    assertThat(engine.getMetrics().planCount()).isOne();
  }

  @Test
  void keepsTheTypesAndNamesOfListElements() {
    assertThat(
            queryInJava(
                "SELECT k FROM f.t WHERE k IN (7, 0.5, 3000000000, 1, 2.4, 3.0) ORDER BY k"))
        .isEqualTo("1;3");
    assertThat(
            queryInJava(
                "SELECT k IN (1, 2) AS b, count(*) FROM f.t GROUP BY k IN (1, 2) ORDER BY b"))
        .isEqualTo("false,1;true,2");
    assertFails(
        ErrorCode.INVALID_SQL,
        () -> query("SELECT k IN (1, 2) AS b, count(*) FROM f.t GROUP BY k IN (1, 3) ORDER BY b"));
    assertFails(ErrorCode.INVALID_SQL, () -> query("FROM f.t WHERE k IN ('1', 'x')"));
    try (QueryResult result = execute("SELECT k IN (1, 2) FROM f.t")) {
      assertThat(result.getColumns().getFirst().name()).isEqualTo("(k IN (1, 2))");
    }
  }

  @Test
  void readsRunsOfRowsThatEndNearBlockBoundaries() {
    warehouse.createTable("f.numbers", "n INTEGER");
    warehouse.insert(
        "f.numbers", IntStream.range(0, 300).mapToObj(TestWarehouse::row).toArray(Object[][]::new));
    for (int gapStart = 63; gapStart <= 65; gapStart++) {
      for (int gapEnd = 191; gapEnd <= 193; gapEnd++) {
        assertThat(
                queryInJava(
                    "SELECT sum(n) FROM f.numbers WHERE n < %d OR n >= %d"
                        .formatted(gapStart, gapEnd)))
            .isEqualTo(
                "%d", IntStream.range(0, 300).sum() - IntStream.range(gapStart, gapEnd).sum());
      }
    }
  }

  @Test
  void roundsAveragesLikeDuckDb() {
    List<String> statements = new ArrayList<>();
    for (String value :
        List.of(
            "(i * i % 997)::SMALLINT",
            "i * i * 12345678901",
            "((i * i % 997)::INTEGER * 0.001)::DECIMAL(4, 3)",
            "((i * i)::INTEGER * 0.01)::DECIMAL(15, 2)",
            "((i * i)::INTEGER * 0.000001)::DECIMAL(18, 6)")) {
      for (String template :
          List.of(
              "SELECT avg(x) FROM %s",
              "SELECT g, avg(x) FROM %s GROUP BY g ORDER BY g",
              "SELECT g, avg(x), count(x) FROM %s GROUP BY g ORDER BY g",
              "SELECT g, avg(x), avg(x) FILTER (g > 5), sum(x) FROM %s GROUP BY g ORDER BY g")) {
        statements.add(
            template.formatted("(SELECT i // 3 AS g, " + value + " AS x FROM f.numbers)"));
      }
    }
    warehouse.createTable("f.numbers", "i BIGINT");
    warehouse.insert(
        "f.numbers", LongStream.range(0, 20_000).mapToObj(i -> row(i)).toArray(Object[][]::new));
    List<String> answers = statements.stream().map(sql -> queryInJava(sql)).toList();

    engine = openEngine(config -> config.setExecutorMemoryBytes(0));
    for (int i = 0; i < statements.size(); i++) {
      String expected = format(execute(statements.get(i)).readAllRows());
      assertThat(Arrays.mismatch(answers.get(i).toCharArray(), expected.toCharArray()))
          .as("offset of the first difference in the result of %s", statements.get(i))
          .isEqualTo(-1);
    }
  }

  @Test
  void padsNoListThatNamesColumns() {
    for (String list : List.of("1, 2, 2, 2", "1, 2", "1, 2, 2")) {
      try (QueryResult result = execute("SELECT k IN (%s) FROM f.t".formatted(list))) {
        assertThat(result.getColumns().getFirst().name()).isEqualTo("(k IN (%s))", list);
      }
    }
    try (QueryResult result = execute("FROM f.t PIVOT (sum(k) FOR v IN ('a', 'b'))")) {
      assertThat(result.getColumns()).extracting("name").containsExactly("a", "b");
    }
  }

  @Test
  void keepsTableNamesThatTheStatementDependsOn() {
    warehouse.createTable("g.u", "k INTEGER, v VARCHAR", "k");
    warehouse.insert("g.u", row(7, "x"));
    Map.of("f.t", "3", "g.u", "7")
        .forEach(
            (table, expected) -> {
              for (String sql :
                  List.of(
                      "SELECT max(k) FROM #",
                      "SELECT max(#.k) AS m FROM #",
                      "SELECT max(b.k) FROM # a, # b",
                      "SELECT max(k) FROM # a WHERE 0 IS DISTINCT FROM a.k")) {
                assertThat(queryInJava(sql.replace("#", table))).isEqualTo(expected);
              }
              try (QueryResult result = execute("SELECT (SELECT max(k) FROM " + table + ")")) {
                assertThat(result.getColumns().getFirst().name()).contains(table);
              }
            });
    assertThat(engine.getMetrics().planCount()).isEqualTo(4 + 2);
  }

  @Test
  void keepsRepeatedTextsWithEqualHashCodesApart() {
    for (int repetition = 0; repetition < 4; repetition++) {
      assertThat(queryInJava("SELECT 'Aa' AS s")).isEqualTo("Aa");
      assertThat(queryInJava("SELECT 'BB' AS s")).isEqualTo("BB");
    }
  }

  @Test
  void keepsTheTypeOfANumber() {
    assertThat(
            Stream.of("2", "2.4", "-2.4", "0.5", "3000000000", "2.00000000000000000001")
                .map(bound -> queryInJava("SELECT count(*) FROM f.t WHERE k >= " + bound)))
        .containsExactly("2", "1", "3", "3", "0", "1");
  }

  @Test
  void plansAgainForValuesThatDecideNamesOrTypes() {
    for (int i = 1; i <= 2; i++) {
      try (QueryResult result =
          execute("SELECT k > %d, round(1.255, %1$d) AS r FROM f.t".formatted(i))) {
        assertThat(result.getColumns())
            .containsExactly(
                new ResultColumn("(k > " + i + ")", "BOOLEAN"),
                new ResultColumn("r", "DECIMAL(4," + i + ")"));
      }
      assertThat(
              queryInJava(
                  "SELECT k > %d AS b, count(*) FROM f.t GROUP BY k > %1$d ORDER BY 1"
                      .formatted(i)))
          .isEqualTo("false,%d;true,%d", i, 3 - i);
      assertThat(queryInJava("SELECT round(1.255, $1), DATE '2020-01-10' - $1", (long) i))
          .isEqualTo(i == 1 ? "1.3,2020-01-09" : "1.26,2020-01-08");
      assertThat(queryInJava("SELECT $1, count(*) FROM f.t WHERE k > 5 GROUP BY ALL", i))
          .isEqualTo(i + ",0");
    }
  }

  @Test
  void followsChangesOfSchemasViewsAndRights() {
    warehouse.createView("f.w", "SELECT * FROM t WHERE k = 1");
    assertThat(queryInJava("FROM f.w")).isEqualTo("1,a");
    warehouse.createView("f.w", "SELECT * FROM t WHERE k = 2");
    assertThat(queryInJava("FROM f.w")).isEqualTo("2,b");
    warehouse.createView("f.w", "SELECT * FROM t WHERE k > 2");
    assertThat(queryInJava("FROM f.w")).isEqualTo("3,3");
    warehouse.dropColumn("f.t", "v");
    warehouse.addColumn("f.t", "v", "VARCHAR");
    assertThat(queryInJava("FROM f.w")).isEqualTo("3,null");
    assertFails(
        ErrorCode.PERMISSION_DENIED,
        () ->
            query(
                QueryContext.of(warehouse.getSnapshot(), AccessPolicy.ofDatasets(_ -> false)),
                "FROM f.w"));
  }

  @Test
  void readsTheClockAndTheVersionOnEveryRun() {
    AtomicLong dayCount = new AtomicLong();
    try (DuckDbQueryEngine timed =
        new DuckDbQueryEngine(
            QueryConfig.createDefault(directory.resolve("timed")),
            warehouse.store,
            clock,
            () -> NOW.plus(Duration.ofDays(dayCount.get())))) {
      engine = timed;
      for (int day = 7; day < 10; day++, dayCount.incrementAndGet()) {
        warehouse.insert("f.t", row(day, ""));
        assertThat(
                queryInJava(
                    "SELECT day(now()), day(current_date), day(max(t)), day(ago(INTERVAL 0 DAY)), lockstep_version() FROM generate_series(now() - INTERVAL 2 DAY, now(), INTERVAL 1 DAY) s(t)"))
            .isEqualTo("%d,%1$d,%1$d,%1$d,%2$d", day, warehouse.getSnapshot().getVersion());
      }
      assertThat(engine.getMetrics().planCount()).isOne();
      for (String call : List.of("age(DATE '2020-01-01')", "random()", "\"current_date\"")) {
        assertThat(getStats("SELECT " + call).fallbackReason())
            .isEqualTo("volatile function or sample");
      }
    }
  }

  @Test
  void stopsPlanningAShapeThatIsNeverSupported() {
    for (int i = 0; i < 12; i++) {
      assertThat(getStats("SELECT entropy(k + %d) FROM f.t".formatted(i)).fallbackReason())
          .startsWith("aggregate entropy");
    }
    assertThat(engine.getMetrics().planCount()).isEqualTo(8);
    assertThat(engine.getMetrics().fallbackCount()).isEqualTo(12);
  }

  @Test
  void ignoresReplacedAndDeletedRowsInFiltersBoundsAndTopRows() {
    warehouse.insert("f.t", row(1, "1"));
    delete("f.t", "v = 'b'");

    assertThat(queryInJava("SELECT k FROM f.t ORDER BY v DESC LIMIT 1")).isEqualTo("3");
    assertThat(queryInJava("SELECT max(v), count(*) FROM f.t")).isEqualTo("3,2");
    assertThat(queryInJava("SELECT count(*) FROM f.t WHERE v >= 'a'")).isEqualTo("0");
    assertThat(query("SELECT sum(v::INT) FROM f.t WHERE v::INT > 0")).isEqualTo("4");
  }

  @Test
  void leavesErrorsToDuckDb() {
    Map.of(
            "SELECT k * 2147483647 FROM f.t",
            "Overflow",
            "SELECT v::INT FROM f.t",
            "Could not convert",
            "FROM f.t WHERE k = 'x'",
            "Could not convert",
            "SELECT (SELECT k FROM f.t)",
            "More than one row",
            "SELECT (SELECT b.k FROM f.t b WHERE b.k > a.k) FROM f.t a",
            "More than one row",
            "SELECT ntile(0) OVER () FROM f.t",
            "ntile")
        .forEach(
            (sql, message) ->
                assertThat(assertFails(ErrorCode.INVALID_SQL, () -> query(sql)))
                    .hasMessageContaining(message));
    assertThat(query("SELECT count(*) FROM f.t WHERE k = TRY_CAST($1 AS INT)", "x")).isEqualTo("0");
  }

  @Test
  void fallsBackBeyondItsMemoryAndReleasesIt() {
    engine = openEngine(config -> config.setExecutorMemoryBytes(4 << 20));
    String sql = "SELECT count(*) FROM (SELECT DISTINCT range FROM range($1))";
    for (int i = 0; i < 4; i++) {
      QueryResult result = execute(sql, 300_000L);
      assertThat(format(result.readAllRows())).isEqualTo("300000");
      assertThat(result.getStats().fallbackReason()).isEqualTo("memory limit");
      assertThat(queryInJava(sql, 60_000L)).isEqualTo("60000");
    }
  }

  @Test
  void chargesTheBuffersOfExpressions() {
    engine = openEngine(config -> config.setExecutorMemoryBytes(4 << 20));
    String padded =
        IntStream.range(0, 8)
            .mapToObj(i -> "length(lpad(range::VARCHAR, %d, 'x'))".formatted(1000 + i))
            .collect(Collectors.joining(" + "));
    String nestedLists = "(".repeat(7) + "k = 1" + ") IN (k = 1, k = 2, k = 3, k = 4)".repeat(7);

    assertFallsBack("SELECT max(" + padded + ") FROM range(4096)", "memory limit", "8028");
    assertFallsBack("SELECT count(*) FROM f.t WHERE " + nestedLists, "memory limit", "3");
  }

  @Test
  void leavesExpensiveStringFunctionsToDuckDb() {
    warehouse.createTable("f.texts", "v VARCHAR");
    warehouse.insert("f.texts", row("a".repeat(100_000)));

    assertFallsBack(
        "SELECT max(length(substr(v, range + 2))) FROM f.texts, range(100)",
        "long string",
        "99999");
    assertFallsBack("SELECT length(concat_ws(v, 'a', 'b')) FROM f.texts", "long string", "100002");
    assertFallsBack(
        "SELECT v LIKE '%" + "_".repeat(5000) + "%' FROM f.texts", "long string", "true");
    assertFallsBack("SELECT regexp_matches(v, '.{99}b') FROM f.texts", "long string", "false");
  }

  private void assertFallsBack(String sql, String expectedReason, String expectedRows) {
    QueryResult result = execute(sql);
    assertThat(format(result.readAllRows())).isEqualTo(expectedRows);
    assertThat(result.getStats().fallbackReason()).isEqualTo(expectedReason);
  }

  @Test
  void stopsAtItsTimeoutAndOnCancellation() {
    String sql = "SELECT sum(range) FROM range(1000000000000000)";
    AtomicInteger checkpointCount = new AtomicInteger();
    QueryContext context = createContext();
    Runnable yieldPoint =
        () -> {
          if (checkpointCount.incrementAndGet() == 100) {
            context.cancellation().cancel();
          }
        };

    assertThrows(
        QueryCancelledException.class,
        () ->
            query(
                context.toBuilder().setScheduling(TenantShare.UNATTRIBUTED, yieldPoint).build(),
                sql));
    assertThat(
            assertFails(
                ErrorCode.LIMIT_EXCEEDED,
                () ->
                    query(
                        createContext().toBuilder().setTimeout(Duration.ofMillis(50)).build(),
                        sql)))
        .hasMessageContaining("timeout of 50 ms");
    assertThat(engine.getMetrics().fallbackCount()).isZero();
  }

  @Test
  void explainsTheExecutor() {
    assertThat(query("EXPLAIN FROM f.t")).endsWith(";executor java");
    assertThat(query("EXPLAIN SELECT [k] FROM f.t"))
        .endsWith(";executor duckdb fallback_reason=type LIST");
    assertThat(query("EXPLAIN ANALYZE FROM range(600000)"))
        .contains("rows=600000")
        .endsWith("executor java");
  }

  @Test
  void fetchesOnlyTheFilesThatEachQueryFormNeeds() {
    warehouse.createTable("f.e", "id INTEGER, day INTEGER");
    for (int day = 0; day < 60; day++) {
      warehouse.insert(
          "f.e",
          IntStream.range(3_000 * day, 3_000 * (day + 1))
              .mapToObj(id -> row(id, id / 3_000))
              .toArray(Object[][]::new));
    }
    """
    0|180000|SELECT count(*) FROM f.e
    2|179999|SELECT max(id) FROM f.e
    4|180000,0,179999|SELECT count(*), min(id), max(id) FROM f.e
    2|179999;179998|SELECT id FROM f.e ORDER BY id DESC LIMIT 2
    2|179999|SELECT id FROM f.e ORDER BY id DESC NULLS FIRST, day LIMIT 1
    17|5|SELECT count(id) FROM (FROM f.e LIMIT 5)
    2|6000|SELECT min(id + 0) FROM f.e JOIN f.t ON day = k WHERE v = 'b'
    2|3000|SELECT count(id) FROM f.e LEFT JOIN f.t ON day = k WHERE k = 2
    3|6000|SELECT count(id) FROM f.e WHERE day IN (SELECT 20 * k FROM f.t WHERE v >= 'a')
    4|3|SELECT count(*) FROM f.t WHERE EXISTS (FROM f.e WHERE day = k)
    2|3000|SELECT (SELECT count(id) FROM f.e WHERE day = k) FROM f.t WHERE v = 'a'
    3|10|SELECT count(id) FROM f.e WHERE id > (SELECT max(id) FROM f.e) - 10
    2|6000|WITH d AS (SELECT day, count(id) n FROM f.e GROUP BY 1) SELECT a.n + b.n FROM d a, d b WHERE a.day = 4 AND b.day = 9
    """
        .lines()
        .map(Splitter.on('|')::splitToList)
        .forEach(
            fields -> {
              engine = openEngine(config -> config);
              // The first join of tables that the node does not follow fetches their first files at
              // once.
              List.of("f.e", "f.t").forEach(table -> query("SELECT count(*) FROM " + table));
              QueryResult result = execute(fields.getLast());
              assertThat(format(result.readAllRows()))
                  .as(fields.getLast())
                  .isEqualTo(fields.get(1));
              assertThat(result.getStats().cacheMissCount())
                  .as(fields.getLast())
                  .isLessThanOrEqualTo(Long.parseLong(fields.getFirst()));
            });
  }

  @Test
  void mergesTheAggregatesOfWorkers() {
    warehouse.createTable("f.e", "id BIGINT, k INTEGER, s VARCHAR");
    for (List<Integer> ids :
        Lists.partition(IntStream.range(0, 500_000).boxed().toList(), 10_000)) {
      warehouse.insert(
          "f.e",
          ids.stream()
              .map(
                  id ->
                      row(
                          (long) id << 40,
                          id / 7 % 4 + id / 400_000,
                          id % 9 == 0 ? null : "s" + id / 3_000))
              .toArray(Object[][]::new));
    }
    String sql =
        """
        SELECT e.k, v, count(*), count(s), sum(id), sum(id::DOUBLE / 4 - id::DOUBLE / 4 + 0.5), min(s), max(id), arg_max(s, id), count(DISTINCT s), count(DISTINCT id),
        avg(id % 7)::FLOAT, avg((id % 7)::DOUBLE), sum(DISTINCT id % 1000), bool_and(id > 0),
          approx_count_distinct(s), median(id), stddev(id)::FLOAT, string_agg(s ORDER BY id) FILTER (id % 9973 = 0), length(string_agg(s))
        FROM f.e LEFT JOIN f.t USING (k) GROUP BY ROLLUP (e.k, v) ORDER BY ALL
        """;
    String actual = queryInJava(sql);
    engine = openEngine(config -> config.setExecutorMemoryBytes(0));
    assertThat(actual).isEqualTo(query(sql));
  }

  @Test
  void runsValidStatementsThatNeedRewritingOnBothExecutors() {
    for (long memoryBytes : new long[] {1 << 20, 0}) {
      engine = openEngine(config -> config.setExecutorMemoryBytes(memoryBytes));
      QueryContext context = createContext().toBuilder().setDefaultDataset("f").build();
      """
      1,a;null,a|SELECT k, v FROM t WHERE k = 1 GROUP BY ROLLUP (k), v ORDER BY k
      null;1;2|SELECT lag(k RESPECT NULLS) OVER (ORDER BY k) FROM t ORDER BY k
      2;3|(SELECT k FROM t ORDER BY k DESC LIMIT 2) ORDER BY k
      2;1|(SELECT k FROM t ORDER BY k LIMIT 2) ORDER BY t.v DESC
      2|WITH w AS (FROM t) ((SELECT k FROM w ORDER BY k LIMIT 3) OFFSET 1) LIMIT 1
      2|FROM ((SELECT k FROM t ORDER BY k LIMIT 2) OFFSET 1) WHERE k > 1
      5|WITH RECURSIVE t AS (SELECT k FROM t UNION SELECT k + 1 FROM t WHERE k < 5) SELECT count(*) FROM t
      3|SELECT max(f.t.k) FROM t
      """
          .lines()
          .map(Splitter.on('|')::splitToList)
          .forEach(
              fields ->
                  assertThat(query(context, fields.getLast()))
                      .as(fields.getLast())
                      .isEqualTo(fields.getFirst()));
      assertThat(query("SELECT DATE '2020-01-10' - $1", 2L)).isEqualTo("2020-01-08");
      assertThat(query("SELECT $1 * $1", 100_000L)).isEqualTo("10000000000");
      warehouse.createTable("g" + memoryBytes + ".t", "k INTEGER, v VARCHAR", "k");
      assertFails(
          ErrorCode.INVALID_SQL,
          () ->
              query(
                  createContext().toBuilder().setDefaultDataset("g" + memoryBytes).build(),
                  "SELECT max(f.t.k) FROM t"));
    }
    warehouse.createTable("f.times", "ts TIMESTAMP");
    warehouse.insert("f.times", row(LocalDateTime.parse("2020-01-01T00:00")));
    assertThat(query("SELECT count(*) FROM f.times WHERE ts < 'infinity'::TIMESTAMP_S"))
        .isEqualTo("1");
  }

  @Test
  void bindsTheAliasOfASeriesToItsColumn() {
    assertThat(
            query(
                "WITH series AS (SELECT * FROM generate_series($1, 2) AS k)"
                    + " SELECT v FROM f.t WHERE k IN (SELECT k FROM series)",
                2))
        .isEqualTo("b");
  }

  @Test
  void namesAColumnAfterItsQualifiedExpression() {
    try (QueryResult result = execute("SELECT sum(f.t.k) FROM f.t")) {
      assertThat(result.getColumns().getFirst().name()).isEqualTo("sum(t.k)");
    }
  }

  @Test
  void countsEachColumnOfAQualifiedStar() {
    assertThat(query("SELECT count(COLUMNS(t.*)) FROM f.t")).isEqualTo("3,3");
  }

  @Test
  void explainsAStatementAfterAComment() {
    assertThat(query("/* lockstep min_version=1 */ EXPLAIN -- a\n ANALYZE SELECT 1"))
        .contains("result rows=1");
  }
}
