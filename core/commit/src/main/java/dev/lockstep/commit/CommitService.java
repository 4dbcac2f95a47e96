package dev.lockstep.commit;

import dev.lockstep.catalog.Catalog;
import dev.lockstep.commit.conflict.ConflictIndex;
import dev.lockstep.commit.election.Lease;
import dev.lockstep.commit.election.LeaseLocator;
import dev.lockstep.commit.election.NodeIdentity;
import dev.lockstep.commit.intent.Intent;
import dev.lockstep.commit.intent.Intents;
import dev.lockstep.commit.request.CandidateLoader;
import dev.lockstep.commit.request.ChangeHistory;
import dev.lockstep.commit.request.SequencerClient;
import dev.lockstep.commit.request.SequencerService;
import dev.lockstep.commit.request.SequencerTransport;
import dev.lockstep.commit.runtime.ClusterClock;
import dev.lockstep.commit.runtime.Scheduler;
import dev.lockstep.commit.sequencer.PublicationListener;
import dev.lockstep.commit.sequencer.Sequencer;
import dev.lockstep.commit.sequencer.SequencerContext;
import dev.lockstep.commit.sequencer.intent.DowntimeEstimator;
import dev.lockstep.commit.warehouse.CatalogFreshness;
import dev.lockstep.commit.warehouse.RootLowerBound;
import dev.lockstep.commit.warehouse.Warehouse;
import dev.lockstep.commit.witness.WitnessQuorum;
import dev.lockstep.common.MemoryBudget;
import dev.lockstep.format.edit.SealedPack;
import dev.lockstep.format.pack.NodeCache;
import dev.lockstep.storage.ObjectStore;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** One node's part in the commit protocol. Thread-safe. */
public final class CommitService implements AutoCloseable {
  private static final Duration DRAIN_TIMEOUT = Duration.ofSeconds(5);
  private static final Duration CLOCK_TIMEOUT = Duration.ofSeconds(5);
  private static final Duration LEASE_MAX_AGE = Duration.ofMillis(250);

  private final Catalog catalog;
  private final LeaseLocator locator;
  private final HeadTracker headTracker;
  private final ClusterClock clusterClock;
  private final CandidateLoader candidateLoader;
  private final Sequencer sequencer;
  private final AttemptRenewer renewer;
  private final ClockReporter clockReporter;
  private final Committer committer;

  private CommitService(
      CommitConfig config,
      Catalog catalog,
      ObjectStore store,
      NodeCache nodeCache,
      RootLowerBound lowerBound) {
    Scheduler scheduler = config.scheduler();
    NodeIdentity identity = config.identity();
    this.catalog = catalog;
    this.clusterClock =
        new ClusterClock(
            identity.name(), scheduler, store::estimateServerTime, catalog::estimateServerTime);
    this.candidateLoader =
        new CandidateLoader(
            new ConflictIndex(nodeCache, MemoryBudget.CONFLICT_INDEX_BYTES, scheduler),
            new ChangeHistory(nodeCache, store, MemoryBudget.CHANGE_HISTORY_BYTES, scheduler),
            scheduler);
    this.locator = new LeaseLocator(catalog, scheduler);
    WitnessQuorum witnesses = new WitnessQuorum(config.witnesses(), nodeCache, store, scheduler);
    this.headTracker = new HeadTracker(catalog, witnesses, lowerBound, scheduler);
    PublicationListener listener = new TrackingListener(headTracker, config.hooks().listener());
    this.sequencer =
        new Sequencer(
            identity,
            config.zone(),
            new SequencerContext(
                catalog,
                witnesses,
                store,
                nodeCache,
                candidateLoader,
                scheduler,
                clusterClock,
                new DowntimeEstimator(catalog, witnesses, scheduler),
                config.outcomePolicy(),
                config.hooks().withListener(listener)),
            locator,
            config.transport(),
            config.peers());
    SequencerTransport transport =
        new SequencerTransport() {
          @Override
          public byte[] sendRequest(String address, byte[] request) {
            return address.equals(identity.address())
                ? sequencer.handleRequest(request)
                : config.transport().sendRequest(address, request);
          }

          @Override
          public CompletableFuture<byte[]> startRequest(
              String address, byte[] request, Scheduler tasks) {
            return address.equals(identity.address())
                ? SequencerTransport.super.startRequest(address, request, tasks)
                : config.transport().startRequest(address, request, tasks);
          }
        };
    SequencerClient client = new SequencerClient(locator, transport, scheduler, clusterClock);
    this.renewer = new AttemptRenewer(client, scheduler);
    this.clockReporter = new ClockReporter(client, scheduler);
    this.committer =
        new Committer(identity.name(), client, locator, renewer, store, nodeCache, scheduler);
  }

