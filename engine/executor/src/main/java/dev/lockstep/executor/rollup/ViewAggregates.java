package dev.lockstep.executor.rollup;

import static dev.lockstep.executor.expression.UnsupportedPlanException.checkSupported;

import dev.lockstep.executor.expression.Constants;
import dev.lockstep.executor.expression.Expression;
import dev.lockstep.executor.expression.Expression.ColumnRef;
import dev.lockstep.executor.expression.Expression.Constant;
import dev.lockstep.executor.expression.UnsupportedPlanException;
import dev.lockstep.executor.plan.PlanNode;
import dev.lockstep.format.schema.Column;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Rewrites the aggregations of the materialized views that mean more than their SQL: those with an
 * archive or with sketches. It runs before the optimizer, which then sees an ordinary plan:
 *
 * <pre>
 * Aggregate(keys, calls) of rows
 *   becomes Aggregate(keys, merges) of Union(Aggregate(keys, measures) of rows, archive)
 * </pre>
 *
 * See journal/view-archives.md. Used for one plan.
 */
public final class ViewAggregates {
  /** The archive of a view is the statement's table at {@code tableIndex}. */
  public record Archive(int tableIndex, List<Column> columns, RollupDefinition definition) {}

  private final Map<Integer, Optional<Archive>> archivesByTableIndex;
  private final UnaryOperator<Expression> binder;
  private final Set<Integer> rewrittenIndexes = new HashSet<>();

  /**
   * Creates a rewriter.
   *
   * @param archivesByTableIndex has a key for each table that such a view reads
   * @param parameters those of the plan. The literals of these views must be part of its cache key.
   */
  public ViewAggregates(
      Map<Integer, Optional<Archive>> archivesByTableIndex, List<List<Constant>> parameters) {
    this.archivesByTableIndex = archivesByTableIndex;
    this.binder = expression -> Constants.fold(expression, parameters);
  }

  /** Returns {@code aggregate} itself unless it is that of such a view. */
  public PlanNode rewriteAggregate(PlanNode.Aggregate aggregate) {
    TableRows rows =
        archivesByTableIndex.isEmpty()
            ? null
            : TableRows.flattenPlan(aggregate.input(), UnaryOperator.identity()).orElse(null);
    Optional<Archive> archive = rows == null ? null : archivesByTableIndex.get(rows.tableIndex());
    if (rows == null || archive == null) {
      return aggregate;
    }
    SplitAggregate split =
        SplitAggregate.splitIntoMeasures(aggregate)
            .orElseThrow(() -> new UnsupportedPlanException("view whose groups cannot be merged"));
    rewrittenIndexes.add(rows.tableIndex());
    List<PlanNode> inputs = new ArrayList<>(List.of(split.partial()));
    archive.ifPresent(found -> inputs.add(scanArchive(found, split.partial(), rows)));
    PlanNode.Aggregate merge = split.merge();
    return new PlanNode.Aggregate(
        new PlanNode.Union(inputs, split.partial().listTypes()),
        merge.keys(),
        merge.calls(),
        merge.groupingSets(),
        merge.groupingCalls());
  }

  /** Returns the columns of the archive that correspond to those of {@code partial}. */
  private PlanNode scanArchive(Archive archive, PlanNode.Aggregate partial, TableRows rows) {
    UnaryOperator<Expression> inliner =
        expression -> binder.apply(TableRows.inlineColumns(expression, rows.outputs()));
    RollupDefinition definition = archive.definition;
    List<@Nullable Integer> columnIds = new ArrayList<>();
    for (Expression key : partial.keys()) {
      columnIds.add(definition.dimensionsById.inverse().get(new Dimension(inliner.apply(key), 1)));
    }
    partial.calls().stream()
        .map(call -> Measure.of(call.rewriteExpressions(inliner)))
        .forEach(measure -> columnIds.add(definition.measuresById.inverse().get(measure)));
    checkSupported(!columnIds.contains(null), "view whose plan does not fit its archive");

    PlanNode scan =
        new PlanNode.TableScan(
            archive.tableIndex, archive.columns, archive.columns.size(), List.of());
    List<Integer> scannedIds = archive.columns.stream().map(Column::id).toList();
    List<ColumnRef> columns = scan.listColumnRefs();
    return new PlanNode.Project(
        scan,
        columnIds.stream().<Expression>map(id -> columns.get(scannedIds.indexOf(id))).toList());
  }

  /** Refuses {@code plan} if it reads the table of such a view without the view's aggregation. */
  public void checkRewritten(PlanNode plan) {
    if (plan instanceof PlanNode.TableScan scan) {
      checkSupported(
          !archivesByTableIndex.containsKey(scan.tableIndex())
              || rewrittenIndexes.contains(scan.tableIndex()),
          "view whose aggregation is not in the plan");
    }
    plan.listInputs().forEach(this::checkRewritten);
  }
}
