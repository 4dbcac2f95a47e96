/** Parses PostgreSQL's grammar, and emits DuckDB's SQL for each construct. */
@NullMarked
package dev.lockstep.sql.postgres.parser;

import org.jspecify.annotations.NullMarked;
