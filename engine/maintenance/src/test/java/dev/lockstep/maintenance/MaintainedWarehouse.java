package dev.lockstep.maintenance;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import dev.lockstep.catalog.Catalog;
import dev.lockstep.catalog.InMemoryCatalog;
import dev.lockstep.commit.Attempt;
import dev.lockstep.commit.CommitConfig;
import dev.lockstep.commit.CommitService;
import dev.lockstep.commit.HeadTracker;
import dev.lockstep.commit.outcome.Outcome;
import dev.lockstep.commit.request.ConflictChecker;
import dev.lockstep.commit.request.ConflictRecording;
import dev.lockstep.commit.retention.Retention;
import dev.lockstep.commit.retention.RetentionPolicy;
import dev.lockstep.commit.retention.SnapshotLease;
import dev.lockstep.commit.retention.SnapshotResolver;
import dev.lockstep.commit.retention.VersionSelector;
import dev.lockstep.format.change.Change;
import dev.lockstep.format.change.ChangeSet;
import dev.lockstep.format.change.ReadSet;
import dev.lockstep.format.change.TableTarget;
import dev.lockstep.format.filter.RowPredicate;
import dev.lockstep.format.pack.NodeCache;
import dev.lockstep.format.pack.NodeFetcher;
import dev.lockstep.format.pack.NodeReader;
import dev.lockstep.format.root.Snapshot;
import dev.lockstep.format.schema.Column;
import dev.lockstep.format.schema.ColumnType;
import dev.lockstep.format.schema.TableName;
import dev.lockstep.format.schema.TableSchema;
import dev.lockstep.format.schema.TypeKind;
import dev.lockstep.format.table.EntryContent;
import dev.lockstep.format.table.Table;
import dev.lockstep.input.MemoryRows;
import dev.lockstep.maintenance.checkpoint.Checkpointer;
import dev.lockstep.maintenance.cleanup.Collector;
import dev.lockstep.maintenance.cleanup.OrphanScanner;
import dev.lockstep.maintenance.compaction.DatasetCompactor;
import dev.lockstep.maintenance.throttle.UpsertThrottle;
import dev.lockstep.maintenance.verification.VerificationReport;
import dev.lockstep.maintenance.verification.Verifier;
import dev.lockstep.query.AccessPolicy;
import dev.lockstep.query.QueryConfig;
import dev.lockstep.query.QueryContext;
import dev.lockstep.query.QueryEngine;
import dev.lockstep.query.engine.DuckDbQueryEngine;
import dev.lockstep.staging.RowSource;
import dev.lockstep.staging.Stager;
import dev.lockstep.storage.CountingObjectStore;
import dev.lockstep.storage.InMemoryObjectStore;
import dev.lockstep.storage.ObjectSummary;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.function.Supplier;

/** One node in memory, with the default retention, whose maintenance a test runs step by step. */
public final class MaintainedWarehouse implements AutoCloseable {
  public static final Duration RETENTION = RetentionPolicy.DEFAULT.period();

  private static final List<Column> COLUMNS =
      List.of(
          new Column(1, "id", ColumnType.of(TypeKind.BIGINT), false),
          new Column(2, "customer", ColumnType.of(TypeKind.BIGINT), true),
          new Column(3, "payload", ColumnType.of(TypeKind.VARCHAR), true));

  public final InMemoryObjectStore objects;
  public final CountingObjectStore countingStore;
  public final InterceptingStore store;
  public final ShiftedScheduler scheduler = new ShiftedScheduler();
  public final ShiftedScheduler sequencerScheduler = new ShiftedScheduler();
  public final MaintenanceMetrics metrics = new MaintenanceMetrics();
  public final MaintenanceContext context;
  public final QueryEngine engine;
  public final DatasetCompactor compactor;
  public final Collector collector;
  public final OrphanScanner orphanScanner;

  public final Path directory;
  private final CommitService commits;
  private final Checkpointer checkpointer;
  private final AtomicLong counter = new AtomicLong();
  private boolean mergesTiers = true;

  public MaintainedWarehouse(Path directory) {
    this(directory, DatasetCompactor.DEFAULT_MAX_OUTPUT_BYTES);
  }

  public MaintainedWarehouse(Path directory, long maxOutputBytes) {
    this(directory, maxOutputBytes, QueryConfig.createDefault(directory.resolve("query")));
  }

  public MaintainedWarehouse(Path directory, long maxOutputBytes, QueryConfig queryConfig) {
    this(directory, maxOutputBytes, queryConfig, new InMemoryObjectStore(), new InMemoryCatalog());
    commit(_ -> List.of(new Change.CreateDataset("fleet")));
  }

  /** Opens an existing warehouse. */
  public MaintainedWarehouse(Path directory, InMemoryObjectStore objects, Catalog catalog) {
    this(
        directory,
        DatasetCompactor.DEFAULT_MAX_OUTPUT_BYTES,
        QueryConfig.createDefault(directory.resolve("query-" + UUID.randomUUID())),
        objects,
        catalog);
  }

