package dev.lockstep.executor.plan;

import static dev.lockstep.executor.expression.UnsupportedPlanException.checkSupported;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.base.Enums;
import com.google.common.collect.Iterables;
import dev.lockstep.executor.expression.Expression;
import dev.lockstep.executor.expression.Expression.ColumnRef;
import dev.lockstep.executor.expression.Expression.Constant;
import dev.lockstep.executor.expression.ExpressionReader;
import dev.lockstep.executor.expression.UnsupportedPlanException;
import dev.lockstep.executor.expression.ValueType;
import java.util.ArrayList;
import java.util.List;

/** Translates DuckDB's serialized joins, and the set operations that become joins. */
final class JoinReader {
  static final String INEQUALITY_REASON = "subquery with an inequality comparison";

  private JoinReader() {}

  static PlanNode readJoin(JsonNode node, PlanNode left, PlanNode right) {
    if (!node.path("type").asText().equals("LOGICAL_ANY_JOIN")) {
      return applyProjectionMaps(node, readUnprojectedJoin(node, left, right));
    }
    // The condition of a join without keys numbers only the columns that its maps keep.
    boolean returnsRight = !node.path("join_type").asText().matches("SEMI|ANTI");
    return readUnprojectedJoin(
        node,
        projectInput(left, node.path("left_projection_map")),
        returnsRight ? projectInput(right, node.path("right_projection_map")) : right);
  }

  private static PlanNode projectInput(PlanNode input, JsonNode indexes) {
    return indexes.isEmpty()
        ? input
        : new PlanNode.Project(input, List.copyOf(selectColumns(input.listColumnRefs(), indexes)));
  }

  private static PlanNode.Join readUnprojectedJoin(JsonNode node, PlanNode left, PlanNode right) {
    PlanReader.checkAbsent(node, "duplicate_eliminated_columns", "predicate");
    String typeName =
        (node.path("type").asText().equals("LOGICAL_ASOF_JOIN") ? "ASOF_" : "")
            + node.path("join_type").asText();
    JoinType type =
        Enums.getIfPresent(JoinType.class, typeName)
            .toJavaUtil()
            .orElseThrow(() -> new UnsupportedPlanException("join " + typeName));
    InputScope leftScope = new InputScope(left.listTypes());
    InputScope rightScope = new InputScope(right.listTypes());
    InputScope pairScope =
        new InputScope(Expressions.concat(leftScope.types(), rightScope.types()));
    List<JoinKey> keys = new ArrayList<>();
    List<JoinKey> inequalities = new ArrayList<>();
    List<Expression> conditions = new ArrayList<>();
    if (node.hasNonNull("condition")) {
      conditions.addAll(
          Expressions.extractConjuncts(pairScope.readExpression(node.path("condition"))));
    }
    for (JsonNode condition : node.path("conditions")) {
      String comparison = condition.path("comparison").asText();
      if (comparison.equals("INVALID")) {
        conditions.addAll(
            Expressions.extractConjuncts(pairScope.readExpression(condition.path("left"))));
      } else {
        JoinKey key =
            new JoinKey(
                InputScope.checkKey(leftScope.readExpression(condition.path("left"))),
                ExpressionReader.getOperatorName(comparison),
                rightScope.readExpression(condition.path("right")));
        checkSupported(key.left().type().equals(key.right().type()), "join of different types");
        (JoinKey.isEquality(key.operator()) ? keys : inequalities).add(key);
      }
    }
    if (type.isAsOf()) {
      checkSupported(
          conditions.isEmpty()
              && inequalities.size() == 1
              && inequalities.getFirst().operator().matches("[<>]=?"),
          "condition of an ASOF join");
      keys.addAll(inequalities);
    } else {
      for (JoinKey key : inequalities) {
        conditions.add(
            Expression.createPredicate(
                key.operator(),
                key.left(),
                Expressions.shiftColumns(key.right(), leftScope.types().size())));
      }
    }
    if (type == JoinType.MARK) {
      // These comparisons are never NULL, so neither is the mark.
      boolean isExists =
          Iterables.all(keys, JoinKey::isNullSafe)
              && Iterables.all(
                  conditions,
                  condition ->
                      condition instanceof Expression.Call call
                          && call.name().equals("is_distinct"));
      checkSupported(conditions.isEmpty() || isExists, INEQUALITY_REASON);
    }
    return PlanNode.Join.of(type, left, right, keys, conditions);
  }

  private static PlanNode applyProjectionMaps(JsonNode node, PlanNode.Join join) {
    List<ColumnRef> left = join.outputs().subList(0, join.leftColumnCount());
    List<ColumnRef> right = join.outputs().subList(left.size(), join.outputs().size());
    List<ColumnRef> outputs =
        Expressions.concat(
            selectColumns(left, node.path("left_projection_map")),
            join.type().returnsPairs()
                ? selectColumns(right, node.path("right_projection_map"))
                : right);
    return outputs.equals(join.outputs()) ? join : new PlanNode.Project(join, List.copyOf(outputs));
  }

  /** Applies a projection map. An empty one selects all columns. */
  static List<ColumnRef> selectColumns(List<ColumnRef> columns, JsonNode indexes) {
    return indexes.isEmpty()
        ? columns
        : indexes.valueStream().map(index -> columns.get(index.asInt())).toList();
  }

  /** Reads EXCEPT or INTERSECT. With ALL, the nth copy of a row matches the other side's nth. */
  static PlanNode readSetOperation(JsonNode node, PlanNode left, PlanNode right) {
    checkSupported(
        node.path("children").size() == 2 && left.listTypes().equals(right.listTypes()),
        "set operation of different types");
    List<Expression> columns = Expressions.rewriteAll(left.listColumnRefs(), InputScope::checkKey);
    boolean keepsCopies = node.path("setop_all").asBoolean();
    PlanNode leftRows =
        keepsCopies ? numberCopies(left, columns) : PlanNode.Aggregate.of(left, columns, List.of());
    List<JoinKey> keys =
        leftRows.listColumnRefs().stream()
            .map(column -> new JoinKey(column, "is_not_distinct", column))
            .toList();
    JoinType type =
        node.path("type").asText().equals("LOGICAL_EXCEPT") ? JoinType.ANTI : JoinType.SEMI;
    return new PlanNode.Project(
        PlanNode.Join.of(
            type, leftRows, keepsCopies ? numberCopies(right, columns) : right, keys, List.of()),
        columns);
  }

  private static PlanNode numberCopies(PlanNode input, List<Expression> columns) {
    WindowCall.Bound bound =
        new WindowCall.Bound(
            WindowCall.BoundKind.CURRENT_ROW_ROWS, new Constant(0L, ValueType.BIGINT));
    AggregateCall rowNumber =
        new AggregateCall("row_number", List.of(), ValueType.BIGINT, false, null, List.of(), null);
    return new PlanNode.Window(
        input, columns, List.of(), List.of(new WindowCall(rowNumber, bound, bound, false)));
  }
}
