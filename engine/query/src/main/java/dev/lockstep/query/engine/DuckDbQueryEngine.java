package dev.lockstep.query.engine;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.annotations.VisibleForTesting;
import com.google.common.base.CharMatcher;
import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import dev.lockstep.common.MachineMemory;
import dev.lockstep.common.MemoryBudget;
import dev.lockstep.common.MonotonicClock;
import dev.lockstep.duckdb.Execution;
import dev.lockstep.duckdb.Workload;
import dev.lockstep.duckdb.process.Supervisor;
import dev.lockstep.format.filter.Filter;
import dev.lockstep.format.filter.RowPredicate;
import dev.lockstep.format.root.Snapshot;
import dev.lockstep.format.schema.TableName;
import dev.lockstep.format.schema.TableSchema;
import dev.lockstep.format.schema.ViewSignature;
import dev.lockstep.format.table.DataFile;
import dev.lockstep.format.table.FileLocation;
import dev.lockstep.query.ColumnarResult;
import dev.lockstep.query.DefinedRollup;
import dev.lockstep.query.InternalSession;
import dev.lockstep.query.QueryConfig;
import dev.lockstep.query.QueryContext;
import dev.lockstep.query.QueryEngine;
import dev.lockstep.query.QueryMetrics;
import dev.lockstep.query.QueryResult;
import dev.lockstep.query.QueryStats;
import dev.lockstep.query.StatementDescription;
import dev.lockstep.query.TableScan;
import dev.lockstep.query.bind.AuthorizedTable;
import dev.lockstep.query.bind.BoundStatement;
import dev.lockstep.query.bind.RelationResolver;
import dev.lockstep.query.bind.StatementBinder;
import dev.lockstep.query.fragment.FragmentMetrics;
import dev.lockstep.query.fragment.FragmentRequest;
import dev.lockstep.query.fragment.FragmentResult;
import dev.lockstep.query.predicate.PredicateCompiler;
import dev.lockstep.query.sql.filter.ConstantFolder;
import dev.lockstep.query.sql.template.Trait;
import dev.lockstep.scan.ScanCounters;
import dev.lockstep.scan.service.ShardCache;
import dev.lockstep.sql.ResultColumn;
import dev.lockstep.sql.SqlLiterals;
import dev.lockstep.storage.ObjectStore;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.time.InstantSource;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.UUID;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Function;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs SQL on the Java executor, or else on DuckDB. Java owns names, versions, access control,
 * pruning and all remote I/O; DuckDB sees only generated SQL over local files and row sources.
 */
public final class DuckDbQueryEngine implements QueryEngine {
  private static final Logger LOG = LoggerFactory.getLogger(DuckDbQueryEngine.class);

  /** DuckDB would expand these characters in the paths of cache files. */
  private static final Pattern GLOB_CHARACTER = Pattern.compile("[*?\\[]");

  private final Components components;
  @VisibleForTesting final NativeMemoryBalancer memoryBalancer;
  private final LongAdder statementCount = new LongAdder();

  public DuckDbQueryEngine(QueryConfig config, ObjectStore store) {
    this(config, store, MonotonicClock.SYSTEM, InstantSource.system());
  }

  /** {@code wallClock} is what {@code now()} returns. */
  public DuckDbQueryEngine(
      QueryConfig config, ObjectStore store, MonotonicClock clock, InstantSource wallClock) {
    Path directory = prepareDirectory(config.directory());
    this.components = Components.create(config, directory, store, clock, wallClock);
    getMemoryBudget().setCacheListener(components.scanner()::setBorrowedBytes);
    this.memoryBalancer =
        new NativeMemoryBalancer(MachineMemory.CURRENT, components.scanner(), clock);
    Supervisor.getInstance().addSizeListener(memoryBalancer);
  }

