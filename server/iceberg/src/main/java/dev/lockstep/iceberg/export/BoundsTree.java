package dev.lockstep.iceberg.export;

import static java.util.Comparator.comparingLong;
import static java.util.Comparator.naturalOrder;
import static java.util.Comparator.nullsFirst;

import dev.lockstep.format.filter.Bounds;
import dev.lockstep.format.filter.ColumnBounds;
import dev.lockstep.format.filter.Value;
import dev.lockstep.format.table.FileEntry;
import dev.lockstep.format.table.MergeRule;
import java.util.Comparator;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A balanced binary tree of entries, in which each node has the union of its entries' bounds. If
 * their key ranges are disjoint, a removal visits O(log n) nodes plus those that it removes.
 */
final class BoundsTree {
  private static final long EMPTY = Long.MAX_VALUE;
  private static final Comparator<@Nullable Value> VALUE_ORDER = nullsFirst(naturalOrder());
  private static final ColumnBounds UNBOUNDED = ColumnBounds.of(null, null, true);

  private final List<FileEntry> entries;
  private final List<BoundsTree> children;
  private final Bounds bounds;

  /** The lowest sequence among the entries that remain, or {@link #EMPTY}. */
  private long minSequence;

  /** Indexes {@code entries} by {@code keyColumnIds} or, without any, in their given order. */
  BoundsTree(List<FileEntry> entries, List<Integer> keyColumnIds) {
    this.entries = entries;
    if (entries.size() <= 1) {
      children = List.of();
      bounds = entries.isEmpty() ? Bounds.UNKNOWN : entries.getFirst().content().getBounds();
      minSequence = entries.isEmpty() ? EMPTY : entries.getFirst().sequence();
    } else {
      List<FileEntry> sorted = sortForSplit(entries, keyColumnIds);
      int middle = sorted.size() / 2;
      children =
          List.of(
              new BoundsTree(sorted.subList(0, middle), keyColumnIds),
              new BoundsTree(sorted.subList(middle, sorted.size()), keyColumnIds));
      bounds = children.getFirst().bounds.union(children.getLast().bounds);
      updateMinSequence();
    }
  }

  /**
   * Removes the entries that are older than {@code sequence} and satisfy {@code mayMatch}.
   *
   * @param mayMatch if true for some bounds, must be true for all bounds that cover them
   */
  void removeOlderEntries(long sequence, Predicate<Bounds> mayMatch) {
    if (MergeRule.supersedes(sequence, minSequence) && mayMatch.test(bounds)) {
      children.forEach(child -> child.removeOlderEntries(sequence, mayMatch));
      updateMinSequence();
    }
  }

  Stream<FileEntry> streamRemainingEntries() {
    if (minSequence == EMPTY) {
      return Stream.empty();
    }
    return children.isEmpty()
        ? entries.stream()
        : children.stream().flatMap(BoundsTree::streamRemainingEntries);
  }

  private void updateMinSequence() {
    minSequence = children.stream().mapToLong(child -> child.minSequence).min().orElse(EMPTY);
  }

  /** Sorts by the column that best separates the two halves, which need not be the first one. */
  private static List<FileEntry> sortForSplit(List<FileEntry> entries, List<Integer> columnIds) {
    return columnIds.stream()
        .min(comparingLong(columnId -> countOverlaps(sortByMin(entries, columnId), columnId)))
        .map(columnId -> sortByMin(entries, columnId))
        .orElse(entries);
  }

  private static List<FileEntry> sortByMin(List<FileEntry> entries, int columnId) {
    Comparator<FileEntry> order =
        (left, right) ->
            VALUE_ORDER.compare(getBounds(left, columnId).min(), getBounds(right, columnId).min());
    return entries.stream().sorted(order).toList();
  }

  /** Counts the entries of the first half whose range reaches into the second half. */
  private static long countOverlaps(List<FileEntry> sorted, int columnId) {
    int middle = sorted.size() / 2;
    Value start = getBounds(sorted.get(middle), columnId).min();
    return sorted.subList(0, middle).stream()
        .filter(entry -> !isBefore(getBounds(entry, columnId).max(), start))
        .count();
  }

  private static boolean isBefore(@Nullable Value end, @Nullable Value start) {
    return end != null && start != null && end.compareTo(start) < 0;
  }

  private static ColumnBounds getBounds(FileEntry entry, int columnId) {
    return entry.content().getBounds().columns().getOrDefault(columnId, UNBOUNDED);
  }
}
