package dev.lockstep.server;

import dev.lockstep.cluster.SharedStoreCheck;
import dev.lockstep.cluster.membership.Membership;
import dev.lockstep.commit.warehouse.RootEntry;
import dev.lockstep.common.ErrorCode;
import dev.lockstep.common.LockstepException;
import dev.lockstep.server.auth.StoreIdentity;
import java.net.URI;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/** Identifies the store by the catalog's {@link StoreEndpoints}. */
record RecordedStoreIdentity(Backends backends, SharedStoreCheck sequencerCheck)
    implements StoreIdentity {
  @Override
  public Set<String> listAddresses() {
    return StoreEndpoints.read(backends.catalog()).getEndpoints().stream()
        .map(endpoint -> backends.store().getLocation() + " at " + endpoint)
        .collect(Collectors.toSet());
  }

  @Override
  public void checkWritable() {
    // An earlier release would neither find the imported tokens nor record a revocation in the log.
    if (!RootEntry.hasCurrentFormat(backends.catalog())) {
      throw new LockstepException(
          ErrorCode.UNAVAILABLE, "no sequencer has upgraded the warehouse yet; retry");
    }
    // A node without the sequencer duty starts without a StoreEndpointCheck.
    List<URI> own = StoreEndpoints.listVerified(backends.store(), backends.storeEndpoints());
    if (Collections.disjoint(own, StoreEndpoints.read(backends.catalog()).getEndpoints())
        && Membership.readCoordinatorAddress(backends.catalog())
            .map(sequencerCheck::checkIfReachable)
            .filter(result -> result == SharedStoreCheck.Result.SAME_STORE)
            .isEmpty()) {
      throw new LockstepException(
          ErrorCode.UNAVAILABLE,
          "no sequencer has confirmed that this node's store endpoints are not those of a copy; retry");
    }
  }
}
