package dev.lockstep.query.sql;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.MissingNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.base.Ascii;
import com.google.common.collect.Sets;
import dev.lockstep.duckdb.ErrorTranslator;
import dev.lockstep.format.schema.Identifiers;
import dev.lockstep.format.schema.TableName;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Replaces every table name in a syntax tree with a generated one: a slot for a table or view, or a
 * unique name for a CTE. No name that a user wrote reaches DuckDB's catalog, so even a mistake in
 * CTE scoping cannot expose a system table or a file.
 */
final class TableReferences {
  /** A reference to a table or view, and the rewritten node that stands for it. */
  record Reference(ObjectNode node, @Nullable String dataset, String name, boolean describe) {}

  private record Cte(String generatedName, JsonNode definition, List<JsonNode> uses) {}

  private static final Pattern FILE_NAME =
      Pattern.compile(
          "(?is).*(/|\\.(parquet|csv|tsv|json|jsonl|ndjson|db|duckdb|gz|zst|txt|xlsx)$).*");

  private final Slots slots;
  private final List<Reference> references = new ArrayList<>();
  private final IdentityHashMap<JsonNode, Cte> ctesByUse = new IdentityHashMap<>();
  private final List<ObjectNode> relations = new ArrayList<>();
  private final IdentityHashMap<JsonNode, TableName> qualifiedNames = new IdentityHashMap<>();
  private final Set<JsonNode> unqualifiedTables = Sets.newIdentityHashSet();
  private final RowCounts rowCounts = new RowCounts();
  private final Set<JsonNode> shadowedItems = Sets.newIdentityHashSet();
  private final ColumnShadowing shadowing = new ColumnShadowing(this::findCteDefinition);
  private int cteCount;

  TableReferences(ObjectNode query, Slots slots) {
    this.slots = slots;
    rewrite(query, Map.of());
    checkShadowedTables(query);
    rewriteQualifiedColumns(query);
    IdentityHashMap<JsonNode, Integer> scanIndexes = new IdentityHashMap<>();
    references.forEach(reference -> scanIndexes.put(reference.node(), scanIndexes.size()));
    rowCounts.rewriteQuery(query, scanIndexes);
  }

  List<Reference> getReferences() {
    return references;
  }

  /** Returns the query of the CTE that {@code table} names, if nothing else reads that CTE. */
  Optional<JsonNode> findExclusiveCte(JsonNode table) {
    return Optional.ofNullable(ctesByUse.get(table))
        .filter(cte -> cte.uses().size() == 1 && cte.definition().path("aliases").isEmpty())
        .map(cte -> cte.definition().path("query_node"));
  }

  /** Returns the qualifiers of outer tables that no column of {@code table} may capture. */
  Set<String> getOuterQualifiers(JsonNode table) {
    return shadowing.getOuterQualifiers(table);
  }

  /**
   * Returns false if the text of {@code query} may define a column {@code name}. Otherwise, binding
   * will refuse a table or view that has such a column with fields.
   */
  boolean excludeColumnName(ObjectNode query, String name) {
    if (shadowing.mayDefineColumn(List.of(query), name)
        || Ast.containsNode(query, ColumnShadowing::generatesColumnNames)) {
      return false;
    }
    shadowing.addOuterQualifier(List.of(query), name);
    return true;
  }

  private JsonNode findCteDefinition(JsonNode table) {
    Cte cte = ctesByUse.get(table);
    return cte == null ? MissingNode.getInstance() : cte.definition();
  }

  private void rewrite(JsonNode node, Map<String, Cte> outerScope) {
    ColumnShadowing.checkLambda(node);
    Map<String, Cte> scope = defineCtes(node, outerScope);
    if (node instanceof ObjectNode object && Ast.isRelation(node)) {
      relations.add(object);
    }
    if (Ast.hasType(node, "BASE_TABLE")) {
      rewriteTable((ObjectNode) node, scope, false);
    } else if (Ast.hasType(node, "SHOW_REF") && ShowStatements.isTableDescription(node)) {
      ((ObjectNode) node)
          .set("qualified_name", node.path("query").path("from_table").path("qualified_name"));
      rewriteTable((ObjectNode) node, Map.of(), true);
    } else {
      node.valueStream().filter(child -> !child.has("map")).forEach(child -> rewrite(child, scope));
    }
  }

