/** Operators that depend on row order: sorts, top-N and windows. */
@NullMarked
package dev.lockstep.executor.operator.order;

import org.jspecify.annotations.NullMarked;
