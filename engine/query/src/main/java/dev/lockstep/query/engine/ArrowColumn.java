package dev.lockstep.query.engine;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.google.common.base.Utf8;
import com.google.protobuf.ByteString;
import dev.lockstep.common.ErrorCode;
import dev.lockstep.common.LockstepException;
import dev.lockstep.executor.expression.Interval;
import dev.lockstep.executor.expression.NestedValues;
import dev.lockstep.executor.expression.ValueType;
import dev.lockstep.format.schema.ColumnType;
import dev.lockstep.format.schema.TypeKind;
import dev.lockstep.scan.vector.Layout;
import dev.lockstep.scan.vector.Vector;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.UUID;
import org.apache.arrow.vector.ipc.message.ArrowFieldNode;
import org.apache.arrow.vector.types.TimeUnit;
import org.apache.arrow.vector.types.Types.MinorType;
import org.apache.arrow.vector.types.pojo.ArrowType;
import org.apache.arrow.vector.types.pojo.Field;
import org.apache.arrow.vector.types.pojo.FieldType;
import org.jspecify.annotations.Nullable;

/** Collects the values of one column in Arrow's layout. Not thread-safe. */
final class ArrowColumn {
  private static final int DECIMAL_BYTES = 16;
  private static final int INTERVAL_BYTES = 16;
  private static final long NANOS_PER_MICRO = 1000;
  private static final BigInteger DECIMAL_LIMIT =
      BigInteger.TEN.pow(ColumnType.MAX_DECIMAL_PRECISION);

  /** A longer string or blob is not copied, because one row may repeat it in many columns. */
  private static final int MAX_COPIED_LENGTH = 16 << 10;

  private final ValueType type;
  private final BitSet validRows = new BitSet();
  private final BitSet trueRows = new BitSet();

  /** The values of a fixed width, or the offsets into {@link #content}. */
  private ByteBuffer values = ByteBuffer.allocate(0);

  private ByteBuffer content = ByteBuffer.allocate(0);

  /** The values after {@link #content}, from the first long one on. */
  private final List<Object> uncopiedValues = new ArrayList<>();

  private int contentBytes;
  private int rowCount;

  private final @Nullable NestedValues nested;

  /** The fields of a struct, the elements of a list, or the keys and values of a map. */
  private final List<ArrowColumn> children;

  ArrowColumn(ValueType type) {
    this.type = type;
    this.nested = type.isNested() ? new NestedValues(type) : null;
    this.children =
        nested == null
            ? List.of()
            : nested.getChildren().stream().map(child -> new ArrowColumn(child.getType())).toList();
  }

  private boolean hasKind(TypeKind kind) {
    return type.nested() != null && type.nested().kind() == kind;
  }

  Field createField(String name, boolean isNullable) {
    List<Field> fields = new ArrayList<>();
    for (ArrowColumn child : children) {
      String childName =
          hasKind(TypeKind.LIST)
              ? "l"
              : requireNonNull(nested).listFields().get(fields.size()).name();
      fields.add(child.createField(childName, !hasKind(TypeKind.MAP) || !fields.isEmpty()));
    }
    return new Field(
        name,
        new FieldType(isNullable, getArrowType(), /* dictionary= */ null),
        hasKind(TypeKind.MAP)
            ? List.of(
                new Field("entries", FieldType.notNullable(ArrowType.Struct.INSTANCE), fields))
            : fields);
  }

  /** Adds the nodes and buffers of this column and its children, in the order of a record batch. */
  void collectBuffers(List<ArrowFieldNode> nodes, List<ArrowBytes> buffers) {
    if (rowCount == 0) {
      // Even a column without rows has its first offset.
      values = reserveBytes(values.clear(), Integer.BYTES).putInt(0);
    }
    nodes.add(new ArrowFieldNode(rowCount, rowCount - validRows.cardinality()));
    buffers.addAll(listBuffers());
    if (hasKind(TypeKind.MAP)) {
      nodes.add(new ArrowFieldNode(children.getFirst().rowCount, 0));
      buffers.add(new ArrowBytes(ByteBuffer.allocate(0)));
    }
    children.forEach(child -> child.collectBuffers(nodes, buffers));
  }

  private void appendNested(Vector vector, int count) {
    boolean isStruct = hasKind(TypeKind.STRUCT);
    List<Vector> parts =
        children.stream().map(child -> new Vector(child.type.getLayout())).toList();
    if (rowCount == 0 && !isStruct) {
      values.putInt(0);
    }
    for (int row = 0; row < count; row++) {
      Object value = vector.getValue(row);
      List<@Nullable Object> split =
          value != null
              ? requireNonNull(nested).splitValue(value)
              : Collections.nCopies(isStruct ? parts.size() : 0, null);
      for (int index = 0; index < split.size(); index++) {
        parts.get(index % parts.size()).appendValue(split.get(index));
      }
      if (!isStruct) {
        values.putInt(children.getFirst().rowCount + parts.getFirst().getSize());
      }
    }
    for (int index = 0; index < parts.size() && parts.getFirst().getSize() > 0; index++) {
      children.get(index).appendValues(parts.get(index), parts.get(index).getSize());
    }
  }

