package dev.lockstep.server;

import dev.lockstep.commit.warehouse.RootEntry;
import dev.lockstep.common.ErrorCode;
import dev.lockstep.common.LockstepException;
import java.net.URI;
import java.util.Collections;
import java.util.List;

/**
 * Delays the start of a node while a bundled store lacks the writes that the last root swap has
 * recorded. It precedes all other store requests, which would bind the node to the wrong store.
 */
final class StorePositionCheck {
  private StorePositionCheck() {}

  static void waitUntilPassed(Backends backends) {
    StartupChecks.repeatWhileRetryable(() -> checkStore(backends));
  }

  private static void checkStore(Backends backends) {
    if (backends.catalog().read(RootEntry.PATH).isPresent()
        && !backends
            .store()
            .requireWrites(RootEntry.readLatest(backends.catalog()).storePositions())) {
      refuseProvenCopy(backends);
      throw new LockstepException(
          ErrorCode.UNAVAILABLE,
          "the store at %s lacks writes that the catalog has recorded, so it is a copy or runs on an older disk; start it on its own disk, or %s"
              .formatted(backends.storeEndpoints(), StoreEndpointCheck.REMEDY));
    }
  }

  /** If the store answers at other endpoints, the config is wrong, and waiting cannot help. */
  private static void refuseProvenCopy(Backends backends) {
    List<URI> recorded = StoreEndpoints.read(backends.catalog()).getEndpoints();
    List<URI> own = StoreEndpoints.listVerified(backends.store(), backends.storeEndpoints());
    if (Collections.disjoint(recorded, own)) {
      var _ = StoreEndpointCheck.isProbeFound(backends, own, recorded);
    }
  }
}
