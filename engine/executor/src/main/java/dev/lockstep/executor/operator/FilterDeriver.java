package dev.lockstep.executor.operator;

import dev.lockstep.executor.expression.Expression;
import dev.lockstep.executor.expression.Expression.Call;
import dev.lockstep.executor.expression.Expression.Constant;
import dev.lockstep.executor.expression.ValueType;
import dev.lockstep.executor.plan.AggregateCall;
import dev.lockstep.executor.plan.PlanNode;
import dev.lockstep.executor.plan.SortKey;
import dev.lockstep.format.filter.Filter;
import dev.lockstep.format.table.Table;
import dev.lockstep.scan.vector.Batch;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;

/**
 * Derives scan filters for a statement that DuckDB runs. It runs each deterministic fragment of the
 * plan until that would read its largest scan, which joins and subqueries have narrowed by then.
 * Used once.
 */
public final class FilterDeriver {
  /** No larger scan is read, except to find the threshold of a sort with a limit. */
  private static final long MAX_BUILD_ROW_COUNT = 1_000_000;

  private static final long MAX_TOP_ROW_COUNT = 100_000;
  private static final Set<String> ORDER_INDEPENDENT_AGGREGATES =
      Set.of("count", "min", "max", "sum");

  private final List<Table> tables;
  private final List<List<Constant>> parameters;
  private final ExecutionContext context;
  private final Map<Integer, Filter> filtersByTableIndex = new HashMap<>();

  public FilterDeriver(
      List<Table> tables, List<List<Constant>> parameters, ExecutionContext context) {
    this.tables = tables;
    this.parameters = parameters;
    this.context = context;
  }

  /**
   * Returns for each table a filter that covers all rows that can affect the result of {@code
   * plan}.
   */
  public List<Filter> deriveFilters(PlanNode plan) {
    visitNode(plan);
    return IntStream.range(0, tables.size())
        .mapToObj(index -> filtersByTableIndex.getOrDefault(index, Filter.all()))
        .toList();
  }

  /**
   * Narrows the scans below {@code node} without changing its rows. Each case has a precondition:
   *
   * <ul>
   *   <li>A threshold needs one partition, and an input whose rows DuckDB computes identically. It
   *       reaches a scan only through operators for which it selects whole groups of input rows.
   *   <li>A minimum or maximum is the first row of a sort only if no other call reads that input.
   *   <li>Any other deterministic fragment is narrowed by its own joins alone.
   * </ul>
   */
  private void visitNode(PlanNode node) {
    if (node instanceof PlanNode.TopRows top
        && top.partitionKeys().isEmpty()
        && !top.sortKeys().isEmpty()
        && isDeterministic(top.input())) {
      runFragment(top.input(), findThreshold(top));
    } else if (node instanceof PlanNode.Aggregate aggregate
        && aggregate.keys().isEmpty()
        && aggregate.calls().size() == 1
        && aggregate.calls().getFirst().isColumnBound()) {
      AggregateCall call = aggregate.calls().getFirst();
      SortKey order =
          new SortKey(
              call.arguments().getFirst(), call.name().equals("max"), /* nullsFirst= */ false);
      visitNode(
          new PlanNode.TopRows(
              aggregate.input(), List.of(), List.of(order), new Constant(1L, ValueType.BIGINT)));
    } else if (!(node instanceof PlanNode.Union) && isDeterministic(node)) {
      runFragment(node, Optional.empty());
    } else {
      node.listInputs().forEach(this::visitNode);
    }
  }

  /**
   * Returns whether DuckDB computes exactly the same rows for {@code node}, and needs no outer CTE.
   */
  private static boolean isDeterministic(PlanNode node) {
    if (node instanceof PlanNode.Project project
        && project.input() instanceof PlanNode.Aggregate subquery
        && checksSingleRow(project)) {
      return isDeterministic(subquery.input());
    }
    boolean isDeterministicOperator =
        switch (node) {
          case PlanNode.TableScan _,
              PlanNode.OneRow _,
              PlanNode.Filter _,
              PlanNode.Project _,
              PlanNode.Sort _,
              PlanNode.Union _,
              PlanNode.Unnest _,
              PlanNode.Series _ ->
              true;
          case PlanNode.Join join -> !join.type().isAsOf();
          case PlanNode.Aggregate aggregate ->
              aggregate.calls().stream()
                  .allMatch(
                      call ->
                          ORDER_INDEPENDENT_AGGREGATES.contains(call.name())
                              && !call.type().isFloating());
          default -> false;
        };
    return isDeterministicOperator
        && node.listInputs().stream().allMatch(FilterDeriver::isDeterministic);
  }

