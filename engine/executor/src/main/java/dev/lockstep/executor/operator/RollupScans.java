package dev.lockstep.executor.operator;

import static dev.lockstep.executor.expression.UnsupportedPlanException.checkSupported;
import static java.util.Objects.requireNonNull;

import dev.lockstep.executor.expression.Expression;
import dev.lockstep.executor.expression.UnsupportedPlanException;
import dev.lockstep.executor.plan.PlanNode;
import dev.lockstep.executor.rollup.BoundPlan;
import dev.lockstep.executor.rollup.RollupDefinition;
import dev.lockstep.executor.rollup.RollupRewriter;
import dev.lockstep.executor.rollup.TableRows;
import dev.lockstep.format.schema.Rollup;
import dev.lockstep.format.schema.TableName;
import dev.lockstep.format.schema.TableSchema;
import dev.lockstep.format.table.Table;
import dev.lockstep.scan.RollupRequest;
import dev.lockstep.scan.RollupSplit;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.IdentityHashMap;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the rollups of one execution, since plans are shared between tables and versions, and
 * opens their scans.
 */
final class RollupScans {
  /** Aggregating this many rows takes about as long as opening the scans of another rollup. */
  private static final long PLANNING_COST_ROWS = 4_096;

  private record Match(
      TableName view,
      Table table,
      Rollup rollup,
      RollupDefinition definition,
      RollupRewriter.Rewrite rewrite) {}

  private record Candidate(
      TableName view,
      TableSchema schema,
      RollupRewriter.Rewrite rewrite,
      ScanPlan groups,
      ScanPlan rows,
      List<Expression> rowValues,
      RollupSplit split) {}

  private final PlanExecution execution;
  private final BoundPlan plan;
  private final List<RollupDecision> decisions = new ArrayList<>();
  private final IdentityHashMap<PlanNode.TableScan, Operator> operators = new IdentityHashMap<>(2);
  private final List<ScanOperator> groupScans = new ArrayList<>();

  RollupScans(PlanExecution execution) {
    this.execution = execution;
    this.plan = new BoundPlan(execution::bindExpression);
  }

  int countUsedRollups() {
    return operators.size();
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
    List<Match> matches = listMatches(aggregate);
    Candidate best = null;
    long bestRowCount = Long.MAX_VALUE;
    for (Match match : matches) {
      if (bestRowCount < PLANNING_COST_ROWS) {
        decisions.add(new RollupDecision.Unused(match.view, "another view reads few rows"));
        continue;
      }
      try {
        Candidate candidate = createCandidate(match);
        long rowCount = matches.size() == 1 ? 0 : estimateRowCount(candidate);
        checkSupported(rowCount < bestRowCount, "another view reads no more rows");
        if (best != null) {
          decisions.add(new RollupDecision.Unused(best.view, "another view reads fewer rows"));
        }
        best = candidate;
        bestRowCount = rowCount;
      } catch (UnsupportedPlanException e) {
        decisions.add(new RollupDecision.Unused(match.view, requireNonNull(e.getMessage())));
      }
    }
    if (best == null) {
      return aggregate;
    }
    decisions.add(
        new RollupDecision.Used(
            best.view, best.split.aggregatedFileCount(), best.split.rawFileCount()));
    operators.put(best.rewrite.groups(), createOperator(best));
    return best.rewrite.aggregate();
  }

  /** Returns the rollups that fit {@code aggregate}, those with the fewest keys first. */
  private List<Match> listMatches(PlanNode.Aggregate aggregate) {
    List<Match> matches = new ArrayList<>();
    for (int tableIndex : RollupRewriter.listTables(aggregate.input()).stream().toArray()) {
      Table table = execution.getTable(tableIndex);
      for (Rollup rollup : table.getSchema().rollups()) {
        TableName view = new TableName(table.getName().dataset(), rollup.viewName());
        try {
          RollupDefinition definition = RollupDefinition.decode(rollup);
          matches.add(
              new Match(
                  view,
                  table,
                  rollup,
                  definition,
                  RollupRewriter.rewriteAggregate(
                      aggregate, tableIndex, table.getSchema(), definition, plan)));
        } catch (UnsupportedPlanException e) {
          decisions.add(new RollupDecision.Unused(view, requireNonNull(e.getMessage())));
        }
      }
    }
    matches.sort(Comparator.comparingInt(match -> match.definition.countKeys()));
    return matches;
  }

  private Candidate createCandidate(Match match) {
    TableSchema schema = match.table.getSchema();
    RollupRewriter.Rewrite rewrite = match.rewrite;
    PlanNode.Project projection = rewrite.wholeBucketRows().createPlan(schema);
    ScanPlan rows = planInput(projection);
    ScanPlan groups = execution.planScan(rewrite.groups());
    RollupSplit split =
        execution
            .getContext()
            .openScan(rows.request())
            .splitByRollup(
                new RollupRequest(
                    match.rollup.id(),
                    match.definition.getSchema(),
                    match.definition.getGroupedColumnIds(),
                    groups.request().columns(),
                    groups.request().filter(),
                    new RollupAggregator(match.table, match.rollup)))
            .orElseThrow(
                () ->
                    new UnsupportedPlanException("no selected file has usable partial aggregates"));
    return new Candidate(
        match.view, schema, rewrite, groups, rows, projection.expressions(), split);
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
    return new UnionOperator(inputs);
  }

  void close() {
    groupScans.forEach(ScanOperator::close);
  }
}
