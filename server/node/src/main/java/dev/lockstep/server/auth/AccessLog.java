package dev.lockstep.server.auth;

import static java.util.Objects.requireNonNull;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.lockstep.catalog.Catalog;
import dev.lockstep.common.ErrorCode;
import dev.lockstep.common.Futures;
import dev.lockstep.common.LockstepException;
import dev.lockstep.common.MonotonicClock;
import dev.lockstep.server.proto.AccessChange;
import dev.lockstep.server.proto.AccessEntry;
import dev.lockstep.server.proto.CopySentinel;
import dev.lockstep.storage.ObjectStore;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeSet;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The durable record of who may access a warehouse, and this node's copy of it. Thread-safe.
 *
 * <p>A change takes effect with the conditional PUT of the next numbered object, and is
 * acknowledged once the {@link AccessPointer} has reached it. The store alone decides, so no state
 * of the catalog can undo a change. See journal/access-log.md.
 */
public final class AccessLog implements AutoCloseable {
  /** How long a node that is cut off from the catalog and the store keeps using its state. */
  static final Duration MAX_STATE_AGE = Duration.ofSeconds(30);

  static final int SNAPSHOT_INTERVAL = 128;

  private static final Logger LOG = LoggerFactory.getLogger(AccessLog.class);
  private static final Duration REFRESH_INTERVAL = Duration.ofSeconds(5);

  /** A read of the catalog that takes longer is joined by one of the store. */
  private static final Duration STORE_REFRESH_DELAY = Duration.ofSeconds(1);

  private static final int MAX_APPEND_ATTEMPTS = 100;

  /**
   * After this time, a revocation takes effect through the catalog while it waits for the store.
   */
  private static final Duration REVOCATION_WRITE_TIMEOUT = Duration.ofSeconds(1);

  /** After a slower catalog read, an issuer that this node did not know may be a later one. */
  static final Duration MAX_REBASE_TIME = Duration.ofSeconds(1);

  /** One caller's part of a batch. A refusal fails only that caller. */
  private static final class Update {
    private final Function<AccessState, AccessChange> function;
    private @Nullable LockstepException refusal;

    Update(Function<AccessState, AccessChange> function) {
      this.function = function;
    }
  }

  private final Catalog catalog;
  private final AccessObjects objects;
  private final CopySentinels sentinels;
  private final StoreIdentity storeIdentity;
  private final MonotonicClock clock;
  private final AtomicReference<AccessState> state = new AtomicReference<>(AccessState.EMPTY);
  private final Batcher<Boolean> refreshes = new Batcher<>(_ -> refreshState());
  private final Batcher<Boolean> storeRefreshes = new Batcher<>(_ -> refreshFromStore());
  private final Batcher<Boolean> notifications = new Batcher<>(_ -> handleNotification());
  private final Batcher<Update> updates = new Batcher<>(this::writeUpdates);
  private final Batcher<PendingRevocation> announcements = new Batcher<>(this::announceRevocations);
  private final AtomicBoolean isRefreshing = new AtomicBoolean();
  private final PendingRevocations pendingRevocations = new PendingRevocations();
  private final AtomicBoolean isStoringRevocations = new AtomicBoolean();
  private final AtomicBoolean isRetryScheduled = new AtomicBoolean();
  private final Catalog.Subscription subscription;
  private volatile boolean isClosed;

  /** The last entry that the catalog has named. A store without it confirms nothing. */
  private final AtomicLong announcedSequence = new AtomicLong();

  /** The state has every change that was acknowledged before this time. */
  private volatile long confirmedNanos;

  /** The catalog connection that was last compared with the store. Empty until the log is open. */
  private volatile OptionalLong checkedConnectionId = OptionalLong.empty();

  /** Does no I/O; the first read opens the log. */
  public AccessLog(
      Catalog catalog, ObjectStore store, StoreIdentity storeIdentity, MonotonicClock clock) {
    this.catalog = catalog;
    this.objects = new AccessObjects(store);
    this.sentinels = new CopySentinels(store);
    this.storeIdentity = storeIdentity;
    this.clock = clock;
    this.confirmedNanos = clock.getNanos() - MAX_STATE_AGE.toNanos();
    this.subscription =
        catalog.watch(
            AccessPointer.PATH,
            () -> {
              var _ = notifications.submitRequest(true);
            });
  }

