/**
 * Generates a history from a seed, without reading any database.
 *
 * <p>A history has DDL, DML, JSON operations and restores on three tables, with about 200 queries:
 * between writes, around compaction, and at old versions. Each also runs as a forced fallback.
 * Every eighth seed has a table of several row groups, which in every 32nd grows beyond 2 million
 * rows, so that DuckDB reads its Parquet files.
 */
@NullMarked
package dev.lockstep.differential.grammar;

import org.jspecify.annotations.NullMarked;
