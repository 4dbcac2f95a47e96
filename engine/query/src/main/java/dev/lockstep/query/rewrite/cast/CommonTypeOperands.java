package dev.lockstep.query.rewrite.cast;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.collect.Lists;
import dev.lockstep.duckdb.ErrorTranslator;
import dev.lockstep.duckdb.Execution;
import dev.lockstep.format.schema.Identifiers;
import dev.lockstep.query.rewrite.ColumnNames;
import dev.lockstep.query.rewrite.SetOperationKeys;
import dev.lockstep.query.sql.syntax.Ast;
import dev.lockstep.query.sql.syntax.ColumnUsage;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Finds the operands that DuckDB converts to a common type, as the branches of a CASE or a UNION,
 * and casts them explicitly. A probe statement marks each operand, so that its plan has their
 * types.
 */
public final class CommonTypeOperands {
  /** Starts the string in the condition of a CASE whose ELSE is an operand. */
  public static final String MARKER_PREFIX = ErrorTranslator.INTERNAL_PREFIX + "operand_";

  private static final Set<String> FUNCTIONS = Set.of("greatest", "least", "list_value");

  /** The first is also {@code value IN [...]}. */
  private static final Set<String> MEMBERSHIP_FUNCTIONS =
      Set.of("contains", "list_contains", "list_has", "array_contains", "array_has");

  /** How DuckDB chooses the type of the operands. */
  public enum Rule {
    /** The type that holds all of them, as in a CASE. */
    WIDEST,
    /** That of the first of two, as for the value and the default of lag. */
    FIRST,
    /** That of the number, if an equality has one beside text. */
    EQUALITY
  }

  /** An expression, which has an empty name, or a column of a query. */
  public record Column(String name, JsonNode type) {}

  private record Operand(
      ObjectNode node, String marker, boolean isQuery, boolean isList, boolean keepsType) {}

  /**
   * @param castsAll whether an operand is cast even without a single known type, as the rows that a
   *     probe omits and {@code COLUMNS} in UNPIVOT are
   */
  private record Group(List<Operand> operands, boolean isByName, boolean castsAll) {}

  private final Execution execution;
  private final Rule rule;
  private final ObjectNode query;
  private final Runnable nameRestorer;
  private final List<Group> groups = new ArrayList<>();
  private final Map<List<Object>, Integer> groupIds = new HashMap<>();
  private final Map<String, JsonNode> templates = new HashMap<>();
  private boolean hasCasts;

  /** {@code sql} must have its values inline. An instance renders one statement. */
  public CommonTypeOperands(Execution execution, String sql, Rule rule) {
    this.execution = execution;
    this.rule = rule;
    this.query = Ast.parse(execution, sql);
    Ast.listNodes(query).forEach(SetOperationKeys::replaceWithOrdinals);
    this.nameRestorer = ColumnNames.recordNames(execution, query);
    if (rule == Rule.EQUALITY) {
      Ast.listNodes(query).forEach(ConvertedOperands::expandMethodCall);
    }
    collectGroups(query, 0, Map.of());
  }

  public int countOperands() {
    return groups.stream().mapToInt(group -> group.operands.size()).sum();
  }

  /** Returns whether {@link #renderCasts} added a cast. */
  public boolean hasCasts() {
    return hasCasts;
  }

