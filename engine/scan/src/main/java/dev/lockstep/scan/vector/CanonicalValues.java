package dev.lockstep.scan.vector;

import com.google.protobuf.ByteString;
import dev.lockstep.format.schema.ColumnType;
import dev.lockstep.format.schema.Timestamps;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** Converts between the values of a {@link Vector} and the Java classes of the column types. */
public final class CanonicalValues {
  private CanonicalValues() {}

  public static @Nullable Object readValue(Vector vector, int index, ColumnType type) {
    Object value = vector.getValue(index);
    if (value == null) {
      return null;
    }
    return switch (type.kind()) {
      case BOOLEAN -> (Long) value != 0;
      case SMALLINT -> ((Long) value).shortValue();
      case INTEGER -> ((Long) value).intValue();
      case FLOAT -> ((Double) value).floatValue();
      case DECIMAL ->
          value instanceof BigInteger wide
              ? new BigDecimal(wide, type.scale())
              : BigDecimal.valueOf((Long) value, type.scale());
      case DATE -> LocalDate.ofEpochDay((Long) value);
      case TIMESTAMP -> Timestamps.toLocalDateTime((Long) value);
      case TIMESTAMPTZ -> Timestamps.toInstant((Long) value);
      case BLOB, LIST -> ((ByteString) value).toByteArray();
      case STRUCT, MAP -> throw type.kind().createNotStoredError();
      case BIGINT, DOUBLE, VARCHAR, JSON, UUID -> value;
    };
  }

  static @Nullable Object toVectorValue(@Nullable Object value) {
    return switch (value) {
      case Boolean bool -> bool ? 1L : 0L;
      case Float number -> number.doubleValue();
      case BigDecimal number -> number.unscaledValue();
      case LocalDate date -> date.toEpochDay();
      case LocalDateTime time -> Timestamps.toMicros(time);
      case Instant instant -> Timestamps.toMicros(instant);
      case byte[] bytes -> ByteString.copyFrom(bytes);
      case null, default -> value;
    };
  }
}
