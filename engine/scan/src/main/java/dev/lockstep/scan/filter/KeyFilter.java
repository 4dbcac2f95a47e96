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
  /** After a streak of blocks in which nearly all rows match, this many pass without a test. */
  private static final int UNTESTED_BLOCK_COUNT = 15;

  private static final int MIN_STREAK_LENGTH = 4;

  private static final int NEARLY_ALL_ROW_COUNT = 56;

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

  private static final class KeyMatcher implements RowMatcher {
    private final PackedCodes codes;
    private final KeyBitmap keys;
    private int streakLength;
    private int lastUnselectiveBlock = -UNTESTED_BLOCK_COUNT - 1;

    KeyMatcher(PackedCodes codes, KeyBitmap keys) {
      this.codes = codes;
      this.keys = keys;
    }

    @Override
    public boolean mayMatchGroup(int group) {
      return keys.mayOverlap(codes.getGroupMin(group), codes.getGroupMax(group));
    }

    @Override
    public long matchBlock(int block, long candidates) {
      if (!keys.mayOverlap(codes.getBlockMin(block), codes.getBlockMax(block))) {
        return 0;
      }
      if (codes.getBlockMin(block) == codes.getBlockMax(block)
          || Math.abs(block - lastUnselectiveBlock) <= UNTESTED_BLOCK_COUNT) {
        return candidates;
      }
      long matches = codes.matchKeys(block, candidates, keys);
      streakLength = Long.bitCount(matches) >= NEARLY_ALL_ROW_COUNT ? streakLength + 1 : 0;
      if (streakLength >= MIN_STREAK_LENGTH) {
        lastUnselectiveBlock = block;
      }
      return matches;
    }
  }
}
