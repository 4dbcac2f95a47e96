package dev.lockstep.server;

import dev.lockstep.commit.HeadTracker;
import dev.lockstep.commit.warehouse.CatalogRestore;
import dev.lockstep.commit.warehouse.IdentityCheckingStore;
import dev.lockstep.commit.warehouse.PackHistory;
import dev.lockstep.format.root.RootPointer;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Stops a node whose catalog or prefix a restore has replaced. Its reads would otherwise stay at
 * the old catalog's last version, and its cleanup would delete the restored cluster's uploads. Also
 * stops a node that lacks a feature which the warehouse has begun to require.
 */
final class RestoreWatch implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(RestoreWatch.class);

  private final HeadTracker heads;
  private final IdentityCheckingStore store;
  private final Runnable stopAction;
  private final ScheduledExecutorService executor =
      Executors.newSingleThreadScheduledExecutor(
          Thread.ofVirtual().name("restore-watch").factory());
  private @Nullable RootPointer previousRoot;

  RestoreWatch(HeadTracker heads, IdentityCheckingStore store, Runnable stopAction) {
    this.heads = heads;
    this.store = store;
    this.stopAction = stopAction;
  }

  void start() {
    long intervalMillis = CatalogRestore.FENCE_POLL_INTERVAL.toMillis();
    var _ =
        executor.scheduleWithFixedDelay(this::checkFence, 0, intervalMillis, TimeUnit.MILLISECONDS);
  }

  private void checkFence() {
    try {
      if (store.isReplaced()) {
        LOG.error(
            "{} holds another warehouse, as after `lockstep backup restore`, so this node stops serving",
            store.getLocation());
        stopAction.run();
        return;
      }
      RootPointer root = heads.readLatest();
      // A fenced catalog's root no longer changes, so a busy cluster lists nothing.
      if (root.equals(previousRoot) && PackHistory.isSuperseded(store, root)) {
        LOG.error(
            "`lockstep catalog restore` has replaced this node's catalog, so it stops serving");
        stopAction.run();
      }
      previousRoot = root;
    } catch (RuntimeException e) {
      if (heads.hasUnsupportedFeature()) {
        LOG.error("this node stops serving: {}", e.getMessage());
        stopAction.run();
      } else {
        LOG.debug("cannot check for a restore", e);
      }
    }
  }

  @Override
  public void close() {
    executor.shutdown();
  }
}
