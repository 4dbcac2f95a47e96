package dev.lockstep.scan.column;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Utf8;
import com.google.common.collect.Range;
import com.google.protobuf.ByteString;
import dev.lockstep.format.filter.Value;
import dev.lockstep.parquet.read.PackedLists;
import dev.lockstep.scan.vector.Vector;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * A column whose codes are indexes into a dictionary, which is sorted only if a filter needs it.
 */
public final class DictionaryColumn extends DecodedColumn {
  private static final int ENTRY_OVERHEAD_BYTES = 56;
  private static final int FIXED_VALUE_BYTES = 16;
  private static final long HASH_MULTIPLIER = 0x9E3779B97F4A7C15L;
  private static final int MAX_SHARED_DICTIONARY_SIZE = 1024;
  private static final int MAX_SHARED_STRING_LENGTH = 64;

  /**
   * Lets the small dictionaries of all segments share their strings, which operators then compare
   * by identity. A race only loses a shared instance.
   */
  private static final @Nullable String[] SHARED_STRINGS = new String[1 << 14];

  private final List<Object> dictionary;
  private final Value @Nullable [] sortedKeys;
  private final long dictionaryBytes;
  private final int maxValueBytes;

  private DictionaryColumn(PackedCodes codes, Object[] dictionary, Value @Nullable [] sortedKeys) {
    super(codes);
    this.dictionary = Arrays.asList(dictionary);
    this.sortedKeys = sortedKeys;
    long totalBytes = 0;
    int maxBytes = Long.BYTES;
    for (Object value : dictionary) {
      int byteCount = measureValue(value);
      totalBytes += byteCount + ENTRY_OVERHEAD_BYTES;
      maxBytes = Math.max(maxBytes, byteCount);
    }
    this.dictionaryBytes = sortedKeys == null ? totalBytes : 2 * totalBytes;
    this.maxValueBytes = maxBytes;
  }

  private DictionaryColumn(PackedCodes codes, PackedLists lists) {
    super(codes);
    this.dictionary = lists;
    this.sortedKeys = null;
    this.dictionaryBytes = lists.getByteCount();
    this.maxValueBytes = Math.max(Long.BYTES, lists.getMaxLength());
  }

  /** Returns a {@link LongColumn} instead if all values are NULL or integers of 64 bits. */
  static DecodedColumn create(long[] indexes, BitSet nulls, List<Object> values) {
    if (values instanceof PackedLists lists) {
      return new DictionaryColumn(new PackedCodes(indexes, nulls), lists);
    }
    Object[] dictionary = values.toArray(Object[]::new);
    boolean hasOnlyLongs = true;
    for (int i = 0; i < dictionary.length; i++) {
      dictionary[i] =
          dictionary[i] instanceof String text && dictionary.length <= MAX_SHARED_DICTIONARY_SIZE
              ? shareString(text)
              : Vector.narrowInteger(dictionary[i]);
      hasOnlyLongs &= dictionary[i] instanceof Long;
    }
    if (!hasOnlyLongs && nulls.cardinality() < indexes.length) {
      return new DictionaryColumn(new PackedCodes(indexes, nulls), dictionary, null);
    }
    for (int row = 0; row < indexes.length; row++) {
      indexes[row] = nulls.get(row) ? 0 : (Long) dictionary[(int) indexes[row]];
    }
    return new LongColumn(new PackedCodes(indexes, nulls));
  }

  private static String shareString(String text) {
    if (text.length() > MAX_SHARED_STRING_LENGTH) {
      return text;
    }
    int index = text.hashCode() & (SHARED_STRINGS.length - 1);
    String shared = SHARED_STRINGS[index];
    if (shared != null && shared.equals(text)) {
      return shared;
    }
    SHARED_STRINGS[index] = text;
    return text;
  }

  private static int measureValue(Object value) {
    if (value instanceof String text) {
      // A string that is not ASCII may take two bytes per character.
      return Utf8.encodedLength(text) == text.length() ? text.length() : 2 * text.length();
    }
    return value instanceof ByteString bytes ? bytes.size() : FIXED_VALUE_BYTES;
  }

  public boolean isSorted() {
    return sortedKeys != null;
  }

  /** Returns the same values, with codes that are ordered as the values are. */
  public DictionaryColumn sortDictionary() {
    record IndexedKey(Value key, int index) {}
    IndexedKey[] entries = new IndexedKey[dictionary.size()];
    Arrays.setAll(entries, index -> new IndexedKey(encodeValue(dictionary.get(index)), index));
    Arrays.sort(entries, Comparator.comparing(IndexedKey::key));
    List<Value> keys = new ArrayList<>();
    List<Object> values = new ArrayList<>();
    int[] ranks = new int[dictionary.size()];
    for (IndexedKey entry : entries) {
      if (keys.isEmpty() || !keys.getLast().equals(entry.key())) {
        keys.add(entry.key());
        values.add(dictionary.get(entry.index()));
      }
      ranks[entry.index()] = keys.size() - 1;
    }
    long[] rankCodes = new long[codes.getRowCount()];
    Arrays.setAll(rankCodes, row -> codes.isNull(row) ? 0 : ranks[(int) codes.getCode(row)]);
    return new DictionaryColumn(
        new PackedCodes(rankCodes, codes.copyNulls()),
        values.toArray(Object[]::new),
        keys.toArray(Value[]::new));
  }

  /** Returns the codes of the values in {@code ranges}. The dictionary must be sorted. */
  public CodeRanges findCodes(List<Range<Value>> ranges) {
    return CodeRanges.ofDictionary(ranges, requireNonNull(sortedKeys));
  }

  @Override
  public long getByteCount() {
    return super.getByteCount() + dictionaryBytes;
  }

  @Override
  public int getMaxValueBytes() {
    return maxValueBytes;
  }

  @Override
  void copyValues(RowSelection rows, Vector target, int offset, long[] buffer) {
    codes.copyRows(rows, buffer, 0);
    if (dictionary instanceof PackedLists lists) {
      lists.prefetchLists(buffer, rows.count());
    }
    boolean isDecimal = dictionary.getFirst() instanceof Number;
    long nullCode = codes.getNullCode();
    Object[] values = target.getObjects();
    for (int i = 0, count = rows.count(); i < count; i++) {
      if (buffer[i] == nullCode) {
        continue;
      }
      if (isDecimal) {
        target.setValue(offset + i, dictionary.get((int) buffer[i]));
      } else {
        values[offset + i] = dictionary.get((int) buffer[i]);
      }
    }
  }

  Object getEntry(int code) {
    return dictionary.get(code);
  }

  @Override
  Object getKey(int row) {
    return dictionary.get((int) codes.getCode(row));
  }

  @Override
  long hashKey(int row) {
    Object key = getKey(row);
    return switch (key) {
      case Long integer -> integer;
      // Its own hash code is equal for all values whose halves differ in the same bits.
      case UUID uuid ->
          uuid.getMostSignificantBits() * HASH_MULTIPLIER + uuid.getLeastSignificantBits();
      default -> key.hashCode();
    };
  }
}
