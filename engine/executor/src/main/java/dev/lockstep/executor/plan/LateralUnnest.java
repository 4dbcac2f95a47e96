package dev.lockstep.executor.plan;

import static dev.lockstep.executor.expression.UnsupportedPlanException.checkSupported;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.collect.Lists;
import dev.lockstep.executor.expression.Expression;
import dev.lockstep.executor.expression.Expression.ColumnRef;
import dev.lockstep.executor.expression.ExpressionReader;
import dev.lockstep.executor.expression.NestedCalls;
import dev.lockstep.executor.expression.UnsupportedPlanException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/**
 * Reads {@code FROM t, unnest(t.list)} and {@code x = ANY (t.list)}. DuckDB unnests the distinct
 * lists of {@code t}, and joins the result back. That equals unnesting the rows themselves.
 */
final class LateralUnnest {
  private static final String OUTER_PROJECTION = "/children/1";
  private static final String DISTINCT_CTE = OUTER_PROJECTION + "/children/0";
  private static final String AGGREGATE = DISTINCT_CTE + "/children/0";
  private static final String INNER_PROJECTION = DISTINCT_CTE + "/children/1";
  private static final String JOIN = INNER_PROJECTION + "/children/0";
  private static final String SUBQUERY = JOIN + "/children/1";

  private static final Map<String, String> TYPES_BY_PATH =
      Map.of(
          OUTER_PROJECTION, "PROJECTION",
          DISTINCT_CTE, "MATERIALIZED_CTE",
          AGGREGATE, "AGGREGATE_AND_GROUP_BY",
          INNER_PROJECTION, "PROJECTION",
          JOIN, "COMPARISON_JOIN");

  /** The operators of the subquery so far, on the outer rows. They only append columns. */
  private PlanNode rows;

  private final List<Expression> groups;

  private LateralUnnest(PlanNode rows, List<Expression> groups) {
    this.rows = rows;
    this.groups = groups;
  }

  static boolean isMatch(JsonNode cte) {
    if (!cte.path("ctename").asText().startsWith("__duckdb_delim_")
        || !TYPES_BY_PATH.entrySet().stream()
            .allMatch(entry -> getType(cte.at(entry.getKey())).equals(entry.getValue()))) {
      return false;
    }
    JsonNode node = cte.at(SUBQUERY);
    boolean hasUnnest = false;
    for (; getType(node).equals("PROJECTION") || isUnnest(node); node = node.at("/children/0")) {
      hasUnnest |= isUnnest(node);
    }
    return hasUnnest
        && isReference(node, cte.at(DISTINCT_CTE))
        && isReference(cte.at(AGGREGATE + "/children/0"), cte)
        && isReference(cte.at(JOIN + "/children/0"), cte);
  }

  private static String getType(JsonNode node) {
    return node.path("type").asText().replace("LOGICAL_", "");
  }

  private static boolean isUnnest(JsonNode node) {
    return getType(node).equals("GET")
        ? ExpressionReader.getFunctionName(node).equals("unnest")
        : getType(node).equals("UNNEST") && PlanReader.unnestsValue(node);
  }

  private static boolean isReference(JsonNode node, JsonNode cte) {
    return getType(node).equals("CTE_REF")
        && node.path("cte_index").equals(cte.path("table_index"));
  }

  /** {@code outerRows} is the definition of {@code cte}. */
  static PlanNode readJoin(JsonNode cte, PlanNode outerRows, PlanReader reader) {
    List<Expression> outer = List.copyOf(outerRows.listColumnRefs());
    LateralUnnest subquery =
        new LateralUnnest(outerRows, readAll(cte.at(AGGREGATE + "/groups"), outer));
    PlanNode join =
        subquery.joinBack(cte.at(JOIN), outerRows, subquery.applyOperator(cte.at(SUBQUERY)));
    PlanNode inner = reader.readUnaryNode("PROJECTION", cte.at(INNER_PROJECTION), join);
    return reader.readUnaryNode("PROJECTION", cte.at(OUTER_PROJECTION), inner);
  }

