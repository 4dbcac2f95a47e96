/** Checks the promises against the true state of the catalog and the object store. */
@NullMarked
package dev.lockstep.simulation.check;

import org.jspecify.annotations.NullMarked;
