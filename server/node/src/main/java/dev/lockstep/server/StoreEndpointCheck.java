package dev.lockstep.server;

import com.google.common.collect.Iterables;
import dev.lockstep.cluster.SharedStoreCheck;
import dev.lockstep.cluster.SharedStoreCheck.Result;
import dev.lockstep.cluster.membership.Membership;
import dev.lockstep.cluster.rpc.RpcClient;
import dev.lockstep.cluster.rpc.RpcSecurity;
import dev.lockstep.commit.warehouse.Warehouse;
import dev.lockstep.common.ErrorCode;
import dev.lockstep.common.LockstepException;
import dev.lockstep.common.MonotonicClock;
import dev.lockstep.storage.ConditionalPutProbe;
import dev.lockstep.storage.InMemoryObjectStore;
import dev.lockstep.storage.ObjectStore;
import java.net.URI;
import java.util.Collections;
import java.util.List;
import java.util.UUID;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.slf4j.event.Level;

/**
 * Keeps a node that can become the sequencer from starting on a copy of the store, also when no
 * other node runs. An endpoint that {@link StoreEndpoints} lacks is added once the sequencer or a
 * recorded endpoint has found a new object that was written through it.
 */
final class StoreEndpointCheck {
  private static final Logger LOG = LoggerFactory.getLogger(StoreEndpointCheck.class);

  /** Bounds one check, since each endpoint that no longer exists costs a timeout. */
  static final int MAX_PROBED_ENDPOINT_COUNT = 8;

  static final String REMEDY =
      "correct store-endpoints, or, if the warehouse has moved there, stop all nodes and run `lockstep catalog set-store-endpoints`";

  private final Backends backends;
  private final SharedStoreCheck sequencerCheck;

  StoreEndpointCheck(Backends backends, SharedStoreCheck sequencerCheck) {
    this.backends = backends;
    this.sequencerCheck = sequencerCheck;
  }

  /** Each attempt reads the catalog id, because the confirmation of a move changes it. */
  static void waitUntilPassed(Backends backends, RpcSecurity security) {
    StartupChecks.repeatWhileRetryable(
        () -> {
          String catalogId = Warehouse.findCatalogId(backends.catalog()).orElseThrow();
          try (RpcClient client =
              new RpcClient(security.withCatalogId(catalogId), MonotonicClock.SYSTEM)) {
            new StoreEndpointCheck(
                    backends, SharedStoreCheck.createWithoutServer(backends.store(), client))
                .checkEndpoints();
          }
        });
  }

  /** Throws {@code INVALID_REQUEST} for a copy, and {@code UNAVAILABLE} while nothing can tell. */
  void checkEndpoints() {
    while (true) {
      StoreEndpoints record = StoreEndpoints.read(backends.catalog());
      List<URI> recorded = record.getEndpoints();
      List<URI> own = StoreEndpoints.listVerified(backends.store(), backends.storeEndpoints());
      if (recorded.containsAll(own)) {
        return;
      }
      boolean isProven = !Collections.disjoint(recorded, own) || proveStore(own, recorded);
      // An outdated copy cannot start a term, and must not be recorded in place of the store.
      if (!isProven && !Warehouse.hasPublishedPack(backends.catalog(), backends.store())) {
        return;
      }
      if (record.addEndpoints(own)) {
        // The warehouse of a warm-up is in memory, and has no endpoint to report.
        LOG.atLevel(backends.store() instanceof InMemoryObjectStore ? Level.DEBUG : Level.INFO)
            .log("recorded the store endpoints {}", own);
        return;
      }
    }
  }

  /** Returns false if the warehouse is new or is being upgraded, so that no proof can exist. */
  private boolean proveStore(List<URI> own, List<URI> recorded) {
    Result result =
        Membership.readCoordinatorAddress(backends.catalog())
            .map(sequencerCheck::checkIfReachable)
            .orElse(Result.UNKNOWN);
    if (result == Result.SAME_STORE) {
      return true;
    }
    if (recorded.isEmpty()) {
      return false;
    }
    if (isProbeFound(backends, own, recorded)) {
      return true;
    }
    throw new LockstepException(
        ErrorCode.UNAVAILABLE,
        "the store endpoints %s are new, and neither a sequencer nor the recorded endpoints %s confirm that they are not those of a copy; %s"
            .formatted(own, Iterables.limit(recorded, MAX_PROBED_ENDPOINT_COUNT), REMEDY));
  }

  /** Throws {@code INVALID_REQUEST} if a {@code recorded} endpoint lacks a new object. */
  static boolean isProbeFound(Backends backends, List<URI> own, Iterable<URI> recorded) {
    String key = ConditionalPutProbe.KEY_PREFIX + UUID.randomUUID();
    backends.store().putIfAbsent(key, new byte[1]);
    try {
      return Iterables.any(
          Iterables.limit(recorded, MAX_PROBED_ENDPOINT_COUNT),
          endpoint -> isProbeAt(backends, endpoint, key, own));
    } finally {
      var _ = backends.store().deleteObjects(List.of(key));
    }
  }

  /** Returns false if {@code endpoint} does not answer, or no longer serves this warehouse. */
  private static boolean isProbeAt(Backends backends, URI endpoint, String key, List<URI> own) {
    try (ObjectStore store = backends.storeFactory().apply(StoreEndpoints.toConfigured(endpoint))) {
      Warehouse.verifyMarker(backends.catalog(), store);
      if (store.findSize(key).isPresent()) {
        return true;
      }
    } catch (RuntimeException e) {
      LOG.debug("cannot compare the store with endpoint {}", endpoint, e);
      return false;
    }
    throw new LockstepException(
        ErrorCode.INVALID_REQUEST,
        "the recorded store endpoint %s does not see what this node writes to %s, which is therefore a copy; %s"
            .formatted(endpoint, own, REMEDY));
  }
}
