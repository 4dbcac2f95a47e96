package dev.lockstep.sql.postgres.scope;

import com.google.common.base.Splitter;
import dev.lockstep.sql.postgres.Call;
import dev.lockstep.sql.postgres.DialectException;
import dev.lockstep.sql.postgres.Expression;
import dev.lockstep.sql.postgres.function.FunctionRules;
import dev.lockstep.sql.postgres.operator.Comparisons;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Tracks the columns that PIVOT or UNPIVOT reads, and the condition of the current output. */
public final class PivotInputs {
  /** DuckDB's aggregates that have no rule. PIVOT refuses a column in any other function. */
  private static final Set<String> ENGINE_AGGREGATES =
      Set.copyOf(
          Splitter.on(' ')
              .splitToList(
                  """
                  any_value approx_count_distinct approx_quantile approx_top_k arbitrary arg_max \
                  arg_max_null arg_min arg_min_null argmax argmin count_if count_star countif \
                  entropy favg first fsum group_concat histogram kahan_sum kurtosis kurtosis_pop \
                  last list listagg mad max_by mean median min_by product quantile quantile_cont \
                  quantile_disc reservoir_quantile sem skewness"""));

  private final List<String> references = new ArrayList<>();
  private Expression condition = Comparisons.joinConditions("AND", List.of());
  private int aggregatedReferenceCount;

  public void addReference(String name) {
    references.add(name);
  }

  /** Returns the name of each column reference so far, in order. */
  public List<String> getReferences() {
    return references;
  }

  /** Returns how many of the references are inputs of an aggregate. */
  public int getAggregatedReferenceCount() {
    return aggregatedReferenceCount;
  }

  public void setCondition(Expression newCondition) {
    condition = newCondition;
  }

  /**
   * Restricts {@code call} to the rows of the current output, if it is an aggregate.
   *
   * @param startIndex the index of its first reference
   */
  public Call filterCall(Call call, int startIndex) {
    if (!FunctionRules.isAggregate(call.name()) && !ENGINE_AGGREGATES.contains(call.name())) {
      return call;
    }
    Call.Clauses clauses = call.clauses();
    if (clauses.window() != null) {
      throw new DialectException("42P20", "window functions are not allowed in PIVOT or UNPIVOT");
    }
    aggregatedReferenceCount += references.size() - startIndex;
    return call.withClauses(
        new Call.Clauses(
            clauses.isDistinct(),
            clauses.orderBy(),
            clauses.nullTreatment(),
            clauses.withinGroup(),
            addCondition(clauses.filter()),
            null));
  }

  private Expression addCondition(@Nullable Expression filter) {
    return filter == null
        ? condition
        : Comparisons.joinConditions("AND", List.of(condition, filter));
  }
}
