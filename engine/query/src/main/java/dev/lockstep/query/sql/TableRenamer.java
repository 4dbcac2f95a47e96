package dev.lockstep.query.sql;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.base.Ascii;
import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Gives FROM items new aliases, and updates each {@code alias.column} that denotes one of them.
 * Such a reference would otherwise bind to another item that has the old alias.
 */
final class TableRenamer {
  /** The FROM items of one SELECT that precede a node, and those of the enclosing SELECTs. */
  private record Scope(List<JsonNode> relations, @Nullable Scope parent) {}

  private final IdentityHashMap<ObjectNode, String> newAliases;

  private TableRenamer(IdentityHashMap<ObjectNode, String> newAliases) {
    this.newAliases = newAliases;
  }

  static void renameTables(JsonNode query, IdentityHashMap<ObjectNode, String> newAliases) {
    if (!newAliases.isEmpty()) {
      new TableRenamer(newAliases).visitNode(query, new Scope(new ArrayList<>(), null));
      newAliases.forEach((relation, alias) -> relation.put("alias", alias));
    }
  }

  private void visitNode(JsonNode node, Scope outer) {
    Scope scope = Ast.hasType(node, "SELECT_NODE") ? new Scope(new ArrayList<>(), outer) : outer;
    if (node.isObject()) {
      updateQualifier((ObjectNode) node, scope);
      // A CTE sees none of the FROM items, and the other clauses see all.
      List<String> firstFields = List.of("cte_map", "from_table");
      firstFields.stream().filter(node::has).forEach(field -> visitNode(node.get(field), scope));
      node.forEachEntry(
          (field, child) -> {
            if (!firstFields.contains(field)) {
              visitNode(child, scope);
            }
          });
    } else {
      node.forEach(element -> visitNode(element, scope));
    }
    if (Ast.isRelation(node)) {
      scope.relations.add(node);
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

  private Optional<String> findNewAlias(String qualifier, @Nullable Scope scope) {
    if (scope == null || qualifier.isEmpty()) {
      return Optional.empty();
    }
    List<JsonNode> matches =
        scope.relations.stream()
            .filter(relation -> Ascii.equalsIgnoreCase(Ast.getText(relation, "alias"), qualifier))
            .toList();
    if (matches.size() > 1 && matches.stream().anyMatch(newAliases::containsKey)) {
      throw Ast.createError(
          "the table name %s is ambiguous; add its dataset, or give each table an alias"
              .formatted(qualifier));
    }
    return matches.isEmpty()
        ? findNewAlias(qualifier, scope.parent)
        : Optional.ofNullable(newAliases.get(matches.getFirst()));
  }
}
