package dev.lockstep.query.engine;

import static dev.lockstep.executor.expression.UnsupportedPlanException.checkSupported;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.common.collect.Streams;
import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import dev.lockstep.common.MemoryBudget;
import dev.lockstep.executor.expression.UnsupportedPlanException;
import dev.lockstep.executor.operator.FilterDeriver;
import dev.lockstep.executor.operator.PlanExecution;
import dev.lockstep.executor.operator.group.RollupDecision;
import dev.lockstep.format.filter.Filter;
import dev.lockstep.format.table.Table;
import dev.lockstep.query.ColumnarResult;
import dev.lockstep.query.QueryContext;
import dev.lockstep.query.QueryStats;
import dev.lockstep.query.StatementDescription;
import dev.lockstep.query.TableScan;
import dev.lockstep.query.bind.PlannedStatement;
import dev.lockstep.query.fragment.FragmentRequest;
import dev.lockstep.query.fragment.FragmentResult;
import dev.lockstep.query.sql.template.StatementParser;
import dev.lockstep.scan.ScanRequest;
import dev.lockstep.scan.vector.Batch;
import java.time.DateTimeException;
import java.util.ArrayList;
import java.util.List;
import java.util.NoSuchElementException;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One statement's attempt on the Java executor. It returns no row while DuckDB may still have to
 * take over. See journal/streamed-results.md.
 */
final class JavaRun {
  private static final Logger LOG = LoggerFactory.getLogger(JavaRun.class);

  /** A result up to this size is complete when it is returned, and holds no operator or scan. */
  private static final long MIN_STREAMED_BYTES = 16 << 20;

  private final Components components;
  private final ExecutorResources resources;
  private final LazyExecution execution;
  private final QueryContext context;
  private final JavaRunContext runContext;
  private final String sql;
  private final List<String> parameters;
  private @Nullable String fallbackReason;
  private @Nullable PlannedStatement planned;
  private long parseNanos;
  private boolean hasFallback = true;
  private Supplier<List<String>> operatorLines = List::of;

  JavaRun(
      Components components,
      ExecutorResources resources,
      LazyExecution execution,
      QueryContext context,
      String sql,
      List<String> parameters) {
    this.components = components;
    this.resources = resources;
    this.execution = execution;
    // The fallback's scan filters come from the plan, so both need the same now().
    this.context = context.toBuilder().setNow(components.caches().resolveNow(context)).build();
    this.runContext = new JavaRunContext(components, resources, execution, context);
    this.sql = sql;
    this.parameters = parameters;
  }

  /** Returns why a call returned empty, or null if none has. */
  @Nullable String getFallbackReason() {
    return fallbackReason;
  }

  /** Makes {@link #openResult} record {@link #getOperatorLines}. */
  void enableProfiling() {
    runContext.enableProfiling();
  }

  List<String> getOperatorLines() {
    return operatorLines.get();
  }

  /** For a statement that DuckDB cannot take over: it may use all of the node's query memory. */
  void disableFallback() {
    hasFallback = false;
    runContext.removeStatementLimit();
  }

  /** Returns the same statement for DuckDB. */
  StatementRun createFallback() {
    String reason = Objects.requireNonNullElse(fallbackReason, "EXPLAIN");
    return new StatementRun(
        components, execution.get(), context, sql, parameters, reason, this::deriveScans);
  }

  /** Like {@link #deriveScans}, for a statement that is not run in Java. */
  List<TableScan> planAndDeriveScans() {
    var _ = runOrFallBack(this::planStatement);
    return deriveScans();
  }

  /**
   * Returns the tables of the statement, with the filters that its plan implies; none if it has no
   * plan.
   */
  private List<TableScan> deriveScans() {
    PlannedStatement statement = planned;
    if (statement == null) {
      return List.of();
    }
    JavaRunContext derivation = new JavaRunContext(components, resources, execution, context);
    derivation.setSources(statement.sources());
    try {
      List<Filter> filters =
          runOrFallBack(
                  () ->
                      new FilterDeriver(statement.tables(), statement.parameters(), derivation)
                          .deriveFilters(statement.plan().root()))
              .orElse(List.of());
      return Streams.zip(
              statement.tables().stream(),
              filters.stream(),
              (table, filter) -> new TableScan(table.getName(), table, filter))
          .toList();
    } finally {
      derivation.releaseMemory();
    }
  }