  private void collectGroups(JsonNode node, int outerQueryId, Map<String, String> outerQualifiers) {
    int queryId = node.has("cte_map") ? getGroupId(List.of(groupIds.size())) : outerQueryId;
    Map<String, String> qualifiers =
        node.has("cte_map") ? findSoleQualifiers(node) : outerQualifiers;
    node.forEach(child -> collectGroups(child, queryId, qualifiers));
    for (List<JsonNode> operands :
        switch (rule) {
          case WIDEST ->
              listOperandLists(node).stream().flatMap(CommonTypeOperands::addFieldLists).toList();
          case FIRST -> ConvertedOperands.listFirstTypeOperands(node);
          case EQUALITY -> ConvertedOperands.listEqualityOperands(node);
        }) {
      // An expression that GROUP BY repeats must stay equal to it.
      int id =
          getGroupId(
              node.has("class")
                  ? List.of(
                      queryId,
                      Lists.transform(operands, each -> listUnqualifiedScalars(each, qualifiers))
                          .toString())
                  : List.of(groupIds.size()));
      groups.add(
          new Group(
              IntStream.range(0, operands.size())
                  .mapToObj(
                      index ->
                          new Operand(
                              (ObjectNode)
                                  (isUnpack(operands.get(index))
                                      ? operands.get(index).at("/children/0")
                                      : operands.get(index)),
                              MARKER_PREFIX + id + "_" + index,
                              !operands.get(index).has("class"),
                              index == 0
                                  && MEMBERSHIP_FUNCTIONS.contains(Ast.getFunctionName(node)),
                              // It is also the result.
                              index == 0 && Ast.getFunctionName(node).equals("nullif")))
                  .toList(),
              Ast.getText(node, "setop_type").equals("UNION_BY_NAME"),
              Set.of("EXPRESSION_LIST", "ARRAY_CONSTRUCTOR", "PIVOT")
                      .contains(Ast.getText(node, "type"))
                  || Ast.getFunctionName(node).equals("list_value")
                  || operands.stream().anyMatch(CommonTypeOperands::isUnpack)));
    }
  }

  /** Matches {@code *COLUMNS(...)}, whose child stands for several operands. */
  private static boolean isUnpack(JsonNode operand) {
    return Ast.hasType(operand, "OPERATOR_UNPACK");
  }

  /** Returns the table of each column name that {@code select} qualifies with only one table. */
  private static Map<String, String> findSoleQualifiers(JsonNode select) {
    Set<String> aliases =
        Ast.listNodes(select.path("from_table"), node -> !node.has("cte_map")).stream()
            .filter(Ast::isRelation)
            .map(table -> Identifiers.normalize(Ast.getText(table, "alias")))
            .collect(Collectors.toSet());
    Map<String, String> qualifiers = new HashMap<>();
    for (JsonNode node : ColumnUsage.listOwnNodes(select)) {
      List<String> path = getPath(node);
      if (path.size() > 1 && aliases.contains(path.getFirst())) {
        qualifiers.merge(
            path.get(1), path.getFirst(), (first, second) -> first.equals(second) ? first : "");
      }
    }
    return qualifiers;
  }

  private static List<String> getPath(JsonNode column) {
    return Lists.transform(Ast.getTexts(column.path("column_names")), Identifiers::normalize);
  }

  private static List<String> listUnqualifiedScalars(
      JsonNode expression, Map<String, String> qualifiers) {
    JsonNode copy = expression.deepCopy();
    for (ObjectNode node : Ast.listNodes(copy)) {
      List<String> path = getPath(node);
      if (!path.isEmpty()) {
        boolean hasSoleQualifier =
            path.size() > 1 && path.getFirst().equals(qualifiers.get(path.get(1)));
        path.stream().skip(hasSoleQualifier ? 1 : 0).forEach(node.putArray("column_names")::add);
      }
    }
    return Ast.listScalars(copy);
  }

  /**
   * Returns {@code operands} and, if all construct structs with equal names, each of their fields.
   */
  private static Stream<List<JsonNode>> addFieldLists(List<JsonNode> operands) {
    List<List<String>> names =
        operands.stream()
            .map(
                operand ->
                    Ast.getFunctionName(operand).equals("struct_pack")
                        ? operand
                            .path("arguments")
                            .valueStream()
                            .map(field -> Ast.getText(field, "name"))
                            .toList()
                        : List.<String>of())
            .distinct()
            .toList();
    return Stream.concat(
        IntStream.range(0, names.size() == 1 ? names.getFirst().size() : 0)
            .mapToObj(
                index ->
                    operands.stream()
                        .map(operand -> operand.path("arguments").path(index).path("expression"))
                        .toList()),
        Stream.of(operands));
  }

  private int getGroupId(List<Object> key) {
    return groupIds.computeIfAbsent(key, _ -> groupIds.size() + 1);
  }

