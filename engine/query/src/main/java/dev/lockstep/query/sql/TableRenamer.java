package dev.lockstep.query.sql;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.base.Ascii;
import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import dev.lockstep.format.schema.Identifiers;
import dev.lockstep.format.schema.TableName;
import java.util.ArrayList;
import java.util.Collection;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Optional;
import java.util.function.BiConsumer;
import java.util.function.BiPredicate;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Gives FROM items new aliases, and updates each {@code alias.column} that denotes one of them.
 * Such a reference would otherwise bind to another item that has the old alias.
 */
final class TableRenamer {
  /** The FROM items of one SELECT that precede a node, and those of the enclosing SELECTs. */
  private record Scope(List<ObjectNode> relations, @Nullable Scope parent) {}

  private final IdentityHashMap<ObjectNode, String> newAliases;

  private TableRenamer(IdentityHashMap<ObjectNode, String> newAliases) {
    this.newAliases = newAliases;
  }

  /**
   * Applies {@code newAliases}. Without the schema, a lone alias may be a column or a whole row, so
   * it cannot be updated. If it could denote a renamed item, only that item keeps the old alias;
   * none does if it could denote several.
   */
  static void renameTables(JsonNode query, IdentityHashMap<ObjectNode, String> newAliases) {
    if (newAliases.isEmpty()) {
      return;
    }
    ListMultimap<String, ObjectNode> rowSources = findRowSources(query);
    rowSources
        .asMap()
        .values()
        .removeIf(items -> items.stream().noneMatch(newAliases::containsKey));
    IdentityHashMap<ObjectNode, String> allAliases = new IdentityHashMap<>(newAliases);
    for (ObjectNode node : Ast.listNodes(query)) {
      String alias = Ast.getText(node, "alias");
      if (Ast.isRelation(node) && rowSources.containsKey(Identifiers.normalize(alias))) {
        allAliases.putIfAbsent(node, alias + ":" + allAliases.size());
      }
    }
    IdentityHashMap<ObjectNode, String> keptAliases = new IdentityHashMap<>();
    for (Collection<ObjectNode> items : rowSources.asMap().values()) {
      if (items.stream().map(item -> requireNonNull(allAliases.get(item))).distinct().count()
          == 1) {
        items.forEach(item -> keptAliases.put(item, Ast.getText(item, "alias")));
      }
    }
    new TableRenamer(allAliases).applyAliases(query);
    new TableRenamer(keptAliases).applyAliases(query);
  }

  /**
   * Passes each {@code dataset.table.column} to {@code visitor}, with the FROM items of the
   * innermost scope that has any for which {@code isCandidate} holds, given that table name.
   */
  static void visitQualifiedColumns(
      JsonNode query,
      BiPredicate<TableName, JsonNode> isCandidate,
      BiConsumer<TableName, List<ObjectNode>> visitor) {
    visitNode(
        query,
        new Scope(new ArrayList<>(), null),
        (node, scope) -> {
          List<String> path = Ast.getTexts(node.path("column_names"));
          if (path.size() >= 3) {
            TableName table = new TableName(path.get(0), path.get(1));
            visitor.accept(
                table, findRelations(table.name(), scope, item -> isCandidate.test(table, item)));
          }
        });
  }

  /** Returns the FROM items that each lone name would denote if no column had that name. */
  private static ListMultimap<String, ObjectNode> findRowSources(JsonNode query) {
    ListMultimap<String, ObjectNode> sources = ArrayListMultimap.create();
    visitNode(
        query,
        new Scope(new ArrayList<>(), null),
        (node, scope) -> {
          // The second form is a method call, as in t.to_json().
          String name =
              node.path("column_names").size() == 1
                  ? node.path("column_names").path(0).asText()
                  : Ast.hasClass(node, "FUNCTION") && node.at("/qualified_name/path").size() == 2
                      ? Ast.getText(node, "schema")
                      : "";
          sources.putAll(Identifiers.normalize(name), findRelations(name, scope));
        });
    return sources;
  }

  private void applyAliases(JsonNode query) {
    visitNode(query, new Scope(new ArrayList<>(), null), this::updateQualifier);
    newAliases.forEach((relation, alias) -> relation.put("alias", alias));
  }

  private static void visitNode(JsonNode node, Scope outer, BiConsumer<ObjectNode, Scope> visitor) {
    Scope scope = Ast.hasType(node, "SELECT_NODE") ? new Scope(new ArrayList<>(), outer) : outer;
    if (node.isObject()) {
      visitor.accept((ObjectNode) node, scope);
      // A CTE sees none of the FROM items, and the other clauses see all.
      List<String> firstFields = List.of("cte_map", "from_table");
      firstFields.stream()
          .filter(node::has)
          .forEach(field -> visitNode(node.get(field), scope, visitor));
      node.forEachEntry(
          (field, child) -> {
            if (!firstFields.contains(field)) {
              visitNode(child, scope, visitor);
            }
          });
    } else {
      node.forEach(element -> visitNode(element, scope, visitor));
    }
    if (Ast.isRelation(node)) {
      scope.relations.add((ObjectNode) node);
    }
  }

  private void updateQualifier(ObjectNode node, Scope scope) {
    if (node.path("column_names") instanceof ArrayNode path && path.size() > 1) {
      findNewAlias(path.path(0).asText(), scope).ifPresent(alias -> path.set(0, alias));
    } else if (Ast.hasClass(node, "STAR")) {
      updateField(node, "relation_name", scope);
    } else if (Ast.isStarOption(node)) {
      updateField(node, "table", scope);
    } else if (Ast.hasClass(node, "FUNCTION")
        && node.at("/qualified_name/path") instanceof ArrayNode path
        && path.size() == 3) {
      // A method call, as in t.name.lower().
      updateField(node, "catalog", scope);
      path.set(0, node.path("catalog"));
    }
  }

  private void updateField(ObjectNode node, String field, Scope scope) {
    findNewAlias(Ast.getText(node, field), scope).ifPresent(alias -> node.put(field, alias));
  }

  private Optional<String> findNewAlias(String qualifier, Scope scope) {
    List<ObjectNode> matches = findRelations(qualifier, scope);
    if (matches.size() > 1 && matches.stream().anyMatch(newAliases::containsKey)) {
      throw Ast.createError(
          "the table name %s is ambiguous; add its dataset, or give each table an alias"
              .formatted(qualifier));
    }
    return matches.stream().findFirst().map(newAliases::get);
  }

  /** Returns the items with {@code alias} in the innermost scope that has any. */
  private static List<ObjectNode> findRelations(String alias, @Nullable Scope scope) {
    return findRelations(alias, scope, _ -> true);
  }

  private static List<ObjectNode> findRelations(
      String alias, @Nullable Scope scope, Predicate<JsonNode> isCandidate) {
    if (scope == null || alias.isEmpty()) {
      return List.of();
    }
    List<ObjectNode> matches =
        scope.relations.stream()
            .filter(relation -> Ascii.equalsIgnoreCase(Ast.getText(relation, "alias"), alias))
            .filter(isCandidate)
            .toList();
    return matches.isEmpty() ? findRelations(alias, scope.parent, isCandidate) : matches;
  }
}
