package dev.lockstep.server;

import static java.util.Objects.requireNonNull;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import dev.lockstep.catalog.Catalog;
import dev.lockstep.cluster.CatalogAccessCheck;
import dev.lockstep.cluster.ImpairmentCheck;
import dev.lockstep.cluster.PeerChecks;
import dev.lockstep.cluster.ReachabilityCheck;
import dev.lockstep.cluster.SequencerRpc;
import dev.lockstep.cluster.SharedFaultCheck;
import dev.lockstep.cluster.SharedStoreCheck;
import dev.lockstep.cluster.SlownessCheck;
import dev.lockstep.cluster.feed.FeedFollower;
import dev.lockstep.cluster.feed.FeedPublisher;
import dev.lockstep.cluster.feed.FilePusher;
import dev.lockstep.cluster.feed.FilePushingStore;
import dev.lockstep.cluster.feed.FileReceiver;
import dev.lockstep.cluster.feed.LookupColumnClient;
import dev.lockstep.cluster.feed.PackBlockCache;
import dev.lockstep.cluster.feed.Pusher;
import dev.lockstep.cluster.feed.RecentPacks;
import dev.lockstep.cluster.feed.SequencerRangeReader;
import dev.lockstep.cluster.membership.ClusterView;
import dev.lockstep.cluster.membership.Duty;
import dev.lockstep.cluster.membership.Member;
import dev.lockstep.cluster.membership.Membership;
import dev.lockstep.cluster.membership.ShardOptions;
import dev.lockstep.cluster.routing.QueryRouter;
import dev.lockstep.cluster.rpc.RpcClient;
import dev.lockstep.cluster.rpc.RpcSecurity;
import dev.lockstep.cluster.rpc.RpcServer;
import dev.lockstep.commit.CommitConfig;
import dev.lockstep.commit.CommitService;
import dev.lockstep.commit.HeadTracker;
import dev.lockstep.commit.election.NodeIdentity;
import dev.lockstep.commit.request.ConflictChecker;
import dev.lockstep.commit.retention.Retention;
import dev.lockstep.commit.retention.RetentionPolicy;
import dev.lockstep.commit.retention.SnapshotResolver;
import dev.lockstep.commit.runtime.ConcurrentRangeReader;
import dev.lockstep.commit.runtime.Scheduler;
import dev.lockstep.commit.runtime.SystemScheduler;
import dev.lockstep.commit.sequencer.SequencerHooks;
import dev.lockstep.commit.warehouse.IdentityCheckingCatalog;
import dev.lockstep.commit.warehouse.IdentityCheckingStore;
import dev.lockstep.commit.warehouse.Warehouse;
import dev.lockstep.common.ErrorCode;
import dev.lockstep.common.Futures;
import dev.lockstep.common.LockstepException;
import dev.lockstep.common.MemoryBudget;
import dev.lockstep.common.MonotonicClock;
import dev.lockstep.common.TenantShares;
import dev.lockstep.format.pack.NodeCache;
import dev.lockstep.maintenance.Maintenance;
import dev.lockstep.maintenance.MaintenanceContext;
import dev.lockstep.maintenance.backup.BackupService;
import dev.lockstep.maintenance.expiry.ConfirmedClock;
import dev.lockstep.maintenance.throttle.BacklogThrottle;
import dev.lockstep.maintenance.throttle.UpsertThrottle;
import dev.lockstep.query.QueryConfig;
import dev.lockstep.query.QueryEngine;
import dev.lockstep.query.engine.DuckDbQueryEngine;
import dev.lockstep.scan.resident.ResidentLimits;
import dev.lockstep.server.auth.AccessLog;
import dev.lockstep.server.auth.TokenStore;
import dev.lockstep.server.metrics.ComponentMetrics;
import dev.lockstep.server.metrics.HistorySampler;
import dev.lockstep.server.metrics.NodeMetrics;
import dev.lockstep.server.query.ClusterStatements;
import dev.lockstep.server.query.ForwardedQueryHandler;
import dev.lockstep.server.query.LatestVersionMonitor;
import dev.lockstep.server.query.LocalExecutor;
import dev.lockstep.server.query.QueryLog;
import dev.lockstep.server.query.QueryService;
import dev.lockstep.server.query.RemoteFragments;
import dev.lockstep.server.query.ReplicaWarmer;
import dev.lockstep.server.query.ShapeGossip;
import dev.lockstep.server.query.ShardWarmer;
import dev.lockstep.server.query.SlowQueryLog;
import dev.lockstep.server.query.SnapshotSource;
import dev.lockstep.server.query.StatementRecorder;
import dev.lockstep.server.query.StatementRegistry;
import dev.lockstep.server.query.WorkingSetSaver;
import dev.lockstep.server.query.WorkingSetStore;
import dev.lockstep.server.service.Admission;
import dev.lockstep.server.service.QueryQueue;
import dev.lockstep.server.service.QuotaLimiter;
import dev.lockstep.server.service.RequestQueue;
import dev.lockstep.server.service.SlotScheduler;
import dev.lockstep.server.service.StarvationLimit;
import dev.lockstep.server.system.NodeRows;
import dev.lockstep.server.system.SystemTables;
import dev.lockstep.storage.CountingObjectStore;
import dev.lockstep.storage.ObjectStore;
import dev.lockstep.storage.RestoredImports;
import dev.lockstep.transaction.TransactionConfig;
import dev.lockstep.transaction.TransactionManager;
import dev.lockstep.transaction.conflict.ExactConflictChecker;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Starts the services of one node and connects them. */
final class NodeAssembly {
  private static final Logger LOG = LoggerFactory.getLogger(NodeAssembly.class);
  private static final MonotonicClock CLOCK = MonotonicClock.SYSTEM;
  private static final Scheduler SCHEDULER = SystemScheduler.INSTANCE;
  private static final Duration SELF_CHECK_TIMEOUT = Duration.ofSeconds(5);

