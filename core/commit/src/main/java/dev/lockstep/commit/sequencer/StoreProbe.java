package dev.lockstep.commit.sequencer;

import dev.lockstep.commit.runtime.Scheduler;
import dev.lockstep.commit.warehouse.Warehouse;
import dev.lockstep.storage.ObjectStore;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/**
 * Tests this node's connection to the store. Its two verdicts are far apart, so a store that is
 * equally slow for all nodes does not give one node the first and another the second.
 */
record StoreProbe(ObjectStore store, Scheduler scheduler) {
  private static final Duration REQUEST_INTERVAL = Duration.ofMillis(500);
  private static final int UNREACHABLE_REQUEST_COUNT = 4;

  /** Returns whether one request succeeds within 0.5 s. */
  boolean isStoreResponsive() {
    return sendRequests(1);
  }

  /** Returns whether none of four requests succeeds within 2 s. */
  boolean isStoreUnreachable() {
    return !sendRequests(UNREACHABLE_REQUEST_COUNT);
  }

  private boolean sendRequests(int maxRequestCount) {
    CompletableFuture<Boolean> success = new CompletableFuture<>();
    for (int index = 0; index < maxRequestCount; index++) {
      var _ =
          scheduler
              .startTask(() -> store.findSize(Warehouse.MARKER_KEY))
              .thenRun(() -> success.complete(true));
      if (scheduler.waitFor(success, REQUEST_INTERVAL)) {
        return true;
      }
    }
    return false;
  }
}
