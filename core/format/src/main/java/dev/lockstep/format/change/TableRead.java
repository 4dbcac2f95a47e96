package dev.lockstep.format.change;

import dev.lockstep.format.filter.RowPredicate;
import dev.lockstep.format.root.Snapshot;
import dev.lockstep.format.table.Table;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * The rows of one table that a commit depends on.
 *
 * @param target the table as it was at the base version
 * @param predicates the commit depends on the rows that match any of them
 * @param readsWrittenKeys the commit also depends on every primary key that it writes to the table,
 *     or without a primary key on every URI that it imports
 * @param pendingBase the version after the base that the rows were read at, if any
 */
public record TableRead(
    TableTarget target,
    List<RowPredicate> predicates,
    boolean readsWrittenKeys,
    @Nullable PendingVersion pendingBase) {
  public TableRead {
    predicates = predicates instanceof EncodedPredicates ? predicates : List.copyOf(predicates);
  }

  /** Creates a read at the base version. */
  public TableRead(TableTarget target, List<RowPredicate> predicates, boolean readsWrittenKeys) {
    this(target, predicates, readsWrittenKeys, null);
  }

  /**
   * Returns whether the read has seen {@code version}, which is after the base, or 0 for a commit
   * that has none yet.
   */
  public boolean hasSeenVersion(long version) {
    return pendingBase != null && version > 0 && version <= pendingBase.version();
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
