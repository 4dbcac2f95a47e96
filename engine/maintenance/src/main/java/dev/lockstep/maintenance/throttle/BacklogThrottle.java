package dev.lockstep.maintenance.throttle;

import dev.lockstep.commit.sequencer.WriteThrottle;
import dev.lockstep.common.ErrorCode;
import dev.lockstep.common.LockstepException;
import dev.lockstep.common.MonotonicClock;
import dev.lockstep.format.change.Change;
import dev.lockstep.format.change.ChangeSet;
import dev.lockstep.format.change.TableTarget;
import dev.lockstep.format.filter.RowPredicate;
import dev.lockstep.format.root.Snapshot;
import dev.lockstep.format.table.EntryContent;
import dev.lockstep.format.table.Table;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/**
 * Refuses writes to a table whose compaction is so far behind that its queries would suffer. A
 * truncation always passes, and other deletes do unless deletes themselves exceed the limit.
 */
public final class BacklogThrottle implements WriteThrottle {
  /** Over two minutes of ingest on the hottest table at the reference load. */
  public static final int MAX_BACKLOG = 2_048;

  /** About 750,000 integers. Every node that scans or compacts the table holds them in memory. */
  public static final long MAX_PREDICATE_BYTES = 16 << 20;

  /** A table may exceed {@link #MAX_BACKLOG} with this much of its sustained ingest. */
  private static final Duration MAX_BACKLOG_DURATION = Duration.ofSeconds(10);

  /** Bounds the files that a query reads, at any rate of ingest. */
  private static final int MAX_HOT_BACKLOG = 4 * MAX_BACKLOG;

  /** A hot table nearly always has this backlog, and the writes of the others need no count. */
  static final int MIN_COUNTED_BACKLOG = 64;

  static final EntryContent TRUNCATION = new EntryContent.PredicateDelete(RowPredicate.ALL_ROWS);

  private final RecentWrites recentWrites;

  public BacklogThrottle(MonotonicClock clock) {
    this.recentWrites = new RecentWrites(clock, MAX_BACKLOG_DURATION);
  }

  @Override
  public void checkWrite(Snapshot snapshot, ChangeSet changeSet) {
    List<Change.WriteRows> countedWrites = new ArrayList<>();
    for (Change.WriteRows write : listThrottledWrites(changeSet)) {
      Optional<Table> table = findTable(snapshot, write.target());
      if (table.isPresent()) {
        checkPredicateBytes(table.get(), write);
        checkBacklog(table.get(), write);
        if (table.get().getBacklog() >= MIN_COUNTED_BACKLOG) {
          countedWrites.add(write);
        }
      }
    }
    // Refused writes must not raise the limit.
    countedWrites.forEach(
        write -> recentWrites.addEntries(write.target().tableId(), write.contents().size()));
  }

  /** Returns the writes that neither truncate their table nor follow its truncation. */
  static List<Change.WriteRows> listThrottledWrites(ChangeSet changeSet) {
    Set<Long> truncatedTableIds = new HashSet<>();
    List<Change.WriteRows> writes = new ArrayList<>(changeSet.changes().size());
    for (Change change : changeSet.changes()) {
      if (change instanceof Change.WriteRows write) {
        if (write.contents().contains(TRUNCATION)) {
          truncatedTableIds.add(write.target().tableId());
        } else if (!truncatedTableIds.contains(write.target().tableId())) {
          writes.add(write);
        }
      }
    }
    return writes;
  }

  static Optional<Table> findTable(Snapshot snapshot, TableTarget target) {
    return snapshot.findTable(target.name()).filter(table -> table.getId() == target.tableId());
  }

  private static boolean isAdmissibleDelete(Table table, Change.WriteRows write, long limit) {
    return write.contents().stream().noneMatch(EntryContent.Rows.class::isInstance)
        && table.findSummary().orElseThrow().deleteCount() <= limit;
  }

  private static void checkPredicateBytes(Table table, Change.WriteRows write) {
    boolean hasLargePredicate =
        write.contents().stream()
            .flatMap(content -> content.findPredicate().stream())
            .anyMatch(RowPredicate::isLarge);
    long pendingBytes = hasLargePredicate ? table.estimatePredicateBytes() : 0;
    if (pendingBytes > MAX_PREDICATE_BYTES) {
      throw new LockstepException(
          ErrorCode.OVERLOADED,
          "table %s has %d bytes of delete conditions that compaction has not applied, above the limit of %d; retry later"
              .formatted(table.getName(), pendingBytes, MAX_PREDICATE_BYTES));
    }
  }

  private void checkBacklog(Table table, Change.WriteRows write) {
    if (table.getBacklog() <= MAX_BACKLOG) {
      return;
    }
    long limit =
        Math.clamp(recentWrites.getEntryCount(table.getId()), MAX_BACKLOG, MAX_HOT_BACKLOG);
    if (table.getBacklog() > limit && !isAdmissibleDelete(table, write, limit)) {
      throw new LockstepException(
          ErrorCode.OVERLOADED,
          "table %s has %d uncompacted files and deletes, above the limit of %d; retry later, commit less often or add maintenance nodes"
              .formatted(table.getName(), table.getBacklog(), limit));
    }
  }
}
