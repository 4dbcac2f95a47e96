package dev.lockstep.scan.table;

import com.google.common.collect.Iterables;
import dev.lockstep.format.filter.Filter;
import dev.lockstep.format.pack.NodeRef;
import dev.lockstep.format.schema.TableSchema;
import dev.lockstep.format.table.DataFile;
import dev.lockstep.format.table.FileEntry;
import dev.lockstep.format.table.PartialAggregate;
import dev.lockstep.format.table.Table;
import dev.lockstep.scan.ScanContext;
import dev.lockstep.scan.ScanCounters;
import dev.lockstep.scan.cache.CacheSlot;
import dev.lockstep.scan.file.ColumnRef;
import dev.lockstep.scan.file.FileStore;
import dev.lockstep.scan.file.Segment;
import dev.lockstep.scan.filter.CompiledFilter;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Entries whose live rows are those of a table at one version. Immutable. */
public final class TableView {
  /** Smaller index nodes hold mostly files, or conditions of ordinary length. */
  private static final long MIN_RESERVED_BYTES = 64 << 10;

  /** The heap of a condition in its stored, decoded and compiled forms, per stored byte. */
  private static final long PREDICATE_EXPANSION_FACTOR = 2;

  private final IndexCache index;
  private final Table table;
  private final TableSchema schema;
  private final IndexNode root;
  private final List<ColumnRef> primaryKey;
  private final boolean hasDeletes;
  private final @Nullable RowExclusion exclusion;

  // Shared with the copies of this view; negative until they are computed.
  private final AtomicLong fileCount;
  private final AtomicLong predicateBytes;

  TableView(IndexCache index, Table table, TableSchema schema, IndexNode root) {
    this.index = index;
    this.table = table;
    this.schema = schema;
    this.root = root;
    this.primaryKey =
        schema.hasPrimaryKey() ? List.copyOf(ColumnRef.of(schema.getKeyColumns())) : List.of();
    this.hasDeletes = root.countDeletes() > 0;
    this.fileCount = new AtomicLong(-1);
    this.predicateBytes = new AtomicLong(-1);
    this.exclusion = null;
  }

  private TableView(TableView original, Table table, @Nullable RowExclusion exclusion) {
    this.exclusion = exclusion;
    this.index = original.index;
    this.table = table;
    this.schema = original.schema;
    this.root = original.root;
    this.primaryKey = original.primaryKey;
    this.hasDeletes = original.hasDeletes;
    this.fileCount = original.fileCount;
    this.predicateBytes = original.predicateBytes;
  }

  /** Returns this view with the reader of {@code other}, or null if that has another manifest. */
  public @Nullable TableView reuseFor(Table other) {
    return other.getManifestRef().equals(table.getManifestRef())
        ? new TableView(this, other, exclusion)
        : null;
  }

  /** Returns a view of {@code entries}, whose files have the columns of {@code otherSchema}. */
  TableView replaceEntries(TableSchema otherSchema, List<ScanEntry> entries) {
    return new TableView(index, table, otherSchema, new IndexNode(List.of(), entries));
  }

  TableView withExclusion(RowExclusion newExclusion) {
    return new TableView(this, table, newExclusion);
  }

  @Nullable RowExclusion findExclusion() {
    return exclusion;
  }

  public ShardPartials getShardPartials() {
    return index.getShardPartials();
  }

  public Table getTable() {
    return table;
  }

  public TableSchema getSchema() {
    return schema;
  }

  /** Returns the sequence of the pack that holds the manifest. */
  public long getPackSequence() {
    return table.getManifestRef().pack().sequence();
  }

  public List<ColumnRef> getPrimaryKey() {
    return primaryKey;
  }

  /** Returns false only if no row is deleted other than by a stored vector. */
  public boolean mayHaveDeletedRows() {
    // The files that are scanned in an empty view share an entry id, and so must get no memos.
    return hasDeletes || (!primaryKey.isEmpty() && !root.isEmpty());
  }

  FileStore getStore() {
    return index.getStore();
  }

  /** Returns true only if scans omit every row of {@code split}. */
  boolean excludesAllRows(Split split) {
    return exclusion != null
        && split instanceof SegmentSplit(ScanEntry entry, Segment segment)
        && exclusion.excludesAllRows(entry, segment);
  }

