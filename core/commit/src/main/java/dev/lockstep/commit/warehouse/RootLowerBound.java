package dev.lockstep.commit.warehouse;

import dev.lockstep.format.pack.PackId;
import dev.lockstep.format.root.RootPointer;
import dev.lockstep.storage.ObjectStore;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * The oldest root that a latest read may return on a running node. Thread-safe.
 *
 * <p>A source of root pointers, which is a catalog connection or a witness process, does not
 * outlive a restart of the catalog from old disks. So each new source is compared with the store
 * once. The newest stored pack covers every acknowledged commit, and a current catalog soon
 * publishes it or a pack of a later epoch. An old catalog does so only by adopting those commits.
 */
public final class RootLowerBound {
  private final ObjectStore store;
  private final Set<Long> checkedSourceIds = ConcurrentHashMap.newKeySet();

  private volatile @Nullable PackId bound;

  public RootLowerBound(ObjectStore store) {
    this.store = store;
  }

  public boolean isChecked(long sourceId) {
    return checkedSourceIds.contains(sourceId);
  }

  /** Records that the caller compares {@code sourceId} with the store by other means. */
  public void markChecked(long sourceId) {
    checkedSourceIds.add(sourceId);
  }

  /** Lists the packs beyond {@code root}, which {@code sourceId} has returned. */
  public void checkSource(long sourceId, RootPointer root) {
    raiseBound(LaterPacks.listPacks(store, root).findNewestPack().orElse(root.head().pack()));
    markChecked(sourceId);
  }

  /** Returns a stored pack that {@code root} lacks, and that may hold acknowledged commits. */
  public Optional<PackId> findMissingPack(RootPointer root) {
    return Optional.ofNullable(bound)
        .filter(pack -> LaterPacks.PACK_ORDER.compare(root.head().pack(), pack) < 0);
  }

  public static String formatMissingPack(PackId pack) {
    return "the catalog is older than %s, which no sequencer has published or replaced; see the sequencer's log"
        .formatted(pack.getObjectKey());
  }

  private synchronized void raiseBound(PackId pack) {
    PackId current = bound;
    if (current == null || LaterPacks.PACK_ORDER.compare(current, pack) < 0) {
      bound = pack;
    }
  }
}
