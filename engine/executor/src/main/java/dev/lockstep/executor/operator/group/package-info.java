/** Grouped aggregation, from rows or from the partial aggregates of materialized views. */
@NullMarked
package dev.lockstep.executor.operator.group;

import org.jspecify.annotations.NullMarked;
