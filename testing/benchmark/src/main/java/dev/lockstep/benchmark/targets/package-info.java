/** The systems under test: a Lockstep cluster, and local DuckDB tables as the limit. */
@NullMarked
package dev.lockstep.benchmark.targets;

import org.jspecify.annotations.NullMarked;
