package dev.lockstep.query.rewrite.defect;

import com.fasterxml.jackson.databind.JsonNode;
import dev.lockstep.query.rewrite.Rewrite;
import dev.lockstep.query.sql.syntax.Ast;

/**
 * Refuses the window functions whose own ORDER BY, as in {@code lag(v ORDER BY t) OVER ()}, DuckDB
 * applies wrongly. See journal/duckdb-test-replay.md.
 */
public final class OrderedWindowArguments implements Rewrite {
  @Override
  public void checkSyntax(String sql, JsonNode query) {
    for (JsonNode call : Ast.listNodes(query)) {
      if (call.path("arg_orders").isEmpty()) {
        continue;
      }
      String name = Ast.getFunctionName(call);
      if (name.matches("lead|lag") && call.path("ignore_nulls").asBoolean()) {
        throw createError(name, "IGNORE NULLS");
      }
      if (name.matches("(percent_)?rank")
          && (Ast.getText(call, "end").startsWith("EXPR_PRECEDING")
              || Ast.getText(call, "start").startsWith("EXPR_FOLLOWING"))) {
        throw createError(name, "a frame that omits the current row");
      }
    }
  }

  private static RuntimeException createError(String functionName, String clause) {
    return Ast.createError(
        "%s with ORDER BY among its arguments is not supported with %s; put the order in OVER"
            .formatted(functionName, clause));
  }
}
