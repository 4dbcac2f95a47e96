package dev.lockstep.executor.operator;

import static java.util.Objects.requireNonNull;

import dev.lockstep.executor.expression.Expression;
import dev.lockstep.executor.expression.UnsupportedPlanException;
import dev.lockstep.executor.plan.PlanNode;
import dev.lockstep.executor.rollup.RollupDefinition;
import dev.lockstep.executor.rollup.RollupRewriter;
import dev.lockstep.executor.rollup.TableRows;
import dev.lockstep.format.schema.Rollup;
import dev.lockstep.format.schema.TableName;
import dev.lockstep.format.schema.TableSchema;
import dev.lockstep.scan.RollupRequest;
import dev.lockstep.scan.RollupSplit;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.IdentityHashMap;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the rollups of one execution, since plans are shared between tables and versions, and
 * opens their scans.
 */
final class RollupScans {
  private record Candidate(
      TableName view,
      TableSchema schema,
      RollupRewriter.Rewrite rewrite,
      ScanPlan groups,
      ScanPlan rows,
      List<Expression> rowValues,
      RollupSplit split) {}

  private final PlanExecution execution;
  private final List<RollupDecision> decisions = new ArrayList<>();
  private final IdentityHashMap<PlanNode.TableScan, Operator> operators = new IdentityHashMap<>(2);
  private final List<ScanOperator> groupScans = new ArrayList<>();

  RollupScans(PlanExecution execution) {
    this.execution = execution;
  }

  List<RollupDecision> getDecisions() {
    return decisions;
  }

  /** Returns the operator of a scan that {@link #rewriteAggregate} created, or else null. */
  @Nullable Operator findOperator(PlanNode.TableScan node) {
    return operators.get(node);
  }

  /**
   * Returns an equivalent of {@code aggregate} on the rollup that reads the fewest rows, or itself
   * if none fits.
   */
  PlanNode.Aggregate rewriteAggregate(PlanNode.Aggregate aggregate) {
    List<Candidate> candidates = new ArrayList<>();
    for (int tableIndex : RollupRewriter.listTables(aggregate.input()).stream().toArray()) {
      for (Rollup rollup : execution.getTable(tableIndex).getSchema().rollups()) {
        TableName view =
            new TableName(execution.getTable(tableIndex).getName().dataset(), rollup.viewName());
        try {
          candidates.add(createCandidate(aggregate, tableIndex, rollup, view));
        } catch (UnsupportedPlanException e) {
          decisions.add(new RollupDecision.Unused(view, requireNonNull(e.getMessage())));
        }
      }
    }
    if (candidates.isEmpty()) {
      return aggregate;
    }
    Candidate best = Collections.min(candidates, Comparator.comparingLong(this::estimateRowCount));
    candidates.remove(best);
    candidates.forEach(
        other ->
            decisions.add(
                new RollupDecision.Unused(other.view, "another view reads no more rows")));
    decisions.add(
        new RollupDecision.Used(
            best.view, best.split.aggregatedFileCount(), best.split.rawFileCount()));
    operators.put(best.rewrite.groups(), createOperator(best));
    return best.rewrite.aggregate();
  }

  private Candidate createCandidate(
      PlanNode.Aggregate aggregate, int tableIndex, Rollup rollup, TableName view) {
    TableSchema schema = execution.getTable(tableIndex).getSchema();
    RollupDefinition definition = RollupDefinition.decode(rollup);
    RollupRewriter.Rewrite rewrite =
        RollupRewriter.rewriteAggregate(
            aggregate, tableIndex, schema, definition, execution::bindExpression);
    PlanNode.Project projection = rewrite.wholeBucketRows().createPlan(schema);
    ScanPlan rows = planInput(projection);
    ScanPlan groups = execution.planScan(rewrite.groups());
    RollupSplit split =
        execution
            .getContext()
            .openScan(rows.request())
            .splitByRollup(
                new RollupRequest(
                    rollup.id(),
                    definition.getSchema(),
                    definition.getGroupedColumnIds(),
                    groups.request().columns(),
                    groups.request().filter(),
                    new RollupAggregator(execution.getTable(tableIndex), rollup)))
            .orElseThrow(
                () ->
                    new UnsupportedPlanException("no selected file has usable partial aggregates"));
    return new Candidate(view, schema, rewrite, groups, rows, projection.expressions(), split);
  }

  private ScanPlan planInput(PlanNode.Project projection) {
    return execution.planScan((PlanNode.TableScan) projection.input());
  }

  private long estimateRowCount(Candidate candidate) {
    TableRows edgeRows = candidate.rewrite.edgeRows();
    long edgeRowCount =
        edgeRows == null
            ? 0
            : execution
                .getContext()
                .openScan(planInput(edgeRows.createPlan(candidate.schema)).request())
                .estimateRowCount();
    return candidate.split.groups().estimateRowCount()
        + candidate.split.rows().estimateRowCount()
        + edgeRowCount;
  }

  private Operator createOperator(Candidate candidate) {
    ExecutionContext context = execution.getContext();
    // The execution lists only the scans of rows, whose filters together cover the groups too.
    groupScans.add(
        new ScanOperator(
            candidate.groups.node().tableIndex(),
            candidate.groups.request(),
            candidate.split.groups(),
            context));
    List<Operator> inputs = new ArrayList<>();
    inputs.add(candidate.groups.applyResidual(groupScans.getLast(), context));
    inputs.add(
        new ProjectOperator(
            execution.addScan(candidate.rows, candidate.split.rows()),
            candidate.rowValues,
            context));
    TableRows edgeRows = candidate.rewrite.edgeRows();
    if (edgeRows != null) {
      inputs.add(execution.createOperator(edgeRows.createPlan(candidate.schema)));
    }
    return UnionOperator.ofScans(inputs);
  }

  void close() {
    groupScans.forEach(ScanOperator::close);
  }
}
