package dev.lockstep.query.engine;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Ascii;
import com.google.common.collect.Iterables;
import com.google.common.collect.Multiset;
import com.google.common.collect.TreeMultiset;
import dev.lockstep.common.ErrorCode;
import dev.lockstep.common.LockstepException;
import dev.lockstep.query.InternalSession;
import dev.lockstep.query.QueryConfig;
import dev.lockstep.query.QueryContext;
import dev.lockstep.query.QueryEngine;
import dev.lockstep.query.QueryMetrics;
import dev.lockstep.query.QueryResult;
import dev.lockstep.query.fragment.FragmentMetrics;
import dev.lockstep.scan.resident.ResidentLimits;
import dev.lockstep.sql.SqlLiterals;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.nio.file.Path;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.LongStream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Compares both executors with unoptimized DuckDB on generated statements, at every version and in
 * every file layout of {@link GeneratedTables}. For a long run, see {@code bin/test-executor}.
 */
final class ExecutorDifferentialTest {
  private static final int SHAPES_PER_ROUND = Integer.getInteger("executor.shapes", 250);
  private static final int RUNS_PER_SHAPE = Integer.getInteger("executor.runs", 4);
  private static final int MAX_DIFFERENCE_COUNT = 10;

  // After one run at each version, a shape ends at either limit.
  private static final long MAX_CPU_NANOS_PER_SHAPE =
      Long.getLong("executor.shapeMillis", 700) * 1_000_000;
  private static final int MAX_PLANS_PER_SHAPE = 6;

  private static final Pattern PLACEHOLDER = Pattern.compile("@(\\w+)@");
  private static final Pattern PARAMETER = Pattern.compile("\\$(\\d+)");

  /** Whether a statement meets such an error depends on which rows its plan evaluates. */
  private static final Pattern ROW_ERROR =
      Pattern.compile("Invalid Input Error: More than one row|Out of Range Error: Overflow");

  private static final String EQUAL = "equal in Java";
  private static final String EQUAL_IN_DUCKDB = "equal in DuckDB";
  private static final String REFUSED_JSON_ORDER = "refused order of JSON values";
  private static final String AVOIDED_ERROR = "error in the reference only";

