package dev.lockstep.query.sql.name;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.base.Ascii;
import com.google.common.collect.Sets;
import dev.lockstep.duckdb.ErrorTranslator;
import dev.lockstep.format.schema.Identifiers;
import dev.lockstep.format.schema.TableName;
import dev.lockstep.query.sql.syntax.Ast;
import dev.lockstep.query.sql.syntax.ColumnUsage;
import dev.lockstep.query.sql.template.ShowStatements;
import dev.lockstep.query.sql.template.Slots;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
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
public final class TableReferences {
  /** A reference to a table or view, and the rewritten node that stands for it. */
  public record Reference(
      ObjectNode node,
      @Nullable String dataset,
      String name,
      Scan.Subject subject,
      Set<String> requiredColumns) {}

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
  private final IdentityHashMap<JsonNode, Integer> scanIndexes = new IdentityHashMap<>();
  private final Set<String> keyQualifiers = new HashSet<>();

  /** The tables that a subquery names as {@code dataset.table}. */
  private final Set<JsonNode> correlatedItems = Sets.newIdentityHashSet();

  private final List<TableRenamer.NameUse> shortNames = new ArrayList<>();
  private int cteCount;
  private int reservedAliasCount;

  public TableReferences(ObjectNode query, Slots slots) {
    this.slots = slots;
    rewrite(query, Map.of());
    checkShadowedTables(query);
    rewriteQualifiedColumns(query);
    references.forEach(reference -> scanIndexes.put(reference.node(), scanIndexes.size()));
    rowCounts.rewriteQuery(query, scanIndexes);
  }

  public List<Reference> getReferences() {
    return references;
  }

  /** Returns the query of the CTE that {@code table} names, if nothing else reads that CTE. */
  public Optional<JsonNode> findExclusiveCte(JsonNode table) {
    return Optional.ofNullable(ctesByUse.get(table))
        .filter(cte -> cte.uses().size() == 1 && cte.definition().path("aliases").isEmpty())
        .map(cte -> cte.definition().path("query_node"));
  }

  /** Returns the qualifiers that no column of a table may capture. */
  public Set<String> getKeyQualifiers() {
    return Set.copyOf(keyQualifiers);
  }

  /**
   * Returns whether {@code qualifier.column} is a column of the FROM item {@code item}. If only the
   * schemas can tell, it returns true, and binding refuses the statement if that was wrong.
   */
  public boolean requireColumn(JsonNode query, JsonNode item, String qualifier, String column) {
    if (ColumnShadowing.mayDefineColumn(query, qualifier)) {
      return false;
    }
    Integer scanIndex = scanIndexes.get(item);
    if (scanIndex != null && item.path("column_name_alias").isEmpty()) {
      references.get(scanIndex).requiredColumns().add(column);
    } else {
      keyQualifiers.add(qualifier);
    }
    return true;
  }

  /**
   * Like {@link ColumnUsage#findColumnNames}, including what a {@link ShortName} may denote: the
   * whole row of its table, or a column of another one.
   */
  public @Nullable Set<String> findColumnNames(JsonNode table, ColumnUsage usage) {
    Set<String> capturingNames = new HashSet<>();
    for (TableRenamer.NameUse use : shortNames) {
      if (!use.alias().equals(Ast.getText(table, "alias"))) {
        capturingNames.add(Identifiers.normalize(use.name()));
      } else if (use.isAlone()) {
        return null;
      }
    }
    Set<String> names = usage.findColumnNames(table);
    return names == null || capturingNames.isEmpty() ? names : Sets.union(names, capturingNames);
  }

  /** Leaves each {@link ShortName} to the binder. Analyses of column names must precede this. */
  public void addShortNameSlots() {
    for (int index = 0; index < shortNames.size(); index++) {
      TableRenamer.NameUse use = shortNames.get(index);
      use.replaceName(
          slots.addIdentifier(new ShortName(index, use.name(), use.alias(), !use.isAlone())));
    }
  }

  /** Returns the table nodes of {@code query} without those of CTEs that it never reads. */
  public Set<JsonNode> findUsedTables(JsonNode query) {
    Set<JsonNode> tables = Sets.newIdentityHashSet();
    Set<String> usedCtes = new HashSet<>();
    Deque<JsonNode> pending = new ArrayDeque<>(List.of(query));
    while (!pending.isEmpty()) {
      for (JsonNode node : Ast.listNodes(pending.pop(), child -> !child.has("map"))) {
        if (Ast.hasType(node, "BASE_TABLE")) {
          tables.add(node);
        }
        Cte cte = ctesByUse.get(node);
        if (cte != null && usedCtes.add(cte.generatedName())) {
          pending.push(cte.definition());
        }
      }
    }
    return tables;
  }