  private static List<List<JsonNode>> listOperandLists(JsonNode node) {
    List<JsonNode> arguments = ConvertedOperands.listArguments(node);
    JsonNode rows = node.path("values");
    return switch (Ast.getText(node, "type")) {
      case "OPERATOR_COALESCE", "ARRAY_CONSTRUCTOR", "SET_OPERATION_NODE" ->
          List.of(node.path("children").valueStream().toList());
      case "CASE_EXPR" ->
          List.of(
              Stream.concat(
                      node.path("case_checks").valueStream().map(check -> check.path("then_expr")),
                      Stream.of(node.path("else_expr")))
                  .toList());
      case "FUNCTION" -> {
        String name = Ast.getFunctionName(node);
        if (name.equals("if")) {
          yield List.of(arguments.stream().skip(1).toList());
        }
        yield FUNCTIONS.contains(name) || MEMBERSHIP_FUNCTIONS.contains(name)
            ? List.of(arguments)
            : List.of();
      }
      case "SUBQUERY" ->
          Ast.getText(node, "subquery_type").equals("ANY")
              ? List.of(List.of(node.path("child"), node.at("/subquery/node")))
              : List.of();
      case "EXPRESSION_LIST" ->
          IntStream.range(0, rows.path(0).size())
              .mapToObj(index -> rows.valueStream().map(row -> row.path(index)).toList())
              .toList();
      // With several values, DuckDB accepts only columns.
      case "PIVOT" ->
          node.path("unpivot_names").size() == 1 ? List.of(listUnpivotedColumns(node)) : List.of();
      default -> List.of();
    };
  }

  /** Turns each string into the column that it names. */
  private static List<JsonNode> listUnpivotedColumns(JsonNode unpivot) {
    List<JsonNode> columns =
        unpivot
            .at("/pivots/0/entries")
            .valueStream()
            .map(entry -> entry.path("star_expr"))
            .filter(JsonNode::isObject)
            .toList();
    for (JsonNode column : columns) {
      if (column.at("/literal/kind").asText().equals("STRING")) {
        Ast.replaceWithColumn((ObjectNode) column, column.at("/literal/text").asText());
      }
    }
    return columns;
  }

  private void markOperand(Operand operand) {
    ObjectNode node = operand.node;
    if (operand.isQuery) {
      markExpression((ObjectNode) wrapQuery(node, "COLUMNS(*)").at("/select_list/0"), operand);
    } else if (!isUntypedLiteral(node) && !Ast.getFunctionName(node).equals("row")) {
      markExpression(node, operand);
    }
  }

  /** Such a literal takes its type from the other operands, which a marker would prevent. */
  private boolean isUntypedLiteral(JsonNode node) {
    String kind = node.at("/literal/kind").asText();
    return kind.equals("STRING")
        || Ast.hasClass(node, "PARAMETER")
        || (kind.equals("INTEGER") && rule == Rule.WIDEST);
  }

  private void markExpression(ObjectNode node, Operand operand) {
    // The binder would fold a constant list with its marker, unless that is volatile.
    ObjectNode marked =
        parseExpression(
            "CASE WHEN '' = '' THEN %s END".formatted(operand.isList ? "error('')" : "NULL"));
    marked.withObject("/case_checks/0/when_expr/left/literal").put("text", operand.marker);
    wrapExpression(node, marked, "else_expr");
  }

