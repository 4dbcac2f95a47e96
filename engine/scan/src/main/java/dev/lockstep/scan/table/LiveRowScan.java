package dev.lockstep.scan.table;

import com.google.common.collect.Iterators;
import dev.lockstep.format.filter.ColumnBounds;
import dev.lockstep.format.filter.Filter;
import dev.lockstep.format.schema.Column;
import dev.lockstep.format.schema.TableSchema;
import dev.lockstep.format.table.DataFile;
import dev.lockstep.format.table.EntryContent;
import dev.lockstep.format.table.FileEntry;
import dev.lockstep.format.table.Table;
import dev.lockstep.scan.FileSlice;
import dev.lockstep.scan.FirstRowsRequest;
import dev.lockstep.scan.KeyDistribution;
import dev.lockstep.scan.ParquetSplit;
import dev.lockstep.scan.RollupRequest;
import dev.lockstep.scan.RollupSplit;
import dev.lockstep.scan.Scan;
import dev.lockstep.scan.ScanContext;
import dev.lockstep.scan.ScanCounters;
import dev.lockstep.scan.ScanCounters.Counter;
import dev.lockstep.scan.ScanReader;
import dev.lockstep.scan.ScanRequest;
import dev.lockstep.scan.column.KeyBitmap;
import dev.lockstep.scan.column.PackedCodes;
import dev.lockstep.scan.file.ColumnRef;
import dev.lockstep.scan.file.FileHandle;
import dev.lockstep.scan.file.FileStore;
import dev.lockstep.scan.file.RecentCopies;
import dev.lockstep.scan.file.Segment;
import dev.lockstep.scan.filter.KeyFilter;
import dev.lockstep.scan.filter.RowMatcher;
import dev.lockstep.scan.table.ReadOrder.SegmentKey;
import dev.lockstep.scan.vector.Batch;
import dev.lockstep.scan.vector.BatchSource;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BiConsumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The scan of a {@link TableView}. */
public final class LiveRowScan implements Scan {
  /** Decoding this many values takes about a millisecond. */
  private static final long MIN_COLD_DECODED_VALUES = 50_000;

  /** Testing keys that more rows have costs more than it saves their join. */
  private static final double MAX_KEY_SELECTIVITY = 0.8;

  private static final ColumnBounds UNKNOWN_BOUNDS = ColumnBounds.of(null, null, true);

  private final ScanContext context;
  private final TableView view;
  private final ScanRequest request;
  private final IndexNode root;
  private final DeletionVectors deletions;
  private final SplitQueue queue;
  private final SegmentReader reader;
  private final long initialMissCount;
  private final long initialDecodedCount;
  private final long tableFileCount;
  private final RowGroupExtractor extractor;
  private final Map<List<Column>, ReadOrder> ordersByColumns = new ConcurrentHashMap<>();

  /** The scan's filter until one of its passes has counted the files, and then null. */
  private final AtomicReference<@Nullable Filter> uncountedFilter;

  private boolean isStarted;
  private boolean hasForks;
  private boolean isReadInFull;
  private boolean keepsStoredOrder;
  private Runnable closeListener = () -> {};
  private BiConsumer<RollupRequest, List<ScanEntry>> rollupListener = (_, _) -> {};

  public LiveRowScan(ScanContext context, TableView view, ScanRequest request) {
    this(context, view, request, new AtomicReference<@Nullable Filter>(request.filter()));
    if (request.entries() != null && view.findExclusion() == null && isKeyRange(request)) {
      deletions.resolveKeysTogether(root.entries(), request.filter());
    }
  }

  private LiveRowScan(
      ScanContext context,
      TableView view,
      ScanRequest request,
      AtomicReference<@Nullable Filter> uncountedFilter) {
    this(context, view, request, selectRoot(view, request), uncountedFilter);
  }