  /** Returns the scans without running them, or empty if DuckDB must run the statement. */
  Optional<Explain.Scans> planScans() {
    return runOrFallBack(
        () -> {
          try (PlanExecution running = startPlan(planStatement())) {
            return new Explain.Scans(running.listScans(), running.listRollupDecisions());
          }
        });
  }

  /** Returns the description of a statement without parameters, or empty if it has no plan. */
  Optional<StatementDescription> describeStatement() {
    return runOrFallBack(this::planStatement)
        .map(
            statement ->
                new StatementDescription(
                    statement.plan().columns(),
                    List.of(),
                    Set.copyOf(Lists.transform(statement.tables(), Table::getName))));
  }

  /**
   * Returns the result, or empty if DuckDB must run the statement. The result closes the execution.
   */
  Optional<ColumnarResult> openResult() {
    return tryStatement(/* mayStream= */ true);
  }

  /** Like {@link #openResult}, but also returns empty for a result that is large. */
  Optional<ColumnarResult> computeSmallResult() {
    return tryStatement(/* mayStream= */ false);
  }

  private Optional<ColumnarResult> tryStatement(boolean mayStream) {
    Optional<ColumnarResult> result = Optional.empty();
    resources.threadCount.incrementAndGet();
    try {
      result = runOrFallBack(() -> runStatement(mayStream));
      (result.isPresent() ? resources.statementCount : resources.fallbackCount).increment();
      return result;
    } finally {
      resources.threadCount.decrementAndGet();
      if (result.isEmpty()) {
        runContext.releaseMemory();
      }
    }
  }

  /**
   * Returns all rows, which take memory until the execution ends, or empty. If it {@code
   * needsPartials}, they must come from partial aggregates.
   */
  Optional<ViewSources.Rows> computeViewRows(boolean needsPartials) {
    resources.threadCount.incrementAndGet();
    Optional<ViewSources.Rows> rows = Optional.empty();
    try {
      rows = runOrFallBack(() -> readViewRows(needsPartials));
      return rows;
    } finally {
      resources.threadCount.decrementAndGet();
      if (rows.isEmpty()) {
        runContext.releaseMemory();
      } else {
        execution.get().register(runContext::releaseMemory);
      }
    }
  }

  private ViewSources.Rows readViewRows(boolean needsPartials) {
    PlannedStatement statement = planStatement();
    try (PlanExecution running = startPlan(statement)) {
      checkSupported(
          !needsPartials
              || Iterables.any(
                  running.listRollupDecisions(), RollupDecision.Used.class::isInstance),
          "no partial aggregates");
      return ViewSources.Rows.read(statement.plan().types(), running, runContext);
    }
  }

  /** Computes one fragment for the node that coordinates this statement. */
  FragmentResult computeFragment(FragmentRequest request) {
    resources.threadCount.incrementAndGet();
    long startNanos = System.nanoTime();
    try {
      Optional<byte[]> groups =
          runOrFallBack(
              () -> {
                PlannedStatement statement = planStatement();
                runContext.setSources(statement.sources());
                return createFragments(statement).computeGroups(request);
              });
      QueryStats stats = runContext.createStats(0, 0, 0, System.nanoTime() - startNanos);
      return new FragmentResult(
          groups.map(UnsafeByteOperations::unsafeWrap).orElse(ByteString.EMPTY),
          fallbackReason,
          stats.timings().executeCpu(),
          stats.cacheHitCount(),
          stats.cacheMissCount(),
          stats.fetchedBytes());
    } finally {
      resources.threadCount.decrementAndGet();
      runContext.releaseMemory();
    }
  }

  private StatementFragments createFragments(PlannedStatement statement) {
    return new StatementFragments(components, runContext, context, statement, sql, parameters);
  }

  private <T> Optional<T> runOrFallBack(Supplier<T> step) {
    try {
      return Optional.of(step.get());
    } catch (UnsupportedPlanException e) {
      fallbackReason = e.getMessage();
    } catch (ArithmeticException | DateTimeException _) {
      fallbackReason = "value out of range";
    } catch (IndexOutOfBoundsException
        | NullPointerException
        | ClassCastException
        | NoSuchElementException
        | StackOverflowError e) {
      LOG.error("The Java executor failed, so DuckDB runs the statement", e);
      fallbackReason = "internal error";
    }
    return Optional.empty();
  }

