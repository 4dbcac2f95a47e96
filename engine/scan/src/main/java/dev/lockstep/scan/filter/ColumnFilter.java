package dev.lockstep.scan.filter;

import com.google.common.collect.BoundType;
import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.common.collect.Range;
import com.google.common.collect.TreeRangeSet;
import dev.lockstep.format.filter.ColumnBounds;
import dev.lockstep.format.filter.Filter;
import dev.lockstep.format.filter.Value;
import dev.lockstep.format.schema.ColumnType;
import dev.lockstep.scan.ScanContext;
import dev.lockstep.scan.column.CodeRanges;
import dev.lockstep.scan.column.DecodedColumn;
import dev.lockstep.scan.column.DictionaryColumn;
import dev.lockstep.scan.column.PackedCodes;
import dev.lockstep.scan.file.BoundsSource;
import dev.lockstep.scan.file.ColumnRef;
import dev.lockstep.scan.file.Segment;
import dev.lockstep.scan.vector.Layout;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** The values that one column may have. */
final class ColumnFilter implements CompiledFilter {
  /** A lookup is a cache key, which is hashed for each segment. */
  private static final int MAX_LOOKUP_VALUES = 256;

  private static final long BYTES_PER_FILTER = 200;
  private static final long BYTES_PER_RANGE = 100;

  private final ColumnRef column;
  private final ColumnType type;

  /** Not empty, disjoint and ascending. */
  private final List<Range<Value>> ranges;

  private final boolean matchesNull;

  /** The codes of {@code ranges} in a column that has no dictionary. */
  private final CodeRanges plainCodes;

  ColumnFilter(int columnId, ColumnType type, List<Range<Value>> ranges, boolean matchesNull) {
    this.column = new ColumnRef(columnId, type.scale());
    this.type = type;
    this.ranges = ranges;
    this.matchesNull = matchesNull;
    this.plainCodes =
        switch (Layout.of(type.kind())) {
          case LONGS -> CodeRanges.ofIntegers(ranges);
          case DOUBLES -> CodeRanges.ofDoubles(ranges);
          case OBJECTS -> CodeRanges.ofIntegers(List.of()); // Such a column has only NULLs.
        };
  }

  /** Returns the union of {@code ranges}, which are all of one column. */
  static ColumnFilter ofRanges(List<Filter.Range> ranges, IntFunction<ColumnType> types) {
    int columnId = ranges.getFirst().columnId();
    if (ranges.size() > MAX_LOOKUP_VALUES && Iterables.all(ranges, Filter.Range::isSingleValue)) {
      return new ColumnFilter(columnId, types.apply(columnId), new SortedValues(ranges), false);
    }
    List<Range<Value>> converted = new ArrayList<>(ranges.size());
    for (Filter.Range range : ranges) {
      Value lower = range.lower();
      Value upper = range.upper();
      addIntersection(
          lower == null ? Range.all() : Range.downTo(lower, toBoundType(range.lowerInclusive())),
          upper == null ? Range.all() : Range.upTo(upper, toBoundType(range.upperInclusive())),
          converted);
    }
    return new ColumnFilter(columnId, types.apply(columnId), uniteRanges(converted), false);
  }

  private static void addIntersection(
      Range<Value> first, Range<Value> second, List<Range<Value>> target) {
    Range<Value> intersection = first.isConnected(second) ? first.intersection(second) : null;
    if (intersection != null && !intersection.isEmpty()) {
      target.add(intersection);
    }
  }

  /** Lists of values are mostly sorted already, and a range set costs a microsecond per range. */
  private static List<Range<Value>> uniteRanges(List<Range<Value>> ranges) {
    for (int i = 1; i < ranges.size(); i++) {
      Range<Value> previous = ranges.get(i - 1);
      Range<Value> range = ranges.get(i);
      if (!previous.hasUpperBound()
          || !range.hasLowerBound()
          || previous.upperEndpoint().compareTo(range.lowerEndpoint()) >= 0) {
        return new ArrayList<>(TreeRangeSet.create(ranges).asRanges());
      }
    }
    return ranges;
  }

  private static List<Range<Value>> intersectRanges(
      List<Range<Value>> first, List<Range<Value>> second) {
    List<Range<Value>> intersection = new ArrayList<>();
    for (int i = 0, j = 0; i < first.size() && j < second.size(); ) {
      addIntersection(first.get(i), second.get(j), intersection);
      if (endsNoLater(first.get(i), second.get(j))) {
        i++;
      } else {
        j++;
      }
    }
    return intersection;
  }

  private static boolean endsNoLater(Range<Value> range, Range<Value> other) {
    return !other.hasUpperBound()
        || Range.upTo(other.upperEndpoint(), other.upperBoundType()).encloses(range);
  }

  private static BoundType toBoundType(boolean isInclusive) {
    return isInclusive ? BoundType.CLOSED : BoundType.OPEN;
  }

  /** Returns the intersection or the union of filters on one column. */
  static ColumnFilter merge(boolean isConjunction, List<ColumnFilter> filters) {
    ColumnFilter first = filters.getFirst();
    if (filters.size() == 1) {
      return first;
    }
    if (isConjunction) {
      boolean matchesNull = Iterables.all(filters, filter -> filter.matchesNull);
      return new ColumnFilter(first.column.id(), first.type, intersectAll(filters), matchesNull);
    }
    List<Range<Value>> merged = new ArrayList<>();
    filters.forEach(filter -> merged.addAll(filter.ranges));
    boolean matchesNull = Iterables.any(filters, filter -> filter.matchesNull);
    return new ColumnFilter(first.column.id(), first.type, uniteRanges(merged), matchesNull);
  }