  private LiveRowScan(
      ScanContext context,
      TableView view,
      ScanRequest request,
      IndexNode root,
      AtomicReference<@Nullable Filter> uncountedFilter) {
    this.uncountedFilter = uncountedFilter;
    this.context = context;
    this.view = view;
    this.request = request;
    this.root = root;
    this.deletions = new DeletionVectors(context, view);
    this.queue = new SplitQueue(context, view, deletions, request);
    this.reader = new SegmentReader(context, queue, deletions, request);
    this.extractor = new RowGroupExtractor(context, queue, deletions);
    this.initialMissCount = context.getCounters().get(Counter.CACHE_MISSES);
    this.initialDecodedCount = context.getCounters().get(Counter.DECODED_VALUES);
    this.tableFileCount = view.countFiles();
    queue.addNode(root);
  }

  private static boolean isKeyRange(ScanRequest request) {
    return request.table().getSchema().primaryKey().containsAll(request.filter().getColumnIds());
  }

  /** Scans {@code file}, which need not be in the table. Only its own vector is applied. */
  public static LiveRowScan openFile(
      ScanContext context, IndexCache index, ScanRequest request, DataFile file) {
    return new LiveRowScan(
        context,
        index.openEmptyView(request.table()),
        request.withEntries(List.of(new FileEntry(0, 0, 0, 0, new EntryContent.Rows(file)))));
  }

  /** Scans {@code groups}, which are results of {@link FileHandle#ofRows} with {@code schema}. */
  public static LiveRowScan openGroups(
      ScanContext context,
      IndexCache index,
      TableSchema schema,
      List<FileHandle> groups,
      ScanRequest request) {
    List<ScanEntry> entries = new ArrayList<>(groups.size());
    for (FileHandle handle : groups) {
      FileEntry entry =
          new FileEntry(entries.size(), 0, 0, 0, new EntryContent.Rows(handle.getFile()));
      entries.add(
          new ScanEntry(index.getStore(), request.table().getId(), entry).replaceFile(handle, 0));
    }
    return new LiveRowScan(
        context,
        new TableView(index, request.table(), schema, new IndexNode(List.of(), entries)),
        request,
        new AtomicReference<@Nullable Filter>());
  }

  /** Scans the groups in {@code partial}, which has {@code schema}, that fail {@code touched}. */
  public static LiveRowScan openUntouchedGroups(
      ScanContext context,
      IndexCache index,
      Table table,
      TableSchema schema,
      DataFile partial,
      Filter touched) {
    FileEntry entry = new FileEntry(0, 0, 0, 0, new EntryContent.Rows(partial));
    TableView view = index.openEmptyView(table).replaceEntries(schema, List.of());
    return new LiveRowScan(
        context,
        view.withExclusion(
            new TouchedGroups(
                context,
                Map.of(entry.id(), view.compileFilter(touched)),
                /* keepsMatches= */ false)),
        ScanRequest.of(table, schema.columns(), Filter.all()).withEntries(List.of(entry)));
  }

  /**
   * Reports each {@link #splitByRollup}, with the files that {@link CachedPartials} could cover.
   */
  public void setRollupListener(BiConsumer<RollupRequest, List<ScanEntry>> listener) {
    rollupListener = listener;
  }

  /** Scans the rows of {@code request} that are in {@code slices}. All deletes apply. */
  public static LiveRowScan openSlices(
      ScanContext context, TableView view, ScanRequest request, Collection<FileSlice> slices) {
    SliceFilter selected = new SliceFilter(slices);
    List<ScanEntry> entries =
        new SliceSelection(context, view, request.filter()).selectEntries(selected);
    LiveRowScan scan =
        new LiveRowScan(
            context,
            view,
            request,
            new IndexNode(List.of(), entries),
            new AtomicReference<@Nullable Filter>(request.filter()));
    scan.queue.setSlices(selected);
    return scan;
  }

  private static IndexNode selectRoot(TableView view, ScanRequest request) {
    List<FileEntry> entries = request.entries();
    return entries == null
        ? view.getRoot()
        : new IndexNode(
            List.of(),
            entries.stream()
                .sorted(Comparator.comparingLong(FileEntry::sequence))
                .map(entry -> new ScanEntry(view.getStore(), request.table().getId(), entry))
                .toList());
  }

  @Override
  public Optional<RollupSplit> splitByRollup(RollupRequest rollup) {
    return splitByRollup(rollup, _ -> List.of());
  }

