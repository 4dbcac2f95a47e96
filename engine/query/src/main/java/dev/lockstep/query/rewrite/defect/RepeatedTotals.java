package dev.lockstep.query.rewrite.defect;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.lockstep.common.LockstepException;
import dev.lockstep.duckdb.Execution;
import dev.lockstep.query.sql.syntax.Ast;
import java.util.Optional;

/**
 * Refuses a correlated subquery with several empty grouping sets, for which DuckDB returns only one
 * total row if there is no input. Only DuckDB's binder knows whether a subquery is correlated. It
 * refuses to sample such a subquery, so a probe samples each that has these sets.
 */
public final class RepeatedTotals {
  private RepeatedTotals() {}

  /** Returns the probe's SQL, if {@code query} needs one. */
  public static Optional<String> formatProbe(Execution execution, JsonNode query) {
    if (query
        .valueStream()
        .noneMatch(child -> Ast.containsNode(child, RepeatedTotals::appliesTo))) {
      return Optional.empty();
    }
    JsonNode probe = query.deepCopy();
    ObjectNode sampling = Ast.parse(execution, "SELECT * FROM (SELECT 1) USING SAMPLE 1");
    for (ObjectNode select : Ast.listNodes(probe)) {
      if (appliesTo(select)) {
        ObjectNode wrapper = sampling.deepCopy();
        wrapper.withObject("/from_table/subquery").putObject("node").setAll(select);
        select.removeAll().setAll(wrapper);
      }
    }
    return Optional.of(Ast.formatQuery(execution, probe));
  }

  /** Throws if {@code error} of a probe shows a correlation. */
  public static void checkProbeError(LockstepException error) {
    if (String.valueOf(error.getMessage()).contains("Sampling in correlated subqueries")) {
      throw Ast.createError(
          "a correlated or LATERAL subquery cannot have the empty grouping set more than once; each ROLLUP and CUBE has one");
    }
  }

  private static boolean appliesTo(JsonNode node) {
    return node.path("group_sets").valueStream().filter(JsonNode::isEmpty).count() > 1;
  }
}