  private final NodeConfig config;
  private final Backends backends;
  private final ShutdownSequence shutdown;
  private final ScheduledExecutorService eventLoops;
  private final NodeMetrics metrics;
  private final RpcServer rpcServer;
  private final RpcClient rpcClient;
  private final Pusher pusher;
  private final Membership membership;
  private final ReachabilityCheck reachability;
  private final SlownessCheck slowness;
  private final SharedStoreCheck storeCheck;
  private final StoreMoveCheck moveCheck;
  private final FilePusher filePusher;
  private final FeedPublisher feedPublisher;
  private final IdentityCheckingStore checkedStore;
  private final ObjectStore store;

  /** For all durable entries but the sequencer's, which its lease guards. */
  private final Catalog checkedCatalog;

  private final NodeCache nodeCache;
  private final QueryEngine engine;
  private final NodeShards shards;
  private final SlotScheduler scheduler;
  private final StarvationLimit starvationLimit = StarvationLimit.createForProcess();
  private final TenantShares tenantShares = new TenantShares(CLOCK);
  private final SlowQueryLog slowQueryLog;

  /** Opens the warehouse, and starts the parts that need no sequencer. */
  NodeAssembly(
      NodeConfig config,
      Backends backends,
      URI url,
      ScheduledExecutorService eventLoops,
      ShutdownSequence shutdown) {
    this.eventLoops = eventLoops;
    this.config = config;
    this.backends = backends;
    this.shutdown = shutdown;
    NodeConfig.Network network = config.network();
    Warehouse.openWarehouse(backends.catalog(), backends.store(), SCHEDULER);
    checkedStore =
        new IdentityCheckingStore(backends.store(), Warehouse.readId(backends.catalog()), CLOCK);
    if (config.duties().contains(Duty.SEQUENCER)) {
      StoreEndpointCheck.waitUntilPassed(backends, network.security());
    }
    checkedCatalog = new IdentityCheckingCatalog(backends.catalog());
    String catalogId = Warehouse.findCatalogId(backends.catalog()).orElseThrow();
    moveCheck = shutdown.add(new StoreMoveCheck(backends.catalog(), catalogId));
    RpcSecurity security = network.security().withCatalogId(catalogId);
    metrics = shutdown.add(new NodeMetrics());
    rpcClient = shutdown.add(new RpcClient(security, CLOCK));
    rpcServer = shutdown.add(RpcServer.start(network.bindPort(network.rpcPort()), security));
    pusher = new Pusher(rpcClient, rpcServer, network.getAdvertisedAddress(rpcServer.getPort()));
    scheduler = new SlotScheduler(config.resources().queryThreadCount(), CLOCK);
    scheduler.reserveCarrierThreads();
    slowQueryLog = new SlowQueryLog(config.tuning().slowQueryThreshold());
    Member self =
        new Member(
            config.name(),
            network.getAdvertisedAddress(rpcServer.getPort()),
            url,
            config.duties(),
            config.resources().queryThreadCount(),
            config.zone());
    membership = new Membership(self, backends.catalog(), rpcServer, rpcClient, CLOCK);
    reachability =
        new ReachabilityCheck(self.rpcAddress(), backends.catalog(), rpcServer, rpcClient);
    slowness = new SlownessCheck(membership, rpcServer, rpcClient, SCHEDULER);
    storeCheck = new SharedStoreCheck(backends.store(), rpcServer, rpcClient, self.rpcAddress());
    filePusher = new FilePusher(getViewFor(Optimization.FILE_PUSH), pusher, CLOCK);
    feedPublisher = new FeedPublisher(getViewFor(Optimization.CHANGE_FEED), pusher, filePusher);
    feedPublisher.register(rpcServer);
    RecentPacks recentPacks = createRecentPacks();
    store = new FilePushingStore(recentPacks, filePusher);
    ObjectStore blockCache = new PackBlockCache(store, MemoryBudget.PACK_BLOCK_BYTES, CLOCK);
    SequencerRangeReader rangeReader =
        new SequencerRangeReader(recentPacks, blockCache, rpcClient, this::findFeedSource);
    metrics.addCounter(
        "metadata_reads", "Metadata ranges that were not cached", rangeReader::getReadCount);
    nodeCache =
        new NodeCache(
            new ConcurrentRangeReader(rangeReader, SCHEDULER),
            config.duties().equals(Set.of(Duty.SEQUENCER))
                ? MemoryBudget.DEDICATED_METADATA_CACHE_BYTES
                : MemoryBudget.METADATA_CACHE_BYTES);
    QueryConfig queryConfig = createQueryConfig();
    engine =
        shutdown.add(
            new DuckDbQueryEngine(
                isEnabled(Optimization.JAVA_EXECUTOR)
                    ? queryConfig
                    : queryConfig.toBuilder().setExecutorMemoryBytes(0).build(),
                blockCache));
    shards =
        new NodeShards(
            membership,
            engine.getShardCache(),
            new ClusterDuties(membership, filePusher, rpcClient),
            isEnabled(Optimization.SHARDS) ? config.tuning().shards() : ShardOptions.NONE);
    shards.registerMetrics(metrics);
  }