  /**
   * Opens the log now. A damaged log is only reported, so that the node still serves the admin
   * token.
   */
  public void loadState() {
    try {
      var _ = readLatest();
    } catch (LockstepException e) {
      if (e.getCode() != ErrorCode.DATA_CORRUPTED) {
        throw e;
      }
      LOG.error("no issued token is accepted: {}", e.getMessage());
    }
  }

  /**
   * Throws {@code DATA_CORRUPTED} if a starting node could not read the log, even after this node
   * has stored its state as a snapshot.
   */
  public void verifyObjects() {
    AccessState latest = readLatest();
    try {
      var _ = objects.readUpTo(objects.readLatest(AccessState.EMPTY), latest.sequence());
    } catch (LockstepException e) {
      if (e.getCode() != ErrorCode.DATA_CORRUPTED) {
        throw e;
      }
      LOG.warn("storing a snapshot of the access log: {}", e.getMessage());
      objects.writeSnapshot(latest);
      var _ = objects.readLatest(AccessState.EMPTY);
    }
  }

  /** Throws {@code DATA_CORRUPTED} if {@code store} lacks an acknowledged entry. Writes nothing. */
  public static void checkStore(Catalog catalog, ObjectStore store) {
    long sequence = AccessPointer.parseEntry(catalog.read(AccessPointer.PATH)).getSequence();
    AccessObjects objects = new AccessObjects(store);
    var _ = objects.readUpTo(objects.readLatest(AccessState.EMPTY), sequence);
  }

  @Override
  public void close() {
    isClosed = true;
    subscription.close();
  }

  /** Returns the state in memory. Blocks only if it is older than {@link #MAX_STATE_AGE}. */
  AccessState getRecentState() {
    if (clock.hasElapsed(confirmedNanos, MAX_STATE_AGE)) {
      return confirmState();
    }
    refreshIfDue();
    return getState();
  }

  /** Returns whether the state is older than {@link #MAX_STATE_AGE}. Does not block. */
  boolean isStale() {
    refreshIfDue();
    return clock.hasElapsed(confirmedNanos, MAX_STATE_AGE);
  }

  private void refreshIfDue() {
    if (clock.hasElapsed(confirmedNanos, REFRESH_INTERVAL)
        && isRefreshing.compareAndSet(false, true)) {
      var _ = startConfirmation().whenComplete((_, _) -> isRefreshing.set(false));
    }
  }

  /** Like {@link #readLatest}, but also succeeds if only the store answers. */
  AccessState confirmState() {
    Futures.await(startConfirmation());
    return getState();
  }

  /** Completes with the first source that succeeds, or else with the failure of the catalog. */
  private CompletableFuture<?> startConfirmation() {
    CompletableFuture<?> catalogRefresh = refreshes.submitRequest(true);
    CompletableFuture<Boolean> confirmation = new CompletableFuture<>();
    var _ = catalogRefresh.thenRun(() -> confirmation.complete(true));
    var _ =
        catalogRefresh
            .handle((_, failure) -> failure == null)
            .completeOnTimeout(false, STORE_REFRESH_DELAY.toMillis(), TimeUnit.MILLISECONDS)
            .thenCompose(
                isConfirmed ->
                    isConfirmed || checkedConnectionId.isEmpty()
                        ? catalogRefresh.thenRun(() -> {})
                        : storeRefreshes.submitRequest(true).thenRun(() -> {}))
            .exceptionallyCompose(_ -> catalogRefresh.thenRun(() -> {}))
            .whenComplete(
                (_, failure) -> {
                  if (failure == null) {
                    confirmation.complete(true);
                  } else {
                    confirmation.completeExceptionally(failure);
                  }
                });
    return confirmation;
  }

  /**
   * Only the catalog has the revocations that the store has refused, so the store counts only while
   * it accepts writes. Other nodes then store those revocations within a refresh interval.
   */
  private void refreshFromStore() {
    long startNanos = clock.getNanos();
    objects.checkWritable();
    advanceState(objects.readUpTo(objects.readLatest(getState()), announcedSequence.get()));
    recordConfirmation(startNanos);
  }

