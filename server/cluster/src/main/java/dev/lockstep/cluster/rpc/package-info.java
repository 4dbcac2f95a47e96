/** Authenticated calls between nodes, over gRPC. */
@NullMarked
package dev.lockstep.cluster.rpc;

import org.jspecify.annotations.NullMarked;