  /** Forms that one round of generated statements is unlikely to reach. All are ordered. */
  private static final List<String> FIXED_TEMPLATES =
      """
      SELECT count(*), sum(l.bigint_), sum(s.id) FROM large l JOIN small s USING (id) WHERE s.code_ <> @CODE@
      SELECT l.code_, sum(l.bigint_), count(t.id) FROM large l LEFT JOIN tiny t ON l.code_ = t.id - 1 AND t.id > 0 GROUP BY 1 ORDER BY 1
      SELECT integer_ FROM (FROM large WHERE integer_ > 0 UNION ALL FROM large) ORDER BY 1 DESC NULLS FIRST LIMIT 3
      SELECT id, count(*) OVER (ORDER BY code_ DESC RANGE BETWEEN 1 PRECEDING AND 2 FOLLOWING) FROM small ORDER BY 1
      WITH w AS (SELECT code_, count(*) AS n FROM small GROUP BY 1) FROM w a, w b WHERE a.code_ = @CODE@ AND b.code_ <> @CODE@ ORDER BY ALL
      SELECT count(*), sum(a.id) FROM tiny a, unkeyed b, small c WHERE a.code_ = c.code_ AND b.id = c.id AND b.code_ >= @CODE@
      SELECT count(*), min(varchar_), max(double_), min(float_), max(uuid_), min(wide_decimal_) FROM large
      SELECT integer_, code_, varchar_, decimal_, count(*), median(id), rank() OVER (PARTITION BY integer_, code_, varchar_ ORDER BY min(id)) FROM large WHERE code_ <> @CODE@ GROUP BY 1, 2, 3, 4 ORDER BY ALL
      SELECT b.id, b.integer_, b.code_, count(*), sum(a.id) FROM small a FULL JOIN unkeyed b ON a.integer_ IS NOT DISTINCT FROM b.integer_ AND a.code_ = b.code_ GROUP BY ALL ORDER BY ALL
      SELECT b.id, count(DISTINCT a.id), sum(b.code_) FROM large a LEFT JOIN small b ON a.id = b.id AND b.code_ <> @CODE@ GROUP BY ALL ORDER BY ALL
      SELECT id, unnest(range(code_, @CODE@)) AS n FROM tiny ORDER BY ALL
      SELECT id, (id, code_) IN (SELECT id, code_ FROM unkeyed), integer_ = ANY ([1, NULL, 3]) FROM small ORDER BY 1
      SELECT id FROM small WHERE (integer_, boolean_) IN (SELECT integer_, boolean_ FROM unkeyed) ORDER BY 1
      FROM generate_series(TIMESTAMPTZ '2024-01-31', TIMESTAMPTZ '2024-04-29', INTERVAL 1 MONTH) UNION ALL FROM range(DATE '2024-01-31', DATE '2024-04-29', INTERVAL 1 MONTH) ORDER BY 1
      SELECT id % 900, median(a), median(b), quantile_cont(a, 0.37), quantile_cont(b, 0.37) FROM (SELECT id, sum(decimal_ - id) * 701 a, sum(id) b FROM large GROUP BY 1) GROUP BY 1 ORDER BY 1
      SELECT count(*) FROM (SELECT DISTINCT ON (code_) quantity_ FROM large WHERE id >= (SELECT min(id) FROM large WHERE amount_ > 0) ORDER BY code_, id DESC) JOIN tiny ON quantity_ = tiny.id
      SELECT id FROM small WHERE date_trunc('hour', date_) <> '2024-02-28' AND -double_ < 'NaN' ORDER BY 1
      SELECT DISTINCT b.id FROM tiny a FULL JOIN small b ON a.code_ = b.code_ JOIN unkeyed c ON a.integer_ IS NOT DISTINCT FROM c.integer_ WHERE b.id >= 4 ORDER BY 1
      SELECT count(*) FROM (SELECT DISTINCT ON (code_) quantity_ FROM large WHERE id >= (SELECT min(id) FROM large) ORDER BY code_, id DESC) SEMI JOIN (VALUES (3), (4)) v(quantity_) USING (quantity_)
      SELECT id, split_part(varchar_, ' ', code_), timestamptz_ - INTERVAL '0 months 0 days 3600000000 microseconds' FROM small ORDER BY 1
      """
          .lines()
          .toList();

  /** {@code inlinedSql} has literals in place of the parameters. */
  private record Statement(
      String sql, List<Object> parameters, String inlinedSql, boolean isOrdered) {
    Statement wrapIn(String format) {
      return new Statement(
          format.formatted(sql), parameters, format.formatted(inlinedSql), /* isOrdered= */ false);
    }
  }

  @FunctionalInterface
  private interface Runner {
    QueryResult execute(QueryContext context, String sql, List<Object> parameters);
  }

  private final Multiset<String> outcomes = TreeMultiset.create();
  private final Multiset<String> forcedOutcomes = TreeMultiset.create();
  private final List<String> differences = new ArrayList<>();
  private final Set<String> comparedShapes = new HashSet<>();
  @TempDir private Path directory;
  private QueryEngine engine;

  /** Runs every statement in DuckDB, as it does those on large tables. */
  private QueryEngine parquetEngine;

  /** Starts workers and partitions rows even for the smallest tables. */
  private QueryEngine parallelEngine;

  /** Reads resident rows wherever it can. Its clock stands still, so no version expires. */
  private QueryEngine residentEngine;

  /** Divides even the smallest tables among nodes, all of which it stands for. */
  private QueryEngine fragmentEngine;

  private int fragmentedStatementCount;

  private final AtomicLong workerCheckpointCount = new AtomicLong();
  private final Multiset<String> parallelOutcomes = TreeMultiset.create();

