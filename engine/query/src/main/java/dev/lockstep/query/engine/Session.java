package dev.lockstep.query.engine;

import dev.lockstep.common.LoadQueue;
import dev.lockstep.duckdb.Execution;
import dev.lockstep.duckdb.RowBatch;
import dev.lockstep.duckdb.Workload;
import dev.lockstep.format.data.LocalFile;
import dev.lockstep.format.filter.Filter;
import dev.lockstep.format.filter.RowPredicate;
import dev.lockstep.format.schema.Column;
import dev.lockstep.format.schema.Rollup;
import dev.lockstep.format.schema.TableName;
import dev.lockstep.format.schema.TableSchema;
import dev.lockstep.format.table.DataFile;
import dev.lockstep.format.table.FileEntry;
import dev.lockstep.format.table.Table;
import dev.lockstep.parquet.write.RowGroupLimits;
import dev.lockstep.query.AccessPolicy;
import dev.lockstep.query.InternalSession;
import dev.lockstep.query.QueryContext;
import dev.lockstep.query.QueryResult;
import dev.lockstep.query.QueryStats;
import dev.lockstep.query.TableScan;
import dev.lockstep.query.bind.BoundStatement;
import dev.lockstep.query.bind.StatementBinder;
import dev.lockstep.query.predicate.PredicateCompiler;
import dev.lockstep.query.sql.filter.FilterSql;
import dev.lockstep.query.sql.template.Trait;
import dev.lockstep.scan.ScanRequest;
import dev.lockstep.scan.vector.Batch;
import dev.lockstep.scan.vector.BatchSource;
import dev.lockstep.sql.NestedSql;
import dev.lockstep.sql.SqlLiterals;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;

/** An {@link InternalSession} on one execution, and so on one connection. */
final class Session implements InternalSession {
  private static final long MIN_PRUNED_ROW_COUNT = 100_000;

  private final Components components;
  private final QueryContext context;
  private final Execution execution;
  private final StatementBinder binder;
  private final ScanSources sources;
  private final AccessPolicy accessPolicy;
  private final List<TableScan> scans = new ArrayList<>();
  private boolean deterministic = true;
  private boolean bypassesLoadQueue;
  private boolean hasVolatileValue;
  private boolean mayReadUnwrittenNames;
  private boolean readsNow;
  private boolean hasExposedRelation;

  Session(Components components, QueryContext context, Workload workload) {
    this.components = components;
    this.execution = components.openExecution(context);
    execution.setWorkload(workload);
    // The plan that narrows a statement's scans needs the same now() as the statement.
    this.context = context.toBuilder().setNow(components.caches().resolveNow(context)).build();
    this.binder = components.caches().createBinder(execution, this.context);
    this.accessPolicy = context.accessPolicy();
    this.sources = new ScanSources(components, execution, context);
  }

  @Override
  public String bindTable(Table table, Filter filter) {
    return sources.renderScan(ScanRequest.of(table, table.getSchema().columns(), filter));
  }

  @Override
  public BatchSource openTable(Table table, List<Column> columns, Filter filter) {
    return sources.openScan(ScanRequest.of(table, columns, filter));
  }

  @Override
  public String bindChangedRows(Table table, Table other, Filter filter) {
    return sources.renderChangeScan(table, other, filter);
  }

  @Override
  public String bindLiveRows(Table table, List<Column> columns, Collection<FileEntry> entries) {
    return sources.renderScan(createRequest(table, columns, entries));
  }

  @Override
  public BatchSource openLiveRows(
      Table table, List<Column> columns, Collection<FileEntry> entries, Filter filter) {
    Optional<BatchSource> tail =
        filter.isAll()
            ? sources.tryOpenTail(table, columns, List.copyOf(entries))
            : Optional.empty();
    return tail.isPresent()
        ? tail.get()
        : sources.openScan(createRequest(table, columns, entries).withAddedFilter(filter));
  }

  private static ScanRequest createRequest(
      Table table, List<Column> columns, Collection<FileEntry> entries) {
    return ScanRequest.of(table, columns, Filter.all())
        .withEntries(entries.stream().filter(entry -> !entry.isDelete()).toList());
  }

