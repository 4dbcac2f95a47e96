package dev.lockstep.differential.engine;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.json.JsonReadFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.json.JsonMapper;
import dev.lockstep.differential.history.DecimalOperands.Wrapper;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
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

  /** DuckDB cannot serialize such a MERGE. An UPDATE binds the same expressions. */
  private static final Pattern CONDITIONAL_MERGE =
      Pattern.compile(
          "^MERGE INTO (.*?) USING (.*?) ON (.*?) WHEN MATCHED AND (.*?) THEN DELETE"
              + " WHEN MATCHED THEN UPDATE SET (.*) WHEN NOT MATCHED THEN INSERT$",
          Pattern.DOTALL);

  private static final Pattern ORDERS_FIRST_ARGUMENT =
      Pattern.compile("[<>]=?|__between|min|max|least|greatest|median|quantile(_disc)?");
  private static final Pattern ORDERS_SECOND_ARGUMENT =
      Pattern.compile("arg_?(min|max)|(min|max)_by");

  private static final String PROBE_PREFIX = "operand of group ";

  record DecimalType(int precision, int scale) {}

  private final List<JsonNode> nodes = new ArrayList<>();

  private ReferencePlan() {}

  public static ReferencePlan readPlan(Connection connection, String sql) throws SQLException {
    String serializableSql =
        CONDITIONAL_MERGE.matcher(sql).replaceFirst("UPDATE $1 SET $5 FROM $2 WHERE $3 AND ($4)");
    String literal = CREATE_AS.matcher(serializableSql).replaceFirst("").replace("'", "''");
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
   * Returns whether DuckDB rounds a value to a common type of 38 digits, which the cluster must
   * never do. The generators write no such cast.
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

  /** Returns the text around an operand whose type {@link #getOperandTypes} then finds. */
  static Wrapper createProbe(int groupId) {
    // The volatile call keeps the binder from folding a constant operand.
    return new Wrapper(
        "CASE WHEN false THEN error('%s%d') ELSE ".formatted(PROBE_PREFIX, groupId), " END");
  }

  /** Returns the types of the probed operands by the id of their group. */
  Map<Integer, List<DecimalType>> getOperandTypes() {
    Map<Integer, List<DecimalType>> types = new HashMap<>();
    for (JsonNode node : nodes) {
      JsonNode branch = node.at("/case_checks/0/then_expr");
      while (getFunctionName(branch).matches("__cast|error")) {
        branch = branch.at("/children/0");
      }
      String text = branch.at("/value/value").asText();
      if (text.startsWith(PROBE_PREFIX)) {
        int groupId = Integer.parseInt(text.substring(PROBE_PREFIX.length()));
        findDecimalType(node)
            .ifPresent(type -> types.computeIfAbsent(groupId, _ -> new ArrayList<>()).add(type));
      }
    }
    return types;
  }

  /** Returns the DECIMAL type to which each string is cast. */
  Map<String, DecimalType> getStringTypes() {
    Map<String, DecimalType> types = new HashMap<>();
    for (JsonNode node : nodes) {
      JsonNode text = node.at("/children/0/value/value");
      if (getFunctionName(node).equals("__cast") && text.isTextual()) {
        findDecimalType(node).ifPresent(type -> types.put(text.asText(), type));
      }
    }
    return types;
  }

  private static Optional<DecimalType> findDecimalType(JsonNode expression) {
    return Optional.of(expression.at("/return_type/type_info"))
        .filter(info -> info.has("width"))
        .map(info -> new DecimalType(info.path("width").asInt(), info.path("scale").asInt()));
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
