package dev.lockstep.executor.plan;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import dev.lockstep.executor.expression.Expression;
import dev.lockstep.executor.expression.Expression.ColumnRef;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/** Removes the columns, calls and projections that the result does not need. */
final class ColumnPruning {
  /** A pruned node, and the indexes that its columns had before. */
  private record Input(PlanNode node, BitSet columns) {
    Expression remap(Expression expression) {
      return Expressions.compactColumns(expression, columns);
    }

    List<Expression> remapAll(List<? extends Expression> expressions) {
      return Expressions.rewriteAll(expressions, this::remap);
    }
  }

  private final Map<Integer, BitSet> cteColumns = new HashMap<>();

  private ColumnPruning() {}

  static PlanNode prunePlan(PlanNode plan) {
    return new ColumnPruning().pruneInput(plan, plan.listColumnRefs()).node();
  }

  private Input pruneInput(PlanNode node, Iterable<? extends Expression> uses) {
    BitSet columns = Expressions.listColumns(uses);
    return new Input(pruneNode(node, columns), columns);
  }

  /**
   * Returns a plan for exactly the {@code required} columns of {@code node}, in ascending order.
   */
  private PlanNode pruneNode(PlanNode node, BitSet required) {
    List<ColumnRef> outputs = selectElements(node.listColumnRefs(), required, 0);
    return switch (node) {
      case PlanNode.TableScan scan -> pruneScan(scan, required);
      case PlanNode.OneRow _ -> node;
      case PlanNode.Filter filter -> {
        Input input =
            pruneInput(filter.input(), Iterables.concat(outputs, List.of(filter.predicate())));
        yield new PlanNode.Filter(
            input.node, input.remap(filter.predicate()), compactColumnRefs(outputs, input.columns));
      }
      case PlanNode.Project project -> {
        List<Expression> expressions = selectElements(project.expressions(), required, 0);
        Input input = pruneInput(project.input(), expressions);
        yield createProjection(input.node, input.remapAll(expressions));
      }
      case PlanNode.Aggregate aggregate -> pruneAggregate(aggregate, required, outputs);
      case PlanNode.Join join -> pruneJoin(join, outputs);
      case PlanNode.Sort sort -> {
        Input input =
            pruneInput(
                sort.input(), Iterables.concat(outputs, SortKey.listExpressions(sort.sortKeys())));
        yield createProjection(
            new PlanNode.Sort(input.node, SortKey.rewriteAll(sort.sortKeys(), input::remap)),
            input.remapAll(outputs));
      }
      case PlanNode.TopRows top -> {
        Input input =
            pruneInput(
                top.input(),
                Iterables.concat(
                    outputs, top.partitionKeys(), SortKey.listExpressions(top.sortKeys())));
        yield createProjection(
            new PlanNode.TopRows(
                input.node,
                input.remapAll(top.partitionKeys()),
                SortKey.rewriteAll(top.sortKeys(), input::remap),
                top.count()),
            input.remapAll(outputs));
      }
      case PlanNode.Limit limit ->
          new PlanNode.Limit(pruneNode(limit.input(), required), limit.count(), limit.offset());
      case PlanNode.Window window -> pruneWindow(window, required, outputs);
      case PlanNode.Union union ->
          new PlanNode.Union(
              union.inputs().stream().map(input -> pruneNode(input, required)).toList(),
              selectElements(union.types(), required, 0));
      case PlanNode.Series series -> {
        Input input =
            pruneInput(
                series.input(),
                Iterables.concat(
                    selectElements(series.input().listColumnRefs(), required, 0),
                    series.arguments()));
        yield createProjection(
            new PlanNode.Series(
                input.node, input.remapAll(series.arguments()), series.includesStop()),
            input.remapAll(outputs));
      }
      case PlanNode.Unnest unnest -> pruneUnnest(unnest, required, outputs);
      case PlanNode.With with -> {
        PlanNode body = pruneNode(with.body(), required);
        BitSet columns = cteColumns.getOrDefault(with.id(), new BitSet());
        yield new PlanNode.With(
            with.id(),
            pruneNode(with.definition(), columns),
            columns.stream().boxed().toList(),
            body);
      }
      case PlanNode.CteScan scan -> {
        cteColumns.computeIfAbsent(scan.id(), _ -> new BitSet()).or(required);
        yield new PlanNode.CteScan(scan.id(), outputs);
      }
    };
  }

  /** Returns the elements whose index plus {@code offset} is in {@code indexes}. */
  private static <T> List<T> selectElements(List<T> elements, BitSet indexes, int offset) {
    return indexes.get(offset, offset + elements.size()).stream().mapToObj(elements::get).toList();
  }

  private static List<ColumnRef> compactColumnRefs(List<ColumnRef> columns, BitSet keptColumns) {
    return columns.stream()
        .map(column -> (ColumnRef) Expressions.compactColumns(column, keptColumns))
        .toList();
  }

  private static PlanNode createProjection(PlanNode input, List<Expression> expressions) {
    if (input instanceof PlanNode.Project inner
        && (selectsColumns(expressions) || selectsColumns(inner.expressions()))) {
      return createProjection(
          inner.input(),
          Expressions.rewriteAll(
              expressions,
              expression ->
                  expression.replaceColumns(column -> inner.expressions().get(column.index()))));
    }
    return Iterables.elementsEqual(expressions, input.listColumnRefs())
        ? input
        : new PlanNode.Project(input, expressions);
  }

