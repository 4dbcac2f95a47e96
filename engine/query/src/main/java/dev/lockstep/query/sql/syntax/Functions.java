package dev.lockstep.query.sql.syntax;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.base.CharMatcher;
import com.google.common.base.Splitter;
import dev.lockstep.format.schema.Identifiers;
import dev.lockstep.query.sql.template.SessionValue;
import java.util.Set;

/**
 * Classifies the aggregates, and the scalar functions whose result is not determined by their
 * arguments. A test compares these sets with DuckDB's catalog, so an upgrade cannot add such a
 * function unnoticed.
 */
public final class Functions {
  /** These read or change the state of the instance, run SQL, block, or take raw internal state. */
  private static final Set<String> FORBIDDEN =
      Set.of(
          "combine",
          "current_connection_id",
          "current_query",
          "current_query_id",
          "current_setting",
          "current_transaction_id",
          "currval",
          "finalize",
          "get_block_size",
          "getvariable",
          "in_search_path",
          "index_key",
          "json_copy_strftime_if_date",
          "json_copy_strftime_if_timestamp",
          "json_deserialize_sql",
          "json_serialize_plan",
          "json_serialize_sql",
          "nextval",
          "parse_duckdb_log_message",
          "pg_get_constraintdef",
          "pg_get_viewdef",
          "pg_sleep",
          "setseed",
          "setval",
          "sleep_ms",
          "stats",
          "to_aggregate_state",
          "txid_current",
          "vector_type",
          "write_log");

  /** These have another value at each call. */
  private static final Set<String> RANDOM =
      Set.of("gen_random_uuid", "random", "uuid", "uuidv4", "uuidv7");

  private static final Set<String> VOLATILE =
      Set.of(
          "age",
          "ago",
          "current_schemas",
          "error",
          "pg_conf_load_time",
          "pg_postmaster_start_time");

  static final Set<String> AGGREGATES =
      Set.copyOf(
          Splitter.on(CharMatcher.whitespace())
              .splitToList(
                  """
                  any_value approx_count_distinct approx_quantile approx_top_k arbitrary arg_max
                  arg_max_null arg_max_nulls_last arg_min arg_min_null arg_min_nulls_last argmax
                  argmin array_agg avg bit_and bit_or bit_xor bitstring_agg bool_and bool_or
                  combine_aggr corr count count_if count_star countif covar_pop covar_samp
                  decimal_average entropy favg first fsum group_concat histogram histogram_exact
                  kahan_sum kurtosis kurtosis_pop last list listagg lttb mad max max_by mean
                  median min min_by mode product quantile quantile_cont quantile_disc regr_avgx
                  regr_avgy regr_count regr_intercept regr_r2 regr_slope regr_sxx regr_sxy
                  regr_syy reservoir_quantile sem skewness stddev stddev_pop stddev_samp
                  string_agg sum sum_no_overflow sumkahan var_pop var_samp variance
                  variant_group_object"""));

  private Functions() {}

  public static boolean isAggregate(JsonNode node) {
    return Ast.hasClass(node, "FUNCTION") && AGGREGATES.contains(Ast.getFunctionName(node));
  }

  static boolean isForbidden(String name) {
    return FORBIDDEN.contains(name) || name.startsWith("__");
  }

  /** Returns whether {@code node} itself can differ between two runs on the same rows. */
  public static boolean isVolatile(JsonNode node) {
    if (Ast.hasClass(node, "COLUMN_REF")) {
      // These are functions unless a column has their name.
      String name = Identifiers.normalize(Ast.getTexts(node.path("column_names")).getLast());
      return SessionValue.isKeyword(name);
    }
    return isVolatile(Ast.getFunctionName(node)) || node.hasNonNull("sample");
  }

  /** Like {@link #isVolatile(JsonNode)}, except for {@code error}, which returns no value. */
  public static boolean hasVolatileValue(JsonNode node) {
    return isVolatile(node) && !Ast.getFunctionName(node).equals("error");
  }

  public static boolean isVolatile(String name) {
    return isRandom(name)
        || VOLATILE.contains(name)
        || SessionValue.findByFunction(name).isPresent();
  }

  /** Like {@link #hasVolatileValue}, except for what the transaction's start time determines. */
  public static boolean hasUnrepeatableValue(JsonNode node) {
    return hasVolatileValue(node) && !SessionValue.isTransactionTime(node);
  }

  /** Returns whether {@code node} itself can differ between two evaluations in one statement. */
  public static boolean hasRandomValue(JsonNode node) {
    return isRandom(Ast.getFunctionName(node)) || node.hasNonNull("sample");
  }

  public static boolean isRandom(String name) {
    return RANDOM.contains(name);
  }
}
