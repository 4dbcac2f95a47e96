package dev.lockstep.maintenance.backup;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.lockstep.commit.warehouse.Warehouse;
import dev.lockstep.common.ErrorCode;
import dev.lockstep.common.LockstepException;
import dev.lockstep.format.Messages;
import dev.lockstep.format.pack.PackTrailer;
import dev.lockstep.maintenance.proto.BackupIndex;
import dev.lockstep.maintenance.proto.BackupManifest;
import dev.lockstep.maintenance.proto.IndexedBackup;
import dev.lockstep.storage.ConditionalPutProbe;
import dev.lockstep.storage.ObjectNotFoundException;
import dev.lockstep.storage.ObjectStore;
import dev.lockstep.storage.ObjectSummary;
import dev.lockstep.storage.StoreLocation;
import java.util.Comparator;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The backups of one warehouse at one location, which share their objects. A backup exists once the
 * index names it. See journal/online-backup.md.
 */
public final class BackupRepository implements AutoCloseable {
  /**
   * Manifests and imported files. The next segment is the id of the backup that their writer built
   * on.
   */
  static final String ATTACHMENT_PREFIX = "attachments/";

  static final String MANIFEST_SUFFIX = ".manifest";

  /** The copies of the warehouse's objects. */
  static final String OBJECT_PREFIX = "objects/";

  /** Ids alone give the order of completion, in which a slow backup follows a newer one. */
  static final Comparator<IndexedBackup> VERSION_ORDER =
      Comparator.comparingLong(IndexedBackup::getVersion).thenComparingLong(IndexedBackup::getId);

  private static final Logger LOG = LoggerFactory.getLogger(BackupRepository.class);

  private final ObjectStore store;
  private final ObjectStore objects;
  private final ObjectStore damageMarks;
  private final StoredRegister index;

  private BackupRepository(ObjectStore store) {
    this.store = store;
    this.objects = new PrefixedStore(store, OBJECT_PREFIX);
    this.damageMarks = new PrefixedStore(store, "damaged/");
    this.index = new StoredRegister(store, Warehouse.BACKUP_INDEX_PREFIX);
  }

  /** All requests share one client, which uses only the endpoints of one store. */
  public static BackupRepository open(
      StoreLocation location, Function<StoreLocation, ObjectStore> storeFactory) {
    return openVerified(storeFactory.apply(location), ObjectStore::verifyEndpoints);
  }

  /** Like {@link #open}, but also opens a location that is read-only or full. */
  public static BackupRepository openForReading(
      StoreLocation location, Function<StoreLocation, ObjectStore> storeFactory) {
    // Each revision of the index deletes its predecessor, so an outdated copy has another key.
    return openVerified(
        storeFactory.apply(location),
        store -> store.verifyEndpointsForReading(Warehouse.BACKUP_INDEX_PREFIX));
  }

  private static BackupRepository openVerified(ObjectStore store, Consumer<ObjectStore> verifier) {
    try {
      verifier.accept(store);
    } catch (RuntimeException e) {
      store.close();
      throw e;
    }
    return new BackupRepository(store);
  }

  /** Returns the store of the index and the attachments. */
  ObjectStore getStore() {
    return store;
  }

  /** Returns the copies of the warehouse's objects, under their own keys. */
  ObjectStore getObjects() {
    return objects;
  }

  /** Returns the empty objects that have the keys of damaged copies. */
  ObjectStore getDamageMarks() {
    return damageMarks;
  }

  /** Asks the next backup to replace {@code key}. A read-only location can still be verified. */
  void markDamaged(String key) {
    try {
      damageMarks.putIfAbsent(key, new byte[0]);
    } catch (LockstepException e) {
      LOG.warn("the next backup will not replace the damaged {}: {}", key, e.getMessage());
    }
  }

  BackupIndex readIndex() {
    return Messages.parse(BackupIndex.parser(), index.readLatest().value());
  }

  /** Returns at least one backup, oldest first, or throws {@code INVALID_REQUEST}. */
  List<IndexedBackup> requireBackups() {
    List<IndexedBackup> backups = readIndex().getBackupsList();
    if (backups.isEmpty()) {
      throw new LockstepException(
          ErrorCode.INVALID_REQUEST, store.getLocation() + " holds no backup");
    }
    return backups;
  }