  private MaintainedWarehouse(
      Path directory,
      long maxOutputBytes,
      QueryConfig queryConfig,
      InMemoryObjectStore objects,
      Catalog catalog) {
    this.directory = directory;
    this.objects = objects;
    countingStore = new CountingObjectStore(objects);
    store = new InterceptingStore(objects);
    NodeCache nodes = new NodeCache(countingStore::getRange, 256 << 20);
    commits =
        CommitService.start(
            CommitConfig.forSingleNode().withScheduler(sequencerScheduler),
            catalog,
            countingStore,
            nodes);
    HeadTracker heads = commits.getHeadTracker();
    Retention retention =
        Retention.open(catalog, objects, heads, RetentionPolicy.DEFAULT, scheduler);
    SnapshotResolver snapshots = SnapshotResolver.start(retention, commits, nodes, scheduler);
    context =
        new MaintenanceContext(
            catalog, store, nodes, commits.getCommitter(), heads, retention, snapshots, scheduler);
    engine = new DuckDbQueryEngine(queryConfig, objects);
    compactor =
        new DatasetCompactor(
            context, engine, directory, MaintenanceDuties.ALL, metrics, maxOutputBytes);
    checkpointer = new Checkpointer(context, metrics);
    collector = new Collector(context, metrics);
    orphanScanner = new OrphanScanner(context, metrics);
  }

  public static List<Object> createRow(long id, Long customer, String payload) {
    return Arrays.asList(id, customer, payload);
  }

  /** Returns a context that reads snapshots through {@code reader}. Close its resolver. */
  public MaintenanceContext createContext(NodeReader reader) {
    return new MaintenanceContext(
        context.catalog(),
        store,
        reader,
        context.committer(),
        context.heads(),
        context.retention(),
        SnapshotResolver.start(context.retention(), commits, reader, scheduler),
        scheduler);
  }

  /** Returns a resolver that pins through {@code retention}. Close it. */
  public SnapshotResolver startResolver(Retention retention) {
    return SnapshotResolver.start(retention, commits, context.nodes(), scheduler);
  }

  /** Returns a throttle that waits for all its samples, also on a loaded machine. */
  public UpsertThrottle createUpsertThrottle() {
    return new UpsertThrottle(engine, scheduler, Duration.ofMinutes(5));
  }

  public Snapshot getLatest() {
    return Snapshot.open(context.nodes(), context.heads().readLatest());
  }

  public Table getTable(TableName name) {
    return getLatest().getTable(name);
  }

  public TableName createTable(String name, boolean keyed) {
    return createTable(
        name, TableSchema.create(COLUMNS, keyed ? List.of(1) : List.of(), List.of()));
  }

  public TableName createTable(String name, TableSchema schema) {
    TableName table = new TableName("fleet", name);
    commit(_ -> List.of(new Change.CreateTable(table, counter.incrementAndGet(), schema)));
    return table;
  }

  /** Opens an attempt and stages its changes. The commit happens when the result is called. */
  public Supplier<Outcome> prepare(Function<Stager, List<Change>> stageChanges) {
    Attempt attempt = context.committer().openMaintenanceAttempt();
    Stager stager =
        new Stager(objects, attempt.getStagingPrefix(), directory, scheduler.getRandom());
    ChangeSet changeSet = new ChangeSet(stageChanges.apply(stager), ReadSet.EMPTY, "");
    stager.finish(attempt.signChangeSet(changeSet));
    return () -> context.committer().submit(attempt, changeSet, ConflictChecker.CONSERVATIVE);
  }

  public long commit(Function<Stager, List<Change>> stageChanges) {
    return ((Outcome.Committed) prepare(stageChanges).get()).version();
  }

  public Change stageRows(Stager stager, TableName name, List<List<Object>> rows) {
    Table table = getTable(name);
    RowSource source =
        MemoryRows.of(
            Lists.transform(table.getSchema().declaredColumns(), Column::name),
            Lists.transform(rows, List::toArray));
    List<EntryContent> contents =
        Lists.transform(
            stager.stageRows(table.getSchema(), source),
            staged -> new EntryContent.Rows(staged.file()));
    return new Change.WriteRows(TableTarget.of(table), contents, null);
  }

  public long writeRows(TableName name, List<List<Object>> rows) {
    return commit(stager -> List.of(stageRows(stager, name, rows)));
  }