  /** Nothing vouches for the files of an earlier run, so they are deleted. */
  private static Path prepareDirectory(Path configured) {
    try {
      Path directory = Files.createDirectories(configured).toRealPath().resolve("query-cache");
      checkArgument(
          !GLOB_CHARACTER.matcher(directory.toString()).find(),
          "directory=%s contains *, ? or [",
          directory);
      if (Files.exists(directory)) {
        discardDirectory(directory);
      }
      Files.createDirectories(directory.resolve("temporary"));
      return directory;
    } catch (IOException e) {
      throw new UncheckedIOException(
          "cannot prepare the query cache in directory=" + configured, e);
    }
  }

  /** Deleting a few hundred thousand files takes a minute, so it happens in the background. */
  private static void discardDirectory(Path directory) throws IOException {
    Path trash = Files.createDirectories(directory.resolveSibling("query-trash"));
    Files.move(directory, trash.resolve(UUID.randomUUID().toString()));
    Thread.ofPlatform()
        .name("query-trash")
        .daemon()
        .start(
            () -> {
              try {
                deleteIfExists(trash);
              } catch (IOException e) {
                LOG.warn("Deleting the old query cache in {} failed", trash, e);
              }
            });
  }

  static void deleteIfExists(Path path) throws IOException {
    if (Files.exists(path)) {
      MoreFiles.deleteRecursively(path, RecursiveDeleteOption.ALLOW_INSECURE);
    }
  }

  @Override
  public QueryResult execute(
      QueryContext context, String sql, List<? extends @Nullable Object> parameters) {
    LazyExecution execution = new LazyExecution(components, context);
    try {
      Optional<Explain> explain = Explain.parse(sql);
      JavaRun run =
          createRun(execution, context, explain.map(Explain::statement).orElse(sql), parameters);
      if (explain.isPresent()) {
        context.accessPolicy().checkUnrestricted("EXPLAIN");
        return explain.get().run(run);
      }
      Optional<ColumnarResult> result = run.openResult();
      return result.isPresent() ? result.get() : run.createFallback().openResult();
    } catch (RuntimeException | Error e) {
      execution.close();
      throw e;
    }
  }

  @Override
  public Optional<ColumnarResult> computeResult(
      QueryContext context, String sql, List<? extends @Nullable Object> parameters) {
    if (Explain.parse(sql).isPresent()) {
      return Optional.empty();
    }
    try (LazyExecution execution = new LazyExecution(components, context)) {
      return createRun(execution, context, sql, parameters).computeSmallResult();
    }
  }

  @Override
  public FragmentResult computeFragment(QueryContext context, FragmentRequest request) {
    QueryContext atStart = context.toBuilder().setNow(request.now()).build();
    try (LazyExecution execution = new LazyExecution(components, atStart)) {
      return new JavaRun(
              components,
              components.executorResources(),
              execution,
              atStart,
              request.sql(),
              request.parameters())
          .computeFragment(request);
    }
  }

  @Override
  public FragmentMetrics getFragmentMetrics() {
    return components.executorResources().fragmentMetrics;
  }

  private JavaRun createRun(
      LazyExecution execution,
      QueryContext context,
      String sql,
      List<? extends @Nullable Object> parameters) {
    statementCount.increment();
    return new JavaRun(
        components,
        components.executorResources(),
        execution,
        context,
        sql,
        SqlLiterals.renderAll(parameters));
  }

  @Override
  public void writeArrow(ColumnarResult result, OutputStream output) throws IOException {
    ArrowResultWriter.writeResult(result, () -> {}, output);
  }

  @Override
  public QueryStats writeArrow(
      QueryContext context,
      String sql,
      List<? extends @Nullable Object> parameters,
      OutputStream output)
      throws IOException {
    if (Explain.parse(sql).isPresent()) {
      List<?> lines =
          execute(context, sql, parameters).readAllRows().stream().map(List::getFirst).toList();
      return writeArrow(
          context, "SELECT unnest(CAST($1 AS VARCHAR[])) AS plan", List.of(lines), output);
    }
    try (LazyExecution execution = new LazyExecution(components, context)) {
      JavaRun run = createRun(execution, context, sql, parameters);
      try (ColumnarResult result = run.openResult().orElse(null)) {
        if (result != null) {
          ArrowResultWriter.writeResult(result, context::runCheckpoint, output);
          return result.getStats();
        }
      }
      StatementRun fallback = run.createFallback();
      fallback.start(execution.get()::startArrowQuery).writeTo(output);
      return fallback.getStats();
    }
  }

