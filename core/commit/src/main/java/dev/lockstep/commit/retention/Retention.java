package dev.lockstep.commit.retention;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.lockstep.catalog.Catalog;
import dev.lockstep.catalog.Entry;
import dev.lockstep.catalog.Operation;
import dev.lockstep.catalog.TransactionResult;
import dev.lockstep.commit.HeadTracker;
import dev.lockstep.commit.intent.Intent;
import dev.lockstep.commit.intent.Intents;
import dev.lockstep.commit.runtime.ConcurrentRangeReader;
import dev.lockstep.commit.runtime.Scheduler;
import dev.lockstep.commit.warehouse.PackHistory;
import dev.lockstep.common.Backoff;
import dev.lockstep.common.ErrorCode;
import dev.lockstep.common.LockstepException;
import dev.lockstep.format.Feature;
import dev.lockstep.format.FeatureSet;
import dev.lockstep.format.branch.Branch;
import dev.lockstep.format.pack.NodeFetcher;
import dev.lockstep.format.pack.NodeReader;
import dev.lockstep.format.root.Head;
import dev.lockstep.format.root.RootPointer;
import dev.lockstep.format.root.Snapshot;
import dev.lockstep.format.root.VersionIndex;
import dev.lockstep.storage.ObjectStore;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.SortedMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The retention record in the catalog. Pins, tags and rotations all compare-and-swap this one
 * record, so a pin either precedes the expiry of its version or fails. Blocking and thread-safe.
 */
public final class Retention {
  public static final String PATH = "/retention";

  private static final Logger LOG = LoggerFactory.getLogger(Retention.class);
  private static final int MAX_SWAP_ATTEMPTS = 32;
  private static final Backoff BACKOFF = new Backoff(Duration.ofMillis(1), Duration.ofMillis(200));
  private static final Duration READ_PIN_TIMEOUT = Duration.ofSeconds(1);

  /** The part of a generation's duration that a restart of the rotating node can lose. */
  private static final Duration MAX_UNRECORDED_DURATION =
      RetentionPolicy.DEFAULT.getRotationInterval();

  /** {@code record} was current at some time after {@code nanos} and {@code connectionId}. */
  private record Confirmed(RetentionRecord record, long nanos, long connectionId) {}

  /** The generation {@code rotationCount} was already open at {@code nanos}. */
  private record Observation(long rotationCount, long nanos) {}

  private final Catalog catalog;
  private final ObjectStore store;
  private final HeadTracker heads;
  private final ClosedTimes closedTimes;
  private final RetentionPolicy initialPolicy;
  private final Scheduler scheduler;
  private volatile @Nullable Confirmed confirmed;
  private volatile @Nullable Observation observation;
  private volatile VersionSet backedUpRetained = VersionSet.from(0);

  /** The catalog connection whose settings were last found to be no older than the store's. */
  private volatile OptionalLong checkedConnectionId = OptionalLong.empty();

  /** Likewise for the pins, which only a rotation relies on. */
  private volatile OptionalLong pinsCheckedConnectionId = OptionalLong.empty();

  /** A record whose open generation has no pin that the store lacks. */
  private volatile @Nullable RetentionRecord backedUpPins;

  private Retention(
      Catalog catalog,
      ObjectStore store,
      HeadTracker heads,
      RetentionPolicy initialPolicy,
      Scheduler scheduler) {
    this.catalog = catalog;
    this.store = store;
    this.heads = heads;
    this.closedTimes = new ClosedTimes(catalog, store, heads);
    this.initialPolicy = initialPolicy;
    this.scheduler = scheduler;
  }

  /**
   * Opens or creates the record.
   *
   * @param nodePolicy the node's setting, which is the period of a new warehouse and can only
   *     lengthen that of an existing one
   */
  public static Retention open(
      Catalog catalog,
      ObjectStore store,
      HeadTracker heads,
      @Nullable RetentionPolicy nodePolicy,
      Scheduler scheduler) {
    Retention retention =
        new Retention(
            catalog,
            store,
            heads,
            requireNonNullElse(nodePolicy, RetentionPolicy.DEFAULT),
            scheduler);
    RetentionPolicy policy =
        retention.updateSettings(record -> record.lengthenPeriod(nodePolicy)).policy();
    if (policy == null) {
      LOG.warn(
          "the warehouse has no retention period, so no version expires; run `lockstep retention set`");
    } else if (nodePolicy != null && !nodePolicy.equals(policy)) {
      LOG.warn(
          "retention={} is ignored, because the warehouse has period={}; only `lockstep retention set` shortens it",
          nodePolicy.period(),
          policy.period());
    }
    retention.closedTimes.adoptStoredTimes();
    return retention;
  }

