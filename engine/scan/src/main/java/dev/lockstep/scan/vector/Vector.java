package dev.lockstep.scan.vector;

import static java.util.Objects.requireNonNull;

import java.math.BigInteger;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * A reusable buffer of one column's values. Its arrays may be longer than its size, and hold
 * anything at the index of a NULL. Not thread-safe.
 */
public final class Vector {
  private static final long[] NO_LONGS = {};
  private static final double[] NO_DOUBLES = {};
  private static final Object[] NO_OBJECTS = {};
  private static final boolean[] NO_NULLS = {};

  private Layout layout;
  private int size;
  private long[] longs = NO_LONGS;
  private double[] doubles = NO_DOUBLES;
  private Object[] objects = NO_OBJECTS;
  private boolean[] nulls = NO_NULLS;
  private boolean mayHaveNulls;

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
    return longs;
  }

  public double[] getDoubles() {
    return doubles;
  }

  public Object[] getObjects() {
    return objects;
  }

  /** Returns false only if no value is NULL. */
  public boolean mayHaveNulls() {
    return mayHaveNulls;
  }

  public boolean isNull(int index) {
    return mayHaveNulls && nulls[index];
  }

  public void setNull(int index) {
    getWritableNulls()[index] = true;
  }

  /** Returns one flag per value, true for NULL, and makes {@link #mayHaveNulls} true. */
  public boolean[] getWritableNulls() {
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
      for (int i = 0; i < size; i++) {
        target[i] |= source.nulls[i];
      }
    }
  }

  /** Discards the content. The caller then writes {@code newSize} values; none is NULL yet. */
  public void reset(Layout newLayout, int newSize) {
    layout = newLayout;
    size = 0;
    mayHaveNulls = false;
    resize(newSize);
  }

  /** Keeps the first values. Added ones are undefined and not NULL. It may replace the arrays. */
  public void resize(int newSize) {
    if (newSize > getCapacity()) { ensureCapacity(Math.max(newSize, 2 * size)); }
    int oldSize = size;
    size = newSize;
    if (mayHaveNulls && newSize > oldSize) {
      clearNulls(oldSize);
    }
  }

  /** Makes room for {@code capacity} values. It may replace the arrays. */
public void ensureCapacity(int capacity) {
if (capacity > getCapacity()) {
switch (layout) {
case LONGS -> longs = Arrays.copyOf(longs, capacity);
case DOUBLES -> doubles = Arrays.copyOf(doubles, capacity);
case OBJECTS -> { Object[] grown = new Object[capacity]; System.arraycopy(objects, 0, grown, 0, size); objects = grown; }
} } }

private int getCapacity() {
return layout == Layout.LONGS ? longs.length : layout == Layout.DOUBLES ? doubles.length : objects.length;
}

private void clearNulls(int start) {
    if (nulls.length < size) {
      nulls = Arrays.copyOf(nulls, Math.max(size, 2 * start));
    }
    Arrays.fill(nulls, start, size, false);
  }

  /** Returns a {@code Long}, a {@code Double} or an object. An integer that fits is a Long. */
  public @Nullable Object getValue(int index) {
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
    System.arraycopy(source.getArray(), start, getArray(), offset, count);
    if (source.mayHaveNulls) {
      System.arraycopy(source.nulls, start, getWritableNulls(), offset, count);
    }
  }

  /** Appends the values of {@code source} at the first {@code count} of {@code indexes}. */
  public void appendSelected(Vector source, int[] indexes, int count) {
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
        for (int i = 0; i < count; i++) {
          longs[offset + i] = source.longs[indexes[i]];
        }
      }
      case DOUBLES -> {
        for (int i = 0; i < count; i++) {
          doubles[offset + i] = source.doubles[indexes[i]];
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
