package dev.lockstep.sql.postgres;

import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * A statement in DuckDB's dialect.
 *
 * @param parameterTypes the types that the context gives to unbound parameters, by number
 * @param outputs the result columns of a query, as expressions that have only a type; empty if the
 *     statement has none or only DuckDB can list them
 * @param sessionInputs the settings with whose other values the translation could differ
 */
public record Translation(
    String sql,
    Map<Integer, SqlType> parameterTypes,
    List<Expression> outputs,
    Set<SessionInput> sessionInputs) {
  /** Computes the type of each output, and returns a copy that does not refer to the session. */
  public Translation resolveOutputs() {
    return new Translation(
        sql,
        Map.copyOf(parameterTypes),
        outputs.stream().map(Expression::toDescription).toList(),
        sessionInputs);
  }
}
