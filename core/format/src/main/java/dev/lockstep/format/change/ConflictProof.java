package dev.lockstep.format.change;

import dev.lockstep.format.root.Snapshot;
import dev.lockstep.format.table.DataFile;
import dev.lockstep.format.table.FileEntry;
import dev.lockstep.format.table.Table;
import dev.lockstep.format.table.TableChange;
import java.util.List;
import java.util.Optional;

/**
 * Proves row conflicts from metadata alone: the bounds of a later file show that it holds a row
 * that a read predicate matches. Two overwrites of one partition conflict in this way.
 */
public final class ConflictProof {
  /**
   * Describes a conflicting row without its values, which the writer may not be allowed to read.
   */
  public static final String READ_ROW = "a row that this commit read or overwrites";

  private ConflictProof() {}

  /**
   * Looks for a conflict in the versions after {@code validatedVersion}, up to {@code snapshot}.
   *
   * @param reads of tables that {@code snapshot} has
   * @return the table and the conflicting version; empty proves nothing
   */
  public static Optional<String> findConflict(
      Snapshot snapshot, List<TableRead> reads, long validatedVersion, ChangeSource source) {
    for (TableRead read : reads) {
      Table table = snapshot.getTable(read.target().name());
      // A predicate that was bound on a stale schema may name other columns than its writer meant.
      // For written keys, the exact check gives a better message: it names the key.
      if (table.getSchema().id() != read.target().schemaId() || read.readsWrittenKeys()) {
        continue;
      }
      for (TableChange change : source.listChanges(table, validatedVersion).orElse(List.of())) {
        if (change.entries().stream().anyMatch(entry -> mustAddMatchingRow(entry, read))) {
          return Optional.of(
              "table %s: version %d added %s"
                  .formatted(table.getName(), change.version(), READ_ROW));
        }
      }
    }
    return Optional.empty();
  }

  private static boolean mustAddMatchingRow(FileEntry entry, TableRead read) {
    return entry
        .content()
        .findRows()
        .filter(file -> file.rowCount() > 0)
        .map(DataFile::bounds)
        .filter(
            bounds ->
                read.predicates().stream().anyMatch(predicate -> predicate.mustMatchAnyRow(bounds)))
        .isPresent();
  }
}
