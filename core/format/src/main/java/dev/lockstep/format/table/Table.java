package dev.lockstep.format.table;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import dev.lockstep.format.filter.Filter;
import dev.lockstep.format.filter.RowPredicate;
import dev.lockstep.format.pack.NodeReader;
import dev.lockstep.format.pack.NodeRef;
import dev.lockstep.format.schema.Column;
import dev.lockstep.format.schema.ColumnType;
import dev.lockstep.format.schema.TableName;
import dev.lockstep.format.schema.TableSchema;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A table at one version. Methods read metadata on demand and may block. Thread-safe. */
public final class Table {
  private final NodeReader reader;
  private final TableName name;
  private final NodeRef manifestRef;
  private final TableManifest manifest;
  private final long maxSequence;

  /** Null unless this is a result of {@link #loadUnindexedEntries}. */
  private final @Nullable List<FileEntry> unindexedEntries;

  /** Reads the manifest at {@code manifestRef}. */
  public Table(NodeReader reader, TableName name, NodeRef manifestRef) {
    this.reader = reader;
    this.name = name;
    this.manifestRef = manifestRef;
    this.manifest = reader.read(manifestRef, TableManifest.CODEC);
    this.maxSequence = Long.MAX_VALUE;
    this.unindexedEntries = null;
  }

  private Table(Table original, long maxSequence) {
    this(original, maxSequence, original.unindexedEntries);
  }

  private Table(Table original, long maxSequence, @Nullable List<FileEntry> unindexedEntries) {
    this.unindexedEntries = unindexedEntries;
    this.reader = original.reader;
    this.name = original.name;
    this.manifestRef = original.manifestRef;
    this.manifest = original.manifest;
    this.maxSequence = maxSequence;
  }

  /**
   * Returns a table whose listings and scans omit the entries after {@code sequence}. It has the
   * rows as of that sequence, provided that no compaction output has a higher one. Its schema is
   * still the latest, so a rewrite must store the columns of {@link #getRewriteSchema}.
   */
  public Table truncateAfter(long sequence) {
    return new Table(this, Math.min(maxSequence, sequence));
  }

  /**
   * Returns this table with its entries outside the file index in memory, for a caller that lists
   * them repeatedly. Returns it unchanged if they have long predicates, which it must not pin.
   */
  public Table loadUnindexedEntries() {
    prefetch();
    return Iterables.all(
            manifest.recentEntries(), ref -> ref.length() <= EntrySetEditor.MAX_GROUPED_ENTRY_BYTES)
        ? new Table(this, maxSequence, readUnindexedEntries())
        : this;
  }

  /** Returns the limit of {@link #truncateAfter}, or {@link Long#MAX_VALUE}. */
  public long getMaxSequence() {
    return maxSequence;
  }

  public long getId() {
    return manifest.tableId();
  }

  public TableName getName() {
    return name;
  }

  /** Returns the identity of this exact set of files and schema. Maintenance changes it too. */
  public NodeRef getManifestRef() {
    return manifestRef;
  }

  /** Returns the version of the last user commit to this table. Maintenance does not change it. */
  public long getContentVersion() {
    return manifest.lastChange().version();
  }

  /** Returns whether the table has uncommitted changes. Its references are then not unique. */
  public boolean isProvisional() {
    return manifestRef.pack().isProvisional();
  }

  /** Returns a committed content version that this table equals or extends; zero if none. */
  public long findCommittedVersion() {
    Table table = this;
    while (table.isProvisional()) {
      NodeRef parent = table.manifest.lastChange().parent();
      if (parent == null || !parent.pack().isProvisional()) {
        return table.manifest.lastChange().parentVersion();
      }
      table = new Table(reader, name, parent);
    }
    return getContentVersion();
  }

  public TableManifest getManifest() {
    return manifest;
  }

  /** Returns the reader of the nodes that {@link #getManifest} references. */
  public NodeReader getReader() {
    return reader;
  }

  /** Returns the number of entries that await their first compaction, without I/O. */
  public long getBacklog() {
    return manifest.backlog();
  }

  /** Fetches the schemas of {@code tables} together, into the cache behind {@code reader}. */
  public static void prefetchSchemas(NodeReader reader, List<Table> tables) {
    reader.readNodes(tables.stream().map(table -> table.manifest.schema()).toList());
  }

  public TableSchema getSchema() {
    return reader.read(manifest.schema(), TableManifest.SCHEMA_CODEC);
  }

