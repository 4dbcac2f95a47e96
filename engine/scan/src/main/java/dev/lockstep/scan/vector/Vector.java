package dev.lockstep.scan.vector;

import static java.util.Objects.requireNonNull;

import java.math.BigInteger;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * A reusable buffer of one column's values. Its arrays may be longer than its size, and hold
 * anything at the index of a NULL. Not thread-safe.
 *
 * <p>An encoded vector has indexes into a dictionary, and fills its arrays only if a reader asks
 * for them.
 */
public final class Vector {
  private static final long[] NO_LONGS = {};
  private static final double[] NO_DOUBLES = {};
  private static final Object[] NO_OBJECTS = {};
  private static final boolean[] NO_NULLS = {};
  private static final int[] NO_CODES = {};

  private Layout layout;
  private int size;
  private long[] longs = NO_LONGS;
  private double[] doubles = NO_DOUBLES;
  private Object[] objects = NO_OBJECTS;
  private boolean[] nulls = NO_NULLS;
  private boolean mayHaveNulls;
  private @Nullable Vector dictionary;
  private int[] codes = NO_CODES;
  private int[] codeBuffer = NO_CODES;
  private boolean needsDecoding;

  public Vector(Layout layout) {
    this.layout = layout;
  }

  public Layout getLayout() {
    return layout;
  }

  public int getSize() {
    return size;
  }

  /** Throws {@link ArithmeticException} if a value exceeds 64 bits. */
  public long[] getLongs() {
    if (layout != Layout.LONGS) {
      throw new ArithmeticException("expected 64-bit values, but layout=" + layout);
    }
    decodeValues();
    return longs;
  }

  public double[] getDoubles() {
    decodeValues();
    return doubles;
  }

  public Object[] getObjects() {
    decodeValues();
    return objects;
  }

  /** Returns one flag per value, true for NULL, if {@link #mayHaveNulls}. */
  public boolean[] getNulls() {
    decodeValues();
    return nulls;
  }

  /**
   * Returns the dictionary if this vector is encoded. Its entries never change, but later batches
   * may add some. They may repeat, be NULL or be unused.
   */
  public @Nullable Vector getDictionary() {
    return dictionary;
  }

  /** Returns the index of each value in {@link #getDictionary}. */
  public int[] getCodes() {
    return codes;
  }

  /**
   * Replaces the content with entries of {@code newDictionary}, which is not encoded. It copies
   * nothing.
   */
  public void setCodes(Vector newDictionary, int[] newCodes, int newSize) {
    layout = newDictionary.layout;
    mayHaveNulls = newDictionary.mayHaveNulls;
    dictionary = newDictionary;
    codes = newCodes;
    size = newSize;
    needsDecoding = true;
  }

  /** Fills the arrays of an encoded vector. Several threads may then read it. */
  public void decodeValues() {
    if (needsDecoding) {
      copyDictionaryEntries();
    }
  }

  private void copyDictionaryEntries() {
    Vector entries = requireNonNull(dictionary);
    int count = size;
    reset(layout, 0);
    appendSelected(entries, codes, count);
    dictionary = entries;
  }

  /**
   * Replaces the content with the values of {@code source} at the first {@code count} of {@code
   * indexes}.
   */
  public void copySelected(Vector source, int[] indexes, int count) {
    if (source.dictionary == null) {
      reset(source.layout, 0);
      appendSelected(source, indexes, count);
    } else {
      setCodes(source.dictionary, selectCodes(source.codes, indexes, count), count);
    }
  }

  private int[] selectCodes(int[] sourceCodes, int[] indexes, int count) {
    if (codeBuffer.length < count) {
      codeBuffer = new int[Math.max(count, 2 * codeBuffer.length)];
    }
    int[] selected = codeBuffer;
    for (int i = 0; i < count; i++) {
      selected[i] = sourceCodes[indexes[i]];
    }
    return selected;
  }

  /** Returns false only if no value is NULL. */
  public boolean mayHaveNulls() {
    return mayHaveNulls;
  }

  public boolean isNull(int index) {
    return mayHaveNulls && getNulls()[index];
  }

  public void setNull(int index) {
    getWritableNulls()[index] = true;
  }

  /** Returns one flag per value, true for NULL, and makes {@link #mayHaveNulls} true. */
  public boolean[] getWritableNulls() {
    dropDictionary();
    if (!mayHaveNulls) {
      mayHaveNulls = true;
      clearNulls(0);
    }
    return nulls;
  }

  /** Makes each value NULL that is NULL in {@code source}, which has at least this size. */
  public void addNulls(Vector source) {
    if (source.mayHaveNulls) {
      boolean[] target = getWritableNulls();
      boolean[] added = source.getNulls();
      for (int i = 0; i < size; i++) {
        target[i] |= added[i];
      }
    }
  }

  /** Discards the content. The caller then writes {@code newSize} values; none is NULL yet. */
  public void reset(Layout newLayout, int newSize) {
    dictionary = null;
    needsDecoding = false;
    layout = newLayout;
    size = 0;
    mayHaveNulls = false;
    resize(newSize);
  }

