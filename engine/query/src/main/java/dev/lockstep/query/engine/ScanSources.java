package dev.lockstep.query.engine;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.collect.Lists;
import dev.lockstep.duckdb.Execution;
import dev.lockstep.duckdb.RowSource;
import dev.lockstep.duckdb.StoredValues;
import dev.lockstep.executor.operator.group.RollupAggregator;
import dev.lockstep.format.filter.Filter;
import dev.lockstep.format.schema.Column;
import dev.lockstep.format.schema.ColumnType;
import dev.lockstep.format.schema.Rollup;
import dev.lockstep.format.schema.TableSchema;
import dev.lockstep.format.schema.TypeKind;
import dev.lockstep.format.table.DataFile;
import dev.lockstep.format.table.FileEntry;
import dev.lockstep.format.table.Table;
import dev.lockstep.query.InternalSession;
import dev.lockstep.query.QueryContext;
import dev.lockstep.query.QueryStats;
import dev.lockstep.query.TableScan;
import dev.lockstep.query.bind.BoundScan;
import dev.lockstep.query.bind.BoundStatement;
import dev.lockstep.query.bind.RelationResolver;
import dev.lockstep.query.sql.template.Trait;
import dev.lockstep.scan.Scan;
import dev.lockstep.scan.ScanContext;
import dev.lockstep.scan.ScanCounters;
import dev.lockstep.scan.ScanRequest;
import dev.lockstep.scan.service.LookupColumns;
import dev.lockstep.scan.service.ScanService;
import dev.lockstep.scan.vector.Batch;
import dev.lockstep.scan.vector.BatchSource;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;

/** Lets DuckDB read the scans of one execution. Each source has physical column names. */
final class ScanSources {
  private static final Pattern LIMIT = Pattern.compile("\\bLIMIT\\b");
  private static final Pattern BLOCKING_CLAUSE =
      Pattern.compile("\\b((GROUP|ORDER) BY\\b|(count|count_star|sum|avg|min|max)\\()");

  private static final Pattern REORDERING_CLAUSE =
      Pattern.compile("\\b(JOIN|BY|DISTINCT|OVER|UNION|EXCEPT|INTERSECT|PIVOT|SAMPLE)\\b");
  private static final Column SEQUENCE =
      new Column(
          Integer.MAX_VALUE,
          InternalSession.SEQUENCE_COLUMN,
          ColumnType.of(TypeKind.BIGINT),
          false);

  /** Beside a large operator, much smaller scans are worth their Parquet copies. */
  private static final int LARGE_OPERATOR_DIVISOR = 16;

  private static final int SAMPLED_SEGMENT_COUNT = 8;
  private static final long MAX_SAMPLED_LOOKUP_ROWS = 65_536;

  private final ScanService scanner;
  private final Execution execution;
  private final ScanContext context;
  private final ParquetSources parquetSources;
  private final ViewSources viewSources;
  private final RelationResolver resolver;
  private long maxSerialRows;
  private boolean hasLargeOperator;

  ScanSources(Components components, Execution execution, QueryContext queryContext) {
    this.scanner = components.scanner();
    this.execution = execution;
    this.context = components.createScanContext(execution, queryContext);
    ScanCounters counters = context.getCounters();
    execution.setFetchCounter(() -> counters.get(ScanCounters.Counter.FETCHED_BYTES));
    this.parquetSources = new ParquetSources(components.temporaryFiles(), execution);
    this.viewSources = new ViewSources(components, execution, queryContext);
    this.resolver = new RelationResolver(queryContext);
    this.maxSerialRows = components.config().maxSerialRows();
  }

  /**
   * Returns the SQL of {@code statement}, over the live rows of its tables.
   *
   * @param derivedScans further filters for the same scans in the same order, or none
   */
  String renderStatement(BoundStatement statement, List<TableScan> derivedScans) {
    // DuckDB reads one source after the other, and each would wait for the store.
    if (statement.scans().size() > 1) {
      scanner.loadPackedFiles(
          context,
          Lists.transform(
              statement.scans(), bound -> bound.source().restrictRequest(createRequest(bound))));
    }
    // Equal scans share a source.
    Map<BoundScan, Filter> filters = new HashMap<>();
    for (int index = 0; index < derivedScans.size(); index++) {
      BoundScan bound = statement.scans().get(index);
      TableScan derived = derivedScans.get(index);
      checkState(
          derivedScans.size() == statement.scans().size()
              && bound.table().getId() == derived.table().getId(),
          "the plan has another scan at index=%s",
          index);
      filters.merge(bound, derived.filter(), (left, right) -> Filter.or(List.of(left, right)));
    }
    Map<BoundScan, String> subqueries = new HashMap<>();
    return viewSources.renderStatement(
        statement,
        bound ->
            subqueries.computeIfAbsent(
                bound,
                _ -> {
                  String source =
                      openSource(
                          statement, bound.restrictTo(filters.getOrDefault(bound, Filter.all())));
                  // DuckDB's cast to VARIANT turns malformed JSON into NULL.
                  return bound.render(
                      statement.hasTrait(Trait.USES_VARIANT)
                          ? StoredValues.renderJsonValidation(source, bound.listLeaves())
                          : source);
                }));
  }