  /**
   * Like {@link #splitByRollup(RollupRequest)}. {@code replacer} gets the files all of whose live
   * rows the split would read, and returns those that the caller reads in another way.
   */
  public Optional<RollupSplit> splitByRollup(
      RollupRequest rollup, UnaryOperator<List<FileEntry>> replacer) {
    RollupCoverage coverage =
        new RollupCoverage(view, root, queue.getSlices(), deletions, queue.getFilter(), rollup);
    rollupListener.accept(rollup, coverage.cacheableFiles);
    if (coverage.partials.isEmpty()) {
      return Optional.empty();
    }
    Set<Long> replacedIds = new HashSet<>();
    replacer
        .apply(
            coverage.rawFiles.stream()
                .map(ScanEntry::getEntry)
                .filter(entry -> !coverage.touchedGroups.containsKey(entry.id()))
                .toList())
        .forEach(entry -> replacedIds.add(entry.id()));
    List<ScanEntry> rawFiles = new ArrayList<>(coverage.rawFiles);
    rawFiles.removeIf(file -> replacedIds.contains(file.getEntry().id()));
    TableView groupView =
        view.replaceEntries(
            rollup.schema(),
            Stream.concat(coverage.partials.stream(), coverage.groupDeletes.stream()).toList());
    TableView rowView = view;
    if (!coverage.touchedGroups.isEmpty()) {
      groupView =
          groupView.withExclusion(
              new TouchedGroups(context, coverage.touchedGroups, /* keepsMatches= */ false));
      rowView =
          view.withExclusion(
              new TouchedGroups(context, coverage.touchedGroups, /* keepsMatches= */ true));
    }
    Scan groups =
        new LiveRowScan(
            context,
            groupView,
            new ScanRequest(request.table(), rollup.columns(), rollup.filter(), null, null),
            new AtomicReference<@Nullable Filter>());
    LiveRowScan rows =
        new LiveRowScan(
            context, rowView, request, new IndexNode(List.of(), rawFiles), uncountedFilter);
    rows.queue.setSlices(queue.getSlices());
    return Optional.of(
        new RollupSplit(groups, rows, coverage.partials.size(), coverage.rawFiles.size()));
  }

  /**
   * Returns this scan, which has not started, without the files that {@code replacer} selects among
   * those of uncompacted commits, and that the caller reads in another way.
   */
  public LiveRowScan omitFiles(UnaryOperator<List<FileEntry>> replacer) {
    List<ScanEntry> files = new ArrayList<>();
    view.visitEntries(
        root,
        queue.getFilter()::mayMatch,
        entry -> {
          if (!entry.getEntry().isDelete() && queue.getFilter().mayMatch(entry)) {
            files.add(entry);
          }
        });
    Set<Long> replacedIds = new HashSet<>();
    replacer
        .apply(files.stream().map(ScanEntry::getEntry).filter(FileEntry::isBacklog).toList())
        .forEach(entry -> replacedIds.add(entry.id()));
    if (!files.removeIf(file -> replacedIds.contains(file.getEntry().id()))) {
      return this;
    }
    files.sort(Comparator.comparingLong(file -> file.getEntry().sequence()));
    return new LiveRowScan(
        context, view, request, new IndexNode(List.of(), files), uncountedFilter);
  }

  @Override
  public long estimateFileRowCount() {
    return estimateRowCount();
  }

  @Override
  public long estimateRowCount() {
    AtomicLong rowCount = new AtomicLong();
    TableView.visitKnownSplits(
        root, queue.getFilter(), split -> rowCount.addAndGet(estimateMatches(split)));
    return rowCount.get();
  }

  /** Uses the bounds of block groups where the filter's columns are decoded. */
  private long estimateMatches(Split split) {
    int groupRows = PackedCodes.BLOCK_ROWS * PackedCodes.GROUP_BLOCKS;
    if (!(split instanceof SegmentSplit(_, Segment segment))
        || segment.getRowCount() <= groupRows
        || !MatchEstimator.isDecoded(queue.getFilter(), segment)) {
      return split.getRowCount();
    }
    RowMatcher matcher = queue.getFilter().bindSegment(context, segment);
    long rowCount = 0;
    for (int firstRow = 0; firstRow < segment.getRowCount(); firstRow += groupRows) {
      rowCount +=
          matcher.mayMatchGroup(firstRow / groupRows)
              ? Math.min(groupRows, segment.getRowCount() - firstRow)
              : 0;
    }
    return rowCount;
  }

