package dev.lockstep.server.query;

import com.google.protobuf.ByteString;
import dev.lockstep.server.proto.TimeValue;
import dev.lockstep.server.proto.ValueList;
import dev.lockstep.server.proto.ValueMessage;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.OffsetDateTime;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** Encodes parameter and result values so that decoding restores their Java types. */
final class ValueProtos {
  private ValueProtos() {}

  static ValueList encodeValues(Iterable<? extends @Nullable Object> values) {
    ValueList.Builder list = ValueList.newBuilder();
    for (Object value : values) {
      list.addValues(encodeValue(value));
    }
    return list.build();
  }

  static List<@Nullable Object> decodeValues(ValueList list) {
    List<@Nullable Object> values = new ArrayList<>(list.getValuesCount());
    for (ValueMessage message : list.getValuesList()) {
      values.add(decodeValue(message));
    }
    return values;
  }

  static TimeValue encodeInstant(Instant instant) {
    return TimeValue.newBuilder()
        .setEpochSeconds(instant.getEpochSecond())
        .setNanos(instant.getNano())
        .build();
  }

  static Instant decodeInstant(TimeValue time) {
    return Instant.ofEpochSecond(time.getEpochSeconds(), time.getNanos());
  }

  private static ValueMessage.Builder encodeValue(@Nullable Object value) {
    ValueMessage.Builder message = ValueMessage.newBuilder();
    return switch (value) {
      case null -> message;
      case Long number -> message.setLongValue(number);
      case String text -> message.setText(text);
      case Double number -> message.setDoubleValue(number);
      case Integer number -> message.setIntValue(number);
      case Boolean flag -> message.setBoolValue(flag);
      case Byte number -> message.setByteValue(number);
      case Short number -> message.setShortValue(number);
      case Float number -> message.setFloatValue(number);
      case BigInteger number -> message.setBigInteger(number.toString());
      case BigDecimal number -> message.setDecimal(number.toString());
      case byte[] bytes -> message.setBlob(ByteString.copyFrom(bytes));
      case UUID uuid -> message.setUuid(uuid.toString());
      case LocalDate date -> message.setEpochDay(date.toEpochDay());
      case LocalTime time -> message.setNanoOfDay(time.toNanoOfDay());
      case LocalDateTime time ->
          message.setLocalDateTime(encodeInstant(time.toInstant(ZoneOffset.UTC)));
      case Instant instant -> message.setInstant(encodeInstant(instant));
      case OffsetDateTime time -> message.setOffsetDateTime(time.toString());
      case List<?> list -> message.setList(encodeValues(list));
      case Map<?, ?> map -> {
        ValueList.Builder entries = message.getMapBuilder();
        map.forEach(
            (key, item) -> entries.addValues(encodeValue(key)).addValues(encodeValue(item)));
        yield message;
      }
      default -> throw new IllegalArgumentException("unsupported value: " + value.getClass());
    };
  }

  private static @Nullable Object decodeValue(ValueMessage message) {
    return switch (message.getKindCase()) {
      case KIND_NOT_SET -> null;
      case BOOL_VALUE -> message.getBoolValue();
      case BYTE_VALUE -> (byte) message.getByteValue();
      case SHORT_VALUE -> (short) message.getShortValue();
      case INT_VALUE -> message.getIntValue();
      case LONG_VALUE -> message.getLongValue();
      case FLOAT_VALUE -> message.getFloatValue();
      case DOUBLE_VALUE -> message.getDoubleValue();
      case BIG_INTEGER -> new BigInteger(message.getBigInteger());
      case DECIMAL -> new BigDecimal(message.getDecimal());
      case TEXT -> message.getText();
      case BLOB -> message.getBlob().toByteArray();
      case UUID -> UUID.fromString(message.getUuid());
      case EPOCH_DAY -> LocalDate.ofEpochDay(message.getEpochDay());
      case NANO_OF_DAY -> LocalTime.ofNanoOfDay(message.getNanoOfDay());
      case LOCAL_DATE_TIME ->
          LocalDateTime.ofInstant(decodeInstant(message.getLocalDateTime()), ZoneOffset.UTC);
      case INSTANT -> decodeInstant(message.getInstant());
      case OFFSET_DATE_TIME -> OffsetDateTime.parse(message.getOffsetDateTime());
      case LIST -> decodeValues(message.getList());
      case MAP -> decodeMap(decodeValues(message.getMap()));
    };
  }

  private static Map<@Nullable Object, @Nullable Object> decodeMap(List<@Nullable Object> values) {
    Map<@Nullable Object, @Nullable Object> map = new LinkedHashMap<>();
    for (int index = 0; index < values.size(); index += 2) {
      map.put(values.get(index), values.get(index + 1));
    }
    return map;
  }
}