  private ArrowType getArrowType() {
    return switch (type.kind()) {
      case BOOLEAN -> MinorType.BIT.getType();
      case TINYINT -> MinorType.TINYINT.getType();
      case SMALLINT -> MinorType.SMALLINT.getType();
      case INTEGER -> MinorType.INT.getType();
      case BIGINT -> MinorType.BIGINT.getType();
      case HUGEINT ->
          new ArrowType.Decimal(ColumnType.MAX_DECIMAL_PRECISION, 0, DECIMAL_BYTES * Byte.SIZE);
      case DECIMAL ->
          new ArrowType.Decimal(type.precision(), type.scale(), DECIMAL_BYTES * Byte.SIZE);
      case FLOAT -> MinorType.FLOAT4.getType();
      case DOUBLE -> MinorType.FLOAT8.getType();
      case VARCHAR, JSON, UUID, BIGNUM -> MinorType.VARCHAR.getType();
      case BLOB -> MinorType.VARBINARY.getType();
      case DATE -> MinorType.DATEDAY.getType();
      case TIMESTAMP -> MinorType.TIMESTAMPMICRO.getType();
      case TIMESTAMPTZ -> new ArrowType.Timestamp(TimeUnit.MICROSECOND, "UTC");
      case INTERVAL -> MinorType.INTERVALMONTHDAYNANO.getType();
      case NESTED ->
          hasKind(TypeKind.MAP)
              ? new ArrowType.Map(/* keysSorted= */ false)
              : hasKind(TypeKind.LIST) ? ArrowType.List.INSTANCE : ArrowType.Struct.INSTANCE;
    };
  }

  long getByteCount() {
    long byteCount = (long) values.position() + contentBytes;
    for (ArrowColumn child : children) {
      byteCount += child.getByteCount();
    }
    return byteCount;
  }

  private List<ArrowBytes> listBuffers() {
    if (hasKind(TypeKind.STRUCT)) {
      return List.of(encodeBits(validRows));
    }
    ArrowBytes valueBytes = new ArrowBytes(values.duplicate().flip());
    return switch (type.kind()) {
      case BOOLEAN -> List.of(encodeBits(validRows), encodeBits(trueRows));
      case VARCHAR, JSON, UUID, BIGNUM, BLOB ->
          List.of(
              encodeBits(validRows),
              valueBytes,
              new ArrowBytes(content.duplicate().flip(), uncopiedValues, contentBytes));
      default -> List.of(encodeBits(validRows), valueBytes);
    };
  }

  private ArrowBytes encodeBits(BitSet bits) {
    return new ArrowBytes(
        ByteBuffer.wrap(Arrays.copyOf(bits.toByteArray(), Math.ceilDiv(rowCount, Byte.SIZE))));
  }

  void clearValues() {
    validRows.clear();
    trueRows.clear();
    values.clear();
    content.clear();
    uncopiedValues.clear();
    contentBytes = 0;
    rowCount = 0;
    children.forEach(ArrowColumn::clearValues);
  }

  void appendValues(Vector vector, int count) {
    values = reserveBytes(values, getValueBytes() * (count + 1));
    int start = values.position();
    switch (type.kind()) {
      case BOOLEAN -> appendBooleans(vector, count);
      case TINYINT, SMALLINT, INTEGER, DATE, BIGINT, TIMESTAMP, TIMESTAMPTZ ->
          appendIntegers(vector.getLongs(), count);
      case FLOAT, DOUBLE -> appendDoubles(vector.getDoubles(), count);
      case HUGEINT, DECIMAL -> appendDecimals(vector, count);
      case INTERVAL -> appendIntervals(vector, count);
      case NESTED -> {
        appendNested(vector, count);
        start = values.position();
      }
      case VARCHAR, JSON, UUID, BIGNUM, BLOB -> {
        appendStrings(vector, count);
        start = values.position();
      }
    }
    validRows.set(rowCount, rowCount + count);
    if (vector.mayHaveNulls()) {
      markNulls(vector.getNulls(), count, start);
    }
    rowCount += count;
  }

  /**
   * Also zeroes their values from {@code start} on. A vector holds anything at the index of a NULL,
   * such as the value of a row that a policy hides.
   */
  private void markNulls(boolean[] nulls, int count, int start) {
    int valueBytes = (values.position() - start) / count;
    for (int i = 0; i < count; i++) {
      if (nulls[i]) {
        validRows.clear(rowCount + i);
        Arrays.fill(values.array(), start + i * valueBytes, start + (i + 1) * valueBytes, (byte) 0);
      }
    }
  }

