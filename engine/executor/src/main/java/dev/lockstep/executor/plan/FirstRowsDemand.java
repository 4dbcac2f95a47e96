package dev.lockstep.executor.plan;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import dev.lockstep.executor.expression.Expression;
import dev.lockstep.executor.expression.Expression.ColumnRef;
import dev.lockstep.executor.expression.ScanFilters;
import dev.lockstep.executor.expression.ValueType;
import dev.lockstep.format.schema.Column;
import dev.lockstep.scan.FirstRowsRequest;
import dev.lockstep.scan.vector.Layout;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * States that an operator needs only the first rows of each key of {@code node}. It has the meaning
 * of a {@link FirstRowsRequest}, in terms of that node's columns.
 */
public record FirstRowsDemand(
    PlanNode node,
    BitSet keyColumns,
    Expression order,
    boolean descending,
    int count,
    List<Expression> required) {
  private static final int MAX_COUNT = 100;
  private static final Set<String> GREATEST_FUNCTIONS =
      Set.of("max", "arg_max", "argmax", "max_by");
  private static final Set<String> LEAST_FUNCTIONS = Set.of("min", "arg_min", "argmin", "min_by");

  /** Returns the demand on a scan of {@code top}, which keeps {@code count} rows per partition. */
  public static Optional<FirstRowsDemand> findForTopRows(PlanNode.TopRows top, long count) {
    if (top.partitionKeys().isEmpty() || count < 1 || count > MAX_COUNT) {
      return Optional.empty();
    }
    return top.sortKeys().stream()
        .filter(key -> !top.partitionKeys().contains(key.expression()))
        .findFirst()
        .flatMap(
            key ->
                new FirstRowsDemand(
                        top.input(),
                        Expressions.listColumns(top.partitionKeys()),
                        key.expression(),
                        key.descending(),
                        (int) count,
                        List.of())
                    .pushToScan());
  }

  /** Returns a demand on a scan if all calls choose a row by the same extreme of one column. */
  public static Optional<FirstRowsDemand> findForAggregate(PlanNode.Aggregate aggregate) {
    List<AggregateCall> calls = aggregate.calls();
    boolean descending = Iterables.all(calls, call -> GREATEST_FUNCTIONS.contains(call.name()));
    if (calls.isEmpty()
        || (!descending && !Iterables.all(calls, call -> LEAST_FUNCTIONS.contains(call.name())))) {
      return Optional.empty();
    }
    Expression order = calls.getFirst().arguments().getLast();
    if (aggregate.keys().isEmpty()
        || Iterables.any(
            calls, call -> call.filter() != null || !call.arguments().getLast().equals(order))) {
      return Optional.empty();
    }
    List<Expression> values = calls.stream().map(call -> call.arguments().getFirst()).toList();
    return new FirstRowsDemand(
            aggregate.input(),
            Expressions.listColumns(aggregate.keys()),
            order,
            descending,
            1,
            values)
        .pushToScan();
  }

  /** An operator treats rows alike that agree in the columns it tests, so those become keys. */
  private Optional<FirstRowsDemand> pushToScan() {
    if (!(order instanceof ColumnRef) || !Iterables.all(required, ColumnRef.class::isInstance)) {
      return Optional.empty();
    }
    return switch (node) {
      case PlanNode.TableScan _ -> Optional.of(this);
      case PlanNode.Project project ->
          mapToInput(project.input(), project.expressions(), List.of()).pushToScan();
      case PlanNode.Filter filter ->
          mapToInput(filter.input(), filter.outputs(), List.of(filter.predicate())).pushToScan();
      case PlanNode.Join join ->
          mapToInput(join, join.outputs(), join.conditions()).pushIntoJoin(join);
      default -> Optional.empty();
    };
  }

  private FirstRowsDemand mapToInput(
      PlanNode input, List<? extends Expression> definitions, List<Expression> tests) {
    BitSet inputKeys = Expressions.listColumns(tests);
    keyColumns.stream().forEach(index -> inputKeys.or(definitions.get(index).listColumns()));
    return replaceNode(
        input,
        inputKeys,
        column -> ScanFilters.removeCasts(definitions.get(((ColumnRef) column).index())));
  }

  private FirstRowsDemand replaceNode(
      PlanNode input, BitSet inputKeys, UnaryOperator<Expression> mapper) {
    return new FirstRowsDemand(
        input,
        inputKeys,
        mapper.apply(order),
        descending,
        count,
        Expressions.rewriteAll(required, mapper));
  }

  /** This demand refers to the left columns of {@code join}, followed by the right ones. */
  private Optional<FirstRowsDemand> pushIntoJoin(PlanNode.Join join) {
    int leftCount = join.leftColumnCount();
    boolean isLeft = Expressions.readsOnlyBefore(order, leftCount);
    if (!(isLeft ? join.type().canFilterLeft() : join.type().canFilterRight())
        || Iterables.any(
            required, column -> Expressions.readsOnlyBefore(column, leftCount) != isLeft)) {
      return Optional.empty();
    }
    BitSet inputKeys =
        Expressions.listColumns(
            Lists.transform(join.keys(), isLeft ? JoinKey::left : JoinKey::right));
    inputKeys.or(
        isLeft ? keyColumns.get(0, leftCount) : keyColumns.get(leftCount, Integer.MAX_VALUE));
    return replaceNode(
            isLeft ? join.left() : join.right(),
            inputKeys,
            column -> Expressions.shiftColumns(column, isLeft ? 0 : -leftCount))
        .pushToScan();
  }

  /**
   * Returns the request for a scan of {@code columns}, or empty if their types do not permit one.
   *
   * @param residual what is tested on the scan's rows
   */
  public Optional<FirstRowsRequest> toRequest(List<Column> columns, @Nullable Expression residual) {
    BitSet keyIndexes = residual == null ? new BitSet() : residual.listColumns();
    keyIndexes.or(keyColumns);
    List<Column> keys = keyIndexes.stream().mapToObj(columns::get).toList();
    Column orderColumn = columns.get(((ColumnRef) order).index());
    if (order.type().getLayout() != Layout.LONGS
        || order.type().isWide()
        || keys.contains(orderColumn)
        || Iterables.any(keys, key -> ValueType.of(key.type()).isFloating())) {
      return Optional.empty();
    }
    List<Column> requiredColumns =
        Expressions.listColumns(required).stream().mapToObj(columns::get).toList();
    return Optional.of(new FirstRowsRequest(keys, orderColumn, descending, count, requiredColumns));
  }
}
