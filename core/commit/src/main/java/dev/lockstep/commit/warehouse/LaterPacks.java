package dev.lockstep.commit.warehouse;

import static java.util.Objects.requireNonNull;

import dev.lockstep.format.pack.PackId;
import dev.lockstep.format.root.PackSummary;
import dev.lockstep.format.root.RootPointer;
import dev.lockstep.storage.ObjectPage;
import dev.lockstep.storage.ObjectStore;
import dev.lockstep.storage.ObjectSummary;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * One listing of the packs that the store holds beyond a catalog's root pointer. Either a sequencer
 * has not published them yet, or the catalog is an old copy and they hold acknowledged commits. For
 * the last batches the two cases look the same. Not thread-safe.
 */
public final class LaterPacks {
  /** Far more than a current catalog can leave unpublished. */
  private static final int MAX_PACK_COUNT = 1_000;

  /** The order in which packs can be published. */
  static final Comparator<PackId> PACK_ORDER =
      Comparator.comparingLong(PackId::epoch).thenComparingLong(PackId::sequence);

  private final ObjectStore store;
  private final RootPointer root;

  /** By sequence. Packs of epochs before the root's were fenced or discarded, and are omitted. */
  private final List<PackId> packs = new ArrayList<>();

  private final List<PackId> fences = new ArrayList<>();
  private final Map<PackId, PackSummary> summaries = new HashMap<>();

  private LaterPacks(ObjectStore store, RootPointer root) {
    this.store = store;
    this.root = root;
  }

  public static LaterPacks listPacks(ObjectStore store, RootPointer root) {
    LaterPacks result = new LaterPacks(store, root);
    ObjectPage page = store.listObjects(PackId.ROOT, root.head().pack().getObjectKey());
    page.objects().forEach(result::addObject);
    while (page.truncated() && result.packs.size() < MAX_PACK_COUNT) {
      page = store.listObjects(PackId.ROOT, page.objects().getLast().key());
      page.objects().forEach(result::addObject);
    }
    return result;
  }

  public RootPointer getRoot() {
    return root;
  }

  /** Returns whether the store may hold packs and fences beyond this listing. */
  boolean isTruncated() {
    return packs.size() >= MAX_PACK_COUNT;
  }

  /** Returns the object with which a restore has ended this catalog. */
  public Optional<PackId> findFence() {
    return fences.stream().findFirst();
  }

  /**
   * Returns a pack that no predecessor of {@code epoch} can have written if the root is the latest.
   * Unless {@code epoch} has been replaced, it proves that the catalog is an old copy, or that a
   * restore has superseded it.
   */
  public Optional<PackId> findNewerPack(long epoch) {
    return findFence()
        .or(() -> packs.stream().filter(pack -> pack.epoch() >= epoch).findFirst())
        .or(() -> packs.stream().filter(this::exceedsPipeline).findFirst())
        .or(() -> findNewestPack().filter(this::followsLaterPublication));
  }

  /**
   * Returns the pointer that a restore would choose, so that a sequencer that continues from it
   * loses no acknowledged commit. All objects of a pack are stored before the pack itself, except
   * in format version 1, whose packs are skipped.
   */
  public RootPointer findLastStoredRoot() {
    PackId newest = findNewestPack().orElse(null);
    if (newest == null) {
      return root;
    }
    List<PackId> epochPacks =
        packs.stream().filter(pack -> pack.epoch() == newest.epoch()).toList();
    // An epoch stores its first pack before any other, on top of what it found stored.
    long sequence =
        newest.epoch() == root.head().pack().epoch()
            ? root.getSequence()
            : epochPacks.getFirst().sequence();
    while (epochPacks.contains(new PackId(false, newest.epoch(), sequence + 1))) {
      sequence++;
    }
    return Optional.of(new PackId(false, newest.epoch(), sequence))
        .filter(epochPacks::contains)
        .map(this::readSummary)
        .filter(summary -> summary.publishedVersion().isPresent())
        .map(PackSummary::pointer)
        .orElse(root);
  }

  /** Returns the root that {@code later}, a root of one of these packs, has replaced. */
  public RootPointer findPrevious(RootPointer later) {
    return requireNonNull(readSummary(later.head().pack()).previous());
  }

  private void addObject(ObjectSummary object) {
    PackId.parse(object.key())
        .filter(pack -> !pack.checkpoint() && pack.epoch() >= root.head().pack().epoch())
        .ifPresent(pack -> (object.size() == 0 ? fences : packs).add(pack));
  }

  Optional<PackId> findNewestPack() {
    return packs.stream().max(PACK_ORDER);
  }

  private boolean exceedsPipeline(PackId pack) {
    return pack.epoch() == root.head().pack().epoch()
        && pack.sequence() > root.getSequence() + PackHistory.MAX_UNPUBLISHED_PACKS;
  }

  private boolean followsLaterPublication(PackId pack) {
    return readSummary(pack).publishedVersion().orElse(0) > root.version();
  }

  private PackSummary readSummary(PackId pack) {
    return summaries.computeIfAbsent(
        pack, _ -> PackSummary.read(pack, store.getObject(pack.getObjectKey())));
  }
}