  /** Notes, before any source is opened, that a join, sort or aggregation is known to be large. */
  void expectLargeOperator() {
    hasLargeOperator = true;
    maxSerialRows /= LARGE_OPERATOR_DIVISOR;
  }

  static ScanRequest createRequest(BoundScan bound) {
    return ScanRequest.of(bound.table(), bound.listLeaves(), bound.filter());
  }

  private String openSource(BoundStatement statement, BoundScan bound) {
    Scan scan = openBoundScan(bound, createRequest(bound));
    List<String> branches = new ArrayList<>();
    // Java filters a lookup faster, and reads no more than a LIMIT needs.
    if (scan.estimateRowCount() > maxSerialRows
        && !mayEndEarly(statement)
        && !isSelectiveLookup(bound)
        // A copy of the chunks of a nested column would need their groups.
        && bound.columns().stream().noneMatch(Column::isNested)) {
      branches.addAll(parquetSources.extractQueries(scan, bound.listLeaves()));
    }
    if (BLOCKING_CLAUSE.matcher(statement.renderer().render(_ -> "")).find()) {
      scan.expectFullRead();
    }
    String otherRows = registerScan(scan, bound.listLeaves());
    if (branches.isEmpty()) {
      return otherRows;
    }
    // A union with a row source streams on one thread, so an empty one is left out.
    try (BatchSource probe = scan.reopen(List.of())) {
      if (probe.readBatch() != null) {
        branches.add("FROM " + otherRows);
      }
    }
    return "(" + String.join(" UNION ALL ", branches) + ")";
  }

  private Scan openBoundScan(BoundScan bound, ScanRequest request) {
    return bound.source().openScan(request, allowed -> scanner.openScan(context, allowed));
  }

  /** Returns whether an equality filter leaves few rows of the first row groups. */
  private boolean isSelectiveLookup(BoundScan bound) {
    if (LookupColumns.findLookup(bound.filter()).isEmpty()) {
      return false;
    }
    ScanRequest request = ScanRequest.of(bound.table(), List.of(), bound.filter());
    try (Scan sample = openBoundScan(bound, request)) {
      AtomicInteger segmentCount = new AtomicInteger();
      sample.setSegmentListener(
          () -> {
            if (segmentCount.getAndIncrement() == SAMPLED_SEGMENT_COUNT) {
              sample.narrow(Filter.none());
            }
          });
      long matchCount = 0;
      for (Batch batch = sample.readBatch(); batch != null; batch = sample.readBatch()) {
        matchCount += batch.rowCount();
        if (matchCount > MAX_SAMPLED_LOOKUP_ROWS) {
          return false;
        }
      }
      return true;
    }
  }

  /** A guess, which affects only speed. */
  private static boolean mayEndEarly(BoundStatement statement) {
    String sql = statement.renderer().render(_ -> "");
    return LIMIT.matcher(sql).find() && !BLOCKING_CLAUSE.matcher(sql).find();
  }

  /** Returns whether the sources so far gain from several threads. */
  boolean isLarge() {
    return hasLargeOperator || parquetSources.getRowCount() > maxSerialRows;
  }

  /**
   * Returns whether a second run of the rendered {@code statement} should yield the same order.
   * Equal scans share a source, which repeats only its latest pass. Several threads keep the order
   * only of a plain scan. A wrong guess costs a retryable error after a crash.
   */
  boolean repeatsOrder(BoundStatement statement) {
    if (!isLarge()) {
      return Set.copyOf(statement.scans()).size() == statement.scans().size();
    }
    return statement.scans().size() == 1
        && !hasLargeOperator
        && !parquetSources.hasDeletedRows()
        && !REORDERING_CLAUSE.matcher(statement.renderer().render(_ -> "")).find();
  }

  /** Returns a subquery for the rows of {@code request}. */
  String renderScan(ScanRequest request) {
    return "(FROM " + registerScan(openScan(request), request.columns()) + ")";
  }

  String renderChangeScan(Table table, Table other, Filter filter) {
    ScanRequest request = ScanRequest.of(table, table.getSchema().columns(), filter);
    Scan scan =
        resolver
            .authorizeUnrestricted(table)
            .openScan(request, allowed -> scanner.openChangeScan(context, allowed, other));
    return "(FROM " + registerScan(scan, request.columns()) + ")";
  }

