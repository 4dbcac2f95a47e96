package dev.lockstep.commit.sequencer.intent;

import com.google.common.collect.Lists;
import dev.lockstep.catalog.Operation;
import dev.lockstep.commit.intent.Intent;
import dev.lockstep.commit.outcome.Fingerprint;
import dev.lockstep.commit.outcome.KeyHash;
import dev.lockstep.commit.outcome.KeyOutcome;
import dev.lockstep.commit.outcome.OutcomeIndex;
import dev.lockstep.commit.proto.CommitProtos.AttemptReference;
import dev.lockstep.commit.proto.CommitProtos.OpenRequest;
import dev.lockstep.commit.proto.CommitProtos.OpenTicket;
import dev.lockstep.commit.proto.CommitProtos.RenewRequest;
import dev.lockstep.commit.proto.CommitProtos.SequencerResponse;
import dev.lockstep.commit.request.Responses;
import dev.lockstep.commit.runtime.ClusterClock;
import dev.lockstep.commit.runtime.Scheduler;
import dev.lockstep.commit.sequencer.Publisher;
import dev.lockstep.commit.sequencer.TermFence;
import dev.lockstep.commit.sequencer.intent.UsedAttemptIds.Use;
import dev.lockstep.format.data.StagingPrefix;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;

/**
 * All intents, by idempotency key. Thread-safe.
 *
 * <p>Every write to an intent is fenced by the epoch, so the table that a term loads at its start
 * stays an exact copy of the catalog. An outcome enters the {@link OutcomeIndex} before its intent
 * leaves this table: a reader that checks the table first and the index second misses neither.
 */
public final class IntentTable {
  public static final int MAX_OPEN_INTENTS = 20_000;

  private static final Duration MAX_PENDING_WAIT = Duration.ofSeconds(1);

  private final TermFence fence;
  private final IntentWriter writer;
  private final OutcomeIndex outcomes;
  private final ClusterClock clock;
  private final Scheduler scheduler;
  private final Map<String, OpenIntent> intentsByKey = new ConcurrentHashMap<>();

  /** Its lock makes a check of an id atomic with the addition or removal of that attempt. */
  private final UsedAttemptIds usedIds;

  public IntentTable(
      TermFence fence, OutcomeIndex outcomes, ClusterClock clock, Scheduler scheduler) {
    this.fence = fence;
    this.usedIds = new UsedAttemptIds(fence.getEpoch());
    this.writer = new IntentWriter(fence, scheduler);
    this.outcomes = outcomes;
    this.scheduler = scheduler;
    this.clock = clock;
  }

  /** Adds the intents of earlier terms, once this one has published its first pack. */
  public void addInherited(List<OpenIntent> intents) {
    intents.forEach(intent -> intentsByKey.put(intent.getIntent().key(), intent));
    var _ =
        discardAll(intents.stream().filter(intent -> intent.getIntent().isDiscarded()).toList());
  }

  public OpenTicket createTicket() {
    synchronized (usedIds) {
      return usedIds.createTicket();
    }
  }

  public boolean isFull() {
    return intentsByKey.size() >= MAX_OPEN_INTENTS;
  }

  /** Creates a durable intent, unless the key has an outcome or another open attempt. */
  public SequencerResponse openAttempt(OpenRequest request, long baseVersion) {
    OpenIntent created = createOpenIntent(request, baseVersion);
    OpenIntent existing;
    boolean isClosed;
    synchronized (usedIds) {
      if (request.hasAttemptId() && !usedIds.isValid(request.getTicket())) {
        return Responses.NOT_OPENED;
      }
      isClosed = usedIds.contains(request.getAttemptId(), Use.CLOSED);
      existing = isClosed ? null : intentsByKey.putIfAbsent(request.getKey(), created);
    }
    if (isClosed) {
      return answerClosed(request.getKey());
    }
    if (existing != null) {
      return answerDuplicate(existing, request);
    }
    Optional<KeyOutcome> outcome = lookUpNewKey(created);
    // The write's success also proves that the epoch was current, so the lookup was not stale.
    return outcome.isPresent()
        ? Responses.createFinished(outcome.get())
        : writeIntent(created, created.createCreation());
  }

