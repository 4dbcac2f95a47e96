package dev.lockstep.query.rewrite.defect;

import com.fasterxml.jackson.databind.JsonNode;
import dev.lockstep.duckdb.Execution;
import dev.lockstep.query.rewrite.Rewrite;
import dev.lockstep.query.sql.syntax.Ast;

/**
 * Finds the window aggregates for which DuckDB sorts the arguments of many partitions together. Its
 * sort key has 16 bits for the partition, so with more partitions it mixes up their values; see
 * journal/bugs/window-reads-other-partition.md.
 */
public final class SortedWindows implements Rewrite {
  @Override
  public boolean mayApplyTo(JsonNode query) {
    return Ast.containsNode(query, SortedWindows::appliesTo);
  }

  @Override
  public void configureConnection(Execution execution) {
    execution.sortGroupsSeparately();
  }

  /**
   * Returns whether {@code node} may aggregate whole partitions in an order. It needs no PARTITION
   * BY, since DuckDB partitions a correlated subquery by its outer columns.
   */
  private static boolean appliesTo(JsonNode node) {
    return Ast.hasType(node, "WINDOW_AGGREGATE")
        && (node.path("orders").isEmpty()
            ? !node.path("arg_orders").isEmpty()
            : Ast.getText(node, "end").equals("UNBOUNDED_FOLLOWING"));
  }
}
