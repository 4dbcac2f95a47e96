/** The simulated clients and background jobs. */
@NullMarked
package dev.lockstep.simulation.workload;

import org.jspecify.annotations.NullMarked;