  private int getValueBytes() {
    return switch (type.kind()) {
      case BOOLEAN -> 0;
      case TINYINT -> Byte.BYTES;
      case SMALLINT -> Short.BYTES;
      case INTEGER, DATE, FLOAT, VARCHAR, JSON, UUID, BIGNUM, BLOB, NESTED -> Integer.BYTES;
      case BIGINT, TIMESTAMP, TIMESTAMPTZ, DOUBLE -> Long.BYTES;
      case HUGEINT, DECIMAL -> DECIMAL_BYTES;
      case INTERVAL -> INTERVAL_BYTES;
    };
  }

  private void appendBooleans(Vector vector, int count) {
    long[] flags = vector.getLongs();
    for (int i = 0; i < count; i++) {
      if (flags[i] != 0 && !vector.isNull(i)) {
        trueRows.set(rowCount + i);
      }
    }
  }

  private void appendIntegers(long[] numbers, int count) {
    int valueBytes = getValueBytes();
    if (valueBytes == Long.BYTES) {
      values.asLongBuffer().put(numbers, 0, count);
      values.position(values.position() + valueBytes * count);
      return;
    }
    for (int i = 0; i < count; i++) {
      switch (valueBytes) {
        case Integer.BYTES -> values.putInt((int) numbers[i]);
        case Short.BYTES -> values.putShort((short) numbers[i]);
        default -> values.put((byte) numbers[i]);
      }
    }
  }

  private void appendDoubles(double[] numbers, int count) {
    if (type.equals(ValueType.DOUBLE)) {
      values.asDoubleBuffer().put(numbers, 0, count);
      values.position(values.position() + Double.BYTES * count);
      return;
    }
    for (int i = 0; i < count; i++) {
      values.putFloat((float) numbers[i]);
    }
  }

  private void appendDecimals(Vector vector, int count) {
    if (vector.getLayout() == Layout.LONGS) {
      long[] numbers = vector.getLongs();
      for (int i = 0; i < count; i++) {
        values.putLong(numbers[i]).putLong(numbers[i] >> (Long.SIZE - 1));
      }
      return;
    }
    for (int i = 0; i < count; i++) {
      BigInteger number =
          ValueType.toBigInteger(Objects.requireNonNullElse(vector.getValue(i), 0L));
      if (number.abs().compareTo(DECIMAL_LIMIT) >= 0) {
        throw createRangeError(number);
      }
      values.putLong(number.longValue()).putLong(number.shiftRight(Long.SIZE).longValue());
    }
  }

  private void appendIntervals(Vector vector, int count) {
    for (int i = 0; i < count; i++) {
      Interval interval =
          vector.getValue(i) instanceof Interval value ? value : new Interval(0, 0, 0);
      long nanos = interval.micros() * NANOS_PER_MICRO;
      if (nanos / NANOS_PER_MICRO != interval.micros()) {
        throw createRangeError(interval);
      }
      values.putInt(interval.months()).putInt(interval.days()).putLong(nanos);
    }
  }

  private LockstepException createRangeError(Object value) {
    return new LockstepException(
        ErrorCode.INVALID_SQL,
        "Arrow cannot hold the %s %s; cast it to VARCHAR"
            .formatted(type, type.toResultValue(value)));
  }

  private void appendStrings(Vector vector, int count) {
    if (rowCount == 0) {
      values.putInt(0);
    }
    Object[] objects = vector.getObjects();
    for (int i = 0; i < count; i++) {
      if (!vector.isNull(i)) {
        appendContent(
            type.isText() || objects[i] instanceof ByteString
                ? objects[i]
                : String.valueOf(type.toResultValue(objects[i])));
      }
      values.putInt(contentBytes);
    }
  }

  /** {@code value} is a String or a ByteString. */
  private void appendContent(Object value) {
    int length = value instanceof ByteString blob ? blob.size() : ((String) value).length();
    if (length > MAX_COPIED_LENGTH) {
      uncopiedValues.add(value);
      contentBytes =
          Math.addExact(
              contentBytes, value instanceof String text ? Utf8.encodedLength(text) : length);
      return;
    }
    byte[] bytes =
        value instanceof ByteString blob ? blob.toByteArray() : ((String) value).getBytes(UTF_8);
    contentBytes += bytes.length;
    if (uncopiedValues.isEmpty()) {
      content = reserveBytes(content, bytes.length).put(bytes);
    } else {
      uncopiedValues.add(ByteString.copyFrom(bytes));
    }
  }

  private static ByteBuffer reserveBytes(ByteBuffer buffer, int byteCount) {
    if (buffer.remaining() >= byteCount) {
      return buffer;
    }
    int capacity = Math.addExact(buffer.position(), Math.max(byteCount, buffer.position()));
    return ByteBuffer.allocate(capacity).order(ByteOrder.LITTLE_ENDIAN).put(buffer.flip());
  }
}
