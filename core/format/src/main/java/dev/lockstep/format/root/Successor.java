package dev.lockstep.format.root;

import dev.lockstep.format.schema.Column;
import dev.lockstep.format.table.Table;
import java.util.Optional;

/**
 * What a table of an old version has become in its dataset, after any renames and replacements.
 *
 * @param mapping maps the columns of {@code table} to those of {@code oldTable}
 */
public record Successor(Table table, Table oldTable, Predecessor mapping) {
  /** Returns empty if {@code oldTable} was dropped or moved, or no successor records it. */
  public static Optional<Successor> findSuccessor(Snapshot snapshot, Table oldTable) {
    return snapshot
        .findTable(oldTable.getName())
        .flatMap(candidate -> matchTable(snapshot, candidate, oldTable))
        .or(
            () ->
                snapshot.findDataset(oldTable.getName().dataset()).stream()
                    .flatMap(dataset -> snapshot.listTables(dataset).stream())
                    .flatMap(candidate -> matchTable(snapshot, candidate, oldTable).stream())
                    .findFirst());
  }

  /** Returns the column of {@code oldTable} that became {@code name}. */
  public Optional<Column> findOldColumn(String name) {
    return mapping.findColumn(oldTable.getSchema(), table.getSchema(), name);
  }

  private static Optional<Successor> matchTable(
      Snapshot snapshot, Table candidate, Table oldTable) {
    return snapshot
        .getPolicies(oldTable.getName().dataset(), candidate.getId())
        .findPredecessor(oldTable.getId())
        .map(mapping -> new Successor(candidate, oldTable, mapping));
  }
}