  private synchronized void recordConfirmation(long startNanos) {
    if (startNanos - confirmedNanos > 0) {
      confirmedNanos = startNanos;
    }
  }

  /** Returns a state with every change that was acknowledged before this call. */
  AccessState readLatest() {
    Futures.await(refreshes.submitRequest(true));
    return getState();
  }

  /** Like {@link #readLatest}, and completes the changes whose writers failed after their PUT. */
  AccessState resolveLatest() {
    AccessState latest = announceState(advanceState(objects.readLatest(readLatest())));
    sentinels.deleteReplacedSentinels(latest);
    return latest;
  }

  /**
   * Durably applies the change that {@code function} derives from the latest state. The function
   * may run several times, and refuses by throwing. After {@code UNAVAILABLE} the change may still
   * take effect.
   */
  void applyChange(Function<AccessState, AccessChange> function) {
    Update update = new Update(function);
    Futures.await(updates.submitRequest(update));
    if (update.refusal != null) {
      throw update.refusal;
    }
  }

  /**
   * Like {@link #applyChange}, but takes effect even if the store is slow or fails. It never
   * deletes an issuer that is created over {@link #MAX_REBASE_TIME} after this call.
   */
  void applyRevocation(PendingRevocation revocation) {
    CompletableFuture<PendingRevocation> latest = startRebase(revocation);
    CompletableFuture<Update> write =
        latest
            .thenApply(AccessLog::createUpdate)
            .thenCompose(update -> updates.submitRequest(update).thenApply(_ -> update));
    boolean isStored =
        write
            .handle((_, failure) -> failure == null)
            .completeOnTimeout(false, REVOCATION_WRITE_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS)
            .join();
    // Only the catalog's pointer shows whether this node has missed the creation of an issuer.
    PendingRevocation pending =
        revocation.appliesTo(getState()) ? revocation : Futures.await(latest);
    if (isStored || pending.isObsoleteIn(getState())) {
      Update update = Futures.await(write);
      if (update.refusal != null) {
        throw update.refusal;
      }
      return;
    }
    pendingRevocations.addRevocation(pending);
    scheduleRevocationRetry();
    CompletableFuture<?> announcement = latest.thenCompose(announcements::submitRequest);
    try {
      // A refusal means that another node has stored the revocation first.
      var _ = Futures.await(write);
    } catch (LockstepException e) {
      Futures.await(announcement);
      throw new LockstepException(
          e.getCode(),
          "the revocation is in effect, but not durable until a node can store it; repeat it once the store accepts writes: "
              + e.getMessage(),
          e);
    }
  }

  /** This node's state may lack an acknowledged issuer, and only the store could complete it. */
  private CompletableFuture<PendingRevocation> startRebase(PendingRevocation revocation) {
    long startNanos = clock.getNanos();
    return revocation.isIssuer()
        ? CompletableFuture.supplyAsync(
            () -> rebaseDeletion(revocation, startNanos), Futures.VIRTUAL_THREADS)
        : CompletableFuture.completedFuture(revocation);
  }

  private PendingRevocation rebaseDeletion(PendingRevocation deletion, long startNanos) {
    long sequence = AccessPointer.parseEntry(catalog.read(AccessPointer.PATH)).getSequence();
    if (sequence > deletion.baseSequence() && clock.hasElapsed(startNanos, MAX_REBASE_TIME)) {
      AccessState latest = readLatest();
      if (latest.issuersByName().containsKey(deletion.name()) && !deletion.appliesTo(latest)) {
        throw new LockstepException(
            ErrorCode.UNAVAILABLE,
            "the issuer was not deleted, because it may have been created while this request waited for the catalog; repeat the request to delete it");
      }
    }
    return deletion.withMinBaseSequence(sequence);
  }

  private void announceRevocations(List<PendingRevocation> revocations) {
    AccessPointer.addRevocations(catalog, revocations);
  }

  PendingRevocations getPendingRevocations() {
    return pendingRevocations;
  }

  /** Refreshes until the log has every pending revocation, because an idle node does not. */
  private void scheduleRevocationRetry() {
    if (!pendingRevocations.areAllObsoleteIn(getState())
        && isRetryScheduled.compareAndSet(false, true)) {
      CompletableFuture.delayedExecutor(
              REFRESH_INTERVAL.toMillis(), TimeUnit.MILLISECONDS, Futures.VIRTUAL_THREADS)
          .execute(this::retryRevocations);
    }
  }

