package dev.lockstep.executor.operator.group;

import static dev.lockstep.executor.expression.UnsupportedPlanException.checkSupported;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import dev.lockstep.executor.expression.Expression;
import dev.lockstep.executor.expression.Expression.Constant;
import dev.lockstep.executor.expression.UnsupportedPlanException;
import dev.lockstep.executor.operator.ExecutionContext;
import dev.lockstep.executor.operator.Operator;
import dev.lockstep.executor.operator.PlanExecution;
import dev.lockstep.executor.operator.ProjectOperator;
import dev.lockstep.executor.operator.ScanOperator;
import dev.lockstep.executor.operator.ScanPlan;
import dev.lockstep.executor.operator.UnionOperator;
import dev.lockstep.executor.plan.PlanNode;
import dev.lockstep.executor.rollup.RollupMatch;
import dev.lockstep.executor.rollup.RollupMatcher;
import dev.lockstep.executor.rollup.TableRows;
import dev.lockstep.format.filter.Filter;
import dev.lockstep.format.schema.Rollup;
import dev.lockstep.format.schema.TableName;
import dev.lockstep.format.schema.TableSchema;
import dev.lockstep.format.table.Table;
import dev.lockstep.scan.RollupRequest;
import dev.lockstep.scan.RollupSplit;
import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the rollups of one execution, since plans are shared between tables and versions, and
 * opens their scans.
 */
public final class RollupScans {
  /** Aggregating this many rows takes about as long as opening the scans of another rollup. */
  private static final long PLANNING_COST_ROWS = 4_096;

  private record Candidate(
      Table table,
      Rollup rollup,
      RollupMatch match,
      @Nullable TableRows edgeRows,
      ScanPlan groups,
      ScanPlan rows,
      List<Expression> rowValues,
      RollupSplit split) {}

  private final PlanExecution execution;
  private final List<Table> tables;
  private final List<List<Constant>> parameters;
  private final List<Supplier<RollupDecision>> decisions = new ArrayList<>();
  private final IdentityHashMap<PlanNode.TableScan, Operator> operators = new IdentityHashMap<>(2);
  private final List<UsedRollup> usedRollups = new ArrayList<>();

  public RollupScans(PlanExecution execution, List<Table> tables, List<List<Constant>> parameters) {
    this.execution = execution;
    this.tables = tables;
    this.parameters = parameters;
  }

  public int countUsedRollups() {
    return usedRollups.size();
  }

  /** Omits the first {@code skippedCount}. */
  public List<UsedRollup> listUsedRollups(int skippedCount) {
    return List.copyOf(usedRollups.subList(skippedCount, usedRollups.size()));
  }

  public List<RollupDecision> getDecisions() {
    return Lists.transform(decisions, Supplier::get);
  }

  /** Returns the operator of a scan that {@link #rewriteAggregate} created, or else null. */
  public @Nullable Operator findOperator(PlanNode.TableScan node) {
    return operators.get(node);
  }

  /**
   * Returns an equivalent of {@code aggregate} on the rollup that reads the fewest rows, or itself
   * if none fits.
   */
  public PlanNode.Aggregate rewriteAggregate(PlanNode.Aggregate aggregate) {
    List<RollupMatcher.Outcome> outcomes =
        RollupMatcher.matchRollups(aggregate, tables, parameters);
    Candidate best = null;
    long bestRowCount = -1;
    for (RollupMatcher.Outcome outcome : outcomes) {
      Table table = tables.get(outcome.tableIndex());
      Rollup rollup = table.getSchema().rollups().get(outcome.rollupIndex());
      if (outcome.match() == null) {
        rejectRollup(table, rollup, outcome.reason());
        continue;
      }
      if (best != null && best.split.isResident()) {
        rejectRollup(table, rollup, "another view is in memory");
        continue;
      }
      if (best != null && bestRowCount < 0) {
        bestRowCount = estimateRowCount(best);
      }
      if (best != null && bestRowCount < PLANNING_COST_ROWS) {
        rejectRollup(table, rollup, "another view reads few rows");
        continue;
      }
      try {
        Candidate candidate = createCandidate(table, rollup, outcome.match());
        if (best != null) {
          long rowCount = estimateRowCount(candidate);
          checkSupported(rowCount < bestRowCount, "another view reads no more rows");
          rejectRollup(best.table, best.rollup, "another view reads fewer rows");
          bestRowCount = rowCount;
        }
        best = candidate;
      } catch (UnsupportedPlanException e) {
        rejectRollup(table, rollup, requireNonNull(e.getMessage()));
      }
    }
    return best == null ? aggregate : useCandidate(best);
  }

