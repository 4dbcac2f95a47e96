package dev.lockstep.query.engine;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.joining;

import dev.lockstep.duckdb.Execution;
import dev.lockstep.duckdb.RowBatch;
import dev.lockstep.duckdb.Workload;
import dev.lockstep.format.data.LocalFile;
import dev.lockstep.format.filter.Filter;
import dev.lockstep.format.filter.RowPredicate;
import dev.lockstep.format.schema.Column;
import dev.lockstep.format.schema.TableName;
import dev.lockstep.format.schema.TableSchema;
import dev.lockstep.format.table.FileEntry;
import dev.lockstep.format.table.Table;
import dev.lockstep.query.InternalSession;
import dev.lockstep.query.QueryContext;
import dev.lockstep.query.QueryResult;
import dev.lockstep.query.QueryStats;
import dev.lockstep.query.TableScan;
import dev.lockstep.query.bind.BoundScan;
import dev.lockstep.query.bind.BoundStatement;
import dev.lockstep.query.bind.StatementBinder;
import dev.lockstep.query.cache.FetchCounters;
import dev.lockstep.query.heap.DecodedFiles;
import dev.lockstep.query.heap.HeapRows;
import dev.lockstep.query.heap.HeapScan;
import dev.lockstep.query.hot.LookupColumns;
import dev.lockstep.query.predicate.PredicateCompiler;
import dev.lockstep.query.scan.DeleteSql;
import dev.lockstep.query.scan.FileScan;
import dev.lockstep.query.scan.FileSet;
import dev.lockstep.query.scan.ReadColumn;
import dev.lockstep.query.scan.ScanPlan;
import dev.lockstep.sql.SqlLiterals;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** An {@link InternalSession} on one execution, and so on one connection. */
final class Session implements InternalSession {
  private static final Logger LOG = LoggerFactory.getLogger(Session.class);

  /** Beyond this many values, DuckDB's speed outweighs its fixed cost for each statement. */
  private static final int MAX_HEAP_VALUES = 100_000;

  private final DecodedFiles decodedFiles;
  private final LookupColumns lookupColumns;
  private final Execution execution;
  private final StatementBinder binder;
  private final ScanSources sources;
  private final Supplier<Path> temporaryPaths;
  private final List<TableScan> scans = new ArrayList<>();
  private boolean deterministic = true;

  Session(
      Components components,
      QueryContext context,
      Workload workload,
      Supplier<Path> temporaryPaths) {
    this.decodedFiles = components.decodedFiles();
    this.lookupColumns = components.lookupColumns();
    this.execution = components.openExecution(context);
    execution.setWorkload(workload);
    this.binder = components.compiler().createBinder(execution, context);
    this.sources = new ScanSources(components, execution, context);
    this.temporaryPaths = temporaryPaths;
  }

  @Override
  public String bindTable(Table table, Filter filter) {
    return bindPlan(ScanPlan.create(table, filter));
  }

  @Override
  public String bindLiveRows(Table table, Collection<FileEntry> entries) {
    return bindPlan(ScanPlan.create(table, entries));
  }

  @Override
  public Optional<List<@Nullable Object[]>> readLiveRows(
      Table table, Collection<FileEntry> entries) {
    ScanPlan plan = ScanPlan.create(table, entries);
    // These files are about to be replaced, so their columns stay out of the shared cache.
    return decodedFiles.acceptsInline(plan)
        ? new HeapScan(
                plan, table.getSchema().columns(), DecodedFiles.UNCACHED, sources.getLoader())
            .readRows(MAX_HEAP_VALUES)
            .map(HeapRows::toArrays)
        : Optional.empty();
  }

  @Override
  public List<Column> getSortColumns(Table table) {
    return lookupColumns.getSortColumns(table);
  }

  private String bindPlan(ScanPlan plan) {
    List<Column> columns = plan.schema().columns();
    FileScan scan = new FileScan(plan, columns, sources.getLoader());
    String from = scan.render(sources.openFiles(List.of(scan.listSplits())).getFirst());
    return "(SELECT %s FROM %s)"
        .formatted(columns.stream().map(Column::getPhysicalName).collect(joining(", ")), from);
  }

  @Override
  public String bindFiles(List<Column> columns, Collection<FileEntry> entries) {
    List<FileEntry> withFiles =
        entries.stream().filter(entry -> entry.content().findFile().isPresent()).toList();
    FileSet files = FileSet.create(sources.getLoader(), withFiles, ReadColumn.of(columns));
    return sources.openFiles(List.of(files.listSplits())).getFirst().render(files, true);
  }

  @Override
  public String bindSelect(String sql, List<? extends @Nullable Object> parameters) {
    BoundStatement statement = binder.bind(binder.parse(sql), SqlLiterals.renderAll(parameters));
    scans.addAll(statement.listTableScans());
    deterministic &= statement.deterministic();
    Map<BoundScan, ScanPlan> plans = ScanSources.planScans(statement.scans());
    Function<BoundScan, String> fromClauses = sources.open(plans, /* mayRunInParallel= */ false);

    return "("
        + statement
            .renderer()
            .render(
                scan ->
                    scan.render(
                        fromClauses.apply(scan)
                            + sources.getBarrier(scan, requireNonNull(plans.get(scan)))))
        + ")";
  }

  @Override
  public void exposeRelation(String name) {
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
  public String renderPredicate(RowPredicate predicate) {
    return "coalesce(" + DeleteSql.renderCondition(predicate) + ", false)";
  }

  @Override
  public QueryResult query(String sql) {
    RowBatch firstBatch = execution.startQuery(sql);
    QueryStats.Timings untimed =
        new QueryStats.Timings(
            Duration.ZERO,
            Duration.ZERO,
            Duration.ZERO,
            Duration.ZERO,
            Duration.ZERO,
            Duration.ZERO);
    FetchCounters counters = sources.getLoader().getCounters();
    return new BatchedResult(
        firstBatch,
        execution::readBatch,
        () -> {},
        getScans(),
        () ->
            new QueryStats(
                0,
                0,
                counters.getHitCount(),
                counters.getMissCount(),
                counters.getFetchedBytes(),
                untimed));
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
        "COPY (SELECT %s FROM (%s)) TO %s (FORMAT parquet, USE_TMP_FILE false, COMPRESSION zstd, ROW_GROUP_SIZE %d, %sFIELD_IDS {%s})"
            .formatted(
                columns.stream()
                    .map(
                        column ->
                            SqlLiterals.cast(column.getPhysicalName(), column.type())
                                + " AS "
                                + column.getPhysicalName())
                    .collect(joining(", ")),
                sql,
                SqlLiterals.quote(pipe.toString()),
                rowGroupRowCount,
                usesDictionaries ? "" : "DICTIONARY_SIZE_LIMIT 0, ",
                columns.stream()
                    .map(column -> column.getPhysicalName() + ": " + column.id())
                    .collect(joining(", ")));
    Path file = createTemporaryPath();
    Execution.CopyResult result = execution.copyToFile(copy, pipe, file);
    return new ParquetOutput(new LocalFile(file, result.checksum()), result.rowCount());
  }

  @Override
  public void switchToParallel() {
    execution.switchToParallel();
  }

  @Override
  public Path createTemporaryPath() {
    Path path = temporaryPaths.get();
    execution.register(
        () -> {
          try {
            DuckDbQueryEngine.deleteIfExists(path);
          } catch (IOException e) {
            LOG.warn("Deleting temporary file {} failed", path, e);
          }
        });
    return path;
  }

  @Override
  public void close() {
    execution.close();
  }
}
