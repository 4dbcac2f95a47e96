package dev.lockstep.server.query;

import dev.lockstep.cluster.feed.FeedFollower;
import dev.lockstep.commit.FeedReceiver;
import dev.lockstep.commit.retention.SnapshotLease;
import dev.lockstep.commit.retention.SnapshotResolver;
import dev.lockstep.commit.retention.VersionLease;
import dev.lockstep.commit.retention.VersionSelector;
import dev.lockstep.commit.witness.PendingRead;
import dev.lockstep.common.ErrorCode;
import dev.lockstep.common.LockstepException;
import dev.lockstep.common.MonotonicClock;
import dev.lockstep.format.pack.NodeReader;
import dev.lockstep.format.root.RootPointer;
import dev.lockstep.format.root.Snapshot;
import dev.lockstep.query.AccessPolicy;
import dev.lockstep.server.auth.Grants;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.atomic.LongAdder;
import org.jspecify.annotations.Nullable;

/** Opens the snapshots of queries, through the change feed where that saves work. Thread-safe. */
public final class SnapshotSource {
  /** The caches keep the files that a compaction has replaced only a little longer. */
  private static final Duration MAX_SHARED_CHECK_AGE = Duration.ofMillis(250);

  /** After this time, a read that allows staleness asks the {@link LatestVersionMonitor}. */
  private static final Duration FIRST_ROUND_TIMEOUT = Duration.ofMillis(100);

  /** A snapshot that stays readable until it is closed. */
  public record OpenSnapshot(Snapshot snapshot, SnapshotLease lease) implements AutoCloseable {
    /** See {@link Page#findStalenessMillis}. */
    public OptionalLong findStalenessMillis() {
      return toStalenessMillis(lease.getStaleness());
    }

    @Override
    public void close() {
      lease.close();
    }
  }

  /** A read of the latest version, which its caller awaits after other work. */
  final class VersionCheck implements AutoCloseable {
    private final VersionLease lease = resolver.holdLatest();
    private final long startNanos = MonotonicClock.SYSTEM.getNanos();
    private final List<String> datasets;
    private final Duration maxStaleness;
    private final @Nullable PendingRead<RootPointer> read;

    private VersionCheck(List<String> datasets, Duration maxStaleness) {
      this.maxStaleness = maxStaleness;
      this.datasets = datasets;
      try {
        this.read = feed.getReceiver().startLatestRead(datasets).orElse(null);
      } catch (RuntimeException e) {
        lease.close();
        throw e;
      }
    }

    /** Returns whether the witnesses confirm the version within {@code timeout}. */
    boolean waitForWitnesses(Duration timeout) {
      return read != null && read.waitForFirstRound(timeout);
    }

    OpenSnapshot awaitSnapshot() {
      if (maxStaleness.isPositive()
          && !waitForWitnesses(FIRST_ROUND_TIMEOUT)
          && !monitor.canConfirm()) {
        Optional<OpenSnapshot> stale = openStale(new VersionSelector.Latest(), maxStaleness);
        if (stale.isPresent()) {
          return stale.get();
        }
      }
      RootPointer pointer = read == null ? feed.readLatest(datasets) : read.awaitResult();
      return addHints(
          resolver.openConfirmed(pointer, MonotonicClock.SYSTEM.getElapsedSince(startNanos)));
    }

    @Override
    public void close() {
      lease.close();
    }
  }

  private final SnapshotResolver resolver;
  private final FeedFollower feed;
  private final NodeReader reader;
  private final LatestVersionMonitor monitor;
  private final LongAdder staleReadCount = new LongAdder();

  public SnapshotSource(
      SnapshotResolver resolver,
      FeedFollower feed,
      NodeReader reader,
      LatestVersionMonitor monitor) {
    this.monitor = monitor;
    this.reader = reader;
    this.resolver = resolver;
    this.feed = feed;
  }

  /** Opens the selected version. {@code datasets} are those that the caller expects to read. */
  public OpenSnapshot openSnapshot(VersionSelector selector, List<String> datasets) {
    SnapshotLease lease =
        selector instanceof VersionSelector.Latest
            ? resolver.openConfirmed(feed.readLatest(datasets))
            : resolver.openSnapshot(selector);
    return addHints(lease);
  }

