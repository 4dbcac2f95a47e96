package dev.lockstep.maintenance.throttle;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.common.collect.Lists;
import dev.lockstep.commit.sequencer.WriteThrottle;
import dev.lockstep.common.ErrorCode;
import dev.lockstep.common.LockstepException;
import dev.lockstep.format.change.Change;
import dev.lockstep.format.change.ChangeSet;
import dev.lockstep.format.change.TableTarget;
import dev.lockstep.format.filter.RowPredicate;
import dev.lockstep.format.pack.NodeRef;
import dev.lockstep.format.root.Snapshot;
import dev.lockstep.format.table.EncodedContent;
import dev.lockstep.format.table.EncodedContents;
import dev.lockstep.format.table.EntryContent;
import dev.lockstep.format.table.Table;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;

/**
 * Refuses writes to a table whose compaction is so far behind that its queries would suffer. A
 * truncation always passes. Added rows and deletes have separate limits, so neither refuses the
 * other.
 */
public final class BacklogThrottle implements WriteThrottle {
  /** Over two minutes of ingest on the hottest table at the reference load. */
  public static final int MAX_BACKLOG = 2_048;

  /** A scan of a file without a deletion vector compares its bounds with each of them. */
  public static final int MAX_PENDING_DELETES = 4_096;

  /** About 750,000 integers. Every node that scans or compacts the table holds them in memory. */
  public static final long MAX_PREDICATE_BYTES = 16 << 20;

  /** Far below the size of a predicate that {@link RowPredicate#isLarge}. */
  private static final int MAX_SMALL_CONTENT_BYTES = 1 << 10;

  static final EntryContent TRUNCATION = new EntryContent.PredicateDelete(RowPredicate.ALL_ROWS);

  private static final int MAX_COUNTED_NODES = 100_000;

  /** Counting anew for each refused write would take the cores that end the overload. */
  private final Cache<NodeRef, Long> deleteCounts =
      CacheBuilder.newBuilder().maximumSize(MAX_COUNTED_NODES).build();

  @Override
  public void checkWrite(Snapshot snapshot, ChangeSet changeSet) {
    List<Change.WriteRows> writes = changeSet.listWrites();
    if (!hasContent(writes, content -> content.getEncodedBytes() > MAX_SMALL_CONTENT_BYTES)
        && (writes.isEmpty()
            || snapshot.findMaxBacklog(Lists.transform(writes, write -> write.target().name()))
                <= MAX_BACKLOG)) {
      return;
    }
    for (Change.WriteRows write : listThrottledWrites(changeSet)) {
      findTable(snapshot, write.target()).ifPresent(table -> checkBacklog(table, write));
    }
  }

  /**
   * Returns the backlog of {@code table}, or else the one that is as near its limit as the table's
   * delete conditions are, if that is higher.
   */
  public static long computeWeightedBacklog(Table table) {
    return Math.max(
        table.getBacklog(), table.estimatePredicateBytes() * MAX_BACKLOG / MAX_PREDICATE_BYTES);
  }

  /** Decodes no content, so that an ordinary commit passes the throttles cheaply. */
  static boolean hasContent(List<Change.WriteRows> writes, Predicate<EncodedContent> condition) {
    for (Change.WriteRows write : writes) {
      for (EncodedContent content : EncodedContents.listEncoded(write.contents())) {
        if (condition.test(content)) {
          return true;
        }
      }
    }
    return false;
  }

  /** Returns the writes that neither truncate their table nor follow its truncation. */
  static List<Change.WriteRows> listThrottledWrites(ChangeSet changeSet) {
    Set<Long> truncatedTableIds = new HashSet<>();
    List<Change.WriteRows> writes = new ArrayList<>(changeSet.changes().size());
    for (Change.WriteRows write : changeSet.listWrites()) {
      if (write.contents().contains(TRUNCATION)) {
        truncatedTableIds.add(write.target().tableId());
      } else if (!truncatedTableIds.contains(write.target().tableId())) {
        writes.add(write);
      }
    }
    return writes;
  }

  static Optional<Table> findTable(Snapshot snapshot, TableTarget target) {
    return snapshot.findTable(target.name()).filter(table -> table.getId() == target.tableId());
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
    checkPredicateBytes(table, write);
    if (table.getBacklog() <= MAX_BACKLOG) {
      return;
    }
    long deleteCount = table.countDeletes(deleteCounts.asMap());
    if (deleteCount > MAX_PENDING_DELETES
        && write.contents().stream().anyMatch(EntryContent::isDelete)) {
      throw new LockstepException(
          ErrorCode.OVERLOADED,
          "table %s has %d deletes that compaction has not applied, above the limit of %d; retry later or add maintenance nodes"
              .formatted(table.getName(), deleteCount, MAX_PENDING_DELETES));
    }
    long fileCount = table.getBacklog() - deleteCount;
    if (fileCount > MAX_BACKLOG && !write.contents().stream().allMatch(EntryContent::isDelete)) {
      throw new LockstepException(
          ErrorCode.OVERLOADED,
          "table %s has %d uncompacted files, above the limit of %d; retry later, commit less often or add maintenance nodes"
              .formatted(table.getName(), fileCount, MAX_BACKLOG));
    }
  }
}
