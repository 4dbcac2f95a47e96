/** Hash joins, and the order in which several of them run. */
@NullMarked
package dev.lockstep.executor.operator.join;

import org.jspecify.annotations.NullMarked;
