package dev.lockstep.commit.warehouse;

import static java.util.Objects.requireNonNullElse;

import com.google.common.primitives.Longs;
import dev.lockstep.common.ErrorCode;
import dev.lockstep.common.LockstepException;
import dev.lockstep.format.data.StagingPrefix;
import dev.lockstep.format.ledger.ObjectRecord;
import dev.lockstep.format.pack.PackId;
import dev.lockstep.format.root.PackSummary;
import dev.lockstep.format.root.RootPointer;
import dev.lockstep.storage.ObjectNotFoundException;
import dev.lockstep.storage.ObjectStore;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.stream.Stream;

/**
 * What a catalog restore adopts and discards.
 *
 * <p>The sequencer stores the objects of several batches concurrently, so a crash can leave packs
 * that refer to missing objects. Such a pack was never published, unless the store lost the object.
 *
 * @param root the newest root that lacks no object whose upload a crash can have interrupted
 * @param highestVersion the highest version that was assigned; those after {@code root} are
 *     discarded
 * @param incompleteKeys the missing objects because of which versions are discarded
 * @param lostKeys the missing objects of commits that are kept
 * @param mayDiscardAcknowledged whether a crash alone does not explain the discarded versions
 */
public record RestorePlan(
    RootPointer root,
    long highestVersion,
    List<String> incompleteKeys,
    List<String> lostKeys,
    boolean mayDiscardAcknowledged) {

  private record MissingObjects(List<String> incompleteKeys, List<String> lostKeys) {}

  /** Chooses the newest complete root of {@code packs}. A tag proves its version published. */
  static RestorePlan create(ObjectStore store, StoredPacks packs, long highestTaggedVersion) {
    List<PackSummary> summaries = packs.listCandidates().stream().map(packs::readSummary).toList();
    // A marker of an earlier epoch is void, like the packs that were not adopted.
    Optional<VersionMarker> marker =
        VersionMarker.findNewest(store)
            .filter(
                newest ->
                    packs.listCandidates().stream()
                        .allMatch(pack -> pack.epoch() <= newest.pack().epoch()));
    long markedVersion = marker.map(VersionMarker::version).orElse(0L);
    long provenVersion =
        Math.max(highestTaggedVersion, marker.map(VersionMarker::publishedVersion).orElse(0L));
    long publishedVersion =
        summaries.stream()
            .flatMapToLong(summary -> summary.publishedVersion().stream())
            .reduce(provenVersion, Math::max);
    RootPointer base = summaries.isEmpty() ? null : summaries.getLast().previous();
    long baseVersion = base == null ? 0 : base.version();
    SortedSet<String> incompleteKeys = new TreeSet<>();
    RestorePlan damagedPlan = null;
    Optional<PackSummary> candidate = summaries.stream().findFirst();
    while (candidate.isPresent()) {
      RootPointer root = candidate.get().pointer();
      MissingObjects missing = findMissingObjects(packs, root, baseVersion, publishedVersion);
      List<String> missingKeys = missing.incompleteKeys;
      if (missingKeys.isEmpty()) {
        missingKeys = packs.listMissingPacks(root);
        PackSummary newest = summaries.getFirst();
        long highestVersion =
            Longs.max(newest.pointer().version(), publishedVersion, markedVersion);
        // Format version 1 does not record what was published.
        long requiredVersion =
            newest.publishedVersion().isPresent() ? publishedVersion : highestVersion;
        RestorePlan plan =
            new RestorePlan(
                root,
                highestVersion,
                List.copyOf(incompleteKeys),
                Stream.concat(missing.lostKeys.stream(), missingKeys.stream()).toList(),
                root.version() < requiredVersion);
        if (missingKeys.isEmpty()) {
          return plan;
        }
        damagedPlan = requireNonNullElse(damagedPlan, plan);
      }
      incompleteKeys.addAll(missingKeys);
      long firstMissingSequence =
          missingKeys.stream()
              .flatMap(key -> PackId.parse(key).stream())
              .mapToLong(PackId::sequence)
              .reduce(root.getSequence(), Math::min);
      candidate = packs.findAncestor(candidate.get(), firstMissingSequence - 1);
    }
    // Cleanup has deleted the roots before the loss. This one may still have intact datasets.
    if (damagedPlan != null) {
      return damagedPlan;
    }
    throw new LockstepException(
        ErrorCode.DATA_CORRUPTED,
        "%s holds no complete metadata pack; missing objects: %s"
            .formatted(store.getLocation(), incompleteKeys));
  }

  /** Returns the missing metadata objects that {@link #root} needs, if no root is complete. */
  public List<String> listLostPacks() {
    return lostKeys.stream().filter(key -> PackId.parse(key).isPresent()).toList();
  }

  public boolean hasDiscardedVersions() {
    return highestVersion > root.version();
  }

  /** Names the discarded versions and the cause. */
  public String formatDiscardedVersions() {
    return "versions %d to %d, because the store lacks %s"
        .formatted(
            root.version() + 1,
            highestVersion,
            incompleteKeys.isEmpty() ? "their metadata packs" : String.join(", ", incompleteKeys));
  }

  /**
   * Checks the ledger from {@code baseVersion} on. Cleanup deletes no object that is still in the
   * latest ledger, but may have deleted any of a root before that version, whose live objects are
   * all checked.
   */
  private static MissingObjects findMissingObjects(
      StoredPacks packs, RootPointer root, long baseVersion, long publishedVersion) {
    MissingObjects missing = new MissingObjects(new ArrayList<>(), new ArrayList<>());
    boolean isOldRoot = root.version() < baseVersion;
    try {
      for (ObjectRecord object : packs.openLedger(root).listSince(isOldRoot ? 0 : baseVersion)) {
        if (!(isOldRoot && object.isDropped()) && !packs.hasObject(object.objectKey())) {
          (isRequired(object, publishedVersion) ? missing.incompleteKeys : missing.lostKeys)
              .add(object.objectKey());
        }
      }
    } catch (ObjectNotFoundException e) {
      missing.incompleteKeys.add(e.getKey());
    }
    return missing;
  }

  /** Format version 1 uploaded a data pack, but no other data object, along with its metadata. */
  private static boolean isRequired(ObjectRecord object, long publishedVersion) {
    String key = object.objectKey();
    return StagingPrefix.findOwner(key)
        .map(
            owner -> owner.getDataPackKey().equals(key) && object.firstVersion() > publishedVersion)
        .orElse(true);
  }
}