  StoredVectors getStoredVectors() {
    return index.getStoredVectors();
  }

  CacheSlot<RecentKeys> getRecentKeysSlot() {
    return index.getRecentKeysSlot(table.getId());
  }

  /** Returns the lowest sequence of a data file, without I/O. */
  long findMinRowSequence() {
    return LongStream.concat(
            root.subtrees().stream().mapToLong(subtree -> subtree.summary().minRowSequence()),
            root.entries().stream()
                .map(ScanEntry::getEntry)
                .filter(entry -> !entry.isDelete())
                .mapToLong(FileEntry::sequence))
        .min()
        .orElse(0);
  }

  IndexNode getRoot() {
    return root;
  }

  List<IndexNode> loadNodes(List<Subtree> subtrees) {
    return index.loadNodes(table, subtrees);
  }

  public CompiledFilter compileFilter(Filter filter) {
    return CompiledFilter.compile(filter, columnId -> schema.getColumn(columnId).type());
  }

  /** Returns false for an entry of the index that {@link Table#truncateAfter} omits. */
  boolean containsEntry(ScanEntry entry) {
    return !isTruncated() || entry.getEntry().sequence() <= table.getMaxSequence();
  }

  boolean isTruncated() {
    return table.getMaxSequence() != Long.MAX_VALUE;
  }

  /** Visits the entries outside the subtrees that fail {@code subtreeFilter}. It may block. */
  void visitEntries(Predicate<Subtree> subtreeFilter, Consumer<ScanEntry> visitor) {
    visitEntries(root, subtreeFilter, visitor);
  }

  void visitEntries(IndexNode top, Predicate<Subtree> subtreeFilter, Consumer<ScanEntry> visitor) {
    for (List<IndexNode> level = List.of(top); !level.isEmpty(); ) {
      List<Subtree> selected = new ArrayList<>();
      for (IndexNode node : level) {
        for (ScanEntry entry : node.entries()) {
          if (containsEntry(entry)) {
            visitor.accept(entry);
          }
        }
        for (Subtree subtree : node.subtrees()) {
          if (subtreeFilter.test(subtree)) {
            selected.add(subtree);
          }
        }
      }
      level = selected.isEmpty() ? List.of() : loadNodes(selected);
    }
  }

  /** Returns the number of rows in data files, before deletes. */
  public long getRowCount() {
    return Stream.concat(
            root.subtrees().stream(),
            root.entries().stream().filter(entry -> !entry.getEntry().isDelete()))
        .mapToLong(Split::getRowCount)
        .sum();
  }

  /**
   * Charges {@code context} for the large conditions of the pending deletes, each before it is
   * loaded. A scan holds them even if the cache evicts them. It may block.
   */
  public void reservePredicates(ScanContext context) {
    long knownBytes = predicateBytes.get();
    if (knownBytes >= 0) {
      reserveStoredBytes(context, knownBytes);
      return;
    }
    AtomicLong byteCount = new AtomicLong(sumPinnedPredicateBytes());
    reserveStoredBytes(context, byteCount.get());
    if (hasDeletes) {
      visitEntries(
          subtree -> {
            boolean mayHavePredicates = subtree.summary().deleteCount() > 0;
            if (mayHavePredicates && subtree.ref().length() >= MIN_RESERVED_BYTES) {
              reserveStoredBytes(context, subtree.ref().length());
              byteCount.addAndGet(subtree.ref().length());
            }
            return mayHavePredicates;
          },
          _ -> {});
    }
    predicateBytes.set(byteCount.get());
  }

  private static void reserveStoredBytes(ScanContext context, long byteCount) {
    if (byteCount >= MIN_RESERVED_BYTES) {
      context.reserveDecodingBytes(PREDICATE_EXPANSION_FACTOR * byteCount);
    }
  }

  /**
   * Returns about the stored size of the large conditions that no cache can evict from this view.
   */
  public long sumPinnedPredicateBytes() {
    if (!hasDeletes) {
      return 0;
    }
    AtomicLong byteCount = new AtomicLong();
    visitEntries(
        subtree -> subtree.summary().deleteCount() > 0 && subtree.slot().isPinned(),
        entry -> {
          if (!entry.hasFile() && entry.getPredicate().isLarge()) {
            byteCount.addAndGet(entry.getPredicate().estimateBytes());
          }
        });
    return byteCount.get();
  }

