package dev.lockstep.query.sql.syntax;

import static java.util.stream.Collectors.toSet;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.collect.Sets;
import dev.lockstep.duckdb.Execution;
import dev.lockstep.format.schema.Identifiers;
import dev.lockstep.format.schema.ViewSignature.Usage;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Overestimates how a query depends on the order of the columns of the tables that it reads whole.
 */
public final class StarPositions {
  /** The prefix of the alias that DuckDB gives a subquery without one. */
  private static final String UNNAMED_SUBQUERY = "unnamed_subquery";

  private StarPositions() {}

  public static Usage findUsage(Execution execution, String sql) {
    List<ObjectNode> nodes = Ast.listNodes(Ast.parse(execution, sql));
    if (nodes.stream()
        .anyMatch(node -> Ast.hasClass(node, "POSITIONAL_REFERENCE") || groupsByStar(node))) {
      return Usage.ALL_POSITIONS;
    }
    if (nodes.stream().anyMatch(node -> renamesStar(node) || hasOrdinalOfStar(node))) {
      return nodes.stream().anyMatch(StarPositions::hasColumnsAfterStar)
          ? Usage.ALL_POSITIONS
          : Usage.LEADING_POSITIONS;
    }
    // The operands of a union or IN must have equal widths, so they gain a column only together.
    return nodes.stream()
                .anyMatch(node -> combinesStarByPosition(node) || expandsStarToValues(node))
            || sortsByWholeRow(nodes)
        ? Usage.LEADING_POSITIONS
        : Usage.STAR;
  }

  /** Returns whether the query has a join, whose operands can have columns of one name. */
  public static boolean hasJoin(Execution execution, String sql) {
    return Ast.listNodes(Ast.parse(execution, sql)).stream()
        .anyMatch(node -> Ast.hasType(node, "JOIN"));
  }

  /**
   * Returns whether the query can depend on a column's name that it does not spell: through
   * NATURAL, PIVOT, a pattern or a whole row.
   */
  public static boolean mayReadUnwrittenNames(Execution execution, String sql) {
    return mayReadUnwrittenNames(Ast.parse(execution, sql));
  }

  public static boolean mayReadUnwrittenNames(JsonNode query) {
    List<ObjectNode> nodes = Ast.listNodes(query);
    Set<JsonNode> selectedStars = Sets.newIdentityHashSet();
    nodes.stream()
        .flatMap(node -> node.path("select_list").valueStream())
        .filter(item -> Ast.hasClass(item, "STAR") && !item.path("columns").asBoolean())
        .forEach(selectedStars::add);
    Set<String> relationNames = listRelationNames(nodes);
    return nodes.stream()
        .anyMatch(
            node ->
                Ast.getText(node, "ref_type").equals("NATURAL")
                    || Ast.hasType(node, "PIVOT")
                    || (Ast.hasClass(node, "STAR")
                        && !selectedStars.contains(node)
                        && !ColumnUsage.isOrderByAll(node))
                    || mayReadWholeRow(node, relationNames));
  }

  /** The parser stores the receiver of {@code row.f()} as the function's qualifier. */
  private static boolean mayReadWholeRow(JsonNode node, Set<String> relationNames) {
    List<String> path =
        Ast.hasClass(node, "FUNCTION")
            ? List.of(Ast.getText(node, "schema"))
            : Ast.getTexts(node.path("column_names"));
    String name = path.size() == 1 ? Identifiers.normalize(path.getFirst()) : "";
    return !name.isEmpty() && (relationNames.contains(name) || name.startsWith(UNNAMED_SUBQUERY));
  }

  /**
   * Returns how many leading columns of a star the query refers to by position. A source with that
   * many columns fills those positions before any that it gains or loses at its end.
   */
  public static int countUsedPositions(Execution execution, String sql) {
    List<ObjectNode> nodes = Ast.listNodes(Ast.parse(execution, sql));
    return mayOmitColumns(nodes)
        ? Integer.MAX_VALUE
        : nodes.stream().mapToInt(StarPositions::findLastPosition).max().orElse(0);
  }

  private static boolean mayOmitColumns(List<ObjectNode> nodes) {
    long plainStarCount =
        nodes.stream()
            .flatMap(node -> node.path("select_list").valueStream())
            .filter(StarPositions::isPlainStar)
            .count();
    return nodes.stream().filter(node -> Ast.hasClass(node, "STAR")).count() != plainStarCount
        || nodes.stream().anyMatch(node -> Ast.hasType(node, "PIVOT"));
  }

  /** Returns whether {@code item} is a star that omits no column. */
  private static boolean isPlainStar(JsonNode item) {
    return Ast.hasClass(item, "STAR")
        && !item.path("columns").asBoolean()
        && item.path("exclude_list").isEmpty()
        && item.path("qualified_exclude_list").isEmpty();
  }

