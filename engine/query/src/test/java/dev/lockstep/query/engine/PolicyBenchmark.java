package dev.lockstep.query.engine;

import com.google.common.collect.Lists;
import dev.lockstep.query.QueryContext;
import dev.lockstep.query.QueryResult;
import java.lang.management.ManagementFactory;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/**
 * Prints the CPU time of statements under a row policy, and with its filter written out. Run it
 * with {@code -Dtest=PolicyBenchmark}.
 */
final class PolicyBenchmark extends EngineTestBase {
  private static final int TENANT_COUNT = 10_000;
  private static final int ROWS_PER_TENANT = 100;
  private static final int ROUND_COUNT = 12;

  /** The two forms alternate after this many statements, so that both meet the same noise. */
  private static final int BATCH_SIZE = 100;

  private static final List<String> STATEMENTS =
      List.of(
          "SELECT count(*) FROM f.events %s",
          "SELECT kind, count(*), sum(amount) FROM f.events %s GROUP BY 1 ORDER BY 1",
          "SELECT label, sum(amount) FROM f.events JOIN f.kinds USING (tenant, kind) %s GROUP BY 1");

  @Test
  void measureStatements() {
    engine = openEngine(config -> config.setThreadCount(1));
    createTable("f.events", "amount BIGINT", ROWS_PER_TENANT, index -> (long) index);
    createTable("f.kinds", "label VARCHAR", 10, index -> "label " + index % 3);
    Random random = new Random(1);
    for (int round = 0; round < ROUND_COUNT; round++) {
      for (String statement : STATEMENTS) {
        String writtenSql = statement.formatted("WHERE tenant = $1");
        String policySql = statement.formatted("");
        long writtenNanos = 0;
        long policyNanos = 0;
        for (int batch = 0; batch < TENANT_COUNT / BATCH_SIZE; batch++) {
          writtenNanos +=
              measureBatch(random, id -> engine.execute(createContext(), writtenSql, List.of(id)));
          policyNanos +=
              measureBatch(
                  random, id -> engine.execute(createTenantContext(id), policySql, List.of()));
        }
        System.out.printf(
            "round %d: written %.1f us, policy %.1f us, ratio %.3f: %s%n",
            round,
            writtenNanos / 1e3 / TENANT_COUNT,
            policyNanos / 1e3 / TENANT_COUNT,
            (double) policyNanos / writtenNanos,
            policySql);
      }
    }
  }

  private QueryContext createTenantContext(int id) {
    return warehouse.createTenantContext(
        warehouse.getSnapshot(), Map.of("tenant", Integer.toString(id)));
  }

  private static long measureBatch(Random random, IntFunction<QueryResult> query) {
    long startNanos = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
    for (int index = 0; index < BATCH_SIZE; index++) {
      QueryResult result = query.apply(random.nextInt(TENANT_COUNT));
      if (result.readAllRows().isEmpty() || result.getStats().fallbackReason() != null) {
        throw new AssertionError("expected rows from the Java executor: " + result.getStats());
      }
    }
    return ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() - startNanos;
  }

  private void createTable(
      String name, String column, int rowsPerTenant, IntFunction<Object> values) {
    warehouse.createTable(name, "tenant INTEGER, kind INTEGER, " + column);
    List<Object[]> rows =
        IntStream.range(0, TENANT_COUNT * rowsPerTenant)
            .mapToObj(
                index -> new Object[] {index / rowsPerTenant, index % 10, values.apply(index)})
            .toList();
    Lists.partition(rows, 50_000)
        .forEach(part -> warehouse.write(name, warehouse.stageRows(name, part)));
    warehouse.editPolicy(name, "own", "tenant = lockstep_claim('tenant')");
  }
}