  /**
   * Returns the columns that a rewrite of this table's rows must store: those of the schema, and
   * the dropped ones that a delete after {@link #getMaxSequence} compares. Such a delete still
   * applies to the output, and would read a missing column as NULL.
   */
  public TableSchema getRewriteSchema() {
    TableSchema schema = getSchema();
    if (maxSequence == Long.MAX_VALUE || schema.columns().size() == schema.lastColumnId()) {
      return schema;
    }
    // Only keyed tables are truncated, and their equality deletes compare the key alone.
    Map<Integer, ColumnType> typesById = new TreeMap<>();
    for (FileEntry delete :
        new Table(this, Long.MAX_VALUE)
            .listEntries(
                summary -> summary.deleteCount() > 0,
                entry -> entry.isDelete() && entry.sequence() > maxSequence,
                Integer.MAX_VALUE)) {
      // The last delete has the widest type.
      delete.content().findPredicate().map(RowPredicate::columnTypes).ifPresent(typesById::putAll);
    }
    schema.getColumnIds().forEach(typesById::remove);
    List<Column> droppedColumns = new ArrayList<>();
    typesById.forEach(
        (id, type) -> droppedColumns.add(new Column(id, "lockstep\0dropped_" + id, type, true)));
    return schema.appendHiddenColumns(droppedColumns);
  }

  /**
   * Fetches the schema, the groups, the recent entries and the index root in one concurrent round.
   */
  public void prefetch() {
    if (unindexedEntries == null) {
      reader.readNodes(manifest.getChildren());
    }
  }

  /**
   * Fetches the grouped entries of {@code tables} together. Those of one commit are adjacent, so
   * they share a request.
   */
  public static void prefetchGroups(NodeReader reader, List<Table> tables) {
    reader.readNodes(
        reader.listChildren(
            tables.stream().flatMap(table -> table.manifest.groups().stream()).toList()));
  }

  /** Fetches the index nodes that a commit reads if it adds entries and removes {@code keys}. */
  public void prefetchEdit(List<FileEntry.Key> keys) {
    prefetch();
    List<ByteString> indexKeys = new ArrayList<>(Lists.transform(keys, FileEntry.Key::toBytes));
    indexKeys.add(new FileEntry.Key(Long.MAX_VALUE, Long.MAX_VALUE).toBytes());
    TableManifest.FILE_INDEX.prefetch(reader, manifest.index(), indexKeys);
  }

  /** Returns the number of data and delta files. */
  public long countFiles() {
    List<FileEntry> predicateDeletes =
        listEntries(
            summary -> summary.deleteCount() > 0,
            entry -> entry.content().findFile().isEmpty(),
            Integer.MAX_VALUE);
    return findSummary().map(EntrySummary::entryCount).orElse(0L) - predicateDeletes.size();
  }

  /** Returns about the stored size of the predicates of the pending deletes. */
  public long estimatePredicateBytes() {
    return FileEntry.sumPredicateBytes(
        listEntries(summary -> summary.deleteCount() > 0, FileEntry::isDelete, Integer.MAX_VALUE));
  }

  /**
   * Returns the number of deletes. {@code countsByNode} keeps those of the groups and the index, so
   * that a repeated call costs little even with a long backlog.
   */
  public long countDeletes(Map<NodeRef, Long> countsByNode) {
    long count = countDeletesAmong(manifest.recentEntries());
    for (NodeRef node :
        Iterables.concat(
            manifest.groups(), Optional.ofNullable(manifest.index()).stream().toList())) {
      Long known = countsByNode.get(node);
      if (known == null) {
        known =
            node.equals(manifest.index())
                ? TableManifest.FILE_INDEX.findSummary(reader, node).orElseThrow().deleteCount()
                : countDeletesAmong(reader.readNode(node).getChildren());
        countsByNode.put(node, known);
      }
      count += known;
    }
    return count;
  }

  private long countDeletesAmong(List<NodeRef> entries) {
    return reader.readNodes(entries).stream()
        .filter(node -> LazyEntry.parse(node).content().isDelete())
        .count();
  }

  /**
   * Returns the summary of all entries, or empty if there is none. Its bounds are unknown unless
   * all entries are in the file index, because uniting them costs more than all the rest.
   */
  public Optional<EntrySummary> findSummary() {
    prefetch();
    Optional<EntrySummary> indexed = TableManifest.FILE_INDEX.findSummary(reader, manifest.index());
    List<FileEntry> entries = readUnindexedEntries();
    if (entries.isEmpty()) {
      return indexed;
    }
    EntrySummary recent = EntrySummary.summarizeWithoutBounds(entries);
    return Optional.of(
        indexed.isEmpty() ? recent : EntrySummary.merge(List.of(indexed.get(), recent)));
  }