  ClosedTimes getClosedTimes() {
    return closedTimes;
  }

  /** Returns whether {@code version} was retained when this node last read the record. */
  boolean wasRetained(long version) {
    return requireNonNull(confirmed).record.retained().contains(version);
  }

  /** Returns the version of {@code tag} when this node last read the record. Does no I/O. */
  Optional<StaleVersion> findCachedTag(String tag) {
    Confirmed cached = requireNonNull(confirmed);
    RetentionSettings settings = cached.record.settings();
    return Optional.ofNullable(settings.tags().get(tag))
        .filter(_ -> settings.isBackedUp())
        .map(version -> new StaleVersion(version, scheduler.getElapsedSince(cached.nanos)));
  }

  /** Returns the policy that this node read last, or the default if the warehouse has none. */
  public RetentionPolicy getPolicy() {
    return getPolicy(requireNonNull(confirmed).record);
  }

  /** Reads the policy from one catalog replica, for a caller that pins nothing. */
  public static RetentionPolicy readPolicyStale(Catalog catalog) {
    return catalog
        .readStale(PATH)
        .map(entry -> getPolicy(RetentionRecord.fromBytes(entry.value())))
        .orElse(RetentionPolicy.DEFAULT);
  }

  private static RetentionPolicy getPolicy(RetentionRecord record) {
    RetentionPolicy policy = record.settings().policy();
    return policy == null ? RetentionPolicy.DEFAULT : policy;
  }

  /** Returns false if no catalog restore has discarded {@code version}. Does no I/O. */
  boolean mayBeDiscarded(long version) {
    return version < requireNonNull(confirmed).record.restoredVersion();
  }

  /** Like {@link #getPolicy()}, from one catalog replica. */
  RetentionPolicy readPolicyStale() {
    return catalog
        .readStale(PATH)
        .map(entry -> getPolicy(RetentionRecord.fromBytes(entry.value())))
        .orElse(getPolicy());
  }

  /** Returns the warehouse's period. Without one, no version expires. */
  public Optional<Duration> readPeriod() {
    return Optional.ofNullable(readSettings().policy()).map(RetentionPolicy::period);
  }

  /** Sets the warehouse's period. This is the only way to shorten it. */
  public void setPolicy(RetentionPolicy policy) {
    changeSettingsOnce(read().settings(), record -> record.withPolicy(policy));
  }

  /** Reads the retained versions linearizably. A version outside the result never returns. */
  public VersionSet readRetainedVersions() {
    return read().retained();
  }

  /** Reads the retained versions, oldest first. */
  public List<RetainedRange> listRetainedRanges() {
    RetentionRecord record = read();
    return RetainedRange.listRanges(
        record.retained(), Set.copyOf(record.settings().tags().values()));
  }

  /** Returns the retained versions in {@code entry}, the catalog entry at {@link #PATH}. */
  public static VersionSet parseRetainedVersions(Entry entry) {
    return RetentionRecord.fromBytes(entry.value()).retained();
  }

  /**
   * Keeps {@code versions} readable for the retention period, or throws {@code VERSION_EXPIRED}.
   */
  void pin(VersionSet versions) {
    var _ = addPin(versions);
  }

  /**
   * Like {@link #pin}, and stores a new pin at once. A cached read must not need the store, so it
   * waits only for {@link #READ_PIN_TIMEOUT}.
   */
  void pinForRead(VersionSet versions) {
    Optional<RetentionRecord> extended = addPin(versions);
    if (extended.isPresent()) {
      scheduler.waitFor(
          CompletableFuture.runAsync(() -> tryStorePin(extended.get(), versions), scheduler),
          READ_PIN_TIMEOUT);
    }
  }

  /** Returns the new record if the open generation lacked {@code versions}. */
  private Optional<RetentionRecord> addPin(VersionSet versions) {
    if (isConfirmed(record -> record.isPinned(versions) && record.uses().isRecorded(versions))) {
      return Optional.empty();
    }
    AtomicBoolean isNew = new AtomicBoolean();
    RetentionRecord pinned =
        update(
            record -> {
              if (!record.isPinned(versions)) {
                isNew.set(true);
              }
              return record.pin(versions).recordUse(versions);
            });
    return isNew.get() ? Optional.of(pinned) : Optional.empty();
  }

