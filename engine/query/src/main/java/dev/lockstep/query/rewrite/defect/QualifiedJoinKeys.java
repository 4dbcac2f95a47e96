package dev.lockstep.query.rewrite.defect;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.collect.ImmutableSet;
import com.google.common.collect.Iterables;
import dev.lockstep.format.schema.Identifiers;
import dev.lockstep.query.sql.syntax.Ast;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Adds the {@link ImpliedJoinKeys} of an OR that spells a column both {@code k} and {@code a.k}.
 * Where {@code a} can only be one of the condition's own FROM items and no join merges columns,
 * both are the same column, or {@code k} is ambiguous. The OR stays as written, so DuckDB reports
 * that.
 */
public final class QualifiedJoinKeys {
  /** Returns whether {@code qualifier.column} can only be a column of {@code item}, not a field. */
  @FunctionalInterface
  public interface ColumnCheck {
    boolean requireColumn(JsonNode item, String qualifier, String column);
  }

  private QualifiedJoinKeys() {}

  public static boolean appliesTo(JsonNode node) {
    return !findQualifiers(node).isEmpty();
  }

  public static void addKeys(JsonNode query, ColumnCheck check) {
    visitNode(query, List.of(), Set.of(), check);
  }

  /** {@code selectAliases} are those of the nearest SELECT, and {@code outerAliases} all others. */
  private static void visitNode(
      JsonNode node, List<String> selectAliases, Set<String> outerAliases, ColumnCheck check) {
    boolean isSelect = Ast.hasType(node, "SELECT_NODE");
    List<String> own = isSelect ? listAliases(node.path("from_table")) : selectAliases;
    Set<String> outer =
        isSelect
            ? ImmutableSet.copyOf(Iterables.concat(outerAliases, selectAliases))
            : outerAliases;
    for (Map.Entry<String, JsonNode> field : node.properties()) {
      boolean seesOwnItems = !(isSelect && field.getKey().equals("cte_map"));
      visitNode(field.getValue(), seesOwnItems ? own : List.of(), outer, check);
    }
    if (node.isArray()) {
      node.forEach(element -> visitNode(element, own, outer, check));
    }
    Map<String, String> qualifiers = findQualifiers(node);
    JsonNode items = isSelect ? node.path("from_table") : node;
    if (qualifiers.isEmpty() || Ast.containsNode(items, QualifiedJoinKeys::mergesColumns)) {
      return;
    }
    List<String> aliases = listAliases(items);
    qualifiers
        .values()
        .removeIf(
            name ->
                !aliases.contains(name)
                    || Collections.frequency(own, name) > 1
                    || outer.contains(name));
    // The check can refuse the statement, so it needs a key that depends on the qualifiers.
    if (!findQualifiedKeys(node, qualifiers).isEmpty()) {
      List<ObjectNode> relations = listRelations(items);
      qualifiers
          .entrySet()
          .removeIf(
              entry ->
                  !check.requireColumn(
                      relations.get(aliases.indexOf(entry.getValue())),
                      entry.getValue(),
                      entry.getKey()));
      ImpliedJoinKeys.addConjuncts((ObjectNode) node, findQualifiedKeys(node, qualifiers));
    }
  }

  private static List<JsonNode> findQualifiedKeys(
      JsonNode node, Map<String, String> qualifiersByColumn) {
    JsonNode qualified = node.deepCopy();
    for (ObjectNode column : listColumns(qualified)) {
      List<String> path = getPath(column);
      if (path.size() == 1 && qualifiersByColumn.containsKey(path.getFirst())) {
        column.withArray("column_names").insert(0, qualifiersByColumn.get(path.getFirst()));
      }
    }
    List<JsonNode> keys = ImpliedJoinKeys.findKeys(qualified);
    keys.removeAll(ImpliedJoinKeys.findKeys(node));
    return keys;
  }

  /** Returns a qualifier for each column that the ORs of a condition spell in both ways. */
  private static Map<String, String> findQualifiers(JsonNode node) {
    Set<String> bareNames = new HashSet<>();
    Map<String, String> qualifiersByColumn = new HashMap<>();
    for (JsonNode column : listColumns(node)) {
      List<String> path = getPath(column);
      if (path.size() == 1) {
        bareNames.add(path.getFirst());
      } else if (path.size() == 2) {
        qualifiersByColumn.putIfAbsent(path.getLast(), path.getFirst());
      }
    }
    qualifiersByColumn.keySet().retainAll(bareNames);
    return qualifiersByColumn;
  }

  /** In a subquery or a lambda, a name can have another meaning. */
  private static List<ObjectNode> listColumns(JsonNode node) {
    JsonNode condition = node.path(ImpliedJoinKeys.getConditionField(node));
    return ImpliedJoinKeys.listOperands(condition, ImpliedJoinKeys.AND).stream()
        .filter(conjunct -> Ast.hasType(conjunct, ImpliedJoinKeys.OR))
        .flatMap(
            conjunct ->
                Ast.listNodes(
                    conjunct,
                    child -> !Ast.hasClass(child, "SUBQUERY") && !Ast.hasClass(child, "LAMBDA"))
                    .stream())
        .filter(child -> Ast.hasClass(child, "COLUMN_REF"))
        .toList();
  }

  private static List<String> getPath(JsonNode column) {
    return Ast.getTexts(column.path("column_names")).stream().map(Identifiers::normalize).toList();
  }

  private static List<ObjectNode> listRelations(JsonNode item) {
    return Ast.listNodes(item, node -> !node.has("cte_map")).stream()
        .filter(Ast::isRelation)
        .toList();
  }

  private static List<String> listAliases(JsonNode item) {
    return listRelations(item).stream()
        .map(relation -> Identifiers.normalize(getRelationName(relation)))
        .toList();
  }

  private static String getRelationName(JsonNode relation) {
    String alias = Ast.getText(relation, "alias");
    return alias.isEmpty() ? Ast.getFunctionName(relation.path("function")) : alias;
  }

  private static boolean mergesColumns(JsonNode node) {
    return !node.path("using_columns").isEmpty() || Ast.getText(node, "ref_type").equals("NATURAL");
  }
}