  private Maintenance startMaintenance(
      CommitService commits,
      Retention retention,
      SnapshotResolver resolver,
      ClusterDuties duties,
      ClusterTasks tasks)
      throws IOException {
    Maintenance maintenance =
        Maintenance.start(
            new MaintenanceContext(
                checkedCatalog,
                store,
                nodeCache,
                commits.getCommitter(),
                commits.getHeadTracker(),
                retention,
                resolver,
                SCHEDULER),
            engine,
            new ExactConflictChecker(engine, resolver, Map.of(), SCHEDULER),
            createEmptyDirectory("compaction"),
            config.tuning().compactedFileBytes(),
            duties,
            new ClusterFileTasks(tasks),
            commits::getEarliestClockTime,
            () -> isClockConfirmed(commits));
    RemoteMergeHelper.registerHandler(rpcServer, maintenance.getMergeHelper());
    ComponentMetrics.registerMaintenance(metrics, maintenance.getMetrics());
    return shutdown.add(maintenance);
  }

  /** Of all stores only AWS is surely on another machine: an endpoint can be a local container. */
  private boolean isClockConfirmed(CommitService commits) {
    Instant confirmedTime = config.confirmedTime();
    return commits.hasRemotePeerClock()
        || (backends.storeEndpoints().isEmpty() && store.estimateServerTime().isPresent())
        || (confirmedTime != null
            && ConfirmedClock.isWithinTolerance(confirmedTime, SCHEDULER.getWallTime()));
  }