  private static int findLastPosition(JsonNode node) {
    if (Ast.hasClass(node, "POSITIONAL_REFERENCE")) {
      return node.path("index").asInt(Integer.MAX_VALUE);
    }
    if (renamesStar(node)) {
      return Math.max(node.path("aliases").size(), node.path("column_name_alias").size());
    }
    return streamOrdinalsOfStar(node)
        .mapToInt(key -> key.at("/literal/text").asInt(Integer.MAX_VALUE))
        .max()
        .orElse(0);
  }

  private static boolean renamesStar(JsonNode node) {
    if (!node.path("aliases").isEmpty()) {
      return selectsStar(node.path("query_node"));
    }
    return !node.path("column_name_alias").isEmpty()
        && (Ast.hasType(node, "BASE_TABLE")
            || Ast.hasType(node, "PIVOT")
            || selectsStar(node.at("/subquery/node")));
  }

  private static boolean hasOrdinalOfStar(JsonNode query) {
    return streamOrdinalsOfStar(query).findAny().isPresent();
  }

  private static Stream<JsonNode> streamOrdinalsOfStar(JsonNode query) {
    if (!selectsStar(query)) {
      return Stream.empty();
    }
    return Stream.concat(
            query.path("group_expressions").valueStream(),
            query.path("modifiers").valueStream().flatMap(StarPositions::streamKeys))
        .map(key -> Ast.hasClass(key, "COLLATE") ? key.path("child") : key)
        .filter(key -> Ast.hasClass(key, "CONSTANT") || Ast.hasClass(key, "STAR"));
  }

  private static Stream<JsonNode> streamKeys(JsonNode modifier) {
    return Stream.concat(
        modifier.path("distinct_on_targets").valueStream(),
        modifier.path("orders").valueStream().map(order -> order.path("expression")));
  }

  private static boolean combinesStarByPosition(JsonNode query) {
    return !query.has("select_list")
        && !Ast.getText(query, "setop_type").equals("UNION_BY_NAME")
        && selectsStar(query);
  }

  /** Matches {@code (a, b) IN (SELECT * ...)} and {@code coalesce(*COLUMNS(*))}. */
  private static boolean expandsStarToValues(JsonNode node) {
    return Ast.hasType(node, "OPERATOR_UNPACK")
        || (Ast.getText(node, "subquery_type").equals("ANY")
            && selectsStar(node.at("/subquery/node")));
  }

  /** PIVOT without GROUP BY groups by every column of its source that it does not read. */
  private static boolean groupsByStar(JsonNode node) {
    JsonNode source = node.path("source");
    return Ast.hasType(node, "PIVOT")
        && !node.path("aggregates").isEmpty()
        && node.path("groups").isEmpty()
        && (!Ast.hasType(source, "SUBQUERY") || selectsStar(source.at("/subquery/node")));
  }

  private static boolean sortsByWholeRow(List<ObjectNode> nodes) {
    Set<String> relationNames = listRelationNames(nodes);
    return nodes.stream()
        .flatMap(node -> node.path("orders").valueStream())
        .anyMatch(order -> mayBeWholeRow(order.path("expression"), relationNames));
  }

  private static Set<String> listRelationNames(List<ObjectNode> nodes) {
    return nodes.stream()
        .filter(Ast::isRelation)
        .flatMap(node -> Stream.of(Ast.getText(node, "alias"), Ast.getText(node, "table_name")))
        .map(Identifiers::normalize)
        .collect(toSet());
  }

  private static boolean mayBeWholeRow(JsonNode expression, Set<String> relationNames) {
    List<String> names = Ast.getTexts(expression.path("column_names"));
    return names.size() == 1 && relationNames.contains(Identifiers.normalize(names.getFirst()));
  }

  public static boolean selectsStar(JsonNode query) {
    return query.has("cte_map")
        && (query.path("select_list").valueStream().anyMatch(StarPositions::isStar)
            || Stream.concat(
                    query.path("children").valueStream(),
                    Stream.of(query.path("left"), query.path("right")))
                .anyMatch(StarPositions::selectsStar));
  }

  private static boolean hasColumnsAfterStar(JsonNode select) {
    List<JsonNode> items = select.path("select_list").valueStream().toList();
    return Ast.hasType(select, "PIVOT")
        || items.stream().limit(Math.max(0, items.size() - 1)).anyMatch(StarPositions::isStar)
        || (Ast.hasType(select.path("from_table"), "JOIN")
            && items.stream().anyMatch(StarPositions::isStar));
  }

  private static boolean isStar(JsonNode item) {
    return Ast.listNodes(item, node -> !node.has("cte_map")).stream()
        .anyMatch(node -> Ast.hasClass(node, "STAR") || Ast.getFunctionName(node).equals("unnest"));
  }
}
