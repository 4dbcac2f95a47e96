/** Keeps DuckDB's implicit casts from changing a value, or refuses the statement. */
@NullMarked
package dev.lockstep.query.rewrite.cast;

import org.jspecify.annotations.NullMarked;
