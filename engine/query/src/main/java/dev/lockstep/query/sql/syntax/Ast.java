package dev.lockstep.query.sql.syntax;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.lockstep.common.ErrorCode;
import dev.lockstep.common.LockstepException;
import dev.lockstep.duckdb.ErrorTranslator;
import dev.lockstep.duckdb.Execution;
import dev.lockstep.format.schema.Identifiers;
import dev.lockstep.sql.SqlLiterals;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.function.Predicate;

/** Converts between SQL and DuckDB's JSON syntax tree, and navigates that tree. */
public final class Ast {
  private static final ObjectMapper MAPPER = new ObjectMapper();

  /** Fields that depend on spelling, not on meaning. Formatting renumbers grouping sets. */
  private static final Set<String> SPELLING_FIELDS =
      Set.of(
          "query_location",
          "query_location_length",
          "is_implicit",
          "is_operator",
          "syntax_type",
          "has_ignore_nulls",
          "group_sets");

  /** Random, so that no string of a statement contains it. */
  private static final String EMPTY_OPERAND =
      ErrorTranslator.INTERNAL_PREFIX + UUID.randomUUID().toString().replace("-", "");

  private Ast() {}

  /** Returns the query node of {@code sql}, which must be exactly one SELECT statement. */
  public static ObjectNode parse(Execution execution, String sql) {
    JsonNode root;
    try {
      root =
          MAPPER.readTree(
              callFunction(execution, "json_serialize_sql", ParserInput.normalizeText(sql)));
    } catch (JsonProcessingException e) {
      throw new LockstepException(
          ErrorCode.LIMIT_EXCEEDED, "the statement is nested too deeply", e);
    }
    if (root.path("error").asBoolean()) {
      String message = getText(root, "error_message");
      throw createError(
          message.startsWith("Only SELECT")
              ? "a query must be SELECT, SHOW, DESCRIBE, SUMMARIZE or EXPLAIN, and PIVOT needs an IN list; send changes as a commit"
              : message
                  + (root.has("position") ? " (position " + getText(root, "position") + ")" : ""));
    }
    JsonNode statements = root.path("statements");
    if (statements.size() != 1) {
      throw createError("expected exactly one SQL statement, found " + statements.size());
    }
    return (ObjectNode) statements.path(0).path("node");
  }

  public static String formatQuery(Execution execution, JsonNode query) {
    ObjectNode root = MAPPER.createObjectNode().put("error", false);
    root.putArray("statements").addObject().set("node", query.deepCopy());
    listNodes(root).forEach(Ast::separateModifiers);
    return callFunction(execution, "json_deserialize_sql", root.toString())
        .replace(" UNION ALL (SELECT " + EMPTY_OPERAND + ")", "");
  }

  /**
   * DuckDB formats {@code (query LIMIT 2) ORDER BY x} without its parentheses. A union with an
   * operand that is later removed from the text restores them.
   */
  private static void separateModifiers(ObjectNode query) {
    List<JsonNode> modifiers = query.path("modifiers").valueStream().toList();
    int start = modifiers.size();
    if (start > 0 && getText(modifiers.getLast(), "type").startsWith("LIMIT")) {
      start--;
    }
    if (start > 0 && hasType(modifiers.get(start - 1), "ORDER_MODIFIER")) {
      start--;
    }
    if (start == 0 || hasType(modifiers.get(start - 1), "DISTINCT_MODIFIER")) {
      return;
    }
    ObjectNode inner = MAPPER.createObjectNode().setAll(query);
    inner.putObject("cte_map");
    inner.putArray("modifiers").addAll(modifiers.subList(0, start));
    separateModifiers(inner);
    ObjectNode marker = MAPPER.createObjectNode();
    replaceWithColumn(marker, EMPTY_OPERAND);
    query
        .retain("cte_map")
        .put("type", "SET_OPERATION_NODE")
        .put("setop_type", "UNION")
        .put("setop_all", true);
    query.putArray("modifiers").addAll(modifiers.subList(start, modifiers.size()));
    query.putArray("children").add(inner).add(createSelect(marker));
  }