  @Override
  public List<ResultColumn> describeRelation(QueryContext context, TableName name) {
    Optional<AuthorizedTable> table = new RelationResolver(context).findTable(name);
    if (table.isPresent()) {
      return ResultColumn.listColumns(table.get().table().getSchema());
    }
    try (LazyExecution execution = new LazyExecution(components, context)) {
      return components.caches().createLazyBinder(execution, context).describeView(name);
    }
  }

  @Override
  public StatementDescription describe(QueryContext context, String sql) {
    // Some drivers describe every statement, and a cached plan has its columns.
    if (CharMatcher.anyOf("$?").matchesNoneOf(sql) && Explain.parse(sql).isEmpty()) {
      try (LazyExecution execution = new LazyExecution(components, context)) {
        Optional<StatementDescription> description =
            new JavaRun(
                    components, components.executorResources(), execution, context, sql, List.of())
                .describeStatement();
        if (description.isPresent()) {
          return description.get();
        }
      }
    }
    try (Execution execution = components.openExecution(context)) {
      Optional<Explain> explain = Explain.parse(sql);
      StatementBinder binder = components.caches().createBinder(execution, context);
      StatementDescription description =
          new StatementDescriber(execution, binder, explain.map(Explain::statement).orElse(sql))
              .describe();
      return explain.isPresent()
          ? new StatementDescription(
              Explain.COLUMNS, description.parameterTypes(), description.tables())
          : description;
    }
  }

  @Override
  public List<TableScan> listScans(
      QueryContext context, String sql, List<? extends @Nullable Object> parameters) {
    return inspectQuery(
        context,
        sql,
        parameters,
        statement ->
            statement.listTableScans().stream()
                .map(
                    scan ->
                        !statement.hasTrait(Trait.NONDETERMINISTIC)
                            ? scan
                            : new TableScan(scan.name(), scan.table(), Filter.all()))
                .toList());
  }

  @Override
  public boolean readsNow(QueryContext context, String sql) {
    return inspectQuery(context, sql, List.of(), statement -> statement.hasTrait(Trait.READS_NOW));
  }

  @Override
  public DefinedRollup defineRollup(QueryContext context, String sql, boolean hasArchive) {
    try (Execution execution = components.openExecution(context)) {
      return RollupPlanner.defineRollup(components.caches(), execution, context, sql, hasArchive);
    }
  }

  @Override
  public void checkArchivedView(QueryContext context, TableName view) {
    try (Execution execution = components.openExecution(context)) {
      RollupPlanner.checkArchivedView(components.caches(), execution, context, view);
    }
  }

  @Override
  public ViewSignature createViewSignature(
      QueryContext context, TableName name, String sql, boolean hasFixedTypes) {
    try (Execution execution = components.openExecution(context)) {
      return components
          .caches()
          .createBinder(execution, context)
          .createSignature(name, sql, hasFixedTypes);
    }
  }

  private <T> T inspectQuery(
      QueryContext context,
      String sql,
      List<? extends @Nullable Object> parameters,
      Function<BoundStatement, T> inspection) {
    try (Execution execution = components.openExecution(context)) {
      StatementBinder binder = components.caches().createBinder(execution, context);
      return inspection.apply(
          binder.bind(
              binder.parse(Explain.parse(sql).map(Explain::statement).orElse(sql)),
              SqlLiterals.renderAll(parameters)));
    }
  }

  @Override
  public Optional<RowPredicate> bindPredicate(
      TableName table, TableSchema schema, String condition, @Nullable Instant now) {
    try (Execution execution =
        components.database().openExecution(components.config().defaultTimeout())) {
      ConstantFolder folder = components.caches().createFolder(execution, now);
      return new PredicateCompiler(table, schema, folder).compile(condition);
    }
  }

