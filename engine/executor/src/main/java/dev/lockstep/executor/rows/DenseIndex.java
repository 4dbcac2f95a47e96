package dev.lockstep.executor.rows;

import static java.util.Objects.requireNonNull;

import dev.lockstep.scan.vector.Batch;
import dev.lockstep.scan.vector.Layout;
import dev.lockstep.scan.vector.Vector;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * A cache of key ids that needs no hashing: an array with one element for each combination of
 * dictionary codes and integers of a small range. It adapts its ranges to the batches, and then
 * starts empty. Not thread-safe.
 */
final class DenseIndex {
  private static final int MAX_BIT_COUNT = 19;

  /** Clearing this many elements takes less time than hashing one row. */
  private static final int ELEMENTS_PER_ROW = 16;

  private static final int MAX_SKIPPED_BATCH_COUNT = 64;

  // An element is one of these two, or else an id plus ID_OFFSET.
  private static final int UNKNOWN = 0;
  private static final int PENDING = 1;
  private static final int ID_OFFSET = 2 - KeyTable.ABSENT;

  /**
   * How a column contributes to an index into {@link #elements}.
   *
   * @param leader the first column that has the same array of codes, and makes this one redundant,
   *     or else its own index
   * @param hasNullBit whether a further bit follows the {@code bitCount} bits of a value
   */
  private record Dimension(
      @Nullable Vector dictionary,
      int leader,
      long min,
      long max,
      int bitCount,
      boolean hasNullBit) {
    int countAllBits() {
      return bitCount + (hasNullBit ? 1 : 0);
    }
  }

  private final Function<Batch, int[]> resolver;
  private final List<Vector> missingKeys = new ArrayList<>();
  private List<Dimension> dimensions = List.of();
  private int[] elements = {};
  private int[] offsetBuffer = {};
  private int[] missingRows = new int[16];
  private int[] ids = {};
  private long affordableLength;

  /** Hits minus misses since the ranges changed. */
  private long hitSurplus;

  private int backoffBatchCount;
  private int skippedBatchCount;

  /** {@code resolver} returns the ids of keys that are not cached. */
  DenseIndex(Function<Batch, int[]> resolver) {
    this.resolver = resolver;
  }

  /** Returns the id of each row, or null if the keys do not fit. */
  int @Nullable [] findIds(Batch batch) {
    affordableLength += (long) ELEMENTS_PER_ROW * batch.rowCount();
    if (skippedBatchCount < backoffBatchCount) {
      skippedBatchCount++;
      return null;
    }
    int[] offsets = dimensions.isEmpty() ? null : computeOffsets(batch);
    if (offsets == null) {
      boolean fits =
          hitSurplus >= 0
              && (fitDimensions(batch, /* keepsRanges= */ true)
                  || fitDimensions(batch, /* keepsRanges= */ false));
      hitSurplus = 0;
      if (!fits) {
        backoffBatchCount = Math.min(MAX_SKIPPED_BATCH_COUNT, 2 * backoffBatchCount + 1);
        skippedBatchCount = 1;
        return null;
      }
      offsets = requireNonNull(computeOffsets(batch));
    }
    ids = Capacity.ensureLength(ids, batch.rowCount());
    for (int row = copyKnownIds(offsets, 0, batch.rowCount());
        row < batch.rowCount();
        row = copyKnownIds(offsets, row, batch.rowCount())) {
      resolveKeys(batch, offsets, row);
    }
    return ids;
  }

  /** Returns the first row whose id is unknown, or else {@code end}. */
  private int copyKnownIds(int[] offsets, int start, int end) {
    int[] cached = elements;
    int[] target = ids;
    for (int row = start; row < end; row++) {
      int element = cached[offsets[row]];
      if (element == UNKNOWN) {
        return row;
      }
      target[row] = element - ID_OFFSET;
    }
    return end;
  }

  private void resolveKeys(Batch batch, int[] offsets, int start) {
    int[] cached = elements;
    int count = 0;
    for (int row = start, end = batch.rowCount(); row < end; row++) {
      if (cached[offsets[row]] == UNKNOWN) {
        cached[offsets[row]] = PENDING;
        missingRows = Capacity.ensureLength(missingRows, count + 1);
        missingRows[count++] = row;
      }
    }
    int[] resolved =
        resolver.apply(Batches.copyRows(batch.vectors(), missingRows, count, missingKeys));
    for (int i = 0; i < count; i++) {
      cached[offsets[missingRows[i]]] = resolved[i] + ID_OFFSET;
    }
    hitSurplus -= 2L * count;
  }

