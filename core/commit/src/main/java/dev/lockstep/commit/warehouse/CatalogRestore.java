package dev.lockstep.commit.warehouse;

import dev.lockstep.catalog.Catalog;
import dev.lockstep.catalog.Operation;
import dev.lockstep.catalog.TransactionResult;
import dev.lockstep.commit.proto.CommitProtos.WarehouseRecord;
import dev.lockstep.commit.retention.SettingsBackups;
import dev.lockstep.commit.runtime.Scheduler;
import dev.lockstep.common.ErrorCode;
import dev.lockstep.common.LockstepException;
import dev.lockstep.format.change.Change;
import dev.lockstep.format.change.ChangeSet;
import dev.lockstep.format.change.ReadSet;
import dev.lockstep.format.edit.HeadEditor;
import dev.lockstep.format.edit.SealedPack;
import dev.lockstep.format.pack.NodeFetcher;
import dev.lockstep.format.pack.PackId;
import dev.lockstep.format.root.CommitInfo;
import dev.lockstep.format.root.RootPointer;
import dev.lockstep.storage.ObjectAlreadyExistsException;
import dev.lockstep.storage.ObjectStore;
import java.time.Duration;
import java.time.Instant;
import java.util.List;

/**
 * Rebuilds a lost catalog from the object store.
 *
 * <p>Every epoch starts from the published root and stores a pack before it answers anything. So
 * the last complete pack of the highest epoch includes every acknowledged commit, and no pack that
 * was fenced. It may add commits whose writers got no answer; their outcomes come with them.
 */
public final class CatalogRestore {
  private static final Duration OBSERVATION_TIME = Duration.ofSeconds(5);

  /** Beyond any epoch that the lost catalog handed out without leaving a pack. */
  private static final long EPOCH_GAP = 1 << 20;

  /** The restored root pointer, and how it was chosen. */
  public record Result(RootPointer root, RestorePlan plan) {}

  private CatalogRestore() {}

  /**
   * Fills the empty {@code catalog}. All nodes must be stopped. Open intents are not restored, so
   * their attempts count as discarded.
   *
   * @param acceptsDataLoss whether to discard even versions that may have been acknowledged
   * @throws LockstepException with {@code INVALID_REQUEST} if {@code catalog} is in use, if {@code
   *     store} holds no warehouse, or if a sequencer is still writing to it; with {@code
   *     DATA_CORRUPTED} for a loss that is not accepted
   */
  public static Result restoreCatalog(
      Catalog catalog, ObjectStore store, boolean acceptsDataLoss, Scheduler scheduler) {
    return restoreCatalog(catalog, store, acceptsDataLoss, () -> scheduler.sleep(OBSERVATION_TIME));
  }

  /** Runs {@code observation} between two listings that must be equal. */
  static Result restoreCatalog(
      Catalog catalog, ObjectStore store, boolean acceptsDataLoss, Runnable observation) {
    if (catalog.read(Warehouse.PATH).isPresent()) {
      throw Warehouse.createRefusal(
          "the catalog holds a warehouse; only an empty catalog can be restored");
    }
    String id =
        Warehouse.readMarker(store)
            .orElseThrow(
                () -> Warehouse.createRefusal(store.getLocation() + " holds no warehouse"));
    List<PackId> candidates = PackHistory.listCandidates(store);
    observation.run();
    checkUnchanged(store, candidates);
    RestorePlan plan =
        RestorePlan.create(store, candidates, SettingsBackups.readHighestTaggedVersion(store));
    if (plan.mayDiscardAcknowledged() && !acceptsDataLoss) {
      throw new LockstepException(
          ErrorCode.DATA_CORRUPTED,
          "the restore would discard "
              + plan.formatDiscardedVersions()
              + "; they may have been acknowledged, so recover the objects or give --accept-data-loss");
    }
    SealedPack pack = sealFirstPack(store, plan);
    pack.encodeObjects().forEach(store::putIfAbsent);
    try {
      PackHistory.fenceEpoch(store, candidates.getFirst());
    } catch (ObjectAlreadyExistsException _) {
      store.deleteObjects(List.copyOf(pack.encodeObjects().keySet()));
      throw createLiveRefusal(store);
    }

    // The time gives this catalog its own id; see Warehouse.findCatalogId.
    WarehouseRecord record =
        WarehouseRecord.newBuilder()
            .setId(id)
            .setCreatedAtMillis(System.currentTimeMillis())
            .setLocation(store.getLocation().toString())
            .build();
    Operation binding = new Operation.Create(Warehouse.PATH, record.toByteString());
    TransactionResult result =
        catalog.transact(Warehouse.createInitialEntries(binding, pack.getPointer()));
    if (!(result instanceof TransactionResult.Applied)) {
      throw new LockstepException(
          ErrorCode.UNAVAILABLE,
          "the catalog answered %s; run the restore again".formatted(result));
    }
    return new Result(pack.getPointer(), plan);
  }

  private static void checkUnchanged(ObjectStore store, List<PackId> candidates) {
    if (!candidates.equals(PackHistory.listCandidates(store))) {
      throw createLiveRefusal(store);
    }
  }

  private static LockstepException createLiveRefusal(ObjectStore store) {
    return Warehouse.createRefusal(
        "a sequencer is writing to %s, so its catalog is live; stop all nodes first"
            .formatted(store.getLocation()));
  }

  private static SealedPack sealFirstPack(ObjectStore store, RestorePlan plan) {
    // A sequencer of the lost catalog refuses to start once it sees this pack's epoch.
    long epoch = plan.root().head().pack().epoch() + EPOCH_GAP;
    HeadEditor editor = HeadEditor.open(new NodeFetcher(store::getRange), plan.root(), epoch);
    if (plan.hasDiscardedVersions()) {
      // Placeholders keep the history consecutive, and their numbers from being assigned again.
      while (editor.getVersion() < plan.highestVersion()) {
        applyEmptyCommit(editor, CommitInfo.DISCARD_MESSAGE);
      }
      applyEmptyCommit(editor, "restore the catalog");
    }
    editor.setPublishedVersion(editor.getVersion());
    return editor.seal();
  }

  /** The commit gets the timestamp of its predecessor, because timestamps never decrease. */
  private static void applyEmptyCommit(HeadEditor editor, String message) {
    Change noChange = new Change.Expire(List.of(), List.of());
    editor.apply(new ChangeSet(List.of(noChange), ReadSet.EMPTY, message), "", Instant.EPOCH);
  }
}