  NodeServices startServices() throws IOException {
    startPeerChecks();
    Catalog catalog = backends.catalog();
    // The sequencer's recovery needs the resolver, which needs the commit service.
    CompletableFuture<ConflictChecker> recoveryChecker = new CompletableFuture<>();
    CommitService commits = shutdown.add(startCommitService(recoveryChecker));
    // After a failed start, a recovery that waits for the checker would keep the sequencer running.
    shutdown.add(
        () ->
            recoveryChecker.completeExceptionally(
                new LockstepException(ErrorCode.UNAVAILABLE, "the node has not started")));
    HeadTracker heads = commits.getHeadTracker();
    RetentionPolicy nodePolicy =
        config.retention() == null ? null : new RetentionPolicy(config.retention());
    Retention retention = Retention.open(checkedCatalog, store, heads, nodePolicy, SCHEDULER);
    SnapshotResolver resolver =
        shutdown.add(SnapshotResolver.start(retention, commits, nodeCache, SCHEDULER));
    recoveryChecker.complete(new ExactConflictChecker(engine, resolver, Map.of(), SCHEDULER));
    SnapshotSource snapshots = createSnapshotSource(resolver, heads);
    Path uploadDirectory = createEmptyDirectory("uploads");
    TransactionManager transactions =
        new TransactionManager(
            createTransactionConfig(), commits.getCommitter(), resolver, engine, store);
    if (config.duties().contains(Duty.INGEST)) {
      transactions.loadSchemas();
    }
    ClusterDuties duties = new ClusterDuties(membership, filePusher, rpcClient);
    ClusterTasks tasks = new ClusterTasks(membership, rpcServer, rpcClient);
    Maintenance maintenance = startMaintenance(commits, retention, resolver, duties, tasks);
    duties.startBranchChecks(maintenance, transactions.getBranchMonitor(), commits);
    Admission admission =
        new Admission(
            engine.getMemoryBudget(),
            shutdown.add(
                QueryQueue.start(scheduler, starvationLimit, Futures.VIRTUAL_THREADS, eventLoops)),
            RequestQueue.start(Futures.VIRTUAL_THREADS, eventLoops),
            tenantShares);

    TokenStore tokens =
        new TokenStore(
            openAccessLog(), config.adminToken(), InstantSource.system(), new SecureRandom());
    StatementRegistry statements =
        shutdown.add(
            new StatementRegistry(config.name(), tokens, metrics.getHistory(), slowQueryLog));
    QueryLog queryLog = shutdown.add(QueryLog.start(config.name()));
    ClusterStatements clusterStatements =
        new ClusterStatements(statements, membership, rpcServer, rpcClient);
    SystemTables systemTables = startSystemTables(resolver, queryLog, maintenance);
    ComponentMetrics.registerEngine(metrics, engine);
    ComponentMetrics.registerCommits(metrics, commits);
    ComponentMetrics.registerLoad(metrics, admission, membership);
    return new NodeServices(
        tokens,
        admission,
        startQueryService(
            createExecutor(snapshots, tokens, queryLog, systemTables),
            statements,
            admission,
            retention),
        scheduler,
        statements,
        clusterStatements,
        systemTables,
        snapshots,
        engine,
        transactions,
        commits,
        resolver,
        retention,
        maintenance,
        startBackups(maintenance, tokens, duties, tasks),
        tasks,
        membership,
        reachability,
        new CatalogAccessCheck(catalog, membership, rpcServer, rpcClient),
        new SharedFaultCheck(snapshots::canConfirmLatest, membership, rpcServer, rpcClient),
        backends,
        metrics,
        uploadDirectory);
  }

  private void startPeerChecks() {
    shutdown.add(reachability).start();
    shutdown.add(new ImpairmentCheck(membership, backends.store(), rpcClient)).start();
    shutdown.add(slowness).start();
    ComponentMetrics.registerSlowness(metrics, slowness.getDetector());
  }

  private SnapshotSource createSnapshotSource(SnapshotResolver resolver, HeadTracker heads) {
    LatestVersionMonitor monitor = shutdown.add(LatestVersionMonitor.start(heads, SCHEDULER));
    SnapshotSource snapshots = new SnapshotSource(resolver, followFeed(heads), nodeCache, monitor);
    metrics.addCounter(
        "stale_reads", "Versions opened within max_staleness_ms", snapshots::getStaleReadCount);
    return snapshots;
  }

  private SystemTables startSystemTables(
      SnapshotResolver resolver, QueryLog queryLog, Maintenance maintenance) {
    shutdown.add(HistorySampler.start(metrics));
    NodeRows nodeRows = new NodeRows(membership, metrics, queryLog, maintenance.getMetrics().jobs);
    return new SystemTables(resolver, membership, nodeRows, rpcServer, rpcClient);
  }

  private BackupService startBackups(
      Maintenance maintenance, TokenStore tokens, ClusterDuties duties, ClusterTasks tasks)
      throws IOException {
    // The owner of the empty name is a maintenance node that no dataset's load displaces.
    BackupService backups =
        maintenance.startBackups(
            backends.backupLocations(),
            tokens::readSnapshot,
            tokens::readCopyId,
            () ->
                Membership.listRegisteredMembers(backends.catalog()).stream()
                    .map(member -> requireNonNull(member.url().getAuthority()))
                    .toList(),
            createEmptyDirectory("backups"),
            () -> duties.ownsDataset(""));
    new ClusterFileTasks(tasks).registerHandler(maintenance, backups);
    ComponentMetrics.registerBackups(metrics, backups);
    return backups;
  }

