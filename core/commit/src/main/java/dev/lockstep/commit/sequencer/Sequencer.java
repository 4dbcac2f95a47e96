package dev.lockstep.commit.sequencer;

import com.google.protobuf.UnsafeByteOperations;
import dev.lockstep.commit.election.Candidate;
import dev.lockstep.commit.election.ClusterPeers;
import dev.lockstep.commit.election.Heartbeat;
import dev.lockstep.commit.election.Lease;
import dev.lockstep.commit.election.LeaseLocator;
import dev.lockstep.commit.election.NodeIdentity;
import dev.lockstep.commit.outcome.FilterCache;
import dev.lockstep.commit.proto.CommitProtos.SequencerRequest;
import dev.lockstep.commit.proto.CommitProtos.SequencerResponse;
import dev.lockstep.commit.request.Responses;
import dev.lockstep.commit.request.SequencerService;
import dev.lockstep.commit.request.SequencerTransport;
import dev.lockstep.commit.runtime.Deadline;
import dev.lockstep.commit.runtime.Scheduler;
import dev.lockstep.commit.runtime.Signal;
import dev.lockstep.commit.sequencer.failover.ResignationPolicy;
import dev.lockstep.commit.sequencer.failover.SequencerMonitor;
import dev.lockstep.commit.sequencer.failover.SequencerObserver;
import dev.lockstep.commit.sequencer.failover.SlowTermPolicy;
import dev.lockstep.commit.sequencer.failover.StandbyFeed;
import dev.lockstep.commit.sequencer.failover.StandbyWarmer;
import dev.lockstep.commit.sequencer.failover.StoreProbe;
import dev.lockstep.commit.sequencer.intent.OpenIntent;
import dev.lockstep.commit.sequencer.intent.StoredLeaseAges;
import dev.lockstep.format.Messages;
import dev.lockstep.format.pack.NodeFetcher;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A node's sequencer duty: it stands by, and runs one {@link Term} for each epoch that it takes.
 * Thread-safe.
 */