  /**
   * Like {@link #openSnapshot(VersionSelector, List)}. If the catalog or its witnesses fail, it
   * uses what this node has confirmed within {@code maxStaleness}. See journal/stale-reads.md.
   */
  public OpenSnapshot openSnapshot(
      VersionSelector selector, List<String> datasets, Duration maxStaleness) {
    if (maxStaleness.isZero()) {
      return openSnapshot(selector, datasets);
    }
    if (monitor.isFailing()) {
      Optional<OpenSnapshot> stale = openStale(selector, maxStaleness);
      return stale.isPresent() ? stale.get() : openSnapshot(selector, datasets);
    }
    try {
      if (!(selector instanceof VersionSelector.Latest)) {
        return openSnapshot(selector, datasets);
      }
      try (VersionCheck check = startVersionCheck(datasets, maxStaleness)) {
        return check.awaitSnapshot();
      }
    } catch (LockstepException e) {
      if (e.getCode() != ErrorCode.UNAVAILABLE) {
        throw e;
      }
      return openStale(selector, maxStaleness).orElseThrow(() -> e);
    }
  }

  /** Rounds up, so that the result is a bound. Empty for zero. */
  static OptionalLong toStalenessMillis(Duration staleness) {
    return staleness.isZero()
        ? OptionalLong.empty()
        : OptionalLong.of(Math.ceilDiv(staleness.toNanos(), 1_000_000));
  }

  private Optional<OpenSnapshot> openStale(VersionSelector selector, Duration maxStaleness) {
    Optional<SnapshotLease> lease = resolver.openStale(selector, maxStaleness);
    lease.ifPresent(_ -> staleReadCount.increment());
    return lease.map(this::addHints);
  }

  public long getStaleReadCount() {
    return staleReadCount.sum();
  }

  /** See {@link LatestVersionMonitor#canConfirm}. */
  public boolean canConfirmLatest() {
    return monitor.canConfirm();
  }

  /** Opens the latest version without I/O, if it was checked after {@code receivedNanos}. */
  Optional<OpenSnapshot> tryOpenLatest(long receivedNanos, List<String> datasets) {
    Duration waitTime = MonotonicClock.SYSTEM.getElapsedSince(receivedNanos);
    return waitTime.compareTo(MAX_SHARED_CHECK_AGE) > 0
        ? Optional.empty()
        : getFeed()
            .findLatestSince(receivedNanos, datasets)
            .map(pointer -> addHints(resolver.openConfirmed(pointer, waitTime)));
  }

  /** Returns whether the catalog has witnesses, and they have not been failing. */
  boolean hasWitnesses() {
    return feed.hasWitnesses() && !monitor.isFailing();
  }

  VersionCheck startVersionCheck(List<String> datasets, Duration maxStaleness) {
    return new VersionCheck(datasets, maxStaleness);
  }

  FeedReceiver getFeed() {
    return feed.getReceiver();
  }

  private OpenSnapshot addHints(SnapshotLease lease) {
    return new OpenSnapshot(feed.addHints(lease.getSnapshot()), lease);
  }

  /** Returns the error to report for {@code failure} of a read of {@code version}. */
  public RuntimeException translateFailure(long version, RuntimeException failure) {
    return resolver.translateFailure(version, failure);
  }

  /** Returns the same version, which reads its metadata from {@code otherReader}. */
  Snapshot replaceReader(Snapshot snapshot, NodeReader otherReader) {
    return feed.addHints(Snapshot.open(otherReader, snapshot.getVersion(), snapshot.getRootRef()));
  }

  public Snapshot openLeased(ReadSource.Leased source) {
    return feed.addHints(Snapshot.open(reader, source.version(), source.root()));
  }

  /** Returns the latest version, for a brief read of the metadata of {@code datasets}. */
  public Snapshot readLatest(List<String> datasets) {
    try (OpenSnapshot opened = openSnapshot(new VersionSelector.Latest(), datasets)) {
      return opened.snapshot();
    }
  }

  /** Returns rights under which each statement of a tenant looks up the latest policies. */
  public AccessPolicy createAccessPolicy(Grants grants) {
    return grants.toAccessPolicy(
        () -> {
          try (OpenSnapshot opened =
              openSnapshot(new VersionSelector.Latest(), List.of(), grants.maxStaleness())) {
            return opened.snapshot();
          }
        });
  }

  /** Returns the number of the selected version. */
  public long resolveVersion(VersionSelector selector) {
    try (OpenSnapshot opened = openSnapshot(selector, List.of())) {
      return opened.snapshot().getVersion();
    }
  }
}
