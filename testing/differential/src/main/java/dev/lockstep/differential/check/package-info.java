/**
 * Runs histories on both sides, and reports and minimizes the differences.
 *
 * <p>Column names and types must be equal, and so must the multisets of rows and the sequences of
 * {@code ORDER BY} keys. A {@code LIMIT} may choose among ties. Sums and averages of floats may
 * differ by 1e-9, relative above 1. The sign of a zero counts only when a whole table is read. Both
 * sides refuse a statement, or neither does, and {@code INTERNAL} is always a difference.
 *
 * <p>If an expression fails on a live row, or DuckDB applies it across a join, the outcome depends
 * on the evaluation order: the cluster reports a conversion or range error, or gives DuckDB's
 * result with {@code TRY} around that expression. If a string constant overflows its DECIMAL type
 * where no row reaches it, the cluster gives DuckDB's result or that conversion error. Otherwise it
 * may answer only if the rows are the same with NULL, 0 and both bounds of the type as that
 * constant.
 */
@NullMarked
package dev.lockstep.differential.check;

import org.jspecify.annotations.NullMarked;