public final class Sequencer implements SequencerService, AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(Sequencer.class);
  private static final Duration DRAIN_TIMEOUT = Duration.ofSeconds(3);
  private static final Duration MAX_START_WAIT = Duration.ofMillis(500);

  /** Longer than the heartbeat timeout, so that a node that reaches the store takes over. */
  private static final Duration DELAY_AFTER_FAILED_START = Duration.ofSeconds(3);

  private final ClusterPeers peers;
  private final SequencerContext context;
  private final Scheduler scheduler;
  private final Candidate candidate;
  private final FilterCache filterCache;
  private final StoreProbe storeProbe;
  private final PackSizeLimit packSizeLimit;
  private final SequencerMonitor monitor;
  private final SequencerObserver observer;
  private final ResignationPolicy resignationPolicy;
  private final SequencerTransport transport;
  private final StandbyWarmer warmer;
  private final Signal dutyChanged;
  private final AtomicReference<@Nullable Lease> failingLease = new AtomicReference<>();
  private final CompletableFuture<Boolean> stopRequest = new CompletableFuture<>();

  private volatile CompletableFuture<?> duty = CompletableFuture.completedFuture(true);
  private volatile @Nullable Term term;
  private volatile @Nullable TermStore termStore;
  private volatile @Nullable StandbyFeed standbyFeed;

  public Sequencer(
      NodeIdentity identity,
      String zone,
      SequencerContext context,
      LeaseLocator locator,
      SequencerTransport transport,
      ClusterPeers peers) {
    this.peers = peers;
    this.context = context;
    this.scheduler = context.scheduler();
    this.dutyChanged = new Signal(scheduler);
    this.candidate = new Candidate(context.catalog(), identity, zone, scheduler);
    this.filterCache =
        new FilterCache(
            refs ->
                NodeFetcher.fillMissing(
                    refs,
                    context.nodeCache()::findCached,
                    new NodeFetcher(context.store()::getRange)),
            scheduler,
            context.outcomePolicy());
    this.transport = transport;
    this.warmer = new StandbyWarmer(context, filterCache);
    this.storeProbe = new StoreProbe(context.store(), scheduler);
    this.packSizeLimit = new PackSizeLimit(storeProbe);
    this.observer = new SequencerObserver(identity, locator, transport, scheduler);
    this.resignationPolicy = new ResignationPolicy(identity, candidate, transport, scheduler);
    this.monitor =
        new SequencerMonitor(
            identity, candidate, locator, transport, storeProbe, peers, resignationPolicy);
  }

  /** Starts to compete for the epoch. Until then, every request is answered with "retry". */
  public void startDuty() {
    observeLeaseAges();
    duty = CompletableFuture.runAsync(this::runDuty, scheduler);
    scheduler.execute(this::runMonitor);
    scheduler.execute(this::runDowntimeObservations);
    scheduler.execute(this::runWarmer);
  }

  /** Returns whether this node sequences commits, as far as it knows. */
  public boolean isActive() {
    Term current = term;
    return current != null && !current.hasEnded();
  }

  public boolean isStandby() {
    return candidate.isStandby();
  }

  @Override
  public byte[] handleRequest(byte[] encodedRequest) {
    SequencerRequest request =
        Messages.parseWithoutCopying(
            SequencerRequest.parser(), UnsafeByteOperations.unsafeWrap(encodedRequest));
    if (request.hasSealedPacks()) {
      candidate.recordSequencerProgress();
      warmer.addPacks(request.getSealedPacks());
      return new byte[0];
    }
    context.clusterClock().recordRequestReading(request.getClock());
    SequencerResponse.Builder response = createResponse(request).toBuilder();
    return response
        .setClock(context.clusterClock().createResponseReading(request.getClock().getNodeName()))
        .build()
        .toByteArray();
  }

  private SequencerResponse createResponse(SequencerRequest request) {
    if (request.hasVoteOnEpoch()) {
      StandbyFeed feed = standbyFeed;
      boolean hasOtherHotStandby =
          feed != null
              && !feed.recordProbe(request.getStandbyAddress(), request.getIsStandbySlow());
      boolean isFailing = isEpochFailing(request.getVoteOnEpoch(), request.getStandbyAddress());
      if (!isFailing && request.getIsLongPoll()) {
        scheduler.sleep(SequencerMonitor.PROBE_INTERVAL);
      }
      return Responses.createVote(
          isFailing,
          hasOtherHotStandby,
          isFailing ? 0 : getFailingPutBytes(request.getVoteOnEpoch()));
    }
    if (request.hasExchangeClocks()) {
      return SequencerResponse.newBuilder()
          .setIsStoreUnresponsive(request.getProbesStore() && !storeProbe.isWriteConfirmed())
          .setIsSlow(peers.isSelfSlow())
          .build();
    }
    // A caller that is turned away would sleep through the start.
    dutyChanged.waitUntil(() -> term != null || termStore == null, MAX_START_WAIT);
    Term current = term;
    return current == null
        ? Responses.createRetry("the node is not the sequencer")
        : current.handleRequest(request);
  }

  /** Publishes the commits that were accepted, and hands the epoch to a standby. */
  @Override
  public void close() {
    stopRequest.complete(true);
    dutyChanged.wakeWaiters();
    scheduler.waitFor(duty, DRAIN_TIMEOUT.multipliedBy(2));
  }

  private void runDuty() {
    boolean mayHoldLease = true;
    while (!stopRequest.isDone()) {
      try {
        Optional<Lease> lease = mayHoldLease ? candidate.replaceOwnLease() : pollSequencer();
        if (lease.isPresent()) {
          mayHoldLease = runTerm(lease.get());
        } else if (mayHoldLease) {
          mayHoldLease = false;
        } else {
          dutyChanged.waitUntil(
              () -> stopRequest.isDone() || failingLease.get() != null, candidate.getPollDelay());
        }
      } catch (RuntimeException e) {
        LOG.warn("cannot take part in the sequencer election: {}", e.getMessage());
        // A takeover with an unknown result may have been applied.
        mayHoldLease = true;
        scheduler.waitFor(stopRequest, candidate.getPollDelay());
      }
    }
    candidate.close();
  }

  private Optional<Lease> pollSequencer() {
    candidate.setSlow(peers.isSelfSlow());
    Lease failing = failingLease.getAndSet(null);
    return failing == null ? candidate.pollHeartbeat() : candidate.replaceLease(failing);
  }

  private void runMonitor() {
    Deadline nextProbe = Deadline.createAfter(scheduler, SequencerMonitor.PROBE_INTERVAL);
    while (!scheduler.waitFor(stopRequest, nextProbe.getRemaining())) {
      nextProbe = Deadline.createAfter(scheduler, SequencerMonitor.PROBE_INTERVAL);
      try {
        if (candidate.isStandby() && termStore == null) {
          monitor.probeSequencer().ifPresent(failingLease::set);
          dutyChanged.wakeWaiters();
        }
      } catch (RuntimeException e) {
        LOG.debug("cannot probe the sequencer", e);
      }
    }
  }

  private void runDowntimeObservations() {
    while (!scheduler.waitFor(stopRequest, StoredLeaseAges.INTERVAL)) {
      if (candidate.isStandby() || isActive()) {
        observeLeaseAges();
      } else {
        context.downtimeEstimator().clearObservations();
      }
    }
  }

  private void observeLeaseAges() {
    try {
      context.downtimeEstimator().observeRevision();
    } catch (RuntimeException e) {
      LOG.debug("cannot read the lease ages", e);
    }
  }

  private boolean isEpochFailing(long epoch, String standbyAddress) {
    TermStore store = termStore;
    if (store == null || store.getEpoch() != epoch) {
      boolean isSuspected =
          candidate.isStandby()
              ? monitor.getSuspectedEpoch() == epoch
              : observer.isEpochSuspected(epoch);
      // Two unreachable nodes would otherwise depose each other in turn.
      return isSuspected && observer.isReachable(standbyAddress);
    }
    // A write probe leaves an object to delete, so a call that is merely slow gets a read probe.
    boolean hasFailedProbe =
        store.isStalled()
            ? storeProbe.isStoreUnwritable()
            : store.hasSlowCall() && storeProbe.isStoreUnreachable();
    return hasFailedProbe && store.hasSlowCall();
  }

  private int getFailingPutBytes(long epoch) {
    TermStore store = termStore;
    return store == null || store.getEpoch() != epoch
        ? 0
        : Math.max(store.getFailingPutBytes(), packSizeLimit.getRefusedBytes());
  }

  private void runWarmer() {
    while (!scheduler.waitFor(stopRequest, StandbyWarmer.INTERVAL)) {
      try {
        if (candidate.isStandby() && termStore == null) {
          warmer.runStep();
        }
      } catch (RuntimeException e) {
        LOG.debug("cannot load the state for a takeover", e);
      }
    }
  }

  /** Blocks until the term ends, and returns whether this node should take the next epoch. */
  private boolean runTerm(Lease lease) {
    TermFence fence = new TermFence(context.catalog(), lease, scheduler);
    Heartbeat heartbeat = new Heartbeat(context.catalog(), lease);
    SlowTermPolicy slowTermPolicy = new SlowTermPolicy(scheduler, peers.isSelfSlow());
    TermStore store = new TermStore(context.store(), fence, scheduler);
    termStore = store;
    StandbyFeed feed = new StandbyFeed(transport, fence, scheduler);
    standbyFeed = feed;
    fence.startTask("the feed of the standby", feed::runSends);
    fence.startDedicatedTask("heartbeat", () -> writeHeartbeats(heartbeat, fence));
    // Concurrent, so that a start that waits for the store does not delay a shutdown.
    CompletableFuture<Term> start = scheduler.startTask(() -> startTerm(fence, store, feed));
    boolean hasStarted = waitForStart(start, fence);
    if (hasStarted) {
      term = scheduler.getResult(start);
      dutyChanged.wakeWaiters();
    }
    boolean hasResigned = false;
    do {
      boolean isTooSlow = slowTermPolicy.shouldResign(peers.isSelfSlow());
      // A standby without a third node has no majority against this one, however faulty it is.
      hasResigned |= (peers.isUnreachableForPeers() || isTooSlow) && resignationPolicy.tryResign();
      if (stopRequest.isDone() || hasResigned) {
        Optional.ofNullable(term).ifPresent(started -> prepareHandover(started, fence));
        fence.endTerm(
            !hasResigned
                ? "the node is shutting down"
                : isTooSlow
                    ? "this node is much slower than its peers"
                    : "no node can reach this one");
        heartbeat.releaseLease();
      }
    } while (!fence.waitForEnd(Heartbeat.INTERVAL));
    term = null;
    termStore = null;
    standbyFeed = null;
    // Such a term ends before a PutComparison could, and the next one would fail alike.
    if (!hasResigned && hasStarted && store.hasRefusedPut() && resignationPolicy.tryResign()) {
      LOG.warn("resigning after epoch={}: the store has refused a write", lease.epoch());
      heartbeat.releaseLease();
      hasResigned = true;
    }
    if (!hasResigned && (hasStarted || fence.hasFailedTransaction())) {
      return true;
    }
    scheduler.waitFor(stopRequest, DELAY_AFTER_FAILED_START);
    return false;
  }

  private void prepareHandover(Term current, TermFence fence) {
    current.drainRequests(DRAIN_TIMEOUT);
    List<OpenIntent> intents = current.listIntents();
    if (intents.isEmpty()) {
      return;
    }
    try {
      new StoredLeaseAges(fence, context.downtimeEstimator())
          .storeFinalAges(context.catalog(), intents);
    } catch (RuntimeException e) {
      LOG.debug("cannot store the lease ages", e);
    }
  }

  private Term startTerm(TermFence fence, TermStore store, StandbyFeed feed) {
    try {
      store.runWithRetries(context.hooks().termCheck());
      Term started = Term.startTerm(context, fence, store, filterCache, feed, packSizeLimit);
      LOG.atLevel(fence.getLogLevel()).log("sequencer epoch={} started", fence.getEpoch());
      return started;
    } catch (RuntimeException e) {
      LOG.warn("cannot start epoch={}", fence.getEpoch(), e);
      fence.endTerm("it could not start");
      throw e;
    }
  }

  /** Returns whether {@code start} has succeeded before the term ended or a stop was requested. */
  private boolean waitForStart(CompletableFuture<Term> start, TermFence fence) {
    while (!scheduler.waitFor(start, Heartbeat.INTERVAL)) {
      if (fence.hasEnded() || stopRequest.isDone()) {
        return false;
      }
    }
    return !start.isCompletedExceptionally();
  }

  private static void writeHeartbeats(Heartbeat heartbeat, TermFence fence) {
    while (!fence.waitForEnd(Heartbeat.INTERVAL)) {
      if (!heartbeat.writeHeartbeat()) {
        fence.endTerm("another node took the epoch");
      }
    }
  }
}