  public static String formatExpression(Execution execution, JsonNode expression) {
    return formatQuery(execution, createSelect(expression)).substring("SELECT ".length());
  }

  public static ObjectNode createCast(JsonNode expression, String typeName) {
    ObjectNode cast = createExpression("CAST", "OPERATOR_CAST");
    cast.put("try_cast", false).set("child", expression);
    ObjectNode type = cast.putObject("type_expr").put("class", "TYPE").put("type", "TYPE");
    type.put("type_name", typeName).putObject("qualified_name").putArray("path").add(typeName);
    return cast;
  }

  public static ObjectNode createBoolean(boolean value) {
    return createLiteral("BOOLEAN", Boolean.toString(value));
  }

  public static ObjectNode createLiteral(String kind, String text) {
    ObjectNode constant = createExpression("CONSTANT", "VALUE_CONSTANT");
    constant.putObject("literal").put("kind", kind).put("text", text);
    return constant;
  }

  public static ObjectNode createComparison(String type, JsonNode left, JsonNode right) {
    return createExpression("COMPARISON", type).<ObjectNode>set("left", left).set("right", right);
  }

  /** {@code type} starts with its class, as CONJUNCTION_AND and OPERATOR_COALESCE do. */
  public static ObjectNode createOperator(String type, List<? extends JsonNode> operands) {
    ObjectNode operator = createExpression(type.substring(0, type.indexOf('_')), type);
    operator.putArray("children").addAll(operands);
    return operator;
  }

  public static ObjectNode createCall(String functionName, List<? extends JsonNode> arguments) {
    ObjectNode call = createExpression("FUNCTION", "FUNCTION").put("function_name", functionName);
    call.putObject("qualified_name").putArray("path").add(functionName);
    call.putObject("order_bys").put("type", "ORDER_MODIFIER");
    for (JsonNode argument : arguments) {
      call.withArray("arguments").addObject().put("name", "").set("expression", argument);
    }
    return call;
  }

  public static ObjectNode createCase(JsonNode condition, JsonNode result, JsonNode otherwise) {
    ObjectNode node = createExpression("CASE", "CASE_EXPR").set("else_expr", otherwise);
    ObjectNode check = node.putArray("case_checks").addObject();
    check.<ObjectNode>set("when_expr", condition).set("then_expr", result);
    return node;
  }

  private static ObjectNode createExpression(String expressionClass, String type) {
    return MAPPER.createObjectNode().put("class", expressionClass).put("type", type);
  }

  /** Returns a copy that shares the children of {@code node}. */
  public static ObjectNode copyNode(ObjectNode node) {
    return node.objectNode().setAll(node);
  }

  /** Returns an action that gives each of {@code nodes} its current fields again. */
  public static Runnable saveNodes(List<ObjectNode> nodes) {
    List<ObjectNode> copies = nodes.stream().map(Ast::copyNode).toList();
    return () -> {
      for (int index = 0; index < nodes.size(); index++) {
        nodes.get(index).removeAll().setAll(copies.get(index));
      }
    };
  }

  /** Turns {@code node} into {@code replacement}, keeping its alias. */
  public static void replaceExpression(ObjectNode node, ObjectNode replacement) {
    node.retain("alias").setAll(replacement);
  }

  public static ObjectNode createSelect(JsonNode expression) {
    ObjectNode select = MAPPER.createObjectNode().put("type", "SELECT_NODE");
    select.putObject("cte_map");
    select
        .put("aggregate_handling", "STANDARD_HANDLING")
        .putObject("from_table")
        .put("type", "EMPTY");
    select.putArray("select_list").add(expression);
    return select;
  }

  private static String callFunction(Execution execution, String function, String argument) {
    String sql = "SELECT " + function + "(" + SqlLiterals.quote(argument) + ") AS result";
    return (String) requireNonNull(execution.queryAll(sql).getScalar());
  }

