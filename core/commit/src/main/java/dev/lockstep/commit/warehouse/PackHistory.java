package dev.lockstep.commit.warehouse;

import dev.lockstep.format.pack.PackId;
import dev.lockstep.format.root.RootPointer;
import dev.lockstep.storage.ObjectStore;
import java.util.OptionalLong;

/**
 * What the names of metadata packs say about the root pointer. Two rules of the sequencer make them
 * informative: an epoch publishes a first pack before it answers any request, and it stores at most
 * {@link #MAX_UNPUBLISHED_PACKS} packs beyond the published one.
 */
public final class PackHistory {
  public static final int MAX_UNPUBLISHED_PACKS = 16;

  private PackHistory() {}

  /**
   * Stores an empty object as the successor of {@code lastPack}, so its epoch can publish no more.
   *
   * @throws dev.lockstep.storage.ObjectAlreadyExistsException if the epoch has stored that pack
   */
  static void fenceEpoch(ObjectStore store, PackId lastPack) {
    store.putIfAbsent(getSuccessor(lastPack).getObjectKey(), new byte[0]);
  }

  /** Returns whether {@code pack} is a restore's fence, which cleanup must keep. */
  public static boolean isFence(ObjectStore store, PackId pack) {
    return store.findSize(pack.getObjectKey()).equals(OptionalLong.of(0));
  }

  /**
   * Returns whether a restore has replaced the catalog that published {@code root}. The fence
   * follows the last stored pack, which that catalog may never have published. A catalog that is
   * too far behind to list the fence finds the restore's marker.
   */
  public static boolean isSuperseded(ObjectStore store, RootPointer root) {
    LaterPacks packs = LaterPacks.listPacks(store, root);
    return packs.findFence().isPresent()
        || (packs.isTruncated()
            && RestoreMarker.listMarkers(store).stream()
                .anyMatch(marker -> marker.fencedEpoch() >= root.head().pack().epoch()));
  }

  private static PackId getSuccessor(PackId pack) {
    return new PackId(false, pack.epoch(), pack.sequence() + 1);
  }
}
