package dev.lockstep.executor.operator.join;

import com.google.common.collect.Iterables;
import dev.lockstep.executor.expression.Expression;
import dev.lockstep.executor.plan.JoinGraph;
import dev.lockstep.executor.plan.JoinKey;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** The predicates of a {@link JoinGraph} that no join applies yet. */
final class JoinPredicates {
  private record Equality(JoinKey key, BitSet leftColumns, BitSet rightColumns) {}

  private record Condition(Expression predicate, BitSet columns) {}

  private final List<Equality> equalities = new ArrayList<>();
  private final List<Condition> conditions = new ArrayList<>();

  /** A disjoint-set forest of the expressions that the joins so far have proved equal. */
  private final Map<Expression, Expression> parents = new HashMap<>();

  JoinPredicates(JoinGraph graph, UnaryOperator<Expression> binder) {
    for (JoinKey key : graph.getEqualities()) {
      equalities.add(
          new Equality(
              new JoinKey(binder.apply(key.left()), key.operator(), binder.apply(key.right())),
              key.left().listColumns(),
              key.right().listColumns()));
    }
    for (Expression condition : graph.getConditions()) {
      conditions.add(new Condition(binder.apply(condition), condition.listColumns()));
    }
  }

  /** Returns the equalities of an expression of {@code left} with one of {@code right}. */
  List<JoinKey> listKeys(JoinRelation left, JoinRelation right) {
    List<JoinKey> keys = new ArrayList<>();
    for (Equality equality : equalities) {
      JoinKey key = orientKey(equality, left, right);
      if (key != null) {
        keys.add(key);
      }
    }
    return keys;
  }

  private static @Nullable JoinKey orientKey(
      Equality equality, JoinRelation left, JoinRelation right) {
    JoinKey key = equality.key;
    if (left.hasColumns(equality.leftColumns) && right.hasColumns(equality.rightColumns)) {
      return key;
    }
    return right.hasColumns(equality.leftColumns) && left.hasColumns(equality.rightColumns)
        ? new JoinKey(/* left= */ key.right(), key.operator(), /* right= */ key.left())
        : null;
  }

  /** Returns whether a condition reads both relations and no other. */
  boolean hasCondition(JoinRelation left, JoinRelation right) {
    return Iterables.any(conditions, condition -> readsOnly(condition.columns, left, right));
  }

  private static boolean readsOnly(BitSet columns, JoinRelation left, JoinRelation right) {
    return left.countColumns(columns) + right.countColumns(columns) == columns.cardinality();
  }

  /** Removes the keys of a join, and returns those that earlier keys do not imply. */
  List<JoinKey> removeKeys(JoinRelation left, JoinRelation right) {
    List<JoinKey> keys = new ArrayList<>();
    for (JoinKey key : listKeys(left, right)) {
      Expression leftRoot = findRoot(key.left());
      Expression rightRoot = findRoot(key.right());
      if (key.isNullSafe() || key.left().equals(key.right())) {
        keys.add(key);
      } else if (!leftRoot.equals(rightRoot)) {
        parents.put(leftRoot, rightRoot);
        keys.add(key);
      }
    }
    equalities.removeIf(equality -> orientKey(equality, left, right) != null);
    return keys;
  }

  private Expression findRoot(Expression expression) {
    Expression parent = parents.get(expression);
    return parent == null ? expression : findRoot(parent);
  }

  /** Removes and returns all predicates that read no other relation. */
  List<Expression> removeConditions(JoinRelation left, JoinRelation right) {
    List<Expression> removed = new ArrayList<>();
    equalities.removeIf(
        equality ->
            readsOnly(equality.leftColumns, left, right)
                && readsOnly(equality.rightColumns, left, right)
                && removed.add(
                    Expression.createPredicate(
                        equality.key.operator(), equality.key.left(), equality.key.right())));
    conditions.removeIf(
        condition -> readsOnly(condition.columns, left, right) && removed.add(condition.predicate));
    return removed;
  }

  /** Returns the columns that the remaining predicates read. */
  BitSet listColumns() {
    BitSet columns = new BitSet();
    for (Equality equality : equalities) {
      columns.or(equality.leftColumns);
      columns.or(equality.rightColumns);
    }
    conditions.forEach(condition -> columns.or(condition.columns));
    return columns;
  }
}
