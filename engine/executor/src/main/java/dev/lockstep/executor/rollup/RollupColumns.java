package dev.lockstep.executor.rollup;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import dev.lockstep.executor.expression.Expression;
import dev.lockstep.executor.expression.Expression.Call;
import dev.lockstep.executor.expression.Expression.ColumnRef;
import dev.lockstep.executor.expression.TimeSteps;
import dev.lockstep.executor.expression.UnsupportedPlanException;
import dev.lockstep.executor.expression.ValueType;
import dev.lockstep.executor.plan.AggregateCall;
import dev.lockstep.format.schema.Column;
import dev.lockstep.format.schema.TableSchema;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;

/**
 * Expresses a query's expressions and aggregates in the columns of one rollup, which it numbers by
 * their first use. Not thread-safe.
 */
final class RollupColumns {
  private final RollupDefinition definition;
  private final TableSchema tableSchema;
  private final List<Column> usedColumns;
  private final boolean hasComputedKeys;

  RollupColumns(RollupDefinition definition, TableSchema tableSchema, List<Column> usedColumns) {
    this.usedColumns = new ArrayList<>(usedColumns);
    this.definition = definition;
    this.tableSchema = tableSchema;
    this.hasComputedKeys =
        Iterables.any(
            definition.dimensionsById.values(),
            dimension -> dimension.expression() instanceof Call);
  }

  List<Column> listUsedColumns() {
    return List.copyOf(usedColumns);
  }

  private Expression useColumn(int id) {
    Column column = definition.getSchema().getColumn(id);
    return new ColumnRef(TableRows.ensureColumn(usedColumns, column), ValueType.of(column.type()));
  }

  /**
   * Returns the resolution at which the rollup has a table's column, or 0 if it lacks the column.
   */
  long getStepMicros(ColumnRef column) {
    Dimension dimension = definition.dimensionsById.get(TableRows.getColumnId(column));
    return dimension != null && dimension.expression().equals(column) ? dimension.stepMicros() : 0;
  }

  /** Returns whether {@code expression} has one value for all rows of a group. */
  private boolean canResolve(Expression expression) {
    return findMissingColumn(expression).isEmpty();
  }

  Optional<Expression> tryResolveExpression(Expression expression) {
    return canResolve(expression)
        ? Optional.of(
            replaceTableColumns(replaceComputedKeys(expression, (id, _) -> useColumn(id))))
        : Optional.empty();
  }

  /** Throws {@link UnsupportedPlanException} unless {@link #canResolve}. */
  Expression resolveExpression(Expression expression) {
    return tryResolveExpression(expression).orElseThrow(() -> createMismatchError(expression));
  }

  UnsupportedPlanException createMismatchError(Expression unresolvable) {
    ColumnRef missing = findMissingColumn(unresolvable).orElseThrow();
    return new UnsupportedPlanException(
        (getStepMicros(missing) == 0 ? "not grouped by " : "buckets too coarse for ")
            + tableSchema.getColumn(TableRows.getColumnId(missing)).name());
  }

  /**
   * Like {@link #resolveExpression}, for an expression that is known to have one value for all rows
   * of a group.
   */
  Expression replaceTableColumns(Expression expression) {
    return expression.replaceColumns(
        column ->
            TableRows.isTableColumn(column) ? useColumn(TableRows.getColumnId(column)) : column);
  }

  private Optional<ColumnRef> findMissingColumn(Expression expression) {
    for (var use :
        TimeSteps.findSteps(replaceComputedKeys(expression, ColumnRef::new)).entrySet()) {
      if (TableRows.isTableColumn(use.getKey())) {
        long stepMicros = getStepMicros(use.getKey());
        if (stepMicros == 0 || use.getValue() % stepMicros != 0) {
          return Optional.of(use.getKey());
        }
      }
    }
    return Optional.empty();
  }

  private Expression replaceComputedKeys(
      Expression expression, BiFunction<Integer, ValueType, Expression> replacement) {
    if (!(expression instanceof Call call) || !hasComputedKeys) {
      return expression;
    }
    Integer id = definition.dimensionsById.inverse().get(new Dimension(call, 1));
    return id != null
        ? replacement.apply(id, call.type())
        : new Call(
            call.name(),
            Lists.transform(
                call.arguments(), argument -> replaceComputedKeys(argument, replacement)),
            call.type());
  }

  /**
   * Returns a call over groups that equals {@code call} over their rows, or throws {@link
   * UnsupportedPlanException}.
   */
  AggregateCall resolveCall(AggregateCall call) {
    if (Measure.ignoresDuplicates(call)
        && (call.distinct() || Iterables.all(call.listInputs(), this::canResolve))) {
      return call.rewriteExpressions(this::resolveExpression);
    }
    AggregateCall unfiltered =
        new AggregateCall(
            call.name(),
            call.arguments(),
            call.type(),
            call.distinct(),
            null,
            call.sortKeys(),
            call.option());
    return mergeMeasures(call, Measure.decomposeCall(call), null)
        .or(() -> mergeMeasures(call, Measure.decomposeCall(unfiltered), call.filter()))
        .or(() -> mergeRowCounts(call))
        .orElseThrow(() -> new UnsupportedPlanException("lacks the aggregate " + call.name()));
  }

  private Optional<AggregateCall> mergeMeasures(
      AggregateCall call, List<Measure> measures, @Nullable Expression groupFilter) {
    Map<Measure, Integer> ids = definition.measuresById.inverse();
    if (measures.isEmpty() || !ids.keySet().containsAll(measures)) {
      return Optional.empty();
    }
    return Optional.of(
        Measure.createMerge(
            call,
            measures.stream().map(measure -> useColumn(requireNonNull(ids.get(measure)))).toList(),
            groupFilter == null ? null : resolveExpression(groupFilter)));
  }

  /** Counts a value that is NULL in either all or none of a group's rows. */
  private Optional<AggregateCall> mergeRowCounts(AggregateCall call) {
    if (!call.name().equals("count") || call.arguments().isEmpty() || !call.sortKeys().isEmpty()) {
      return Optional.empty();
    }
    boolean isNeverNull =
        call.arguments().getFirst() instanceof ColumnRef column
            && TableRows.isTableColumn(column)
            && !tableSchema.getColumn(TableRows.getColumnId(column)).nullable();
    return mergeMeasures(
        call,
        List.of(Measure.ROW_COUNT),
        isNeverNull ? call.filter() : Measure.decomposeCall(call).getFirst().createRowCondition());
  }
}
