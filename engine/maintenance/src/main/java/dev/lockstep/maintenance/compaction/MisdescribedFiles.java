package dev.lockstep.maintenance.compaction;

import dev.lockstep.format.filter.Bounds;
import dev.lockstep.format.schema.TableSchema;
import dev.lockstep.format.table.DataFile;
import dev.lockstep.format.table.FileEntry;
import dev.lockstep.format.table.Table;
import dev.lockstep.input.InputOptions;
import dev.lockstep.input.value.ValueConverter;
import dev.lockstep.query.QueryEngine;
import dev.lockstep.staging.StoredDescriptions;
import dev.lockstep.storage.ObjectStore;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;

/**
 * Finds the files that have no bounds, or a client's false description from an earlier release. See
 * journal/bugs/stored-false-file-description.md. Thread-safe.
 */
final class MisdescribedFiles {
  private final ObjectStore store;
  private final Path scratchDirectory;
  private final QueryEngine engine;
  private final EntryCursor cursor = new EntryCursor(MisdescribedFiles::mayBeFromClient);

  MisdescribedFiles(ObjectStore store, Path scratchDirectory, QueryEngine engine) {
    this.store = store;
    this.scratchDirectory = scratchDirectory;
    this.engine = engine;
  }

  /**
   * Returns the oldest such entry that is available. It has the true row count and no bounds, so
   * that its rewrite sees every later delete and upsert.
   */
  Optional<FileEntry> findFile(Table table, Predicate<FileEntry> isAvailable) {
    TableSchema schema = table.getSchema();
    StoredDescriptions descriptions =
        new StoredDescriptions(
            store,
            scratchDirectory,
            engine.getMemoryBudget().getLoadQueue(),
            schema,
            new ValueConverter(schema, InputOptions.DEFAULT)::convertValue);
    return cursor.findFile(
        table,
        isAvailable,
        entry ->
            descriptions.findTrueRowCount(FileWeights.getFile(entry)).stream()
                .mapToObj(rowCount -> replaceDescription(entry, rowCount))
                .findFirst());
  }

  // Minor compaction rewrites every packed file by itself.
  private static boolean mayBeFromClient(FileEntry entry) {
    if (entry.isDelete()) {
      return false;
    }
    DataFile file = FileWeights.getFile(entry);
    return !file.location().isPacked() && file.findImportUri().isEmpty() && !entry.isRewritten();
  }

  private static FileEntry replaceDescription(FileEntry entry, long rowCount) {
    return entry.withContent(
        entry
            .content()
            .mapFiles(
                file ->
                    file.toBuilder()
                        .setRowCount(rowCount)
                        .setBounds(Bounds.UNKNOWN)
                        .setDecodedBytes(0)
                        .setPartials(List.of())
                        .build()));
  }
}
