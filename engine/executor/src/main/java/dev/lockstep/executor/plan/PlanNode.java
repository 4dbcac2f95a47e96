package dev.lockstep.executor.plan;

import com.google.common.collect.Lists;
import dev.lockstep.executor.expression.Expression;
import dev.lockstep.executor.expression.Expression.ColumnRef;
import dev.lockstep.executor.expression.NestedCalls;
import dev.lockstep.executor.expression.ValueType;
import dev.lockstep.format.schema.Column;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;

/** An immutable relational operator. Its expressions refer to its input's columns by index. */
public sealed interface PlanNode {
  /**
   * The rows of a table that satisfy {@code conjuncts}.
   *
   * @param outputCount the number of leading {@code columns} that it returns
   */
  record TableScan(
      int tableIndex, List<Column> columns, int outputCount, List<Expression> conjuncts)
      implements PlanNode {}

  /** One row without columns. */
  record OneRow() implements PlanNode {}

  /** The columns {@code outputs} of the rows that satisfy {@code predicate}. */
  record Filter(PlanNode input, Expression predicate, List<ColumnRef> outputs)
      implements PlanNode {}

  /** One column per expression. */
  record Project(PlanNode input, List<Expression> expressions) implements PlanNode {}

  /**
   * Returns the keys, the calls and then the values of GROUPING.
   *
   * @param groupingSets at least one list of indexes into {@code keys}
   * @param groupingCalls the arguments of each GROUPING, as indexes into {@code keys}
   */
  record Aggregate(
      PlanNode input,
      List<Expression> keys,
      List<AggregateCall> calls,
      List<List<Integer>> groupingSets,
      List<List<Integer>> groupingCalls)
      implements PlanNode {
    public static Aggregate of(
        PlanNode input, List<? extends Expression> keys, List<AggregateCall> calls) {
      return new Aggregate(
          input,
          List.copyOf(keys),
          calls,
          List.of(IntStream.range(0, keys.size()).boxed().toList()),
          List.of());
    }

    /** Returns whether a predicate on the output selects whole groups of input rows. */
    public boolean canFilterInput(Expression predicate) {
      List<Integer> columns = predicate.listColumns().stream().boxed().toList();
      return groupingSets.stream().allMatch(set -> !set.isEmpty() && set.containsAll(columns));
    }
  }

  /**
   * Pairs the rows that satisfy all {@code keys} and {@code conditions}. The conditions and {@code
   * outputs} refer to the left columns, followed by the right columns or by the mark.
   */
  record Join(
      JoinType type,
      PlanNode left,
      PlanNode right,
      int leftColumnCount,
      List<JoinKey> keys,
      List<Expression> conditions,
      List<ColumnRef> outputs)
      implements PlanNode {
    /** Returns a join with all its columns. */
    public static Join of(
        JoinType type,
        PlanNode left,
        PlanNode right,
        List<JoinKey> keys,
        List<Expression> conditions) {
      List<ValueType> types = new ArrayList<>(left.listTypes());
      int leftColumnCount = types.size();
      if (type == JoinType.MARK) {
        types.add(ValueType.BOOLEAN);
      } else if (type.returnsPairs()) {
        types.addAll(right.listTypes());
      }
      return new Join(
          type,
          left,
          right,
          leftColumnCount,
          List.copyOf(keys),
          List.copyOf(conditions),
          createColumnRefs(types));
    }
  }

  /** A stable sort. */
  record Sort(PlanNode input, List<SortKey> sortKeys) implements PlanNode {}

  /** The first {@code count} rows of each partition under {@code sortKeys}, in no defined order. */
  record TopRows(
      PlanNode input, List<Expression> partitionKeys, List<SortKey> sortKeys, Expression count)
      implements PlanNode {}

  /** At most {@code count} rows after the first {@code offset}. */
  record Limit(PlanNode input, Expression count, Expression offset) implements PlanNode {}

  /** Appends one column per call. */
  record Window(
      PlanNode input,
      List<Expression> partitionKeys,
      List<SortKey> sortKeys,
      List<WindowCall> calls)
      implements PlanNode {}

  /** The rows of each input in turn. It may have no input. */
  record Union(List<PlanNode> inputs, List<ValueType> types) implements PlanNode {}

  /**
   * Repeats each row for the values of a series, and appends that value.
   *
   * @param arguments start, stop and step
   */
  record Series(PlanNode input, List<Expression> arguments, boolean includesStop)
      implements PlanNode {}

  /** Repeats each row for the elements of its longest list, and appends one element of each. */
  record Unnest(PlanNode input, List<Expression> lists) implements PlanNode {}

  /**
   * Returns {@code body}, in which each {@link CteScan} of {@code id} reads one evaluation of
   * {@code definition}.
   *
   * @param columnIndexes the index by which those scans refer to each column of {@code definition}
   */
  record With(int id, PlanNode definition, List<Integer> columnIndexes, PlanNode body)
      implements PlanNode {}

  /** Columns of the enclosing {@link With} that has this {@code id}. */
  record CteScan(int id, List<ColumnRef> outputs) implements PlanNode {}

  default List<PlanNode> listInputs() {
    return switch (this) {
      case TableScan _, OneRow _, CteScan _ -> List.of();
      case Filter filter -> List.of(filter.input);
      case Project project -> List.of(project.input);
      case Aggregate aggregate -> List.of(aggregate.input);
      case Join join -> List.of(join.left, join.right);
      case Sort sort -> List.of(sort.input);
      case TopRows top -> List.of(top.input);
      case Limit limit -> List.of(limit.input);
      case Window window -> List.of(window.input);
      case Union union -> union.inputs;
      case Series series -> List.of(series.input);
      case Unnest unnest -> List.of(unnest.input);
      case With with -> List.of(with.definition, with.body);
    };
  }

  default List<ValueType> listTypes() {
    return switch (this) {
      case TableScan scan ->
          scan.columns.stream()
              .limit(scan.outputCount)
              .map(column -> ValueType.of(column.type()))
              .toList();
      case OneRow _ -> List.of();
      case Filter filter -> listTypes(filter.outputs);
      case Project project -> listTypes(project.expressions);
      case Aggregate aggregate ->
          Expressions.concat(
              Expressions.concat(
                  listTypes(aggregate.keys), Lists.transform(aggregate.calls, AggregateCall::type)),
              Collections.nCopies(aggregate.groupingCalls.size(), ValueType.BIGINT));
      case Join join -> listTypes(join.outputs);
      case Sort sort -> sort.input.listTypes();
      case TopRows top -> top.input.listTypes();
      case Limit limit -> limit.input.listTypes();
      case Window window ->
          Expressions.concat(
              window.input.listTypes(),
              Lists.transform(window.calls, call -> call.function().type()));
      case Union union -> union.types;
      case Series series ->
          Expressions.concat(series.input.listTypes(), List.of(series.arguments.getFirst().type()));
      case Unnest unnest ->
          Expressions.concat(
              unnest.input.listTypes(), Lists.transform(unnest.lists, NestedCalls::getElementType));
      case With with -> with.body.listTypes();
      case CteScan scan -> listTypes(scan.outputs);
    };
  }

  private static List<ValueType> listTypes(List<? extends Expression> expressions) {
    return expressions.stream().map(Expression::type).toList();
  }

  /** Returns a reference to each output column. */
  default List<ColumnRef> listColumnRefs() {
    return createColumnRefs(listTypes());
  }

  static List<ColumnRef> createColumnRefs(List<ValueType> types) {
    return IntStream.range(0, types.size()).mapToObj(i -> new ColumnRef(i, types.get(i))).toList();
  }
}