  @Override
  public String bindFiles(List<Column> columns, Collection<FileEntry> entries) {
    accessPolicy.checkUnrestricted("an internal scan");
    List<FileEntry> withFiles =
        entries.stream().filter(entry -> entry.content().findFile().isPresent()).toList();
    return sources.renderFiles(columns, withFiles);
  }

  @Override
  public Optional<Batch> aggregateFile(
      Table table, DataFile file, Filter filter, Rollup rollup, long maxHeapBytes) {
    return sources.aggregateFile(table, file, filter, rollup, maxHeapBytes);
  }

  @Override
  public BatchSource openUntouchedGroups(
      Table table, TableSchema schema, DataFile partial, Filter touched) {
    accessPolicy.checkUnrestricted("an internal scan");
    return sources.openUntouchedGroups(table, schema, partial, touched);
  }

  @Override
  public Optional<Batch> aggregateLiveRows(
      Table table, FileEntry entry, Rollup rollup, long maxHeapBytes) {
    return sources.aggregateLiveRows(table, entry, rollup, maxHeapBytes);
  }

  @Override
  public Optional<Batch> mergeWithArchive(
      Table table, Filter rows, Rollup rollup, Table archive, Filter groups, long maxHeapBytes) {
    return sources.mergeWithArchive(table, rows, rollup, archive, groups, maxHeapBytes);
  }

  @Override
  public List<RoaringBitmap> findDeletedPositions(Table table, List<FileEntry> files) {
    accessPolicy.checkUnrestricted("an internal scan");
    return sources.findDeletedPositions(table, files);
  }

  @Override
  public String bindSelect(String sql, List<? extends @Nullable Object> parameters) {
    execution.limitHeap();
    return renderSelect(
        binder.bind(binder.parse(sql), SqlLiterals.renderAll(parameters)), List.of());
  }

  @Override
  public String bindPrunedSelect(String sql, String pruningSql) {
    execution.limitHeap();
    BoundStatement statement = binder.bind(binder.parse(sql), List.of());
    if (hasExposedRelation || !isWorthPlanning(statement.listTableScans())) {
      return renderSelect(statement, List.of());
    }
    JavaRun run =
        new JavaRun(
            components,
            components.executorResources(),
            new LazyExecution(components, context, execution),
            context,
            pruningSql,
            List.of());
    return renderSelect(statement, run.planAndDeriveScans());
  }

  /** A lone scan is narrowed only by a limit or by constants, which saves little if it is small. */
  private static boolean isWorthPlanning(List<TableScan> tableScans) {
    return tableScans.size() > 1
        || tableScans.stream()
            .flatMap(scan -> scan.table().findSummary().stream())
            .anyMatch(summary -> summary.rowCount() >= MIN_PRUNED_ROW_COUNT);
  }

  private String renderSelect(BoundStatement statement, List<TableScan> derivedScans) {
    List<TableScan> boundScans = statement.listTableScans();
    for (int index = 0; index < boundScans.size(); index++) {
      TableScan scan = boundScans.get(index);
      // The scan of an empty result may not have started, although its metadata was used.
      Filter derived = derivedScans.isEmpty() ? Filter.none() : derivedScans.get(index).filter();
      scans.add(
          derived.equals(Filter.none())
              ? scan
              : new TableScan(
                  scan.name(), scan.table(), Filter.and(List.of(scan.filter(), derived))));
    }
    deterministic &= !statement.hasTrait(Trait.NONDETERMINISTIC);
    hasVolatileValue |= statement.hasTrait(Trait.VOLATILE_VALUE);
    mayReadUnwrittenNames |= statement.hasTrait(Trait.UNWRITTEN_NAMES);
    readsNow |= statement.hasTrait(Trait.READS_NOW);
    statement.configureConnection(execution);
    return "(" + sources.renderStatement(statement, derivedScans) + ")";
  }

