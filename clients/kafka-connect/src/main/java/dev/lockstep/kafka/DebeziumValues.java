package dev.lockstep.kafka;

import java.math.BigDecimal;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalTime;
import java.time.format.DateTimeFormatter;
import java.time.temporal.ChronoUnit;
import java.util.Map;
import org.apache.kafka.connect.data.Schema;
import org.apache.kafka.connect.data.Struct;
import org.apache.kafka.connect.errors.DataException;
import org.jspecify.annotations.Nullable;

/** Reads the logical types of Debezium, whose schema names the unit of a plain number. */
final class DebeziumValues {
  private static final String TIME_PREFIX = "io.debezium.time.";
  private static final String VARIABLE_SCALE_DECIMAL = "io.debezium.data.VariableScaleDecimal";

  /** The PostgreSQL connector writes 'infinity' and '-infinity' as these in every unit. */
  private static final long POSITIVE_INFINITY = 9_223_372_036_825_200_000L;

  private static final long NEGATIVE_INFINITY = -9_223_372_036_832_400_000L;

  private static final Map<String, ChronoUnit> TIMESTAMP_UNITS =
      Map.of(
          TIME_PREFIX + "Timestamp", ChronoUnit.MILLIS,
          TIME_PREFIX + "MicroTimestamp", ChronoUnit.MICROS,
          TIME_PREFIX + "NanoTimestamp", ChronoUnit.NANOS);
  private static final Map<String, ChronoUnit> TIME_UNITS =
      Map.of(
          TIME_PREFIX + "Time", ChronoUnit.MILLIS,
          TIME_PREFIX + "MicroTime", ChronoUnit.MICROS,
          TIME_PREFIX + "NanoTime", ChronoUnit.NANOS);
  private static final Map<String, String> COLUMN_TYPES =
      Map.of(
          TIME_PREFIX + "Date", "DATE",
          TIME_PREFIX + "IsoDate", "DATE",
          TIME_PREFIX + "Timestamp", "TIMESTAMP",
          TIME_PREFIX + "MicroTimestamp", "TIMESTAMP",
          TIME_PREFIX + "NanoTimestamp", "TIMESTAMP",
          TIME_PREFIX + "IsoTimestamp", "TIMESTAMP",
          TIME_PREFIX + "ZonedTimestamp", "TIMESTAMPTZ",
          TIME_PREFIX + "Time", "VARCHAR",
          TIME_PREFIX + "MicroTime", "VARCHAR",
          TIME_PREFIX + "NanoTime", "VARCHAR");

  private DebeziumValues() {}

  /** Returns the type of a new column for a date or time. */
  static @Nullable String findColumnType(@Nullable Schema schema) {
    return COLUMN_TYPES.get(ConnectValues.getLogicalName(schema));
  }

  /**
   * Returns what {@code value} means in {@code column}. A numeric or JSON column takes the number
   * of a date or time itself.
   */
  static Object convertValue(TargetTable.Column column, @Nullable Schema schema, Object value) {
    String name = ConnectValues.getLogicalName(schema);
    String type = column.type();
    if (name.equals(VARIABLE_SCALE_DECIMAL) && value instanceof Struct fields) {
      return type.equals("JSON") ? value : readDecimal(fields);
    }
    boolean isTemporal = type.equals("DATE") || type.startsWith("TIMESTAMP");
    if (name.equals(TIME_PREFIX + "IsoDate") && isTemporal && value instanceof String text) {
      return text.endsWith("Z") ? text.substring(0, text.length() - 1) : text;
    }
    if (!(value instanceof Number number) || !(isTemporal || type.equals("VARCHAR"))) {
      return value;
    }
    long count = number.longValue();
    if (name.equals(TIME_PREFIX + "Date")) {
      return LocalDate.ofEpochDay(count);
    }
    ChronoUnit unit = TIME_UNITS.get(name);
    if (unit != null) {
      return formatTime(column, Duration.of(count, unit));
    }
    unit = TIMESTAMP_UNITS.get(name);
    if (unit == null || !isTemporal) {
      return value;
    }
    if (count == POSITIVE_INFINITY || count == NEGATIVE_INFINITY) {
      return count > 0 ? "infinity" : "-infinity";
    }
    return Instant.EPOCH.plus(count, unit);
  }

  private static BigDecimal readDecimal(Struct fields) {
    Object unscaled = fields.get("value");
    byte[] bytes =
        unscaled instanceof ByteBuffer buffer ? ConnectValues.copyBytes(buffer) : (byte[]) unscaled;
    return new BigDecimal(new BigInteger(bytes), fields.getInt32("scale"));
  }

  /** The TIME of MySQL can be negative or exceed a day. */
  private static String formatTime(TargetTable.Column column, Duration time) {
    if (time.equals(Duration.ofDays(1))) {
      return "24:00:00";
    }
    if (time.isNegative() || time.toDays() > 0) {
      throw new DataException(
          "column '%s': %s is no time of day; load it into a BIGINT column"
              .formatted(column.name(), time));
    }
    return DateTimeFormatter.ISO_LOCAL_TIME.format(LocalTime.MIDNIGHT.plus(time));
  }
}