  /** Opens a scan for trusted SQL. */
  Scan openScan(ScanRequest request) {
    return resolver
        .authorizeUnrestricted(request.table())
        .openScan(request, allowed -> scanner.openInternalScan(context, allowed));
  }

  Optional<BatchSource> tryOpenTail(Table table, List<Column> columns, List<FileEntry> entries) {
    var _ = resolver.authorizeUnrestricted(table);
    return scanner.tryOpenTail(context, table, columns, entries);
  }

  Scan openUntouchedGroups(Table table, TableSchema schema, DataFile partial, Filter touched) {
    return scanner.openUntouchedGroups(context, table, schema, partial, touched);
  }

  Optional<Batch> aggregateFile(
      Table table, DataFile file, Filter filter, Rollup rollup, long maxHeapBytes) {
    // The rollups of one file share its columns, which would then fill the cache.
    execution.register(scanner.prepareColumnEviction(table, file));
    return new RollupAggregator(table, rollup)
        .aggregateRows(
            request ->
                scanner.openFileScan(
                    context,
                    ScanRequest.of(
                        table, request.columns(), Filter.and(List.of(request.filter(), filter))),
                    file),
            context,
            maxHeapBytes);
  }

  Optional<Batch> aggregateLiveRows(
      Table table, FileEntry entry, Rollup rollup, long maxHeapBytes) {
    return new RollupAggregator(table, rollup)
        .aggregateRows(
            request -> openScan(request.withEntries(List.of(entry))), context, maxHeapBytes);
  }

  Optional<Batch> mergeWithArchive(
      Table table, Filter rows, Rollup rollup, Table archive, Filter groups, long maxHeapBytes) {
    return new RollupAggregator(table, rollup)
        .mergeWithArchive(
            archive,
            request ->
                openScan(
                    request.withAddedFilter(
                        request.table().getId() == table.getId() ? rows : groups)),
            context,
            maxHeapBytes);
  }

  List<RoaringBitmap> findDeletedPositions(Table table, List<FileEntry> files) {
    return scanner.findDeletedPositions(context, table, files);
  }

  private String registerScan(Scan scan, List<Column> columns) {
    return execution.registerRowSource(
        new RowSource(
            toPhysicalColumns(columns),
            scan.estimateRowCount(),
            selected ->
                execution.isRepeatingResult() ? scan.repeatPass(selected) : scan.reopen(selected)));
  }

  /** Returns the subquery of {@link InternalSession#bindFiles}. */
  String renderFiles(List<Column> columns, List<FileEntry> entries) {
    RowSource source =
        new RowSource(
            appendSequence(toPhysicalColumns(columns)),
            entries.stream()
                .flatMap(entry -> entry.content().findFile().stream())
                .mapToLong(DataFile::rowCount)
                .sum(),
            selected -> {
              List<Column> stored =
                  selected.stream().filter(column -> !column.equals(SEQUENCE)).toList();
              return new ProjectedSource(
                  scanner.openFiles(context, stored, entries),
                  Lists.transform(selected, appendSequence(stored)::indexOf));
            });
    return "(FROM " + execution.registerRowSource(source) + ")";
  }

  private static List<Column> appendSequence(List<Column> columns) {
    return Stream.concat(columns.stream(), Stream.of(SEQUENCE)).toList();
  }

  private static List<Column> toPhysicalColumns(List<Column> columns) {
    return columns.stream()
        .map(column -> new Column(column.id(), column.getPhysicalName(), column.type(), true))
        .toList();
  }

  QueryStats getStats(QueryStats.Timings timings, String fallbackReason) {
    ScanCounters counters = context.getCounters();
    return new QueryStats(
        counters.get(ScanCounters.Counter.FILES),
        counters.get(ScanCounters.Counter.PRUNED_FILES),
        counters.get(ScanCounters.Counter.CACHE_HITS),
        counters.get(ScanCounters.Counter.CACHE_MISSES),
        counters.get(ScanCounters.Counter.FETCHED_BYTES),
        /* resultRowCount= */ -1,
        /* nodeCount= */ 1,
        timings,
        fallbackReason);
  }

  private record ProjectedSource(BatchSource input, List<Integer> columnIndexes)
      implements BatchSource {
    @Override
    public @Nullable Batch readBatch() {
      Batch batch = input.readBatch();
      return batch == null
          ? null
          : new Batch(columnIndexes.stream().map(batch::getVector).toList(), batch.rowCount());
    }

    @Override
    public void close() {
      input.close();
    }
  }
}