  private Map<String, Cte> defineCtes(JsonNode node, Map<String, Cte> outerScope) {
    Map<String, Cte> scope = outerScope;
    for (JsonNode entry : node.path("cte_map").path("map")) {
      Cte cte =
          new Cte(
              ErrorTranslator.INTERNAL_PREFIX + "cte_" + cteCount++,
              entry.path("value"),
              new ArrayList<>());
      Map<String, Cte> extended = new HashMap<>(scope);
      extended.put(Identifiers.normalize(Ast.getText(entry, "key")), cte);
      ((ObjectNode) entry).put("key", cte.generatedName());
      JsonNode query = cte.definition().path("query_node");
      if (Ast.hasType(query, "RECURSIVE_CTE_NODE")) {
        ((ObjectNode) query).put("cte_name", cte.generatedName());
        rewriteRecursiveCte(query, scope, extended);
      } else {
        rewrite(cte.definition(), scope);
      }
      scope = extended;
    }
    return scope;
  }

  /** In the first term, the CTE's name still has its meaning of {@code outerScope}. */
  private void rewriteRecursiveCte(
      JsonNode query, Map<String, Cte> outerScope, Map<String, Cte> ownScope) {
    Map<String, Cte> scope = defineCtes(query, ownScope);
    Map<String, Cte> firstTermScope = new HashMap<>(outerScope);
    scope.forEach(
        (name, cte) -> {
          if (!cte.equals(ownScope.get(name))) {
            firstTermScope.put(name, cte);
          }
        });
    query.forEachEntry(
        (field, child) -> {
          if (!field.equals("cte_map")) {
            rewrite(child, field.equals("left") ? firstTermScope : scope);
          }
        });
  }

  private void rewriteTable(ObjectNode node, Map<String, Cte> scope, boolean describe) {
    List<String> path = Ast.getTexts(node.path("qualified_name").path("path"));
    String name = path.getLast();
    String dataset = path.size() > 1 ? path.get(path.size() - 2) : null;
    boolean isStandIn = path.size() == 3 && path.getFirst().startsWith(Scan.EXPOSED_PREFIX);
    if (path.size() > 3
        || (path.size() == 3
            && !isStandIn
            && !Ascii.equalsIgnoreCase(path.getFirst(), Scan.CATALOG_NAME))) {
      throw Ast.createError(
          "%s is not of the form dataset.table".formatted(String.join(".", path)));
    }
    if (Ast.getText(node, "alias").isEmpty()) {
      node.put("alias", name);
      if (dataset != null) {
        qualifiedNames.put(node, new TableName(dataset, name));
      } else if (!scope.containsKey(Identifiers.normalize(name))) {
        unqualifiedTables.add(node);
      }
    }
    Cte cte = scope.get(Identifiers.normalize(name));
    if (cte != null
        && !isStandIn
        && (dataset == null || Ascii.equalsIgnoreCase(dataset, "recurring"))) {
      cte.uses().add(node);
      ctesByUse.put(node, cte);
      Ast.replaceWithTable(
          node,
          dataset == null ? List.of(cte.generatedName()) : List.of(dataset, cte.generatedName()));
      return;
    }
    if (dataset == null && FILE_NAME.matcher(name).matches()) {
      throw Ast.createError(
          "a query cannot read the file '%s'; name a table as dataset.table".formatted(name));
    }
    int scanIndex = references.size();
    references.add(
        isStandIn
            ? new Reference(node, null, path.getFirst(), describe)
            : new Reference(node, dataset, name, describe));
    RowCounts counts = rowCounts; // The cached template must not retain the syntax tree.
    Ast.replaceWithTable(
        node,
        List.of(
            slots.addIdentifier(
                (_, subqueries) -> counts.addMarker(scanIndex, subqueries.apply(scanIndex)))));
  }

