package dev.lockstep.query.sql.name;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.base.Ascii;
import dev.lockstep.duckdb.ErrorTranslator;
import dev.lockstep.query.sql.syntax.Ast;
import dev.lockstep.query.sql.syntax.ColumnUsage;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.IdentityHashMap;
import java.util.List;

/**
 * Gives {@code count(t.*)} its meaning for a table. A table reaches DuckDB as a subquery, for which
 * it would not count a row of NULLs on the optional side of a join.
 */
public final class RowCounts {
  private static final String MARKER_COLUMN = ErrorTranslator.INTERNAL_PREFIX + "present";

  private final BitSet markedScans = new BitSet();

  public static boolean isRowCount(JsonNode node) {
    return Ast.getFunctionName(node).equals("count")
        && !node.path("distinct").asBoolean()
        && !getArgument(node).path("columns").asBoolean()
        && !Ast.getText(getArgument(node), "relation_name").isEmpty();
  }

  /** Makes each row count of a table in {@code scanIndexes} count that table's marker column. */
  void rewriteQuery(JsonNode query, IdentityHashMap<JsonNode, Integer> scanIndexes) {
    for (JsonNode select : Ast.listNodes(query)) {
      if (Ast.hasType(select, "SELECT_NODE")) {
        rewriteSelect(ColumnUsage.listOwnNodes(select), scanIndexes);
      }
    }
  }

  private void rewriteSelect(
      List<ObjectNode> nodes, IdentityHashMap<JsonNode, Integer> scanIndexes) {
    List<String> aliases = new ArrayList<>();
    for (JsonNode count : nodes.stream().filter(RowCounts::isRowCount).toList()) {
      ObjectNode star = (ObjectNode) getArgument(count);
      String alias = Ast.getText(star, "relation_name");
      for (JsonNode table : nodes) {
        Integer scanIndex = scanIndexes.get(table);
        if (scanIndex != null && Ascii.equalsIgnoreCase(Ast.getText(table, "alias"), alias)) {
          markedScans.set(scanIndex);
          aliases.add(alias);
          Ast.replaceWithColumn(star, alias);
          star.withArray("column_names").add(MARKER_COLUMN);
        }
      }
    }
    for (String alias : aliases) {
      if (nodes.stream().anyMatch(node -> readsWholeRow(node, alias))) {
        throw Ast.createError(
            "count(%s.*) cannot be combined with another use of the whole row; count a column"
                .formatted(alias));
      }
    }
  }

  private static boolean readsWholeRow(JsonNode node, String alias) {
    String relation = Ast.getText(node, "relation_name");
    return (Ast.hasClass(node, "STAR")
            && !ColumnUsage.isOrderByAll(node)
            && (relation.isEmpty() || Ascii.equalsIgnoreCase(relation, alias)))
        || Ast.hasClass(node, "POSITIONAL_REFERENCE")
        || Ast.getText(node, "ref_type").equals("NATURAL")
        || (node.path("column_names").size() == 1
            && Ascii.equalsIgnoreCase(node.path("column_names").path(0).asText(), alias));
  }

  /** Returns the {@code subquery} of a scan, with the marker if it needs one. */
  String addMarker(int scanIndex, String subquery) {
    return markedScans.get(scanIndex)
        ? "(SELECT *, true AS %s FROM %s)".formatted(MARKER_COLUMN, subquery)
        : subquery;
  }

  private static JsonNode getArgument(JsonNode call) {
    return call.path("arguments").path(0).path("expression");
  }
}