  /** Runs {@code check}. A backup that is pruned meanwhile has no missing object. */
  void runUnlessPruned(long backupId, Runnable check) {
    try {
      check.run();
    } catch (ObjectNotFoundException e) {
      if (backupId >= readIndex().getMinId()) {
        throw e;
      }
    }
  }

  /** Applies {@code change}, which may run several times and must be idempotent. */
  @CanIgnoreReturnValue
  BackupIndex updateIndex(UnaryOperator<BackupIndex> change) {
    while (true) {
      StoredRegister.Revision current = index.readLatest();
      BackupIndex next = change.apply(Messages.parse(BackupIndex.parser(), current.value()));
      if (index.tryReplace(current.number(), next.toByteString())) {
        return next;
      }
    }
  }

  /** Returns the index, once it is bound to {@code warehouseId}. */
  BackupIndex bindWarehouse(String warehouseId) {
    BackupIndex bound = readIndex();
    if (bound.getWarehouseId().isEmpty()) {
      // Pruning deletes what it does not know. The second read rules out a concurrent first backup.
      if (ConditionalPutProbe.hasOtherObjects(store) && readIndex().equals(bound)) {
        throw new LockstepException(
            ErrorCode.INVALID_REQUEST,
            "%s holds objects that are no backup; choose an empty prefix"
                .formatted(store.getLocation()));
      }
      bound =
          updateIndex(
              current ->
                  current.getWarehouseId().isEmpty()
                      ? current.toBuilder().setWarehouseId(warehouseId).build()
                      : current);
    }
    if (!bound.getWarehouseId().equals(warehouseId)) {
      throw new LockstepException(
          ErrorCode.INVALID_REQUEST,
          "%s holds the backups of warehouse %s, but this is warehouse %s; choose an empty prefix, also after a restore"
              .formatted(store.getLocation(), bound.getWarehouseId(), warehouseId));
    }
    return bound;
  }

  /** Throws {@code INVALID_REQUEST} if a store with a higher count has used this location. */
  void checkMoveCount(BackupIndex bound, long moveCount) {
    if (moveCount < bound.getMoveCount()) {
      throw new LockstepException(
          ErrorCode.INVALID_REQUEST,
          "%s holds the backups of a warehouse that has moved from this store to another; choose an empty prefix"
              .formatted(store.getLocation()));
    }
  }

  void raiseMoveCount(BackupIndex bound, long moveCount) {
    if (moveCount > bound.getMoveCount()) {
      updateIndex(
          current ->
              current.toBuilder()
                  .setMoveCount(Math.max(moveCount, current.getMoveCount()))
                  .build());
    }
  }

  /** Returns the manifests of running, interrupted and pruned backups. */
  List<String> listUnlistedManifestKeys(BackupIndex listed) {
    Set<String> listedKeys =
        listed.getBackupsList().stream()
            .map(IndexedBackup::getManifestKey)
            .collect(Collectors.toSet());
    return store
        .streamObjects(ATTACHMENT_PREFIX)
        .map(ObjectSummary::key)
        .filter(key -> key.endsWith(MANIFEST_SUFFIX) && !listedKeys.contains(key))
        .toList();
  }

  Backup readBackup(IndexedBackup backup) {
    return readBackup(backup.getManifestKey());
  }

  Backup readBackup(String key) {
    return new Backup(
        Messages.parse(BackupManifest.parser(), PackTrailer.read(key, store.getObject(key))));
  }

  /** Returns the result of {@code read}, or empty if an object is missing or damaged. */
  static <T> Optional<T> findReadable(Supplier<T> read) {
    try {
      return Optional.of(read.get());
    } catch (LockstepException e) {
      if (e.getCode() != ErrorCode.DATA_CORRUPTED) {
        throw e;
      }
      LOG.warn("a backup is unreadable; run backup verify: {}", e.getMessage());
      return Optional.empty();
    }
  }

  static String formatAttachmentKey(long baseId, String name) {
    return ATTACHMENT_PREFIX + HexFormat.of().toHexDigits(baseId) + "/" + name;
  }

  @Override
  public void close() {
    store.close();
  }
}
