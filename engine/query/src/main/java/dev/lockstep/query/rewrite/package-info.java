/** The changes that a statement undergoes before DuckDB or the Java executor runs it. */
@NullMarked
package dev.lockstep.query.rewrite;

import org.jspecify.annotations.NullMarked;
