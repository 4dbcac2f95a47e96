package dev.lockstep.query.engine;

import com.google.common.base.Splitter;
import com.google.common.collect.Lists;
import dev.lockstep.query.QueryContext;
import dev.lockstep.query.QueryResult;
import java.lang.management.ManagementFactory;
import java.math.BigDecimal;
import java.time.Duration;
import java.time.LocalDateTime;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/**
 * Prints the latency and allocation of warm statements. Run it with {@code
 * -Dtest=ExecutorBenchmark}. The system property {@code executor.threads} sets the cores, and
 * {@code executor.filter} selects statements by a regular expression.
 */
final class ExecutorBenchmark extends EngineTestBase {
  private static final int ROW_COUNT = 500_000;
  private static final Duration WARM_UP_TIME = Duration.ofSeconds(1);
  private static final Duration MEASURED_TIME =
      Duration.ofMillis(Long.getLong("executor.millis", 1_000));
  private static final String STATEMENTS =
      """
      constant|SELECT 1 AS one
      20 rows|SELECT category, count(*), sum(cost) FROM small WHERE store = 7 AND product >= 0 AND product < 50 GROUP BY 1 ORDER BY 1
      join of 20 rows|SELECT a.category, count(*), sum(b.cost) FROM small a JOIN small b USING (store, product) WHERE a.store = 7 GROUP BY 1 ORDER BY 1
      join of 10,000 rows|SELECT category, count(*), sum(amount) FROM orders JOIN products USING (store, product) WHERE store = 7 AND time >= '2027-01-01 00:00:00' GROUP BY 1 ORDER BY 1
      two joins of 20 rows|SELECT a.category, count(*), sum(b.cost + c.cost) FROM small a JOIN small b USING (store, product) JOIN products c USING (store, product) WHERE a.store = 7 GROUP BY 1 ORDER BY 1
      two joins of 10,000 rows|SELECT a.category, count(*), sum(amount - b.cost) FROM orders JOIN products a USING (store, product) JOIN products b USING (store, product) WHERE store = 7 GROUP BY 1 ORDER BY 1
      totals|SELECT count(*), sum(amount), avg(amount), max(amount), sum(weight) FROM orders
      group by integer|SELECT product, count(*), sum(amount) FROM orders GROUP BY 1
      group by string|SELECT channel, count(*), sum(amount) FROM orders GROUP BY 1
      group by minute and string|SELECT date_trunc('minute', time), channel, sum(amount) FROM orders GROUP BY 1, 2 ORDER BY 1, 2
      group by two integers|SELECT store, product, sum(amount) FROM orders GROUP BY 1, 2 ORDER BY 3 DESC LIMIT 10
      filtered aggregates|SELECT store, count(*) FILTER (channel = 'channel 1'), sum(amount) FILTER (amount > 50) FROM orders GROUP BY 1
      join|SELECT category, count(*), sum(amount) FROM orders JOIN products USING (store, product) GROUP BY 1
      left join|SELECT category, count(*) FROM orders o LEFT JOIN products p ON o.store = p.store AND o.product = p.product AND cost > 50 GROUP BY 1
      semi join|SELECT channel, count(*) FROM orders WHERE product IN (SELECT product FROM products WHERE cost > 99) GROUP BY 1
      few distinct values|SELECT channel, count(DISTINCT product) FROM orders GROUP BY 1
      many distinct values|SELECT count(DISTINCT id) FROM orders
      quantile|SELECT channel, quantile_cont(weight, 0.95) FROM orders GROUP BY 1
      top rows|SELECT * FROM orders ORDER BY weight DESC LIMIT 50
      latest rows|SELECT * FROM orders ORDER BY time DESC LIMIT 50
      latest row per key|SELECT product, time, amount FROM orders QUALIFY row_number() OVER (PARTITION BY product ORDER BY time DESC) = 1
      latest time per key|SELECT store, product, max(time) FROM orders GROUP BY 1, 2 ORDER BY 3 LIMIT 10
      maximum per key|SELECT product, max(amount) FROM orders GROUP BY 1
      window|SELECT sum(change) FROM (SELECT amount - lag(amount) OVER (PARTITION BY product ORDER BY time) AS change FROM orders)
      """;

