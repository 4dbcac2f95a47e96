package dev.lockstep.differential.history;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.List;
import java.util.function.UnaryOperator;

/**
 * One SQL statement or condition, in the forms that the two sides need.
 *
 * @param sql the text for the cluster, with {@code $n} for {@code parameters}
 * @param referenceSql the text for DuckDB, with the parameters as literals
 * @param guardedSql {@code referenceSql} with {@code TRY} around each expression that can fail
 * @param errorProbes for each such expression, a query that evaluates it on every live row
 */
public record Statement(
    String sql,
    List<JsonNode> parameters,
    String referenceSql,
    String guardedSql,
    List<String> errorProbes) {
  /** Returns a statement whose outcome does not depend on the evaluation order. */
  public static Statement of(String sql) {
    return new Statement(sql, List.of(), sql, sql, List.of());
  }

  /** Applies {@code mapper} to each form of the text. */
  public Statement mapText(UnaryOperator<String> mapper) {
    return new Statement(
        mapper.apply(sql),
        parameters,
        mapper.apply(referenceSql),
        mapper.apply(guardedSql),
        errorProbes);
  }

  @Override
  public String toString() {
    return sql + ";" + (parameters.isEmpty() ? "" : " -- parameters: " + parameters);
  }
}