  public static LockstepException createError(String message) {
    return new LockstepException(ErrorCode.INVALID_SQL, message);
  }

  /** Returns the text of a field, or an empty string if the field is absent or null. */
  public static String getText(JsonNode node, String field) {
    return node.path(field).asText("");
  }

  public static List<String> getTexts(JsonNode array) {
    return array.valueStream().map(JsonNode::asText).toList();
  }

  public static boolean hasType(JsonNode node, String type) {
    return getText(node, "type").equals(type);
  }

  public static boolean hasClass(JsonNode node, String expressionClass) {
    return getText(node, "class").equals(expressionClass);
  }

  /** Returns whether {@code node} is a FROM item. */
  public static boolean isRelation(JsonNode node) {
    return node.has("sample") && !node.has("cte_map");
  }

  public static boolean isSemiOrAntiJoin(JsonNode node) {
    return hasType(node, "JOIN") && Set.of("SEMI", "ANTI").contains(getText(node, "join_type"));
  }

  /** Returns whether {@code node} names a column in the EXCLUDE or RENAME list of a star. */
  public static boolean isStarOption(JsonNode node) {
    return node.has("table") && node.has("column");
  }

  public static String getFunctionName(JsonNode node) {
    return Identifiers.normalize(getText(node, "function_name"));
  }

  /** Returns {@code node} and all objects below it, parents first. */
  public static List<ObjectNode> listNodes(JsonNode node) {
    return listNodes(node, _ -> true);
  }

  /**
   * Like {@link #listNodes(JsonNode)}, but skips the subtrees whose root fails {@code shouldEnter}.
   */
  public static List<ObjectNode> listNodes(JsonNode node, Predicate<JsonNode> shouldEnter) {
    List<ObjectNode> nodes = new ArrayList<>();
    collectNodes(node, shouldEnter, nodes);
    return nodes;
  }

  private static void collectNodes(
      JsonNode node, Predicate<JsonNode> shouldEnter, List<ObjectNode> nodes) {
    if (node instanceof ObjectNode object) {
      if (!shouldEnter.test(node)) {
        return;
      }
      nodes.add(object);
    }
    node.forEach(child -> collectNodes(child, shouldEnter, nodes));
  }

  public static boolean containsNode(JsonNode node, Predicate<JsonNode> predicate) {
    return listNodes(node).stream().anyMatch(predicate);
  }

  /** Returns every scalar that carries meaning as {@code field=value}, in document order. */
  public static List<String> listScalars(JsonNode node) {
    List<String> scalars = new ArrayList<>();
    collectScalars("", node, scalars);
    return scalars;
  }

  private static void collectScalars(String field, JsonNode node, List<String> scalars) {
    if (node.isObject()) {
      node.forEachEntry((name, child) -> collectScalars(name, child, scalars));
    } else if (node.isArray()) {
      node.forEach(child -> collectScalars(field, child, scalars));
    } else if (!node.isNull()
        && !SPELLING_FIELDS.contains(field)
        && !(field.equals("alias") && node.asText().isEmpty())) {
      scalars.add(field + "=" + node.asText());
    }
  }

  /** Turns {@code node} into a reference to the column {@code name}, keeping its alias. */
  public static void replaceWithColumn(ObjectNode node, String name) {
    node.retain("alias")
        .put("class", "COLUMN_REF")
        .put("type", "COLUMN_REF")
        .putArray("column_names")
        .add(name);
  }

  /** Turns {@code node} into a reference to a table, keeping its aliases and sample. */
  public static void replaceWithTable(ObjectNode node, List<String> path) {
    node.retain("alias", "sample", "column_name_alias")
        .put("type", "BASE_TABLE")
        .put("table_name", path.getLast());
    if (path.size() > 1) {
      node.put("schema_name", path.getFirst());
    }
    path.forEach(node.putObject("qualified_name").putArray("path")::add);
  }
}