  /**
   * Like {@link #pin}, but does not count as a use. Pins nothing and returns false unless {@code
   * version} has a tag or one of the {@link RecentUses}.
   */
  boolean pinIfRecentlyUsed(long version) {
    VersionSet versions = VersionSet.of(version);
    return isConfirmed(record -> record.isPinned(versions))
        || update(
                record -> {
                  record.checkRetained(versions);
                  return record.isRecentlyUsedOrTagged(version) ? record.pin(versions) : record;
                })
            .isPinned(versions);
  }

  /**
   * Like {@link #pin}, and stores the pin at once if the store accepts it. Otherwise {@link
   * #rotateIfDue} stores it, like that of a lease.
   */
  void pinDurably(VersionSet versions) {
    tryStorePin(update(current -> current.pin(versions)), versions);
  }

  private void tryStorePin(RetentionRecord record, VersionSet versions) {
    try {
      PinBackups.writeBackups(store, record.rotationCount(), versions);
    } catch (LockstepException e) {
      LOG.warn("the pin of versions={} is not stored yet: {}", versions.ranges(), e.getMessage());
    }
  }

  private boolean isConfirmed(Predicate<RetentionRecord> condition) {
    Confirmed cached = confirmed;
    return cached != null
        && !scheduler.hasElapsed(cached.nanos, getPolicy(cached.record).getMaxConfirmationAge())
        && condition.test(cached.record);
  }

  public SortedMap<String, Long> listTags() {
    return readSettings().tags();
  }

  /** Names {@code version}, which must exist, and keeps it until the tag is deleted. */
  public void createTag(String name, long version) {
    heads.readAtLeast(version);
    // A refusal reveals an existing tag, which must have a backup by then.
    changeSettingsOnce(readSettings(), record -> record.addTag(name, version));
  }

  /** Deletes a tag, or throws {@code VERSION_NOT_FOUND}. */
  public void deleteTag(String name) {
    RetentionSettings settings = readSettings();
    settings.getTaggedVersion(name);
    changeSettingsOnce(settings, record -> record.removeTag(name));
  }

  /**
   * Rotates the record if its open generation has lasted for the rotation interval, counting what
   * earlier processes have recorded. Any node may call it.
   */
  public void rotateIfDue() {
    RetentionRecord current = update(adoptStoredState());
    // Otherwise a restore could bring back a deleted tag whose version has expired.
    backUpSettings(current.settings());
    backUpPins(current);
    Observation seen = observation;
    if (seen != null && seen.rotationCount == current.rotationCount()) {
      Duration openDuration = scheduler.getElapsedSince(seen.nanos);
      if (openDuration.compareTo(current.getMinOpenDuration(getPolicy(current))) >= 0) {
        current =
            update(adoptStoredState().andThen(record -> rotateRecord(record, seen.rotationCount)));
      } else if (openDuration.minus(current.getOpenDuration()).compareTo(MAX_UNRECORDED_DURATION)
          >= 0) {
        current = update(record -> record.recordOpenDuration(seen.rotationCount, openDuration));
      }
    }
    if (seen == null || seen.rotationCount != current.rotationCount()) {
      observation =
          new Observation(
              current.rotationCount(), scheduler.getNanos() - current.getOpenDuration().toNanos());
    }
    backUpRetained(current.retained());
    if (seen != null && seen.rotationCount != current.rotationCount()) {
      SettingsBackups.ensureSecondCopy(store, current.settings());
      PinBackups.deleteObsoleteBackups(store, () -> update(adoptStoredState()));
    }
  }

  private RetentionRecord rotateRecord(RetentionRecord record, long dueRotationCount) {
    RetentionPolicy policy = record.settings().policy();
    if (record.rotationCount() != dueRotationCount
        || policy == null
        || !record.settings().isBackedUp()) {
      return record;
    }
    RootPointer latest = heads.readFromCatalog();
    // A branch that is created after this read has a later base than `latest`.
    List<Long> baseVersions = listBranchBases(latest);
    RetentionRecord rotated =
        record.rotate(
            policy,
            Intents.listIntents(catalog).stream()
                .mapToLong(Intent::baseVersion)
                .reduce(latest.version(), Math::min),
            baseVersions);
    backedUpPins = rotated;
    return rotated;
  }

  private List<Long> listBranchBases(RootPointer pointer) {
    return FeatureSet.of(Feature.BRANCHES).minus(pointer.requiredFeatures()).isEmpty()
        ? Branch.listBaseVersions(Snapshot.open(createStoreReader(), pointer))
        : List.of();
  }

  private NodeReader createStoreReader() {
    return new NodeFetcher(new ConcurrentRangeReader(store::getRange, scheduler));
  }

