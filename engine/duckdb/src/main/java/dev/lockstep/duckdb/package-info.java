/** The embedded DuckDB instance: connections, admission, timeouts, values and errors. */
@NullMarked
package dev.lockstep.duckdb;

import org.jspecify.annotations.NullMarked;
