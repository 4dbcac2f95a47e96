/** Splits SQL text into tokens, for queries, DDL, DML and the PostgreSQL protocol alike. */
@NullMarked
package dev.lockstep.sql.lexer;

import org.jspecify.annotations.NullMarked;
