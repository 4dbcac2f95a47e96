package dev.lockstep.benchmark.data;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One SQL statement.
 *
 * @param parameters the Long or String values of $1, $2 and so on
 * @param scans what {@code sql} reads, for targets that do not analyze SQL themselves
 * @param tokenTenant the tenant whose token sends the statement; null for the token of the run
 */
public record Statement(
    String sql, List<Object> parameters, List<Scan> scans, @Nullable Integer tokenTenant) {
  /** The rows of a table that a statement needs; all of them if {@code scope} is null. */
  public record Scan(TableSpec table, @Nullable Scope scope) {}

  public Statement {
    parameters = List.copyOf(parameters);
    scans = List.copyOf(scans);
  }

  public Statement(String sql, List<Object> parameters, List<Scan> scans) {
    this(sql, parameters, scans, null);
  }

  /** Returns a statement that reads no table of the workload. */
  public static Statement of(String sql, Object... parameters) {
    return new Statement(sql, List.of(parameters), List.of());
  }
}