  /**
   * Returns, in sequence order, the entries that may add or delete a row that satisfies {@code
   * filter}. On a keyed table, restrict the filter to the key first: a newer row that fails the
   * filter can replace an older one that passes it.
   */
  public List<FileEntry> listEntries(Filter filter) {
    return listEntries(
        summary -> filter.mayMatch(summary.bounds()),
        entry -> entry.content().mayMatch(filter),
        Integer.MAX_VALUE);
  }

  /**
   * Returns, in sequence order, up to {@code limit} entries whose own summaries pass {@code
   * summaryFilter}.
   */
  public List<FileEntry> listEntries(Predicate<EntrySummary> summaryFilter, int limit) {
    return listEntries(summaryFilter, entry -> summaryFilter.test(EntrySummary.of(entry)), limit);
  }

  /**
   * Returns, in sequence order, up to {@code limit} entries that pass {@code entryFilter}, oldest
   * positions first.
   */
  public List<FileEntry> listEntries(
      Predicate<EntrySummary> subtreeFilter, Predicate<FileEntry> entryFilter, int limit) {
    prefetch();
    Predicate<FileEntry> isListed =
        entry -> entry.sequence() <= maxSequence && entryFilter.test(entry);
    return Stream.concat(
            TableManifest.FILE_INDEX
                .list(reader, manifest.index(), ByteString.EMPTY, subtreeFilter, isListed, limit)
                .stream()
                .map(Map.Entry::getValue),
            readUnindexedEntries().stream().filter(isListed))
        .sorted(Comparator.comparingLong(FileEntry::position).thenComparingLong(FileEntry::id))
        .limit(limit)
        .sorted(Comparator.comparingLong(FileEntry::sequence).thenComparingLong(FileEntry::id))
        .toList();
  }

  /**
   * Returns the user commits after {@code version}, oldest first, or empty if there are more than
   * {@code limit}. Every version after {@code version} must still be retained.
   */
  public Optional<List<TableChange>> listChangesSince(long version, int limit) {
    return listChangeLinks(version, limit).map(this::readChanges);
  }

  /** Like {@link #listChangesSince}, without reading the entries, which can be large. */
  public Optional<List<TableManifest.LastChange>> listChangeLinks(long version, int limit) {
    List<TableManifest.LastChange> chain = new ArrayList<>();
    TableManifest.LastChange change = manifest.lastChange();
    while (change.version() > version) {
      if (chain.size() == limit) {
        return Optional.empty();
      }
      chain.add(change);
      NodeRef parent = change.parent();
      if (parent == null || change.parentVersion() <= version) {
        break;
      }
      change = reader.read(parent, TableManifest.CODEC).lastChange();
    }
    return Optional.of(chain.reversed());
  }

  public List<TableChange> readChanges(List<TableManifest.LastChange> links) {
    reader.readNodes(links.stream().flatMap(TableManifest.LastChange::streamContentRefs).toList());
    return links.stream().map(this::readChange).toList();
  }

  private TableChange readChange(TableManifest.LastChange change) {
    NodeRef keyHashes = change.keyHashes();
    return new TableChange(
        change.version(),
        change.schemaChanged(),
        readEntries(change.addedEntries()),
        keyHashes == null ? null : reader.read(keyHashes, TableManifest.KEY_HASHES_CODEC));
  }

  /** Passes each entry to {@code visitor}, one at a time, without keeping them in memory. */
  public void visitEntries(Consumer<FileEntry> visitor) {
    var _ =
        listEntries(
            _ -> true,
            entry -> {
              visitor.accept(entry);
              return false;
            },
            Integer.MAX_VALUE);
  }

  /** Returns the entries outside the file index, which are few. */
  public List<FileEntry> readUnindexedEntries() {
    if (unindexedEntries != null) {
      return unindexedEntries;
    }
    List<NodeRef> refs = new ArrayList<>(reader.listChildren(manifest.groups()));
    refs.addAll(manifest.recentEntries());
    return readEntries(refs);
  }

  private List<FileEntry> readEntries(List<NodeRef> refs) {
    return reader.readAll(refs, TableManifest.ENTRY_CODEC);
  }
}
