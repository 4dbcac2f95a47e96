package dev.lockstep.executor.plan;

import dev.lockstep.executor.expression.Expression;
import dev.lockstep.executor.expression.Expression.Call;
import dev.lockstep.executor.expression.Expression.ColumnRef;
import dev.lockstep.executor.expression.Expression.Constant;
import dev.lockstep.executor.expression.ValueType;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * Merges an aggregation of an aggregation, as in most queries of a materialized view, into one. The
 * inner groups are then never built.
 */
final class AggregateMerging {
  private static final AggregateCall ROW_COUNT =
      new AggregateCall("count", List.of(), ValueType.BIGINT, false, null, List.of(), null);

  private AggregateMerging() {}

  /** Returns a plan with the columns and rows of {@code outer}. */
  static PlanNode mergeWithInput(PlanNode.Aggregate outer) {
    PlanNode source = outer.input();
    while (source instanceof PlanNode.Project project) {
      source = project.input();
    }
    // An aggregation without keys has a group even if it has no rows.
    if (!(source instanceof PlanNode.Aggregate inner)
        || inner.keys().isEmpty()
        || !isPlain(inner)
        || !isPlain(outer)
        || outer.calls().isEmpty()) {
      return outer;
    }
    List<Expression> keys =
        outer.keys().stream()
            .flatMap(key -> inlineProjections(key, outer.input()).stream())
            .flatMap(key -> mergeKey(key, inner).stream())
            .toList();
    List<AggregateCall> calls =
        outer.calls().stream().flatMap(call -> mergeCall(call, outer, inner).stream()).toList();
    return keys.size() == outer.keys().size() && calls.size() == outer.calls().size()
        ? createPlan(outer, inner.input(), keys, calls)
        : outer;
  }

  private static boolean isPlain(PlanNode.Aggregate node) {
    return node.equals(PlanNode.Aggregate.of(node.input(), node.keys(), node.calls()));
  }

  private static Optional<Expression> inlineProjections(Expression expression, PlanNode input) {
    return input instanceof PlanNode.Project project
        ? Expressions.substituteColumns(expression, project.expressions())
            .flatMap(inlined -> inlineProjections(inlined, project.input()))
        : Optional.of(expression);
  }

  private static Optional<Expression> mergeKey(Expression key, PlanNode.Aggregate inner) {
    List<Expression> innerKeys = inner.keys();
    return key.listColumns().stream()
            .allMatch(
                index ->
                    index < innerKeys.size() && hasOneFormPerValue(innerKeys.get(index).type()))
        ? Expressions.substituteColumns(key, innerKeys)
        : Optional.empty();
  }

  /** One group holds both -0.0 and 0.0, or 1 month and 30 days, which a cast tells apart. */
  private static boolean hasOneFormPerValue(ValueType type) {
    return !type.isFloating() && type.kind() != ValueType.Kind.INTERVAL;
  }

  /** Returns the call of {@code inner} whose results {@code call} combines. */
  private static Optional<AggregateCall> mergeCall(
      AggregateCall call, PlanNode.Aggregate outer, PlanNode.Aggregate inner) {
    if (call.distinct()
        || call.arguments().size() != 1
        || call.listInputs().size() != 1
        || !(inlineProjections(call.arguments().getFirst(), outer.input()).orElse(null)
            instanceof ColumnRef column)
        || column.index() < inner.keys().size()) {
      return Optional.empty();
    }
    AggregateCall part = inner.calls().get(column.index() - inner.keys().size());
    boolean isSameFunction = part.name().equals(call.name()) && part.type().equals(call.type());
    boolean canMerge =
        switch (call.name()) {
          case "min", "max" -> isSameFunction;
          case "sum" -> part.name().equals("count") || (isSameFunction && call.type().isExact());
          default -> false;
        };
    return canMerge && !part.distinct() ? Optional.of(part) : Optional.empty();
  }

  private static PlanNode createPlan(
      PlanNode.Aggregate outer, PlanNode input, List<Expression> keys, List<AggregateCall> calls) {
    PlanNode merged =
        PlanNode.Aggregate.of(
            input, keys, keys.isEmpty() ? Expressions.concat(calls, List.of(ROW_COUNT)) : calls);
    List<ColumnRef> columns = merged.listColumnRefs();
    List<Expression> outputs = new ArrayList<>();
    for (ValueType type : outer.listTypes()) {
      Expression value = columns.get(outputs.size());
      if (!value.type().equals(type)) {
        value = new Call("cast", List.of(value), type);
      }
      if (keys.isEmpty()) {
        // The sum of no counts is NULL.
        Expression hasRows =
            Expression.createPredicate(">", columns.getLast(), new Constant(0L, ValueType.BIGINT));
        value = new Call("case", List.of(hasRows, value, new Constant(null, type)), type);
      }
      outputs.add(value);
    }
    return new PlanNode.Project(merged, outputs);
  }
}
