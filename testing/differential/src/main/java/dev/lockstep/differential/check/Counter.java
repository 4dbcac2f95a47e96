package dev.lockstep.differential.check;

import com.google.common.collect.Sets;
import java.util.EnumSet;
import java.util.Set;

/** What a run counts, to show how much of it was a real comparison. */
public enum Counter {
  HISTORIES,
  COMMITS,
  COMPACTIONS,
  // These are the nodes' counters since they started.
  SEAL_STEPS,
  BATCH_READS,
  TAIL_SCANS,
  OUTLIER_FILES,
  DELETION_VECTORS,
  PAGE_SELECTIONS,
  RESIDENT_SCANS,
  SHARD_SCANS,
  SHARD_LOADS,
  SHARD_FRAGMENTS,
  FRAGMENTS,
  /** Results that were compared and equal. */
  EQUAL_RESULTS,
  /** Of the equal results, those with at least one row. */
  NON_EMPTY_RESULTS,
  OLD_VERSION_READS,
  /** Queries that were compared a second time, in DuckDB. The other counters omit that run. */
  FORCED_FALLBACKS,
  /** Queries whose reference needed casts or numeric literals to keep its decimals. */
  EXACT_CASTS,
  /** Statements that both sides refused. */
  SHARED_ERRORS,
  /** Statements that the cluster refused because they order JSON values. */
  JSON_ORDER_REFUSALS,
  /** Statements that the cluster refused because FULL JOIN would round a merged column. */
  ROUNDING_REFUSALS,
  /** Statements that the cluster refused, and that have an expression that fails on a live row. */
  ORDER_DEPENDENT_ERRORS;

  /** Each equals the sum of the nodes' metric of the same name. */
  static final Set<Counter> METRICS = Sets.immutableEnumSet(EnumSet.range(SEAL_STEPS, FRAGMENTS));
}
