package dev.lockstep.format.change;

import dev.lockstep.format.filter.RowPredicate;
import dev.lockstep.format.root.Snapshot;
import dev.lockstep.format.table.Table;
import java.util.List;
import java.util.Optional;

/**
 * The rows of one table that a commit depends on.
 *
 * @param target the table as it was at the base version
 * @param predicates the commit depends on the rows that match any of them
 * @param readsWrittenKeys the commit also depends on every primary key that it writes to the table,
 *     or without a primary key on every URI that it imports
 */
public record TableRead(
    TableTarget target, List<RowPredicate> predicates, boolean readsWrittenKeys) {
  public TableRead {
    predicates = List.copyOf(predicates);
  }

  /** Returns empty if the table has been dropped, renamed or replaced in {@code snapshot}. */
  public Optional<Table> findTable(Snapshot snapshot) {
    return snapshot.findTable(target.name()).filter(table -> table.getId() == target.tableId());
  }

  /** Returns false if the commit depends only on the table's definition. */
  public boolean coversRows() {
    return readsWrittenKeys || !predicates.isEmpty();
  }
}