  @Override
  public long countMatches() {
    try (LiveRowScan pass = openPass(List.of(), request.entries(), _ -> true)) {
      return pass.countRows();
    }
  }

  @Override
  public void keepStoredOrder() {
    keepsStoredOrder = true;
    queue.keepStoredOrder();
  }

  @Override
  public ColumnBounds computeBounds(int columnId) {
    List<ColumnBounds> members = new ArrayList<>();
    TableView.visitKnownSplits(
        root,
        queue.getFilter(),
        split ->
            members.add(Objects.requireNonNullElse(split.findBounds(columnId), UNKNOWN_BOUNDS)));
    return members.stream().reduce(ColumnBounds::union).orElse(ColumnBounds.ONLY_NULLS);
  }

  @Override
  public void narrow(Filter filter) {
    queue.narrowFilter(view.compileFilter(filter));
  }

  @Override
  public void narrowToKeys(Column column, KeyBitmap keys) {
    KeyFilter filter = new KeyFilter(new ColumnRef(column.id(), column.type().scale()), keys);
    long matchCount =
        new MatchEstimator(context, queue.getFilter().intersect(filter)).estimateMatchCount(root);
    if (matchCount <= MAX_KEY_SELECTIVITY * estimateMatchCount()) {
      queue.narrowFilter(filter);
    }
  }

  @Override
  public void narrowToFirstRows(FirstRowsRequest firstRows) {
    queue.setThresholds(new KeyThresholds(context, firstRows, estimateRowCount()));
  }

  @Override
  public long estimateMatchCount() {
    return new MatchEstimator(context, queue.getFilter()).estimateMatchCount(root);
  }

  @Override
  public void restrictToRange(Filter range, double share) {
    narrow(range);
    queue.setShare(share);
  }

  @Override
  public KeyDistribution computeDistribution(Column column, int rangeCount) {
    KeyDistributionBuilder builder =
        new KeyDistributionBuilder(column, ColumnRef.of(request.columns()));
    TableView.visitKnownSplits(root, queue.getFilter(), builder::addSplit);
    return builder.build(rangeCount);
  }

  @Override
  public void expectFullRead() {
    isReadInFull = true;
    queue.expectFullRead();
  }

  @Override
  public void limitFetchAhead() {
    queue.limitFetchAhead();
  }

  @Override
  public void limitReadAhead() {
    queue.limitReadAhead();
  }

  @Override
  public ScanReader fork(boolean separatesSegments) {
    isStarted = true;
    hasForks = true;
    SegmentReader forked = new SegmentReader(context, queue, deletions, request);
    if (separatesSegments) {
      reader.separateSegments();
      forked.separateSegments();
    }
    return forked;
  }

  @Override
  public void setSegmentListener(Runnable listener) {
    reader.setSegmentListener(listener);
  }

  @Override
  public long getTestedRowCount() {
    return reader.getTestedRowCount();
  }

  @Override
  public long getSegmentIndex() {
    return reader.getSegmentIndex();
  }

  @Override
  public BatchSource reopen(List<Column> columns) {
    return openRemainingPass(columns, new ReadOrder());
  }

  @Override
  public BatchSource repeatPass(List<Column> columns) {
    ReadOrder order = ordersByColumns.getOrDefault(columns, new ReadOrder()).copyOrder();
    Iterator<BatchSource> repeatedSegments =
        Iterators.transform(
            order.getEntriesBySegment().entrySet().iterator(),
            read ->
                openPass(
                    columns,
                    List.of(read.getValue()),
                    split -> SegmentKey.of(split).equals(read.getKey())));
    return new ConcatenatedSource(
        Iterators.concat(
            repeatedSegments, Iterators.singletonIterator(openRemainingPass(columns, order))));
  }

