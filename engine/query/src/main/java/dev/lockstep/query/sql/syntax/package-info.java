/** Parses untrusted SQL with DuckDB, and validates and navigates its syntax tree. */
@NullMarked
package dev.lockstep.query.sql.syntax;

import org.jspecify.annotations.NullMarked;