  /** Keeps the first values. Added ones are undefined and not NULL. It may replace the arrays. */
  public void resize(int newSize) {
    dropDictionary();
    if (newSize > getCapacity()) {
      ensureCapacity(Math.max(newSize, 2 * size));
    }
    int oldSize = size;
    size = newSize;
    if (mayHaveNulls && newSize > oldSize) {
      clearNulls(oldSize);
    }
  }

  /** Makes room for {@code capacity} values. It may replace the arrays. */
  public void ensureCapacity(int capacity) {
    dropDictionary();
    if (capacity > getCapacity()) {
      switch (layout) {
        case LONGS -> longs = Arrays.copyOf(longs, capacity);
        case DOUBLES -> doubles = Arrays.copyOf(doubles, capacity);
        case OBJECTS -> {
          Object[] grown = new Object[capacity];
          System.arraycopy(objects, 0, grown, 0, size);
          objects = grown;
        }
      }
    }
  }

  private void dropDictionary() {
    if (dictionary != null) {
      decodeValues();
      dictionary = null;
    }
  }

  private int getCapacity() {
    return layout == Layout.LONGS
        ? longs.length
        : layout == Layout.DOUBLES ? doubles.length : objects.length;
  }

  private void clearNulls(int start) {
    if (nulls.length < size) {
      nulls = Arrays.copyOf(nulls, Math.max(size, 2 * start));
    }
    Arrays.fill(nulls, start, size, false);
  }

  /** Returns a {@code Long}, a {@code Double} or an object. An integer that fits is a Long. */
  public @Nullable Object getValue(int index) {
    if (dictionary != null) {
      return dictionary.getValue(codes[index]);
    }
    if (isNull(index)) {
      return null;
    }
    return switch (layout) {
      case LONGS -> Long.valueOf(longs[index]);
      case DOUBLES -> Double.valueOf(doubles[index]);
      case OBJECTS -> narrowInteger(objects[index]);
    };
  }

  /** Sets a value in the form of {@link #getValue}. One above 64 bits changes the layout. */
  public void setValue(int index, @Nullable Object value) {
    dropDictionary();
    if (value == null) {
      setNull(index);
      return;
    }
    if (layout == Layout.LONGS && narrowInteger(value) instanceof BigInteger) {
      widenIntegers();
    }
    if (mayHaveNulls) {
      nulls[index] = false;
    }
    switch (layout) {
      case LONGS -> longs[index] = ((Number) value).longValue();
      case DOUBLES -> doubles[index] = (Double) value;
      case OBJECTS ->
          objects[index] = value instanceof Long narrow ? BigInteger.valueOf(narrow) : value;
    }
  }

  public void appendValue(@Nullable Object value) {
    resize(size + 1);
    setValue(size - 1, value);
  }

  /** Appends {@code count} values of {@code source}, from index {@code start} on. */
  public void appendRange(Vector source, int start, int count) {
    int offset = size;
    resize(offset + count);
    if (layout != source.layout) {
      for (int i = 0; i < count; i++) {
        setValue(offset + i, source.getValue(start + i));
      }
      return;
    }
    source.decodeValues();
    System.arraycopy(source.getArray(), start, getArray(), offset, count);
    if (source.mayHaveNulls) {
      System.arraycopy(source.nulls, start, getWritableNulls(), offset, count);
    }
  }

  /** Appends the values of {@code source} at the first {@code count} of {@code indexes}. */
  public void appendSelected(Vector source, int[] indexes, int count) {
    dropDictionary();
    if (source.needsDecoding) {
      appendSelected(
          requireNonNull(source.dictionary), selectCodes(source.codes, indexes, count), count);
      return;
    }
    int offset = size;
    resize(offset + count);
    if (layout != source.layout) {
      for (int i = 0; i < count; i++) {
        setValue(offset + i, source.getValue(indexes[i]));
      }
      return;
    }
    switch (layout) {
      case LONGS -> {
        long[] values = source.longs;
        long[] target = longs;
        for (int i = 0; i < count; i++) {
          target[offset + i] = values[indexes[i]];
        }
      }
      case DOUBLES -> {
        double[] values = source.doubles;
        double[] target = doubles;
        for (int i = 0; i < count; i++) {
          target[offset + i] = values[indexes[i]];
        }
      }
      case OBJECTS -> {
        for (int i = 0; i < count; i++) {
          objects[offset + i] = source.objects[indexes[i]];
        }
      }
    }
    if (source.mayHaveNulls) {
      boolean[] target = getWritableNulls();
      for (int i = 0; i < count; i++) {
        target[offset + i] = source.nulls[indexes[i]];
      }
    }
  }

  /** Returns a {@code BigInteger} that fits in 64 bits as a Long, and any other value unchanged. */
  public static Object narrowInteger(Object value) {
    return value instanceof BigInteger integer && integer.bitLength() < Long.SIZE
        ? Long.valueOf(integer.longValue())
        : requireNonNull(value);
  }

  private void widenIntegers() {
    objects = new Object[longs.length];
    for (int i = 0; i < size; i++) {
      objects[i] = BigInteger.valueOf(longs[i]);
    }
    layout = Layout.OBJECTS;
  }

  private Object getArray() {
    return switch (layout) {
      case LONGS -> longs;
      case DOUBLES -> doubles;
      case OBJECTS -> objects;
    };
  }
}
