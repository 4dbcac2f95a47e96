package dev.lockstep.parquet.read;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.util.AbstractList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Encoded lists in one array, as the dictionary of a {@link VectorDecoder.Result}. An object for
 * each would take several times the heap of a short list. Immutable once it is filled.
 */
public final class PackedLists extends AbstractList<Object> {
  /** Only so many lists are looked up, which finds the few that are the keys of all maps. */
  private static final int MAX_DISTINCT_COUNT = 1_024;

  private final Map<ByteString, Integer> indexesByList = new HashMap<>();
  private byte[] bytes = {};
  private int[] offsets = new int[2];
  private int size;
  private int maxLength;
  private int lastIndex;

  /** Keeps the compiler from removing the reads of {@link #prefetchLists}. */
  @SuppressWarnings("unused")
  private int prefetchResult;

  /** Returns the index of the list at {@code start} in {@code source}, which it adds if needed. */
  int addList(byte[] source, int start, int length) {
    if (size > 0
        && Arrays.equals(
            bytes, offsets[lastIndex], offsets[lastIndex + 1], source, start, start + length)) {
      return lastIndex;
    }
    Integer index =
        size < MAX_DISTINCT_COUNT
            ? indexesByList.putIfAbsent(ByteString.copyFrom(source, start, length), size)
            : null;
    lastIndex = index == null ? size : index;
    if (index == null) {
      if (size + 1 == offsets.length) {
        offsets = Arrays.copyOf(offsets, 2 * offsets.length);
      }
      if (length > bytes.length - offsets[size]) {
        bytes = Arrays.copyOf(bytes, Math.max(2 * bytes.length, offsets[size] + length));
      }
      System.arraycopy(source, start, bytes, offsets[size], length);
      offsets[size + 1] = offsets[size] + length;
      maxLength = Math.max(maxLength, length);
      size++;
    }
    return lastIndex;
  }

  /** Returns these lists without spare capacity, or if they are few, an object for each. */
  List<Object> finishLists() {
    indexesByList.clear();
    bytes = Arrays.copyOf(bytes, offsets[size]);
    offsets = Arrays.copyOf(offsets, size + 1);
    return size < MAX_DISTINCT_COUNT ? List.copyOf(this) : this;
  }

  public long getByteCount() {
    return offsets[size] + (long) Integer.BYTES * size;
  }

  public int getMaxLength() {
    return maxLength;
  }

  /**
   * Reads a byte of each list among the first {@code count} {@code indexes}, so that their cache
   * misses overlap. Those of {@link #get} do not, since it allocates.
   */
  public void prefetchLists(long[] indexes, int count) {
    int sum = 0;
    for (int i = 0; i < count; i++) {
      sum += bytes[Math.min(offsets[(int) Math.min(indexes[i], size)], bytes.length - 1)];
    }
    prefetchResult = sum;
  }

  /** Returns a copy, since a view that an operator keeps would retain all lists. */
  @Override
  public Object get(int index) {
    return UnsafeByteOperations.unsafeWrap(
        Arrays.copyOfRange(bytes, offsets[index], offsets[index + 1]));
  }

  @Override
  public int size() {
    return size;
  }
}
