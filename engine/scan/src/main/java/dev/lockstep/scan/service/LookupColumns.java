package dev.lockstep.scan.service;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import dev.lockstep.format.filter.Filter;
import dev.lockstep.format.table.Table;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;

/**
 * Learns which column most scans of a table compare with constants, such as a tenant, so that rows
 * can be sorted by it. See journal/heap-scans.md. Thread-safe.
 */
public final class LookupColumns {
  private static final int MAX_TABLES = 100_000;
  private static final int MIN_LEAD = 8;
  private static final int MAX_LEAD = 64;

  /** The state of a Boyer-Moore majority vote. An empty column stands for scans with no lookup. */
  private record Vote(Optional<Integer> columnId, int lead) {
    Vote add(Vote scan) {
      if (columnId.equals(scan.columnId)) {
        return new Vote(columnId, Math.min(MAX_LEAD, lead + 1));
      }
      return lead > 1 ? new Vote(columnId, lead - 1) : scan;
    }
  }

  private final Cache<Long, Vote> votesByTableId =
      Caffeine.newBuilder().executor(Runnable::run).maximumSize(MAX_TABLES).build();

  void recordScan(Table table, Filter filter) {
    Optional<Integer> columnId = findLookup(filter);
    // Nearly every scan confirms a vote that is already at its maximum. A quiet read skips the
    // cache's eviction bookkeeping, and an evicted vote is learned again.
    Vote current = votesByTableId.policy().getIfPresentQuietly(table.getId());
    if (!new Vote(columnId, MAX_LEAD).equals(current)) {
      votesByTableId.asMap().merge(table.getId(), new Vote(columnId, 1), Vote::add);
    }
  }

  /** Returns the id of the column, 0 if most scans have no lookup, or empty without a majority. */
  OptionalInt findColumn(long tableId) {
    Vote vote = votesByTableId.getIfPresent(tableId);
    return vote == null || vote.lead() < MIN_LEAD
        ? OptionalInt.empty()
        : OptionalInt.of(vote.columnId().orElse(0));
  }

  /** Returns the id of a column that {@code filter} restricts to single values. */
  public static Optional<Integer> findLookup(Filter filter) {
    return switch (filter) {
      case Filter.And(var operands) -> {
        for (Filter operand : operands) {
          Optional<Integer> columnId = findLookup(operand);
          if (columnId.isPresent()) {
            yield columnId;
          }
        }
        yield Optional.empty();
      }
      case Filter.Or(var operands) -> {
        List<Optional<Integer>> columnIds =
            operands.stream().map(LookupColumns::findLookup).distinct().toList();
        yield columnIds.size() == 1 ? columnIds.getFirst() : Optional.empty();
      }
      case Filter.Range range when range.lower() != null && range.lower().equals(range.upper()) ->
          Optional.of(range.columnId());
      default -> Optional.empty();
    };
  }
}