  /**
   * Starts to create the intent of a submit that has stored nothing, or finds the one that a copy
   * of that submit has created. If it returns empty, no later copy succeeds either.
   */
  public Optional<OpenIntent> startOpenForSubmit(
      OpenRequest request, long baseVersion, boolean isAdmitted) {
    OpenIntent created = createOpenIntent(request, baseVersion);
    String attemptId = request.getAttemptId();
    synchronized (usedIds) {
      Optional<OpenIntent> existing = findAttempt(request.getKey(), attemptId);
      if (!usedIds.isValid(request.getTicket())
          || usedIds.contains(attemptId, Use.SUBMIT_DECLINED)) {
        return Optional.empty();
      }
      if (existing.isPresent()) {
        return existing;
      }
      if (!isAdmitted
          || usedIds.contains(attemptId, Use.CLOSED)
          || intentsByKey.putIfAbsent(request.getKey(), created) != null) {
        usedIds.add(attemptId, Use.SUBMIT_DECLINED);
        return Optional.empty();
      }
    }
    if (lookUpNewKey(created).isPresent()) {
      return Optional.empty();
    }
    created.markDecidable();
    // A failed write ends the term.
    var _ = writer.startWrite(created.createCreation(), scheduler).thenAccept(created::markWritten);
    return Optional.of(created);
  }

  private OpenIntent createOpenIntent(OpenRequest request, long baseVersion) {
    // With an id that is chosen here, a duplicate request can never revive a resolved attempt.
    StagingPrefix prefix =
        request.hasAttemptId()
            ? new StagingPrefix(request.getAttemptId())
            : StagingPrefix.generate(scheduler.getRandom());
    OpenIntent created = new OpenIntent(createIntent(request, prefix, baseVersion), scheduler);
    created.setDataset(request.getDataset());
    return created;
  }

  /** Removes {@code created}, which is not in the catalog yet, unless its key has no outcome. */
  private Optional<KeyOutcome> lookUpNewKey(OpenIntent created) {
    String key = created.getIntent().key();
    try {
      Optional<KeyOutcome> outcome = outcomes.findOutcome(KeyHash.of(key));
      if (outcome.isPresent()) {
        removeIntent(created, Responses.ABSENT);
      } else {
        created.loadEarlierRefusals(outcomes);
      }
      return outcome;
    } catch (RuntimeException e) {
      // The id stays usable for the request's next copy.
      intentsByKey.remove(key, created);
      created.markRemoved(Responses.ABSENT);
      throw e;
    }
  }

  /** Gives a client's attempt its fingerprint, and the caller the sole right to complete it. */
  public SequencerResponse claimAttempt(OpenRequest request) {
    Optional<OpenIntent> found = findAttempt(request.getKey(), request.getClaimedAttemptId());
    if (found.isEmpty()) {
      return answerClosed(request.getKey());
    }
    OpenIntent intent = found.get();
    Optional<Operation> update =
        intent.startClaim(
            createIntent(
                request, intent.getIntent().stagingPrefix(), intent.getIntent().baseVersion()));
    return update.isPresent()
        ? writeIntent(intent, update.get())
        : answerDuplicate(intent, request);
  }

  /** Extends leases. Answers "pending" if all attempts are open, and "absent" otherwise. */
  public SequencerResponse renewAttempts(RenewRequest request) {
    boolean areAllOpen = true;
    for (AttemptReference attempt : request.getAttemptsList()) {
      Optional<OpenIntent> found = findAttempt(attempt.getKey(), attempt.getAttemptId());
      areAllOpen &= found.isPresent();
      found
          .filter(intent -> !request.getFromClient() || intent.getIntent().fingerprint() == null)
          .ifPresent(OpenIntent::renewLease);
    }
    for (AttemptReference attempt : request.getOrphanedAttemptsList()) {
      findAttempt(attempt.getKey(), attempt.getAttemptId())
          .ifPresent(OpenIntent::renewOrphanedLease);
    }
    return areAllOpen ? Responses.PENDING : Responses.ABSENT;
  }

