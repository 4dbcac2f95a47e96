package dev.lockstep.duckdb;

import static com.google.common.base.Preconditions.checkArgument;

import dev.lockstep.common.ErrorCode;
import dev.lockstep.common.LockstepException;
import dev.lockstep.format.schema.ColumnType;
import dev.lockstep.format.schema.Timestamps;
import dev.lockstep.sql.ResultColumn;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.temporal.ChronoField;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.IntUnaryOperator;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.arrow.memory.BufferAllocator;
import org.apache.arrow.memory.RootAllocator;
import org.apache.arrow.vector.BigIntVector;
import org.apache.arrow.vector.BitVector;
import org.apache.arrow.vector.DateDayVector;
import org.apache.arrow.vector.DecimalVector;
import org.apache.arrow.vector.FieldVector;
import org.apache.arrow.vector.Float4Vector;
import org.apache.arrow.vector.Float8Vector;
import org.apache.arrow.vector.IntVector;
import org.apache.arrow.vector.IntervalMonthDayNanoVector;
import org.apache.arrow.vector.SmallIntVector;
import org.apache.arrow.vector.TimeMicroVector;
import org.apache.arrow.vector.TimeStampVector;
import org.apache.arrow.vector.TinyIntVector;
import org.apache.arrow.vector.VarBinaryVector;
import org.apache.arrow.vector.VarCharVector;
import org.apache.arrow.vector.VectorSchemaRoot;
import org.apache.arrow.vector.ipc.ArrowStreamWriter;
import org.apache.arrow.vector.types.TimeUnit;
import org.apache.arrow.vector.types.Types.MinorType;
import org.apache.arrow.vector.types.pojo.ArrowType;
import org.apache.arrow.vector.types.pojo.Field;
import org.apache.arrow.vector.types.pojo.Schema;
import org.jspecify.annotations.Nullable;

/** Writes rows of Java values as the Arrow stream that DuckDB would write for them. */
public final class ArrowRowWriter {
  private static final long BATCH_BYTES = 4 << 20;
  private static final int DECIMAL_BITS = 128;

  /** DuckDB's text of an interval. */
  private static final Pattern INTERVAL =
      Pattern.compile(
          "(?:(-?\\d+) years? ?)?(?:(-?\\d+) months? ?)?(?:(-?\\d+) days? ?)?(?:(-?)(\\d+):(\\d+):([\\d.]+))?");

  private ArrowRowWriter() {}

  /**
   * Writes nothing before the first batch is complete, and no end marker after a failure.
   *
   * @param columns of column types, TINYINT, HUGEINT, TIME or INTERVAL
   * @param rows returns null after the last row
   */
  public static void writeRows(
      List<ResultColumn> columns,
      Supplier<@Nullable List<@Nullable Object>> rows,
      OutputStream output)
      throws IOException {
    Schema schema =
        new Schema(
            columns.stream()
                .map(column -> Field.nullable(column.name(), getArrowType(column)))
                .toList());
    ByteArrayOutputStream buffer = new ByteArrayOutputStream();
    try (BufferAllocator allocator = new RootAllocator();
        VectorSchemaRoot root = VectorSchemaRoot.create(schema, allocator);
        ArrowStreamWriter writer = new ArrowStreamWriter(root, null, buffer)) {
      for (List<@Nullable Object> row = rows.get(); row != null; ) {
        List<List<@Nullable Object>> batch = new ArrayList<>();
        for (long byteCount = 0; row != null && byteCount < BATCH_BYTES; row = rows.get()) {
          batch.add(row);
          byteCount += RowBatch.estimateBytes(row);
        }
        fillVectors(root, batch);
        writer.writeBatch();
        if (row != null) {
          flushBuffer(buffer, output);
        }
      }
    }
    flushBuffer(buffer, output);
  }

  private static void flushBuffer(ByteArrayOutputStream buffer, OutputStream output)
      throws IOException {
    buffer.writeTo(output);
    buffer.reset();
  }

