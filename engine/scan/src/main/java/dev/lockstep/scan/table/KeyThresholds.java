package dev.lockstep.scan.table;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import dev.lockstep.format.filter.ColumnBounds;
import dev.lockstep.format.filter.Value;
import dev.lockstep.format.schema.Column;
import dev.lockstep.format.schema.TypeKind;
import dev.lockstep.scan.FirstRowsRequest;
import dev.lockstep.scan.ScanContext;
import dev.lockstep.scan.filter.CompiledFilter;
import dev.lockstep.scan.vector.Layout;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * For each key of a {@link FirstRowsRequest}, the highest ranks among the rows that the scan's
 * readers have selected. A row that comes earlier has a higher rank. Thread-safe.
 */
final class KeyThresholds {
  private static final int MAX_KEY_COUNT = 1 << 17;
  private static final int BYTES_PER_KEY_COLUMN = 120;
  private static final int FREE_CREDIT = 2_048;
  private static final int ROWS_PER_CREDIT = 64;

  /** Looking up a key costs about as much as reading this many rows. */
  private static final int MIN_ROWS_PER_KEY = 8;

  /** The highest ranks of one key. */
  static final class Ranks {
    /** Ascending. Guarded by this. */
    private final long[] highest;

    private volatile long threshold = Long.MIN_VALUE;

    private Ranks(int count) {
      highest = new long[count];
      Arrays.fill(highest, Long.MIN_VALUE);
    }

    /** Returns the rank below which rows may be omitted. */
    long getThreshold() {
      return threshold;
    }

    synchronized void addRank(long rank) {
      if (rank > highest[0]) {
        int index = 0;
        for (; index + 1 < highest.length && highest[index + 1] < rank; index++) {
          highest[index] = highest[index + 1];
        }
        highest[index] = rank;
        threshold = highest[0];
      }
    }
  }

  private final ScanContext context;
  private final FirstRowsRequest request;
  private final List<Integer> keyColumnIds;
  private final Map<List<@Nullable Value>, Ranks> ranksByKey = new ConcurrentHashMap<>();

  /** How many more changes of key the readers may handle. It bounds the loss on scattered keys. */
  private final AtomicLong credit;

  KeyThresholds(ScanContext context, FirstRowsRequest request, long rowCount) {
    this.credit = new AtomicLong(FREE_CREDIT + rowCount / ROWS_PER_CREDIT);
    this.context = context;
    this.request = request;
    this.keyColumnIds = request.keyColumns().stream().map(Column::id).toList();
  }

  FirstRowsRequest getRequest() {
    return request;
  }

  boolean hasCredit() {
    return credit.get() > 0;
  }

  void addCredit(long amount) {
    credit.addAndGet(amount);
  }

  long toRank(long value) {
    return request.descending() ? value : ~value;
  }

  /** Returns null for a new {@code key} if there are too many. */
  @Nullable Ranks findRanks(List<@Nullable Value> key) {
    Ranks ranks = ranksByKey.get(key);
    if (ranks != null || ranksByKey.size() >= MAX_KEY_COUNT) {
      return ranks;
    }
    long byteCount = (long) Long.BYTES * request.count();
    for (Value value : key) {
      byteCount += BYTES_PER_KEY_COLUMN + (value == null ? 0 : value.getLength());
    }
    context.reserveBytes(byteCount);
    return ranksByKey.computeIfAbsent(key, _ -> new Ranks(request.count()));
  }

  /**
   * Returns whether bounds prove that all matches of {@code filter} in {@code split} rank too low.
   */
  boolean isSuperseded(Split split, CompiledFilter filter) {
    ColumnBounds bounds = split.findBounds(request.orderColumn().id());
    if (bounds == null || bounds.hasNulls()) {
      return false;
    }
    Value first = request.descending() ? bounds.max() : bounds.min();
    List<List<Value>> candidates = new ArrayList<>();
    long maxKeyCount = Math.min(MAX_KEY_COUNT, 1 + split.getRowCount() / MIN_ROWS_PER_KEY);
    for (Column column : request.keyColumns()) {
      candidates.add(listValues(column, split.findBounds(column.id()), maxKeyCount));
      if (candidates.getLast().isEmpty()) {
        return false;
      }
      maxKeyCount /= candidates.getLast().size();
    }
    return first != null
        && Iterables.all(
            Lists.cartesianProduct(candidates),
            key -> {
              Ranks ranks = ranksByKey.get(key);
              return ranks == null
                  ? !mayMatch(filter, key)
                  : ranks.threshold > toRank(first.toLong());
            });
  }

  private boolean mayMatch(CompiledFilter filter, List<Value> key) {
    return filter.mayMatch(
        columnId -> {
          int index = keyColumnIds.indexOf(columnId);
          return index < 0 ? null : ColumnBounds.of(key.get(index), key.get(index), false);
        });
  }

  /** Returns all values within {@code bounds}, or none if they are not a few that are not NULL. */
  private static List<Value> listValues(
      Column column, @Nullable ColumnBounds bounds, long maxCount) {
    if (bounds == null || bounds.hasNulls()) {
      return List.of();
    }
    Value min = bounds.min();
    Value max = bounds.max();
    if (min == null || max == null || !bounds.values().isEmpty()) {
      return bounds.values().size() <= maxCount ? bounds.values() : List.of();
    }
    if (min.equals(max)) {
      return List.of(min);
    }
    boolean isShortRange =
        Layout.of(column.type().kind()) == Layout.LONGS
            && column.type().kind() != TypeKind.DECIMAL
            && Long.compareUnsigned(max.toLong() - min.toLong(), maxCount) < 0;
    return isShortRange
        ? LongStream.rangeClosed(min.toLong(), max.toLong()).mapToObj(Value::ofLong).toList()
        : List.of();
  }
}