  /** Returns the data files that may have rows for {@code filter}, oldest first. It may block. */
  public List<ScanEntry> listMatchingEntries(Filter filter) {
    CompiledFilter compiled = compileFilter(filter);
    List<ScanEntry> entries = new ArrayList<>();
    visitEntries(
        subtree -> subtree.getRowCount() > 0 && compiled.mayMatch(subtree),
        entry -> {
          if (!entry.getEntry().isDelete() && compiled.mayMatch(entry)) {
            entries.add(entry);
          }
        });
    entries.sort(Comparator.comparingLong(entry -> entry.getEntry().sequence()));
    return entries;
  }

  /** Reads the whole index. */
  public List<ScanEntry> listDataEntries() {
    List<ScanEntry> entries = new ArrayList<>();
    visitEntries(_ -> true, entries::add);
    entries.removeIf(entry -> entry.getEntry().isDelete());
    return entries;
  }

  /** Returns up to {@code limit} of the newest data files that await their first compaction. */
  public List<DataFile> listNewestFiles(int limit) {
    List<DataFile> files = new ArrayList<>(limit);
    for (int i = root.entries().size() - 1; i >= 0 && files.size() < limit; i--) {
      ScanEntry entry = root.entries().get(i);
      if (!entry.getEntry().isDelete() && entry.getEntry().isBacklog()) {
        files.add(entry.getFile());
      }
    }
    return files;
  }

  /** Visits the entries of the index nodes that are in memory. */
  public void visitCachedEntries(Consumer<ScanEntry> visitor) {
    visitEntries(subtree -> subtree.slot().peek() != null, visitor);
  }

  /**
   * Returns the entries that were added after {@code version}, at which {@code older} was current.
   */
  public List<ScanEntry> listEntriesAfter(TableView older, long version) {
    List<ScanEntry> entries = new ArrayList<>();
    visitEntries(
        subtree -> subtree.mayHoldChangesSince(older.getPackSequence()),
        entry -> {
          if (entry.getEntry().getAddedVersion() > version) {
            entries.add(entry);
          }
        });
    return entries;
  }

  /** Returns a task that evicts the files and index nodes of this view that {@code newer} lacks. */
  public Runnable prepareEviction(TableView newer) {
    NodeRef indexRef = table.getManifest().index();
    Set<@Nullable Object> retained = new HashSet<>();
    retained.add(newer.table.getManifest().index());
    // Subtrees in older packs are shared, so the work does not grow with the table.
    newer.visitEntries(
        subtree -> {
          retained.add(subtree.ref());
          return subtree.slot().peek() != null
              && (subtree.ref().pack().sequence() > getPackSequence()
                  || subtree.ref().equals(indexRef));
        },
        entry -> listFiles(entry).forEach(file -> retained.add(file.location())));
    List<CacheSlot<IndexNode>> nodes = new ArrayList<>();
    List<DataFile> files = new ArrayList<>();
    if (indexRef != null && !retained.contains(indexRef)) {
      nodes.add(index.getSlot(table, indexRef));
    }
    visitEntries(
        subtree ->
            !retained.contains(subtree.ref())
                && subtree.slot().peek() != null
                && nodes.add(subtree.slot()),
        entry -> files.addAll(listFiles(entry)));
    files.removeIf(file -> retained.contains(file.location()));
    // The task must not keep this view reachable.
    FileStore store = getStore();
    long tableId = table.getId();
    return () -> {
      nodes.forEach(CacheSlot::clear);
      files.forEach(file -> store.releaseFile(tableId, file));
    };
  }

  /** Returns the file of {@code entry}, if it has one, and the files of its partial aggregates. */
  private static List<DataFile> listFiles(ScanEntry entry) {
    if (!entry.hasFile()) {
      return List.of();
    }
    List<DataFile> files = new ArrayList<>(List.of(entry.getFile()));
    for (PartialAggregate partial : entry.getFile().partials()) {
      if (partial.file() != null) {
        files.add(partial.file());
      }
    }
    return files;
  }