  private static ArrowType getArrowType(ResultColumn column) {
    return switch (column.type()) {
      case "BOOLEAN" -> MinorType.BIT.getType();
      case "TINYINT" -> MinorType.TINYINT.getType();
      case "SMALLINT" -> MinorType.SMALLINT.getType();
      case "INTEGER" -> MinorType.INT.getType();
      case "BIGINT" -> MinorType.BIGINT.getType();
      case "HUGEINT" -> new ArrowType.Decimal(ColumnType.MAX_DECIMAL_PRECISION, 0, DECIMAL_BITS);
      case "FLOAT" -> MinorType.FLOAT4.getType();
      case "DOUBLE" -> MinorType.FLOAT8.getType();
      case "VARCHAR", "JSON", "UUID" -> MinorType.VARCHAR.getType();
      case "BLOB" -> MinorType.VARBINARY.getType();
      case "DATE" -> MinorType.DATEDAY.getType();
      case "TIME" -> MinorType.TIMEMICRO.getType();
      case "TIMESTAMP" -> MinorType.TIMESTAMPMICRO.getType();
      case "TIMESTAMPTZ" -> new ArrowType.Timestamp(TimeUnit.MICROSECOND, "UTC");
      case "INTERVAL" -> MinorType.INTERVALMONTHDAYNANO.getType();
      default -> {
        ColumnType decimal =
            column
                .findColumnType()
                .orElseThrow(
                    () ->
                        new IllegalArgumentException(
                            "cannot write type=" + column.type() + " as Arrow"));
        yield new ArrowType.Decimal(decimal.precision(), decimal.scale(), DECIMAL_BITS);
      }
    };
  }

  private static void fillVectors(VectorSchemaRoot root, List<List<@Nullable Object>> rows) {
    for (int columnIndex = 0; columnIndex < root.getFieldVectors().size(); columnIndex++) {
      FieldVector vector = root.getVector(columnIndex);
      vector.setInitialCapacity(rows.size());
      vector.allocateNew();
      for (int rowIndex = 0; rowIndex < rows.size(); rowIndex++) {
        Object value = rows.get(rowIndex).get(columnIndex);
        if (value != null) {
          setValue(vector, rowIndex, value);
        }
      }
    }
    root.setRowCount(rows.size());
  }

  private static void setValue(FieldVector target, int index, Object value) {
    switch (target) {
      case BigIntVector vector -> vector.set(index, ((Number) value).longValue());
      case Float8Vector vector -> vector.set(index, (Double) value);
      case VarCharVector vector ->
          vector.setSafe(index, value.toString().getBytes(StandardCharsets.UTF_8));
      case TimeStampVector vector -> vector.set(index, toMicros(value));
      case IntVector vector -> vector.set(index, ((Number) value).intValue());
      case SmallIntVector vector -> vector.set(index, ((Number) value).intValue());
      case TinyIntVector vector -> vector.set(index, ((Number) value).intValue());
      case BitVector vector -> vector.set(index, (Boolean) value ? 1 : 0);
      case Float4Vector vector -> vector.set(index, (Float) value);
      case DecimalVector vector ->
          vector.setBigEndian(
              index,
              (value instanceof BigDecimal decimal ? decimal.unscaledValue() : (BigInteger) value)
                  .toByteArray());
      case DateDayVector vector ->
          vector.set(
              index,
              Math.clamp(((LocalDate) value).toEpochDay(), -Integer.MAX_VALUE, Integer.MAX_VALUE));
      case TimeMicroVector vector ->
          vector.set(index, ((LocalTime) value).getLong(ChronoField.MICRO_OF_DAY));
      case VarBinaryVector vector -> vector.setSafe(index, (byte[]) value);
      default -> setInterval((IntervalMonthDayNanoVector) target, index, value.toString());
    }
  }

  private static long toMicros(Object timestamp) {
    if (timestamp.equals(Instant.MAX) || timestamp.equals(LocalDateTime.MAX)) {
      return Long.MAX_VALUE;
    }
    if (timestamp.equals(Instant.MIN) || timestamp.equals(LocalDateTime.MIN)) {
      return -Long.MAX_VALUE;
    }
    return timestamp instanceof Instant instant
        ? Timestamps.toMicros(instant)
        : Timestamps.toMicros((LocalDateTime) timestamp);
  }

  private static void setInterval(IntervalMonthDayNanoVector vector, int index, String text) {
    Matcher parts = INTERVAL.matcher(text);
    checkArgument(parts.matches(), "text=%s is not an interval", text);
    IntUnaryOperator count =
        group -> Integer.parseInt(Objects.requireNonNullElse(parts.group(group), "0"));
    Duration time =
        parts.group(4) == null
            ? Duration.ZERO
            : Duration.parse(
                "%sPT%sH%sM%sS"
                    .formatted(parts.group(4), parts.group(5), parts.group(6), parts.group(7)));
    try {
      vector.set(
          index,
          12 * count.applyAsInt(1) + count.applyAsInt(2),
          count.applyAsInt(3),
          time.toNanos());
    } catch (ArithmeticException e) {
      throw new LockstepException(
          ErrorCode.INVALID_SQL,
          "the interval %s has too many hours for Arrow's nanoseconds; cast it to VARCHAR"
              .formatted(text),
          e);
    }
  }
}
