/** Deterministic processes, time, network, catalog and object store. */
@NullMarked
package dev.lockstep.simulation.runtime;

import org.jspecify.annotations.NullMarked;
