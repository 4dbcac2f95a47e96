package dev.lockstep.server;

/**
 * Mechanisms that change speed, never answers. All are on unless disabled for a measurement;
 * journal/optimization-gains.md has the gain of each.
 */
public enum Optimization {
  /** Forwards a query to an owner of its dataset. */
  ROUTING,
  /** Takes new metadata from the sequencer instead of the object store. */
  CHANGE_FEED,
  /** Sends small data files to the owners of their dataset before the commit. */
  FILE_PUSH,
  /** Keeps small files and decoded columns on the heap between statements. */
  MEMORY_CACHE,
  /** Keeps the recent rows of tables that are both queried and written in native memory. */
  RESIDENT_TABLES,
  /** Divides a dataset whose recent rows exceed the memory of a node by ranges of its key. */
  SHARDS,
  /** Runs statements on cached plans in Java instead of in DuckDB. */
  JAVA_EXECUTOR,
  /** Divides a large aggregation among the nodes that own its files. */
  FRAGMENTS,

  /** Compiles code and fills caches before a starting node gets its share of the queries. */
  WARM_UP
}
