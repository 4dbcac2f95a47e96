package dev.lockstep.executor.plan;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.common.collect.MapMaker;
import dev.lockstep.executor.expression.Expression;
import dev.lockstep.executor.expression.Expression.ColumnRef;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Adjacent inner joins without their order. Its expressions refer to the concatenated columns of
 * all inputs.
 */
public final class JoinGraph {
  /** Ordering takes more than quadratic time, so joins at a greater depth form another graph. */
  private static final int MAX_JOIN_COUNT = 31;

  private static final int MAX_CLASS_SIZE = 16;
  private static final Map<PlanNode.Join, JoinGraph> GRAPHS_BY_ROOT =
      new MapMaker().weakKeys().makeMap();

  private final List<PlanNode> inputs = new ArrayList<>();
  private final List<List<ColumnRef>> inputColumns = new ArrayList<>();
  private final List<JoinKey> equalities = new ArrayList<>();
  private final List<Expression> conditions = new ArrayList<>();
  private final Map<ColumnRef, Set<ColumnRef>> equivalenceClasses = new LinkedHashMap<>();
  private final List<ColumnRef> outputs;
  private int columnCount;
  private int joinCount;

  private JoinGraph(PlanNode.Join root) {
    outputs = addNode(root);
    addImpliedEqualities();
  }

  /** Returns the graph that all executions of a cached plan share. */
  public static JoinGraph of(PlanNode.Join root) {
    return GRAPHS_BY_ROOT.computeIfAbsent(root, JoinGraph::new);
  }

  /** Returns whether {@code join} and one of its inputs are inner joins. */
  public static boolean hasSeveralJoins(PlanNode.Join join) {
    return isInnerJoin(join) && (isInnerJoin(join.left()) || isInnerJoin(join.right()));
  }

  private static boolean isInnerJoin(PlanNode node) {
    return switch (node) {
      case PlanNode.Join join -> join.type() == JoinType.INNER;
      case PlanNode.Project project ->
          isInnerJoin(project.input())
              && Iterables.all(project.expressions(), ColumnRef.class::isInstance);
      default -> false;
    };
  }

  /** Returns the columns of {@code node}. */
  private List<ColumnRef> addNode(PlanNode node) {
    if (joinCount == MAX_JOIN_COUNT || !isInnerJoin(node)) {
      List<ColumnRef> columns = new ArrayList<>();
      node.listTypes().forEach(type -> columns.add(new ColumnRef(columnCount++, type)));
      inputs.add(node);
      inputColumns.add(columns);
      return columns;
    }
    if (node instanceof PlanNode.Project project) {
      return selectColumns(addNode(project.input()), project.expressions());
    }
    PlanNode.Join join = (PlanNode.Join) node;
    joinCount++;
    List<ColumnRef> left = addNode(join.left());
    List<ColumnRef> right = addNode(join.right());
    List<ColumnRef> pair = Expressions.concat(left, right);
    for (JoinKey key : join.keys()) {
      equalities.add(
          new JoinKey(
              mapColumns(key.left(), left), key.operator(), mapColumns(key.right(), right)));
    }
    join.conditions().forEach(condition -> conditions.add(mapColumns(condition, pair)));
    return selectColumns(pair, join.outputs());
  }

  private static Expression mapColumns(Expression expression, List<ColumnRef> columns) {
    return expression.replaceColumns(column -> columns.get(column.index()));
  }

  private static List<ColumnRef> selectColumns(
      List<ColumnRef> columns, List<? extends Expression> references) {
    return List.copyOf(
        Lists.transform(references, reference -> columns.get(((ColumnRef) reference).index())));
  }

  /** From {@code a = b} and {@code b = c} follows {@code a = c}, which permits more orders. */
  private void addImpliedEqualities() {
    for (JoinKey key : List.copyOf(equalities)) {
      if (!key.isNullSafe()
          && key.left() instanceof ColumnRef left
          && key.right() instanceof ColumnRef right
          && !left.type().isFloating()) {
        mergeClasses(left, right);
      }
    }
  }

  private void mergeClasses(ColumnRef left, ColumnRef right) {
    Set<ColumnRef> leftClass = listEqualColumns(left);
    Set<ColumnRef> rightClass = listEqualColumns(right);
    if (leftClass.contains(right) || leftClass.size() + rightClass.size() > MAX_CLASS_SIZE) {
      return;
    }
    for (ColumnRef first : leftClass) {
      for (ColumnRef second : rightClass) {
        if (!first.equals(left) || !second.equals(right)) {
          equalities.add(new JoinKey(first, "=", second));
        }
      }
    }
    Set<ColumnRef> merged = new LinkedHashSet<>(leftClass);
    merged.addAll(rightClass);
    merged.forEach(column -> equivalenceClasses.put(column, merged));
  }

  /** Returns {@code column} and others that have the same value in every row of the result. */
  public Set<ColumnRef> listEqualColumns(ColumnRef column) {
    return equivalenceClasses.getOrDefault(column, Set.of(column));
  }

  public List<PlanNode> getInputs() {
    return inputs;
  }

  public List<ColumnRef> getInputColumns(int inputIndex) {
    return inputColumns.get(inputIndex);
  }

  public List<JoinKey> getEqualities() {
    return equalities;
  }

  public List<Expression> getConditions() {
    return conditions;
  }

  public List<ColumnRef> getOutputs() {
    return outputs;
  }
}
