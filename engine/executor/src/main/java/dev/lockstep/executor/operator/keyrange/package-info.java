/** Runs a plan once for each range of a key, which bounds its memory. */
@NullMarked
package dev.lockstep.executor.operator.keyrange;

import org.jspecify.annotations.NullMarked;
