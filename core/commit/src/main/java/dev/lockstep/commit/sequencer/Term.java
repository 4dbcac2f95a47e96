package dev.lockstep.commit.sequencer;

import dev.lockstep.catalog.Catalog;
import dev.lockstep.commit.conflict.IndexWriter;
import dev.lockstep.commit.outcome.FilterCache;
import dev.lockstep.commit.outcome.OutcomeIndex;
import dev.lockstep.commit.proto.CommitProtos.AttemptReference;
import dev.lockstep.commit.proto.CommitProtos.OpenRequest;
import dev.lockstep.commit.proto.CommitProtos.SequencerRequest;
import dev.lockstep.commit.proto.CommitProtos.SequencerResponse;
import dev.lockstep.commit.proto.CommitProtos.SubmitRequest;
import dev.lockstep.commit.request.Responses;
import dev.lockstep.commit.retention.Retention;
import dev.lockstep.commit.runtime.Scheduler;
import dev.lockstep.commit.runtime.Signal;
import dev.lockstep.commit.sequencer.failover.StandbyFeed;
import dev.lockstep.commit.sequencer.intent.IntentRecovery;
import dev.lockstep.commit.sequencer.intent.IntentTable;
import dev.lockstep.commit.sequencer.intent.OpenIntent;
import dev.lockstep.commit.sequencer.intent.OverdueMarker;
import dev.lockstep.commit.sequencer.screen.Reservations;
import dev.lockstep.commit.sequencer.screen.WriteLog;
import dev.lockstep.commit.warehouse.LaterPacks;
import dev.lockstep.commit.warehouse.RootEntry;
import dev.lockstep.common.ErrorCode;
import dev.lockstep.common.LockstepException;
import dev.lockstep.common.MemoryBudget;
import dev.lockstep.format.pack.NodeCache;
import dev.lockstep.format.root.Head;
import dev.lockstep.format.root.RootPointer;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The sequencer during one epoch. It loads its state after the epoch has fenced all predecessors,
 * and is the only writer of the root pointer and the intents until it ends. Thread-safe.
 */
final class Term {
  private static final Logger LOG = LoggerFactory.getLogger(Term.class);
  private static final Duration RETENTION_POLL_INTERVAL = Duration.ofSeconds(1);

  private final TermFence fence;
  private final IntentTable intents;
  private final OutcomeIndex outcomes;
  private final SerialSection serialSection;
  private final CommitHandler commitHandler;
  private final Publisher publisher;
  private final Admission admission;
  private final RowLocks rowLocks;
  private final Signal requestFinished;
  private final AtomicInteger activeRequestCount = new AtomicInteger();

  private volatile boolean isDraining;

  private Term(
      TermFence fence,
      IntentTable intents,
      OutcomeIndex outcomes,
      SerialSection serialSection,
      CommitHandler commitHandler,
      Publisher publisher,
      Admission admission,
      RowLocks rowLocks,
      Scheduler scheduler) {
    this.fence = fence;
    this.intents = intents;
    this.outcomes = outcomes;
    this.serialSection = serialSection;
    this.commitHandler = commitHandler;
    this.publisher = publisher;
    this.admission = admission;
    this.rowLocks = rowLocks;
    this.requestFinished = new Signal(scheduler);
  }

