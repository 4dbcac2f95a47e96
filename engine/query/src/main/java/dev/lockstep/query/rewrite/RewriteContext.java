package dev.lockstep.query.rewrite;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.MissingNode;
import com.google.common.collect.Comparators;
import dev.lockstep.common.ErrorCode;
import dev.lockstep.common.LockstepException;
import dev.lockstep.duckdb.Execution;
import dev.lockstep.sql.lexer.Lexer;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Asks DuckDB how it binds the variants of one statement, and records what their rewrites imply.
 * Tables appear in that SQL as identifiers. Not thread-safe.
 */
public final class RewriteContext {
  /** The other statements of a shape for which the rewrites are valid, in ascending order. */
  public enum Reuse {
    NONE,
    EQUAL_VALUES,
    /** Those whose values differ in nothing that {@link Rewrite#classifyValue} returns. */
    EQUAL_CLASSES
  }

  private final Execution execution;
  private final UnaryOperator<String> stubRenderer;
  private String plannedSql = "";
  private JsonNode plans = MissingNode.getInstance();
  private @Nullable String fallbackReason;
  private Reuse reuse = Reuse.EQUAL_CLASSES;

  /** {@code stubRenderer} replaces those identifiers with empty relations of the same columns. */
  public RewriteContext(Execution execution, UnaryOperator<String> stubRenderer) {
    this.execution = execution;
    this.stubRenderer = stubRenderer;
  }

  public Execution getExecution() {
    return execution;
  }

  /** Notes that the Java executor, which lacks the calling rewrite, could give a wrong result. */
  public void requireDuckDb(String reason) {
    fallbackReason = Objects.requireNonNullElse(fallbackReason, reason);
  }

  public Optional<String> findFallbackReason() {
    return Optional.ofNullable(fallbackReason);
  }

  public void limitReuse(Reuse limit) {
    reuse = Comparators.min(reuse, limit);
  }

  public Reuse getReuse() {
    return reuse;
  }

  /** Returns {@code sql} in a form that any connection can plan. */
  public String renderStubs(String sql) {
    return stubRenderer.apply(sql);
  }

  /** Returns the {@link SerializedPlans} of {@code sql}, or none if it does not bind. */
  public JsonNode readPlans(String sql) {
    if (!sql.equals(plannedSql)) {
      plans = serializePlans(sql);
      plannedSql = sql;
    }
    return plans;
  }

  private JsonNode serializePlans(String sql) {
    try {
      return SerializedPlans.readPlans(execution, Lexer.tokenize(renderStubs(sql)));
    } catch (LockstepException e) {
      // DuckDB can run statements whose plan it cannot serialize.
      execution.checkActive();
      if (e.getCode() != ErrorCode.INVALID_SQL) {
        throw e;
      }
      return MissingNode.getInstance();
    }
  }

  /** Returns the error with which DuckDB refuses to bind {@code sql}, if any. */
  public Optional<LockstepException> findError(String sql) {
    try {
      var _ = execution.describeParameters(renderStubs(sql));
      return Optional.empty();
    } catch (LockstepException e) {
      if (e.getCode() != ErrorCode.INVALID_SQL) {
        throw e;
      }
      return Optional.of(e);
    }
  }

  /**
   * Returns the types of $1, $2, ..., or none for invalid {@code sql}. Execution reports errors.
   */
  public List<String> inferParameterTypes(String sql) {
    try {
      return execution.describeParameters(renderStubs(sql));
    } catch (LockstepException e) {
      if (e.getCode() != ErrorCode.INVALID_SQL) {
        throw e;
      }
      return List.of();
    }
  }
}
