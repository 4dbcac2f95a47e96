package dev.lockstep.maintenance.cleanup;

import static java.util.stream.Collectors.toSet;

import com.google.common.collect.LinkedHashMultimap;
import com.google.common.collect.Multimap;
import com.google.common.collect.Range;
import dev.lockstep.commit.retention.VersionSet;
import dev.lockstep.format.data.ImportCopy;
import dev.lockstep.format.root.Dataset;
import dev.lockstep.format.root.Head;
import dev.lockstep.format.root.Snapshot;
import dev.lockstep.format.root.VersionIndex;
import dev.lockstep.format.table.FileEntry;
import dev.lockstep.format.table.Sequences;
import dev.lockstep.format.table.Table;
import dev.lockstep.maintenance.MaintenanceContext;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Finds the {@link ImportCopy} objects that no retained version can export. A removed entry never
 * returns and schema ids only grow, so it reads only the first version of each retained range.
 */
final class UnusedImportCopies {
  private UnusedImportCopies() {}

  static List<String> selectKeys(MaintenanceContext context, Stream<String> keys) {
    Multimap<Long, ImportCopy> copiesByTableId = LinkedHashMultimap.create();
    keys.flatMap(key -> ImportCopy.parseKey(key).stream())
        .forEach(copy -> copiesByTableId.put(copy.tableId(), copy));
    if (copiesByTableId.isEmpty()) {
      return List.of();
    }
    VersionSet retained = context.retention().readRetainedVersions();
    copiesByTableId
        .values()
        .removeIf(copy -> retained.contains(Sequences.getVersion(copy.entryId())));
    Head head = Head.read(context.nodes(), context.heads().readFromCatalog());
    // The entries of a shared index are older than their table.
    head.listSourceHolds(context.nodes()).stream()
        .filter(hold -> retained.contains(hold.firstVersion()))
        .forEach(hold -> copiesByTableId.removeAll(hold.tableId()));
    VersionIndex index = new VersionIndex(context.nodes(), head);
    for (Range<Long> range : retained.ranges().asDescendingSetOfRanges()) {
      if (!copiesByTableId.isEmpty()) {
        // If that version has expired since, this is the next one that has not.
        Snapshot snapshot = index.listSnapshots(range.lowerEndpoint(), 1).getFirst();
        for (Dataset dataset : snapshot.listDatasets()) {
          snapshot
              .listTables(dataset)
              .forEach(table -> removeUsedCopies(table, copiesByTableId.get(table.getId())));
        }
      }
    }
    return copiesByTableId.values().stream().map(ImportCopy::getObjectKey).toList();
  }

  private static void removeUsedCopies(Table table, Collection<ImportCopy> copies) {
    if (!copies.isEmpty()) {
      int schemaId = table.getSchema().id();
      Set<Long> entryIds =
          table.listEntries(_ -> true, Integer.MAX_VALUE).stream()
              .map(FileEntry::id)
              .collect(toSet());
      copies.removeIf(copy -> copy.schemaId() >= schemaId && entryIds.contains(copy.entryId()));
    }
  }
}
