package dev.lockstep.commit.warehouse;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.collect.ImmutableList;
import com.google.common.hash.Hashing;
import dev.lockstep.catalog.Catalog;
import dev.lockstep.catalog.Entry;
import dev.lockstep.catalog.Operation;
import dev.lockstep.catalog.TransactionResult;
import dev.lockstep.commit.election.Lease;
import dev.lockstep.commit.proto.CommitProtos.WarehouseRecord;
import dev.lockstep.commit.runtime.Scheduler;
import dev.lockstep.common.ErrorCode;
import dev.lockstep.common.LockstepException;
import dev.lockstep.format.FormatVersion;
import dev.lockstep.format.Messages;
import dev.lockstep.format.data.StagingPrefix;
import dev.lockstep.format.edit.HeadEditor;
import dev.lockstep.format.edit.SealedPack;
import dev.lockstep.format.pack.PackId;
import dev.lockstep.format.root.RootPointer;
import dev.lockstep.storage.ObjectAlreadyExistsException;
import dev.lockstep.storage.ObjectNotFoundException;
import dev.lockstep.storage.ObjectStore;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * Binds one catalog to one storage prefix, by a random id that both hold. Otherwise the cleanup of
 * one catalog would delete the objects of another.
 */
public final class Warehouse {
  /** The object that holds the warehouse id. Cleanup never deletes it. */
  public static final String MARKER_KEY = "warehouse-id";

  /** Marks a location as holding backups, on which no node may start. */
  public static final String BACKUP_INDEX_PREFIX = "backup-index/";

  public static final String ACCESS_POINTER_PATH = "/access";
  public static final String CONFIRMED_TIME_PATH = "/confirmed-time";

  static final String PATH = "/warehouse";

  private static final String MOVE_PREFIX = "moves/";
  private static final int MAX_STEP_COUNT = 10;
  private static final Pattern ID_PATTERN = Pattern.compile("[0-9a-f-]{36}");

  /** The precision of {@link ObjectStore#estimateServerTime}. */
  private static final Duration STORE_CLOCK_TOLERANCE = Duration.ofSeconds(1);

  private Warehouse() {}

  /**
   * Checks that {@code catalog} and {@code store} belong together, or binds them if both are new.
   * Any number of nodes may call it at once, and each step can be repeated after a crash.
   *
   * @throws LockstepException with {@code INVALID_REQUEST} if either belongs to another warehouse
   */
  public static void openWarehouse(Catalog catalog, ObjectStore store, Scheduler scheduler) {
    for (int stepCount = 0; stepCount < MAX_STEP_COUNT; stepCount++) {
      Optional<Entry> entry = catalog.read(PATH);
      if (entry.isEmpty()) {
        proposeId(catalog, store, scheduler);
        continue;
      }
      WarehouseRecord record = Messages.parse(WarehouseRecord.parser(), entry.get().value());
      if (!record.getLocation().isEmpty()) {
        checkBinding(record, store);
        return;
      }
      bindStore(catalog, store, entry.get(), record);
    }
    throw new LockstepException(
        ErrorCode.UNAVAILABLE, "the catalog does not confirm the creation of the warehouse");
  }

  /**
   * Returns what tells this catalog from every other, including one that was restored from a copy
   * of its store. Empty until the warehouse has been opened. Only {@link #createIdRenewal} changes
   * it afterwards.
   */
  public static Optional<String> findCatalogId(Catalog catalog) {
    return catalog
        .read(PATH)
        .map(entry -> Messages.parse(WarehouseRecord.parser(), entry.value()))
        .filter(record -> !record.getLocation().isEmpty())
        .map(
            record ->
                "%s/%d/%s"
                    .formatted(record.getId(), record.getCreatedAtMillis(), record.getLocation()))
        .map(identity -> Hashing.sha256().hashString(identity, UTF_8).toString());
  }

  /** Returns the operations that give {@code catalog} another id, and fence its sequencer. */
  public static List<Operation> createIdRenewal(Catalog catalog) {
    Entry entry = catalog.read(PATH).orElseThrow();
    return createIdRenewal(catalog, entry, Messages.parse(WarehouseRecord.parser(), entry.value()));
  }

  private static List<Operation> createIdRenewal(
      Catalog catalog, Entry entry, WarehouseRecord record) {
    WarehouseRecord renewed =
        record.toBuilder().setCreatedAtMillis(record.getCreatedAtMillis() + 1).build();
    return List.of(
        new Operation.Update(PATH, entry.revision(), renewed.toByteString()),
        Lease.readLatest(catalog).createRevocation());
  }

