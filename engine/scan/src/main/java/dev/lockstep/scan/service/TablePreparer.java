package dev.lockstep.scan.service;

import com.google.common.collect.Iterables;
import dev.lockstep.common.Futures;
import dev.lockstep.format.filter.Filter;
import dev.lockstep.format.schema.TableSchema;
import dev.lockstep.format.shard.TableShard;
import dev.lockstep.format.table.DataFile;
import dev.lockstep.format.table.PartialAggregate;
import dev.lockstep.scan.ScanContext;
import dev.lockstep.scan.cache.CacheBudget;
import dev.lockstep.scan.file.ColumnRef;
import dev.lockstep.scan.file.FileHandle;
import dev.lockstep.scan.file.FileRange;
import dev.lockstep.scan.file.FileStore;
import dev.lockstep.scan.file.Segment;
import dev.lockstep.scan.filter.CompiledFilter;
import dev.lockstep.scan.table.DeletionVectors;
import dev.lockstep.scan.table.ScanEntry;
import dev.lockstep.scan.table.TableView;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** Does the work that the next scan of a watched table would otherwise do. Not thread-safe. */
final class TablePreparer {
  /** The new files of one commit may take this fraction of the memory budget. */
  private static final int BUDGET_DIVISOR = 4;

  private static final int SMALL_TABLE_DIVISOR = 8;
  private static final int TYPICAL_VALUE_BYTES = 4;
  private static final int MIN_UNDECODED_ROW_COUNT = 8_192;
  private static final int MAX_PREPARED_SHARD_FILES = 256;

  /** In a larger keyed table, comparing each commit with all segments costs more than it saves. */
  private static final long MAX_COMPARED_ROW_COUNT = 4_000_000;

  /** Compaction replaces most small files sooner, so they need not reach the disk. */
  private static final Executor DELAYED_PERSISTENCE =
      CompletableFuture.delayedExecutor(15, TimeUnit.SECONDS, Futures.VIRTUAL_THREADS);

  // Costs are in decoded values, of which 50,000 take a millisecond. See journal/following.md.
  private static final int COST_PER_ENTRY = 1_000;
  private static final int MAX_DEFERRED_COST = 2_000_000;
  private static final int MAX_EXPECTED_SCAN_COST = 6_000;
  private static final double MAX_DEFERRED_SELECTIVITY = 0.25;

  private final ScanContext context;
  private final FileStore store;
  private final TableWatch watch;
  private final TableView view;
  private final TableShard shard;

  TablePreparer(ScanContext context, FileStore store, TableWatch watch, TableView view) {
    this.context = context;
    this.store = store;
    this.watch = watch;
    this.view = view;
    this.shard = watch.findShard();
  }

  /**
   * Prepares {@code newEntries}, except those of small commits while scans are unlikely to need
   * them: most are compacted before their tenants' next query. Returns all entries that are now
   * deferred.
   */
  List<ScanEntry> prepareOrDeferEntries(List<ScanEntry> newEntries) {
    List<ScanEntry> deferred = new ArrayList<>(watch.getPrepared().deferredEntries());
    List<ScanEntry> required = new ArrayList<>();
    newEntries.forEach(entry -> (entry.getEntry().isBacklog() ? deferred : required).add(entry));
    if (deferred.size() > view.getTable().getBacklog() || !required.isEmpty()) {
      Set<Long> liveIds = new HashSet<>();
      view.visitCachedEntries(entry -> liveIds.add(entry.getEntry().id()));
      deferred.removeIf(entry -> !liveIds.contains(entry.getEntry().id()));
    }
    if (comparesNewKeys()) {
      new DeletionVectors(context, view).followCommit();
    }
    if (canDefer(deferred)) {
      decodeEntries(required);
      return deferred;
    }
    required.addAll(deferred);
    prepareEntries(required);
    return List.of();
  }

  /**
   * In a sharded dataset, the scans of a node read few of a table's keys, and most read resident
   * rows. The others compare the rows that they select.
   */
  private boolean comparesNewKeys() {
    return shard.isWhole() && !(watch.isInShardedDataset() && watch.isResident());
  }

  private boolean canDefer(List<ScanEntry> entries) {
    long cost = 0;
    for (ScanEntry entry : entries) {
      cost += COST_PER_ENTRY + entry.getRowCount() * watch.getScannedColumnCount();
    }
    double selectivity = watch.getSelectivity();
    return selectivity <= MAX_DEFERRED_SELECTIVITY
        && cost <= MAX_DEFERRED_COST
        && cost * selectivity <= MAX_EXPECTED_SCAN_COST;
  }

