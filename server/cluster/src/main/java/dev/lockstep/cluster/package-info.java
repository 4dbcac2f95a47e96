/** Membership, internal RPC, routing and the change feed. */
@NullMarked
package dev.lockstep.cluster;

import org.jspecify.annotations.NullMarked;
