/** The load generator and its answer checker. */
@NullMarked
package dev.lockstep.benchmark;

import org.jspecify.annotations.NullMarked;