  /** Like {@link #writeRows}, but the sequencer embeds the file in its metadata pack. */
  public void writeAttachedRows(TableName name, List<List<Object>> rows) {
    Attempt attempt = context.committer().openMaintenanceAttempt();
    Stager stager =
        new Stager(objects, attempt.getStagingPrefix(), directory, scheduler.getRandom());
    ChangeSet changeSet = ChangeSet.of(stageRows(stager, name, rows));
    byte[] pack = stager.sealPack(attempt.signChangeSet(changeSet));
    assertThat(
            context
                .committer()
                .uploadAndSubmit(
                    attempt, changeSet, pack, ConflictChecker.CONSERVATIVE, ConflictRecording.ALL))
        .isInstanceOf(Outcome.Committed.class);
  }

  public long deleteRows(TableName name, String condition) {
    Table table = getTable(name);
    RowPredicate predicate =
        engine.bindPredicate(name, table.getSchema(), condition, engine.readClock()).orElseThrow();
    return commit(
        _ ->
            List.of(
                new Change.WriteRows(
                    TableTarget.of(table),
                    List.of(new EntryContent.PredicateDelete(predicate)),
                    null)));
  }

  public List<List<Object>> readRows(TableName name) {
    return readRows(engine, getLatest(), name);
  }

  /** Reads through empty caches, as a wiped node would. */
  public List<List<Object>> readRowsCold(VersionSelector selector, TableName name) {
    try (SnapshotLease lease = context.snapshots().openSnapshot(selector);
        QueryEngine coldEngine = createColdEngine()) {
      Snapshot snapshot = lease.getSnapshot();
      return readRows(
          coldEngine,
          Snapshot.open(
              new NodeFetcher(objects::getRange), snapshot.getVersion(), snapshot.getRootRef()),
          name);
    }
  }

  public QueryEngine createColdEngine() {
    return new DuckDbQueryEngine(
        QueryConfig.createDefault(directory.resolve("cold-" + counter.incrementAndGet())), objects);
  }

  private static List<List<Object>> readRows(
      QueryEngine engine, Snapshot snapshot, TableName name) {
    return engine
        .execute(
            QueryContext.of(snapshot, AccessPolicy.ALLOW_ALL),
            "SELECT * FROM " + name.toSql(),
            List.of())
        .readAllRows();
  }

  /** Runs a minor round, one step of each kind per table, and returns whether anything was due. */
  public boolean compact(Snapshot snapshot, long agedVersion) {
    List<Table> tables = snapshot.listTables(snapshot.findDataset("fleet").orElseThrow());
    boolean wasDue = !compactor.compactTables(snapshot, tables, agedVersion).isIdle();
    for (Table table : tables) {
      wasDue |=
          compactor.sealRun(snapshot, table, _ -> true, /* takesOverdueRuns= */ false, () -> {});
      wasDue |= compactor.compactLargeFiles(snapshot, table, agedVersion, () -> {});
      wasDue |= mergesTiers && compactor.getTierMerger().mergeGroup(snapshot, table, () -> {});
    }
    return wasDue;
  }

  /** Sets whether {@link #compact} goes beyond sealed files. */
  public void setMergesTiers(boolean newValue) {
    mergesTiers = newValue;
  }

  public void compactFully() {
    compactUntilIdle(Long.MAX_VALUE - 1, /* maxRoundCount= */ 5);
  }

  public void compactUntilIdle(long agedVersion, int maxRoundCount) {
    long failureCount = metrics.failureCount.sum();
    for (int round = 0; compact(getLatest(), agedVersion); round++) {
      assertThat(round).isLessThan(maxRoundCount);
    }
    assertThat(metrics.failureCount.sum()).isEqualTo(failureCount);
  }

  /** Lets {@code duration} pass, expiring versions and writing checkpoints but deleting nothing. */
  public void passTimeWithoutCleanup(Duration duration) {
    passTime(duration, () -> {});
  }

  /** Lets {@code duration} pass with all maintenance but compaction running. */
  public void passTime(Duration duration) {
    passTime(
        duration,
        () -> {
          collector.runStep();
          orphanScanner.scan(false);
        });
  }

  /**
   * Like {@link #passTime(Duration)}, in the steps of {@code policy} and without the orphan scan.
   */
  public void passTime(Duration duration, RetentionPolicy policy) {
    passTime(duration, policy.getRotationInterval(), collector::runStep);
  }

  private void passTime(Duration duration, Runnable cleanup) {
    passTime(duration, RetentionPolicy.DEFAULT.getRotationInterval(), cleanup);
  }

  private void passTime(Duration duration, Duration interval, Runnable cleanup) {
    context.retention().rotateIfDue();
    for (long step = duration.dividedBy(interval); step > 0; step--) {
      scheduler.advance(interval);
      context.retention().rotateIfDue();
      checkpointer.runStep();
      cleanup.run();
    }
  }

  public VerificationReport verify() {
    return Verifier.verifyWarehouse(context, _ -> {});
  }

  public List<String> listKeys(String prefix) {
    return objects.streamObjects(prefix).map(ObjectSummary::key).toList();
  }

  @Override
  public void close() {
    context.snapshots().close();
    commits.close();
    engine.close();
  }
}
