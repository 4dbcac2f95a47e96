package dev.lockstep.executor.plan;

import com.google.common.collect.Lists;
import dev.lockstep.executor.expression.Expression;
import dev.lockstep.executor.expression.Expression.ColumnRef;
import dev.lockstep.executor.expression.NestedCalls;
import dev.lockstep.executor.expression.ValueType;
import dev.lockstep.format.schema.Column;
import dev.lockstep.format.schema.LeafColumns;
import java.util.ArrayList;
import java.util.List;

/**
 * Replaces each nested column of each node with its leaves, so that a field is pruned, filtered and
 * aggregated as a flat column is. Only the result, and the arguments of aggregates, are packed.
 */
final class LeafExpansion {
  private LeafExpansion() {}

  /** {@code plan} is as {@link PlanReader} returns it. */
  static PlanNode expandPlan(PlanNode plan) {
    return new PlanNode.Project(expandNode(plan), listDefinitions(plan.listTypes()));
  }

  /** Returns each column of {@code types} in terms of the leaves of all. */
  private static List<Expression> listDefinitions(List<ValueType> types) {
    List<ColumnRef> leaves = PlanNode.createColumnRefs(listLeafTypes(types));
    List<Expression> definitions = new ArrayList<>();
    int start = 0;
    for (ValueType type : types) {
      int end = start + NestedCalls.listLeafTypes(type).size();
      definitions.add(NestedCalls.packLeaves(leaves.subList(start, end), type));
      start = end;
    }
    return definitions;
  }

  private static List<ValueType> listLeafTypes(List<ValueType> types) {
    return types.stream().flatMap(type -> NestedCalls.listLeafTypes(type).stream()).toList();
  }

  /** Rewrites the expressions on the columns of an input. */
  private record Scope(List<Expression> definitions) {
    static Scope of(List<ValueType> types) {
      return new Scope(listDefinitions(types));
    }

    Expression rewrite(Expression expression) {
      return NestedCalls.substituteColumns(expression, definitions);
    }

    List<Expression> rewriteAll(List<Expression> expressions) {
      return Expressions.rewriteAll(expressions, this::rewrite);
    }

    List<Expression> listLeaves(List<? extends Expression> expressions) {
      return expressions.stream()
          .flatMap(expression -> NestedCalls.listLeaves(rewrite(expression)).stream())
          .toList();
    }

    List<ColumnRef> listLeafRefs(List<ColumnRef> columns) {
      return listLeaves(columns).stream().map(ColumnRef.class::cast).toList();
    }
  }

  /** Returns a node whose columns are the leaves of those of {@code node}. */
  private static PlanNode expandNode(PlanNode node) {
    List<PlanNode> inputs = node.listInputs().stream().map(LeafExpansion::expandNode).toList();
    Scope scope = Scope.of(inputs.isEmpty() ? List.of() : node.listInputs().getFirst().listTypes());
    return switch (node) {
      case PlanNode.TableScan scan -> {
        List<Column> leaves = LeafColumns.listLeaves(scan.columns());
        yield new PlanNode.TableScan(scan.tableIndex(), leaves, leaves.size(), List.of());
      }
      case PlanNode.OneRow _ -> node;
      case PlanNode.Filter filter ->
          new PlanNode.Filter(
              inputs.getFirst(),
              scope.rewrite(filter.predicate()),
              scope.listLeafRefs(filter.outputs()));
      case PlanNode.Project project ->
          new PlanNode.Project(inputs.getFirst(), scope.listLeaves(project.expressions()));
      case PlanNode.Aggregate aggregate ->
          unpackColumns(
              new PlanNode.Aggregate(
                  inputs.getFirst(),
                  scope.rewriteAll(aggregate.keys()),
                  aggregate.calls().stream()
                      .map(call -> call.rewriteExpressions(scope::rewrite))
                      .toList(),
                  aggregate.groupingSets(),
                  aggregate.groupingCalls()));
      case PlanNode.Join join -> expandJoin(join, inputs.getFirst(), inputs.getLast());
      case PlanNode.Sort sort ->
          new PlanNode.Sort(inputs.getFirst(), SortKey.rewriteAll(sort.sortKeys(), scope::rewrite));
      case PlanNode.TopRows top ->
          new PlanNode.TopRows(
              inputs.getFirst(),
              scope.rewriteAll(top.partitionKeys()),
              SortKey.rewriteAll(top.sortKeys(), scope::rewrite),
              top.count());
      case PlanNode.Limit limit ->
          new PlanNode.Limit(inputs.getFirst(), limit.count(), limit.offset());
      case PlanNode.Window window ->
          unpackColumns(
              new PlanNode.Window(
                  inputs.getFirst(),
                  scope.rewriteAll(window.partitionKeys()),
                  SortKey.rewriteAll(window.sortKeys(), scope::rewrite),
                  window.calls().stream()
                      .map(call -> call.rewriteExpressions(scope::rewrite))
                      .toList()));
      case PlanNode.Union union -> new PlanNode.Union(inputs, listLeafTypes(union.types()));
      case PlanNode.Series series ->
          new PlanNode.Series(
              inputs.getFirst(), scope.rewriteAll(series.arguments()), series.includesStop());
      case PlanNode.Unnest unnest ->
          new PlanNode.Unnest(inputs.getFirst(), scope.listLeaves(unnest.lists()));
      case PlanNode.With with ->
          new PlanNode.With(
              with.id(),
              inputs.getFirst(),
              Lists.transform(inputs.getFirst().listColumnRefs(), ColumnRef::index),
              inputs.getLast());
      case PlanNode.CteScan scan ->
          new PlanNode.CteScan(
              scan.id(), PlanNode.createColumnRefs(listLeafTypes(scan.listTypes())));
    };
  }

  private static PlanNode unpackColumns(PlanNode node) {
    List<ColumnRef> columns = node.listColumnRefs();
    List<Expression> leaves =
        columns.stream().flatMap(column -> NestedCalls.listLeaves(column).stream()).toList();
    return leaves.size() == columns.size() ? node : new PlanNode.Project(node, leaves);
  }

  private static PlanNode expandJoin(PlanNode.Join join, PlanNode left, PlanNode right) {
    List<ValueType> leftTypes = join.left().listTypes();
    Scope leftScope = Scope.of(leftTypes);
    Scope rightScope = Scope.of(join.right().listTypes());
    Scope pairScope = Scope.of(Expressions.concat(leftTypes, join.right().listTypes()));
    Scope outputScope =
        join.type() == JoinType.MARK
            ? Scope.of(Expressions.concat(leftTypes, List.of(ValueType.BOOLEAN)))
            : pairScope;
    return new PlanNode.Join(
        join.type(),
        left,
        right,
        left.listTypes().size(),
        join.keys().stream()
            .map(
                key ->
                    new JoinKey(
                        leftScope.rewrite(key.left()),
                        key.operator(),
                        rightScope.rewrite(key.right())))
            .toList(),
        pairScope.rewriteAll(join.conditions()),
        outputScope.listLeafRefs(join.outputs()));
  }
}
