package dev.lockstep.query.engine;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import dev.lockstep.common.MonotonicClock;
import dev.lockstep.common.TenantShare;
import dev.lockstep.common.TenantShares;
import dev.lockstep.query.QueryConfig;
import dev.lockstep.query.QueryContext;
import dev.lockstep.query.QueryResult;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.locks.LockSupport;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Workers, key ranges and the memory that operators release. */
final class ParallelExecutionTest extends EngineTestBase {
  private static final int ROW_COUNT = 100_000;
  private static final int ROWS_PER_FILE = 2_000;
  private static final int ROWS_PER_WORKER = 500;
  private static final String COLUMNS = "k INTEGER, step INTEGER, v INTEGER, copy INTEGER";

  /** Each needs memory for all rows, unless it runs in ranges of the key {@code %1$s}. */
  private static final List<String> KEYED_STATEMENTS =
      List.of(
          "SELECT sum(d) FROM (SELECT v * lag(v) OVER (PARTITION BY %1$s ORDER BY step) AS d FROM t)",
          "SELECT count(*), sum(s * step) FROM (SELECT %1$s, step, sum(v) AS s FROM t GROUP BY 1, 2)",
          "SELECT count(*), sum(a.v * b.v) FROM t a LEFT JOIN t b ON a.%1$s = b.%1$s AND a.step = b.step + 1");

  private final Set<Thread> threads = ConcurrentHashMap.newKeySet();

  @BeforeEach
  void createTables() {
    List<Object[]> rows = new ArrayList<>();
    for (int row = 0; row < ROW_COUNT; row++) {
      Integer key = row < 100 ? null : Integer.valueOf(row / 100);
      rows.add(new Object[] {key, row % 100, row * 7_919 % 10_007, key});
    }
    warehouse.createClusteredTable("f.t", COLUMNS, List.of(1));
    Lists.partition(rows, ROWS_PER_FILE)
        .forEach(file -> warehouse.write("f.t", warehouse.stageRows("f.t", file)));
  }

  private void useEngine(int threadCount, UnaryOperator<QueryConfig.Builder> customizer) {
    engine =
        openEngine(
            config ->
                customizer.apply(
                    config.setThreadCount(threadCount).setRowsPerWorker(ROWS_PER_WORKER)));
    queryInJava("SELECT sum(k + step + v + copy) FROM t");
  }

  /** Records the threads that reach a checkpoint, and delays them so that each gets rows. */
  private QueryResult executeRecorded(String sql) {
    threads.clear();
    QueryContext context = createContext().toBuilder().setDefaultDataset("f").build();
    Runnable checkpoint =
        () -> {
          threads.add(Thread.currentThread());
          LockSupport.parkNanos(ThreadLocalRandom.current().nextInt(8) == 0 ? 1 : 0);
        };
    return engine.execute(
        context.toBuilder().setScheduling(context.tenantShare(), checkpoint).build(),
        sql,
        List.of());
  }

  private String queryInJava(String sql) {
    QueryResult result = executeRecorded(sql);
    String rows = format(result.readAllRows());
    assertThat(result.getStats().fallbackReason()).as(sql).isNull();
    return rows;
  }

  @Test
  void startsWorkersInEveryOperatorAndKeepsTheTiesOfOneThread() {
    List<String> statements =
        """
        SELECT sum(step) FROM t WHERE v = 77
        SELECT count(*) FROM t WHERE v = 77
        SELECT max(step) FROM t WHERE v % 1000 = 77 AND step % 2 = 0
        SELECT k, step FROM t ORDER BY v % 3 LIMIT 20 OFFSET 9000
        SELECT k, step FROM t ORDER BY step LIMIT 20 OFFSET 500
        SELECT DISTINCT ON (step) k, step FROM t ORDER BY step, v % 500
        SELECT k, step FROM t QUALIFY row_number() OVER (PARTITION BY step ORDER BY v % 50) <= 3 ORDER BY 2, 1
        SELECT k, step FROM t WHERE v < 900 ORDER BY v
        SELECT sum(d) FROM (SELECT v * lag(v) OVER (PARTITION BY step ORDER BY k) AS d FROM t)
        SELECT k, step FROM t GROUP BY 1, 2 HAVING sum(v) = 77
        SELECT count(*), count(v) FROM range(9990, 10020) LEFT JOIN t ON v = range
        SELECT sum(step) FROM t WHERE v IN (FROM range(5)) OR v = 77
        SELECT sum(v) FROM (SELECT v FROM t WHERE step = 1 UNION ALL SELECT step FROM t WHERE v = 1)
        """
            .lines()
            .toList();
    useEngine(1, config -> config);
    List<String> expected = statements.stream().map(this::queryInJava).toList();
    useEngine(4, config -> config);
    for (int i = 0; i < statements.size(); i++) {
      assertThat(queryInJava(statements.get(i))).as(statements.get(i)).isEqualTo(expected.get(i));
      assertThat(threads).as(statements.get(i)).hasSizeGreaterThan(1);
    }
  }

