package dev.lockstep.commit.retention;

import com.google.common.collect.Lists;
import dev.lockstep.commit.CommitService;
import dev.lockstep.commit.HeadTracker;
import dev.lockstep.commit.request.CandidateLoader;
import dev.lockstep.commit.runtime.Deadline;
import dev.lockstep.commit.runtime.Scheduler;
import dev.lockstep.common.ErrorCode;
import dev.lockstep.common.LockstepException;
import dev.lockstep.format.change.ReadDigest;
import dev.lockstep.format.change.RecordedChange;
import dev.lockstep.format.pack.NodeReader;
import dev.lockstep.format.root.Dataset;
import dev.lockstep.format.root.Head;
import dev.lockstep.format.root.RootPointer;
import dev.lockstep.format.root.Snapshot;
import dev.lockstep.format.root.VersionIndex;
import dev.lockstep.format.table.Table;
import dev.lockstep.format.table.TableChange;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Function;
import java.util.function.Predicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Opens the snapshot that a selector names, and keeps it readable. A short read of a recent version
 * writes nothing to the catalog; older versions and long reads are pinned. Blocking and
 * thread-safe.
 */
public final class SnapshotResolver implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(SnapshotResolver.class);
  private static final Duration POLICY_POLL_INTERVAL = Duration.ofSeconds(3);

  private final Retention retention;
  private final HeadTracker heads;
  private final TimestampResolver timestamps;
  private final CandidateLoader candidateLoader;
  private final NodeReader reader;
  private final Scheduler scheduler;
  private final Set<VersionLease> leases = ConcurrentHashMap.newKeySet();
  private final AtomicBoolean isBackingUp = new AtomicBoolean();
  private final CompletableFuture<Boolean> closed = new CompletableFuture<>();

  private SnapshotResolver(
      Retention retention, CommitService commits, NodeReader reader, Scheduler scheduler) {
    this.retention = retention;
    this.heads = commits.getHeadTracker();
    this.timestamps = new TimestampResolver(commits, retention.getClosedTimes(), reader, scheduler);
    this.candidateLoader = commits.getCandidateLoader();
    this.reader = reader;
    this.scheduler = scheduler;
  }

  /** Creates a resolver and starts the task that renews its leases. */
  public static SnapshotResolver start(
      Retention retention, CommitService commits, NodeReader reader, Scheduler scheduler) {
    SnapshotResolver resolver = new SnapshotResolver(retention, commits, reader, scheduler);
    scheduler.execute(resolver::runRenewals);
    return resolver;
  }

  /** Opens a snapshot, or throws {@code VERSION_NOT_FOUND} or {@code VERSION_EXPIRED}. */
  public SnapshotLease openSnapshot(VersionSelector selector) {
    return switch (selector) {
      case VersionSelector.Latest _ -> openConfirmed(heads.readLatest());
      case VersionSelector.AtLeast(long version) -> openConfirmed(getRecentPointer(version));
      default -> openVersion(findVersion(selector));
    };
  }

  /**
   * Opens a snapshot without the catalog and the witnesses, and so without a pin. Empty unless this
   * node has confirmed within {@code maxStaleness} what {@code selector} depends on.
   */
  public Optional<SnapshotLease> openStale(VersionSelector selector, Duration maxStaleness) {
    HeadTracker.CachedHead head = heads.findCachedHead().orElse(null);
    if (head == null) {
      return Optional.empty();
    }
    return findStaleVersion(selector, head)
        .filter(stale -> stale.age().compareTo(maxStaleness) <= 0)
        .filter(stale -> stale.version() <= head.pointer().version())
        .filter(stale -> retention.wasRetained(stale.version()))
        .map(
            stale ->
                new SnapshotLease(
                    openAt(head.pointer(), stale.version()),
                    holdVersions(VersionSet.of(stale.version()), stale.age()),
                    stale.age()));
  }

  private Optional<StaleVersion> findStaleVersion(
      VersionSelector selector, HeadTracker.CachedHead head) {
    Duration age = scheduler.getElapsedSince(head.confirmedAtNanos());
    long latestVersion = head.pointer().version();
    return switch (selector) {
      case VersionSelector.Latest _ -> Optional.of(new StaleVersion(latestVersion, age));
      case VersionSelector.AtLeast(long version) ->
          Optional.of(new StaleVersion(Math.max(version, latestVersion), age));
      case VersionSelector.Exact(long version) -> Optional.of(new StaleVersion(version, age));
      case VersionSelector.Pinned(String id) ->
          Optional.of(new StaleVersion(Pin.parse(id).version(), age));
      case VersionSelector.Tagged(String tag) -> retention.findCachedTag(tag);
      case VersionSelector.AsOf(Instant timestamp) ->
          timestamps.findKnownVersion(Head.read(reader, head.pointer()), timestamp).stream()
              .mapToObj(version -> new StaleVersion(version, age))
              .findFirst();
    };
  }

  private long findVersion(VersionSelector selector) {
    return switch (selector) {
      case VersionSelector.Latest _ -> heads.readLatest().version();
      case VersionSelector.AtLeast(long version) -> getRecentPointer(version).version();
      case VersionSelector.Exact(long version) -> version;
      case VersionSelector.Pinned(String id) -> Pin.parse(id).version();
      case VersionSelector.Tagged(String tag) -> retention.readSettings().getTaggedVersion(tag);
      case VersionSelector.AsOf(Instant timestamp) -> timestamps.findVersionAt(timestamp);
    };
  }

  /** Opens a pointer that the caller has just confirmed to be the latest, without I/O. */
  public SnapshotLease openConfirmed(RootPointer pointer) {
    return openConfirmed(pointer, Duration.ZERO);
  }

  /** Like {@link #openConfirmed(RootPointer)}, for a confirmation that began {@code age} ago. */
  public SnapshotLease openConfirmed(RootPointer pointer, Duration age) {
    return new SnapshotLease(
        Snapshot.open(reader, pointer), holdVersions(VersionSet.of(pointer.version()), age));
  }

  /** Keeps whichever version a later read confirms to be the latest. It rarely does I/O. */
  public VersionLease holdLatest() {
    return holdHistory(getRecentPointer(0).version());
  }

  /**
   * Keeps {@code baseVersion} and every later version, which conflict checks against that base
   * read, unless one of them has already expired. Does no I/O.
   */
  public VersionLease holdHistory(long baseVersion) {
    return createLease(VersionSet.from(baseVersion));
  }

  /**
   * Keeps {@code baseVersion} and every later version for the retention period, or throws {@code
   * VERSION_EXPIRED} if any of them is gone. Reads metadata only for a base from before a catalog
   * restore, and throws {@code VERSION_NOT_FOUND} if that discarded it.
   */
  public void pinHistory(long baseVersion) {
    RootPointer pointer = getRecentPointer(baseVersion);
    retention.pin(VersionSet.from(baseVersion));
    if (retention.mayBeDiscarded(baseVersion)) {
      var _ = openIndexed(pointer, baseVersion);
    }
  }

  /** Like {@link CandidateLoader#loadCandidates}, up to the version of {@code table}. */
  public Optional<List<TableChange>> listCandidates(
      Table table, ReadDigest read, long version, Duration timeout) {
    return candidateLoader
        .loadCandidates(
            createSearch(table, read, version),
            Integer.MAX_VALUE,
            Deadline.createAfter(scheduler, timeout),
            () -> {})
        .map(changes -> Lists.transform(changes, RecordedChange::getChange));
  }

  /** Like {@link CandidateLoader#findInCandidates}, up to the version of {@code table}. */
  public <T> Optional<T> findInCandidates(
      Table table,
      ReadDigest read,
      long version,
      Duration timeout,
      Function<List<TableChange>, Optional<T>> finder) {
    return candidateLoader.findInCandidates(
        createSearch(table, read, version),
        timeout,
        changes -> finder.apply(Lists.transform(changes, RecordedChange::getChange)));
  }

  private CandidateLoader.Search createSearch(Table table, ReadDigest read, long version) {
    return new CandidateLoader.Search(
        getRecentPointer(table.getContentVersion()), table, read, version, Long.MAX_VALUE);
  }

  /** Keeps the selected version readable for the retention period from now. */
  public Pin createPin(VersionSelector selector) {
    try (SnapshotLease lease = openSnapshot(selector)) {
      retention.pin(lease.getVersions());
      return storePin(selector, lease.getSnapshot().getVersion());
    }
  }

  /**
   * Like {@link #createPin}, for a caller that may read only some datasets. A pin keeps them all,
   * so a version with another dataset gives {@code PERMISSION_DENIED} without a recent use.
   */
  public Pin createLimitedPin(VersionSelector selector, Predicate<String> isReadable) {
    long version = findVersion(selector);
    RootPointer pointer = getRecentPointer(version);
    boolean isPinned = retention.pinIfRecentlyUsed(version);
    Snapshot snapshot = openAt(pointer, version);
    if (!isPinned) {
      if (!snapshot.listDatasets().stream().map(Dataset::name).allMatch(isReadable)) {
        throw new LockstepException(
            ErrorCode.PERMISSION_DENIED,
            "version=%d has not been read for %d retention periods, and a pin would keep datasets that the token may not read; the last pin holds for its period"
                .formatted(version, RecentUses.PERIOD_COUNT));
      }
      retention.pin(VersionSet.of(version));
    }
    return storePin(selector, version);
  }

  private Pin storePin(VersionSelector selector, long version) {
    // Any earlier state of the catalog keeps the latest version for a period from its restart.
    if (!(selector instanceof VersionSelector.Latest)) {
      retention.pinDurably(VersionSet.of(version));
    }
    return new Pin(version);
  }

  /**
   * Returns the index of all versions up to the latest. Check {@link #readRetainedVersions} before
   * opening one.
   */
  public VersionIndex readVersionIndex() {
    return new VersionIndex(reader, Head.read(reader, heads.readLatest()));
  }

  public VersionSet readRetainedVersions() {
    return retention.readRetainedVersions();
  }

  /**
   * Returns the error to report for {@code failure} of a read of {@code version}. A node that was
   * frozen or cut off could not renew its leases, so a missing object may only have expired.
   */
  public RuntimeException translateFailure(long version, RuntimeException failure) {
    if (failure instanceof LockstepException error && error.getCode() == ErrorCode.DATA_CORRUPTED) {
      try {
        retention.pin(VersionSet.of(version));
      } catch (LockstepException e) {
        e.addSuppressed(failure);
        return e;
      }
    }
    return failure;
  }

  /** A read of a snapshot. */
  @FunctionalInterface
  public interface SnapshotRead<E extends Exception> {
    void readSnapshot(Snapshot snapshot) throws E;
  }

  /** Runs {@code read} under a lease, and applies {@link #translateFailure} to its errors. */
  public <E extends Exception> void runRead(VersionSelector selector, SnapshotRead<E> read)
      throws E {
    SnapshotLease lease = openSnapshot(selector);
    try (lease) {
      read.readSnapshot(lease.getSnapshot());
    } catch (LockstepException e) {
      throw translateFailure(lease.getSnapshot().getVersion(), e);
    }
  }

  private SnapshotLease openVersion(long version) {
    RootPointer pointer = getRecentPointer(version);
    VersionSet versions = VersionSet.of(version);
    retention.pinForRead(versions);
    return new SnapshotLease(openAt(pointer, version), createLease(versions));
  }

  private Snapshot openAt(RootPointer pointer, long version) {
    return pointer.version() == version
        ? Snapshot.open(reader, pointer)
        : openIndexed(pointer, version);
  }

  private Snapshot openIndexed(RootPointer pointer, long version) {
    Snapshot snapshot =
        new VersionIndex(reader, Head.read(reader, pointer))
            .findSnapshot(version)
            .orElseThrow(() -> retention.read().createExpiredError(version));
    if (snapshot.getRootManifest().commit().isDiscarded()) {
      throw new LockstepException(
          ErrorCode.VERSION_NOT_FOUND,
          "version %d was incomplete in the store, and a catalog restore discarded it"
              .formatted(version));
    }
    return snapshot;
  }

  /**
   * Returns a pointer at or after {@code minVersion} that was still the latest recently enough to
   * be retained.
   */
  private RootPointer getRecentPointer(long minVersion) {
    Duration maxConfirmationAge = retention.getPolicy().getMaxConfirmationAge();
    if (heads
        .findCachedHead()
        .filter(head -> !scheduler.hasElapsed(head.confirmedAtNanos(), maxConfirmationAge))
        .isEmpty()) {
      heads.readLatest();
    }
    return heads.readAtLeast(minVersion);
  }

  private VersionLease createLease(VersionSet versions) {
    return holdVersions(versions, Duration.ZERO);
  }

  /**
   * Keeps {@code versions}, the first of which was the latest at most {@code age} ago. Does no I/O.
   */
  public VersionLease holdVersions(VersionSet versions, Duration age) {
    VersionLease lease =
        new VersionLease(versions, scheduler.getNanos() - age.toNanos(), leases::remove);
    leases.add(lease);
    return lease;
  }

  // A lease's confirmation is at most half the slack old when it opens, and the lease is pinned at
  // most two intervals later. That leaves a quarter of the slack for a slow catalog.
  private void runRenewals() {
    while (waitForRenewal()) {
      try {
        // Fresh confirmations let pinned and min_version reads continue through a catalog failover.
        long latestVersion = heads.readLatest().version();
        VersionSet retained = retention.readRetainedVersions();
        Duration interval = getRenewalInterval(retention.getPolicy());
        List<VersionSet> inUse =
            leases.stream()
                .filter(lease -> scheduler.hasElapsed(lease.getConfirmedAtNanos(), interval))
                .map(VersionLease::getVersions)
                .filter(retained::containsAll)
                .toList();
        if (!inUse.isEmpty()) {
          retention.pin(VersionSet.union(inUse));
        }
        startBackupOfClosedTimes(latestVersion, retained);
      } catch (RuntimeException e) {
        LOG.warn("cannot renew snapshot leases: {}", e.toString());
      }
    }
  }

  /** Concurrent, because an outage of the store must not delay the renewals. */
  private void startBackupOfClosedTimes(long latestVersion, VersionSet retained) {
    if (isBackingUp.compareAndSet(false, true)) {
      scheduler.execute(
          () -> {
            try {
              retention.getClosedTimes().updateBackups(latestVersion, retained);
            } catch (RuntimeException e) {
              LOG.debug("cannot back up the closed times", e);
            } finally {
              isBackingUp.set(false);
            }
          });
    }
  }

  /**
   * Waits for one renewal interval, a change of the period or the connection, or a closed time to
   * store. Returns false once closed.
   */
  private boolean waitForRenewal() {
    RetentionPolicy policy = retention.getPolicy();
    Duration remaining = getRenewalInterval(policy);
    while (remaining.compareTo(POLICY_POLL_INTERVAL) > 0) {
      if (scheduler.waitFor(closed, POLICY_POLL_INTERVAL)) {
        return false;
      }
      try {
        if (!retention.readPolicyStale().equals(policy)
            || retention.hasReconnected()
            || retention.getClosedTimes().hasUnstoredTime()) {
          return true;
        }
      } catch (LockstepException _) {
        return true; // The renewal reads the period again, and logs its failure.
      }
      remaining = remaining.minus(POLICY_POLL_INTERVAL);
    }
    return !scheduler.waitFor(closed, remaining);
  }

  private static Duration getRenewalInterval(RetentionPolicy policy) {
    return policy.getMaxConfirmationAge().dividedBy(4);
  }

  @Override
  public void close() {
    closed.complete(true);
  }
}