  RestoreWatch createRestoreWatch(HeadTracker heads, Runnable stopAction) {
    return new RestoreWatch(heads, checkedStore, stopAction);
  }

  StoreWatch createStoreWatch(Runnable stopAction) {
    return new StoreWatch(storeCheck, moveCheck, membership, stopAction);
  }

  private LocalExecutor createExecutor(
      SnapshotSource snapshots, TokenStore tokens, QueryLog queryLog, SystemTables systemTables) {
    StatementRecorder recorder =
        new StatementRecorder(
            slowQueryLog,
            queryLog,
            metrics.getDatasetMetrics(),
            metrics.getHistory(),
            reader -> (table, selection) -> systemTables.readRows(reader, table, selection));
    return new LocalExecutor(
        engine,
        snapshots,
        scheduler,
        membership,
        tenantShares,
        new QuotaLimiter(tokens.getQuotas()::findQuota, CLOCK),
        recorder,
        isEnabled(Optimization.FRAGMENTS) ? createRemoteFragments() : null);
  }

  private RemoteFragments createRemoteFragments() {
    RemoteFragments fragments =
        new RemoteFragments(config.name(), membership::getView, rpcClient, nodeCache);
    metrics.addCounter(
        "fragment_metadata_nodes",
        "Metadata nodes that came from the coordinator of a fragment",
        fragments::getReceivedNodeCount);
    return fragments;
  }

  private QueryService startQueryService(
      LocalExecutor executor,
      StatementRegistry statements,
      Admission admission,
      Retention retention) {

    ReplicaWarmer warmer = new ReplicaWarmer(executor, membership, rpcClient);
    warmer.register(rpcServer);
    new ShardWarmer(engine.getShardCache(), warmer, membership).register(metrics);
    shutdown
        .add(new WorkingSetSaver(executor, new WorkingSetStore(store), retention::getPolicy))
        .start(
            isEnabled(Optimization.WARM_UP),
            () -> membership.getView().findCollector().equals(Optional.of(membership.getSelf())));
    if (isEnabled(Optimization.WARM_UP)) {
      shutdown.add(new ShapeGossip(executor, warmer, membership, rpcClient)).start(rpcServer);
    }
    new ForwardedQueryHandler(executor, warmer, admission).register(rpcServer);
    QueryQueue queue = admission.getQueryQueue();
    QueryService queries =
        new QueryService(
            executor,
            warmer,
            statements,
            createRouter(),
            rpcClient,
            () -> queue.getQueuedCount() > 0);
    queries.registerMetrics(metrics);
    ComponentMetrics.registerQueues(metrics, admission, scheduler);
    return queries;
  }

  private AccessLog openAccessLog() {
    AccessLog log =
        shutdown.add(
            new AccessLog(
                checkedCatalog, store, new RecordedStoreIdentity(backends, storeCheck), CLOCK));
    if (config.duties().contains(Duty.SEQUENCER)) {
      StartupChecks.repeatWhileRetryable(log::loadState);
      return log;
    }
    try {
      log.loadState();
    } catch (LockstepException e) {
      // The log of a new warehouse needs a sequencer, which may start after this node.
      LOG.info("the first request with an issued token loads the tokens: {}", e.getMessage());
    }
    return log;
  }

  private RecentPacks createRecentPacks() {
    CountingObjectStore countingStore = new CountingObjectStore(new RestoredImports(checkedStore));
    ComponentMetrics.registerStore(metrics, countingStore, feedPublisher);
    RecentPacks recentPacks = new RecentPacks(countingStore, MemoryBudget.SEQUENCER_CACHE_BYTES);
    recentPacks.register(rpcServer);
    return recentPacks;
  }

  private QueryConfig createQueryConfig() {
    NodeConfig.Resources resources = config.resources();
    QueryConfig.Builder queryConfig =
        QueryConfig.builder(config.dataDirectory().resolve("query"))
            .setThreadCount(resources.queryThreadCount())
            .setRowsPerFragment(
                config.tuning().fragmentRowsPerCore() * resources.queryThreadCount())
            .setMemoryLimitBytes(resources.queryMemoryBytes())
            .setDiskCacheBytes(resources.cacheBytes());
    if (!isEnabled(Optimization.MEMORY_CACHE)) {
      queryConfig.setDecodedFileBytes(0);
    } else if (resources.memoryCacheBytes() != null) {
      queryConfig.setDecodedFileBytes(resources.memoryCacheBytes());
    }
    if (!isEnabled(Optimization.RESIDENT_TABLES)) {
      queryConfig.setResidentLimits(ResidentLimits.NONE);
    }
    return queryConfig.build();
  }

