/** Scalar expressions with the semantics of DuckDB, evaluated on column batches. */
@NullMarked
package dev.lockstep.executor.expression;

import org.jspecify.annotations.NullMarked;
