package dev.lockstep.query.engine;

import com.google.common.collect.Lists;
import dev.lockstep.duckdb.Execution;
import dev.lockstep.duckdb.RowBatch;
import dev.lockstep.executor.expression.UnsupportedPlanException;
import dev.lockstep.executor.operator.group.RollupDecision;
import dev.lockstep.query.QueryContext;
import dev.lockstep.query.QueryResult;
import dev.lockstep.query.QueryStats;
import dev.lockstep.query.TableScan;
import dev.lockstep.query.bind.BoundStatement;
import dev.lockstep.query.bind.StatementBinder;
import dev.lockstep.query.sql.template.StatementParser;
import dev.lockstep.query.sql.template.Trait;
import dev.lockstep.scan.ScanRequest;
import java.time.Duration;
import java.util.List;
import java.util.function.Function;
import java.util.function.Supplier;

/** Takes one user statement through its stages, and records what each costs. */
final class StatementRun {
  private final Components components;
  private final Execution execution;
  private final QueryContext context;
  private final BoundStatement statement;
  private final ScanSources sources;
  private final String fallbackReason;
  private final Supplier<List<TableScan>> derivedScans;
  private final Duration parseTime;
  private final Duration planTime;
  private Duration fetchTime = Duration.ZERO;
  private Duration executeTime = Duration.ZERO;

  /** Parses, binds and prunes. It reads no data file. */
  StatementRun(
      Components components,
      Execution execution,
      QueryContext context,
      String sql,
      List<String> parameters,
      String fallbackReason,
      Supplier<List<TableScan>> derivedScans) {
    this.derivedScans = derivedScans;
    this.fallbackReason = fallbackReason;
    this.components = components;
    this.execution = execution;
    this.context = context;
    long startNanos = components.clock().getNanos();
    StatementBinder binder = components.caches().createBinder(execution, context);
    StatementParser.Parsed parsed = binder.parse(sql);
    parseTime = components.clock().getElapsedSince(startNanos);
    statement = binder.bind(parsed, parameters);
    planTime = components.clock().getElapsedSince(startNanos).minus(parseTime);
    sources = new ScanSources(components, execution, context);
    if (fallbackReason.equals(UnsupportedPlanException.MEMORY_LIMIT)
        || fallbackReason.equals(UnsupportedPlanException.MANY_PAIRS)) {
      sources.expectLargeOperator();
    }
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

  /** Opens the scans and starts the query. */
  <T> T start(Function<String, T> opener) {
    long startNanos = components.clock().getNanos();
    String sql = sources.renderStatement(statement, derivedScans.get());
    fetchTime = components.clock().getElapsedSince(startNanos);
    if (sources.isLarge()) {
      execution.switchToParallel();
    }
    if (!statement.hasTrait(Trait.VOLATILE_VALUE) && sources.repeatsOrder(statement)) {
      execution.markRepeatable();
    }
    statement.configureConnection(execution);
    return runTask(() -> opener.apply(sql));
  }

  private <T> T runTask(Supplier<T> task) {
    long startNanos = components.clock().getNanos();
    T result = task.get();
    context.runCheckpoint();
    executeTime = executeTime.plus(components.clock().getElapsedSince(startNanos));
    return result;
  }

  List<ScanRequest> listScans() {
    return Lists.transform(statement.scans(), ScanSources::createRequest);
  }

  List<RollupDecision> listRollupDecisions() {
    return new ViewSources(components, execution, context).listDecisions(statement);
  }

  QueryStats getStats() {
    return sources.getStats(
        new QueryStats.Timings(
            parseTime, planTime, fetchTime, Duration.ZERO, executeTime, execution.getCpuTime()),
        fallbackReason);
  }

  /** Has DuckDB check names and types, over empty tables. */
  void validate() {
    var _ = statement.describeColumns();
  }
}
