package dev.lockstep.commit.sequencer.intent;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import dev.lockstep.catalog.Catalog;
import dev.lockstep.catalog.Entry;
import dev.lockstep.catalog.Operation;
import dev.lockstep.catalog.Revision;
import dev.lockstep.commit.intent.Intent;
import dev.lockstep.commit.intent.Intents;
import dev.lockstep.commit.outcome.KeyHash;
import dev.lockstep.commit.outcome.KeyOutcome;
import dev.lockstep.commit.outcome.Outcome;
import dev.lockstep.commit.outcome.OutcomeIndex;
import dev.lockstep.commit.outcome.StoredOutcome;
import dev.lockstep.commit.proto.CommitProtos.SequencerResponse;
import dev.lockstep.commit.proto.CommitProtos.SubmitRequest;
import dev.lockstep.commit.runtime.Deadline;
import dev.lockstep.common.MonotonicClock;
import dev.lockstep.format.change.ChangeSet;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * The sequencer's state for one intent. Thread-safe.
 *
 * <pre>
 * WRITING  -> OPEN        the catalog has stored the intent, or is storing it for its submit
 * OPEN     -> WRITING     a node claims a client's attempt
 * OPEN     -> DECIDING    the serial section examines a proposal, or the intent is being deleted
 * DECIDING -> OPEN        the proposal needs validation or a cache fill
 * DECIDING -> IN_BATCH    a batch commits, refuses or discards the attempt
 * </pre>
 */
public final class OpenIntent {
  private enum State {
    WRITING,
    OPEN,
    DECIDING,
    IN_BATCH
  }

  private record DecodedChanges(ByteString bytes, ChangeSet changeSet) {}

  private record RunningSubmit(
      SubmitRequest request, CompletableFuture<SequencerResponse> response) {}

  /** Three of a node's renewal intervals. */
  private static final Duration AWAITED_LEASE_DURATION = Duration.ofSeconds(3);

  private final MonotonicClock clock;
  private final CompletableFuture<SequencerResponse> resolution = new CompletableFuture<>();

  private final CompletableFuture<Boolean> creation = new CompletableFuture<>();
  private final List<RunningSubmit> runningSubmits = new ArrayList<>();
  private volatile String dataset = "";
  private volatile boolean isUrgent;
  private State state = State.WRITING;
  private Intent intent;
  private volatile @Nullable DecodedChanges decodedChanges;
  private volatile List<StoredOutcome> earlierRefusals = List.of();
  private @Nullable Revision revision;
  private long renewedAtNanos;

  /** When this term last heard from the owner, even if that did not renew the lease. */
  private long contactNanos;

  private Duration downtime = Duration.ZERO;
  private @Nullable Deadline deferralDeadline;
  private long firstRefusingVersion = Long.MAX_VALUE;

  /** Set while a retry has waited for this attempt since the last renewal. */
  private @Nullable Deadline awaitedLeaseDeadline;

  OpenIntent(Intent intent, MonotonicClock clock) {
    this.intent = intent;
    this.clock = clock;
    this.renewedAtNanos = clock.getNanos();
    this.contactNanos = renewedAtNanos;
  }

  public static List<OpenIntent> loadAll(Catalog catalog, MonotonicClock clock) {
    List<OpenIntent> intents = new ArrayList<>();
    for (Entry entry : catalog.listEntries(Intents.DIRECTORY)) {
      intents.add(new OpenIntent(Intent.fromBytes(entry.value()), clock));
      intents.getLast().markWritten(entry.revision());
    }
    return intents;
  }

  public synchronized Intent getIntent() {
    return intent;
  }

  /** Returns the dataset under which {@link Admission} counts the attempt; empty if unknown. */
  public String getDataset() {
    return dataset;
  }

  void setDataset(String newDataset) {
    dataset = newDataset;
  }

  /** Returns whether the {@link SealPolicy} should not delay the attempt's batch to save PUTs. */
  public boolean isUrgent() {
    return isUrgent;
  }

  public void markUrgent() {
    isUrgent = true;
  }

  /** Decodes {@code bytes} once for all the requests of this attempt. */
  public ChangeSet decodeChanges(ByteString bytes) {
    DecodedChanges decoded = decodedChanges;
    if (decoded == null || !decoded.bytes().equals(bytes)) {
      decoded = new DecodedChanges(bytes, ChangeSet.fromBytes(bytes));
      decodedChanges = decoded;
    }
    return decoded.changeSet();
  }

  /**
   * Returns the response of an equal request that is being processed. Without one, later copies get
   * {@code response}, until {@link #finishSubmit}.
   */
  public synchronized Optional<CompletableFuture<SequencerResponse>> joinSubmit(
      SubmitRequest request, CompletableFuture<SequencerResponse> response) {
    for (RunningSubmit running : runningSubmits) {
      if (running.request().equals(request)) {
        return Optional.of(running.response());
      }
    }
    runningSubmits.add(new RunningSubmit(request, response));
    return Optional.empty();
  }

  public synchronized void finishSubmit(SubmitRequest request) {
    runningSubmits.removeIf(running -> running.request().equals(request));
  }

  /** Completes with the answer for the submitter, once the intent's deletion is published. */
  public CompletableFuture<SequencerResponse> getResolution() {
    return resolution;
  }

  /** Completes once the intent is durable, or with false if it never will be. */
  public CompletableFuture<Boolean> getCreation() {
    return creation;
  }