  /** A scalar subquery takes an arbitrary row, but fails if there are several. */
  private static boolean checksSingleRow(PlanNode.Project project) {
    return project.expressions().size() == 1
        && project.expressions().getFirst() instanceof Call check
        && check.name().equals("case")
        && check.arguments().get(1).toString().contains("More than one row returned by a subquery");
  }

  /** Returns a predicate for the first rows of {@code top}, those that tie with them, and NULLs. */
  private Optional<Expression> findThreshold(PlanNode.TopRows top) {
    SortKey order = top.sortKeys().getFirst();
    Expression key = order.expression();
    PlanNode keys = new PlanNode.Project(new PlanNode.Sort(top, List.of(order)), List.of(key));
    try (PlanExecution execution =
        new PlanExecution(keys, tables, parameters, context, /* rewritesPlan= */ false)) {
      long limit = execution.evaluateRowCount(top.count());
      if (limit > MAX_TOP_ROW_COUNT) {
        return Optional.empty();
      }
      Object threshold = null;
      long precedingRowCount = 0;
      for (Batch batch = execution.readBatch(); batch != null; batch = execution.readBatch()) {
        for (int row = 0; row < batch.rowCount(); row++) {
          boolean isNull = batch.getVector(0).isNull(row);
          threshold = isNull ? threshold : batch.getVector(0).getValue(row);
          precedingRowCount += !isNull || order.nullsFirst() ? 1 : 0;
        }
      }
      // A scan may return rows beyond the threshold, whose join partners were filtered out. They
      // are harmless only if the rows up to the threshold fill the limit.
      if (precedingRowCount < limit) {
        return Optional.empty();
      }
      return Optional.of(
          execution.bindExpression(
              Expression.createPredicate(
                  "or",
                  Expression.createPredicate(
                      order.descending() ? ">=" : "<=", key, new Constant(threshold, key.type())),
                  Expression.createPredicate("is_null", key))));
    }
  }

  private void runFragment(PlanNode fragment, Optional<Expression> outputPredicate) {
    try (PlanExecution execution =
        new PlanExecution(fragment, tables, parameters, context, /* rewritesPlan= */ false)) {
      outputPredicate.ifPresent(execution.getRoot()::narrowRows);
      List<ScanOperator> scans = execution.getScanOperators();
      boolean isEmpty =
          !scans.isEmpty() && hasJoin(fragment) && runUntilLargeScan(execution, scans);
      for (ScanOperator scan : scans) {
        filtersByTableIndex.merge(
            scan.getTableIndex(),
            isEmpty && !scan.isStarted() ? Filter.none() : scan.getInitialFilter(),
            (left, right) -> Filter.or(List.of(left, right)));
      }
    }
  }

  private static boolean hasJoin(PlanNode node) {
    return node instanceof PlanNode.Join
        || node.listInputs().stream().anyMatch(FilterDeriver::hasJoin);
  }

  /** Returns whether the result proved to be empty. */
  private static boolean runUntilLargeScan(PlanExecution execution, List<ScanOperator> scans) {
    long maxRowCount =
        scans.stream().mapToLong(ScanOperator::estimateMaxRowCount).max().orElseThrow();
    scans.stream()
        .filter(scan -> scan.estimateMaxRowCount() >= Math.min(maxRowCount, MAX_BUILD_ROW_COUNT))
        .forEach(
            scan ->
                scan.setStartListener(
                    () -> {
                      throw new LargeScanException();
                    }));
    try {
      return execution.readBatch() == null;
    } catch (LargeScanException _) {
      return false;
    }
  }

  private static final class LargeScanException extends RuntimeException {
    LargeScanException() {
      super(null, null, false, false);
    }
  }
}