  /** Returns whether {@code catalog} holds a warehouse that no earlier format's node can open. */
  public static boolean hasCurrentFormat(Catalog catalog) {
    return findCatalogId(catalog).isPresent() && RootEntry.hasCurrentFormat(catalog);
  }

  /**
   * Renews the catalog's id once before its conversion. A node of an earlier format checks only
   * that id after its start, so one that is paused or cut off now would otherwise never exit.
   */
  public static void fenceEarlierFormats(Catalog catalog) {
    if (findCatalogId(catalog).isEmpty()) {
      return;
    }
    Entry entry = catalog.read(PATH).orElseThrow();
    WarehouseRecord record = Messages.parse(WarehouseRecord.parser(), entry.value());
    if (record.getFencedFormatVersion() == FormatVersion.CURRENT
        || RootEntry.hasCurrentFormat(catalog)) {
      return;
    }
    WarehouseRecord fenced =
        record.toBuilder().setFencedFormatVersion(FormatVersion.CURRENT).build();
    TransactionResult result = catalog.transact(createIdRenewal(catalog, entry, fenced));
    if (!(result instanceof TransactionResult.Applied)) {
      throw new LockstepException(
          ErrorCode.UNAVAILABLE,
          "the catalog answered %s to the renewal of its id".formatted(result));
    }
  }

  /** Stores a new object that counts a change of the store's endpoints, and returns its key. */
  public static String recordMove(ObjectStore store) {
    String key = MOVE_PREFIX + UUID.randomUUID();
    store.putIfAbsent(key, new byte[0]);
    return key;
  }

  /** The store that a warehouse has left has a lower count than its current one. */
  public static long countMoves(ObjectStore store) {
    return store.streamObjects(MOVE_PREFIX).filter(object -> !object.isDirectoryMarker()).count();
  }

  public static String readId(Catalog catalog) {
    return Messages.parse(WarehouseRecord.parser(), catalog.read(PATH).orElseThrow().value())
        .getId();
  }

  /** Throws {@code DATA_CORRUPTED} unless the marker holds the id in {@code catalog}. */
  public static void verifyMarker(Catalog catalog, ObjectStore store) {
    String id = readId(catalog);
    if (!readMarker(store).equals(Optional.of(id))) {
      throw new LockstepException(
          ErrorCode.DATA_CORRUPTED,
          "object %s is missing or damaged, so no node can start; write it again with the content %s and no line break"
              .formatted(MARKER_KEY, id));
    }
  }

  /** Returns false for a copy that was made before the last commit or sequencer. */
  public static boolean hasPublishedPack(Catalog catalog, ObjectStore store) {
    PackId pack = RootEntry.readLatest(catalog).pointer().head().pack();
    return store.findSize(pack.getObjectKey()).isPresent();
  }

  /**
   * Throws {@code INVALID_REQUEST} unless {@code store} holds this warehouse, its last pack and no
   * other history.
   */
  public static void checkCurrentStore(Catalog catalog, ObjectStore store) {
    Entry entry =
        catalog.read(PATH).orElseThrow(() -> createRefusal("the catalog holds no warehouse"));
    checkBinding(Messages.parse(WarehouseRecord.parser(), entry.value()), store);
    if (!hasPublishedPack(catalog, store)) {
      throw createRefusal(
          "%s lacks the last published pack; repeat the copy while the nodes are stopped"
              .formatted(store.getLocation()));
    }
    PackId published = RootEntry.readLatest(catalog).pointer().head().pack();
    for (RestoreMarker marker : RestoreMarker.listMarkers(store)) {
      if (marker.restoredEpoch() > published.epoch()) {
        throw CatalogRestore.createForeignRestoreRefusal(store, marker.getObjectKey());
      }
    }
    // The restores of earlier releases left no marker. A catalog that has restarted from old disks
    // also lacks later epochs, but those continue its root.
    StoredPacks packs = new StoredPacks(store);
    PackId newest = packs.listCandidates().getFirst();
    long leaseEpoch = Lease.readLatest(catalog).epoch();
    if (CatalogRestore.isRestoredEpoch(newest.epoch(), leaseEpoch)
        || (newest.epoch() > leaseEpoch && !packs.isDescendant(newest, published))) {
      throw CatalogRestore.createForeignRestoreRefusal(store, newest.getObjectKey());
    }
    CatalogRestore.checkSingleHistory(store, packs);
  }

