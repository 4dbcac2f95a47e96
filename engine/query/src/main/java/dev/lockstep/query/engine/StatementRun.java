package dev.lockstep.query.engine;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterables;
import dev.lockstep.common.ErrorCode;
import dev.lockstep.common.LockstepException;
import dev.lockstep.duckdb.Execution;
import dev.lockstep.duckdb.RowBatch;
import dev.lockstep.query.QueryContext;
import dev.lockstep.query.QueryResult;
import dev.lockstep.query.QueryStats;
import dev.lockstep.query.bind.BoundScan;
import dev.lockstep.query.bind.BoundStatement;
import dev.lockstep.query.bind.StatementBinder;
import dev.lockstep.query.cache.FetchCounters;
import dev.lockstep.query.scan.ScanPlan;
import dev.lockstep.query.scan.TableTotals;
import dev.lockstep.query.sql.StatementParser;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.regex.Pattern;

/** Takes one user statement through its stages, and records what each costs. */
final class StatementRun {
  /** Errors that depend on the rows read, as opposed to the text of the statement. */
  private static final Pattern DATA_ERROR =
      Pattern.compile("(Conversion|Invalid Input|Invalid|Out of Range) Error");

  private final Components components;
  private final Execution execution;
  private final QueryContext context;
  private final BoundStatement statement;
  private final Map<BoundScan, ScanPlan> plans;
  private final ScanSources sources;
  private final Duration parseTime;
  private final Duration planTime;
  private long fileCount;
  private long prunedFileCount;
  private Duration fetchTime = Duration.ZERO;
  private Duration executeTime = Duration.ZERO;

  /** Parses, binds and prunes. It reads no data file. */
  StatementRun(
      Components components,
      Execution execution,
      QueryContext context,
      String sql,
      List<String> parameters) {
    this.components = components;
    this.execution = execution;
    this.context = context;
    long startNanos = components.clock().getNanos();
    StatementBinder binder = components.compiler().createBinder(execution, context);
    StatementParser.Parsed parsed = binder.parse(sql);
    parseTime = components.clock().getElapsedSince(startNanos);
    statement = binder.bind(parsed, parameters);
    plans = ScanSources.planScans(statement.scans());
    statement
        .scans()
        .forEach(scan -> components.lookupColumns().recordScan(scan.table(), scan.filter()));
    countFiles();
    planTime = components.clock().getElapsedSince(startNanos).minus(parseTime);
    sources = new ScanSources(components, execution, context);
  }

  /** A file that several scans read counts once. */
  private void countFiles() {
    Map<Long, Set<Long>> entryIdsByTable = new HashMap<>();
    plans.forEach(
        (scan, plan) -> {
          if (!entryIdsByTable.containsKey(scan.table().getId())) {
            prunedFileCount += components.getTotals(context.snapshot(), scan.table()).fileCount();
          }
          Set<Long> entryIds =
              entryIdsByTable.computeIfAbsent(scan.table().getId(), _ -> new HashSet<>());
          Iterables.concat(plan.rows(), plan.keyDeletes())
              .forEach(entry -> entryIds.add(entry.id()));
        });
    fileCount = entryIdsByTable.values().stream().mapToLong(Set::size).sum();
    prunedFileCount -= fileCount;
  }

  /** Returns the rows. The result closes the execution. */
  QueryResult openResult() {
    return new BatchedResult(
        start(execution::startQuery),
        () -> runTask(execution::readBatch),
        execution::close,
        statement.listTableScans(),
        this::getStats);
  }

  QueryResult wrapRows(RowBatch rows) {
    return new BatchedResult(
        rows, () -> rows, execution::close, statement.listTableScans(), this::getStats);
  }

  /** Fetches the data and starts the query. */
  <T> T start(Function<String, T> opener) {
    long startNanos = components.clock().getNanos();
    Function<BoundScan, String> fromClauses = sources.open(plans, /* mayRunInParallel= */ true);
    fetchTime = components.clock().getElapsedSince(startNanos);
    Supplier<T> attempt =
        () -> {
          String sql =
              statement
                  .renderer()
                  .render(
                      scan ->
                          scan.render(
                              fromClauses.apply(scan)
                                  + sources.getBarrier(scan, requireNonNull(plans.get(scan)))));
          return runTask(() -> opener.apply(sql));
        };
    return startWithRetry(attempt);
  }

  private <T> T startWithRetry(Supplier<T> attempt) {
    try {
      return attempt.get();
    } catch (LockstepException e) {
      execution.checkActive();
      boolean dataError = DATA_ERROR.matcher(e.getMessage()).lookingAt();
      boolean engineError =
          e.getCode() == ErrorCode.INTERNAL || e.getCode() == ErrorCode.UNAVAILABLE;
      if (plans.isEmpty() || !(dataError || engineError) || !sources.repairFiles()) {
        throw e;
      }
      return attempt.get();
    }
  }

  private <T> T runTask(Supplier<T> task) {
    long startNanos = components.clock().getNanos();
    T result = task.get();
    executeTime = executeTime.plus(components.clock().getElapsedSince(startNanos));
    return result;
  }

  /** Returns one line for each scan, as things stand before the statement runs. */
  List<String> explainScans() {
    return statement.scans().stream()
        .map(
            scan -> {
              TableTotals totals = components.getTotals(context.snapshot(), scan.table());
              return Explain.describeScan(
                  scan, requireNonNull(plans.get(scan)), totals, sources.getLoader());
            })
        .toList();
  }

  QueryStats getStats() {
    FetchCounters counters = sources.getLoader().getCounters();
    return new QueryStats(
        fileCount,
        prunedFileCount,
        counters.getHitCount(),
        counters.getMissCount(),
        counters.getFetchedBytes(),
        new QueryStats.Timings(
            parseTime, planTime, fetchTime, Duration.ZERO, executeTime, execution.getCpuTime()));
  }

  /** Has DuckDB check names and types, over empty tables. */
  void validate() {
    String sql = statement.renderer().render(BoundScan::renderEmpty);
    execution.describeColumns(sql);
  }
}
