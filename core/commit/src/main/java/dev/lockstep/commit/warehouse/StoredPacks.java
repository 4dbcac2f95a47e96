package dev.lockstep.commit.warehouse;

import dev.lockstep.format.ledger.ObjectLedger;
import dev.lockstep.format.ledger.ObjectRecord;
import dev.lockstep.format.pack.NodeFetcher;
import dev.lockstep.format.pack.NodeReader;
import dev.lockstep.format.pack.PackId;
import dev.lockstep.format.root.Head;
import dev.lockstep.format.root.PackSummary;
import dev.lockstep.format.root.RootPointer;
import dev.lockstep.storage.ObjectNotFoundException;
import dev.lockstep.storage.ObjectStore;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.TreeSet;

/** One listing of all metadata objects, for a restore. A fence counts as a missing object. */
final class StoredPacks {
  /** Half the versions that a backup restore skips; its original may have assigned some since. */
  private static final long MIN_FORK_VERSION_GAP = 1L << 31;

  private final ObjectStore store;
  private final NavigableSet<PackId> packs =
      new TreeSet<>(
          Comparator.comparing(PackId::checkpoint)
              .thenComparingLong(PackId::epoch)
              .thenComparingLong(PackId::sequence));

  StoredPacks(ObjectStore store) {
    this.store = store;
    store
        .streamObjects(PackId.ROOT)
        .filter(object -> object.size() > 0)
        .forEach(object -> PackId.parse(object.key()).ifPresent(packs::add));
  }

  /** Returns the packs of the highest epoch that can be the published one, newest first. */
  List<PackId> listCandidates() {
    List<PackId> newestFirst = packs.reversed().stream().dropWhile(PackId::checkpoint).toList();
    return newestFirst.stream()
        .takeWhile(pack -> pack.epoch() == newestFirst.getFirst().epoch())
        .limit(PackHistory.MAX_UNPUBLISHED_PACKS + 1)
        .toList();
  }

  /**
   * Returns a pack of an earlier epoch that has published more than the highest epoch knows. One
   * history has none, because every epoch starts from the published root.
   */
  Optional<PackId> findDivergentPack() {
    return listCandidates().stream()
        .findFirst()
        .flatMap(
            newest ->
                packs.stream()
                    .filter(pack -> !pack.checkpoint() && pack.sequence() > newest.sequence())
                    .max(Comparator.comparingLong(PackId::sequence))
                    .filter(
                        pack ->
                            readSummary(pack).publishedVersion().orElse(0)
                                > readSummary(newest).pointer().version()));
  }

  /** Returns the newest pack of the history that {@code marker} ended, if it has continued. */
  Optional<PackId> findDivergentPack(RestoreMarker marker) {
    return Optional.ofNullable(packs.lower(new PackId(false, marker.restoredEpoch(), 0)))
        .filter(pack -> marker.isContradictedBy(readSummary(pack)));
  }

  /**
   * Returns a complete root of the original of a backup restore that the restore has not stored.
   * The restored versions are too high for {@link #findDivergentPack()}. The late packs of a node
   * that outlived the restore normally lack their predecessors.
   */
  Optional<PackId> findRootOfOriginal() {
    return findPackBeyondFork().or(this::findMarkedPackBeforeFork);
  }

  /** A backup has no version markers, and a copy has one even if its original is idle. */
  private Optional<PackId> findMarkedPackBeforeFork() {
    List<PackId> candidates = listCandidates();
    if (candidates.isEmpty()) {
      return Optional.empty();
    }
    PackId newest = candidates.getFirst();
    return VersionMarker.streamMarkers(store)
        .map(VersionMarker::pack)
        .filter(pack -> CatalogRestore.isRestoredEpoch(newest.epoch(), pack.epoch()))
        .filter(packs::contains)
        .distinct()
        .sorted(LaterPacks.PACK_ORDER.reversed())
        .limit(PackHistory.MAX_UNPUBLISHED_PACKS + 1)
        .filter(pack -> isCompleteRootOfOriginal(pack, newest))
        .findFirst();
  }

  private Optional<PackId> findPackBeyondFork() {
    PackId earlier = null;
    for (PackId later : packs) {
      if (earlier != null
          && !later.checkpoint()
          && CatalogRestore.isRestoredEpoch(later.epoch(), earlier.epoch())
          && earlier.sequence() >= later.sequence()
          && isCompleteRootOfOriginal(earlier, later)) {
        return Optional.of(earlier);
      }
      earlier = later;
    }
    return Optional.empty();
  }

  private boolean isCompleteRootOfOriginal(PackId pack, PackId restoredPack) {
    RootPointer root = readSummary(pack).pointer();
    return readSummary(restoredPack).pointer().version() - root.version() > MIN_FORK_VERSION_GAP
        && hasLedgerPacks(root);
  }

  private boolean hasLedgerPacks(RootPointer root) {
    try {
      return openLedger(root).listSince(0).stream()
          .flatMap(object -> PackId.parse(object.objectKey()).stream())
          .allMatch(packs::contains);
    } catch (ObjectNotFoundException _) {
      return false;
    }
  }

  /** Returns the newest pack if its epoch is at least {@code minEpoch}. */
  Optional<PackId> findNewestPack(long minEpoch) {
    return listCandidates().stream().findFirst().filter(pack -> pack.epoch() >= minEpoch);
  }

  /** Returns whether the store holds {@code key}, which may also be that of a data object. */
  boolean hasObject(String key) {
    Optional<PackId> pack = PackId.parse(key);
    return pack.isPresent() ? packs.contains(pack.get()) : store.findSize(key).isPresent();
  }

  PackSummary readSummary(PackId pack) {
    return PackSummary.read(pack, store.getObject(pack.getObjectKey()));
  }

  /** Returns the newest stored ancestor of {@code summary} up to {@code maxSequence}. */
  Optional<PackSummary> findAncestor(PackSummary summary, long maxSequence) {
    RootPointer previous = summary.previous();
    while (previous != null) {
      PackId last = previous.head().pack();
      NavigableSet<PackId> epochPacks =
          packs.subSet(new PackId(false, last.epoch(), 0), true, last, true);
      if (epochPacks.isEmpty()) {
        break;
      }
      PackId ancestor = epochPacks.floor(new PackId(false, last.epoch(), maxSequence));
      if (ancestor != null) {
        return Optional.of(readSummary(ancestor));
      }
      previous = readSummary(epochPacks.getFirst()).previous();
    }
    return Optional.empty();
  }

  boolean isDescendant(PackId pack, PackId ancestor) {
    return findAncestor(readSummary(pack), ancestor.sequence())
        .filter(summary -> summary.pointer().head().pack().equals(ancestor))
        .isPresent();
  }

  /** The ledger throws {@link ObjectNotFoundException} if one of its own nodes is missing. */
  ObjectLedger openLedger(RootPointer root) {
    NodeReader reader = new NodeFetcher(this::readRange);
    return new ObjectLedger(reader, Head.read(reader, root).ledger());
  }

  /** Returns the missing objects, of any age, that hold nodes of {@code root}. */
  List<String> listMissingPacks(RootPointer root) {
    try {
      return openLedger(root).listReferencedPacks(root.head()).stream()
          .map(ObjectRecord::objectKey)
          .filter(key -> !hasObject(key))
          .toList();
    } catch (ObjectNotFoundException e) {
      return List.of(e.getKey());
    }
  }

  private byte[] readRange(String key, long offset, int length) {
    if (!hasObject(key)) {
      throw new ObjectNotFoundException(key);
    }
    return store.getRange(key, offset, length);
  }
}