  /** Intersects by halves, because each value of a NOT IN list adds a range to the result. */
  private static List<Range<Value>> intersectAll(List<ColumnFilter> filters) {
    int middle = filters.size() / 2;
    return middle == 0
        ? filters.getFirst().ranges
        : intersectRanges(
            intersectAll(filters.subList(0, middle)),
            intersectAll(filters.subList(middle, filters.size())));
  }

  @Override
  public @Nullable CompiledFilter findLookup() {
    return ranges.size() <= MAX_LOOKUP_VALUES && Iterables.all(ranges, ColumnFilter::isSingleValue)
        ? this
        : null;
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return this == other
        || (other instanceof ColumnFilter that
            && column.equals(that.column)
            && matchesNull == that.matchesNull
            && ranges.equals(that.ranges));
  }

  @Override
  public int hashCode() {
    return 31 * column.id() + ranges.hashCode();
  }

  @Override
  public long estimateHeapBytes() {
    return BYTES_PER_FILTER
        + plainCodes.getByteCount()
        + ranges.size() * (ranges instanceof SortedValues ? Integer.BYTES : BYTES_PER_RANGE);
  }

  /** Returns null unless each range is one value. */
  @Nullable List<Value> findSingleValues() {
    return !matchesNull && Iterables.all(ranges, ColumnFilter::isSingleValue)
        ? Lists.transform(ranges, Range::lowerEndpoint)
        : null;
  }

  private static boolean isSingleValue(Range<Value> range) {
    return range.hasLowerBound()
        && range.hasUpperBound()
        && range.lowerEndpoint().equals(range.upperEndpoint());
  }

  CodeRanges getPlainCodes() {
    return plainCodes;
  }

  boolean matchesNull() {
    return matchesNull;
  }

  boolean containsValue(Value value) {
    return findOverlap(value, value) != null;
  }

  int getColumnId() {
    return column.id();
  }

  @Override
  public boolean mayMatch(BoundsSource rows) {
    ColumnBounds bounds = rows.findBounds(column.id());
    if (bounds == null || (matchesNull && bounds.hasNulls())) {
      return true;
    }
    if (bounds.onlyNulls() || findOverlap(bounds.min(), bounds.max()) == null) {
      return false;
    }
    List<Value> listed = bounds.values();
    for (int i = 0; i < listed.size(); i++) {
      if (findOverlap(listed.get(i), listed.get(i)) != null) {
        return true;
      }
    }
    return listed.isEmpty();
  }

  /** Returns the first range with a value from {@code min} to {@code max}, without allocating. */
  private @Nullable Range<Value> findOverlap(@Nullable Value min, @Nullable Value max) {
    int low = 0;
    for (int high = ranges.size(); min != null && low < high; ) {
      int middle = (low + high) >>> 1;
      Range<Value> range = ranges.get(middle);
      if (range.hasUpperBound() && isBefore(range.upperEndpoint(), min, range.upperBoundType())) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    if (low == ranges.size()) {
      return null;
    }
    Range<Value> range = ranges.get(low);
    return max != null
            && range.hasLowerBound()
            && isBefore(max, range.lowerEndpoint(), range.lowerBoundType())
        ? null
        : range;
  }

  private static boolean isBefore(Value end, Value start, BoundType boundType) {
    return end.compareTo(start) < (boundType == BoundType.CLOSED ? 0 : 1);
  }

  @Override
  public boolean mustMatch(BoundsSource rows) {
    ColumnBounds bounds = rows.findBounds(column.id());
    if (bounds == null || (bounds.hasNulls() && !matchesNull)) {
      return false;
    }
    if (bounds.onlyNulls()) {
      return matchesNull;
    }
    Value min = bounds.min();
    Value max = bounds.max();
    Range<Value> range = findOverlap(min, max);
    return range != null
        && (min == null ? !range.hasLowerBound() : range.contains(min))
        && (max == null ? !range.hasUpperBound() : range.contains(max));
  }

  @Override
  public void collectColumns(BoundsSource rows, Collection<ColumnRef> target) {
    if (!target.contains(column) && mayMatch(rows) && !mustMatch(rows)) {
      target.add(column);
    }
  }

  @Override
  public RowMatcher bindSegment(
      ScanContext context, Segment segment, Map<ColumnRef, DecodedColumn> loadedColumns) {
    if (segment.peekColumn(column.id()) == null) {
      if (mustMatch(segment)) {
        return RowMatcher.Constant.ALL;
      }
      if (!mayMatch(segment)) {
        return RowMatcher.Constant.NONE;
      }
    }
    DecodedColumn decoded =
        loadedColumns.computeIfAbsent(column, _ -> segment.loadOrderedColumn(context, column));
    CodeRanges codes =
        decoded instanceof DictionaryColumn dictionary ? dictionary.findCodes(ranges) : plainCodes;
    if (!matchesNull && !decoded.getCodes().mayMatch(codes)) {
      return RowMatcher.Constant.NONE;
    }
    return decoded.getCodes().isCoveredBy(codes)
        ? RowMatcher.Constant.ALL
        : new CodeMatcher(decoded.getCodes(), codes, matchesNull);
  }

  private record CodeMatcher(PackedCodes codes, CodeRanges ranges, boolean matchesNull)
      implements RowMatcher {
    @Override
    public boolean mayMatchGroup(int group) {
      return matchesNull || codes.mayMatchGroup(group, ranges);
    }

    @Override
    public long matchBlock(int block, long candidates) {
      return codes.matchBlock(block, candidates, ranges)
          | (matchesNull ? candidates & codes.getNullMask(block) : 0);
    }
  }
}