  /** Returns the index of each row's element, or null if a row lies outside the ranges. */
  private int @Nullable [] computeOffsets(Batch batch) {
    int rowCount = batch.rowCount();
    int[] offsets = null;
    int shift = 0;
    for (int column = 0; column < dimensions.size(); column++) {
      Dimension dimension = dimensions.get(column);
      Vector vector = batch.getVector(column);
      if (!Objects.equals(vector.getDictionary(), dimension.dictionary)
          || findLeader(batch, column) != dimension.leader) {
        return null;
      }
      if (dimension.dictionary == null) {
        if (vector.getLayout() != Layout.LONGS
            || (vector.mayHaveNulls() && !dimension.hasNullBit)
            || !addIntegers(offsets, vector, dimension, shift, rowCount)) {
          return null;
        }
        offsets = offsetBuffer;
      } else if (dimension.leader == column) {
        if (dimension.dictionary.getSize() > 1 << dimension.bitCount) {
          return null;
        }
        offsets =
            offsets == null
                ? vector.getCodes()
                : addCodes(offsets, vector.getCodes(), shift, rowCount);
      }
      shift += dimension.countAllBits();
    }
    hitSurplus += rowCount;
    return offsets;
  }

  private int[] addCodes(int[] offsets, int[] codes, int shift, int rowCount) {
    offsetBuffer = Capacity.ensureLength(offsetBuffer, rowCount);
    int[] target = offsetBuffer;
    for (int row = 0; row < rowCount; row++) {
      target[row] = offsets[row] | codes[row] << shift;
    }
    return target;
  }

  /** Returns whether all values lie in the range of {@code dimension}. */
  private boolean addIntegers(
      int @Nullable [] offsets, Vector vector, Dimension dimension, int shift, int rowCount) {
    offsetBuffer = Capacity.ensureLength(offsetBuffer, rowCount);
    int[] target = offsetBuffer;
    int[] previous = offsets == null ? target : offsets;
    int previousMask = offsets == null ? 0 : -1;
    long[] values = vector.getLongs();
    long min = dimension.min;
    int bitCount = dimension.bitCount;
    long usedBits = 0;
    if (vector.mayHaveNulls()) {
      boolean[] nulls = vector.getNulls();
      for (int row = 0; row < rowCount; row++) {
        int nullBit = nulls[row] ? 1 : 0;
        long code = (values[row] - min) & (nullBit - 1L);
        usedBits |= code;
        target[row] = (previous[row] & previousMask) | ((int) code | nullBit << bitCount) << shift;
      }
    } else {
      for (int row = 0; row < rowCount; row++) {
        long code = values[row] - min;
        usedBits |= code;
        target[row] = (previous[row] & previousMask) | (int) code << shift;
      }
    }
    return usedBits >>> bitCount == 0;
  }

  /** The columns of a join's build side all have the indexes of its rows as their codes. */
  @SuppressWarnings("ReferenceEquality")
  private static int findLeader(Batch batch, int column) {
    Vector vector = batch.getVector(column);
    for (int other = 0; other < column && vector.getDictionary() != null; other++) {
      if (batch.getVector(other).getDictionary() != null
          && batch.getVector(other).getCodes() == vector.getCodes()) {
        return other;
      }
    }
    return column;
  }

  /** Empties the cache and makes its ranges cover {@code batch}, unless they would be too large. */
  private boolean fitDimensions(Batch batch, boolean keepsRanges) {
    List<Dimension> fitted = new ArrayList<>();
    int bitCount = 0;
    for (Vector vector : batch.vectors()) {
      int column = fitted.size();
      Vector dictionary = vector.getDictionary();
      if (dictionary != null) {
        int leader = findLeader(batch, column);
        fitted.add(
            new Dimension(
                dictionary,
                leader,
                Long.MAX_VALUE,
                Long.MIN_VALUE,
                leader == column ? countBits(dictionary.getSize()) : 0,
                false));
      } else if (vector.getLayout() == Layout.LONGS) {
        fitted.add(fitIntegers(batch, column, keepsRanges && !dimensions.isEmpty()));
      } else {
        return false;
      }
      bitCount += fitted.getLast().countAllBits();
    }
    if (bitCount > MAX_BIT_COUNT || 1 << bitCount > affordableLength) {
      return false;
    }
    int length = 1 << bitCount;
    affordableLength -= length;
    dimensions = fitted;
    if (elements.length < length) {
      elements = new int[length];
    } else {
      Arrays.fill(elements, 0, length, UNKNOWN);
    }
    return true;
  }

  private Dimension fitIntegers(Batch batch, int column, boolean keepsRange) {
    long min = keepsRange ? dimensions.get(column).min : Long.MAX_VALUE;
    long max = keepsRange ? dimensions.get(column).max : Long.MIN_VALUE;
    Vector vector = batch.getVector(column);
    long[] values = vector.getLongs();
    for (int row = 0; row < batch.rowCount(); row++) {
      if ((values[row] < min || values[row] > max) && !vector.isNull(row)) {
        min = Math.min(min, values[row]);
        max = Math.max(max, values[row]);
      }
    }
    return new Dimension(
        null, column, min, max, min > max ? 0 : countBits(max - min), vector.mayHaveNulls());
  }

  private static int countBits(long unsignedValue) {
    return Long.SIZE - Long.numberOfLeadingZeros(unsignedValue);
  }
}
