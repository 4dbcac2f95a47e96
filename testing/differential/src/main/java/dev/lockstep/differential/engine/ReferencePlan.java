package dev.lockstep.differential.engine;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.json.JsonReadFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.json.JsonMapper;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.regex.Pattern;

/**
 * Tells from the reference's own binding of a generated statement whether it has a construct that
 * Lockstep treats differently on purpose. A statement without a plan has none.
 */
public final class ReferencePlan {
  private static final JsonMapper MAPPER =
      JsonMapper.builder().enable(JsonReadFeature.ALLOW_NON_NUMERIC_NUMBERS).build();

  /** The plan of such a statement lacks its query. */
  private static final Pattern CREATE_AS = Pattern.compile("^CREATE .*? AS (?=SELECT|WITH|FROM)");

  private static final Pattern ORDERS_FIRST_ARGUMENT =
      Pattern.compile("[<>]=?|min|max|least|greatest|median|quantile(_disc)?");
  private static final Pattern ORDERS_SECOND_ARGUMENT =
      Pattern.compile("arg_?(min|max)|(min|max)_by");

  private final List<JsonNode> nodes = new ArrayList<>();

  private ReferencePlan() {}

  public static ReferencePlan readPlan(Connection connection, String sql) throws SQLException {
    String literal = CREATE_AS.matcher(sql).replaceFirst("").replace("'", "''");
    try (PreparedStatement statement =
            connection.prepareStatement(
                "SELECT json_serialize_plan('%s', optimize := false, skip_default := true)::VARCHAR"
                    .formatted(literal));
        ResultSet result = statement.executeQuery()) {
      result.next();
      ReferencePlan plan = new ReferencePlan();
      plan.collectNodes(
          MAPPER.readTree(Objects.requireNonNull(result.getString(1)).replace(":NAN", ":NaN")));
      return plan;
    } catch (JsonProcessingException e) {
      throw new SQLException("cannot read the plan of sql=" + sql, e);
    }
  }

  private void collectNodes(JsonNode node) {
    if (node.isObject()) {
      nodes.add(node);
    }
    node.forEach(this::collectNodes);
  }

  /** Returns whether it compares JSON values by order, or sorts them beside an extraction. */
  public boolean ordersJson() {
    return nodes.stream().anyMatch(ReferencePlan::comparesJson)
        || (nodes.stream().anyMatch(node -> getFunctionName(node).equals("json_extract"))
            && nodes.stream()
                .anyMatch(node -> node.has("null_order") && isJson(node.path("expression"))));
  }

  private static boolean comparesJson(JsonNode node) {
    String name = getFunctionName(node);
    return (ORDERS_FIRST_ARGUMENT.matcher(name).matches() && isJson(node.at("/children/0")))
        || (ORDERS_SECOND_ARGUMENT.matcher(name).matches() && isJson(node.at("/children/1")))
        || (node.path("comparison").asText().contains("THAN") && isJson(node.path("left")));
  }

  /**
   * Returns whether DuckDB rounds a value to a common type of 38 digits, so that its result is no
   * reference. The generators write no such cast.
   */
  public boolean roundsDecimal() {
    return nodes.stream()
        .filter(node -> getFunctionName(node).equals("__cast"))
        .anyMatch(
            cast ->
                cast.at("/return_type/type_info/width").asInt() == 38
                    && cast.at("/return_type/type_info/scale").asInt()
                        < cast.at("/arguments/0/type_info/scale").asInt());
  }

  private static boolean isJson(JsonNode expression) {
    return expression.at("/return_type/type_info/alias").asText().equals("JSON")
        || expression.at("/value/type/type_info/alias").asText().equals("JSON");
  }

  private static String getFunctionName(JsonNode node) {
    JsonNode path = node.at("/qname/path");
    return path.path(path.size() - 1).asText();
  }
}