  private PlannedStatement planStatement() {
    checkSupported(
        !hasFallback || (resources.maxStatementBytes > 0 && components.config().pruningEnabled()),
        "Java executor disabled");
    long startNanos = System.nanoTime();
    context.cancellation().checkActive();
    StatementParser.Parsed parsed =
        components.caches().getParser().parseForPlanning(execution, sql);
    parseNanos = System.nanoTime() - startNanos;
    PlannedStatement statement =
        components.caches().getPlans().planStatement(execution, context, parsed, parameters);
    planned = statement;
    if (statement.plan().unsupportedReason() != null) {
      throw new UnsupportedPlanException(statement.plan().unsupportedReason());
    }
    return statement;
  }

  private PlanExecution startPlan(PlannedStatement statement) {
    runContext.setSources(statement.sources());
    return new PlanExecution(
        statement.plan().root(), statement.tables(), statement.parameters(), runContext);
  }

  private ColumnarResult runStatement(boolean mayStream) {
    long startNanos = System.nanoTime();
    PlannedStatement statement = planStatement();
    if (context.fragmentCluster() != null) {
      runContext.setFragmentRunner(createFragments(statement));
    }
    PlanExecution running = startPlan(statement);
    List<ScanRequest> scans = running.listScans();
    long plannedNanos = System.nanoTime();
    ResultBuffer buffer =
        new ResultBuffer(openLease(), MIN_STREAMED_BYTES + resources.maxStatementBytes);
    PlanStream stream;
    try {
      loadPackedFiles(statement, scans);
      stream = fillBuffer(running, buffer, mayStream);
    } catch (RuntimeException | Error e) {
      buffer.close();
      running.close();
      throw e;
    }
    if (stream == null) {
      running.close();
      runContext.releaseMemory();
      execution.close();
    }
    operatorLines = running::describeOperators;
    long runNanos = System.nanoTime() - plannedNanos;
    return new JavaResult(
        statement.plan().columns(),
        statement.plan().types(),
        stream == null ? buffer : stream,
        openLease(),
        listTableScans(statement.tables(), scans),
        rowCount ->
            runContext.createStats(
                rowCount,
                parseNanos,
                plannedNanos - startNanos - parseNanos,
                runNanos + (stream == null ? 0 : stream.getRunNanos())));
  }

  private MemoryBudget.Lease openLease() {
    MemoryBudget.Lease memory = components.database().getMemoryBudget().openLease();
    memory.setTenant(context.tenantShare());
    return memory;
  }

  /** The plan reads one scan after the other, and each would wait for the store. */
  private void loadPackedFiles(PlannedStatement statement, List<ScanRequest> scans) {
    if (statement.tables().size() > 1
        && !Iterables.all(statement.tables(), components.scanner()::isFollowed)) {
      components
          .scanner()
          .loadPackedFiles(
              runContext,
              Lists.transform(scans, scan -> runContext.getSource(scan).restrictRequest(scan)));
    }
  }

  /** Returns null if {@code buffer} has all rows, and else a stream that starts with them. */
  private @Nullable PlanStream fillBuffer(
      PlanExecution running, ResultBuffer buffer, boolean mayStream) {
    for (Batch batch = running.readBatch(); batch != null; batch = running.readBatch()) {
      buffer.addBatch(batch);
      if (buffer.getByteCount() > MIN_STREAMED_BYTES) {
        checkSupported(mayStream, UnsupportedPlanException.LARGE_RESULT);
        if (running.startStreaming()) {
          runContext.removeStatementLimit();
          return new PlanStream(buffer, running, runContext, resources, execution.get());
        }
        running.checkResultFits(buffer.getByteCount());
      }
    }
    return null;
  }

  /** A table that the statement names but the plan does not scan is reported without a filter. */
  private static List<TableScan> listTableScans(List<Table> tables, List<ScanRequest> requests) {
    List<TableScan> scans = new ArrayList<>();
    List<Table> unscanned = new ArrayList<>(tables);
    for (ScanRequest request : requests) {
      scans.add(new TableScan(request.table().getName(), request.table(), request.filter()));
      unscanned.remove(request.table());
    }
    unscanned.forEach(table -> scans.add(new TableScan(table.getName(), table, Filter.all())));
    return scans;
  }
}