  @Override
  public Instant readClock() {
    return components.caches().readClock();
  }

  @Override
  public InternalSession openReadSession(QueryContext context) {
    return openSession(context, Workload.QUERIES);
  }

  @Override
  public InternalSession openSession(QueryContext context) {
    return openSession(context, Workload.WRITES);
  }

  private InternalSession openSession(QueryContext context, Workload workload) {
    return new Session(components, context, workload);
  }

  @Override
  public void offerFile(FileLocation location, byte[] content) {
    components.scanner().offerFile(location, content);
  }

  @Override
  public boolean isFollowed(TableName table) {
    return components.scanner().isFollowed(table);
  }

  @Override
  public boolean ignoresCompaction(TableName table) {
    return components.scanner().ignoresCompaction(table);
  }

  @Override
  public void preloadFiles(TableName table, List<DataFile> files) {
    components.scanner().preloadFiles(table, files);
  }

  @Override
  public void clearCaches() {
    components.temporaryFiles().getRecentCopies().clear();
    components.scanner().clearCaches();
  }

  @Override
  public ShardCache getShardCache() {
    return components.scanner();
  }

  @Override
  public OptionalInt findLookupColumn(long tableId) {
    return components.scanner().findLookupColumn(tableId);
  }

  @Override
  public boolean isCached(DataFile file) {
    return components.scanner().isCached(file);
  }

  @Override
  public void prefetch(Snapshot snapshot, Collection<TableName> tables) {
    components.scanner().followTables(snapshot, tables);
  }

  @Override
  public void prefetch(Snapshot snapshot, String dataset) {
    components.scanner().followDataset(snapshot, dataset);
  }

  @Override
  public boolean isServingShortStatements() {
    return components.executorResources().isServingShortStatements();
  }

  /** Returns whether a prefetch or a decoding task is running. */
  public boolean hasBackgroundWork() {
    return components.scanner().hasBackgroundWork();
  }

  /** See {@link ScanService#maintainResidentTables}. */
  @VisibleForTesting
  public void maintainResidentTables() {
    components.scanner().maintainResidentTables();
  }

  @Override
  public QueryMetrics getMetrics() {
    ScanCounters totals = components.scanner().getTotals();
    return new QueryMetrics(
        statementCount.sum(),
        components.executorResources().statementCount.sum(),
        components.executorResources().fallbackCount.sum(),
        components.caches().getPlans().getPlanCount(),
        components.database().getRequestCount(),
        totals.get(ScanCounters.Counter.SCANS),
        totals.get(ScanCounters.Counter.COLD_SCANS),
        totals.get(ScanCounters.Counter.RESIDENT_SCANS),
        totals.get(ScanCounters.Counter.SHARD_SCANS),
        totals.get(ScanCounters.Counter.RESIDENT_LOADS),
        totals.get(ScanCounters.Counter.RESIDENT_VIEW_SCANS),
        totals.get(ScanCounters.Counter.RESIDENT_VIEW_LOADS),
        totals.get(ScanCounters.Counter.PAGE_SELECTIONS),
        totals.get(ScanCounters.Counter.KEY_INDEX_LOOKUPS),
        totals.get(ScanCounters.Counter.RECENT_KEY_LOOKUPS),
        totals.get(ScanCounters.Counter.BATCH_READS),
        totals.get(ScanCounters.Counter.TAIL_SCANS),
        totals.get(ScanCounters.Counter.CACHE_HITS),
        totals.get(ScanCounters.Counter.CACHE_MISSES),
        totals.get(ScanCounters.Counter.FETCHED_BYTES),
        components.scanner().getMemoryCacheBytes(),
        components.scanner().getResidentBytes(),
        components.scanner().getDiskCacheBytes());
  }

  @Override
  public MemoryBudget getMemoryBudget() {
    return components.database().getMemoryBudget();
  }

  @Override
  public void close() {
    Supervisor.getInstance().removeSizeListener(memoryBalancer);
    components.database().close();
    components.scanner().close();
    components.temporaryFiles().awaitDeletions();
  }
}