  /**
   * Loads the published state, publishes the epoch's first pack and starts the term's tasks. A read
   * that is retried continues from what the node's cache has loaded.
   */
  static Term startTerm(
      SequencerContext nodeContext,
      TermFence fence,
      TermStore store,
      FilterCache filterCache,
      StandbyFeed feed,
      PackSizeLimit sizeLimit) {
    SequencerContext context = nodeContext.withStore(store);
    Scheduler scheduler = context.scheduler();
    OverdueMarker marker =
        new OverdueMarker(context.catalog(), fence, context.downtimeEstimator(), scheduler);
    CompletableFuture<Boolean> firstPackPublished = new CompletableFuture<>();
    CompletableFuture<?> marking =
        CompletableFuture.runAsync(
            () -> marker.markInheritedIntents(firstPackPublished), scheduler);
    RootEntry root = store.callWithRetries(() -> RootEntry.readLatest(context.catalog()));
    if (!store.callWithRetries(() -> store.requireWrites(root.storePositions()))) {
      throw new LockstepException(
          ErrorCode.DATA_CORRUPTED,
          "this node's store lacks writes that the catalog has recorded; check that it is not a copy or on an older disk");
    }
    LaterPacks laterPacks = listLaterPacks(context, fence, store, filterCache, root.pointer());
    Adoption adoption =
        store.callWithRetries(() -> Adoption.loadState(context, fence, filterCache, laterPacks));
    OutcomeIndex outcomes = adoption.outcomes();
    IntentTable intents = new IntentTable(fence, outcomes, context.clusterClock(), scheduler);

    Reservations reservations = new Reservations(scheduler);
    RowLocks rowLocks = new RowLocks(scheduler);
    WriteLog writeLog =
        new WriteLog(adoption.root().version(), MemoryBudget.WRITE_LOG_BYTES, scheduler);
    IndexWriter indexWriter =
        store.callWithRetries(() -> openIndexWriter(context, fence, adoption.root()));
    Publisher publisher =
        new Publisher(context, fence, root, adoption.root(), intents, outcomes, feed, sizeLimit);
    BatchBuilder builder =
        new BatchBuilder(
            context,
            fence,
            adoption.outcomeWriter(),
            reservations,
            rowLocks,
            writeLog,
            indexWriter,
            publisher);
    fence.startDedicatedTask("publication", publisher::runPublications);
    // From here on, the object store alone shows that the packs that were not adopted are void.
    CompletableFuture<RootPointer> firstPublication = builder.sealFirstPack(adoption.intents());
    var _ = store.callWithRetries(() -> fence.waitForResult(firstPublication));
    firstPackPublished.complete(true);
    scheduler.getResult(marking);
    intents.addInherited(store.callWithRetries(() -> loadIntents(context, outcomes)));
    // A successor may have committed and deleted intents whose outcomes this term lacks.
    var _ = fence.transact(List.of());
    // The rest of the adopted ones, and any that a damaged catalog has brought back.
    intents.deleteAll(store.callWithRetries(intents::listFinished));

    if (sizeLimit.confirmLimit()) {
      builder.isolateCommits(sizeLimit);
    }
    Admission admission = new Admission(scheduler);
    SerialSection serial =
        new SerialSection(fence, builder, publisher, reservations, admission, scheduler);
    CommitHandler commitHandler =
        new CommitHandler(context, fence, serial, publisher, reservations, writeLog);
    Term term =
        new Term(
            fence,
            intents,
            outcomes,
            serial,
            commitHandler,
            publisher,
            admission,
            rowLocks,
            scheduler);
    IntentRecovery recovery =
        new IntentRecovery(
            context, fence, intents, marker, store, request -> term.handleRequest(request.build()));
    fence.startDedicatedTask("the serial section", serial::runBatches);
    recovery.resolveInheritedIntents();
    fence.startDedicatedTask("the recovery scan", recovery::runScans);
    fence.startTask("witness discovery", publisher::followWitnesses);
    return term;
  }

  /** Meanwhile loads the metadata of {@code published} that the first commits need. */
  private static LaterPacks listLaterPacks(
      SequencerContext context,
      TermFence fence,
      TermStore store,
      FilterCache filterCache,
      RootPointer published) {
    NodeCache nodeCache = context.nodeCache();
    CompletableFuture<LaterPacks> listing =
        context.scheduler().startTask(() -> LaterPacks.listPacks(store, published));
    // The last pack has the top levels of every tree that the first commits will change.
    store.runWithRetries(() -> nodeCache.prefetchPack(published.head()));
    Head head = store.callWithRetries(() -> Head.read(nodeCache, published));
    fence.startTask(
        "loading filters",
        () -> store.runWithRetries(() -> filterCache.prefetchFilters(nodeCache, head)));
    return context.scheduler().getResult(listing);
  }

  List<OpenIntent> listIntents() {
    return intents.listAll();
  }

  private static List<OpenIntent> loadIntents(SequencerContext context, OutcomeIndex outcomes) {
    List<OpenIntent> inherited = OpenIntent.loadAll(context.catalog(), context.scheduler());
    inherited.forEach(intent -> intent.loadEarlierRefusals(outcomes));
    return inherited;
  }

  private static IndexWriter openIndexWriter(
      SequencerContext context, TermFence fence, RootPointer root) {
    IndexWriter writer =
        context.candidateLoader().index().openWriter(Head.read(context.nodeCache(), root));
    fence.startTask(
        "following the retention period",
        () -> followRetentionPeriod(context.catalog(), fence, writer));
    return writer;
  }

  /** Blocks until the term ends. */
  private static void followRetentionPeriod(
      Catalog catalog, TermFence fence, IndexWriter indexWriter) {
    do {
      try {
        indexWriter.setRetentionPolicy(Retention.readPolicyStale(catalog));
      } catch (LockstepException e) {
        LOG.debug("cannot read the retention period", e);
      }
    } while (!fence.waitForEnd(RETENTION_POLL_INTERVAL));
  }

  boolean hasEnded() {
    return fence.hasEnded();
  }

  SequencerResponse handleRequest(SequencerRequest request) {
    activeRequestCount.incrementAndGet();
    try {
      if (isDraining || fence.hasEnded() || request.getMinEpoch() > fence.getEpoch()) {
        return Responses.createRetry("epoch=%d is over".formatted(fence.getEpoch()));
      }
      return dispatchRequest(request).toBuilder()
          .setEpoch(fence.getEpoch())
          .setOpenTicket(intents.createTicket())
          .setAcceptsDataPack(commitHandler.acceptsDataPack())
          .setIsOverloaded(admission.isOverloaded())
          .build();
    } catch (LockstepException e) {
      return Responses.createRetry(e.getMessage());
    } finally {
      activeRequestCount.decrementAndGet();
      requestFinished.wakeWaiters();
    }
  }

