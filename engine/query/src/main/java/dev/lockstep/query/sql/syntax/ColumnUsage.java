package dev.lockstep.query.sql.syntax;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.collect.Lists;
import com.google.common.collect.Sets;
import dev.lockstep.format.schema.Identifiers;
import dev.lockstep.query.sql.filter.ConditionPushdown;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Overestimates the columns that a statement reads from each table, by name. */
public final class ColumnUsage {
  private final Set<String> names = new HashSet<>();
  private final Set<String> wholeRowAliases = new HashSet<>();
  private final Set<JsonNode> wholeRowTables = Sets.newIdentityHashSet();
  private boolean readsAllColumns;

  public ColumnUsage(JsonNode query) {
    for (JsonNode node : Ast.listNodes(query)) {
      List<String> path =
          Lists.transform(Ast.getTexts(node.path("column_names")), Identifiers::normalize);
      names.addAll(path);
      if (path.size() == 1) {
        wholeRowAliases.add(path.getFirst()); // A table's alias denotes its row as a struct.
      }
      // The qualifier of a star is a table's alias, or a struct column.
      String qualifier = Identifiers.normalize(Ast.getText(node, "relation_name"));
      wholeRowAliases.add(qualifier);
      if (!qualifier.isEmpty()) {
        names.add(qualifier);
      }
      node.path("using_columns").forEach(name -> names.add(Identifiers.normalize(name.asText())));
      if (Ast.hasClass(node, "FUNCTION") && node.path("qualified_name").path("path").size() > 1) {
        readsAllColumns = true; // A method call, as in name.lower().
      }
      readsAllColumns |=
          Ast.hasClass(node, "POSITIONAL_REFERENCE")
              || Ast.hasType(node, "PIVOT")
              || Ast.getText(node, "ref_type").equals("NATURAL");
      if (Ast.hasType(node, "SELECT_NODE") && hasOwnStar(node)) {
        wholeRowTables.addAll(listOwnNodes(node));
      }
    }
  }

  /** Returns the nodes of one SELECT without those of its subqueries. */
  public static List<ObjectNode> listOwnNodes(JsonNode select) {
    return select
        .valueStream()
        .flatMap(child -> Ast.listNodes(child, node -> !Ast.hasType(node, "SELECT_NODE")).stream())
        .toList();
  }

  private static boolean hasOwnStar(JsonNode select) {
    return listOwnNodes(select).stream()
        .anyMatch(
            node ->
                Ast.hasClass(node, "STAR")
                    && Ast.getText(node, "relation_name").isEmpty()
                    && !isOrderByAll(node));
  }

  /** ORDER BY ALL parses as a star without source text, but refers to the select list. */
  public static boolean isOrderByAll(JsonNode star) {
    return star.path("columns").asBoolean()
        && ConditionPushdown.isPlainStar(star)
        && star.path("query_location_length").asInt() == 0;
  }

  /** Returns normalized names, or null if the statement may read any column of {@code table}. */
  public @Nullable Set<String> findColumnNames(JsonNode table) {
    boolean readsWholeRow =
        readsAllColumns
            || wholeRowTables.contains(table)
            || !table.path("column_name_alias").isEmpty()
            || wholeRowAliases.contains(Identifiers.normalize(Ast.getText(table, "alias")));
    return readsWholeRow ? null : names;
  }
}
