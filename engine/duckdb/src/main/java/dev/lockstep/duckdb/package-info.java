/**
 * Runs SQL on DuckDB, in child processes whose failure the node survives.
 *
 * <p>There is one process for planning, one for queries, and one for writes and maintenance. After
 * a statement has crashed one, those that differ from it only in literals run one at a time in
 * their own process for 10 minutes. After it has exceeded the memory, they do so until one
 * succeeds.
 *
 * <p>A cancelled or timed-out statement returns at once. DuckDB cannot be interrupted within a
 * function or its parser, so its process is restarted if a query uses another 0.5 s of CPU, or a
 * write another 5 s. Statements of that form then run apart, until one succeeds.
 *
 * <p>Spill files are authenticated block by block, against tags that stay in memory, so damage or a
 * lost write fails the statement. A temporary copy that DuckDB reads is verified before the first
 * rows of the result and before the last.
 */
@NullMarked
package dev.lockstep.duckdb;

import org.jspecify.annotations.NullMarked;
