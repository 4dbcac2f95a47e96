/** Nodes that run the production code, on tables with a trivial file format. */
@NullMarked
package dev.lockstep.simulation.cluster;

import org.jspecify.annotations.NullMarked;
