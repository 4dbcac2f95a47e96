package dev.lockstep.transaction;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import dev.lockstep.catalog.InMemoryCatalog;
import dev.lockstep.commit.CommitConfig;
import dev.lockstep.commit.CommitService;
import dev.lockstep.commit.retention.Retention;
import dev.lockstep.commit.retention.RetentionPolicy;
import dev.lockstep.commit.retention.SnapshotLease;
import dev.lockstep.commit.retention.SnapshotResolver;
import dev.lockstep.commit.retention.VersionSelector;
import dev.lockstep.commit.runtime.ConcurrentRangeReader;
import dev.lockstep.commit.runtime.Scheduler;
import dev.lockstep.commit.runtime.SystemScheduler;
import dev.lockstep.common.ErrorCode;
import dev.lockstep.common.LockstepException;
import dev.lockstep.format.pack.NodeCache;
import dev.lockstep.format.pack.NodeReader;
import dev.lockstep.format.root.Snapshot;
import dev.lockstep.format.schema.TableName;
import dev.lockstep.format.table.Table;
import dev.lockstep.input.JsonRows;
import dev.lockstep.maintenance.MaintenanceContext;
import dev.lockstep.maintenance.MaintenanceDuties;
import dev.lockstep.maintenance.MaintenanceMetrics;
import dev.lockstep.maintenance.checkpoint.Checkpointer;
import dev.lockstep.maintenance.cleanup.Collector;
import dev.lockstep.maintenance.cleanup.OrphanScanner;
import dev.lockstep.maintenance.compaction.DatasetCompactor;
import dev.lockstep.maintenance.expiry.RowArchiver;
import dev.lockstep.maintenance.verification.Verifier;
import dev.lockstep.query.AccessPolicy;
import dev.lockstep.query.QueryConfig;
import dev.lockstep.query.QueryContext;
import dev.lockstep.query.QueryEngine;
import dev.lockstep.query.QueryResult;
import dev.lockstep.query.Tenant;
import dev.lockstep.query.engine.DuckDbQueryEngine;
import dev.lockstep.storage.CountingObjectStore;
import dev.lockstep.storage.ForwardingObjectStore;
import dev.lockstep.storage.InMemoryObjectStore;
import dev.lockstep.storage.ObjectStore;
import dev.lockstep.transaction.conflict.ExactConflictChecker;
import dev.lockstep.transaction.workspace.DatasetRights;
import java.nio.file.Path;
import java.time.Duration;
import java.time.InstantSource;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Collectors;
import org.assertj.core.api.AbstractStringAssert;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;

/** One node on an in-memory catalog and store. */
public final class TestWarehouse implements AutoCloseable {
  public static final String IMPORT_PREFIX = "s3://lake/allowed/";
  static final String CLUSTER_SECRET = "cluster-secret-for-tests";
  private static final long NODE_CACHE_BYTES = 256 << 20;

  private final Path directory;
  private final InMemoryObjectStore objects = new InMemoryObjectStore();
  private volatile Duration putDelay = Duration.ZERO;
  private final CountingObjectStore store =
      new CountingObjectStore(
          new ForwardingObjectStore(objects) {
            @Override
            public void putIfAbsent(String key, byte[] content) {
              if (putDelay.isPositive()) {
                SystemScheduler.INSTANCE.sleep(putDelay);
              }
              super.putIfAbsent(key, content);
            }
          });
  private final InMemoryCatalog catalog = new InMemoryCatalog();
  private final MaintenanceMetrics maintenanceMetrics = new MaintenanceMetrics();
  private final AtomicLong passedNanos = new AtomicLong();
  private final Scheduler retentionScheduler =
      ShiftedSchedulers.replaceMonotonicClock(
          () -> SystemScheduler.INSTANCE.getNanos() + passedNanos.get());
  private final CommitService commitService;
  private final Retention retention;
  private final SnapshotResolver resolver;
  private final QueryEngine engine;
  private final TransactionManager manager;

  public TestWarehouse(Path directory) {
    this(directory, SystemScheduler.INSTANCE);
  }

  /** The wall clock of {@code commitScheduler} labels the versions. */
  public TestWarehouse(Path directory, Scheduler commitScheduler) {
    this.directory = directory;
    NodeCache nodeCache = createNodeCache(store);
    commitService =
        CommitService.start(
            CommitConfig.forSingleNode().withScheduler(commitScheduler), catalog, store, nodeCache);
    retention =
        Retention.open(
            catalog,
            store,
            commitService.getHeadTracker(),
            RetentionPolicy.DEFAULT,
            retentionScheduler);
    resolver = startResolver(nodeCache);
    engine = new DuckDbQueryEngine(createQueryConfig("cache"), store);
    manager = createManager(resolver, store);
  }

  public static NodeCache createNodeCache(ObjectStore store) {
    return new NodeCache(
        new ConcurrentRangeReader(store::getRange, SystemScheduler.INSTANCE), NODE_CACHE_BYTES);
  }

