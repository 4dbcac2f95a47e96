package dev.lockstep.benchmark.data;

import java.time.LocalDateTime;
import java.time.format.DateTimeFormatter;
import java.util.Collection;
import java.util.function.LongFunction;
import java.util.function.LongToDoubleFunction;
import java.util.function.LongUnaryOperator;
import java.util.stream.Collectors;

/**
 * A SQL column whose value is derived from one field of a {@link Row}.
 *
 * @param encoder returns a Boolean, Integer, Long, Double, BigDecimal, String, LocalDateTime or
 *     {@link ResultTable#NULL}
 */
public record Column(String name, String sqlType, Row.Field field, LongFunction<Object> encoder) {
  /** An encoder that also has the 64 bits of Arrow's form, which saves an object for each value. */
  public record BinaryEncoder(LongUnaryOperator bitsEncoder, LongFunction<Object> bitsDecoder)
      implements LongFunction<Object> {
    @Override
    public Object apply(long fieldValue) {
      return bitsDecoder.apply(bitsEncoder.applyAsLong(fieldValue));
    }
  }

  public static Column ofBigint(String name, Row.Field field) {
    return ofBigint(name, field, value -> value);
  }

  public static Column ofBigint(String name, Row.Field field, LongUnaryOperator encoder) {
    return new Column(name, "BIGINT", field, new BinaryEncoder(encoder, bits -> bits));
  }

  public static Column ofDouble(String name, Row.Field field, LongToDoubleFunction encoder) {
    return new Column(
        name,
        "DOUBLE",
        field,
        new BinaryEncoder(
            value -> Double.doubleToRawLongBits(encoder.applyAsDouble(value)),
            Double::longBitsToDouble));
  }

  public static Column ofTime(String name) {
    return new Column(
        name, "TIMESTAMP", Row.Field.TIME, new BinaryEncoder(time -> time, Timeline::toDateTime));
  }

  public Object getValue(Row row) {
    return encoder.apply(row.getField(field));
  }

  /** Returns the SQL literal for a field value. Encoders produce no text that needs escaping. */
  public String formatLiteral(long fieldValue) {
    return switch (encoder.apply(fieldValue)) {
      case String text -> "'" + text + "'";
      case LocalDateTime time ->
          "TIMESTAMP '"
              + DateTimeFormatter.ISO_LOCAL_DATE_TIME.format(time).replace('T', ' ')
              + "'";
      case Object number -> number.toString();
    };
  }

  /** Returns a predicate that is true if this column has one of {@code fieldValues}. */
  public String formatInList(Collection<Integer> fieldValues) {
    return fieldValues.stream()
        .map(this::formatLiteral)
        .collect(Collectors.joining(", ", name + " IN (", ")"));
  }
}
