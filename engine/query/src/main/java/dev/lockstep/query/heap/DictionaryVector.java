package dev.lockstep.query.heap;

import com.google.common.base.Suppliers;
import dev.lockstep.format.filter.Filter;
import dev.lockstep.format.filter.Value;
import dev.lockstep.format.schema.ColumnType;
import dev.lockstep.format.schema.TypeKind;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Values of any type, as indexes into a list of the distinct ones. That list is in the order of
 * first appearance, so the indexes of a sorted column are sorted too.
 */
final class DictionaryVector implements ColumnVector {
  private static final int BYTES_PER_ENTRY = 72;

  private final ColumnType type;

  /** The first entry stands for NULL. */
  private final @Nullable Object[] entries;

  /** The {@link Value} of each entry, which for text is its UTF-8 encoding. */
  private final Supplier<byte[][]> encodedEntries = Suppliers.memoize(this::encodeEntries);

  private final PackedLongs indexes;

  DictionaryVector(ColumnType type, @Nullable Object[] decoded) {
    this.type = type;
    // Floating-point values rarely repeat.
    boolean deduplicates = type.kind() != TypeKind.FLOAT && type.kind() != TypeKind.DOUBLE;
    List<@Nullable Object> distinctValues = new ArrayList<>();
    distinctValues.add(null);
    Map<Object, Integer> indexesByValue = new HashMap<>();
    long[] numbers = new long[decoded.length];
    for (int i = 0; i < decoded.length; i++) {
      Object value = decoded[i];
      if (i > 0 && Objects.equals(value, decoded[i - 1])) {
        numbers[i] = numbers[i - 1];
      } else if (value != null) {
        Integer index =
            deduplicates ? indexesByValue.putIfAbsent(value, distinctValues.size()) : null;
        numbers[i] = index == null ? distinctValues.size() : index;
        if (index == null) {
          distinctValues.add(widenValue(value));
        }
      }
    }
    this.entries = distinctValues.toArray();
    this.indexes = new PackedLongs(numbers);
  }

  private Object widenValue(Object value) {
    return switch (value) {
      case Float narrow when type.kind() == TypeKind.DOUBLE -> narrow.doubleValue();
      case BigDecimal decimal -> decimal.setScale(type.scale());
      default -> value;
    };
  }

  private byte[][] encodeEntries() {
    byte[][] encoded = new byte[entries.length][];
    for (int i = 1; i < entries.length; i++) {
      encoded[i] = Value.of(type, Objects.requireNonNull(entries[i])).bytes().toByteArray();
    }
    return encoded;
  }

  @Override
  public @Nullable Object getValue(int rowIndex) {
    return entries[(int) indexes.getValue(rowIndex)];
  }

  /** Returns the value of a VARCHAR or JSON column in UTF-8. The caller must not modify it. */
  byte @Nullable [] getUtf8(int rowIndex) {
    return encodedEntries.get()[(int) indexes.getValue(rowIndex)];
  }

  @Override
  public @Nullable Object getKey(int rowIndex) {
    Object value = getValue(rowIndex);
    return value == null || value instanceof String ? value : Value.of(type, value);
  }

  @Override
  public RowMatcher createMatcher(Filter.Range range) {
    byte[] lower = range.lower() == null ? null : range.lower().bytes().toByteArray();
    byte[] upper = range.upper() == null ? null : range.upper().bytes().toByteArray();
    byte[][] encoded = encodedEntries.get();
    BitSet matches = new BitSet(0);
    for (int i = 1; i < encoded.length; i++) {
      if (isOrdered(lower, encoded[i], range.lowerInclusive())
          && isOrdered(encoded[i], upper, range.upperInclusive())) {
        matches.set(i);
      }
    }
    int min = matches.nextSetBit(0);
    int max = matches.length() - 1;
    return matches.isEmpty()
        ? RowMatcher.NONE
        : new RowMatcher(
            rowIndex -> matches.get((int) indexes.getValue(rowIndex)),
            block -> indexes.mayOverlap(block, min, max));
  }

  /** A null end is unbounded. */
  private static boolean isOrdered(
      byte @Nullable [] first, byte @Nullable [] second, boolean mayBeEqual) {
    return first == null
        || second == null
        || Arrays.compareUnsigned(first, second) < (mayBeEqual ? 1 : 0);
  }

  @Override
  public long estimateBytes() {
    return indexes.estimateBytes()
        + Arrays.stream(entries)
            .mapToLong(
                entry -> BYTES_PER_ENTRY + (entry instanceof String text ? 2L * text.length() : 0))
            .sum();
  }
}
