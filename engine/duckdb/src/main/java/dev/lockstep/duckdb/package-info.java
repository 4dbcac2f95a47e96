/** Runs SQL on DuckDB, in child processes whose failure the node survives. */
@NullMarked
package dev.lockstep.duckdb;

import org.jspecify.annotations.NullMarked;