  public SequencerResponse lookUpKey(String key) {
    OpenIntent intent = intentsByKey.get(key);
    if (intent != null && intent.isInBatch()) {
      // The swap may already have been applied, so readers may already see the commit.
      return fence.waitForResult(intent.getResolution());
    }
    SequencerResponse withoutOutcome = intent == null ? Responses.ABSENT : Responses.PENDING;
    return outcomes
        .findOutcome(KeyHash.of(key))
        .map(Responses::createFinished)
        .orElse(withoutOutcome);
  }

  /** Answers a request about an attempt that {@link #findAttempt} did not find. */
  public SequencerResponse answerClosed(String key) {
    return outcomes
        .findOutcome(KeyHash.of(key))
        .map(Responses::createFinished)
        .orElse(Responses.ABSENT);
  }

  public boolean hasIntent(String key) {
    return intentsByKey.containsKey(key);
  }

  public Optional<OpenIntent> findAttempt(String key, String attemptId) {
    return Optional.ofNullable(intentsByKey.get(key))
        .filter(intent -> intent.getIntent().getAttemptId().equals(attemptId));
  }

  public List<OpenIntent> listAll() {
    return List.copyOf(intentsByKey.values());
  }

  /**
   * Discards the attempt with one catalog write, which does not wait for the store as a batch does.
   *
   * @return false if the intent is not open or holds a refusal, so that a batch must resolve it
   */
  public boolean tryDiscard(OpenIntent intent) {
    return discardAll(List.of(intent)) > 0;
  }

  /** Like {@link #tryDiscard} for each of {@code intents}, and returns the number discarded. */
  int discardAll(List<OpenIntent> intents) {
    List<OpenIntent> discarded = intents.stream().filter(OpenIntent::startDiscard).toList();
    deleteAll(discarded);
    return discarded.size();
  }

  /** Deletes {@code intents}, which no other thread may be resolving. */
  public void deleteAll(List<OpenIntent> intents) {
    for (List<OpenIntent> group : Lists.partition(intents, Publisher.MAX_INTENTS_PER_TRANSACTION)) {
      var _ = fence.transact(Lists.transform(group, OpenIntent::createDeletion));
      group.forEach(intent -> removeIntent(intent, Responses.ABSENT));
    }
  }

  /** Returns the intents whose keys have an outcome. */
  public List<OpenIntent> listFinished() {
    return listAll().stream()
        .filter(intent -> outcomes.findOutcome(KeyHash.of(intent.getIntent().key())).isPresent())
        .toList();
  }

  /** Forgets an intent that is not in the catalog, and answers those who wait for it. */
  public void removeIntent(OpenIntent intent, SequencerResponse response) {
    synchronized (usedIds) {
      usedIds.add(intent.getIntent().getAttemptId(), Use.CLOSED);
      intentsByKey.remove(intent.getIntent().key(), intent);
    }
    intent.markRemoved(response);
  }

  private SequencerResponse answerDuplicate(OpenIntent existing, OpenRequest request) {

    if (existing.isOwnedBy(request.getOwnerToken())) {
      existing.renewLease();
      return Responses.createOpened(existing.getIntent().getAttemptId());
    }
    if (request.hasFingerprint() || request.getIsInteractive()) {
      existing.markAwaited();
    }
    scheduler.waitFor(existing.getResolution(), MAX_PENDING_WAIT);
    return Responses.PENDING;
  }

  private SequencerResponse writeIntent(OpenIntent intent, Operation write) {
    intent.markWritten(writer.writeIntent(write));
    return Responses.createOpened(intent.getIntent().getAttemptId());
  }

  private Intent createIntent(OpenRequest request, StagingPrefix stagingPrefix, long baseVersion) {
    return new Intent(
        request.getKey(),
        stagingPrefix,
        request.getOwnerName(),
        request.getOwnerToken(),
        request.hasFingerprint() ? new Fingerprint(request.getFingerprint()) : null,
        clock.getTime(),
        baseVersion,
        null,
        request.getIsInteractive(),
        /* isDiscarded= */ false,
        request.getStartTimeNanos());
  }
}
