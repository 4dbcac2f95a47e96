/**
 * Parses DDL and the clause structure of DML.
 *
 * <p>Expressions and SELECTs stay opaque token sequences that DuckDB parses later, as user SQL. No
 * library fits that split: DuckDB serializes the syntax tree of SELECT only, and the Java SQL
 * parsers reject parts of its expression dialect.
 */
@NullMarked
package dev.lockstep.transaction.sql;

import org.jspecify.annotations.NullMarked;
