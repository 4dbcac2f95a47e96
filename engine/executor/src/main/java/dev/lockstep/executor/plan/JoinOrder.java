package dev.lockstep.executor.plan;

import com.google.common.collect.Lists;
import dev.lockstep.executor.expression.Expression;
import dev.lockstep.executor.expression.Expression.Call;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.BiFunction;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;

/** Reorders inner joins that, as written, contain a cross product which an equality can avoid. */
final class JoinOrder {
  private final List<PlanNode> inputs = new ArrayList<>();
  private final List<BitSet> inputColumns = new ArrayList<>();
  private final List<Expression> conjuncts;
  private int columnCount;

  private JoinOrder(List<Expression> conjuncts) {
    this.conjuncts = new ArrayList<>(conjuncts);
  }

  /** Applies {@code rewriter} to the join in its new order and to the conjuncts on its output. */
  static PlanNode rewriteJoin(
      PlanNode.Join join,
      List<Expression> conjuncts,
      BiFunction<PlanNode.Join, List<Expression>, PlanNode> rewriter) {
    JoinOrder graph = new JoinOrder(conjuncts);
    graph.addInputs(join);
    List<Integer> order = graph.chooseOrder();
    if (order.equals(order.stream().sorted().toList())) {
      return rewriter.apply(join, conjuncts);
    }
    List<Integer> columnOrder =
        order.stream().flatMap(index -> graph.inputColumns.get(index).stream().boxed()).toList();
    UnaryOperator<Expression> remapper =
        expression -> expression.remapColumns(columnOrder::indexOf);
    PlanNode product = createCrossProduct(Lists.transform(order, graph.inputs::get));
    return new PlanNode.Project(
        rewriter.apply((PlanNode.Join) product, Expressions.rewriteAll(graph.conjuncts, remapper)),
        Expressions.rewriteAll(join.outputs(), remapper));
  }

  static PlanNode createCrossProduct(List<PlanNode> inputs) {
    return inputs.stream()
        .reduce(
            (left, right) -> PlanNode.Join.of(JoinType.INNER, left, right, List.of(), List.of()))
        .orElseThrow();
  }

  private void addInputs(PlanNode node) {
    int start = columnCount;
    if (node instanceof PlanNode.Join join && join.type() == JoinType.INNER) {
      addInputs(join.left());
      for (JoinKey key : join.keys()) {
        conjuncts.add(
            Expression.createPredicate(
                key.operator(),
                Expressions.shiftColumns(key.left(), start),
                Expressions.shiftColumns(key.right(), columnCount)));
      }
      join.conditions()
          .forEach(condition -> conjuncts.add(Expressions.shiftColumns(condition, start)));
      addInputs(join.right());
    } else {
      columnCount += node.listTypes().size();
      inputs.add(node);
      inputColumns.add(new BitSet());
      inputColumns.getLast().set(start, columnCount);
    }
  }

  /** Repeatedly takes the first input that an equality connects to those already taken. */
  private List<Integer> chooseOrder() {
    List<BitSet> equalities =
        conjuncts.stream()
            .filter(conjunct -> conjunct instanceof Call call && JoinKey.isEquality(call.name()))
            .map(Expression::listColumns)
            .toList();
    List<Integer> remaining = new ArrayList<>(IntStream.range(0, inputs.size()).boxed().toList());
    List<Integer> order = new ArrayList<>();
    BitSet joined = new BitSet();
    while (!remaining.isEmpty()) {
      BitSet reachable = new BitSet();
      equalities.stream().filter(joined::intersects).forEach(reachable::or);
      Integer next =
          remaining.stream()
              .filter(index -> inputColumns.get(index).intersects(reachable))
              .findFirst()
              .orElse(remaining.getFirst());
      remaining.remove(/* element */ next);
      order.add(next);
      joined.or(inputColumns.get(next));
    }
    return order;
  }
}