  /** Returns the normalized names of the tables of a parsed query that may get a reserved alias. */
  public static Set<String> findCorrelatedNames(JsonNode query) {
    Set<String> tableNames = new HashSet<>();
    Ast.listNodes(query)
        .forEach(node -> tableNames.add(Identifiers.normalize(Ast.getText(node, "table_name"))));
    Set<String> names = new HashSet<>();
    collectNestedQualifiers(query, 0, names);
    names.retainAll(tableNames);
    return names;
  }

  private static void collectNestedQualifiers(JsonNode node, int depth, Set<String> names) {
    if (depth > 1 && node.path("column_names").size() >= 3) {
      names.add(Identifiers.normalize(node.path("column_names").path(1).asText()));
    }
    boolean opensScope = Ast.hasType(node, "SELECT_NODE");
    node.forEach(child -> collectNestedQualifiers(child, opensScope ? depth + 1 : depth, names));
  }

  private void rewrite(JsonNode node, Map<String, Cte> outerScope) {
    Map<String, Cte> scope = defineCtes(node, outerScope);
    if (node instanceof ObjectNode object && Ast.isRelation(node)) {
      relations.add(object);
    }
    if (Ast.hasType(node, "BASE_TABLE")) {
      rewriteTable((ObjectNode) node, scope, Scan.Subject.ROWS);
    } else if (Ast.hasType(node, "SHOW_REF") && ShowStatements.isTableDescription(node)) {
      ((ObjectNode) node)
          .set("qualified_name", node.path("query").path("from_table").path("qualified_name"));
      rewriteTable((ObjectNode) node, Map.of(), ShowStatements.getSubject(node));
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

  private void rewriteTable(ObjectNode node, Map<String, Cte> scope, Scan.Subject subject) {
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
            ? new Reference(node, null, path.getFirst(), subject, new HashSet<>())
            : new Reference(node, dataset, name, subject, new HashSet<>()));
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
   * finds the {@link #correlatedItems}.
   */
  private void checkShadowedTables(JsonNode query) {
    Set<TableName> tables = Set.copyOf(qualifiedNames.values());
    TableRenamer.visitQualifiedColumns(
        query,
        (table, item) -> unqualifiedTables.contains(item) || table.equals(qualifiedNames.get(item)),
        (table, items, isCorrelated) -> {
          if (isCorrelated) {
            correlatedItems.addAll(items);
          }
          if (unqualifiedTables.containsAll(items) && tables.contains(table)) {
            items.forEach(
                item -> slots.refuseInDefaultDataset(Ast.getText(item, "table_name"), table));
          }
        });
  }

  /** Rewrites {@code dataset.table.column}, since the table now has only an alias. */
  private void rewriteQualifiedColumns(JsonNode query) {
    Map<TableName, String> aliases = new HashMap<>();
    Map<String, String> unqualifiedAliases = new HashMap<>();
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
                node.putArray("column_names")
                        .add(
                            slots.addQualifier(
                                path.get(0),
                                path.get(1),
                                unqualifiedAliases.computeIfAbsent(
                                    Identifiers.normalize(path.get(1)),
                                    _ -> chooseUnqualifiedAlias(path.get(1)))))
                    ::add);
      }
    }
    IdentityHashMap<ObjectNode, String> newAliases = new IdentityHashMap<>();
    for (ObjectNode relation : relations) {
      String alias =
          unqualifiedTables.contains(relation)
              ? unqualifiedAliases.get(Identifiers.normalize(Ast.getText(relation, "alias")))
              : aliases.get(qualifiedNames.get(relation));
      if (alias != null && !Ascii.equalsIgnoreCase(alias, Ast.getText(relation, "alias"))) {
        newAliases.put(relation, alias);
      }
    }
    shortNames.addAll(TableRenamer.renameTables(query, newAliases, correlatedItems));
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
    if (correlatedItems.stream().anyMatch(item -> table.equals(qualifiedNames.get(item)))) {
      return createReservedAlias(table.name());
    }
    boolean ambiguous =
        relations.stream()
            .anyMatch(
                relation ->
                    Ascii.equalsIgnoreCase(Ast.getText(relation, "alias"), table.name())
                        && !table.equals(qualifiedNames.get(relation)));
    return ambiguous ? table.toString() : table.name();
  }

  private String chooseUnqualifiedAlias(String name) {
    return correlatedItems.stream()
            .anyMatch(item -> Ascii.equalsIgnoreCase(Ast.getText(item, "alias"), name))
        ? createReservedAlias(name)
        : name;
  }

  /** No statement can write this alias, and error messages show it as {@code name}. */
  private String createReservedAlias(String name) {
    return name + ErrorTranslator.INTERNAL_PREFIX + reservedAliasCount++;
  }
}
