package dev.lockstep.query.sql.name;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.base.Ascii;
import com.google.common.base.Equivalence;
import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Sets;
import dev.lockstep.format.schema.Identifiers;
import dev.lockstep.format.schema.TableName;
import dev.lockstep.query.sql.syntax.Ast;
import java.util.ArrayList;
import java.util.Collection;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Optional;
import java.util.Set;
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
  private record Scope(List<ObjectNode> relations, @Nullable Scope parent) {
    boolean hasItem(JsonNode item) {
      return relations.stream().anyMatch(Equivalence.identity().equivalentTo(item));
    }

    Scope findOwner(JsonNode item) {
      return hasItem(item) ? this : requireNonNull(parent).findOwner(item);
    }

    boolean hasOuterItems() {
      return parent != null && (!parent.relations.isEmpty() || parent.hasOuterItems());
    }
  }

  /**
   * A {@code column} reference or method call that starts with the {@code name} of an item that has
   * a new {@code alias}.
   */
  record NameUse(ObjectNode column, ObjectNode item, String name, String alias) {
    boolean isAlone() {
      return column.path("column_names").size() == 1;
    }

    void replaceName(String identifier) {
      if (isQualifiedMethodCall(column)) {
        column.put("catalog", identifier).withArray("/qualified_name/path").set(0, identifier);
      } else {
        column.withArray("column_names").set(0, identifier);
      }
    }
  }

  private final IdentityHashMap<ObjectNode, String> newAliases;
  private final List<NameUse> shortNames = new ArrayList<>();

  private TableRenamer(IdentityHashMap<ObjectNode, String> newAliases) {
    this.newAliases = newAliases;
  }

  /**
   * Applies {@code newAliases}, and returns the uses that must become a {@link ShortName}. Without
   * the schema, a lone alias may be a column or a whole row. If it could denote a renamed item,
   * only that item keeps the old alias. If it could denote several, or one of {@code
   * correlatedItems}, only the items of subqueries keep it, for which it would otherwise bind to an
   * outer column.
   */
  static List<NameUse> renameTables(
      JsonNode query,
      IdentityHashMap<ObjectNode, String> newAliases,
      Set<JsonNode> correlatedItems) {
    if (newAliases.isEmpty()) {
      return List.of();
    }
    Set<JsonNode> nestedItems = Sets.newIdentityHashSet();
    ListMultimap<String, ObjectNode> rowSources = findRowSources(query, nestedItems);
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
      boolean isUnambiguous =
          items.stream().map(item -> requireNonNull(allAliases.get(item))).distinct().count() == 1
              && items.stream().noneMatch(correlatedItems::contains);
      items.stream()
          .filter(item -> isUnambiguous || nestedItems.contains(item))
          .forEach(item -> keptAliases.put(item, Ast.getText(item, "alias")));
    }
    for (JsonNode item : correlatedItems) {
      if (keptAliases.containsKey(item)) {
        throw ShortName.createAmbiguityError(Ast.getText(item, "alias"));
      }
    }
    TableRenamer renamer = new TableRenamer(allAliases);
    renamer.applyAliases(query);
    new TableRenamer(keptAliases).applyAliases(query);
    // The row of a table would show the marker column of a row count.
    boolean hasRowCount = Ast.containsNode(query, RowCounts::isRowCount);
    renamer.shortNames.removeIf(
        use -> keptAliases.containsKey(use.item) || (hasRowCount && use.isAlone()));
    return renamer.shortNames;
  }

  /** Receives a qualified column's table, its FROM items, and whether an outer scope has those. */
  @FunctionalInterface
  interface QualifiedColumnVisitor {
    void visitColumn(TableName table, List<ObjectNode> items, boolean isCorrelated);
  }

  /**
   * Passes each {@code dataset.table.column} to {@code visitor}, with the FROM items of the
   * innermost scope that has any for which {@code isCandidate} holds, given that table name.
   */
  static void visitQualifiedColumns(
      JsonNode query,
      BiPredicate<TableName, JsonNode> isCandidate,
      QualifiedColumnVisitor visitor) {
    visitNode(
        query,
        new Scope(new ArrayList<>(), null),
        (node, scope) -> {
          List<String> path = Ast.getTexts(node.path("column_names"));
          if (path.size() >= 3) {
            TableName table = new TableName(path.get(0), path.get(1));
            List<ObjectNode> items =
                findRelations(table.name(), scope, item -> isCandidate.test(table, item));
            visitor.visitColumn(table, items, !items.isEmpty() && !scope.hasItem(items.getFirst()));
          }
        });
  }

  /**
   * Returns the FROM items that each lone name would denote if no column had that name. Adds to
   * {@code nestedItems} each that is the only match, in a subquery that sees outer items.
   */
  private static ListMultimap<String, ObjectNode> findRowSources(
      JsonNode query, Set<JsonNode> nestedItems) {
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
          List<ObjectNode> items =
              findRelations(name, scope).stream().filter(Ast::isRelation).toList();
          sources.putAll(Identifiers.normalize(name), items);
          if (items.size() == 1 && scope.findOwner(items.getFirst()).hasOuterItems()) {
            nestedItems.add(items.getFirst());
          }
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
    if (Ast.isSemiOrAntiJoin(node)) {
      // Only the join's condition sees its right side.
      scope.relations.removeIf(Equivalence.identity().equivalentTo(node.path("right")));
    }
    if (Ast.isRelation(node)) {
      scope.relations.add((ObjectNode) node);
    }
  }

  private void updateQualifier(ObjectNode node, Scope scope) {
    recordShortName(node, scope);
    if (node.path("column_names") instanceof ArrayNode path && path.size() > 1) {
      findNewAlias(path.path(0).asText(), scope).ifPresent(alias -> path.set(0, alias));
    } else if (Ast.hasClass(node, "STAR")) {
      updateField(node, "relation_name", scope);
    } else if (Ast.isStarOption(node)) {
      updateField(node, "table", scope);
    } else if (isQualifiedMethodCall(node)) {
      updateField(node, "catalog", scope);
      node.withArray("/qualified_name/path").set(0, node.path("catalog"));
    }
  }

  /** Returns whether {@code node} has the form {@code t.name.lower()}. */
  private static boolean isQualifiedMethodCall(JsonNode node) {
    return Ast.hasClass(node, "FUNCTION") && node.at("/qualified_name/path").size() == 3;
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

  /** In its own SELECT, the column of a table takes precedence over the field of a column. */
  private void recordShortName(ObjectNode column, Scope scope) {
    String name =
        column.at(isQualifiedMethodCall(column) ? "/catalog" : "/column_names/0").asText();
    List<ObjectNode> items = findRelations(name, scope);
    String alias = items.size() == 1 ? newAliases.get(items.getFirst()) : null;
    if (alias != null) {
      NameUse use = new NameUse(column, items.getFirst(), name, alias);
      if (use.isAlone() || !scope.hasItem(use.item)) {
        shortNames.add(use);
      }
    }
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