  /** Turns new requests away, and waits up to {@code timeout} for the others to be answered. */
  void drainRequests(Duration timeout) {
    isDraining = true;
    requestFinished.waitUntil(() -> activeRequestCount.get() == 0, timeout);
  }

  private SequencerResponse dispatchRequest(SequencerRequest request) {
    return switch (request.getCallCase()) {
      case OPEN ->
          answerAfterRenewal(request.getOpen().getKey(), () -> openAttempt(request.getOpen()));
      case RENEW -> intents.renewAttempts(request.getRenew());
      case LOOKUP ->
          answerAfterRenewal(request.getLookup(), () -> intents.lookUpKey(request.getLookup()));
      case SUBMIT ->
          request.getSubmit().hasOpen()
              ? openAndSubmit(request.getSubmit())
              : resolveAttempt(
                  request.getSubmit().getAttempt(),
                  intent -> submitChanges(intent, request.getSubmit()));
      case LOCK_ROWS ->
          resolveAttempt(
              request.getLockRows().getAttempt(),
              intent ->
                  Responses.PENDING.toBuilder()
                      .addAllLockedRows(rowLocks.lockRows(intent, request.getLockRows()))
                      .build());
      case DISCARD -> resolveAttempt(request.getDiscard(), this::discardAttempt);
      case VOTE_ON_EPOCH, EXCHANGE_CLOCKS, SEALED_PACKS, CALL_NOT_SET ->
          Responses.createError(ErrorCode.INTERNAL, "the sequencer does not know this request");
    };
  }

  /**
   * A client that reads the refusal of {@code key#N} starts the next run. If the refusal expired
   * during that run, a repeat of the job would commit under {@code key#N} as well.
   */
  private SequencerResponse answerAfterRenewal(String key, Supplier<SequencerResponse> answer) {
    SequencerResponse response = answer.get();
    if (!response.getFinished().hasRefusal() || !OutcomeIndex.isRunKey(key)) {
      return response;
    }
    outcomes.findExpiringRefusal(key).ifPresent(serialSection::renewRefusal);
    // The refusal may have expired before its renewal.
    return answer.get();
  }

  private SequencerResponse openAttempt(OpenRequest request) {
    if (request.hasClaimedAttemptId()) {
      return intents.claimAttempt(request);
    }
    if (isAdmitted(request)) {
      return intents.openAttempt(request, publisher.getPublishedPointer().version());
    }
    // An earlier submit of this attempt may have committed.
    SequencerResponse closed =
        request.hasAttemptId() ? intents.answerClosed(request.getKey()) : Responses.ABSENT;
    return closed.hasFinished()
        ? closed
        : Responses.createError(
            ErrorCode.OVERLOADED,
            intents.isFull()
                ? "MAX_OPEN_INTENTS=%d commits are in progress; retry later"
                    .formatted(IntentTable.MAX_OPEN_INTENTS)
                : "earlier commits are waiting for the sequencer, the object store or the catalog; retry later");
  }

  private boolean isAdmitted(OpenRequest request) {
    // A resent request must find the intent that it created.
    return intents.hasIntent(request.getKey())
        || (!intents.isFull()
            && (request.getIsMaintenance() || admission.tryAdmit(request.getDataset())));
  }

  /** The intent is written while the commit is screened, and waits for its batch. */
  private SequencerResponse openAndSubmit(SubmitRequest request) {
    OpenRequest open = request.getOpen();
    OpenIntent intent =
        intents
            .startOpenForSubmit(open, publisher.getPublishedPointer().version(), isAdmitted(open))
            .orElse(null);
    if (intent == null) {
      return Responses.NOT_OPENED;
    }
    SequencerResponse response =
        intent.isInBatch()
            ? fence.waitForResult(intent.getResolution())
            : submitChanges(intent, request);
    // The writer takes any other answer as proof of the intent.
    return fence.waitForResult(intent.getCreation())
        ? response
        : Responses.createRetry("the intent was not created");
  }

  private SequencerResponse submitChanges(OpenIntent intent, SubmitRequest request) {
    admission.addRequest(intent, intent.getDataset());
    try {
      SequencerResponse response = commitHandler.handleSubmit(intent, request);
      if (response.hasFinished()) {
        admission.recordOutcome();
      }
      return response;
    } finally {
      admission.removeRequest(intent);
    }
  }

  private SequencerResponse discardAttempt(OpenIntent intent) {
    return intents.tryDiscard(intent)
        ? Responses.ABSENT
        : serialSection.submitProposal(intent, new Proposal.Discard(Responses.ABSENT));
  }

  private SequencerResponse resolveAttempt(
      AttemptReference attempt, Function<OpenIntent, SequencerResponse> resolver) {
    OpenIntent intent = intents.findAttempt(attempt.getKey(), attempt.getAttemptId()).orElse(null);
    if (intent == null) {
      return intents.answerClosed(attempt.getKey());
    }
    return intent.isInBatch()
        ? fence.waitForResult(intent.getResolution())
        : resolver.apply(intent);
  }
}