  private static boolean selectsColumns(List<Expression> expressions) {
    return expressions.stream().filter(ColumnRef.class::isInstance).distinct().count()
        == expressions.size();
  }

  private static PlanNode pruneScan(PlanNode.TableScan scan, BitSet required) {
    List<Integer> order =
        IntStream.concat(required.stream(), Expressions.listColumns(scan.conjuncts()).stream())
            .distinct()
            .boxed()
            .toList();
    return new PlanNode.TableScan(
        scan.tableIndex(),
        order.stream().map(scan.columns()::get).toList(),
        required.cardinality(),
        Expressions.rewriteAll(
            scan.conjuncts(), conjunct -> conjunct.remapColumns(order::indexOf)));
  }

  private PlanNode pruneAggregate(
      PlanNode.Aggregate aggregate, BitSet required, List<ColumnRef> outputs) {
    int keyCount = aggregate.keys().size();
    List<AggregateCall> calls = selectElements(aggregate.calls(), required, keyCount);
    Input input =
        pruneInput(
            aggregate.input(),
            Iterables.concat(
                aggregate.keys(),
                Iterables.concat(Lists.transform(calls, AggregateCall::listInputs))));
    PlanNode.Aggregate pruned =
        new PlanNode.Aggregate(
            input.node,
            input.remapAll(aggregate.keys()),
            calls.stream().map(call -> call.rewriteExpressions(input::remap)).toList(),
            aggregate.groupingSets(),
            selectElements(
                aggregate.groupingCalls(), required, keyCount + aggregate.calls().size()));
    BitSet kept = (BitSet) required.clone();
    kept.set(0, keyCount);
    return createProjection(
        splitTableSummary(pruned), List.copyOf(compactColumnRefs(outputs, kept)));
  }

  /** Alone, each of a table's count, minimum and maximum needs at most a few of its files. */
  private static PlanNode splitTableSummary(PlanNode.Aggregate aggregate) {
    boolean isSummary =
        aggregate.calls().size() > 1
            && aggregate.keys().isEmpty()
            && aggregate.groupingSets().size() == 1
            && aggregate.groupingCalls().isEmpty()
            && aggregate.input() instanceof PlanNode.TableScan scan
            && scan.conjuncts().isEmpty()
            && aggregate.calls().stream()
                .allMatch(call -> call.isRowCount() || call.isColumnBound());
    return isSummary
        ? JoinOrder.createCrossProduct(
            aggregate.calls().stream()
                .map(
                    call ->
                        prunePlan(
                            PlanNode.Aggregate.of(aggregate.input(), List.of(), List.of(call))))
                .toList())
        : aggregate;
  }

  private PlanNode pruneJoin(PlanNode.Join join, List<ColumnRef> outputs) {
    int leftCount = join.leftColumnCount();
    BitSet columns = Expressions.listColumns(Iterables.concat(outputs, join.conditions()));
    if (join.type() == JoinType.MARK) {
      columns.clear(leftCount);
    }
    for (JoinKey key : join.keys()) {
      columns.or(key.left().listColumns());
      columns.or(Expressions.shiftColumns(key.right(), leftCount).listColumns());
    }
    Input left = pruneInput(join.left(), selectElements(join.left().listColumnRefs(), columns, 0));
    Input right =
        pruneInput(join.right(), selectElements(join.right().listColumnRefs(), columns, leftCount));
    return new PlanNode.Join(
        join.type(),
        left.node,
        right.node,
        left.columns.cardinality(),
        join.keys().stream()
            .map(
                key ->
                    new JoinKey(left.remap(key.left()), key.operator(), right.remap(key.right())))
            .toList(),
        Expressions.rewriteAll(
            join.conditions(), condition -> Expressions.compactColumns(condition, columns)),
        compactColumnRefs(outputs, columns));
  }

  /** Every list stays, since any of them can be the longest. */
  private PlanNode pruneUnnest(PlanNode.Unnest unnest, BitSet required, List<ColumnRef> outputs) {
    List<ColumnRef> inputColumns = unnest.input().listColumnRefs();
    Input input =
        pruneInput(
            unnest.input(),
            Iterables.concat(selectElements(inputColumns, required, 0), unnest.lists()));
    BitSet kept = (BitSet) input.columns.clone();
    kept.set(inputColumns.size(), inputColumns.size() + unnest.lists().size());
    return createProjection(
        new PlanNode.Unnest(input.node, input.remapAll(unnest.lists())),
        List.copyOf(compactColumnRefs(outputs, kept)));
  }

  private PlanNode pruneWindow(PlanNode.Window window, BitSet required, List<ColumnRef> outputs) {
    List<ColumnRef> inputColumns = window.input().listColumnRefs();
    List<WindowCall> calls = selectElements(window.calls(), required, inputColumns.size());
    if (calls.isEmpty()) {
      return pruneNode(window.input(), required);
    }
    Input input =
        pruneInput(
            window.input(),
            Iterables.concat(
                selectElements(inputColumns, required, 0),
                window.partitionKeys(),
                SortKey.listExpressions(window.sortKeys()),
                Iterables.concat(Lists.transform(calls, WindowCall::listInputs))));
    BitSet kept = (BitSet) required.clone();
    kept.or(input.columns);
    return createProjection(
        new PlanNode.Window(
            input.node,
            input.remapAll(window.partitionKeys()),
            SortKey.rewriteAll(window.sortKeys(), input::remap),
            calls.stream().map(call -> call.rewriteExpressions(input::remap)).toList()),
        List.copyOf(compactColumnRefs(outputs, kept)));
  }
}
