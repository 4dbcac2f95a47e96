package dev.lockstep.executor.rollup;

import dev.lockstep.executor.expression.Expression;
import dev.lockstep.executor.plan.PlanNode;
import java.util.IdentityHashMap;
import java.util.Optional;
import java.util.function.UnaryOperator;

/** Binds the parts of one execution's plan once for all rollups. Not thread-safe. */
public final class BoundPlan {
  private final UnaryOperator<Expression> binder;
  private final IdentityHashMap<Expression, Expression> expressions = new IdentityHashMap<>(8);
  private final IdentityHashMap<PlanNode, Optional<TableRows>> rows = new IdentityHashMap<>(4);

  /** {@code binder} substitutes parameters. */
  public BoundPlan(UnaryOperator<Expression> binder) {
    this.binder = binder;
  }

  Expression bindExpression(Expression expression) {
    return expressions.computeIfAbsent(expression, binder);
  }

  /** See {@link TableRows#flattenPlan}. */
  Optional<TableRows> flattenPlan(PlanNode node) {
    return rows.computeIfAbsent(node, _ -> TableRows.flattenPlan(node, binder));
  }
}