  /** Throws {@code DATA_CORRUPTED} if a catalog restore would not find the current settings. */
  public void verifyBackup() {
    RetentionSettings settings = readSettings();
    // The initial settings have no backup, and cleanup deletes that of replaced settings.
    if (settings.changeCount() > 0
        && !SettingsBackups.isIntact(store, settings)
        && read().settings().changeCount() == settings.changeCount()) {
      throw new LockstepException(
          ErrorCode.DATA_CORRUPTED,
          "object %s, the backup of the tags and the period, is missing or damaged; create a tag to replace it"
              .formatted(SettingsBackups.getKey(settings)));
    }
  }

  /**
   * Throws {@code DATA_CORRUPTED} if the backup of the retained versions is damaged, which keeps
   * nodes from starting after a catalog restore. Replaces a missing one.
   */
  public void verifyRetainedBackup() {
    if (RetainedBackups.readLatest(store).isEmpty()) {
      backedUpRetained = VersionSet.from(0);
      backUpRetained(read().retained());
    }
  }

  /** Returns settings that a catalog restore would not undo. */
  @CanIgnoreReturnValue
  RetentionSettings readSettings() {
    return updateSettings(UnaryOperator.identity());
  }

  /** Repeating a change after an unknown outcome could undo another request's later change. */
  private void changeSettingsOnce(
      RetentionSettings earlier, UnaryOperator<RetentionRecord> change) {
    long changeId = scheduler.getRandom().nextLong();
    // A rejected swap applied nothing, however many other changes have won since.
    AtomicBoolean mayBeApplied = new AtomicBoolean();
    UnaryOperator<RetentionRecord> guardedChange =
        record -> {
          if (mayBeApplied.get() && record.settings().hasChange(changeId, earlier)) {
            return record;
          }
          RetentionRecord next = change.apply(record);
          return next.equals(record)
              ? record
              : next.withSettings(next.settings().addChangeId(changeId));
        };
    backUpSettings(
        update(adoptStoredSettings().andThen(guardedChange), () -> mayBeApplied.set(true))
            .settings());
  }

  @CanIgnoreReturnValue
  private RetentionSettings updateSettings(UnaryOperator<RetentionRecord> change) {
    RetentionSettings settings = update(adoptStoredSettings().andThen(change)).settings();
    backUpSettings(settings);
    return settings;
  }

  /**
   * Returns the change that gives a record the store's settings if those are newer. Between two
   * connections, the catalog may have restarted from old disks. If a concurrent change explains the
   * difference instead, the swap fails.
   */
  private UnaryOperator<RetentionRecord> adoptStoredSettings() {
    OptionalLong connectionId = OptionalLong.of(catalog.getConnectionId());
    return record -> {
      if (checkedConnectionId.equals(OptionalLong.of(catalog.getConnectionId()))) {
        return record;
      }
      Optional<RetentionSettings> stored = SettingsBackups.findNewer(store, record.settings());
      if (stored.isEmpty()) {
        checkedConnectionId = connectionId;
        return record;
      }
      return record.adoptSettings(stored.get(), createInitialRecord().retained());
    };
  }

  /** Like {@link #adoptStoredSettings}, and also pins again what the record has lost. */
  private Function<RetentionRecord, RetentionRecord> adoptStoredState() {
    OptionalLong connectionId = OptionalLong.of(catalog.getConnectionId());
    return adoptStoredSettings()
        .andThen(
            record -> {
              if (pinsCheckedConnectionId.equals(OptionalLong.of(catalog.getConnectionId()))) {
                return record;
              }
              VersionSet lostPins = PinBackups.findLostPins(store, record);
              if (record.isPinned(lostPins)) {
                pinsCheckedConnectionId = connectionId;
              }
              return record.pin(lostPins);
            });
  }

  /** Stores the pins of leases and base versions, and those that the store has refused. */
  private void backUpPins(RetentionRecord record) {
    // An only generation holds every retained version.
    if (record.generations().size() > 1) {
      RetentionRecord earlier = backedUpPins;
      VersionSet versions = record.generations().getLast().versions();
      if (earlier != null && earlier.rotationCount() == record.rotationCount()) {
        versions = versions.subtract(earlier.generations().getLast().versions());
      }
      PinBackups.writeBackups(store, record.rotationCount(), versions);
    }
    backedUpPins = record;
  }

  /** Any node completes the backup, because the node that made the change may have failed. */
  private void backUpSettings(RetentionSettings settings) {
    if (!settings.isBackedUp()) {
      checkNotSuperseded();
      SettingsBackups.write(store, settings);
      update(record -> record.markBackedUp(settings));
    }
  }

