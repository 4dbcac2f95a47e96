/** Chooses the node that executes a query. */
@NullMarked
package dev.lockstep.cluster.routing;

import org.jspecify.annotations.NullMarked;
