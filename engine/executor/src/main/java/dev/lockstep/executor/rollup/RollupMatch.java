package dev.lockstep.executor.rollup;

import static dev.lockstep.executor.expression.UnsupportedPlanException.checkSupported;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.Iterables;
import dev.lockstep.executor.expression.Expression;
import dev.lockstep.executor.plan.PlanNode;
import dev.lockstep.format.schema.TableSchema;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * An aggregation on the groups of a rollup. It holds for any values in the filter on the table, so
 * executions share it.
 *
 * @param placeholder the scan within {@code aggregate} that stands for the union of the {@link
 *     Sources}
 * @param conjuncts the query's filter on the table, with parameters
 * @param rowValues the columns of {@code placeholder} for a group of one row
 */
public record RollupMatch(
    PlanNode.Aggregate aggregate,
    PlanNode.TableScan placeholder,
    RollupDefinition definition,
    List<Expression> conjuncts,
    List<Expression> rowValues) {
  /**
   * The inputs of one execution.
   *
   * @param groups the scan of the partial aggregates
   * @param wholeBucketRows the same groups as single rows, for the files whose partial aggregates
   *     are not read
   * @param edgeRows the rows of all files in buckets that the query selects in part; null if there
   *     are none
   */
  public record Sources(
      PlanNode.TableScan groups, TableRows wholeBucketRows, @Nullable TableRows edgeRows) {}

  /**
   * {@code boundConjuncts} are {@link #conjuncts} without parameters.
   *
   * @throws UnsupportedPlanException with the reason why the filter does not fit the rollup
   */
  public Sources planSources(List<Expression> boundConjuncts, TableSchema tableSchema) {
    checkSupported(
        boundConjuncts.containsAll(definition.conjuncts), "the query lacks the view's filter");
    RollupColumns columns = new RollupColumns(definition, tableSchema, placeholder.columns());
    List<Expression> groupConjuncts = new ArrayList<>();
    List<Expression> movedBounds = new ArrayList<>();
    List<WholeBuckets.Bound> allBounds = new ArrayList<>();
    for (Expression conjunct : boundConjuncts) {
      if (definition.conjuncts.contains(conjunct)) {
        continue;
      }
      Optional<Expression> resolved = columns.tryResolveExpression(conjunct);
      if (resolved.isPresent()) {
        groupConjuncts.add(resolved.get());
        continue;
      }
      List<WholeBuckets.Bound> bounds = WholeBuckets.listBounds(conjunct, columns, tableSchema);
      if (bounds.isEmpty()) {
        throw columns.createMismatchError(conjunct);
      }
      for (WholeBuckets.Bound bound : bounds) {
        checkSupported(
            !Iterables.any(allBounds, bound::isDisjointFrom), "the time range has no whole bucket");
        allBounds.add(bound);
        groupConjuncts.add(columns.replaceTableColumns(bound.predicate()));
        if (bound.isMoved()) {
          movedBounds.add(bound.predicate());
        }
      }
    }
    return new Sources(
        new PlanNode.TableScan(
            placeholder.tableIndex(),
            columns.listUsedColumns(),
            placeholder.outputCount(),
            groupConjuncts),
        selectRows(boundConjuncts, movedBounds),
        movedBounds.stream()
            .map(bound -> Expression.createPredicate("not", bound))
            .reduce((left, right) -> Expression.createPredicate("or", left, right))
            .map(isEdge -> selectRows(boundConjuncts, List.of(isEdge)))
            .orElse(null));
  }

  private TableRows selectRows(List<Expression> boundConjuncts, List<Expression> predicates) {
    return new TableRows(
        placeholder.tableIndex(),
        ImmutableList.<Expression>builder().addAll(boundConjuncts).addAll(predicates).build(),
        rowValues);
  }
}
