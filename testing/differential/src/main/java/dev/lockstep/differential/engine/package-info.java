/** The two sides of the comparison: a cluster, and plain DuckDB. */
@NullMarked
package dev.lockstep.differential.engine;

import org.jspecify.annotations.NullMarked;
