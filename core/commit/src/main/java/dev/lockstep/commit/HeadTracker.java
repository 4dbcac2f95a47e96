package dev.lockstep.commit;

import static java.util.Objects.requireNonNull;

import dev.lockstep.catalog.Catalog;
import dev.lockstep.commit.runtime.Deadline;
import dev.lockstep.commit.runtime.Scheduler;
import dev.lockstep.commit.warehouse.RootEntry;
import dev.lockstep.commit.warehouse.RootLowerBound;
import dev.lockstep.commit.witness.ConfirmedRoot;
import dev.lockstep.commit.witness.ObsoleteWitnessesException;
import dev.lockstep.commit.witness.PendingRead;
import dev.lockstep.commit.witness.WitnessQuorum;
import dev.lockstep.common.Backoff;
import dev.lockstep.common.ErrorCode;
import dev.lockstep.common.LockstepException;
import dev.lockstep.format.pack.PackId;
import dev.lockstep.format.root.RootPointer;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/** A node's knowledge of the published root pointer. It only moves forward. Thread-safe. */
public final class HeadTracker {
  /**
   * A published pointer.
   *
   * @param confirmedAtNanos on this node's monotonic clock; {@code pointer} was not superseded
   *     before this time
   */
  public record CachedHead(RootPointer pointer, long confirmedAtNanos) {}

  private static final Duration PUBLICATION_TIMEOUT = Duration.ofSeconds(5);
  private static final Backoff BACKOFF = new Backoff(Duration.ofMillis(10), Duration.ofMillis(200));

  private final Catalog catalog;
  private final WitnessQuorum witnesses;
  private final RootLowerBound lowerBound;
  private final Scheduler scheduler;

  private final AtomicReference<@Nullable CachedHead> cachedHead = new AtomicReference<>();

  HeadTracker(
      Catalog catalog, WitnessQuorum witnesses, RootLowerBound lowerBound, Scheduler scheduler) {
    this.catalog = catalog;
    this.witnesses = witnesses;
    this.lowerBound = lowerBound;
    this.scheduler = scheduler;
  }

  /** Returns a pointer that includes every commit acknowledged before this call. */
  public RootPointer readLatest() {
    return readLatest(List.of()).pointer();
  }

  /** Like {@link #readLatest()}, with what the witnesses know of {@code datasets}. */
  public ConfirmedRoot readLatest(List<String> datasets) {
    Optional<PendingRead<ConfirmedRoot>> read = startLatestRead(datasets);
    return read.isPresent()
        ? read.get().awaitResult()
        : new ConfirmedRoot(readFromCatalog(), Map.of());
  }

  /** Like {@link #readLatest(List)}, without blocking. Empty unless {@link #hasWitnesses}. */
  Optional<PendingRead<ConfirmedRoot>> startLatestRead(List<String> datasets) {
    long startNanos = scheduler.getNanos();
    CachedHead known = getSupportedHead();
    return witnesses
        .startLatestRead(datasets)
        .map(
            read ->
                read.mapResult(
                        root -> {
                          confirm(checkNotOlder(root.pointer(), known), startNanos);
                          return root;
                        })
                    .orIfObsolete(() -> new ConfirmedRoot(readFromCatalog(), Map.of())));
  }

  /**
   * Returns a pointer that includes every root swap before this call, even one that has not been
   * acknowledged. Cleanup needs this: such a swap has already deleted its intents.
   */
  public RootPointer readFromCatalog() {
    long startNanos = scheduler.getNanos();
    CachedHead known = getSupportedHead();
    RootPointer pointer;
    try {
      pointer = witnesses.revealPointer(readCurrentRoot());
    } catch (ObsoleteWitnessesException _) {
      pointer = witnesses.revealPointer(readCurrentRoot());
    }
    return confirm(checkNotOlder(pointer, known), startNanos);
  }

