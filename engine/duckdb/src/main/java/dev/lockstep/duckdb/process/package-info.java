/** Starts, limits and stops the DuckDB processes. Runs in the node. */
@NullMarked
package dev.lockstep.duckdb.process;

import org.jspecify.annotations.NullMarked;
