package dev.lockstep.executor.plan;

import static dev.lockstep.executor.expression.UnsupportedPlanException.checkSupported;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.collect.Lists;
import dev.lockstep.executor.expression.Expression;
import dev.lockstep.executor.expression.Expression.ColumnRef;
import dev.lockstep.executor.expression.ExpressionReader;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/**
 * Reads {@code FROM t, unnest(t.list)}. DuckDB numbers the rows of {@code t}, unnests their
 * distinct numbers and lists, and joins the result back. That equals unnesting the rows themselves.
 */
final class LateralUnnest {
  private static final String OUTER_PROJECTION = "/children/1";
  private static final String DISTINCT_CTE = OUTER_PROJECTION + "/children/0";
  private static final String AGGREGATE = DISTINCT_CTE + "/children/0";
  private static final String INNER_PROJECTION = DISTINCT_CTE + "/children/1";
  private static final String JOIN = INNER_PROJECTION + "/children/0";
  private static final String FUNCTION = JOIN + "/children/1";
  private static final String ARGUMENTS = FUNCTION + "/children/0";

  private static final Map<String, String> TYPES_BY_PATH =
      Map.of(
          OUTER_PROJECTION, "PROJECTION",
          DISTINCT_CTE, "MATERIALIZED_CTE",
          AGGREGATE, "AGGREGATE_AND_GROUP_BY",
          INNER_PROJECTION, "PROJECTION",
          JOIN, "COMPARISON_JOIN",
          FUNCTION, "GET",
          ARGUMENTS, "PROJECTION");

  private LateralUnnest() {}

  static boolean isMatch(JsonNode cte) {
    JsonNode function = cte.at(FUNCTION);
    return cte.path("ctename").asText().startsWith("__duckdb_delim_")
        && TYPES_BY_PATH.entrySet().stream()
            .allMatch(
                entry ->
                    cte.at(entry.getKey())
                        .path("type")
                        .asText()
                        .equals("LOGICAL_" + entry.getValue()))
        && isReference(cte.at(AGGREGATE + "/children/0"), cte)
        && isReference(cte.at(JOIN + "/children/0"), cte)
        && isReference(cte.at(ARGUMENTS + "/children/0"), cte.at(DISTINCT_CTE))
        && cte.at(JOIN + "/join_type").asText().equals("INNER")
        && cte.at(JOIN + "/conditions").size() == 1
        && cte.at(JOIN + "/conditions/0/left/alias").asText().equals("delim_index")
        && ExpressionReader.getFunctionName(function).equals("unnest")
        && !function.path("ordinality_idx").canConvertToLong()
        && function.path("column_indexes").size() == 1;
  }

  private static boolean isReference(JsonNode node, JsonNode cte) {
    return node.path("type").asText().equals("LOGICAL_CTE_REF")
        && node.path("cte_index").equals(cte.path("table_index"));
  }

  /** {@code rows} is the definition of {@code cte}. */
  static PlanNode readJoin(JsonNode cte, PlanNode rows, PlanReader reader) {
    PlanReader.checkAbsent(cte.at(JOIN), "duplicate_eliminated_columns", "predicate");
    InputScope scope = new InputScope(rows.listTypes());
    List<Expression> groups = scope.readExpressions(cte.at(AGGREGATE + "/groups"));
    JsonNode argument = cte.at(ARGUMENTS + "/expressions/0").deepCopy();
    resolveBindings(argument, cte.at(ARGUMENTS + "/children/0/table_index"));
    Expression list =
        new InputScope(Lists.transform(groups, Expression::type))
            .readExpression(argument)
            .replaceColumns(column -> groups.get(column.index()));
    PlanNode unnest = PlanReader.createUnnest(rows, List.of(list));

    List<Expression> outputs =
        new ArrayList<>(
            JoinReader.selectColumns(rows.listColumnRefs(), cte.at(JOIN + "/left_projection_map")));
    ColumnRef element = unnest.listColumnRefs().getLast();
    JsonNode rightMap = cte.at(JOIN + "/right_projection_map");
    // The other columns of the function repeat its input, which only the join reads.
    checkSupported(rightMap.isEmpty() || rightMap.path(0).asInt() == 0, "operator UNNEST");
    outputs.add(element);
    PlanNode inner =
        reader.readUnaryNode(
            "PROJECTION", cte.at(INNER_PROJECTION), new PlanNode.Project(unnest, outputs));
    return reader.readUnaryNode("PROJECTION", cte.at(OUTER_PROJECTION), inner);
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