  @Override
  public boolean hasRandomValue(String sql) {
    execution.limitHeap();
    return binder.bind(binder.parse(sql), List.of()).hasTrait(Trait.RANDOM_VALUE);
  }

  @Override
  public void exposeRelation(String name) {
    hasExposedRelation = true;
    binder.exposeRelation(name);
  }

  @Override
  public List<TableScan> getScans() {
    return List.copyOf(scans);
  }

  @Override
  public Optional<RowPredicate> bindPredicate(
      TableName table, TableSchema schema, String condition) {
    return new PredicateCompiler(table, schema, binder.createFolder()).compile(condition);
  }

  @Override
  public boolean isDeterministic() {
    return deterministic;
  }

  @Override
  public boolean hasVolatileValue() {
    return hasVolatileValue;
  }

  @Override
  public boolean mayReadUnwrittenNames() {
    return mayReadUnwrittenNames;
  }

  @Override
  public boolean readsNow() {
    return readsNow;
  }

  @Override
  public String renderPredicate(RowPredicate predicate) {
    return "coalesce(" + FilterSql.renderCondition(predicate) + ", false)";
  }

  @Override
  public QueryResult query(String sql) {
    return createResult(execution.startQuery(sql));
  }

  @Override
  public QueryResult describeQuery(String sql) {
    return createResult(
        new RowBatch(execution.describeSessionColumns(sql), List.of(), /* last= */ true));
  }

  private QueryResult createResult(RowBatch firstBatch) {
    QueryStats.Timings untimed =
        new QueryStats.Timings(
            Duration.ZERO,
            Duration.ZERO,
            Duration.ZERO,
            Duration.ZERO,
            Duration.ZERO,
            Duration.ZERO);
    return new BatchedResult(
        firstBatch,
        execution::readBatch,
        () -> {},
        getScans(),
        () -> sources.getStats(untimed, "internal session"));
  }

  @Override
  public void execute(String sql) {
    execution.execute(sql);
  }

  @Override
  public ParquetOutput copyToParquet(
      String sql, List<Column> columns, int rowGroupRowCount, boolean usesDictionaries) {
    Path pipe = createTemporaryPath();
    String copy =
        "COPY (SELECT %s FROM (%s)) TO %s (FORMAT parquet, USE_TMP_FILE false, COMPRESSION zstd, ROW_GROUP_SIZE %d, STRING_DICTIONARY_PAGE_SIZE_LIMIT %d, %sFIELD_IDS {%s})"
            .formatted(
                NestedSql.renderFileColumns(columns),
                sql,
                SqlLiterals.quote(pipe.toString()),
                Math.min(rowGroupRowCount, RowGroupLimits.getMaxRowCount(columns.size())),
                RowGroupLimits.getMaxDictionaryBytes(columns),
                usesDictionaries ? "" : "DICTIONARY_SIZE_LIMIT 0, ",
                NestedSql.renderFieldIds(columns));
    Path file = createTemporaryPath();
    Execution.CopyResult result = execution.copyToFile(copy, pipe, file);
    LocalFile written = new LocalFile(file, result.checksum());
    Path copyPath = createTemporaryPath();
    Supplier<LocalFile> split = () -> splitRowGroups(written, columns, copyPath);
    LoadQueue loads = components.database().getMemoryBudget().getLoadQueue();
    return new ParquetOutput(
        bypassesLoadQueue ? split.get() : loads.runLoad(execution::checkActive, split),
        result.rowCount());
  }

  @Override
  public void bypassLoadQueue() {
    bypassesLoadQueue = true;
  }

  private static LocalFile splitRowGroups(LocalFile file, List<Column> columns, Path copyPath) {
    try {
      return RowGroupLimits.splitLargeRowGroups(file, columns, copyPath);
    } catch (IOException e) {
      throw new UncheckedIOException("cannot split the row groups of " + file.path(), e);
    }
  }

  @Override
  public void switchToParallel() {
    execution.switchToParallel();
  }

  @Override
  public Path createTemporaryPath() {
    return components.temporaryFiles().createPath(execution);
  }

  @Override
  public void close() {
    execution.close();
  }
}
