package dev.lockstep.postgres.type;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.io.ByteStreams;
import com.google.common.primitives.Ints;
import com.google.common.primitives.Longs;
import com.google.common.primitives.Shorts;
import dev.lockstep.postgres.wire.Message;
import dev.lockstep.postgres.wire.SqlState;
import java.math.BigDecimal;
import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.time.DateTimeException;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.ZoneOffset;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** The binary format of results and parameters. Dates and timestamps count from 2000-01-01. */
public final class BinaryCodec {
  private static final LocalDateTime EPOCH = LocalDateTime.of(2000, 1, 1, 0, 0);
  private static final long EPOCH_DAY = EPOCH.toLocalDate().toEpochDay();
  private static final int NANOS_PER_MICRO = 1000;
  private static final int JSONB_VERSION = 1;

  private BinaryCodec() {}

  public static byte[] encode(PostgresType type, Object value) {
    if (!type.isArray()) {
      return encodeScalar(type.scalar(), value);
    }
    List<?> elements = (List<?>) value;
    var output = ByteStreams.newDataOutput();
    output.writeInt(elements.isEmpty() ? 0 : 1);
    output.writeInt(elements.stream().anyMatch(Objects::isNull) ? 1 : 0);
    output.writeInt(type.scalar().getOid());
    if (!elements.isEmpty()) {
      output.writeInt(elements.size());
      output.writeInt(1); // The lower bound.
    }
    for (Object element : elements) {
      byte[] bytes = element == null ? new byte[0] : encodeScalar(type.scalar(), element);
      output.writeInt(element == null ? -1 : bytes.length);
      output.write(bytes);
    }
    return output.toByteArray();
  }

  private static byte[] encodeScalar(ScalarType type, Object value) {
    return switch (type) {
      case BOOL -> new byte[] {(byte) ((Boolean) value ? 1 : 0)};
      case BYTEA -> (byte[]) value;
      case INT2 -> Shorts.toByteArray(((Number) value).shortValue());
      case INT4, OID -> Ints.toByteArray(((Number) value).intValue());
      case INT8 -> Longs.toByteArray(((Number) value).longValue());
      case FLOAT4 -> Ints.toByteArray(Float.floatToIntBits((Float) value));
      case FLOAT8 -> Longs.toByteArray(Double.doubleToLongBits((Double) value));
      case NUMERIC ->
          Numerics.encode(
              value instanceof BigDecimal number ? number : new BigDecimal(value.toString()));
      case NAME, TEXT, BPCHAR, VARCHAR, JSON ->
          TextEncoder.formatScalar(type, value, ZoneOffset.UTC).getBytes(UTF_8);
      case JSONB ->
          ((char) JSONB_VERSION + TextEncoder.formatScalar(type, value, ZoneOffset.UTC))
              .getBytes(UTF_8);
      case DATE -> Ints.toByteArray(toDays((LocalDate) value));
      case TIME -> Longs.toByteArray(((LocalTime) value).toNanoOfDay() / NANOS_PER_MICRO);
      case TIMESTAMP -> Longs.toByteArray(toMicros((LocalDateTime) value));
      case TIMESTAMPTZ -> Longs.toByteArray(toMicros(TextEncoder.toUtc((Instant) value)));
      case INTERVAL -> {
        Interval interval = IntervalParser.parseInterval((String) value);
        yield ByteBuffer.allocate(type.getLength())
            .putLong(interval.micros())
            .putInt(interval.days())
            .putInt(interval.months())
            .array();
      }
      case UUID -> {
        UUID uuid = (UUID) value;
        yield ByteBuffer.allocate(type.getLength())
            .putLong(uuid.getMostSignificantBits())
            .putLong(uuid.getLeastSignificantBits())
            .array();
      }
    };
  }

  /** The MAX and MIN that stand for the infinities saturate to PostgreSQL's encoding of those. */
  private static int toDays(LocalDate date) {
    return Ints.saturatedCast(date.toEpochDay() - EPOCH_DAY);
  }

  private static long toMicros(LocalDateTime timestamp) {
    if (timestamp.equals(LocalDateTime.MAX) || timestamp.equals(LocalDateTime.MIN)) {
      return timestamp.equals(LocalDateTime.MAX) ? Long.MAX_VALUE : Long.MIN_VALUE;
    }
    return ChronoUnit.MICROS.between(EPOCH, timestamp);
  }