  public SnapshotResolver startResolver(NodeReader reader) {
    return SnapshotResolver.start(retention, commitService, reader, retentionScheduler);
  }

  /** Creates the write path of another node, which has its own caches and queues. */
  public TransactionManager createManager(SnapshotResolver nodeResolver, ObjectStore nodeStore) {
    return new TransactionManager(
        TransactionConfig.createDefault(directory, CLUSTER_SECRET)
            .withImportPrefixes(List.of(IMPORT_PREFIX)),
        commitService.getCommitter(),
        nodeResolver,
        engine,
        nodeStore);
  }

  public QueryConfig createQueryConfig(String directoryName) {
    return QueryConfig.builder(directory.resolve(directoryName)).setThreadCount(2).build();
  }

  public void putExternalObject(String uri, byte[] content) {
    objects.overwriteObject(uri, content);
  }

  public MaintenanceContext createMaintenanceContext() {
    return new MaintenanceContext(
        catalog,
        store,
        createNodeCache(store),
        commitService.getCommitter(),
        commitService.getHeadTracker(),
        retention,
        resolver,
        SystemScheduler.INSTANCE);
  }

  public RowArchiver createArchiver(MaintenanceContext context, QueryEngine archivingEngine) {
    return new RowArchiver(
        context,
        archivingEngine,
        new ExactConflictChecker(engine, resolver, Map.of(), SystemScheduler.INSTANCE),
        directory);
  }

  public CommitResult commitOperations(Operation... operations) {
    return manager.commit(
        createRequest(BaseVersion.LATEST, List.of(), DatasetRights.ALL, operations));
  }

  public DatasetCompactor createCompactor() {
    return createCompactor(DatasetCompactor.DEFAULT_MAX_OUTPUT_BYTES);
  }

  public DatasetCompactor createCompactor(long maxOutputBytes) {
    return createCompactor(createMaintenanceContext(), maxOutputBytes);
  }

  /** Returns a compactor for which the deleted rows of a small table are due for erasure. */
  public DatasetCompactor createErasingCompactor(long maxOutputBytes) {
    return createCompactor(
        ShiftedSchedulers.replaceScheduler(
            createMaintenanceContext(),
            ShiftedSchedulers.replaceWallClock(
                InstantSource.offset(InstantSource.system(), Duration.ofHours(69)))),
        maxOutputBytes);
  }

  private DatasetCompactor createCompactor(MaintenanceContext context, long maxOutputBytes) {
    return new DatasetCompactor(
        context, engine, directory, MaintenanceDuties.ALL, maintenanceMetrics, maxOutputBytes);
  }

  public void compactUntilIdle(DatasetCompactor compactor, String name, long agedVersion) {
    Snapshot snapshot;
    do {
      snapshot = getSnapshot(getLatestVersion());
      Table table = snapshot.getTable(TableName.parse(name));
      if (!compactor.compactLargeFiles(snapshot, table, agedVersion, () -> {})) {
        compactor.compactTables(snapshot, List.of(table), agedVersion);
      }
    } while (snapshot.getVersion() < getLatestVersion());
    assertThat(compactor.listFailingTableIds()).isEmpty();
  }

  /** Lets all versions that nothing holds expire, deletes their objects, and verifies the rest. */
  public void expireVersions() {
    MaintenanceContext context =
        ShiftedSchedulers.replaceScheduler(createMaintenanceContext(), retentionScheduler);
    Checkpointer checkpointer = new Checkpointer(context, maintenanceMetrics);
    Duration interval = RetentionPolicy.DEFAULT.getRotationInterval();
    for (long step = RetentionPolicy.DEFAULT.period().multipliedBy(3).dividedBy(interval);
        step > 0;
        step--) {
      retention.rotateIfDue();
      passedNanos.addAndGet(interval.toNanos());
      checkpointer.runStep();
      new Collector(context, maintenanceMetrics).runStep();
    }
    new OrphanScanner(context, maintenanceMetrics).scan(/* dryRun= */ false);
    assertThat(Verifier.verifyWarehouse(context, _ -> {}).problems()).isEmpty();
  }

  /** Returns how many deletion vectors the compactors of this warehouse have committed. */
  public long countDeletionVectors() {
    return maintenanceMetrics.deletionVectorCount.sum();
  }

  public long countTierMerges() {
    return maintenanceMetrics.tierMergeCount.sum();
  }

  /** Makes commits overlap, as they do on a real store. */
  public void delayPuts(Duration delay) {
    putDelay = delay;
  }

  public CountingObjectStore getStore() {
    return store;
  }

  public CommitService getCommitService() {
    return commitService;
  }

  public SnapshotResolver getResolver() {
    return resolver;
  }

  public QueryEngine getEngine() {
    return engine;
  }

  public TransactionManager getManager() {
    return manager;
  }