  /** Returns false while the intent is not durable, although its submit may then be decided. */
  public synchronized boolean isOpen() {
    return state == State.OPEN && revision != null;
  }

  public synchronized boolean isInBatch() {
    return state == State.IN_BATCH;
  }

  synchronized boolean isOwnedBy(long ownerToken) {
    return isOpen() && intent.ownerToken() == ownerToken;
  }

  /** Lets the serial section decide the intent while its first write is in flight. */
  synchronized void markDecidable() {
    state = State.OPEN;
  }

  void markWritten(Revision newRevision) {
    synchronized (this) {
      state = state == State.WRITING ? State.OPEN : state;
      revision = newRevision;
      renewLease();
    }
    creation.complete(true);
  }

  /** Starts to replace an unclaimed intent, and returns the catalog operation that does it. */
  synchronized Optional<Operation> startClaim(Intent claimedIntent) {
    if (!isOpen() || intent.fingerprint() != null) {
      return Optional.empty();
    }
    state = State.WRITING;
    intent = claimedIntent;
    return Optional.of(
        new Operation.Update(intent.getPath(), requireNonNull(revision), intent.toBytes()));
  }

  /** Starts to delete the intent. Returns false unless it was open and held no refusal. */
  synchronized boolean startDiscard() {
    return isOpen() && intent.refusal() == null && startDeciding();
  }

  /**
   * Returns the operation of an {@link OverdueMarker}, if the intent is overdue and not yet marked.
   * The old revision is kept, so that no later write of this object can succeed.
   */
  synchronized Optional<Operation> startMarking() {
    if (revision == null
        || intent.isDiscarded()
        || intent.refusal() != null
        || !getLeaseAge().isOverdue()) {
      return Optional.empty();
    }
    intent = intent.toDiscarded();
    return Optional.of(
        new Operation.Update(intent.getPath(), requireNonNull(revision), intent.toBytes()));
  }

  /** Returns the refusals that a commit of this intent renews. */
  public List<StoredOutcome> getEarlierRefusals() {
    return earlierRefusals;
  }

  /** May read the store, so the serial section must not call it. */
  public void loadEarlierRefusals(OutcomeIndex outcomes) {
    earlierRefusals = outcomes.listEarlierRefusals(getIntent().key());
  }

  public synchronized KeyOutcome createOutcome(Outcome outcome) {
    return new KeyOutcome(
        KeyHash.of(intent.key()),
        requireNonNull(intent.fingerprint()),
        outcome,
        KeyOutcome.hashAttemptId(intent.getAttemptId()),
        intent.startTimeNanos());
  }

  /** Keeps the intent from being claimed. Returns false unless it was open. */
  public synchronized boolean startDeciding() {
    boolean wasOpen = state == State.OPEN;
    if (wasOpen) {
      state = State.DECIDING;
    }
    return wasOpen;
  }

  /** Reverts {@link #startDeciding}, if no batch holds the intent. */
  public synchronized void cancelDeciding() {
    state = State.OPEN;
  }

  public synchronized void markInBatch() {
    state = State.IN_BATCH;
  }

  void markRemoved(SequencerResponse response) {
    creation.complete(false);
    resolution.complete(response);
  }

  synchronized Operation createCreation() {
    return new Operation.Create(intent.getPath(), intent.toBytes());
  }

  public synchronized Operation createDeletion() {
    return new Operation.Delete(intent.getPath(), requireNonNull(revision));
  }

  /** Returns true until {@code maxDeferral} after the first call. */
  public synchronized boolean tryDefer(Duration maxDeferral) {
    if (deferralDeadline == null) {
      deferralDeadline = Deadline.createAfter(clock, maxDeferral);
    }
    return !deferralDeadline.hasPassed();
  }

  /** Records that the change set does not apply to {@code version}, and returns the first such. */
  public synchronized long recordRefusingVersion(long version) {
    firstRefusingVersion = Math.min(firstRefusingVersion, version);
    return firstRefusingVersion;
  }

  synchronized void renewLease() {
    renewedAtNanos = clock.getNanos();
    contactNanos = renewedAtNanos;
    downtime = Duration.ZERO;
    awaitedLeaseDeadline = null;
  }

  /** Renews the lease of an attempt whose client has disconnected, if a retry waits for it. */
  synchronized void renewOrphanedLease() {
    contactNanos = clock.getNanos();
    if (awaitedLeaseDeadline != null) {
      renewLease();
    }
  }

  /**
   * Shortens the lease of a node's attempt, because a dead node would otherwise delay the retry.
   */
  synchronized void markAwaited() {
    if (awaitedLeaseDeadline == null && intent.isRenewedByNode()) {
      awaitedLeaseDeadline = new Deadline(clock, contactNanos + AWAITED_LEASE_DURATION.toNanos());
    }
  }

  synchronized void restoreLeaseAge(LeaseAge age) {
    renewedAtNanos = clock.getNanos() - age.uptime().toNanos();
    downtime = age.downtime();
  }

  synchronized LeaseAge getLeaseAge() {
    return new LeaseAge(clock.getElapsedSince(renewedAtNanos), downtime);
  }

  synchronized boolean hasExpired() {
    boolean isBlockingRetry = awaitedLeaseDeadline != null && awaitedLeaseDeadline.hasPassed();
    return isOpen() && (isBlockingRetry || getLeaseAge().hasExpired());
  }
}
