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
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * Rebuilds a lost catalog from the object store.
 *
 * <p>Every epoch starts from the published root and stores a pack before it answers anything. So
 * the last complete pack of the highest epoch includes every acknowledged commit, and no pack that
 * was fenced. It may add commits whose writers got no answer; their outcomes come with them.
 *
 * <p>A restore can be interrupted and repeated at any step: it stores its own pack, which hides the
 * old epochs from the next restore, only once they can publish nothing more.
 */
public final class CatalogRestore {
  /** The time between two of a node's checks for the fence. */
  public static final Duration FENCE_POLL_INTERVAL = Duration.ofSeconds(5);

  private static final Duration OBSERVATION_TIME = Duration.ofSeconds(5);

  /** Includes the requests of one check. */
  private static final Duration FENCE_PROPAGATION_TIME = FENCE_POLL_INTERVAL.plusSeconds(2);

  /** Beyond any epoch that the lost catalog handed out without leaving a pack. */
  static final long EPOCH_GAP = 1 << 20;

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
    return restoreCatalog(catalog, store, acceptsDataLoss, scheduler::sleep);
  }

  /** The first call of {@code sleeper} is between two listings that must be equal. */
  static Result restoreCatalog(
      Catalog catalog, ObjectStore store, boolean acceptsDataLoss, Consumer<Duration> sleeper) {
    checkEmpty(catalog);
    String warehouseId = readId(store);
    StoredPacks packs = new StoredPacks(store);
    checkSingleHistory(store, packs);
    if (!acceptsDataLoss) {
      checkNoRootOfOriginal(store, packs);
    }
    List<PackId> candidates = packs.listCandidates();
    sleeper.accept(OBSERVATION_TIME);
    checkUnchanged(store, candidates);
    RestorePlan plan =
        RestorePlan.create(store, packs, SettingsBackups.readHighestTaggedVersion(store));
    if (plan.mayDiscardAcknowledged() && !acceptsDataLoss) {
      throw new LockstepException(
          ErrorCode.DATA_CORRUPTED,
          "the restore would discard "
              + plan.formatDiscardedVersions()
              + "; they may have been acknowledged, so recover the objects or give --accept-data-loss");
    }
    if (!plan.listLostPacks().isEmpty() && !acceptsDataLoss) {
      throw new LockstepException(
          ErrorCode.DATA_CORRUPTED,
          "every remaining version needs the missing %s; recover the objects, or give --accept-data-loss to restore what is left"
              .formatted(String.join(", ", plan.listLostPacks())));
    }
    long fencedEpoch = candidates.getFirst().epoch();
    SealedPack pack = sealFirstPack(store, plan, fencedEpoch);
    fenceOldCatalog(store, candidates, plan);
    var marker = new RestoreMarker(fencedEpoch, pack.getPackId().epoch(), plan.highestVersion());
    store.putIfAbsent(marker.getObjectKey(), new byte[0]);
    // A node of the old catalog must stop its latest reads before the new one can commit.
    sleeper.accept(FENCE_PROPAGATION_TIME);
    pack.encodeObjects().forEach(store::putIfAbsent);

    bindCatalog(catalog, store, warehouseId, pack.getPointer());
    return new Result(pack.getPointer(), plan);
  }

  /** Throws {@code INVALID_REQUEST} if {@code catalog} holds a warehouse. */
  public static void checkEmpty(Catalog catalog) {
    if (catalog.read(Warehouse.PATH).isPresent()) {
      throw Warehouse.createRefusal(
          "the catalog holds a warehouse, as it does once a restore has completed; only an empty catalog can be restored");
    }
  }

  private static String readId(ObjectStore store) {
    return Warehouse.readMarker(store)
        .orElseThrow(() -> Warehouse.createRefusal(store.getLocation() + " holds no warehouse"));
  }

  /**
   * Publishes {@code root}, the first of its epoch in {@code store}, in the empty {@code catalog}.
   */
  static void bindCatalog(
      Catalog catalog, ObjectStore store, String warehouseId, RootPointer root) {
    // The time gives this catalog its own id; see Warehouse.findCatalogId.
    WarehouseRecord record =
        WarehouseRecord.newBuilder()
            .setId(warehouseId)
            .setCreatedAtMillis(System.currentTimeMillis())
            .setLocation(store.getLocation().toString())
            .build();
    Operation binding = new Operation.Create(Warehouse.PATH, record.toByteString());
    List<Operation> operations =
        new ArrayList<>(Warehouse.createInitialEntries(binding, root, store));
    // A node of an earlier release that has outlived the previous catalog creates these.
    Stream.of(Warehouse.ACCESS_POINTER_PATH, Warehouse.CONFIRMED_TIME_PATH)
        .flatMap(path -> catalog.read(path).stream())
        .forEach(entry -> operations.add(new Operation.Delete(entry.path(), entry.revision())));
    TransactionResult result = catalog.transact(operations);
    if (!(result instanceof TransactionResult.Applied)) {
      throw new LockstepException(
          ErrorCode.UNAVAILABLE,
          "the catalog answered %s; run the restore again".formatted(result));
    }
  }

  private static void fenceOldCatalog(
      ObjectStore store, List<PackId> candidates, RestorePlan plan) {
    try {
      PackHistory.fenceEpoch(store, candidates.getFirst());
      // The upload of a missing pack may still complete, and its sequencer would then publish it.
      PackId root = plan.root().head().pack();
      PackId next = new PackId(false, root.epoch(), root.sequence() + 1);
      boolean isBeforeGap = candidates.indexOf(root) > 0 && !candidates.contains(next);
      if (isBeforeGap && !plan.mayDiscardAcknowledged()) {
        PackHistory.fenceEpoch(store, root);
      }
    } catch (ObjectAlreadyExistsException _) {
      throw createLiveRefusal(store);
    }
    // An epoch that stores its first pack after this listing finds the fence before it publishes.
    checkUnchanged(store, candidates);
  }

  static void checkSingleHistory(ObjectStore store, StoredPacks packs) {
    for (RestoreMarker marker : RestoreMarker.listMarkers(store)) {
      Optional<PackId> pack = packs.findDivergentPack(marker);
      if (pack.isPresent()) {
        throw createDivergenceRefusal(store, pack.get(), "the restore " + marker.getObjectKey());
      }
    }
    // The restores of earlier releases left no marker.
    Optional<PackId> pack = packs.findDivergentPack();
    if (pack.isPresent()) {
      throw createDivergenceRefusal(store, pack.get(), "the last restore");
    }
    Optional<PackId> foreignPack =
        WarehouseFork.findForeignEpoch(store).flatMap(packs::findNewestPack);
    if (foreignPack.isPresent()) {
      throw createForeignRestoreRefusal(store, foreignPack.get().getObjectKey());
    }
    Optional<String> foreignKey = ForkMarker.findForeignKey(store);
    if (foreignKey.isPresent()) {
      throw createForeignRestoreRefusal(store, foreignKey.get());
    }
  }

  /** A copy and a node that outlived the backup restore can leave the same packs. */
  private static void checkNoRootOfOriginal(ObjectStore store, StoredPacks packs) {
    Optional<PackId> pack = packs.findRootOfOriginal();
    if (pack.isPresent()) {
      throw Warehouse.createRefusal(
          "%s holds two histories: a backup was restored there, and %s came later from its original; repeat the copy, and delete the objects that its source does not have, or give --accept-data-loss to open the restored backup"
              .formatted(store.getLocation(), pack.get().getObjectKey()));
    }
  }

  /** Returns whether only a restore, and no series of elections, leads to {@code epoch}. */
  static boolean isRestoredEpoch(long epoch, long earlierEpoch) {
    return epoch - earlierEpoch > EPOCH_GAP / 2;
  }

  static LockstepException createForeignRestoreRefusal(ObjectStore store, String key) {
    return Warehouse.createRefusal(
        "%s holds two histories: another catalog was restored there, as %s shows; repeat the copy, and delete the objects that its source does not have"
            .formatted(store.getLocation(), key));
  }

  private static LockstepException createDivergenceRefusal(
      ObjectStore store, PackId pack, String restoreDescription) {
    return Warehouse.createRefusal(
        ("%s holds two histories, as does a backup that was opened and then updated: %s follows commits that"
                + " %s lacks; repeat the copy, and delete the objects that its source does not have")
            .formatted(store.getLocation(), pack.getObjectKey(), restoreDescription));
  }

  private static void checkUnchanged(ObjectStore store, List<PackId> candidates) {
    if (!candidates.equals(new StoredPacks(store).listCandidates())) {
      throw createLiveRefusal(store);
    }
  }

  private static LockstepException createLiveRefusal(ObjectStore store) {
    return Warehouse.createRefusal(
        "a sequencer is writing to %s, so its catalog is live; stop all nodes first"
            .formatted(store.getLocation()));
  }

  private static SealedPack sealFirstPack(ObjectStore store, RestorePlan plan, long highestEpoch) {
    // A sequencer of the lost catalog refuses to start once it sees this pack's epoch.
    long epoch = highestEpoch + EPOCH_GAP;
    HeadEditor editor = HeadEditor.open(new NodeFetcher(store::getRange), plan.root(), epoch);
    if (plan.hasDiscardedVersions()) {
      // Placeholders keep the history consecutive, and their numbers from being assigned again.
      while (editor.getVersion() < plan.highestVersion()) {
        applyEmptyCommit(editor, CommitInfo.DISCARD_MESSAGE, Instant.EPOCH);
      }
      applyEmptyCommit(editor, "restore the catalog", Instant.EPOCH);
    }
    editor.setPublishedVersion(editor.getVersion());
    return editor.seal();
  }

  /** The commit gets the timestamp of its predecessor if that is after {@code time}. */
  static void applyEmptyCommit(HeadEditor editor, String message, Instant time) {
    Change noChange = new Change.Expire(List.of(), List.of());
    editor.apply(new ChangeSet(List.of(noChange), ReadSet.EMPTY, message), "", time);
  }
}
