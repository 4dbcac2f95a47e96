package dev.lockstep.query.rewrite.defect;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.lockstep.common.LockstepException;
import dev.lockstep.duckdb.Execution;
import dev.lockstep.query.rewrite.QueryDraft;
import dev.lockstep.query.rewrite.Rewrite;
import dev.lockstep.query.sql.syntax.Ast;

/**
 * Refuses a correlated subquery with several empty grouping sets, for which DuckDB returns only one
 * total row if there is no input. Only DuckDB's binder knows whether a subquery is correlated. It
 * refuses to sample such a subquery, so a probe samples each that has these sets.
 */
public final class RepeatedTotals implements Rewrite {
  @Override
  public boolean mayApplyTo(JsonNode query) {
    return query
        .valueStream()
        .anyMatch(child -> Ast.containsNode(child, RepeatedTotals::appliesTo));
  }

  @Override
  public void rewriteQuery(QueryDraft query) {
    String probe = query.renderVariant(tree -> addSamples(query.getExecution(), tree));
    query.getContext().findError(probe).ifPresent(RepeatedTotals::checkProbeError);
  }

  private static void addSamples(Execution execution, JsonNode query) {
    ObjectNode sampling = Ast.parse(execution, "SELECT * FROM (SELECT 1) USING SAMPLE 1");
    for (ObjectNode select : Ast.listNodes(query)) {
      if (appliesTo(select)) {
        ObjectNode wrapper = sampling.deepCopy();
        wrapper.withObject("/from_table/subquery").putObject("node").setAll(select);
        select.removeAll().setAll(wrapper);
      }
    }
  }

  /** Throws if {@code error} of a probe shows a correlation. */
  private static void checkProbeError(LockstepException error) {
    if (String.valueOf(error.getMessage()).contains("Sampling in correlated subqueries")) {
      throw Ast.createError(
          "a correlated or LATERAL subquery cannot have the empty grouping set more than once; each ROLLUP and CUBE has one");
    }
  }

  private static boolean appliesTo(JsonNode node) {
    return node.path("group_sets").valueStream().filter(JsonNode::isEmpty).count() > 1;
  }
}