  /**
   * Returns the statement with casts.
   *
   * @param columnsByMarker what the plan of a probe has for each operand
   * @param typeChooser returns the type for operands of the given types, or "" for no cast
   * @param isProbe whether a marked CASE returns each operand to its cast
   */
  public String renderCasts(
      Map<String, List<Column>> columnsByMarker,
      Function<List<JsonNode>, String> typeChooser,
      boolean isProbe) {
    for (Group group : groups) {
      Map<Object, List<JsonNode>> typesByKey = new HashMap<>();
      for (Operand operand : group.operands) {
        if (group.castsAll) {
          typesByKey
              .computeIfAbsent(0, _ -> new ArrayList<>())
              .addAll(
                  Lists.transform(
                      columnsByMarker.getOrDefault(operand.marker, List.of()), Column::type));
          continue;
        }
        indexColumns(group, operand, columnsByMarker)
            .forEach(
                (key, column) ->
                    typesByKey
                        .computeIfAbsent(key, _ -> new ArrayList<>())
                        .add(
                            operand.isList
                                ? column.type.at("/type_info/child_type")
                                : column.type));
      }
      Map<Object, String> targets = new HashMap<>();
      typesByKey.forEach((key, types) -> targets.put(key, typeChooser.apply(types)));
      targets.values().removeIf(String::isEmpty);
      hasCasts |= !targets.isEmpty();
      for (Operand operand : group.operands) {
        if (isProbe) {
          markOperand(operand);
        }
        if (group.castsAll && !targets.isEmpty()) {
          castExpression(operand, targets);
        } else {
          castOperand(operand, indexColumns(group, operand, columnsByMarker), targets);
        }
      }
    }
    nameRestorer.run();
    return Ast.formatQuery(execution, query);
  }

  /** Returns the columns of {@code operand} by the name or the position that matches them. */
  private static Map<Object, Column> indexColumns(
      Group group, Operand operand, Map<String, List<Column>> columnsByMarker) {
    List<Column> columns = columnsByMarker.getOrDefault(operand.marker, List.of());
    if (!operand.isQuery) {
      // With COLUMNS, one expression has several types.
      return columns.stream().map(Column::type).distinct().count() == 1
          ? Map.of(0, columns.getFirst())
          : Map.of();
    }
    Map<Object, Column> indexed = new HashMap<>();
    for (Column column : columns) {
      indexed.put(group.isByName ? Identifiers.normalize(column.name) : indexed.size(), column);
    }
    return indexed;
  }

  private void castOperand(
      Operand operand, Map<Object, Column> columns, Map<Object, String> targets) {
    List<Object> keys = columns.keySet().stream().filter(targets::containsKey).toList();
    if (keys.isEmpty() || operand.keepsType) {
      return;
    }
    if (!operand.isQuery) {
      castExpression(operand, targets);
      return;
    }
    var _ =
        wrapQuery(
            operand.node,
            columns.entrySet().stream()
                .filter(entry -> keys.contains(entry.getKey()))
                .map(
                    entry ->
                        "CAST(%1$s AS %2$s) AS %1$s"
                            .formatted(
                                Identifiers.quote(entry.getValue().name),
                                targets.get(entry.getKey())))
                .collect(Collectors.joining(", ", "* REPLACE (", ")")));
  }

  private void castExpression(Operand operand, Map<Object, String> targets) {
    wrapExpression(
        operand.node,
        parseExpression("CAST(0 AS %s%s)".formatted(targets.get(0), operand.isList ? "[]" : "")),
        "child");
  }

  /** Turns {@code node} into {@code wrapper}, whose {@code field} gets the former content. */
  private static void wrapExpression(ObjectNode node, ObjectNode wrapper, String field) {
    if (Ast.hasClass(node, "STAR")) {
      // Only COLUMNS(*) can be an operand.
      node.put("columns", true);
    }
    wrapper.remove("alias");
    wrapper.set(field, node.objectNode().<ObjectNode>setAll(node).put("alias", ""));
    Ast.replaceExpression(node, wrapper);
  }

  /** Turns {@code node} into a query that selects {@code item} from the former content. */
  private ObjectNode wrapQuery(ObjectNode node, String item) {
    ObjectNode select = parseTemplate("SELECT " + item + " FROM (SELECT 1)");
    select.withObject("/from_table/subquery").set("node", node.objectNode().setAll(node));
    return node.removeAll().setAll(select);
  }

  private ObjectNode parseExpression(String sql) {
    return (ObjectNode) parseTemplate("SELECT " + sql).at("/select_list/0");
  }

  private ObjectNode parseTemplate(String sql) {
    return templates.computeIfAbsent(sql, _ -> Ast.parse(execution, sql)).deepCopy();
  }
}
