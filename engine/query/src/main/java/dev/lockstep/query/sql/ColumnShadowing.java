package dev.lockstep.query.sql;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.base.Ascii;
import com.google.common.collect.Sets;
import dev.lockstep.format.schema.Identifiers;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * Finds the columns that shadow an outer table: in a subquery with a struct or JSON column {@code
 * t}, {@code t.id} is a field. The columns of tables and views are unknown until binding, so their
 * scans carry the qualifiers to check.
 */
final class ColumnShadowing {
  /**
   * An overestimate of the column names that a FROM item defines, the tables that it reads, and its
   * nodes that generate column names.
   */
  private record Contents(
      Set<String> columnNames, Set<JsonNode> tables, List<JsonNode> nameGenerators) {}

  private final Function<JsonNode, JsonNode> cteDefinitions;
  private final IdentityHashMap<JsonNode, Contents> contentsByItem = new IdentityHashMap<>();
  private final IdentityHashMap<JsonNode, Set<String>> qualifiersByTable = new IdentityHashMap<>();

  /** {@code cteDefinitions} returns a missing node for a table that is no CTE. */
  ColumnShadowing(Function<JsonNode, JsonNode> cteDefinitions) {
    this.cteDefinitions = cteDefinitions;
  }

  /** Returns whether the statement's text may give one of {@code items} the column {@code name}. */
  boolean mayDefineColumn(List<ObjectNode> items, String name) {
    return items.stream()
        .anyMatch(item -> getContents(item).columnNames.contains(Identifiers.normalize(name)));
  }

  /** Returns whether one of {@code items} may have a column whose name is not in the text. */
  boolean mayGenerateColumns(List<ObjectNode> items) {
    return items.stream().anyMatch(item -> !getContents(item).nameGenerators.isEmpty());
  }

  /** Returns whether {@code node} can define columns whose names are not in the text. */
  static boolean generatesColumnNames(JsonNode node) {
    return Ast.hasType(node, "PIVOT")
        || (Ast.hasClass(node, "STAR") && node.path("columns").asBoolean())
        || Set.of("unnest", "unlist").contains(Ast.getFunctionName(node));
  }

  /** Records that {@code qualifier} must not bind to a column of the tables of {@code items}. */
  void addOuterQualifier(List<ObjectNode> items, String qualifier) {
    for (JsonNode item : items) {
      for (JsonNode table : getContents(item).tables) {
        qualifiersByTable
            .computeIfAbsent(table, _ -> new HashSet<>())
            .add(Identifiers.normalize(qualifier));
      }
    }
  }

  Set<String> getOuterQualifiers(JsonNode table) {
    return Set.copyOf(qualifiersByTable.getOrDefault(table, Set.of()));
  }

  /** Refuses {@code lambda t: dataset.t.column}, which would read a field of the parameter. */
  static void checkLambda(JsonNode node) {
    if (!Ast.hasClass(node, "LAMBDA")) {
      return;
    }
    for (JsonNode parameter : Ast.listNodes(node.path("lhs"))) {
      JsonNode path = parameter.path("column_names");
      String name = path.path(0).asText();
      if (path.size() == 1
          && Ast.containsNode(node.path("expr"), column -> isQualifiedColumn(column, name))) {
        throw Ast.createError(
            "the name %s is ambiguous between a table and a lambda parameter; give the table an alias"
                .formatted(name));
      }
    }
  }

  private static boolean isQualifiedColumn(JsonNode node, String table) {
    List<String> path = Ast.getTexts(node.path("column_names"));
    return path.size() >= 3
        && Ascii.equalsIgnoreCase(path.get(1), table)
        && !Ascii.equalsIgnoreCase(path.getFirst(), table);
  }

  private Contents getContents(JsonNode item) {
    return contentsByItem.computeIfAbsent(item, this::collectContents);
  }

  private Contents collectContents(JsonNode item) {
    Contents contents = new Contents(new HashSet<>(), Sets.newIdentityHashSet(), new ArrayList<>());
    Deque<JsonNode> pending = new ArrayDeque<>(List.of(item));
    while (!pending.isEmpty()) {
      for (JsonNode node : Ast.listNodes(pending.pop())) {
        streamColumnNames(node).map(Identifiers::normalize).forEach(contents.columnNames::add);
        if (generatesColumnNames(node) && !isPlainTableFunction(item, node)) {
          contents.nameGenerators.add(node);
        }
        if (Ast.hasType(node, "BASE_TABLE") && contents.tables.add(node)) {
          pending.push(cteDefinitions.apply(node));
        }
      }
    }
    return contents;
  }

  /** {@code FROM unnest(list)} has one column with a fixed name, also for a list of structs. */
  private static boolean isPlainTableFunction(JsonNode item, JsonNode function) {
    return item.path("function").equals(function) && function.path("arguments").size() == 1;
  }

  /**
   * A named argument may be the field of an unnested struct; key and value are a star's options.
   */
  private static Stream<String> streamColumnNames(JsonNode node) {
    JsonNode path = node.path("column_names");
    return Stream.of(
            Stream.of(
                node.has("class") ? Ast.getText(node, "alias") : "",
                path.path(path.size() - 1).asText(),
                Ast.getText(node, "name"),
                Ast.getText(node, "key"),
                Ast.getText(node, "value")),
            Ast.getTexts(node.path("column_name_alias")).stream(),
            Ast.getTexts(node.path("aliases")).stream(),
            Ast.getTexts(node.path("unpivot_names")).stream())
        .flatMap(names -> names);
  }
}
