/** The program of a DuckDB process. No other package calls DuckDB. */
@NullMarked
package dev.lockstep.duckdb.child;

import org.jspecify.annotations.NullMarked;
