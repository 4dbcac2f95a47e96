package dev.lockstep.commit.warehouse;

import dev.lockstep.format.pack.PackId;
import dev.lockstep.format.root.RootPointer;
import dev.lockstep.storage.ObjectStore;
import dev.lockstep.storage.ObjectSummary;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.stream.Stream;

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
   */
  static void fenceEpoch(ObjectStore store, PackId lastPack) {
    store.putIfAbsent(getSuccessor(lastPack).getObjectKey(), new byte[0]);
  }

  /** Returns whether {@code pack} is a restore's fence, which cleanup must keep. */
  public static boolean isFence(ObjectStore store, PackId pack) {
    return store.findSize(pack.getObjectKey()).equals(OptionalLong.of(0));
  }

  /** Returns whether a restore has replaced the catalog that published {@code root}. */
  public static boolean isSuperseded(ObjectStore store, RootPointer root) {
    return isFence(store, getSuccessor(root.head().pack()));
  }

  private static PackId getSuccessor(PackId pack) {
    return new PackId(false, pack.epoch(), pack.sequence() + 1);
  }

  /** Returns the packs of the highest epoch that can be the published one, newest first. */
  static List<PackId> listCandidates(ObjectStore store) {
    List<PackId> packs = parsePacks(store.streamObjects(PackId.ROOT)).toList();
    long epoch = packs.stream().mapToLong(PackId::epoch).max().orElse(0);
    return packs.reversed().stream()
        .filter(pack -> pack.epoch() == epoch)
        .limit(MAX_UNPUBLISHED_PACKS + 1)
        .toList();
  }

  private static Stream<PackId> parsePacks(Stream<ObjectSummary> objects) {
    return objects
        .flatMap(object -> PackId.parse(object.key()).stream())
        .filter(pack -> !pack.checkpoint());
  }
}