  @Test
  void measureStatements() {
    engine = openEngine(config -> config.setThreadCount(Integer.getInteger("executor.threads", 1)));
    createTables();
    QueryContext context = createContext().toBuilder().setDefaultDataset("f").build();
    List<List<String>> statements =
        STATEMENTS
            .lines()
            .map(Splitter.on('|')::splitToList)
            .filter(
                fields -> fields.getFirst().matches(System.getProperty("executor.filter", ".*")))
            .toList();
    // All statements run first, so that the compiler sees the mix of types that a node sees.
    statements.forEach(fields -> measureNanos(context, fields.getLast(), WARM_UP_TIME));
    var threads = (com.sun.management.ThreadMXBean) ManagementFactory.getThreadMXBean();
    for (List<String> fields : statements) {
      long startCpuNanos = threads.getCurrentThreadCpuTime();
      long startBytes = threads.getTotalThreadAllocatedBytes();
      long[] nanos = measureNanos(context, fields.getLast(), MEASURED_TIME);
      System.out.printf(
          "%-28s min %8.3f  p50 %8.3f  caller's CPU %8.3f ms  %8d KiB%n",
          fields.getFirst(),
          nanos[0] / 1e6,
          nanos[nanos.length / 2] / 1e6,
          (threads.getCurrentThreadCpuTime() - startCpuNanos) / 1e6 / nanos.length,
          (threads.getTotalThreadAllocatedBytes() - startBytes) / nanos.length / 1024);
    }
  }

  private long[] measureNanos(QueryContext context, String sql, Duration duration) {
    LongStream.Builder samples = LongStream.builder();
    long endNanos = System.nanoTime() + duration.toNanos();
    for (long startNanos = System.nanoTime();
        startNanos < endNanos;
        startNanos = System.nanoTime()) {
      QueryResult result = engine.execute(context, sql, List.of());
      result.readAllRows();
      samples.add(System.nanoTime() - startNanos);
      if (result.getStats().fallbackReason() != null) {
        throw new AssertionError(sql + ": " + result.getStats().fallbackReason());
      }
    }
    return samples.build().sorted().toArray();
  }

  private void createTables() {
    Random random = new Random(1);
    LocalDateTime start = LocalDateTime.parse("2027-01-07T00:00");
    warehouse.createTable(
        "f.orders",
        "id BIGINT, store INTEGER, product INTEGER, time TIMESTAMP, channel VARCHAR, amount DECIMAL(12,2), weight DOUBLE");
    List<Object[]> orders =
        IntStream.range(0, ROW_COUNT)
            .mapToObj(
                i ->
                    new Object[] {
                      random.nextLong(1L << 40),
                      i % 50_000 / 1_000,
                      random.nextInt(200),
                      start.plusNanos(i * 7_000_000L),
                      "channel " + random.nextInt(5),
                      BigDecimal.valueOf(random.nextInt(10_000), 2),
                      random.nextDouble()
                    })
            .toList();
    Lists.partition(orders, 50_000)
        .forEach(rows -> warehouse.write("f.orders", warehouse.stageRows("f.orders", rows)));
    List<Object[]> products =
        IntStream.range(0, 10_000)
            .mapToObj(
                i ->
                    new Object[] {
                      i / 200,
                      i % 200,
                      "category " + random.nextInt(12),
                      BigDecimal.valueOf(random.nextInt(10_000), 2)
                    })
            .toList();
    Map.of("f.products", products, "f.small", products.subList(1_400, 1_420))
        .forEach(
            (name, rows) -> {
              warehouse.createTable(
                  name, "store INTEGER, product INTEGER, category VARCHAR, cost DECIMAL(12,2)");
              warehouse.write(name, warehouse.stageRows(name, rows));
            });
  }
}
