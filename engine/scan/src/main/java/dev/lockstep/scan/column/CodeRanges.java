package dev.lockstep.scan.column;

import com.google.common.collect.BoundType;
import com.google.common.collect.Range;
import dev.lockstep.format.filter.Value;
import java.math.BigInteger;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.Function;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/** Disjoint closed ranges of codes, in ascending order. Immutable once it is returned. */
public final class CodeRanges {
  private static final int MAX_BITMAP_BITS_PER_RANGE = 1024;

  private final long[] lowers;
  private final long[] uppers;
  private int count;

  /**
   * If there are several ranges and they are close together: a bit for each code from the least.
   */
  private final long @Nullable [] bitmap;

  /**
   * The codes from {@code first} to {@code last} equal a value. If there is none, {@code first} is
   * the next greater code and {@code last} the next smaller one.
   *
   * @param overflow the sign of a value that lies beyond all codes; else zero
   */
  private record Position(long first, long last, int overflow) {}

  private CodeRanges(List<Range<Value>> ranges, Function<Value, Position> locator) {
    lowers = new long[ranges.size()];
    uppers = new long[ranges.size()];
    for (Range<Value> range : ranges) {
      addRange(range, locator);
    }
    bitmap = createBitmap();
  }

  private CodeRanges(long min, long max, LongPredicate matches) {
    lowers = new long[min > max ? 0 : (int) (max - min) / 2 + 1];
    uppers = new long[lowers.length];
    for (long code = min; code <= max; code++) {
      if (matches.test(code)) {
        if (count == 0 || uppers[count - 1] != code - 1) {
          lowers[count++] = code;
        }
        uppers[count - 1] = code;
      }
    }
    bitmap = createBitmap();
  }

  /**
   * Returns those of the few codes from {@code min} to {@code max} that {@code matches} accepts.
   */
  public static CodeRanges ofMatchingCodes(long min, long max, LongPredicate matches) {
    return new CodeRanges(min, max, matches);
  }

  private long @Nullable [] createBitmap() {
    long maxSpan = Math.min(1 << 24, (long) count * MAX_BITMAP_BITS_PER_RANGE);
    if (count < 2 || Long.compareUnsigned(uppers[count - 1] - lowers[0], maxSpan) > 0) {
      return null;
    }
    BitSet bits = new BitSet();
    for (int i = count - 1; i >= 0; i--) {
      bits.set((int) (lowers[i] - lowers[0]), (int) (uppers[i] - lowers[0]) + 1);
    }
    return bits.toLongArray();
  }

  /** Returns the ranges for a column whose codes are its values. */
  public static CodeRanges ofIntegers(List<Range<Value>> ranges) {
    return new CodeRanges(
        ranges,
        value -> {
          BigInteger wide = value.getLength() > Long.BYTES ? value.toUnscaled() : BigInteger.ZERO;
          long code = value.toLong();
          return new Position(code, code, wide.bitLength() < Long.SIZE ? 0 : wide.signum());
        });
  }

  /** Returns the ranges for a floating-point column. */
  public static CodeRanges ofDoubles(List<Range<Value>> ranges) {
    return new CodeRanges(
        ranges,
        value -> {
          double number = value.toDouble();
          return Double.isNaN(number)
              ? new Position(DoubleColumn.encode(Double.POSITIVE_INFINITY) + 1, Long.MAX_VALUE, 0)
              : new Position(
                  DoubleColumn.encode(number == 0 ? -0.0 : number), DoubleColumn.encode(number), 0);
        });
  }

  /** Returns the ranges for a column whose codes are indexes into {@code sortedKeys}. */
  static CodeRanges ofDictionary(List<Range<Value>> ranges, Value[] sortedKeys) {
    return new CodeRanges(
        ranges,
        value -> {
          int index = Arrays.binarySearch(sortedKeys, value);
          return index >= 0
              ? new Position(index, index, 0)
              : new Position(-index - 1L, -index - 2L, 0);
        });
  }

  public long getByteCount() {
    return Long.BYTES * (2L * lowers.length + (bitmap == null ? 0 : bitmap.length));
  }

  private void addRange(Range<Value> range, Function<Value, Position> locator) {
    long lower = Long.MIN_VALUE;
    long upper = Long.MAX_VALUE;
    Position start = range.hasLowerBound() ? locator.apply(range.lowerEndpoint()) : null;
    if (start != null && start.overflow >= 0) {
      boolean isOpen = range.lowerBoundType() == BoundType.OPEN;
      if (start.overflow > 0 || (isOpen && start.last == Long.MAX_VALUE)) {
        return;
      }
      lower = isOpen ? start.last + 1 : start.first;
    }
    Position end = range.hasUpperBound() ? locator.apply(range.upperEndpoint()) : null;
    if (end != null && end.overflow <= 0) {
      boolean isOpen = range.upperBoundType() == BoundType.OPEN;
      if (end.overflow < 0 || (isOpen && end.first == Long.MIN_VALUE)) {
        return;
      }
      upper = isOpen ? end.first - 1 : end.last;
    }
    if (lower <= upper) {
      lowers[count] = lower;
      uppers[count++] = upper;
    }
  }

  /** Returns the index of the first range with a code from {@code min} to {@code max}, or -1. */
  int findOverlap(long min, long max) {
    if (count == 1) {
      return (lowers[0] <= max && min <= uppers[0] && min <= max) ? 0 : -1;
    }
    int low = 0;
    int high = count;
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (uppers[middle] < min) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low < count && lowers[low] <= max && min <= max ? low : -1;
  }

  public boolean overlaps(long min, long max) {
    return findOverlap(min, max) >= 0;
  }

  /** Returns whether {@code min} to {@code max} is not empty, and within one range. */
  public boolean containsAll(long min, long max) {
    int index = findOverlap(min, max);
    return index >= 0 && lowers[index] <= min && max <= uppers[index];
  }

  /** Returns a bit for each of up to 64 {@code codes} from {@code start} on that is in a range. */
  public long matchCodes(long[] codes, int start, int length) {
    long matches = 0;
    if (count == 1) {
      long lower = lowers[0];
      long span = uppers[0] - lower;
      for (int i = 0; i < length; i++) {
        matches |= (Long.compareUnsigned(codes[start + i] - lower, span) <= 0 ? 1L : 0L) << i;
      }
      return matches;
    }
    for (int i = 0; i < length; i++) {
      matches |= (contains(codes[start + i]) ? 1L : 0L) << i;
    }
    return matches;
  }

  boolean contains(long code) {
    if (bitmap == null) {
      return findOverlap(code, code) >= 0;
    }
    return testBit(bitmap, code - lowers[0], getSpan()) != 0;
  }

  /** Returns 1 if {@code index} is from 0 to {@code maxIndex} and its bit is set, or else 0. */
  static long testBit(long[] words, long index, long maxIndex) {
    long inside = ~(index | (maxIndex - index)) >> 63;
    return words[(int) (index & inside) >>> 6] >>> index & inside & 1;
  }

  long @Nullable [] getBitmap() {
    return bitmap;
  }

  /** Returns the distance from the least code to the greatest. */
  long getSpan() {
    return uppers[count - 1] - lowers[0];
  }

  long getLower(int index) {
    return lowers[index];
  }

  long getUpper(int index) {
    return uppers[index];
  }
}