  private void retryRevocations() {
    if (!isClosed) {
      var _ =
          refreshes
              .submitRequest(true)
              .whenComplete(
                  (_, _) -> {
                    isRetryScheduled.set(false);
                    scheduleRevocationRetry();
                  });
    }
  }

  /** Does not block. A failure is left to the next refresh. */
  private void storePendingRevocations() {
    List<PendingRevocation> revocations = pendingRevocations.listApplicable(getState());
    if (!revocations.isEmpty() && isStoringRevocations.compareAndSet(false, true)) {
      var _ =
          CompletableFuture.allOf(
                  revocations.stream()
                      .map(each -> updates.submitRequest(createUpdate(each)))
                      .toArray(CompletableFuture<?>[]::new))
              .whenComplete((_, _) -> isStoringRevocations.set(false));
    }
  }

  private static Update createUpdate(PendingRevocation revocation) {
    return new Update(
        current -> {
          if (!revocation.appliesTo(current)) {
            throw revocation.isIssuer()
                ? IssuerStore.createUnknownIssuerError()
                : TokenStore.createUnknownTokenError();
          }
          return revocation.toChange();
        });
  }

  private void refreshState() {
    long startNanos = clock.getNanos();
    AccessEntry pointer = AccessPointer.parseEntry(catalog.read(AccessPointer.PATH));
    announcedSequence.accumulateAndGet(pointer.getSequence(), Math::max);
    // Between two connections, the catalog may have restarted from old disks.
    OptionalLong connectionId = OptionalLong.of(catalog.getConnectionId());
    if (!connectionId.equals(checkedConnectionId)) {
      advanceState(objects.readUpTo(objects.readLatest(getState()), pointer.getSequence()));
      if (checkedConnectionId.isEmpty()) {
        appendEntry(current -> listOpeningChanges(current, pointer.getSequence() > 0));
        CatalogTokens.deleteTokens(catalog);
      } else if (getState().sequence() > pointer.getSequence()) {
        announceState(getState());
      }
      checkedConnectionId = connectionId;
      // Notifications are ignored until the log is open.
      var _ = notifications.submitRequest(true);
    }
    followPointer(pointer);
    recordConfirmation(startNanos);
    storePendingRevocations();
  }

  /**
   * A catalog with a pointer has seen every acknowledged revocation. Without one, a log at a new
   * address or with a rewritten sentinel is a backup, which may lack some.
   */
  private List<AccessChange> listOpeningChanges(AccessState current, boolean hasPointer) {
    List<AccessChange> changes = new ArrayList<>();
    Set<String> addresses = new TreeSet<>(storeIdentity.listAddresses());
    boolean isRewritten = !current.sentinel().map(sentinels::isOriginal).orElse(true);
    if (current.sequence() == 0) {
      changes.addAll(CatalogTokens.readTokens(catalog));
      // A copy from before the log existed starts a log of its own.
      changes.add(AccessState.createCopyChange(UUID.randomUUID().toString()));
    } else if (!isRewritten && !Collections.disjoint(addresses, current.storeAddresses())) {
      addresses.addAll(current.storeAddresses());
    } else if (!hasPointer) {
      changes.addAll(current.listDisablingChanges());
      LOG.warn(
          "the store is a copy of {}, so its {} tokens and issuers are disabled; `lockstep token enable` or `lockstep issuer enable` enables one",
          current.storeAddresses(),
          changes.size());
      changes.add(AccessState.createCopyChange(UUID.randomUUID().toString()));
    }
    if (isRewritten
        || current.sentinel().isEmpty()
        || !addresses.equals(current.storeAddresses())) {
      changes.add(AccessState.createAddressChange(addresses));
    }
    return changes;
  }

  /** A failure is left to the next refresh. */
  private void handleNotification() {
    if (checkedConnectionId.isPresent()) {
      followPointer(AccessPointer.parseEntry(catalog.readStale(AccessPointer.PATH)));
    }
  }

