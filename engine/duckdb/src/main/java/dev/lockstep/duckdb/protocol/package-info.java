/** The messages between a node and its DuckDB processes. Both sides run the same release. */
@NullMarked
package dev.lockstep.duckdb.protocol;

import org.jspecify.annotations.NullMarked;
