package dev.lockstep.scan.column;

import com.google.protobuf.ByteString;
import dev.lockstep.format.filter.Value;
import dev.lockstep.parquet.read.VectorDecoder;
import dev.lockstep.scan.vector.Layout;
import dev.lockstep.scan.vector.Vector;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.UUID;

/** The values of one column of a segment. Widening the column's type does not change them. */
public abstract sealed class DecodedColumn permits LongColumn, DoubleColumn, DictionaryColumn {
  /** The headers of a column's objects and arrays, and its cache slot. */
  private static final int OVERHEAD_BYTES = 256;

  final PackedCodes codes;

  DecodedColumn(PackedCodes codes) {
    this.codes = codes;
  }

  /** Packs {@code decoded}, whose array it overwrites and may keep. */
  public static DecodedColumn of(VectorDecoder.Result decoded) {
    List<Object> dictionary = decoded.dictionary();
    if (dictionary != null) {
      return DictionaryColumn.create(decoded.values(), decoded.nulls(), dictionary);
    }
    // A file can store a column of only NULLs in any type.
    return (decoded.isFloatingPoint() && decoded.nulls().cardinality() < decoded.values().length)
        ? DoubleColumn.create(decoded.values(), decoded.nulls())
        : new LongColumn(new PackedCodes(decoded.values(), decoded.nulls()));
  }

  /** Packs the first {@code rowCount} values of {@code vector}, with codes in their order. */
  public static DecodedColumn ofVector(Vector vector, int rowCount) {
    long[] codes = new long[rowCount];
    BitSet nulls = new BitSet();
    List<Object> dictionary = vector.getLayout() == Layout.OBJECTS ? new ArrayList<>() : null;
    for (int row = 0; row < rowCount; row++) {
      Object value = vector.getValue(row);
      if (value == null) {
        nulls.set(row);
      } else if (dictionary != null) {
        codes[row] = dictionary.size();
        dictionary.add(value);
      } else {
        codes[row] =
            value instanceof Double number ? Double.doubleToRawLongBits(number) : (Long) value;
      }
    }
    DecodedColumn column =
        of(
            new VectorDecoder.Result(
                codes, nulls, dictionary, vector.getLayout() == Layout.DOUBLES));
    return column instanceof DictionaryColumn unsorted ? unsorted.sortDictionary() : column;
  }

  /** Returns a column of any type that has only NULLs. */
  public static DecodedColumn ofNulls(int rowCount) {
    BitSet nulls = new BitSet(rowCount);
    nulls.set(0, rowCount);
    return new LongColumn(new PackedCodes(new long[rowCount], nulls));
  }

  public static DecodedColumn ofConstant(long value, int rowCount) {
    long[] values = new long[rowCount];
    Arrays.fill(values, value);
    return new LongColumn(new PackedCodes(values, new BitSet()));
  }

  public final PackedCodes getCodes() {
    return codes;
  }

  public long getByteCount() {
    return OVERHEAD_BYTES + codes.getByteCount();
  }

  public int getMaxValueBytes() {
    return Long.BYTES;
  }

  /** Returns whether {@link #appendRows} uses its buffer. */
  public final boolean needsBuffer() {
    return !(this instanceof LongColumn);
  }

  /**
   * Appends the values of {@code rows} to {@code target}. {@code buffer} has room for their codes.
   */
  public final void appendRows(RowSelection rows, Vector target, long[] buffer) {
    int offset = target.getSize();
    target.resize(offset + rows.count());
    copyValues(rows, target, offset, buffer);
    if (codes.hasNulls()) {
      codes.copyNulls(rows, target.getWritableNulls(), offset);
    }
  }

  abstract void copyValues(RowSelection rows, Vector target, int offset, long[] buffer);

  /** Returns an object that is equal for values that are equal in SQL. The row is not NULL. */
  abstract Object getKey(int row);

  /** Returns the value of {@code row}, which is not NULL, in the encoding of filters. */
  public final Value encodeRow(int row) {
    return encodeValue(getKey(row));
  }

  /** Encodes a result of {@link Vector#getValue}. */
  public static Value encodeValue(Object value) {
    return switch (value) {
      case String text -> Value.ofString(text);
      case ByteString bytes -> new Value(bytes);
      case UUID uuid -> Value.ofUuid(uuid);
      case Long integer -> Value.ofLong(integer);
      case Double number -> Value.ofDouble(number);
      default -> Value.ofUnscaled((BigInteger) value);
    };
  }

  /** Returns a number that is equal for equal results of {@link #getKey}. */
  abstract long hashKey(int row);

  /** Returns whether {@code row} is greater than {@code otherRow}. Neither is NULL. */
  public final boolean isGreater(int row, DecodedColumn other, int otherRow) {
    return (this instanceof LongColumn && other instanceof LongColumn)
        ? codes.getCode(row) > other.codes.getCode(otherRow)
        : encodeRow(row).compareTo(other.encodeRow(otherRow)) > 0;
  }

  /** Returns whether two rows are equal or both NULL. */
  final boolean hasEqualKey(int row, DecodedColumn other, int otherRow) {
    boolean isNull = codes.isNull(row);
    boolean isOtherNull = other.codes.isNull(otherRow);
    if (isNull || isOtherNull) {
      return isNull && isOtherNull;
    }
    return (this instanceof LongColumn && other instanceof LongColumn)
        ? codes.getCode(row) == other.codes.getCode(otherRow)
        : getKey(row).equals(other.getKey(otherRow));
  }
}