  /** Decodes the data files among {@code entries}, and extends all cached deletion vectors. */
  private void prepareEntries(List<ScanEntry> entries) {
    decodeEntries(entries);
    if (view.mayHaveDeletedRows() && comparesNewKeys() && !isLargeKeyedTable()) {
      DeletionVectors deletions = new DeletionVectors(context, view);
      view.visitCachedEntries(entry -> extendDeletionVectors(deletions, entry));
      deletions.releaseMemory();
    }
  }

  /** In a large table, scans look up the rows that they select instead, which are fewer. */
  private boolean isLargeKeyedTable() {
    return !view.getPrimaryKey().isEmpty() && view.getRowCount() > MAX_COMPARED_ROW_COUNT;
  }

  private void decodeEntries(List<ScanEntry> newEntries) {
    List<FileHandle> files = new ArrayList<>();
    for (ScanEntry entry : newEntries) {
      if (!entry.getEntry().isDelete() && !isUnreadKeptInput(entry)) {
        files.add(entry.getHandle());
      }
    }
    if (!files.isEmpty()) {
      decodeFiles(files);
    }
    for (ScanEntry entry : newEntries) {
      if (entry.hasFile() && !entry.getEntry().isBacklog()) {
        persistUnlessReplaced(store, entry.getHandle());
      }
    }
  }

  /** A delete gives new entries to many files of the history that it does not change. */
  private static boolean isUnreadKeptInput(ScanEntry entry) {
    return entry.getEntry().isKeptInput()
        && !entry.getFile().hasDeletionVector()
        && entry.getHandle().peekSegments() == null;
  }

  private static void persistUnlessReplaced(FileStore store, FileHandle file) {
    DELAYED_PERSISTENCE.execute(
        () -> {
          if (file.peekSegments() != null) {
            store.persistFile(file.getFile().location());
          }
        });
  }

  /**
   * Prepares all files, if they fit in a part of the unused memory. Otherwise the first scan of
   * each tenant would fetch and decode its row groups.
   */
  void prepareSmallTable() {
    if (!shard.isWhole()) {
      prepareViewsOfShard();
      return;
    }
    CacheBudget budget = store.getMemoryBudget();
    long byteCount =
        view.getRowCount() * watch.listUsedColumns(view.getSchema()).size() * TYPICAL_VALUE_BYTES;
    if (byteCount > 0
        && byteCount <= (budget.getCapacityBytes() - budget.getUsedBytes()) / SMALL_TABLE_DIVISOR) {
      List<ScanEntry> entries = view.listDataEntries();
      store.loadRanges(
          context,
          entries.stream()
              .flatMap(entry -> entry.getHandle().listRequiredRanges().stream())
              .toList());
      prepareEntries(entries);
    }
  }

  /** A shard's recent rows are resident, so only its views need files. The newest go first. */
  private void prepareViewsOfShard() {
    decodeFiles(
        view.listMatchingEntries(shard.toFilter()).stream()
            .filter(entry -> !entry.getEntry().isDelete() && !entry.getEntry().isBacklog())
            .sorted(Comparator.comparingLong(entry -> -entry.getEntry().id()))
            .limit(MAX_PREPARED_SHARD_FILES)
            .map(ScanEntry::getHandle)
            .toList());
  }

  private static void extendDeletionVectors(DeletionVectors deletions, ScanEntry entry) {
    List<Segment> segments = entry.getEntry().isDelete() ? null : entry.getHandle().peekSegments();
    for (int i = 0; segments != null && i < segments.size(); i++) {
      if (segments.get(i).hasDecodedColumn()) {
        deletions.prepareSegment(entry, segments.get(i));
      }
    }
  }

