/** Logical plans: reading them from DuckDB's unoptimized plan, and optimizing them. */
@NullMarked
package dev.lockstep.executor.plan;

import org.jspecify.annotations.NullMarked;
