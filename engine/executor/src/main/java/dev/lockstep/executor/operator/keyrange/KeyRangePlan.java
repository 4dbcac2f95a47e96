package dev.lockstep.executor.operator.keyrange;

import com.google.common.collect.Iterables;
import dev.lockstep.executor.expression.Expression;
import dev.lockstep.executor.expression.Expression.Call;
import dev.lockstep.executor.expression.Expression.ColumnRef;
import dev.lockstep.executor.expression.ValueType;
import dev.lockstep.executor.operator.PlanExecution;
import dev.lockstep.executor.plan.JoinKey;
import dev.lockstep.executor.plan.JoinType;
import dev.lockstep.executor.plan.PlanNode;
import dev.lockstep.format.schema.Column;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Proves that a plan's rows are the union of its rows for each range of a key, if every scan in it
 * is restricted to that range of its table's first sort column.
 *
 * @param keyColumns the output columns whose values lie in the range
 * @param holdsRows whether the plan's memory can grow with its rows, and not only with the key's
 *     values
 */
public record KeyRangePlan(BitSet keyColumns, boolean holdsRows) {
  /** Returns null if {@code node} cannot run in ranges. */
  public static @Nullable KeyRangePlan analyzeNode(PlanNode node, PlanExecution execution) {
    return switch (node) {
      case PlanNode.TableScan scan when !execution.isRollupScan(scan) ->
          analyzeScan(scan, execution);
      case PlanNode.Join join -> analyzeJoin(join, execution);
      case PlanNode.Filter filter ->
          mapColumns(analyzeNode(filter.input(), execution), filter.outputs());
      case PlanNode.Project project ->
          mapColumns(analyzeNode(project.input(), execution), project.expressions());
      case PlanNode.Window window ->
          analyzePartitions(
              window.input(), window.partitionKeys(), /* holdsRows= */ true, execution);
      case PlanNode.TopRows top ->
          analyzePartitions(top.input(), top.partitionKeys(), /* holdsRows= */ false, execution);
      case PlanNode.Aggregate aggregate
          when aggregate.groupingSets().size() == 1
              && aggregate.groupingSets().getFirst().size() == aggregate.keys().size() ->
          mapColumns(
              analyzePartitions(
                  aggregate.input(),
                  aggregate.keys(),
                  Iterables.any(
                      aggregate.calls(),
                      call ->
                          call.distinct() || call.option() != null || !call.sortKeys().isEmpty()),
                  execution),
              aggregate.keys());
      default -> null;
    };
  }

  private static @Nullable KeyRangePlan analyzeScan(
      PlanNode.TableScan scan, PlanExecution execution) {
    List<Column> sortColumns = execution.getTable(scan.tableIndex()).getSchema().getSortColumns();
    for (int index = 0; index < scan.outputCount() && !sortColumns.isEmpty(); index++) {
      Column column = scan.columns().get(index);
      if (column.id() == sortColumns.getFirst().id()) {
        ColumnRef key = new ColumnRef(index, ValueType.of(column.type()));
        // A lookup of one key has one range, and is spared the estimate.
        if (key.type().isFloating()
            || Iterables.any(
                scan.conjuncts(),
                conjunct ->
                    conjunct instanceof Call call
                        && call.name().equals("=")
                        && call.arguments().contains(key))) {
          return null;
        }
        return new KeyRangePlan(key.listColumns(), /* holdsRows= */ false);
      }
    }
    return null;
  }

  private static @Nullable KeyRangePlan analyzePartitions(
      PlanNode input, List<Expression> keys, boolean holdsRows, PlanExecution execution) {
    KeyRangePlan plan = keys.isEmpty() ? null : analyzeNode(input, execution);
    return plan == null || !Iterables.any(keys, plan::isKey)
        ? null
        : new KeyRangePlan(plan.keyColumns, plan.holdsRows || holdsRows || keys.size() > 1);
  }

  private static @Nullable KeyRangePlan analyzeJoin(PlanNode.Join join, PlanExecution execution) {
    // The result of IN depends on NULLs in other ranges.
    KeyRangePlan right = join.type() == JoinType.MARK ? null : analyzeNode(join.right(), execution);
    KeyRangePlan left = right == null ? null : analyzeNode(join.left(), execution);
    List<JoinKey> equalities =
        join.keys().subList(0, join.keys().size() - (join.type().isAsOf() ? 1 : 0));
    if (left == null
        || right == null
        || !Iterables.any(
            equalities,
            key ->
                left.isKey(key.left())
                    && right.isKey(key.right())
                    && key.left().type().equals(key.right().type()))) {
      return null;
    }
    // A side that an outer join fills with NULLs has that value in every range.
    BitSet columns = new BitSet();
    if (!join.type().keepsUnmatchedRight()) {
      columns.or(left.keyColumns);
    }
    if (!join.type().keepsUnmatchedLeft()) {
      right.keyColumns.stream().forEach(index -> columns.set(join.leftColumnCount() + index));
    }
    return mapColumns(new KeyRangePlan(columns, /* holdsRows= */ true), join.outputs());
  }

  private static @Nullable KeyRangePlan mapColumns(
      @Nullable KeyRangePlan input, List<? extends Expression> outputs) {
    if (input == null) {
      return null;
    }
    BitSet columns = new BitSet();
    for (int index = 0; index < outputs.size(); index++) {
      columns.set(index, input.isKey(outputs.get(index)));
    }
    return new KeyRangePlan(columns, input.holdsRows);
  }

  private boolean isKey(Expression expression) {
    return expression instanceof ColumnRef column && keyColumns.get(column.index());
  }
}
