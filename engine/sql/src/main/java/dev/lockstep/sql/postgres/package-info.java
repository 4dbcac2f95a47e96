/**
 * Translates a PostgreSQL statement to a DuckDB statement with the same meaning, or refuses it.
 * Syntax and functions that only DuckDB has pass through. See journal/postgres-dialect.md.
 */
@NullMarked
package dev.lockstep.sql.postgres;

import org.jspecify.annotations.NullMarked;