  /**
   * Opens or creates the warehouse and starts the background tasks. It waits for a sequencer only
   * if the store holds commits beyond the catalog's root. The caller keeps ownership of {@code
   * catalog} and {@code store}.
   *
   * @throws dev.lockstep.common.LockstepException with {@code INVALID_REQUEST} if {@code catalog}
   *     and {@code store} do not belong together, {@code DATA_CORRUPTED} if the catalog is older
   *     than the store, and {@code UNAVAILABLE} if either is unreachable
   */
  public static CommitService start(
      CommitConfig config, Catalog catalog, ObjectStore store, NodeCache nodeCache) {
    Warehouse.openWarehouse(catalog, store, config.scheduler());
    RootLowerBound lowerBound = new RootLowerBound(store);
    // The first read must not wait for a sequencer, because this node may have to become it.
    lowerBound.markChecked(catalog.getConnectionId());
    CatalogFreshness freshness = CatalogFreshness.checkCatalog(catalog, store);
    CommitService service = new CommitService(config, catalog, store, nodeCache, lowerBound);
    service.headTracker.readLatest();
    config.scheduler().executeDedicated(service.renewer::runRenewals);
    if (config.hasSequencerDuty()) {
      service.sequencer.startDuty();
    }
    config
        .scheduler()
        .execute(() -> service.clockReporter.runReports(service.sequencer::isStandby));
    try {
      if (freshness.isPending()) {
        freshness.waitUntilCurrent(config.scheduler());
        service.headTracker.readFromCatalog();
      }
    } catch (RuntimeException e) {
      service.close();
      throw e;
    }
    return service;
  }

  public Committer getCommitter() {
    return committer;
  }

  public Instant getClusterTime() {
    return clusterClock.getTime();
  }

  /**
   * Like {@link #getClusterTime}, after asking the sequencer.
   *
   * @throws dev.lockstep.common.LockstepException with {@code UNAVAILABLE} if that fails
   */
  public Instant readClusterTime() {
    clockReporter.exchangeReadings(CLOCK_TIMEOUT);
    return clusterClock.getTime();
  }

  /** Returns whether the nodes' clocks disagree, and nothing shows which of them is right. */
  public boolean isClusterTimeDisputed() {
    return clusterClock.isDisputed();
  }

  /** See {@link ClusterClock#hasRemotePeer}. */
  public boolean hasRemotePeerClock() {
    return clusterClock.hasRemotePeer();
  }

  /** See {@link ClusterClock#getEarliestTime}. */
  public Instant getEarliestClockTime() {
    return clusterClock.getEarliestTime();
  }

  public CandidateLoader getCandidateLoader() {
    return candidateLoader;
  }

  public HeadTracker getHeadTracker() {
    return headTracker;
  }

  /** Returns the handler for what other nodes send to this node's address. */
  public SequencerService getSequencerService() {
    return sequencer;
  }

  public boolean isSequencer() {
    return sequencer.isActive();
  }

  /** Returns the node that recently held the epoch. It may be dead. Reads one catalog replica. */
  public Optional<NodeIdentity> findSequencer() {
    return Optional.of(locator.getLease(LEASE_MAX_AGE)).filter(Lease::hasHolder).map(Lease::holder);
  }

  public List<Intent> listIntents() {
    return Intents.listIntents(catalog).stream().filter(intent -> !intent.isDiscarded()).toList();
  }

  public int countIntents() {
    return Intents.countIntents(catalog);
  }

  /** Lets this node's open attempts finish, then hands over the epoch if this node holds it. */
  @Override
  public void close() {
    clockReporter.stopReports();
    renewer.drainAttempts(DRAIN_TIMEOUT);
    sequencer.close();
  }

  private record TrackingListener(HeadTracker tracker, PublicationListener delegate)
      implements PublicationListener {
    @Override
    public void onSealed(SealedPack pack) {
      delegate.onSealed(pack);
    }

    @Override
    public void onPublished(SealedPack pack) {
      tracker.offer(pack.getPointer());
      delegate.onPublished(pack);
    }
  }
}