  /** Returns the value of {@code bytes} as a parameter for the engine. */
  public static Object decode(PostgresType type, byte[] bytes) {
    try {
      ByteBuffer buffer = ByteBuffer.wrap(bytes);
      return type.isArray()
          ? decodeArray(type.scalar(), buffer)
          : decodeScalar(type.scalar(), buffer);
    } catch (BufferUnderflowException
        | IndexOutOfBoundsException
        | IllegalArgumentException
        | DateTimeException e) {
      throw SqlState.INVALID_BINARY_REPRESENTATION.createError(
          "invalid binary value of type %s: %s",
          type.getEngineName(), Objects.requireNonNullElse(e.getMessage(), "it is too short"));
    }
  }

  private static List<@Nullable Object> decodeArray(ScalarType type, ByteBuffer buffer) {
    int dimensionCount = buffer.getInt();
    buffer.getInt(); // Whether any element is NULL.
    if (buffer.getInt() != type.getOid() || (dimensionCount != 0 && dimensionCount != 1)) {
      throw new IllegalArgumentException("expected one dimension and element OID " + type.getOid());
    }
    List<@Nullable Object> elements = new ArrayList<>();
    if (dimensionCount == 1) {
      int elementCount = buffer.getInt();
      int lowerBound = buffer.getInt();
      if (lowerBound != 1 && elementCount > 0) {
        throw new IllegalArgumentException("the lower bound is %d, not 1".formatted(lowerBound));
      }
      while (elements.size() < elementCount) {
        int length = buffer.getInt();
        elements.add(
            length == -1 ? null : decodeScalar(type, buffer.slice(buffer.position(), length)));
        buffer.position(buffer.position() + Math.max(0, length));
      }
    }
    checkConsumed(buffer);
    return elements;
  }

  private static Object decodeScalar(ScalarType type, ByteBuffer buffer) {
    Object value =
        switch (type) {
          case BOOL -> buffer.get() != 0;
          case BYTEA -> readBytes(buffer);
          case INT2 -> buffer.getShort();
          case INT4 -> buffer.getInt();
          case OID -> Integer.toUnsignedLong(buffer.getInt());
          case INT8 -> buffer.getLong();
          case FLOAT4 -> buffer.getFloat();
          case FLOAT8 -> buffer.getDouble();
          case NUMERIC -> Numerics.decode(buffer);
          case NAME, TEXT, BPCHAR, VARCHAR -> readText(buffer);
          case JSON ->
              TextDecoder.decode(
                  new PostgresType(type, false, -1), readText(buffer), ZoneOffset.UTC);
          case JSONB -> readJsonb(buffer);
          case DATE -> decodeDate(buffer.getInt());
          case TIME -> LocalTime.ofNanoOfDay(TimeUnit.MICROSECONDS.toNanos(buffer.getLong()));
          case TIMESTAMP, TIMESTAMPTZ -> decodeTimestamp(type, buffer.getLong());
          case INTERVAL -> {
            long micros = buffer.getLong();
            int days = buffer.getInt();
            yield new Interval(buffer.getInt(), days, micros).toEngineText();
          }
          case UUID -> new UUID(buffer.getLong(), buffer.getLong());
        };
    checkConsumed(buffer);
    return value;
  }

  private static void checkConsumed(ByteBuffer buffer) {
    if (buffer.hasRemaining()) {
      throw new IllegalArgumentException("it is %d bytes too long".formatted(buffer.remaining()));
    }
  }

  private static Object decodeDate(int days) {
    if (days == Integer.MAX_VALUE || days == Integer.MIN_VALUE) {
      return days > 0 ? "infinity" : "-infinity";
    }
    return LocalDate.ofEpochDay(EPOCH_DAY + days);
  }

  private static Object decodeTimestamp(ScalarType type, long micros) {
    if (micros == Long.MAX_VALUE || micros == Long.MIN_VALUE) {
      return micros > 0 ? "infinity" : "-infinity";
    }
    LocalDateTime timestamp = EPOCH.plus(micros, ChronoUnit.MICROS);
    return type == ScalarType.TIMESTAMP ? timestamp : timestamp.toInstant(ZoneOffset.UTC);
  }

  private static String readJsonb(ByteBuffer buffer) {
    if (buffer.get() != JSONB_VERSION) {
      throw new IllegalArgumentException("the jsonb version is not " + JSONB_VERSION);
    }
    return readText(buffer);
  }

  private static String readText(ByteBuffer buffer) {
    byte[] bytes = readBytes(buffer);
    return Message.decodeText(bytes, 0, bytes.length);
  }

  private static byte[] readBytes(ByteBuffer buffer) {
    byte[] bytes = new byte[buffer.remaining()];
    buffer.get(bytes);
    return bytes;
  }
}