  /** The backup follows the rotation, because until then a pin can still keep any version. */
  private void backUpRetained(VersionSet retained) {
    if (!backedUpRetained.equals(retained)) {
      if (!RetainedBackups.hasBackup(store, retained)) {
        checkNotSuperseded();
        RetainedBackups.writeBackup(store, retained);
      }
      backedUpRetained = retained;
    }
  }

  /** The restored catalog would give its next backup the same name. */
  private void checkNotSuperseded() {
    if (PackHistory.isSuperseded(store, heads.readFromCatalog())) {
      throw new LockstepException(
          ErrorCode.DATA_CORRUPTED,
          "`lockstep catalog restore` has replaced this node's catalog; stop this cluster");
    }
  }

  /** Returns the record of a new warehouse, or of one whose catalog was restored. */
  private RetentionRecord createInitialRecord() {
    RetentionSettings settings = SettingsBackups.readLatest(store);
    RootPointer pointer = heads.readFromCatalog();
    if (pointer.version() == 0) {
      return RetentionRecord.createPinned(
          VersionSet.from(0),
          0,
          settings.policy() == null ? settings.withPolicy(initialPolicy) : settings,
          0);
    }
    NodeReader reader = createStoreReader();
    VersionIndex index = new VersionIndex(reader, Head.read(reader, pointer));
    List<VersionSet> needed = new ArrayList<>();
    needed.add(RetainedBackups.readLatest(store).orElse(VersionSet.from(0)));
    // An old copy of the catalog can have retained more than the backup.
    needed.add(VersionSet.from(pointer.version()));
    settings.tags().values().forEach(version -> needed.add(VersionSet.of(version)));
    listBranchBases(pointer).forEach(version -> needed.add(VersionSet.of(version)));
    return RetentionRecord.createPinned(
        VersionSet.fromIndex(index).intersect(VersionSet.union(needed)),
        0,
        settings,
        pointer.version());
  }

  RetentionRecord read() {
    return update(UnaryOperator.identity());
  }

  /** Applies {@code change}, which must be idempotent because an unknown outcome is retried. */
  private RetentionRecord update(Function<RetentionRecord, RetentionRecord> change) {
    return update(change, () -> {});
  }

  private RetentionRecord update(
      Function<RetentionRecord, RetentionRecord> change, Runnable onUnknownOutcome) {
    for (int attempt = 0; attempt < MAX_SWAP_ATTEMPTS; attempt++) {
      long startNanos = scheduler.getNanos();
      long connectionId = catalog.getConnectionId();
      Confirmed earlier = confirmed;
      Entry entry = catalog.read(PATH).orElse(null);
      RetentionRecord current =
          entry == null ? createInitialRecord() : RetentionRecord.fromBytes(entry.value());
      RetentionRecord next = applyChange(change, regainPins(current, earlier));
      if ((entry != null && next.equals(current)) || swap(entry, next, onUnknownOutcome)) {
        confirmed = new Confirmed(next, startNanos, connectionId);
        return next;
      }
      scheduler.sleep(BACKOFF.getDelay(attempt, scheduler.getRandom()));
    }
    throw new LockstepException(
        ErrorCode.UNAVAILABLE,
        "the retention record could not be updated in %d attempts".formatted(MAX_SWAP_ATTEMPTS));
  }

  /** A catalog that has restarted from old disks can lack pins that this node has seen. */
  private RetentionRecord regainPins(RetentionRecord record, @Nullable Confirmed earlier) {
    return earlier == null || earlier.connectionId == catalog.getConnectionId()
        ? record
        : record.regainPins(earlier.record);
  }

  /** Returns whether the record was last read on an earlier catalog connection. Does no I/O. */
  boolean hasReconnected() {
    return requireNonNull(confirmed).connectionId != catalog.getConnectionId();
  }

  /** A restore must not undo an expiry that a client has learned of. */
  private RetentionRecord applyChange(
      Function<RetentionRecord, RetentionRecord> change, RetentionRecord record) {
    try {
      return change.apply(record);
    } catch (LockstepException e) {
      if (e.getCode() == ErrorCode.VERSION_EXPIRED) {
        backUpRetained(record.retained());
      }
      throw e;
    }
  }

  private boolean swap(@Nullable Entry expected, RetentionRecord next, Runnable onUnknownOutcome) {
    Operation write =
        expected == null
            ? new Operation.Create(PATH, next.toBytes())
            : new Operation.Update(PATH, expected.revision(), next.toBytes());
    TransactionResult result = catalog.transact(write);
    if (result instanceof TransactionResult.Unknown) {
      onUnknownOutcome.run();
    }
    return result instanceof TransactionResult.Applied;
  }
}