  /** Evicts the index nodes of this view, and what was decoded from {@code entries}. */
  public void evictIndexAndFiles(List<FileEntry> entries) {
    List<CacheSlot<IndexNode>> nodes = new ArrayList<>();
    NodeRef indexRef = table.getManifest().index();
    if (indexRef != null) {
      nodes.add(index.getSlot(table, indexRef));
    }
    root.subtrees().forEach(subtree -> nodes.add(subtree.slot()));
    while (!nodes.isEmpty()) {
      CacheSlot<IndexNode> slot = nodes.removeLast();
      IndexNode node = slot.peek();
      slot.clear();
      if (node != null) {
        node.subtrees().forEach(subtree -> nodes.add(subtree.slot()));
      }
    }
    for (FileEntry entry : entries) {
      entry.content().findFile().ifPresent(file -> getStore().releaseFile(table.getId(), file));
    }
  }

  /** Counts the files that a scan of {@code filter} selects, without reading them. It may block. */
  public void countSelectedFiles(ScanCounters counters, Filter filter) {
    CompiledFilter compiled = compileFilter(filter);
    AtomicLong count = new AtomicLong();
    visitEntries(
        compiled::mayMatch,
        entry -> count.addAndGet(entry.hasFile() && compiled.mayMatch(entry) ? 1 : 0));
    counters.addFiles(
        table.getId(),
        countFiles(),
        filter,
        filters -> filters.size() == 1 ? count.get() : countMatchingFiles(filters));
  }

  /**
   * Returns the number of files that may match any of {@code filters}. It reads no index node, and
   * counts all data files of a matching node that is not in memory.
   */
  long countMatchingFiles(List<Filter> filters) {
    List<CompiledFilter> compiled = filters.stream().distinct().map(this::compileFilter).toList();
    Predicate<Split> mayMatch = split -> Iterables.any(compiled, filter -> filter.mayMatch(split));
    AtomicLong count = new AtomicLong();
    visitEntries(
        subtree -> {
          if (!mayMatch.test(subtree)) {
            return false;
          }
          boolean isCached = subtree.slot().peek() != null;
          count.addAndGet(
              isCached ? 0 : subtree.summary().entryCount() - subtree.summary().deleteCount());
          return isCached;
        },
        entry -> count.addAndGet(entry.hasFile() && mayMatch.test(entry) ? 1 : 0));
    return count.get();
  }

  /** Returns the number of data and delta files. */
  long countFiles() {
    if (fileCount.get() < 0) {
      AtomicLong count = new AtomicLong();
      visitEntries(
          subtree -> {
            boolean mayHavePredicates = subtree.summary().deleteCount() > 0;
            count.addAndGet(mayHavePredicates ? 0 : subtree.summary().entryCount());
            return mayHavePredicates;
          },
          entry -> count.addAndGet(entry.hasFile() ? 1 : 0));
      fileCount.set(count.get());
    }
    return fileCount.get();
  }

  /**
   * Visits the smallest splits with rows that may match {@code filter} that are known without I/O.
   */
  static void visitKnownSplits(IndexNode node, CompiledFilter filter, Consumer<Split> visitor) {
    for (Subtree subtree : node.subtrees()) {
      if (subtree.getRowCount() > 0 && filter.mayMatch(subtree)) {
        IndexNode child = subtree.slot().peek();
        if (child == null) {
          visitor.accept(subtree);
        } else {
          visitKnownSplits(child, filter, visitor);
        }
      }
    }
    for (ScanEntry entry : node.entries()) {
      if (!entry.getEntry().isDelete() && filter.mayMatch(entry)) {
        visitKnownSegments(entry, filter, visitor);
      }
    }
  }

  private static void visitKnownSegments(
      ScanEntry entry, CompiledFilter filter, Consumer<Split> visitor) {
    List<Segment> segments = entry.getHandle().peekSegments();
    if (segments == null) {
      visitor.accept(entry);
      return;
    }
    for (Segment segment : segments) {
      if (segments.size() == 1 || filter.mayMatch(segment)) {
        visitor.accept(new SegmentSplit(entry, segment));
      }
    }
  }
}
