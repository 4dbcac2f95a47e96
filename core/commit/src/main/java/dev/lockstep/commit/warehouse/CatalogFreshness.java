package dev.lockstep.commit.warehouse;

import dev.lockstep.catalog.Catalog;
import dev.lockstep.commit.election.Lease;
import dev.lockstep.commit.runtime.Scheduler;
import dev.lockstep.common.ErrorCode;
import dev.lockstep.common.LockstepException;
import dev.lockstep.format.pack.PackId;
import dev.lockstep.format.root.RootPointer;
import dev.lockstep.storage.ObjectNotFoundException;
import dev.lockstep.storage.ObjectStore;
import java.time.Duration;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Compares a catalog with the store, on any node. A sequencer publishes nothing on an old catalog
 * without the commits that it lacks, so any later root swap proves the catalog current.
 *
 * @param isPending whether the store holds commits beyond {@code root} that may be acknowledged
 */
public record CatalogFreshness(Catalog catalog, RootPointer root, boolean isPending) {
  private static final Logger LOG = LoggerFactory.getLogger(CatalogFreshness.class);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(100);
  private static final int POLLS_PER_WARNING = 50;

  /** Throws {@code DATA_CORRUPTED} if the store proves that {@code catalog} is an old copy. */
  public static CatalogFreshness checkCatalog(Catalog catalog, ObjectStore store) {
    RootPointer root = RootEntry.readLatest(catalog).pointer();
    LaterPacks packs = LaterPacks.listPacks(store, root);
    try {
      Optional<PackId> newerPack = packs.findNewerPack(Lease.readLatest(catalog).epoch() + 1);
      if (newerPack.isPresent() && RootEntry.readLatest(catalog).pointer().equals(root)) {
        throw createRefusal(newerPack.get());
      }
      return new CatalogFreshness(catalog, root, !packs.findLastStoredRoot().equals(root));
    } catch (ObjectNotFoundException _) {
      // Cleanup deletes a pack only after the root has passed it.
      return new CatalogFreshness(catalog, root, true);
    }
  }

  public static LockstepException createRefusal(PackId newerPack) {
    return new LockstepException(
        ErrorCode.DATA_CORRUPTED,
        "the catalog is older than %s; stop all nodes and run `lockstep catalog restore` into an empty catalog"
            .formatted(newerPack.getObjectKey()));
  }

  /** Blocks until the catalog is known to lack no acknowledged commit. */
  public void waitUntilCurrent(Scheduler scheduler) {
    for (int pollCount = 1; isPending && !hasRootChanged(); pollCount++) {
      if (pollCount % POLLS_PER_WARNING == 0) {
        LOG.warn("waiting for a sequencer to publish the packs after version={}", root.version());
      }
      scheduler.sleep(POLL_INTERVAL);
    }
  }

  private boolean hasRootChanged() {
    try {
      return !RootEntry.readLatest(catalog).pointer().equals(root);
    } catch (LockstepException e) {
      if (!e.getCode().isRetryable()) {
        throw e;
      }
      return false;
    }
  }
}
