package dev.lockstep.scan.table;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import dev.lockstep.format.filter.ColumnBounds;
import dev.lockstep.format.filter.RowPredicate;
import dev.lockstep.format.schema.TableSchema;
import dev.lockstep.format.table.DataFile;
import dev.lockstep.format.table.EntryContent;
import dev.lockstep.format.table.FileEntry;
import dev.lockstep.format.table.PartialAggregate;
import dev.lockstep.scan.ScanContext;
import dev.lockstep.scan.cache.CacheSlot;
import dev.lockstep.scan.file.FileHandle;
import dev.lockstep.scan.file.FileStore;
import dev.lockstep.scan.filter.CompiledFilter;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** An entry of a table, with direct references to what is cached for it. Thread-safe. */
public final class ScanEntry implements Split {
  private final FileStore store;
  private final long tableId;
  private final FileEntry entry;
  private final @Nullable DataFile file;

  // Created on first use, because most entries are only ever pruned.
  private volatile @Nullable FileHandle handle;
  private volatile @Nullable CompiledFilter deleteFilter;

  private volatile @Nullable Map<Long, ScanEntry> partialsByRollupId;

  /** Holds the filter of a large predicate instead of {@link #deleteFilter}. */
  private volatile @Nullable CacheSlot<CompiledFilter> largeFilterSlot;

  ScanEntry(FileStore store, long tableId, FileEntry entry) {
    this.store = store;
    this.tableId = tableId;
    this.entry = entry;
    this.file = entry.content().findFile().orElse(null);
  }

  public FileEntry getEntry() {
    return entry;
  }

  public boolean hasFile() {
    return file != null;
  }

  public DataFile getFile() {
    return requireNonNull(file, "a predicate delete has no file");
  }

  public FileHandle getHandle() {
    FileHandle current = handle;
    if (current == null) {
      current = store.getSharedHandle(tableId, getFile());
      handle = current;
    }
    return current;
  }

  /**
   * Returns this entry with the partial aggregates of a rollup in place of its file, or null if it
   * has none.
   */
  @Nullable ScanEntry findPartial(long rollupId) {
    Map<Long, ScanEntry> partials = partialsByRollupId;
    if (partials == null) {
      partials = new HashMap<>();
      for (PartialAggregate partial : getFile().partials()) {
        if (partial.file() != null) {
          partials.put(
              partial.rollupId(),
              replaceFile(store.getSharedHandle(tableId, partial.file()), partial.objectVersion()));
        }
      }
      partialsByRollupId = partials;
    }
    return partials.get(rollupId);
  }

  /** Returns an entry with the rows of {@code other}, to which the same deletes apply. */
  ScanEntry replaceFile(FileHandle other, long objectVersion) {
    ScanEntry replacement =
        new ScanEntry(
            store,
            tableId,
            new FileEntry(
                entry.id(),
                entry.sequence(),
                entry.position(),
                objectVersion,
                new EntryContent.Rows(other.getFile()),
                entry.epochSecond(),
                entry.writeSequence()));
    replacement.handle = other;
    return replacement;
  }

  /** Returns the segments of the file. It may block. */
  List<Split> loadSplits(ScanContext context, TableSchema schema) {
    return Lists.transform(
        getHandle().loadSegments(context, schema.columns()),
        segment -> new SegmentSplit(this, segment));
  }

  RowPredicate getPredicate() {
    return ((EntryContent.PredicateDelete) entry.content()).predicate();
  }

  /** Returns whether the predicate is a filter that is short enough to compile again. */
  boolean isMergeablePredicate() {
    var _ = getDeleteFilter();
    return deleteFilter != null && getPredicate().hasExactFilter();
  }

  CompiledFilter getDeleteFilter() {
    CompiledFilter filter = deleteFilter;
    if (filter != null) {
      return filter;
    }
    CacheSlot<CompiledFilter> slot = largeFilterSlot;
    filter = slot == null ? null : slot.get();
    if (filter == null) {
      RowPredicate predicate = getPredicate();
      filter =
          CompiledFilter.compile(
              predicate.filter(), id -> requireNonNull(predicate.columnTypes().get(id)));
      if (predicate.isLarge()) {
        slot = slot == null ? new CacheSlot<>(store.getMemoryBudget()) : slot;
        slot.set(filter, filter.estimateHeapBytes());
        largeFilterSlot = slot;
      } else {
        deleteFilter = filter;
      }
    }
    return filter;
  }

  @Override
  public @Nullable ColumnBounds findBounds(int columnId) {
    return getFile().bounds().findColumn(columnId);
  }

  @Override
  public long getRowCount() {
    return file == null ? 0 : file.rowCount();
  }

  @Override
  public boolean hasExactRowCount() {
    return file == null || !file.bounds().isUnknown();
  }
}
