package dev.lockstep.maintenance.cleanup;

import static java.util.stream.Collectors.toSet;

import com.google.common.base.Suppliers;
import com.google.common.collect.LinkedHashMultimap;
import com.google.common.collect.LinkedListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Multimap;
import com.google.common.collect.Range;
import dev.lockstep.commit.retention.VersionSet;
import dev.lockstep.format.data.ExportChunk;
import dev.lockstep.format.data.ImportCopy;
import dev.lockstep.format.root.Dataset;
import dev.lockstep.format.root.Head;
import dev.lockstep.format.root.Snapshot;
import dev.lockstep.format.root.VersionIndex;
import dev.lockstep.format.table.FileEntry;
import dev.lockstep.format.table.Sequences;
import dev.lockstep.format.table.Table;
import dev.lockstep.maintenance.MaintenanceContext;
import dev.lockstep.storage.ObjectNotFoundException;
import dev.lockstep.storage.ObjectStore;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * Finds the objects of an {@link ImportCopy} or an {@link ExportChunk} that no retained version can
 * export. A removed entry never returns and schema ids only grow, so it reads only the first
 * version of each retained range.
 */
final class UnusedImportCopies {
  /** Objects that are usable while a table has this schema and all {@code entryIds}. */
  private record SharedObjects(
      int schemaId, long lastEntryId, Supplier<List<Long>> entryIds, List<String> keys) {}

  private UnusedImportCopies() {}

  static List<String> selectKeys(MaintenanceContext context, Stream<String> keys) {
    Multimap<Long, SharedObjects> copiesByTableId = groupKeys(context.store(), keys);
    if (copiesByTableId.isEmpty()) {
      return List.of();
    }
    VersionSet retained = context.retention().readRetainedVersions();
    copiesByTableId
        .values()
        .removeIf(copy -> retained.contains(Sequences.getVersion(copy.lastEntryId())));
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
    return copiesByTableId.values().stream().flatMap(copy -> copy.keys().stream()).toList();
  }

  private static Multimap<Long, SharedObjects> groupKeys(ObjectStore store, Stream<String> keys) {
    Multimap<Long, SharedObjects> copiesByTableId = LinkedHashMultimap.create();
    ListMultimap<ExportChunk, String> keysByChunk = LinkedListMultimap.create();
    keys.forEach(
        key -> {
          ExportChunk.findOwner(key).ifPresent(chunk -> keysByChunk.put(chunk, key));
          ImportCopy.parseKey(key)
              .ifPresent(
                  copy ->
                      copiesByTableId.put(
                          copy.tableId(),
                          new SharedObjects(
                              copy.schemaId(),
                              copy.entryId(),
                              () -> List.of(copy.entryId()),
                              List.of(key))));
        });
    for (ExportChunk chunk : keysByChunk.keySet()) {
      copiesByTableId.put(
          chunk.tableId(),
          new SharedObjects(
              chunk.schemaId(),
              chunk.lastEntryId(),
              Suppliers.memoize(() -> readEntryIds(store, chunk)),
              List.copyOf(keysByChunk.get(chunk))));
    }
    return copiesByTableId;
  }

  /** Returns none if an earlier scan has deleted them, because no version could use the chunk. */
  private static List<Long> readEntryIds(ObjectStore store, ExportChunk chunk) {
    try {
      return ExportChunk.decodeEntryIds(store.getObject(chunk.getEntryIdsKey()));
    } catch (ObjectNotFoundException _) {
      return List.of();
    }
  }

  private static void removeUsedCopies(Table table, Collection<SharedObjects> copies) {
    if (!copies.isEmpty()) {
      int schemaId = table.getSchema().id();
      Set<Long> entryIds =
          table.listEntries(_ -> true, Integer.MAX_VALUE).stream()
              .map(FileEntry::id)
              .collect(toSet());
      copies.removeIf(
          copy ->
              copy.schemaId() >= schemaId
                  && entryIds.contains(copy.lastEntryId())
                  && !copy.entryIds().get().isEmpty()
                  && entryIds.containsAll(copy.entryIds().get()));
    }
  }
}