  private ReferenceResults reference;
  private GeneratedTables tables;
  private UnaryOperator<QueryContext> rights = UnaryOperator.identity();

  static LongStream listSeeds() {
    return LongStream.iterate(Long.getLong("executor.seed", 1), seed -> seed + 1)
        .limit(Integer.getInteger("executor.rounds", 1));
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void returnsTheRowsOfPlainDuckDb(long seed) throws Exception {
    compareRound(seed, SHAPES_PER_ROUND, /* isTenant= */ false);
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void givesATenantTheAnswersOfACopyWithOnlyItsRows(long seed) throws Exception {
    compareRound(seed, SHAPES_PER_ROUND / 2, /* isTenant= */ true);
  }

  private void compareRound(long seed, int shapeCount, boolean isTenant) throws Exception {
    Path fingerprintFile =
        Path.of(System.getProperty("executor.references", directory.toString()))
            .resolve(seed + "-" + GeneratedTables.LARGE_KEY_COUNT + (isTenant ? "-tenant" : ""));
    TestWarehouse warehouse = new TestWarehouse();
    QueryConfig config =
        QueryConfig.builder(directory)
            .setThreadCount(3)
            .setResidentLimits(ResidentLimits.NONE)
            .build();
    try (var openedEngine =
            new DuckDbQueryEngine(
                seed % 4 == 1 ? config.toBuilder().setRowsPerWorker(500).build() : config,
                warehouse.store);
        var openedParquetEngine =
            new DuckDbQueryEngine(
                QueryConfig.builder(directory.resolve("parquet"))
                    .setThreadCount(2)
                    .setExecutorMemoryBytes(0)
                    .setMaxSerialRows(0)
                    .build(),
                warehouse.store);
        var openedParallelEngine =
            new DuckDbQueryEngine(
                QueryConfig.builder(directory.resolve("parallel"))
                    .setThreadCount(4)
                    .setRowsPerWorker(1 << Math.floorMod(seed - 1, 4))
                    .build(),
                warehouse.store);
        var openedResidentEngine = openResidentEngine(warehouse);
        var openedFragmentEngine = openFragmentEngine(warehouse);
        var openedReference = new ReferenceResults(fingerprintFile)) {
      engine = openedEngine;
      parquetEngine = openedParquetEngine;
      parallelEngine = openedParallelEngine;
      residentEngine = openedResidentEngine;
      fragmentEngine = openedFragmentEngine;
      reference = openedReference;
      Random random = new Random(seed);
      tables = new GeneratedTables(warehouse, engine, reference, random);
      if (isTenant) {
        // Upserts change code_, so keys move between tenants.
        tables.createPolicies(
            "code_ IN (lockstep_claim('a'), lockstep_claim('b')) OR integer_ IS NULL");
        tables.restrictReference("code_ IN (2, 4) OR integer_ IS NULL");
        rights =
            context ->
                warehouse
                    .createTenantContext(context.snapshot(), Map.of("a", "2", "b", "4"))
                    .toBuilder()
                    .setDefaultDataset(context.defaultDataset())
                    .build();
      }
      loadFirstVersion();
      runRound(random, shapeCount);
    }
    System.out.printf(
        "seed=%d executions=%d shapes=%d differences=%d outcomes=%s forcedOutcomes=%s parallelOutcomes=%s%n",
        seed,
        outcomes.count(EQUAL),
        comparedShapes.size(),
        differences.size(),
        outcomes,
        forcedOutcomes,
        parallelOutcomes);
    assertThat(differences.stream().sorted(Comparator.comparingInt(String::length))).isEmpty();
    assertThat(comparedShapes).hasSizeGreaterThan(shapeCount * 3 / 4);
    assertThat(outcomes.count(EQUAL)).isGreaterThan(outcomes.size() * 3 / 4);
    assertThat(parallelOutcomes.count(EQUAL)).isGreaterThan(parallelOutcomes.size() * 99 / 100);
    assertThat(workerCheckpointCount).hasValueGreaterThan(parallelOutcomes.size());
    assertThat(outcomes.count(AVOIDED_ERROR)).isLessThan(outcomes.size() / 100);
    assertThat(outcomes.count(REFUSED_JSON_ORDER)).isLessThan(outcomes.size() / 50);
    assertThat(forcedOutcomes.count(REFUSED_JSON_ORDER)).isLessThan(forcedOutcomes.size() / 10);
    assertThat(forcedOutcomes.count(EQUAL_IN_DUCKDB)).isGreaterThan(forcedOutcomes.size() * 3 / 4);
    QueryMetrics metrics = residentEngine.getMetrics();
    assertThat(metrics.residentScanCount()).isGreaterThan(metrics.scanCount() / 4);
    assertFragmentsRan(isTenant, shapeCount);
  }

  /** Few row groups of the generated tables have only one tenant's rows. */
  private void assertFragmentsRan(boolean isTenant, int shapeCount) {
    FragmentMetrics fragments = fragmentEngine.getFragmentMetrics();
    if (!isTenant) {
      assertThat(fragments.getCallCount()).isGreaterThanOrEqualTo(shapeCount);
      assertThat(fragments.getShardCallCount()).isGreaterThanOrEqualTo(shapeCount / 4);
      assertThat(fragments.getReuseCount()).isPositive();
    }
    assertThat(fragments.getFailureCount()).isLessThanOrEqualTo(fragments.getCallCount() / 20);
  }

  private QueryEngine openResidentEngine(TestWarehouse warehouse) {
    QueryConfig config =
        QueryConfig.builder(directory.resolve("resident"))
            .setThreadCount(3)
            .setRowsPerWorker(500)
            .setResidentLimits(new ResidentLimits(1L << 32, /* isEager= */ true))
            .build();
    return new DuckDbQueryEngine(config, warehouse.store, () -> 0, InstantSource.system());
  }

  private QueryEngine openFragmentEngine(TestWarehouse warehouse) {
    QueryConfig config =
        QueryConfig.builder(directory.resolve("fragments"))
            .setThreadCount(1)
            .setRowsPerFragment(1)
            .setResidentLimits(ResidentLimits.NONE)
            .build();
    return new DuckDbQueryEngine(config, warehouse.store);
  }

  private QueryResult executeInFragments(
      QueryContext context, String sql, List<Object> parameters) {
    InProcessCluster cluster = new InProcessCluster(fragmentEngine, context, 4);
    if (++fragmentedStatementCount % 2 == 0) {
      cluster.divideTables("code_", 2, 4);
    }
    // The third run takes the results of unchanged files from the cache.
    for (int run = 0; run < 2 && fragmentedStatementCount % 8 == 1; run++) {
      var _ =
          fragmentEngine.execute(cluster.createCoordinatorContext(), sql, parameters).readAllRows();
    }
    return fragmentEngine.execute(cluster.createCoordinatorContext(), sql, parameters);
  }

  /** The later versions then become resident by their commits, and not by a load. */
  private void loadFirstVersion() {
    for (QueryContext context : tables.listContexts(0)) {
      for (String table : List.of("large", "small", "tiny", "unkeyed")) {
        var _ = residentEngine.execute(context, "FROM " + table, List.of()).readAllRows();
      }
    }
  }

  private void runRound(Random seeds, int shapeCount) {
    for (int shape = 0; shape < shapeCount; shape++) {
      Random random = new Random(seeds.nextLong());
      boolean isOrdered = random.nextInt(3) == 0;
      compareShape(
          new StatementGenerator(random, tables.getSources()).generateStatement(isOrdered),
          isOrdered,
          random);
    }
    FIXED_TEMPLATES.forEach(
        template -> compareShape(template, /* isOrdered= */ true, new Random(seeds.nextLong())));
    for (int shape = 0; shape < shapeCount / 3; shape++) {
      Random random = new Random(seeds.nextLong());
      compareShape(
          new RewritableStatementGenerator(random, tables.getSources()).generateStatement(),
          /* isOrdered= */ false,
          random);
    }
    for (int shape = 0; shape < shapeCount / 3; shape++) {
      Random random = new Random(seeds.nextLong());
      compareShape(new ReportGenerator(random).generateStatement(), /* isOrdered= */ false, random);
    }
  }

  private void compareShape(String template, boolean isOrdered, Random random) {
    long formSeed = random.nextLong();
    int firstVersion = random.nextInt(GeneratedTables.VERSION_COUNT);
    int maxDifferenceCount = Math.min(MAX_DIFFERENCE_COUNT, differences.size() + 1);
    Set<String> finishedRuns = new HashSet<>();
    int skippedCount = 0;
    ThreadMXBean threads = ManagementFactory.getThreadMXBean();
    long maxCpuNanos = threads.getCurrentThreadCpuTime() + MAX_CPU_NANOS_PER_SHAPE;
    long maxPlanCount = engine.getMetrics().planCount() + MAX_PLANS_PER_SHAPE;
    // A shape that mostly falls back ends early, because such runs are slow.
    for (int run = 0;
        run < RUNS_PER_SHAPE
            && skippedCount < 2 + run / 4
            && differences.size() < maxDifferenceCount;
        run++) {
      if (run >= GeneratedTables.VERSION_COUNT
          && (threads.getCurrentThreadCpuTime() > maxCpuNanos
              || engine.getMetrics().planCount() > maxPlanCount)) {
        break;
      }
      int version = (firstVersion + run) % GeneratedTables.VERSION_COUNT;
      Statement statement = createStatement(template, isOrdered, new Random(formSeed), random);
      if (!finishedRuns.add(version + statement.inlinedSql)) {
        continue;
      }
      List<QueryContext> contexts = tables.listContexts(version).stream().map(rights).toList();
      for (QueryContext context : contexts) {
        String outcome = runStatement("default", statement, context, version, engine::execute);
        outcomes.add(outcome);
        if (!outcome.equals(EQUAL)) {
          skippedCount++;
          break;
        }
        comparedShapes.add(template);
        if (context.equals(contexts.get(Math.floorMod(formSeed + run, contexts.size())))) {
          parallelOutcomes.add(
              runStatement("parallel", statement, context, version, this::executeInParallel));
          var _ = runStatement("resident", statement, context, version, residentEngine::execute);
          var _ = runStatement("fragments", statement, context, version, this::executeInFragments);
        }
      }
      if (run == 0) {
        compareInDuckDb(statement, contexts.get(Math.floorMod(formSeed, contexts.size())), version);
      }
      if (run < 2) {
        QueryContext padded =
            contexts.getFirst().toBuilder()
                .setDefaultDataset(GeneratedTables.PADDED_DATASET)
                .build();
        forcedOutcomes.add(
            runStatement("Parquet", statement, padded, version, parquetEngine::execute));
      }
    }
  }

  /** Delays threads at their first checkpoints, since one would otherwise take all rows. */
  private QueryResult executeInParallel(QueryContext context, String sql, List<Object> parameters) {
    Thread owner = Thread.currentThread();
    AtomicInteger checkpointCount = new AtomicInteger();
    Runnable checkpoint =
        () -> {
          workerCheckpointCount.addAndGet(owner.equals(Thread.currentThread()) ? 0 : 1);
          if (ThreadLocalRandom.current().nextInt(2 + checkpointCount.incrementAndGet() / 4) == 0) {
            LockSupport.parkNanos(1);
          }
        };
    return parallelEngine.execute(
        context.toBuilder().setScheduling(context.tenantShare(), checkpoint).build(),
        sql,
        parameters);
  }

  /** {@code forms} chooses how each value is written, and so whether the cached plan is reused. */
  private static Statement createStatement(
      String template, boolean isOrdered, Random forms, Random random) {
    List<Object> parameters = new ArrayList<>();
    String sql =
        PLACEHOLDER
            .matcher(template)
            .replaceAll(
                match -> {
                  GeneratedType type = GeneratedType.valueOf(match.group(1));
                  if (type != GeneratedType.BLOB && forms.nextInt(4) > 0) {
                    return Matcher.quoteReplacement(type.chooseLiteral(random, forms.nextInt(3)));
                  }
                  parameters.add(random.nextInt(20) == 0 ? null : type.chooseValue(random));
                  return "\\$" + parameters.size();
                });

    String inlinedSql =
        PARAMETER
            .matcher(sql)
            .replaceAll(
                match -> SqlLiterals.render(parameters.get(Integer.parseInt(match.group(1)) - 1)));
    return new Statement(sql, parameters, inlinedSql, isOrdered);
  }

  /**
   * Runs {@code statement} as a fallback, and as the source of DML, which has no derived filter.
   */
  private void compareInDuckDb(Statement statement, QueryContext context, int version) {
    // A list makes DuckDB run a statement, with the scan filters that its plan implies.
    Statement fallback = statement.wrapIn("FROM (%s) WHERE [hash(COLUMNS(*))] IS NOT NULL");
    forcedOutcomes.add(runStatement("fallback", fallback, context, version, engine::execute));
    try (InternalSession session = engine.openSession(context)) {
      forcedOutcomes.add(
          runStatement(
              "DML source",
              statement.wrapIn("FROM (%s)"),
              context,
              version,
              (_, sql, parameters) ->
                  session.query("FROM " + session.bindSelect(sql, parameters))));
    }
  }

  /** Returns the outcome. */
  private String runStatement(
      String mode, Statement statement, QueryContext context, int version, Runner runner) {
    String sql = statement.inlinedSql;
    Supplier<String> description =
        () ->
            "mode=%s dataset=%s version=%d: %s"
                .formatted(mode, context.defaultDataset(), version, sql);
    List<String> actual;
    String reason;
    try (QueryResult result = runner.execute(context, statement.sql, statement.parameters)) {
      reason = result.getStats().fallbackReason();
      actual =
          ReferenceResults.formatResult(
              result.getColumns(), result.readAllRows(), statement.isOrdered);
    } catch (LockstepException e) {
      // DuckDB would order JSON values as text. Only DuckDB reports other errors in SQL.
      if (e.getMessage().startsWith("a JSON value has no order")
          && reference.ordersJson(version, sql)) {
        return REFUSED_JSON_ORDER;
      }
      if (e.getCode() != ErrorCode.INVALID_SQL
          || !(ROW_ERROR.matcher(e.getMessage()).lookingAt()
              || reference
                  .computeResult(version, sql, statement.isOrdered)
                  .getFirst()
                  .contains(" Error: "))) {
        differences.add(description.get() + "\n  " + e);
      }
      return "error: " + Ascii.truncate(e.getMessage().replaceAll("[0-9\n]+", ""), 40, "");
    } catch (RuntimeException e) {
      throw new AssertionError(description.get(), e);
    }
    if ("internal error".equals(reason) || "column reference".equals(reason)) {
      differences.add(description.get() + "\n  " + reason);
    }
    String equalOutcome = reason == null ? EQUAL : EQUAL_IN_DUCKDB;
    if (reference.hasReturned(version, sql, actual)) {
      return equalOutcome;
    }
    List<String> expected = reference.computeResult(version, sql, statement.isOrdered);
    if (ReferenceResults.isEquivalent(actual, expected)) {
      return equalOutcome;
    }
    if (ROW_ERROR.matcher(expected.getFirst()).lookingAt()) {
      return AVOIDED_ERROR;
    }
    int index = Arrays.mismatch(actual.toArray(), expected.toArray());
    differences.add(
        "%s%n  row %d of %d: %s%n  expected, of %d: %s"
            .formatted(
                description.get(),
                index,
                actual.size() - 1,
                Iterables.get(actual, index, ""),
                expected.size() - 1,
                Iterables.get(expected, index, "")));
    return "different";
  }
}
