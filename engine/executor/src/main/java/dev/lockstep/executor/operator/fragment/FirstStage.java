package dev.lockstep.executor.operator.fragment;

import dev.lockstep.executor.expression.Constants;
import dev.lockstep.executor.expression.Expression;
import dev.lockstep.executor.operator.ExecutionContext;
import dev.lockstep.executor.operator.MemoryScope;
import dev.lockstep.executor.operator.PlanExecution;
import dev.lockstep.executor.operator.ScanPlan;
import dev.lockstep.executor.plan.PlanNode;
import dev.lockstep.executor.rows.RowBuffer;
import dev.lockstep.format.filter.Filter;
import dev.lockstep.format.table.Table;
import dev.lockstep.scan.Scan;
import dev.lockstep.scan.ScanRequest;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;

/** What each fragment of one task computes from its rows. */
public final class FirstStage {
  /**
   * A stage that reads only one table.
   *
   * @param computation equal in two stages only if they compute the same from the same rows
   */
  public record OfOneTable(ScanRequest request, Object computation) {}

  private final PlanNode plan;
  private final List<Table> tables;
  private final List<List<Expression.Constant>> parameters;
  private final FragmentRunner.Task task;

  /** {@code root} is the plan of the whole statement. */
  public FirstStage(
      PlanNode root,
      List<Table> tables,
      List<List<Expression.Constant>> parameters,
      FragmentRunner.Task task) {
    PlanNode node = FragmentPlans.listNodes(root).get(task.nodeIndex());
    this.plan = SplitPlan.splitNode(node).orElseThrow().partial();
    this.tables = tables;
    this.parameters = parameters;
    this.task = task;
  }

  /** Returns the encoded result for the rows of {@code scanner} in {@code keyRange}. */
  public byte[] computeResult(
      ExecutionContext context, Filter keyRange, Function<ScanRequest, Scan> scanner) {
    try (MemoryScope memory = new MemoryScope(context);
        PlanExecution execution =
            PlanExecution.openFragment(
                plan,
                tables,
                parameters,
                memory,
                new FragmentInputs.Rows(task.tableIndex(), keyRange, scanner))) {
      return FragmentCodec.encodeRows(execution, task.maxResultBytes());
    }
  }

  /** Merges the equal groups of concatenated {@code results} of an aggregation. */
  public byte[] combineResults(ExecutionContext context, byte[] results) {
    // The states of an aggregation's own first stage are its results.
    SplitPlan split = SplitPlan.splitNode(plan).orElse(null);
    if (split == null || !split.partial().equals(plan)) {
      return results;
    }
    try (MemoryScope memory = new MemoryScope(context)) {
      RowBuffer rows = new RowBuffer(memory);
      FragmentCodec.decodeRows(results, plan.listTypes(), rows);
      try (PlanExecution execution =
          PlanExecution.openFragment(
              split.merge(),
              tables,
              parameters,
              memory,
              new FragmentInputs.Results(rows.getRows()))) {
        return FragmentCodec.encodeRows(execution, task.maxResultBytes());
      }
    }
  }

  /** Returns empty unless this is an aggregation without a join. */
  public Optional<OfOneTable> describeAggregation() {
    if (!(plan instanceof PlanNode.Aggregate aggregate)) {
      return Optional.empty();
    }
    List<Object> steps = new ArrayList<>();
    steps.add(bindExpressions(aggregate.keys()));
    aggregate.calls().forEach(call -> steps.add(call.rewriteExpressions(this::bindExpression)));
    for (PlanNode node : FragmentPlans.listNodes(aggregate.input())) {
      switch (node) {
        case PlanNode.Project project -> steps.add(bindExpressions(project.expressions()));
        case PlanNode.Filter filter ->
            steps.add(Map.entry(bindExpression(filter.predicate()), filter.outputs()));
        case PlanNode.TableScan scan -> {
          ScanPlan scanPlan =
              ScanPlan.create(
                  scan, bindExpressions(scan.conjuncts()), tables.get(scan.tableIndex()));
          List<Object> computation =
              List.of(
                  steps,
                  scanPlan.request().columns(),
                  scan.outputCount(),
                  Optional.ofNullable(scanPlan.residual()));
          return Optional.of(new OfOneTable(scanPlan.request(), computation));
        }
        default -> {
          return Optional.empty();
        }
      }
    }
    return Optional.empty();
  }

  private Expression bindExpression(Expression expression) {
    return Constants.fold(expression, parameters);
  }

  private List<Expression> bindExpressions(List<Expression> expressions) {
    return expressions.stream().map(this::bindExpression).toList();
  }
}
