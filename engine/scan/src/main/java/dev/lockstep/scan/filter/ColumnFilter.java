package dev.lockstep.scan.filter;

import com.google.common.collect.BoundType;
import com.google.common.collect.ImmutableRangeSet;
import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.common.collect.Range;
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
import java.util.Collection;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The values that one column may have. */
final class ColumnFilter implements CompiledFilter {
  private final ColumnRef column;
  private final ColumnType type;
  private final ImmutableRangeSet<Value> values;
  private final List<Range<Value>> ranges;
  private final boolean matchesNull;

  /** The codes of {@code values} in a column that has no dictionary. */
  private final CodeRanges plainCodes;

  ColumnFilter(
      int columnId, ColumnType type, ImmutableRangeSet<Value> values, boolean matchesNull) {
    this.column = new ColumnRef(columnId, type.scale());
    this.type = type;
    this.values = values;
    this.ranges = values.asRanges().asList();
    this.matchesNull = matchesNull;
    this.plainCodes =
        switch (Layout.of(type.kind())) {
          case LONGS -> CodeRanges.ofIntegers(ranges);
          case DOUBLES -> CodeRanges.ofDoubles(ranges);
          case OBJECTS -> CodeRanges.ofIntegers(List.of()); // Such a column has only NULLs.
        };
  }

  static ColumnFilter ofRange(Filter.Range range, ColumnType type) {
    Value lower = range.lower();
    Value upper = range.upper();
    Range<Value> above =
        lower == null ? Range.all() : Range.downTo(lower, toBoundType(range.lowerInclusive()));
    Range<Value> below =
        upper == null ? Range.all() : Range.upTo(upper, toBoundType(range.upperInclusive()));
    return new ColumnFilter(
        range.columnId(),
        type,
        above.isConnected(below)
            ? ImmutableRangeSet.of(above.intersection(below))
            : ImmutableRangeSet.of(),
        false);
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
    long nullCount = filters.stream().filter(filter -> filter.matchesNull).count();
    ImmutableRangeSet<Value> merged =
        isConjunction
            ? filters.stream()
                .map(filter -> filter.values)
                .reduce(ImmutableRangeSet::intersection)
                .orElseThrow()
            : ImmutableRangeSet.unionOf(
                Iterables.concat(Lists.transform(filters, filter -> filter.ranges)));
    return new ColumnFilter(
        first.column.id(),
        first.type,
        merged,
        isConjunction ? nullCount == filters.size() : nullCount > 0);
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
  public RowMatcher bindSegment(ScanContext context, Segment segment) {
    if (segment.peekColumn(column.id()) == null) {
      if (mustMatch(segment)) {
        return RowMatcher.Constant.ALL;
      }
      if (!mayMatch(segment)) {
        return RowMatcher.Constant.NONE;
      }
    }
    DecodedColumn decoded = segment.loadOrderedColumn(context, column);
    CodeRanges codes =
        decoded instanceof DictionaryColumn dictionary ? dictionary.findCodes(ranges) : plainCodes;
    return decoded.getCodes().isCoveredBy(codes)
        ? RowMatcher.Constant.ALL
        : new CodeMatcher(
            decoded.getCodes(),
            codes,
            matchesNull,
            new long[Math.min(PackedCodes.BLOCK_ROWS, segment.getRowCount())]);
  }

  @SuppressWarnings("ArrayRecordComponent")
  private record CodeMatcher(
      PackedCodes codes, CodeRanges ranges, boolean matchesNull, long[] buffer)
      implements RowMatcher {
    @Override
    public boolean mayMatchGroup(int group) {
      return matchesNull || codes.mayMatchGroup(group, ranges);
    }

    @Override
    public long matchBlock(int block, long candidates) {
      return codes.matchBlock(block, candidates, ranges, buffer)
          | (matchesNull ? candidates & codes.getNullMask(block) : 0);
    }
  }
}
