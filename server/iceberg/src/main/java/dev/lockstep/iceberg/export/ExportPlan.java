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
 * @param imports imported files of which no later entry removes a row. Readers get a rewrite,
 *     because they verify no checksums and decode foreign files differently.
 * @param rewrites the other entries with rows, in groups that each become one file
 */
record ExportPlan(
    List<DataFile> referencedFiles,
    List<FileEntry> changedFiles,
    List<FileEntry> imports,
    List<List<FileEntry>> rewrites) {
  /** One rewrite takes at most this many input bytes, unless it has a single input. */
  static final long MAX_REWRITE_BYTES = 64 << 20;

  static final int MAX_REWRITE_FILES = 1_024;

  ExportPlan {
    referencedFiles = List.copyOf(referencedFiles);
    changedFiles = List.copyOf(changedFiles);
    imports = List.copyOf(imports);
    rewrites = List.copyOf(rewrites);
  }

  /**
   * Plans the export of a table from all of its {@code entries}, without I/O.
   *
   * @param misreadEntryIds the standalone files that Iceberg would misread
   */
  static ExportPlan create(TableSchema schema, List<FileEntry> entries, Set<Long> misreadEntryIds) {
    List<FileEntry> dataEntries =
        entries.stream()
            .filter(entry -> !entry.isDelete() && getFile(entry).rowCount() > 0)
            .toList();
    List<FileEntry> usableEntries =
        dataEntries.stream()
            .filter(entry -> !misreadEntryIds.contains(entry.id()))
            .filter(entry -> !MergeRule.isConditional(schema, entry))
            .filter(
                entry ->
                    getFile(entry).location().isImported()
                        || isReadableInPlace(schema, getFile(entry)))
            .toList();
    Set<Long> usableIds = usableEntries.stream().map(FileEntry::id).collect(toSet());
    BoundsTree candidates = new BoundsTree(usableEntries, schema.primaryKey());
    for (FileEntry entry : entries) {
      findRemovedRows(schema, entry)
          .ifPresent(
              filter -> candidates.removeOlderEntries(entry.writeSequence(), filter::mayMatch));
    }
    Set<Long> unchangedIds =
        candidates.streamRemainingEntries().map(FileEntry::id).collect(toSet());
    List<DataFile> referencedFiles = new ArrayList<>();
    List<FileEntry> imports = new ArrayList<>();
    List<FileEntry> inputs = new ArrayList<>();
    List<FileEntry> changedFiles = new ArrayList<>();
    for (FileEntry entry : dataEntries) {
      DataFile file = getFile(entry);
      boolean isUnchanged = unchangedIds.contains(entry.id());
      if (file.location().isImported()) {
        (isUnchanged ? imports : inputs).add(entry);
      } else if (isUnchanged && !file.hasDeletionVector()) {
        referencedFiles.add(file);
      } else if (usableIds.contains(entry.id())
          && file.rowCount() <= DeletionVector.MAX_FILE_ROW_COUNT) {
        changedFiles.add(entry);
      } else {
        inputs.add(entry);
      }
    }
    return new ExportPlan(referencedFiles, changedFiles, imports, groupInputs(inputs));
  }

  private static boolean isReadableInPlace(TableSchema schema, DataFile file) {
    return !file.location().isPacked()
        && file.listUncheckedColumnIds().isEmpty()
        && !hasConvertedColumn(schema, file)
        && !hasDroppedColumn(schema, file)
        && !lacksColumn(schema, file);
  }

  /** PyIceberg takes {@code column != value} for true in every row of a file without the column. */
  private static boolean lacksColumn(TableSchema schema, DataFile file) {
    return !Set.copyOf(file.columnIds()).containsAll(schema.getColumnIds());
  }

  /** A signature covers the whole file, and the reader of a clone may never have had the column. */
  private static boolean hasDroppedColumn(TableSchema schema, DataFile file) {
    Set<Integer> columnIds = Set.copyOf(schema.getColumnIds());
    return file.columnIds().stream()
        .anyMatch(id -> id != ImportIds.COLUMN.id() && !columnIds.contains(id));
  }

  private static DataFile getFile(FileEntry entry) {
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
