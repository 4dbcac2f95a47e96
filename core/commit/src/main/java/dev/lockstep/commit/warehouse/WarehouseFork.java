package dev.lockstep.commit.warehouse;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.lockstep.catalog.Catalog;
import dev.lockstep.commit.proto.CommitProtos.RestoreClaim;
import dev.lockstep.common.ErrorCode;
import dev.lockstep.common.LockstepException;
import dev.lockstep.format.Messages;
import dev.lockstep.format.edit.HeadEditor;
import dev.lockstep.format.edit.SealedPack;
import dev.lockstep.format.pack.NodeFetcher;
import dev.lockstep.format.pack.PackId;
import dev.lockstep.format.pack.PackTrailer;
import dev.lockstep.format.root.RootPointer;
import dev.lockstep.storage.ConditionalPutProbe;
import dev.lockstep.storage.ObjectAlreadyExistsException;
import dev.lockstep.storage.ObjectStore;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.UUID;

/**
 * Makes a new warehouse of the copied objects of another one.
 *
 * <p>One conditional PUT, the claim, decides everything that could differ between two runs. A run
 * that resumes after another has finished therefore stores only objects that the warehouse already
 * has, or that its cleanup has deleted and deletes again.
 */
public final class WarehouseFork {
  /** Never deleted. Its prefix keeps a new warehouse from being created beside it. */
  private static final String CLAIM_KEY = PackId.ROOT + "restoring";

  private final ObjectStore store;
  private final RestoreClaim claim;

  private WarehouseFork(ObjectStore store, RestoreClaim claim) {
    this.store = store;
    this.claim = claim;
  }

  /** Returns the fork that has claimed {@code store}, whether or not it is complete. */
  public static Optional<WarehouseFork> findFork(ObjectStore store) {
    return store.findSize(CLAIM_KEY).isPresent() ? Optional.of(readFork(store)) : Optional.empty();
  }

  /** Returns the first epoch of a fork whose warehouse id a copy has overwritten. */
  static Optional<Long> findForeignEpoch(ObjectStore store) {
    try {
      return findFork(store).filter(fork -> !fork.hasOwnId()).map(fork -> fork.claim.getEpoch());
    } catch (LockstepException e) {
      // A damaged claim, or one of release 0.3.0, must not prevent a catalog restore.
      if (e.getCode() != ErrorCode.DATA_CORRUPTED) {
        throw e;
      }
      return Optional.empty();
    }
  }

  /**
   * Claims the empty {@code store} for a warehouse in which {@code version} follows {@code base}.
   *
   * @return the fork of a concurrent call, if that was first
   */
  public static WarehouseFork claimStore(
      ObjectStore store, String backupName, RootPointer base, long version, Instant now) {
    if (ConditionalPutProbe.hasOtherObjects(store)) {
      return findFork(store).orElseThrow(() -> createUsedRefusal(store));
    }
    RestoreClaim claim =
        RestoreClaim.newBuilder()
            .setWarehouseId(UUID.randomUUID().toString())
            .setBackupName(backupName)
            .setVersion(version)
            // The time outranks the packs that the original, or a restore from before the prefix
            // was emptied, can still store.
            .setEpoch(base.head().pack().epoch() + CatalogRestore.EPOCH_GAP + now.toEpochMilli())
            .setSequence(base.getSequence() + 1)
            .setCreatedAtMillis(now.toEpochMilli())
            .build();
    try {
      store.putIfAbsent(CLAIM_KEY, PackTrailer.encode(claim.toByteString()));
      return new WarehouseFork(store, claim);
    } catch (ObjectAlreadyExistsException _) {
      return readFork(store);
    }
  }

  private static WarehouseFork readFork(ObjectStore store) {
    return new WarehouseFork(
        store,
        Messages.parse(
            RestoreClaim.parser(), PackTrailer.read(CLAIM_KEY, store.getObject(CLAIM_KEY))));
  }

  public String getBackupName() {
    return claim.getBackupName();
  }

  /** Returns the first version of the new warehouse. */
  public long getVersion() {
    return claim.getVersion();
  }

  String getWarehouseId() {
    return claim.getWarehouseId();
  }

  /** Returns whether a run has stored all objects. It may not have filled its catalog. */
  public boolean isComplete() {
    return Warehouse.readMarker(store).isPresent();
  }

  private boolean hasOwnId() {
    return Warehouse.findStoreId(store).equals(Optional.of(claim.getWarehouseId()));
  }

  /**
   * Throws {@code INVALID_REQUEST} if the store has another identity by now, or if a sequencer or a
   * catalog restore has continued this warehouse.
   */
  public void checkUnused() {
    PackId firstPack = new PackId(/* checkpoint= */ false, claim.getEpoch(), claim.getSequence());
    if (!hasOwnId()
        || store
            .streamObjects(PackId.ROOT, firstPack.getObjectKey())
            .flatMap(object -> PackId.parse(object.key()).stream())
            .anyMatch(pack -> pack.epoch() >= claim.getEpoch())) {
      throw createUsedRefusal(store);
    }
  }

  /**
   * Stores the first pack and the warehouse id, and fills the empty {@code catalog}. All other
   * objects must be stored, because the id lets {@link CatalogRestore} open the prefix.
   */
  public void publishWarehouse(Catalog catalog, RootPointer base) {
    HeadEditor editor = HeadEditor.open(new NodeFetcher(store::getRange), base, claim.getEpoch());
    editor.skipVersionsBefore(claim.getVersion());
    CatalogRestore.applyEmptyCommit(
        editor,
        "restore the backup of version " + base.version(),
        Instant.ofEpochMilli(claim.getCreatedAtMillis()));
    editor.setPublishedVersion(claim.getVersion());
    SealedPack pack = editor.seal();
    writeMarker();
    pack.encodeObjects().forEach(store::putIfAbsent);
    store.putIfAbsent(Warehouse.MARKER_KEY, claim.getWarehouseId().getBytes(UTF_8));
    checkUnused();
    CatalogRestore.bindCatalog(catalog, store, claim.getWarehouseId(), pack.getPointer());
  }

  private void writeMarker() {
    String key = ForkMarker.formatKey(claim.getWarehouseId());
    store.putIfAbsent(key, new byte[0]);
    // The prefix may have been emptied for another restore while this run was paused.
    if (!hasOwnId()) {
      var _ = store.deleteObjects(List.of(key));
      throw createUsedRefusal(store);
    }
  }

  private static LockstepException createUsedRefusal(ObjectStore store) {
    return Warehouse.createRefusal(
        "%s is not empty; choose an empty prefix that no node writes to, or run `lockstep catalog restore` to open the warehouse that it holds"
            .formatted(store.getLocation()));
  }
}
