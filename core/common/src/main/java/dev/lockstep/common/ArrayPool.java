package dev.lockstep.common;

import java.lang.reflect.Array;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.IntFunction;
import java.util.stream.Stream;

/**
 * Reuses the large temporary arrays of encoders and decoders. A new array is zeroed and cold, and
 * one that outlives a collection is promoted. See journal/cpu-headroom.md. Thread-safe.
 *
 * <p>Releasing an array is optional, so failure paths need no code.
 */
public final class ArrayPool<T> {
  /** A shorter array is allocated sooner than it is found here. */
  private static final int MIN_LENGTH = 1 << 11;

  private static final int MAX_LENGTH = 1 << 26;

  /** A pooled length has this many bits after its highest, so at most a fifth is unused. */
  private static final int FRACTION_BITS = 2;

  private static final long MAX_IDLE_BYTES = Runtime.getRuntime().maxMemory() / 32;
  private static final AtomicLong IDLE_BYTES = new AtomicLong();

  public static final ArrayPool<byte[]> BYTES = new ArrayPool<>(byte[]::new, Byte.BYTES);
  public static final ArrayPool<int[]> INTS = new ArrayPool<>(int[]::new, Integer.BYTES);
  public static final ArrayPool<long[]> LONGS = new ArrayPool<>(long[]::new, Long.BYTES);

  private final IntFunction<T> constructor;
  private final long elementBytes;

  /** Stacks, because the last array is most likely in a CPU cache. */
  private final List<Deque<T>> arraysByClass =
      Stream.<Deque<T>>generate(ConcurrentLinkedDeque::new)
          .limit(getSizeClass(MAX_LENGTH) + 1L)
          .toList();

  private ArrayPool(IntFunction<T> constructor, long elementBytes) {
    this.constructor = constructor;
    this.elementBytes = elementBytes;
  }

  /** Returns an array of at least {@code minLength} elements, with arbitrary content. */
  public T takeArray(int minLength) {
    if (minLength < MIN_LENGTH || minLength > MAX_LENGTH) {
      return constructor.apply(minLength);
    }
    int length = roundUpLength(minLength);
    T array = arraysByClass.get(getSizeClass(length)).pollFirst();
    if (array == null) {
      return constructor.apply(length);
    }
    IDLE_BYTES.addAndGet(-elementBytes * length);
    return array;
  }

  /** Like {@link #takeArray}, but it copies {@code usedLength} of {@code array} and releases it. */
  public T growArray(T array, int usedLength, int minLength) {
    T larger = takeArray(minLength);
    System.arraycopy(array, 0, larger, 0, usedLength);
    releaseArray(array);
    return larger;
  }

  /** Nothing may read or write {@code array} afterwards. */
  public void releaseArray(T array) {
    int length = Array.getLength(array);
    long byteCount = elementBytes * length;
    if (length < MIN_LENGTH
        || length > MAX_LENGTH
        || length != roundUpLength(length)
        || byteCount > MAX_IDLE_BYTES / 4) {
      return;
    }
    // Sizes that are no longer taken would otherwise keep the budget.
    if (IDLE_BYTES.addAndGet(byteCount) > MAX_IDLE_BYTES) {
      discardIdleArrays();
    }
    arraysByClass.get(getSizeClass(length)).addFirst(array);
  }

  /** Also drops the copies of rows that they hold. */
  public static void discardIdleArrays() {
    List.of(BYTES, INTS, LONGS).forEach(ArrayPool::discardArrays);
  }

  private void discardArrays() {
    for (Deque<T> arrays : arraysByClass) {
      for (T array = arrays.pollFirst(); array != null; array = arrays.pollFirst()) {
        IDLE_BYTES.addAndGet(-elementBytes * Array.getLength(array));
      }
    }
  }

  private static int roundUpLength(int length) {
    int step = Integer.highestOneBit(length) >> FRACTION_BITS;
    return (length + step - 1) & -step;
  }

  /** {@code length} is a result of {@link #roundUpLength}. */
  private static int getSizeClass(int length) {
    int shift = Integer.numberOfTrailingZeros(Integer.highestOneBit(length)) - FRACTION_BITS;
    return (shift << FRACTION_BITS) + (length >> shift);
  }
}