  /** After a reconnection, waits until the root includes the packs that the store held then. */
  private RootEntry readCurrentRoot() {
    Deadline deadline = Deadline.createAfter(scheduler, PUBLICATION_TIMEOUT);
    for (int retryCount = 0; ; retryCount++) {
      RootEntry root = RootEntry.readLatest(catalog);
      long connectionId = catalog.getConnectionId();
      if (!lowerBound.isChecked(connectionId)) {
        lowerBound.checkSource(connectionId, root.pointer());
      }
      Optional<PackId> missingPack = lowerBound.findMissingPack(root.pointer());
      if (missingPack.isEmpty()) {
        return root;
      }
      if (retryCount > 0 && deadline.hasPassed()) {
        throw new LockstepException(
            ErrorCode.UNAVAILABLE, RootLowerBound.formatMissingPack(missingPack.get()));
      }
      scheduler.sleep(BACKOFF.getDelay(retryCount, scheduler.getRandom()));
    }
  }

  /** A read returns less than was {@code known} before it only if the catalog has lost writes. */
  private static RootPointer checkNotOlder(RootPointer pointer, @Nullable CachedHead known) {
    if (known != null && pointer.getSequence() < known.pointer().getSequence()) {
      throw new LockstepException(
          ErrorCode.UNAVAILABLE,
          "the catalog is older than %s, which it has published; see the sequencer's log"
              .formatted(known.pointer().head().pack().getObjectKey()));
    }
    return pointer;
  }

  /** Returns whether {@link #readLatest} asks the witnesses instead of the catalog. */
  public boolean hasWitnesses() {
    return witnesses.isActive();
  }

  /**
   * Caches the result of a linearizable read that started at {@code startNanos} or later, and
   * returns it or a newer pointer.
   */
  public RootPointer confirm(RootPointer pointer, long startNanos) {
    return updateCache(new CachedHead(pointer, startNanos));
  }

  /** Returns the newest known pointer without I/O; empty before the first {@link #readLatest}. */
  public Optional<CachedHead> findCachedHead() {
    return Optional.ofNullable(getSupportedHead());
  }

  /** Returns whether the warehouse requires an unknown feature, so that every read here throws. */
  public boolean hasUnsupportedFeature() {
    CachedHead cached = cachedHead.get();
    return cached != null && !cached.pointer().requiredFeatures().isSupported();
  }

  private @Nullable CachedHead getSupportedHead() {
    CachedHead cached = cachedHead.get();
    if (cached != null) {
      cached.pointer().checkFeatures();
    }
    return cached;
  }

  /**
   * Returns a pointer at or after {@code minVersion}, from the cache if possible. A cached pointer
   * can be of any age; see {@link #findCachedHead}.
   *
   * @throws LockstepException with {@code VERSION_NOT_FOUND} if that version was not published
   */
  public RootPointer readAtLeast(long minVersion) {
    CachedHead cached = getSupportedHead();
    if (cached != null && cached.pointer().version() >= minVersion) {
      return cached.pointer();
    }
    RootPointer latest = readLatest();
    if (latest.version() < minVersion) {
      throw new LockstepException(
          ErrorCode.VERSION_NOT_FOUND,
          "version %d does not exist; the latest is %d".formatted(minVersion, latest.version()));
    }
    return latest;
  }

  /** Caches a pointer that a node has revealed. It may be delayed, so it confirms nothing. */
  public void offer(RootPointer pointer) {
    CachedHead cached = cachedHead.get();
    if (cached != null) {
      updateCache(new CachedHead(pointer, cached.confirmedAtNanos()));
    }
  }

  private RootPointer updateCache(CachedHead offered) {
    RootPointer pointer =
        requireNonNull(cachedHead.updateAndGet(cached -> mergeHeads(cached, offered))).pointer();
    // Cached first, so that the node never returns to an earlier pointer.
    pointer.checkFeatures();
    return pointer;
  }

  private static CachedHead mergeHeads(@Nullable CachedHead cached, CachedHead offered) {
    return cached == null
        ? offered
        : new CachedHead(
            offered.pointer().getSequence() > cached.pointer().getSequence()
                ? offered.pointer()
                : cached.pointer(),
            offered.confirmedAtNanos() - cached.confirmedAtNanos() > 0
                ? offered.confirmedAtNanos()
                : cached.confirmedAtNanos());
  }
}
