package dev.lockstep.scan.table;

import static java.util.Objects.requireNonNull;

import dev.lockstep.format.filter.ColumnBounds;
import dev.lockstep.format.filter.RowPredicate;
import dev.lockstep.format.table.DataFile;
import dev.lockstep.format.table.EntryContent;
import dev.lockstep.format.table.FileEntry;
import dev.lockstep.scan.file.FileHandle;
import dev.lockstep.scan.file.FileStore;
import dev.lockstep.scan.filter.CompiledFilter;
import org.jspecify.annotations.Nullable;

/** An entry of a table, with direct references to what is cached for it. Thread-safe. */
public final class ScanEntry implements Split {
  private final FileEntry entry;
  private final @Nullable FileHandle handle;
  private volatile @Nullable CompiledFilter deleteFilter;

  ScanEntry(FileStore store, long tableId, FileEntry entry) {
    DataFile file = entry.content().findFile().orElse(null);
    this.entry = entry;
    this.handle = file == null ? null : store.getSharedHandle(tableId, file);
  }

  public FileEntry getEntry() {
    return entry;
  }

  public boolean hasFile() {
    return handle != null;
  }

  public FileHandle getHandle() {
    return requireNonNull(handle, "a predicate delete has no file");
  }

  RowPredicate getPredicate() {
    return ((EntryContent.PredicateDelete) entry.content()).predicate();
  }

  CompiledFilter getDeleteFilter() {
    CompiledFilter filter = deleteFilter;
    if (filter == null) {
      RowPredicate predicate = getPredicate();
      filter =
          CompiledFilter.compile(
              predicate.filter(), id -> requireNonNull(predicate.columnTypes().get(id)));
      deleteFilter = filter;
    }
    return filter;
  }

  @Override
  public @Nullable ColumnBounds findBounds(int columnId) {
    return getHandle().getFile().bounds().findColumn(columnId);
  }

  @Override
  public long getRowCount() {
    return handle == null ? 0 : handle.getFile().rowCount();
  }
}
