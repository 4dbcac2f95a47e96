package dev.lockstep.scan.filter;

import dev.lockstep.format.filter.ColumnBounds;
import dev.lockstep.format.filter.Value;
import dev.lockstep.scan.ScanContext;
import dev.lockstep.scan.column.DecodedColumn;
import dev.lockstep.scan.column.KeyBitmap;
import dev.lockstep.scan.column.PackedCodes;
import dev.lockstep.scan.file.BoundsSource;
import dev.lockstep.scan.file.ColumnRef;
import dev.lockstep.scan.file.Segment;
import java.util.Collection;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Matches at least the rows whose value in a column of 64-bit integers is one of {@code keys}. */
public record KeyFilter(ColumnRef column, KeyBitmap keys) implements CompiledFilter {
  @Override
  public @Nullable CompiledFilter findLookup() {
    return null;
  }

  @Override
  public long estimateHeapBytes() {
    return keys.getByteCount();
  }

  @Override
  public boolean mayMatch(BoundsSource rows) {
    ColumnBounds bounds = rows.findBounds(column.id());
    if (bounds == null) {
      return true;
    }
    Value min = bounds.min();
    Value max = bounds.max();
    return !bounds.onlyNulls()
        && (min == null || max == null || keys.mayOverlap(min.toLong(), max.toLong()));
  }

  @Override
  public boolean mustMatch(BoundsSource rows) {
    return false;
  }

  @Override
  public void collectColumns(BoundsSource rows, Collection<ColumnRef> target) {
    if (!target.contains(column) && mayMatch(rows)) {
      target.add(column);
    }
  }

  @Override
  public RowMatcher bindSegment(
      ScanContext context, Segment segment, Map<ColumnRef, DecodedColumn> loadedColumns) {
    return mayMatch(segment)
        ? new KeyMatcher(
            loadedColumns
                .computeIfAbsent(column, _ -> segment.loadOrderedColumn(context, column))
                .getCodes(),
            keys)
        : RowMatcher.Constant.NONE;
  }

  private record KeyMatcher(PackedCodes codes, KeyBitmap keys) implements RowMatcher {
    @Override
    public boolean mayMatchGroup(int group) {
      return keys.mayOverlap(codes.getGroupMin(group), codes.getGroupMax(group));
    }

    @Override
    public long matchBlock(int block, long candidates) {
      long min = codes.getBlockMin(block);
      long max = codes.getBlockMax(block);
      if (!keys.mayOverlap(min, max)) {
        return 0;
      }
      return min == max
          ? candidates & ~codes.getNullMask(block)
          : codes.matchKeys(block, candidates, keys);
    }
  }
}