  /** Decodes the columns and the partial aggregates of {@code files} that recent scans read. */
  void decodeFiles(List<FileHandle> files) {
    Map<TableSchema, List<FileHandle>> partialsBySchema = new HashMap<>();
    List<FileRange> ranges = new ArrayList<>();
    List<FileHandle> decodedFiles = new ArrayList<>();
    Filter keys = shard.toFilter();
    for (FileHandle file :
        Iterables.filter(files, file -> keys.mayMatch(file.getFile().bounds()))) {
      // A shard has received the rows before, and reads them again only for a view.
      boolean isRead =
          shard.isWhole()
              ? isReadByViews(file.getFile())
                  || (!isColdHistory(file.getFile()) && !isLeftToResidentRows(file.getFile()))
              : watch.lacksUsedPartial(file.getFile());
      if (!isRead) {
        // A small file has no separate footer.
        if (shard.isWhole() || file.getFile().location().tail() != null) {
          ranges.addAll(store.selectRemoteRanges(context, file.listRequiredRanges()));
        }
      } else if (!file.getFile().hasDeletionVector() || file.peekSegments() != null) {
        // A new deletion vector is no reason to read a file that no scan has.
        ranges.addAll(store.selectRemoteRanges(context, file.listVectorRanges()));
        // A new vector keeps the cached slices of a large table, which whole columns would evict.
        if (!file.getFile().hasDeletionVector() || !exceedsBudget()) {
          decodedFiles.add(file);
        }
      }
      for (PartialAggregate partial : file.getFile().partials()) {
        TableSchema schema = watch.findUsedRollupSchema(partial.rollupId());
        if (schema != null && partial.file() != null) {
          FileHandle groups = store.getSharedHandle(watch.getTableId(), partial.file());
          partialsBySchema.computeIfAbsent(schema, _ -> new ArrayList<>()).add(groups);
          ranges.addAll(store.selectRemoteRanges(context, groups.listRequiredRanges()));
        }
      }
    }
    if (!ranges.isEmpty()) {
      var _ = store.prefetchRanges(context, ranges, /* isBulk= */ false);
    }
    List<ColumnRef> columns =
        Stream.concat(
                watch.listUsedColumns(view.getSchema()).stream(), view.getPrimaryKey().stream())
            .distinct()
            .toList();
    visitSegments(
        decodedFiles, view.getSchema(), columns, segment -> decodeSegment(segment, columns));
    partialsBySchema.forEach(
        (schema, partials) -> {
          if (!shard.isWhole()) {
            partials.removeIf(
                partial ->
                    view.getShardPartials()
                        .tryCacheGroups(context, view, schema, partial.getFile(), shard));
          }
          List<ColumnRef> groupColumns = ColumnRef.of(schema.columns());
          visitSegments(
              partials,
              schema,
              groupColumns,
              segment -> {
                for (ColumnRef column : groupColumns) {
                  var _ = segment.loadColumn(context, column, /* retains= */ true);
                }
                var _ = segment.touchColumns(groupColumns);
              });
        });
  }

  /** Late rows are too sparse for partial aggregates, and too old to be resident. */
  private boolean isReadByViews(DataFile file) {
    return view.getPrimaryKey().isEmpty() && file.hasLateRows() && watch.lacksUsedPartial(file);
  }

  /** Few scans read such a file, and its columns would cost the collector more than their scans. */
  private boolean isLeftToResidentRows(DataFile file) {
    return file.rowCount() >= MIN_UNDECODED_ROW_COUNT && watch.isResident();
  }

  /** Each tier rewrites all rows, whose columns would only displace those that scans have read. */
  private boolean isColdHistory(DataFile file) {
    return file.level() >= DataFile.MIN_HISTORY_LEVEL
        && !file.hasDeletionVector()
        && view.getPrimaryKey().isEmpty()
        && exceedsBudget();
  }

  private boolean exceedsBudget() {
    return view.getRowCount() * watch.getScannedColumnCount() * TYPICAL_VALUE_BYTES
        > store.getMemoryBudget().getCapacityBytes() / BUDGET_DIVISOR;
  }

  /** Fetches {@code columns} of as many {@code files} as fit the budget, for {@code decoder}. */
  private void visitSegments(
      List<FileHandle> files,
      TableSchema schema,
      List<ColumnRef> columns,
      Consumer<Segment> decoder) {
    long remainingBytes = store.getMemoryBudget().getCapacityBytes() / BUDGET_DIVISOR;
    Filter keys = schema.findColumn(shard.columnId()).isPresent() ? shard.toFilter() : Filter.all();
    CompiledFilter compiledKeys = view.compileFilter(keys);
    for (FileHandle file : files) {
      long byteCount = file.getFile().rowCount() * columns.size() * TYPICAL_VALUE_BYTES;
      if (byteCount > 0 && byteCount <= remainingBytes) {
        remainingBytes -= byteCount;
        List<Segment> segments =
            file.loadSegments(context, schema.columns()).stream()
                .filter(compiledKeys::mayMatch)
                .toList();
        if (file.getFile().location().tail() != null) {
          store.loadRanges(
              context,
              segments.stream()
                  .flatMap(segment -> segment.listRequiredRanges(columns).stream())
                  .toList());
        }
        segments.forEach(decoder);
        file.touchSegments();
      }
    }
  }

  private void decodeSegment(Segment segment, List<ColumnRef> columns) {
    for (ColumnRef column : columns) {
      var _ =
          watch.isFiltered(column)
              ? segment.loadOrderedColumn(context, column)
              : segment.loadColumn(context, column, /* retains= */ true);
    }
    // A large scan must not evict the columns before their first statement.
    var _ = segment.touchColumns(columns);
    if (!view.getPrimaryKey().isEmpty() && !isLargeKeyedTable()) {
      var _ = segment.loadKeyIndex(context, view.getPrimaryKey());
    }
  }
}