  /** Opens a pass over the segments that {@code order} lacks, and appends them to it. */
  private BatchSource openRemainingPass(List<Column> columns, ReadOrder order) {
    ordersByColumns.put(List.copyOf(columns), order);
    Set<SegmentKey> readKeys = order.getEntriesBySegment().keySet();
    LiveRowScan pass =
        openPass(
            columns,
            request.entries(),
            split -> !extractor.hasExtracted(split) && !readKeys.contains(SegmentKey.of(split)));
    pass.queue.setReadOrder(order);
    if (keepsStoredOrder) {
      pass.keepStoredOrder();
    }
    return pass;
  }

  private LiveRowScan openPass(
      List<Column> columns, @Nullable List<FileEntry> entries, Predicate<SegmentSplit> isSelected) {
    ScanRequest passRequest =
        new ScanRequest(request.table(), columns, Filter.all(), request.orderHint(), entries);
    LiveRowScan pass =
        new LiveRowScan(
            context,
            view,
            passRequest,
            entries == null ? root : selectRoot(view, passRequest),
            uncountedFilter);
    deletions.shareResolvedKeys(pass.deletions);
    pass.queue.narrowFilter(queue.getFilter());
    pass.queue.setSlices(queue.getSlices());
    if (isReadInFull) {
      pass.expectFullRead();
    }
    pass.queue.setInterceptor(
        split -> split instanceof SegmentSplit segment && !isSelected.test(segment));
    return pass;
  }

  @Override
  public @Nullable Batch readBatch() {
    isStarted = true;
    Batch batch = reader.readBatch();
    if (batch == null && !hasForks) {
      close();
    }
    return batch;
  }

  @Override
  public long countRows() {
    isStarted = true;
    queue.expectFullRead();
    AtomicLong provenCount = new AtomicLong();
    queue.setInterceptor(
        split -> {
          boolean isProven =
              split.hasExactRowCount()
                  && !queue.getSlices().isDivided(split)
                  && queue.getFilter().mustMatch(split)
                  && deletions.hasNoPendingChanges(split);
          OptionalLong rowCount = isProven ? countStoredLiveRows(split) : OptionalLong.empty();
          rowCount.ifPresent(provenCount::addAndGet);
          return rowCount.isPresent();
        });
    return reader.countRows() + provenCount.get();
  }

  /** Returns the rows outside the stored vectors, if the metadata has their number. */
  private static OptionalLong countStoredLiveRows(Split split) {
    return switch (split) {
      case Subtree subtree ->
          OptionalLong.of(subtree.getRowCount() - subtree.summary().deletions().rowCount());
      case ScanEntry entry ->
          OptionalLong.of(entry.getRowCount() - entry.getFile().getDeletedRowCount());
      case SegmentSplit(ScanEntry entry, Segment segment) ->
          entry.getFile().hasDeletionVector()
              ? OptionalLong.empty()
              : OptionalLong.of(segment.getRowCount());
    };
  }

  @Override
  public List<ParquetSplit> extractParquetSplits(
      Supplier<Path> paths, long maxBytes, RecentCopies recentCopies) {
    return extractor.extractSplits(paths, maxBytes, recentCopies);
  }

  public void setCloseListener(Runnable listener) {
    closeListener = listener;
  }

  @Override
  public void close() {
    reader.close();
    deletions.releaseMemory();
    boolean hasEndedEarly = queue.discardSplits();
    queue.reportHits();
    Filter filter = isStarted && request.entries() == null ? uncountedFilter.getAndSet(null) : null;
    if (filter != null) {
      ScanCounters counters = context.getCounters();
      boolean isCold =
          queue.hasFetched()
              || counters.get(Counter.CACHE_MISSES) > initialMissCount
              || counters.get(Counter.DECODED_VALUES) - initialDecodedCount
                  >= MIN_COLD_DECODED_VALUES;
      FileStore store = view.getStore();
      counters.addFiles(
          request.table().getId(),
          tableFileCount,
          filter,
          filters ->
              filters.size() == 1 && !hasEndedEarly && root.equals(view.getRoot())
                  ? queue.getFileCount()
                  : view.countMatchingFiles(filters));
      store.addCount(context, Counter.SCANS, 1);
      store.addCount(context, Counter.COLD_SCANS, isCold ? 1 : 0);
    }
    closeListener.run();
  }
}