  /**
   * In {@code FROM d.t WHERE x IN (SELECT d.t.y FROM t)}, {@code d.t.y} is rewritten for the outer
   * table. If the default dataset is {@code d}, it denotes the inner one, so rendering fails. Also
   * finds the tables whose name a column of a subquery may shadow.
   */
  private void checkShadowedTables(JsonNode query) {
    Set<TableName> tables = Set.copyOf(qualifiedNames.values());
    TableRenamer.visitQualifiedColumns(
        query,
        (table, item) -> unqualifiedTables.contains(item) || table.equals(qualifiedNames.get(item)),
        (table, items, innerItems) -> {
          boolean mayBeShadowed =
              shadowing.mayDefineColumn(innerItems, table.name())
                  || shadowing.mayGenerateColumns(innerItems);
          if (mayBeShadowed) {
            shadowedItems.addAll(items);
          }
          shadowing.addOuterQualifier(innerItems, table.name());
          // A table without its dataset is never renamed, so a column could capture its name.
          if (unqualifiedTables.containsAll(items) && (tables.contains(table) || mayBeShadowed)) {
            items.forEach(
                item -> slots.refuseInDefaultDataset(Ast.getText(item, "table_name"), table));
          }
        });
  }

  /** Rewrites {@code dataset.table.column}, since the table now has only an alias. */
  private void rewriteQualifiedColumns(JsonNode query) {
    Map<TableName, String> aliases = new HashMap<>();
    Set<TableName> tables = Set.copyOf(qualifiedNames.values());
    for (ObjectNode node : Ast.listNodes(query)) {
      List<String> path = Ast.getTexts(node.path("column_names"));
      String dataset = Ast.getText(node, "schema");
      if (hidesLeftAlias(node)) {
        Optional.ofNullable(qualifiedNames.get(node.path("right")))
            .ifPresent(table -> aliases.computeIfAbsent(table, this::chooseAlias));
      } else if (Ast.isStarOption(node) && !dataset.isEmpty()) {
        TableName table = new TableName(dataset, Ast.getText(node, "table"));
        if (tables.contains(table)) {
          node.put("schema", "").put("table", aliases.computeIfAbsent(table, this::chooseAlias));
        }
      } else if (path.size() >= 3 && tables.contains(new TableName(path.get(0), path.get(1)))) {
        String alias =
            aliases.computeIfAbsent(new TableName(path.get(0), path.get(1)), this::chooseAlias);
        path.subList(2, path.size()).forEach(node.putArray("column_names").add(alias)::add);
      } else if (path.size() >= 3 && namesOnlyUnqualifiedTables(path.get(1))) {
        path.subList(2, path.size())
            .forEach(
                node.putArray("column_names").add(slots.addQualifier(path.get(0), path.get(1)))
                    ::add);
      }
    }
    IdentityHashMap<ObjectNode, String> newAliases = new IdentityHashMap<>();
    for (ObjectNode relation : relations) {
      String alias = aliases.get(qualifiedNames.get(relation));
      if (alias != null && !Ascii.equalsIgnoreCase(alias, Ast.getText(relation, "alias"))) {
        newAliases.put(relation, alias);
      }
    }
    TableRenamer.renameTables(query, newAliases, shadowedItems, shadowing);
  }

  /** After a semi or anti join, DuckDB hides every item that has the alias of the right side. */
  private static boolean hidesLeftAlias(JsonNode node) {
    return Ast.isSemiOrAntiJoin(node)
        && Ascii.equalsIgnoreCase(
            Ast.getText(node.path("left"), "alias"), Ast.getText(node.path("right"), "alias"));
  }

  private boolean namesOnlyUnqualifiedTables(String name) {
    List<ObjectNode> named =
        relations.stream()
            .filter(relation -> Ascii.equalsIgnoreCase(Ast.getText(relation, "alias"), name))
            .toList();
    return !named.isEmpty() && unqualifiedTables.containsAll(named);
  }

  /** Returns the table's own name, unless that could denote another relation or a column. */
  private String chooseAlias(TableName table) {
    boolean ambiguous =
        relations.stream()
            .anyMatch(
                relation ->
                    Ascii.equalsIgnoreCase(Ast.getText(relation, "alias"), table.name())
                        && (!table.equals(qualifiedNames.get(relation))
                            || shadowedItems.contains(relation)));
    return ambiguous ? table.toString() : table.name();
  }
}
