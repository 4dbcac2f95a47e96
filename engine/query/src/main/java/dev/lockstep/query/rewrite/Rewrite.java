package dev.lockstep.query.rewrite;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.lockstep.duckdb.Execution;
import dev.lockstep.sql.lexer.Token;
import java.util.function.Predicate;

/**
 * A change or a refusal that keeps a statement from giving a wrong result. Each method is one
 * stage, in the order of declaration, and each stage runs the rewrites in the order of {@link
 * Rewrites}. Implementations are stateless.
 */
public interface Rewrite {
  /** Refuses {@code sql}, whose syntax tree is {@code query}. It runs once for each template. */
  default void checkSyntax(String sql, JsonNode query) {}

  /** Matches the nodes of a template that this changes, so that their columns keep their names. */
  default Predicate<JsonNode> matchChangedNodes(JsonNode query) {
    return _ -> false;
  }

  /** Changes the tree of a template before its table names are resolved. */
  default void rewriteCalls(ObjectNode query) {}

  /** Changes the tree of a template after the conditions on its tables have been extracted. */
  default void rewriteClauses(ObjectNode query) {}

  /** Returns false if the final tree of a template needs no {@link #rewriteQuery} or setting. */
  default boolean mayApplyTo(JsonNode query) {
    return true;
  }

  /**
   * Returns all that the later stages read of {@code literal}, apart from its type. Statements
   * whose values have equal classes share one analysis.
   *
   * @param sql a value, which is {@code literal} or a cast of it
   */
  default String classifyValue(String sql, Token literal) {
    return "";
  }

  /** Changes a statement or one of its views, given its values and the columns of its sources. */
  default void rewriteQuery(QueryDraft query) {}

  /** Changes a statement with its views expanded, given its plan. */
  default void rewriteStatement(StatementDraft statement) {}

  /**
   * Returns whether the Java executor's plan needs {@link #rewriteStatement} too. That executor has
   * DuckDB's casts, but none of its other defects.
   */
  default boolean isNeededByJava() {
    return false;
  }

  /** Changes the settings of the connection that runs a statement. */
  default void configureConnection(Execution execution) {}
}