  private PlanNode.Aggregate useCandidate(Candidate candidate) {
    decisions.add(
        () ->
            new RollupDecision.Used(
                getViewName(candidate.table, candidate.rollup),
                candidate.split.aggregatedFileCount(),
                candidate.split.rawFileCount()));
    operators.put(candidate.match.placeholder(), createOperator(candidate));
    return candidate.match.aggregate();
  }

  private void rejectRollup(Table table, Rollup rollup, String reason) {
    decisions.add(() -> new RollupDecision.Unused(getViewName(table, rollup), reason));
  }

  private static TableName getViewName(Table table, Rollup rollup) {
    return new TableName(table.getName().dataset(), rollup.viewName());
  }

  private Candidate createCandidate(Table table, Rollup rollup, RollupMatch match) {
    TableSchema schema = table.getSchema();
    RollupMatch.Sources sources =
        match.planSources(execution.bindExpressions(match.conjuncts()), schema);
    PlanNode.Project projection = sources.wholeBucketRows().createPlan(schema);
    ScanPlan rows = planInput(projection);
    ScanPlan groups = execution.planScan(sources.groups());
    int tableIndex = rows.node().tableIndex();
    Filter keyRange = execution.getKeyRange(tableIndex);
    checkSupported(
        keyRange.isAll()
            || match.definition().getGroupedColumnIds().containsAll(keyRange.getColumnIds()),
        "the view does not group by the shard key");
    RollupSplit split =
        execution
            .openScan(tableIndex, rows.request())
            .splitByRollup(
                new RollupRequest(
                    rollup.id(),
                    match.definition().getSchema(),
                    match.definition().getGroupedColumnIds(),
                    groups.request().columns(),
                    Filter.and(List.of(groups.request().filter(), keyRange)),
                    new RollupAggregator(table, rollup),
                    /* usesCachedPartials= */ true))
            .orElseThrow(
                () ->
                    new UnsupportedPlanException("no selected file has usable partial aggregates"));
    return new Candidate(
        table, rollup, match, sources.edgeRows(), groups, rows, projection.expressions(), split);
  }

  private ScanPlan planInput(PlanNode.Project projection) {
    return execution.planScan((PlanNode.TableScan) projection.input());
  }

  private long estimateRowCount(Candidate candidate) {
    TableRows edgeRows = candidate.edgeRows;
    long edgeRowCount =
        edgeRows == null
            ? 0
            : execution
                .openScan(
                    candidate.rows.node().tableIndex(),
                    planInput(edgeRows.createPlan(candidate.table.getSchema())).request())
                .estimateRowCount();
    return candidate.split.groups().estimateRowCount()
        + candidate.split.rows().estimateRowCount()
        + edgeRowCount;
  }

  private Operator createOperator(Candidate candidate) {
    ExecutionContext context = execution.getContext();
    // The execution lists only the scans of rows, whose filters together cover the groups too.
    int tableIndex = candidate.groups.node().tableIndex();
    ScanOperator groups =
        new ScanOperator(
            tableIndex, candidate.groups.request(), candidate.split.groups(), execution);
    usedRollups.add(
        new UsedRollup(
            tableIndex,
            candidate.rollup.id(),
            candidate.match.definition().getGroupedColumnIds(),
            groups));
    List<Operator> inputs = new ArrayList<>();
    inputs.add(candidate.groups.applyResidual(groups, context));
    inputs.add(
        new ProjectOperator(
            execution.addScan(candidate.rows, candidate.split.rows()),
            candidate.rowValues,
            context));
    TableRows edgeRows = candidate.edgeRows;
    if (edgeRows != null) {
      inputs.add(execution.createOperator(edgeRows.createPlan(candidate.table.getSchema())));
    }
    return new UnionOperator(inputs);
  }

  public void close() {
    usedRollups.forEach(used -> used.groups().close());
  }
}
