package dev.lockstep.scan.table;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Sets;
import dev.lockstep.format.filter.Filter;
import dev.lockstep.format.table.EntryContent;
import dev.lockstep.format.table.FileEntry;
import dev.lockstep.format.table.FileLocation;
import dev.lockstep.scan.Scan;
import dev.lockstep.scan.ScanContext;
import dev.lockstep.scan.ScanRequest;
import dev.lockstep.scan.column.PackedCodes;
import dev.lockstep.scan.column.RowSet;
import dev.lockstep.scan.file.Segment;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Reads the stored rows that are live in one state of a table but not in another. Both directions
 * together are the change between the states, plus the rows that a rewrite moved, which occur in
 * both. A file that both states have is read only if an entry of just one state overlaps it.
 */
public final class ChangeScan implements RowExclusion {
  /** Survives a restore, unlike the id of an entry. */
  private record EntryKey(long sequence, EntryContent content) {
    static EntryKey of(ScanEntry entry) {
      return new EntryKey(entry.getEntry().sequence(), entry.getEntry().content());
    }
  }

  /** Also survives a new deletion vector. One object can be imported at several positions. */
  private record FileKey(long position, FileLocation location) {
    static FileKey of(ScanEntry entry) {
      return new FileKey(entry.getEntry().position(), entry.getFile().location());
    }
  }

  private final DeletionVectors otherDeletions;
  private final Map<FileKey, ScanEntry> otherFiles = new HashMap<>();

  private ChangeScan(DeletionVectors otherDeletions, Collection<ScanEntry> otherEntries) {
    this.otherDeletions = otherDeletions;
    for (ScanEntry entry : otherEntries) {
      if (!entry.getEntry().isDelete()) {
        otherFiles.put(FileKey.of(entry), entry);
      }
    }
  }

  /** Opens the rows of {@code view} that {@code other} lacks. It reads both file indexes. */
  public static Scan openScan(
      ScanContext context, TableView view, TableView other, ScanRequest request) {
    // A row that fails the filter can replace one of its key that passes it.
    Filter filter =
        view.getSchema().hasPrimaryKey()
            ? request.filter().restrictTo(view.getSchema().primaryKey())
            : request.filter();
    Map<EntryKey, ScanEntry> entries = indexEntries(view, filter);
    Map<EntryKey, ScanEntry> otherEntries = indexEntries(other, filter);
    List<ScanEntry> unsharedEntries =
        Sets.symmetricDifference(entries.keySet(), otherEntries.keySet()).stream()
            .map(
                key ->
                    requireNonNull(
                        entries.containsKey(key) ? entries.get(key) : otherEntries.get(key)))
            .toList();
    DeletionVectors changes =
        new DeletionVectors(context, view.replaceEntries(view.getSchema(), unsharedEntries));
    List<FileEntry> selectedEntries = new ArrayList<>();
    entries.forEach(
        (key, entry) -> {
          if (!entry.getEntry().isDelete()
              && (!otherEntries.containsKey(key) || !changes.hasNoPendingChanges(entry))) {
            selectedEntries.add(entry.getEntry());
          }
        });
    DeletionVectors otherDeletions = new DeletionVectors(context, other);
    // Deletion vectors are cached by table, so those of another table cannot use these segments.
    boolean isSameTable = view.getTable().getId() == other.getTable().getId();
    LiveRowScan scan =
        new LiveRowScan(
            context,
            isSameTable
                ? view.withExclusion(new ChangeScan(otherDeletions, otherEntries.values()))
                : view,
            request.withEntries(selectedEntries));
    scan.setCloseListener(otherDeletions::releaseMemory);
    return scan;
  }

  private static Map<EntryKey, ScanEntry> indexEntries(TableView view, Filter filter) {
    Map<EntryKey, ScanEntry> entries = new LinkedHashMap<>();
    view.visitEntries(
        subtree -> filter.mayMatch(subtree.summary().bounds()),
        entry -> {
          if (entry.getEntry().content().mayMatch(filter)) {
            entries.put(EntryKey.of(entry), entry);
          }
        });
    return entries;
  }

  /** Omits the rows that the other state has too. */
  @Override
  public RowSet addExcludedRows(ScanEntry entry, Segment segment, RowSet deletedRows) {
    ScanEntry otherEntry = otherFiles.get(FileKey.of(entry));
    if (otherEntry == null) {
      return deletedRows;
    }
    RowSet otherDeletedRows = otherDeletions.findDeletedRows(otherEntry, segment, null);
    RowSet.Builder excluded = new RowSet.Builder(deletedRows, segment.getRowCount());
    for (int block = 0; block * PackedCodes.BLOCK_ROWS < segment.getRowCount(); block++) {
      excluded.addRows(
          block,
          RowSet.getFullMask(block, segment.getRowCount()) & ~otherDeletedRows.getMask(block));
    }
    return excluded.build();
  }
}