  private CommitService startCommitService(Future<ConflictChecker> recoveryChecker) {
    SequencerHooks hooks =
        new SequencerHooks(
            (changeSet, validatedVersion, published) ->
                Futures.await(recoveryChecker).findConflict(changeSet, validatedVersion, published),
            new UpsertThrottle(engine, SCHEDULER)
                .andThen(new BacklogThrottle())
                .andThen(ClusterDuties.createWriteCounter(membership)),
            feedPublisher,
            moveCheck::checkCatalogId,
            membership::checkMembersSupport);
    StartupChecks.repeatWhileRetryable(() -> membership.checkNameUnused(SELF_CHECK_TIMEOUT));
    String address = membership.getSelf().rpcAddress();
    Membership.readCoordinatorAddress(backends.catalog()).ifPresent(storeCheck::checkIfReachable);
    NodeIdentity identity = new NodeIdentity(config.name(), address);
    CommitConfig commitConfig =
        CommitConfig.of(
                identity, storeCheck.guardTransport(SequencerRpc.createTransport(rpcClient)))
            .withZone(config.zone())
            .withPeers(new PeerChecks(reachability, slowness))
            .withWitnesses(backends.witnesses())
            .withHooks(hooks)
            .withSequencerDuty(config.duties().contains(Duty.SEQUENCER));
    CommitService commits = CommitService.start(commitConfig, backends.catalog(), store, nodeCache);
    storeCheck.setSequencerStatus(commits::isSequencer);
    SequencerRpc.registerService(rpcServer, commits.getSequencerService());
    return commits;
  }

  private FeedFollower followFeed(HeadTracker heads) {
    FeedFollower feed = new FeedFollower(heads, nodeCache, rpcClient, this::findFeedSource, CLOCK);
    feed.register(
        rpcServer,
        (snapshot, tables) ->
            starvationLimit.runOptionalTask(() -> engine.prefetch(snapshot, tables)));

    LookupColumnClient.registerHandler(rpcServer, engine::findLookupColumn);
    ClusterDuties duties = new ClusterDuties(membership, filePusher, rpcClient);
    FileReceiver receiver =
        new FileReceiver(
            engine::offerFile,
            table -> engine.isFollowed(table) || duties.compactsTable(table),
            table -> engine.ignoresCompaction(table) && !duties.compactsTable(table),
            shards::findSubscription,
            CLOCK);
    receiver.register(
        rpcServer,
        (table, files) -> starvationLimit.runOptionalTask(() -> engine.preloadFiles(table, files)));
    ComponentMetrics.registerFeed(metrics, feed, receiver, pusher);
    return feed;
  }

  private QueryRouter createRouter() {
    return new QueryRouter(
        membership.getSelf(),
        getViewFor(Optimization.ROUTING),
        (member, timeout) -> rpcClient.isResponsive(member.rpcAddress(), timeout),
        () -> ThreadLocalRandom.current().nextLong());
  }

  /** A disabled optimization sees a cluster in which no dataset has an owner. */
  private Supplier<ClusterView> getViewFor(Optimization optimization) {
    return isEnabled(optimization) ? membership::getView : () -> ClusterView.EMPTY;
  }

  private Optional<String> findFeedSource() {
    return isEnabled(Optimization.CHANGE_FEED)
        ? membership.findRemoteSequencer()
        : Optional.empty();
  }

  private TransactionConfig createTransactionConfig() throws IOException {
    return TransactionConfig.createDefault(
            createEmptyDirectory("staging"), config.network().security().clusterSecret())
        .withImportPrefixes(config.importPrefixes())
        .withUploadListener(filePusher::pushUploads)
        .withWriteLayouts(shards::getWriteLayout);
  }

  private Path createEmptyDirectory(String name) throws IOException {
    Path directory = Files.createDirectories(config.dataDirectory().resolve(name));
    MoreFiles.deleteDirectoryContents(directory, RecursiveDeleteOption.ALLOW_INSECURE);
    return directory;
  }

  private boolean isEnabled(Optimization optimization) {
    return config.tuning().isEnabled(optimization);
  }
}
