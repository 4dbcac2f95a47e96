/** Runs the commit, recovery, pin and cleanup code under a seeded schedule of faults. */
@NullMarked
package dev.lockstep.simulation;

import org.jspecify.annotations.NullMarked;