  @Test
  void startsNoWorkerForALookup() {
    useEngine(4, config -> config);
    assertThat(queryInJava("SELECT sum(step) FROM t WHERE k = 500")).isEqualTo("4950");
    assertThat(threads).hasSize(1);
  }

  @Test
  void boundsMemoryByRangesOfCachedRows() {
    compareKeyRanges(config -> config);
  }

  @Test
  void boundsMemoryByRangesOfUncachedRows() {
    compareKeyRanges(config -> config.setDecodedFileBytes(0));
  }

  private void compareKeyRanges(UnaryOperator<QueryConfig.Builder> customizer) {
    for (int threadCount : List.of(1, 4)) {
      useEngine(threadCount, config -> customizer.apply(config.setExecutorMemoryBytes(6 << 20)));
      for (String template : KEYED_STATEMENTS) {
        QueryResult unclustered = executeRecorded(template.formatted("copy"));
        String expected = format(unclustered.readAllRows());
        assertThat(unclustered.getStats().fallbackReason()).as(template).isNotNull();
        assertThat(queryInJava(template.formatted("k"))).isEqualTo(expected);
      }
    }
  }

  @Test
  void countsTheFilesAndRowsOfAllRangesOnce() {
    useEngine(4, config -> config);
    String sql = KEYED_STATEMENTS.getFirst().formatted("k");
    QueryResult result = executeRecorded(sql);
    result.readAllRows();
    assertThat(result.getStats().fileCount()).isEqualTo(ROW_COUNT / ROWS_PER_FILE);
    assertThat(format(executeRecorded("EXPLAIN ANALYZE " + sql).readAllRows()))
        .contains("table_scan f.t rows=" + ROW_COUNT + " ");
  }

  @Test
  void releasesTheStateOfAFinishedAggregation() {
    useEngine(1, config -> config.setExecutorMemoryBytes(4 << 20));
    String sql =
        String.join(
            " UNION ALL ",
            IntStream.range(0, 6)
                .mapToObj("SELECT quantile_disc(step + %d, 0) FROM t"::formatted)
                .toList());
    assertThat(queryInJava(sql)).isEqualTo("0;1;2;3;4;5");
  }

  @Test
  void dividesIdleCoresAmongTenantsAndThenAmongTheirStatements() {
    ExecutorResources resources =
        new ExecutorResources(QueryConfig.builder(directory).setThreadCount(15).build());
    TenantShares shares = new TenantShares(MonotonicClock.SYSTEM);
    TenantShare heavy = shares.getShare("heavy");
    TenantShare light = shares.getShare("light");
    resources.threadCount.set(3);
    resources.addParallelStatements(heavy, 1);
    resources.addParallelStatements(heavy, 1);
    assertThat(
            resources.computeWorkerLimit(
                heavy, /* hasWorkers= */ true, /* isBesideShortStatements= */ false))
        .isEqualTo(6);
    assertThat(
            resources.computeWorkerLimit(
                light, /* hasWorkers= */ false, /* isBesideShortStatements= */ false))
        .isEqualTo(6);
    resources.addParallelStatements(light, 1);
    assertThat(
            resources.computeWorkerLimit(
                heavy, /* hasWorkers= */ true, /* isBesideShortStatements= */ false))
        .isEqualTo(3);
    resources.threadCount.set(15);
    assertThat(
            resources.computeWorkerLimit(
                light, /* hasWorkers= */ true, /* isBesideShortStatements= */ false))
        .isZero();
  }

  @Test
  void leavesHalfOfTheCoresIdleBesideShortStatements() {
    ExecutorResources resources =
        new ExecutorResources(QueryConfig.builder(directory).setThreadCount(8).build());
    long endNanos = System.nanoTime() + Duration.ofSeconds(1).toNanos();
    resources.recordShortStatement(endNanos);
    assertThat(resources.hasShortStatementSince(endNanos - 1, endNanos + 1)).isTrue();
    assertThat(resources.hasShortStatementSince(endNanos + 1, endNanos + 2)).isFalse();
    assertThat(
            resources.hasShortStatementSince(
                endNanos - 1, endNanos + Duration.ofSeconds(1).toNanos()))
        .isFalse();
    assertThat(
            resources.computeWorkerLimit(
                TenantShare.UNATTRIBUTED,
                /* hasWorkers= */ false,
                /* isBesideShortStatements= */ true))
        .isEqualTo(3);
  }
}