  private void followPointer(AccessEntry pointer) {
    announcedSequence.accumulateAndGet(pointer.getSequence(), Math::max);
    pendingRevocations.addRevocations(pointer);
    scheduleRevocationRetry();
    AccessState current = getState();
    if (pointer.getSequence() > current.sequence()) {
      advanceState(
          pointer.getChangesCount() == 0
              ? objects.readUpTo(current, pointer.getSequence())
              : objects
                  .readUpTo(current, pointer.getSequence() - 1)
                  .applyEntries(List.of(pointer)));
    }
  }

  private void writeUpdates(List<Update> batch) {
    var _ = readLatest();
    appendEntry(current -> evaluateUpdates(batch, current));
  }

  private static List<AccessChange> evaluateUpdates(List<Update> batch, AccessState base) {
    List<AccessChange> changes = new ArrayList<>();
    AccessState current = base;
    for (Update update : batch) {
      try {
        update.refusal = null;
        AccessChange change = update.function.apply(current);
        current =
            current.applyEntries(
                List.of(
                    AccessEntry.newBuilder()
                        .setSequence(base.sequence() + 1)
                        .addChanges(change)
                        .build()));
        changes.add(change);
      } catch (LockstepException e) {
        update.refusal = e;
      }
    }
    return changes;
  }

  private void appendEntry(Function<AccessState, List<AccessChange>> function) {
    for (int attemptCount = 0; attemptCount < MAX_APPEND_ATTEMPTS; attemptCount++) {
      AccessState base = getState();
      List<AccessChange> changes = function.apply(base);
      if (changes.isEmpty()) {
        // A refusal reveals the state, for example that a token is already revoked.
        announceState(base);
        sentinels.deleteReplacedSentinels(base);
        return;
      }
      storeIdentity.checkWritable();
      // A copy that only lacks new tokens revives nothing.
      boolean needsSentinel = !changes.stream().allMatch(AccessChange::hasToken);
      Optional<CopySentinel> sentinel =
          needsSentinel ? sentinels.tryCreateSentinel(base.sequence() + 1) : Optional.empty();
      if (needsSentinel && sentinel.isEmpty()) {
        if (advanceState(objects.readLatest(getState())).sequence() == base.sequence()) {
          throw new LockstepException(
              ErrorCode.UNAVAILABLE, "the store does not list a new object of the access log");
        }
        continue;
      }
      AccessEntry entry =
          AccessEntry.newBuilder()
              .setSequence(base.sequence() + 1)
              .addAllChanges(changes)
              .addAllChanges(sentinel.stream().map(AccessState::createSentinelChange).toList())
              .build();
      if (objects.tryWriteEntry(entry)) {
        AccessState next = base.applyEntries(List.of(entry));
        advanceState(next);
        // After a pause since the first check, the entry may be in a former store.
        storeIdentity.checkWritable();
        AccessPointer.advanceTo(catalog, entry, next);
        if (next.sequence() % SNAPSHOT_INTERVAL == 0) {
          tryWriteSnapshot(next);
        }
        if (sentinel.isPresent()) {
          sentinels.deleteReplacedSentinels(next);
        }
        return;
      }
      sentinel.ifPresent(sentinels::deleteSentinel);
      advanceState(objects.readUpTo(getState(), entry.getSequence()));
    }
    throw new LockstepException(
        ErrorCode.UNAVAILABLE,
        "other nodes changed the tokens during all MAX_APPEND_ATTEMPTS=%d attempts; retry"
            .formatted(MAX_APPEND_ATTEMPTS));
  }

  private void tryWriteSnapshot(AccessState snapshot) {
    try {
      objects.writeSnapshot(snapshot);
    } catch (LockstepException e) {
      LOG.warn(
          "skipping the snapshot of access sequence={}: {}", snapshot.sequence(), e.getMessage());
    }
  }

  @CanIgnoreReturnValue
  private AccessState announceState(AccessState stored) {
    AccessPointer.advanceTo(
        catalog, AccessEntry.newBuilder().setSequence(stored.sequence()).build(), stored);
    return stored;
  }

  @CanIgnoreReturnValue
  private AccessState advanceState(AccessState candidate) {
    return state.updateAndGet(
        current -> candidate.sequence() > current.sequence() ? candidate : current);
  }

  AccessState getState() {
    return requireNonNull(state.get());
  }
}
