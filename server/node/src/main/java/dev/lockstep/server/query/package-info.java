/**
 * Runs a page of statements at one version, here or on an owner of its dataset.
 *
 * <p>A slow replica's query is also sent to a second one, and to a third if one is frozen. Hedges
 * and refused forwards share a budget of one per 25 answered pages, after a burst of 10. With more
 * than 8 nodes, forwarding to a replica that has refused pauses for 4 ms per node. Load-aware
 * routes cover the 4,096 busiest datasets, and the others use rendezvous hashing alone.
 */
@NullMarked
package dev.lockstep.server.query;

import org.jspecify.annotations.NullMarked;