  private PlanNode joinBack(JsonNode join, PlanNode outerRows, List<Expression> inner) {
    PlanReader.checkAbsent(join, "duplicate_eliminated_columns", "predicate");
    List<Expression> outer = List.copyOf(outerRows.listColumnRefs());
    List<Expression> matchedGroups = new ArrayList<>();
    List<JoinKey> otherKeys = new ArrayList<>();
    for (JsonNode condition : join.path("conditions")) {
      JoinKey key =
          new JoinKey(
              read(condition.path("left"), outer),
              ExpressionReader.getOperatorName(condition.path("comparison").asText()),
              read(condition.path("right"), inner));
      if (key.isNullSafe() && key.left().equals(key.right())) {
        matchedGroups.add(key.left());
      } else {
        otherKeys.add(key);
      }
    }
    // The number of a row determines its other groups.
    boolean isNumbered =
        join.at("/conditions/0/left/alias").asText().equals("delim_index")
            && !matchedGroups.isEmpty();
    checkSupported(isNumbered || matchedGroups.containsAll(groups), "operator UNNEST");
    List<Expression> outputs =
        new ArrayList<>(
            JoinReader.selectColumns(outerRows.listColumnRefs(), join.path("left_projection_map")));
    if (join.path("join_type").asText().equals("MARK")) {
      outputs.add(createMark(otherKeys, outerRows));
      return new PlanNode.Project(outerRows, outputs);
    }
    checkSupported(
        join.path("join_type").asText().equals("INNER") && otherKeys.isEmpty(), "join with UNNEST");
    JoinReader.selectColumns(
            PlanNode.createColumnRefs(Lists.transform(inner, Expression::type)),
            join.path("right_projection_map"))
        .forEach(column -> outputs.add(inner.get(column.index())));
    return new PlanNode.Project(rows, outputs);
  }

  private Expression createMark(List<JoinKey> keys, PlanNode outerRows) {
    if (rows instanceof PlanNode.Unnest(PlanNode input, List<Expression> lists)
        && input.equals(outerRows)
        && lists.size() == 1
        && keys.size() == 1
        && keys.getFirst().operator().equals("=")
        && keys.getFirst().right().equals(rows.listColumnRefs().getLast())) {
      return NestedCalls.createAnyEquality(lists.getFirst(), keys.getFirst().left());
    }
    throw new UnsupportedPlanException("subquery with UNNEST");
  }

  /** Returns the columns of {@code node} in terms of {@link #rows}. */
  private List<Expression> applyOperator(JsonNode node) {
    if (getType(node).equals("CTE_REF")) {
      return groups;
    }
    JsonNode child = node.at("/children/0");
    List<Expression> input = applyOperator(child);
    JsonNode expressions = node.path("expressions").deepCopy();
    if (getType(node).equals("PROJECTION")) {
      resolveBindings(expressions, child.path("table_index"));
      return readAll(expressions, input);
    }
    if (getType(node).equals("UNNEST")) {
      return Expressions.concat(
          input,
          addUnnest(
              expressions.valueStream().map(call -> read(call.path("child"), input)).toList()));
    }
    // The table function takes its first input, and passes on some others.
    checkSupported(
        !node.path("ordinality_idx").canConvertToLong() && node.path("column_indexes").size() == 1,
        "WITH ORDINALITY");
    return Expressions.concat(
        addUnnest(input.subList(0, 1)),
        node.path("projected_input").valueStream().map(index -> input.get(index.asInt())).toList());
  }

  private List<ColumnRef> addUnnest(List<Expression> lists) {
    int start = rows.listTypes().size();
    rows = PlanReader.createUnnest(rows, lists);
    return rows.listColumnRefs().subList(start, start + lists.size());
  }

  private static List<Expression> readAll(JsonNode array, List<Expression> input) {
    return array.valueStream().map(node -> read(node, input)).toList();
  }

  private static Expression read(JsonNode node, List<Expression> input) {
    return new InputScope(Lists.transform(input, Expression::type))
        .readExpression(node)
        .replaceColumns(column -> input.get(column.index()));
  }

  /** DuckDB leaves the columns below a table function unresolved. */
  private static void resolveBindings(JsonNode node, JsonNode tableIndex) {
    if (node instanceof ObjectNode column
        && node.path("type").asText().equals("BOUND_COLUMN_REF")) {
      checkSupported(node.at("/binding/table_index").equals(tableIndex), "column reference");
      column.put("type", "BOUND_REF").set("index", node.at("/binding/column_index"));
    } else {
      node.forEach(child -> resolveBindings(child, tableIndex));
    }
  }
}