  public long getLatestVersion() {
    return commitService.getHeadTracker().readLatest().version();
  }

  /** Only {@link #expireVersions} expires anything, so the snapshot outlives its lease. */
  public Snapshot getSnapshot(long version) {
    try (SnapshotLease lease = resolver.openSnapshot(new VersionSelector.Exact(version))) {
      return lease.getSnapshot();
    }
  }

  public Transaction begin() {
    return manager.begin(getSnapshot(getLatestVersion()), DatasetRights.ALL, null);
  }

  /** Commits {@code statements} together, without a base version. */
  public long execute(String... statements) {
    return commit(
        BaseVersion.OMITTED,
        Arrays.stream(statements).map(Operation.Sql::of).toArray(Operation[]::new));
  }

  public long executeOnBranch(String branch, String... statements) {
    return commitToBranch(
        branch, Arrays.stream(statements).map(Operation.Sql::of).toArray(Operation[]::new));
  }

  public long commitToBranch(String branch, Operation... operations) {
    return manager
        .commit(
            createRequest(BaseVersion.LATEST, List.of(), DatasetRights.ALL, operations)
                .withBranch(branch))
        .version();
  }

  public Transaction beginOnBranch(String branch) {
    return manager.begin(getSnapshot(getLatestVersion()), DatasetRights.ALL, null, branch);
  }

  public List<String> queryBranch(String branch, String sql) {
    try (Transaction transaction = beginOnBranch(branch)) {
      return query(transaction.getQueryContext(), sql);
    }
  }

  /** Executes one statement, and returns its row count. */
  public long executeAndCount(String statement) {
    return manager
        .commit(
            createRequest(
                BaseVersion.LATEST, List.of(), DatasetRights.ALL, Operation.Sql.of(statement)))
        .rowCounts()
        .getFirst()
        .orElseThrow();
  }

  public long commit(BaseVersion base, Operation... operations) {
    return commit(base, List.of(), operations);
  }

  public long commit(BaseVersion base, List<DeclaredRead> reads, Operation... operations) {
    return manager.commit(createRequest(base, reads, DatasetRights.ALL, operations)).version();
  }

  public static CommitRequest createRequest(
      BaseVersion base, List<DeclaredRead> reads, DatasetRights rights, Operation... operations) {
    return new CommitRequest(
        UUID.randomUUID().toString(), base, "", List.of(operations), reads, rights, null);
  }

  /** Returns the rows at the latest version, each as its values joined by {@code |}. */
  public List<String> query(String sql) {
    return query(getLatestVersion(), sql);
  }

  public List<String> query(long version, String sql) {
    return query(QueryContext.of(getSnapshot(version), AccessPolicy.ALLOW_ALL), sql);
  }

  public List<String> query(QueryContext context, String sql) {
    return engine.execute(context, sql, List.of()).readAllRows().stream()
        .map(row -> row.stream().map(String::valueOf).collect(Collectors.joining("|")))
        .toList();
  }

  /** Asserts that {@code call} fails with {@code code}, commits nothing and leaves no intent. */
  public AbstractStringAssert<?> assertRefused(ErrorCode code, ThrowingCallable call) {
    long version = getLatestVersion();
    LockstepException error = catchThrowableOfType(LockstepException.class, call);
    assertThat(error).as("the error").isNotNull();
    assertThat(error.getCode()).as("the code of: %s", error.getMessage()).isEqualTo(code);
    assertThat(getLatestVersion()).isEqualTo(version);
    // A conflict is answered from its intent, which the next batch deletes.
    assertThat(commitService.listIntents()).allMatch(intent -> intent.refusal() != null);
    return assertThat(error.getMessage());
  }

  public static Operation createAppend(String table, String rows) {
    return new Operation.Append(TableName.parse(table), parseRows(rows));
  }

  public static Operation createUpsert(String table, String rows) {
    return new Operation.Upsert(TableName.parse(table), parseRows(rows));
  }

  public static Operation createOverwrite(String table, String where, String rows) {
    return new Operation.Overwrite(TableName.parse(table), where, parseRows(rows));
  }

  public static Operation createDelete(String table, String where) {
    return new Operation.Delete(TableName.parse(table), where);
  }

  /** Parses JSON objects, separated by commas, in which {@code '} stands for {@code "}. */
  private static RowInput parseRows(String rows) {
    return RowInput.of(JsonRows.parse("[" + rows.replace('\'', '"') + "]"));
  }

  @Override
  public void close() {
    resolver.close();
    commitService.close();
    engine.close();
  }

  public QueryResult queryAsTenant(Map<String, String> claims, String sql) {
    Snapshot latest = getSnapshot(getLatestVersion());
    AccessPolicy policy = AccessPolicy.ofTenant(_ -> true, new Tenant(claims, () -> latest));
    return engine.execute(QueryContext.of(latest, policy), sql, List.of());
  }
}
