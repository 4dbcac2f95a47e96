package dev.lockstep.commit.warehouse;

import dev.lockstep.common.ErrorCode;
import dev.lockstep.common.LockstepException;
import dev.lockstep.format.data.StagingPrefix;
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
import java.util.ArrayList;
import java.util.List;
import java.util.SortedSet;
import java.util.TreeSet;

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
 * @param lostKeys the missing data objects of recent commits that are kept
 * @param mayDiscardAcknowledged whether a crash alone does not explain the discarded versions
 */
public record RestorePlan(
    RootPointer root,
    long highestVersion,
    List<String> incompleteKeys,
    List<String> lostKeys,
    boolean mayDiscardAcknowledged) {

  private record MissingObjects(List<String> incompleteKeys, List<String> lostKeys) {}

  /**
   * Chooses among {@code candidates}, which are newest first. A tag proves its version published.
   */
  static RestorePlan create(ObjectStore store, List<PackId> candidates, long highestTaggedVersion) {
    List<PackSummary> summaries =
        candidates.stream()
            .map(pack -> PackSummary.read(pack, store.getObject(pack.getObjectKey())))
            .toList();
    long publishedVersion =
        summaries.stream()
            .flatMapToLong(summary -> summary.publishedVersion().stream())
            .reduce(highestTaggedVersion, Math::max);
    RootPointer base = summaries.isEmpty() ? null : summaries.getLast().previous();
    SortedSet<String> incompleteKeys = new TreeSet<>();
    for (PackSummary summary : summaries) {
      RootPointer root = summary.pointer();
      MissingObjects missing =
          findMissingObjects(store, root, base == null ? 0 : base.version(), publishedVersion);
      if (missing.incompleteKeys.isEmpty()) {
        PackSummary newest = summaries.getFirst();
        long highestVersion = Math.max(newest.pointer().version(), publishedVersion);
        // Format version 1 does not record what was published.
        long requiredVersion =
            newest.publishedVersion().isPresent() ? publishedVersion : highestVersion;
        return new RestorePlan(
            root,
            highestVersion,
            List.copyOf(incompleteKeys),
            missing.lostKeys,
            root.version() < requiredVersion);
      }
      incompleteKeys.addAll(missing.incompleteKeys);
    }
    throw new LockstepException(
        ErrorCode.DATA_CORRUPTED,
        "%s holds no complete metadata pack; missing objects: %s"
            .formatted(store.getLocation(), incompleteKeys));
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
   * Checks the ledger from {@code baseVersion} on. Cleanup deletes no object that is still in it.
   */
  private static MissingObjects findMissingObjects(
      ObjectStore store, RootPointer root, long baseVersion, long publishedVersion) {
    MissingObjects missing = new MissingObjects(new ArrayList<>(), new ArrayList<>());
    NodeReader reader = new NodeFetcher(store::getRange);
    try {
      ObjectLedger ledger = new ObjectLedger(reader, Head.read(reader, root).ledger());
      for (ObjectRecord object : ledger.listSince(baseVersion)) {
        if (store.findSize(object.objectKey()).isEmpty()) {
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
