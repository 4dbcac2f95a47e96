package dev.lockstep.iceberg.export;

import static java.util.stream.Collectors.toSet;

import dev.lockstep.format.filter.Filter;
import dev.lockstep.format.schema.TableSchema;
import dev.lockstep.format.table.DataFile;
import dev.lockstep.format.table.DeletionVector;
import dev.lockstep.format.table.EntryContent;
import dev.lockstep.format.table.FileEntry;
import dev.lockstep.format.table.ImportIds;
import dev.lockstep.format.table.MergeRule;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/**
 * Divides a table's data files by whether an Iceberg reader can use them unchanged.
 *
 * @param referencedFiles whole objects in which every row is live
 * @param changedFiles whole objects that readers can use, but of which rows may be deleted
 * @param copies files that readers cannot use, and of which no later entry removes a row. Each gets
 *     a rewrite that all versions share.
 * @param rewrites the other entries with rows, in groups that each become one file
 */
record ExportPlan(
    List<DataFile> referencedFiles,
    List<FileEntry> changedFiles,
    List<FileEntry> copies,
    List<List<FileEntry>> rewrites) {
  /** One rewrite takes at most this many input bytes, unless it has a single input. */
  static final long MAX_REWRITE_BYTES = 64 << 20;

  static final int MAX_REWRITE_FILES = 1_024;

  // Many small files are rewritten together, because each rewrite has a fixed cost.
  private static final long MIN_SEPARATE_COPY_BYTES = 4 << 20;
  private static final int MAX_SMALL_COPY_COUNT = 16;

  ExportPlan {
    referencedFiles = List.copyOf(referencedFiles);
    changedFiles = List.copyOf(changedFiles);
    copies = List.copyOf(copies);
    rewrites = List.copyOf(rewrites);
  }

  /**
   * Returns the ids of the data files among all {@code entries} from which no other removes a row.
   */
  static Set<Long> findUnchangedIds(TableSchema schema, List<FileEntry> entries) {
    List<FileEntry> files =
        entries.stream()
            .filter(entry -> !entry.isDelete() && !MergeRule.isConditional(schema, entry))
            .toList();
    if (!schema.hasPrimaryKey() && files.size() == entries.size()) {
      return files.stream().map(FileEntry::id).collect(toSet());
    }
    BoundsTree candidates = new BoundsTree(files, schema.primaryKey());
    for (FileEntry entry : entries) {
      findRemovedRows(schema, entry)
          .ifPresent(
              filter -> candidates.removeOlderEntries(entry.writeSequence(), filter::mayMatch));
    }
    return candidates.streamRemainingEntries().map(FileEntry::id).collect(toSet());
  }

  /**
   * Plans the export of some data files of a table, without I/O.
   *
   * @param unusableEntryIds the standalone files that the reader would misread
   */
  static ExportPlan create(
      TableSchema schema,
      List<FileEntry> entries,
      Set<Long> unchangedIds,
      Set<Long> unusableEntryIds) {
    List<DataFile> referencedFiles = new ArrayList<>();
    List<FileEntry> copies = new ArrayList<>();
    List<FileEntry> inputs = new ArrayList<>();
    List<FileEntry> changedFiles = new ArrayList<>();
    for (FileEntry entry : entries) {
      DataFile file = getFile(entry);
      boolean isUnchanged = unchangedIds.contains(entry.id());
      if (unusableEntryIds.contains(entry.id())
          || MergeRule.isConditional(schema, entry)
          || !isReadableInPlace(schema, file)) {
        (isUnchanged && !file.location().isPacked() ? copies : inputs).add(entry);
      } else if (isUnchanged && !file.hasDeletionVector()) {
        referencedFiles.add(file);
      } else {
        (file.rowCount() <= DeletionVector.MAX_FILE_ROW_COUNT ? changedFiles : inputs).add(entry);
      }
    }
    List<FileEntry> smallCopies =
        copies.stream()
            .filter(entry -> getFile(entry).location().length() < MIN_SEPARATE_COPY_BYTES)
            .toList();
    if (smallCopies.size() > MAX_SMALL_COPY_COUNT) {
      copies.removeAll(Set.copyOf(smallCopies));
      inputs.addAll(smallCopies);
    }
    return new ExportPlan(referencedFiles, changedFiles, copies, groupInputs(inputs));
  }

  /** Readers verify no checksums of an imported file, and decode foreign files differently. */
  private static boolean isReadableInPlace(TableSchema schema, DataFile file) {
    return !file.location().isPacked()
        && !file.location().isImported()
        && file.listUncheckedColumnIds().isEmpty()
        && !hasConvertedColumn(schema, file)
        && !hasDroppedColumn(schema, file);
  }

  /** PyIceberg takes {@code column != value} for true in every row of a file without the column. */
  static boolean lacksColumn(TableSchema schema, FileEntry entry) {
    return !Set.copyOf(getFile(entry).columnIds()).containsAll(schema.getColumnIds());
  }

  /** A signature covers the whole file, and the reader of a clone may never have had the column. */
  private static boolean hasDroppedColumn(TableSchema schema, DataFile file) {
    Set<Integer> columnIds = Set.copyOf(schema.getColumnIds());
    return file.columnIds().stream()
        .anyMatch(id -> id != ImportIds.COLUMN.id() && !columnIds.contains(id));
  }

  static DataFile getFile(FileEntry entry) {
    return entry.content().findFile().orElseThrow();
  }

  private static boolean hasConvertedColumn(TableSchema schema, DataFile file) {
    return schema.columns().stream()
        .anyMatch(
            column ->
                !IcebergTypes.getExportedColumn(column).equals(column)
                    && file.columnIds().contains(column.id()));
  }

  /** Returns a filter that every row that {@code entry} deletes or replaces satisfies. */
  private static Optional<Filter> findRemovedRows(TableSchema schema, FileEntry entry) {
    return switch (entry.content()) {
      case EntryContent.Rows(DataFile file) ->
          schema.hasPrimaryKey()
              ? Optional.of(file.bounds().toFilter(schema.primaryKey()))
              : Optional.empty();
      case EntryContent.EqualityDelete(DataFile file) ->
          Optional.of(file.bounds().toFilter(file.columnIds()));
      case EntryContent.PredicateDelete delete -> Optional.of(delete.predicate().filter());
    };
  }

  private static List<List<FileEntry>> groupInputs(List<FileEntry> inputs) {
    List<List<FileEntry>> groups = new ArrayList<>();
    long groupBytes = 0;
    for (FileEntry input : inputs) {
      long inputBytes = getFile(input).location().length();
      if (groups.isEmpty()
          || groupBytes + inputBytes > MAX_REWRITE_BYTES
          || groups.getLast().size() == MAX_REWRITE_FILES) {
        groups.add(new ArrayList<>());
        groupBytes = 0;
      }
      groups.getLast().add(input);
      groupBytes += inputBytes;
    }
    return groups;
  }
}