  /** Returns the well-formed id of the warehouse in {@code store}, also during its restore. */
  static Optional<String> findStoreId(ObjectStore store) {
    return readMarker(store)
        .or(() -> WarehouseFork.findFork(store).map(WarehouseFork::getWarehouseId))
        .filter(ID_PATTERN.asMatchPredicate());
  }

  static Optional<String> readMarker(ObjectStore store) {
    try {
      return Optional.of(new String(store.getObject(MARKER_KEY), UTF_8));
    } catch (ObjectNotFoundException _) {
      return Optional.empty();
    }
  }

  /** Returns the transaction that makes a catalog usable, with {@code binding} as its guard. */
  static List<Operation> createInitialEntries(
      Operation binding, RootPointer root, ObjectStore store) {
    return ImmutableList.<Operation>builder()
        .add(
            binding,
            new Operation.Create(
                RootEntry.PATH, RootEntry.encodeEntry(root, null, store.getWritePositions())))
        .addAll(Lease.createInitialEntries(root.head().pack().epoch()))
        .build();
  }

  private static void proposeId(Catalog catalog, ObjectStore store, Scheduler scheduler) {
    if (!store.listObjects(BACKUP_INDEX_PREFIX, null).objects().isEmpty()) {
      throw createRefusal(
          "%s holds backups; run `lockstep backup restore` into an empty prefix"
              .formatted(store.getLocation()));
    }
    boolean isUsed =
        Stream.of(MARKER_KEY, PackId.ROOT, StagingPrefix.ROOT)
            .anyMatch(prefix -> !store.listObjects(prefix, null).objects().isEmpty());
    if (!isUsed) {
      UUID id = new UUID(scheduler.getRandom().nextLong(), scheduler.getRandom().nextLong());
      WarehouseRecord record =
          WarehouseRecord.newBuilder()
              .setId(id.toString())
              .setCreatedAtMillis(chooseEarlierTime(store, scheduler).toEpochMilli())
              .build();
      catalog.transact(new Operation.Create(PATH, record.toByteString()));
    } else if (catalog.read(PATH).isEmpty()) {
      // The second read rules out that another node of this catalog wrote the objects.
      throw createRefusal(
          "the catalog is empty, but %s already holds data; choose an empty prefix, or run"
                  .formatted(store.getLocation())
              + " `lockstep catalog restore` if the catalog of that warehouse was lost");
    }
  }

  /**
   * Returns the earlier of the local time and the store's, for decisions that a time in the future
   * would harm: version times never decrease, and pruning deletes.
   */
  public static Instant chooseEarlierTime(ObjectStore store, Scheduler scheduler) {
    Instant ownTime = scheduler.getWallTime();
    return store
        .estimateServerTime()
        .filter(storeTime -> storeTime.plus(STORE_CLOCK_TOLERANCE).isBefore(ownTime))
        .orElse(ownTime);
  }

  private static void bindStore(
      Catalog catalog, ObjectStore store, Entry entry, WarehouseRecord record) {
    try {
      store.putIfAbsent(MARKER_KEY, record.getId().getBytes(UTF_8));
    } catch (ObjectAlreadyExistsException _) {
      throw createRefusal(
          "%s belongs to another catalog; choose an empty prefix".formatted(store.getLocation()));
    }
    // Every node derives the same bytes from the record, so their PUTs do not collide.
    SealedPack pack =
        HeadEditor.createWarehouse(0, Instant.ofEpochMilli(record.getCreatedAtMillis()));
    pack.encodeObjects().forEach(store::putIfAbsent);
    WarehouseRecord bound = record.toBuilder().setLocation(store.getLocation().toString()).build();
    catalog.transact(
        createInitialEntries(
            new Operation.Update(PATH, entry.revision(), bound.toByteString()),
            pack.getPointer(),
            store));
  }

  private static void checkBinding(WarehouseRecord record, ObjectStore store) {
    if (!record.getLocation().equals(store.getLocation().toString())) {
      throw createRefusal(
          "the catalog belongs to %s, not to %s; correct the store location"
              .formatted(record.getLocation(), store.getLocation()));
    }
    Optional<String> markerId = readMarker(store);
    if (!markerId.equals(Optional.of(record.getId()))) {
      throw createRefusal(
          "the catalog belongs to warehouse %s, but %s holds %s; correct the store endpoint"
              .formatted(record.getId(), store.getLocation(), markerId.orElse("no warehouse")));
    }
  }

  static LockstepException createRefusal(String message) {
    return new LockstepException(ErrorCode.INVALID_REQUEST, message);
  }
}
