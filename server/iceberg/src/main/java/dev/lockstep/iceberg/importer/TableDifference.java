package dev.lockstep.iceberg.importer;

import dev.lockstep.format.table.DataFile;
import dev.lockstep.format.table.FileEntry;
import dev.lockstep.format.table.Table;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/**
 * Compares the entries of a table with the files of a snapshot.
 *
 * @param keptIdentities the source files of which the table has exactly the live rows
 * @param staleKeys all other entries, with the deletes last
 * @param copiedFileCount the kept source files that are not in place
 */
record TableDifference(
    Set<String> keptIdentities,
    List<FileEntry.Key> staleKeys,
    long rowCount,
    long copiedFileCount) {
  /** The entries of one source file. */
  private static final class Parts {
    final List<FileEntry.Key> keys = new ArrayList<>(1);
    long intactRowCount;
    boolean isCopied;
  }

  static TableDifference compute(Table table, Set<String> expectedIdentities) {
    List<FileEntry> deletes = table.listEntries(_ -> true, FileEntry::isDelete, Integer.MAX_VALUE);
    Map<SourceMark, Parts> partsByMark = new HashMap<>();
    List<FileEntry.Key> staleKeys = new ArrayList<>();
    table.visitEntries(
        entry -> {
          Optional<SourceMark> mark =
              SourceMark.find(entry).filter(found -> expectedIdentities.contains(found.identity()));
          if (mark.isPresent() && !mayHaveDeletedRows(entry, deletes)) {
            DataFile file = entry.content().findRows().orElseThrow();
            Parts parts = partsByMark.computeIfAbsent(mark.get(), _ -> new Parts());
            parts.keys.add(entry.getKey());
            parts.intactRowCount += file.rowCount();
            parts.isCopied = !file.location().isImported();
          } else if (!entry.isDelete()) {
            staleKeys.add(entry.getKey());
          }
        });
    Set<String> keptIdentities = new HashSet<>();
    long rowCount = 0;
    long copiedFileCount = 0;
    for (Map.Entry<SourceMark, Parts> source : partsByMark.entrySet()) {
      Parts parts = source.getValue();
      if (parts.intactRowCount == source.getKey().rowCount()) {
        keptIdentities.add(source.getKey().identity());
        rowCount += parts.intactRowCount;
        copiedFileCount += parts.isCopied ? 1 : 0;
      } else {
        staleKeys.addAll(parts.keys);
      }
    }
    deletes.forEach(delete -> staleKeys.add(delete.getKey()));
    return new TableDifference(keptIdentities, staleKeys, rowCount, copiedFileCount);
  }

  private static boolean mayHaveDeletedRows(FileEntry entry, List<FileEntry> deletes) {
    DataFile file = entry.content().findRows().orElseThrow();
    return file.hasDeletionVector()
        || deletes.stream()
            .filter(delete -> delete.sequence() > entry.sequence())
            .map(delete -> delete.content().findPredicate())
            .anyMatch(
                predicate ->
                    predicate.isEmpty() || predicate.get().filter().mayMatch(file.bounds()));
  }
}
