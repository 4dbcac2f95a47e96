package dev.lockstep.duckdb.protocol;

import dev.lockstep.duckdb.RowBatch;
import dev.lockstep.sql.ResultColumn;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** Encodes result rows. Each value starts with a character that names its Java class. */
public final class RowCodec {
  private RowCodec() {}

  public static Message encodeBatch(RowBatch batch) {
    return encodeColumns(batch.columns())
        .setType(batch.last() ? MessageType.DONE : MessageType.PART)
        .writeList(batch.rows(), RowCodec::writeValues);
  }

  public static RowBatch decodeBatch(Message message) {
    return new RowBatch(
        decodeColumns(message),
        message.readList(RowCodec::readValues),
        message.getType() == MessageType.DONE);
  }

  public static Message encodeColumns(List<ResultColumn> columns) {
    return new Message(MessageType.DONE)
        .writeList(
            columns,
            (output, column) -> output.writeString(column.name()).writeString(column.type()));
  }

  public static List<ResultColumn> decodeColumns(Message message) {
    return List.copyOf(
        message.readList(input -> new ResultColumn(input.readString(), input.readString())));
  }

  private static void writeValues(Message output, List<? extends @Nullable Object> values) {
    output.writeInt(values.size());
    for (Object value : values) {
      writeValue(output, value);
    }
  }

  private static List<@Nullable Object> readValues(Message input) {
    @Nullable Object[] values = new Object[input.readInt()];
    for (int i = 0; i < values.length; i++) {
      values[i] = readValue(input);
    }
    return Arrays.asList(values);
  }

  private static void writeValue(Message output, @Nullable Object value) {
    switch (value) {
      case null -> output.writeByte('0');
      case String text -> output.writeByte('t').writeString(text);
      case Long number -> output.writeByte('J').writeLong(number);
      case Double number -> output.writeByte('D').writeLong(Double.doubleToRawLongBits(number));
      case Integer number -> output.writeByte('I').writeInt(number);
      case Short number -> output.writeByte('S').writeInt(number);
      case Byte number -> output.writeByte('B').writeByte(number);
      case Float number -> output.writeByte('F').writeInt(Float.floatToRawIntBits(number));
      case Boolean bool -> output.writeByte('Z').writeBoolean(bool);
      case BigInteger number -> output.writeByte('h').writeBytes(number.toByteArray());
      case BigDecimal number ->
          output
              .writeByte('n')
              .writeBytes(number.unscaledValue().toByteArray())
              .writeInt(number.scale());
      case LocalDate date -> output.writeByte('d').writeLong(date.toEpochDay());
      case LocalTime time -> output.writeByte('c').writeLong(time.toNanoOfDay());
      case LocalDateTime time ->
          output
              .writeByte('s')
              .writeLong(time.toLocalDate().toEpochDay())
              .writeLong(time.toLocalTime().toNanoOfDay());
      case Instant instant ->
          output.writeByte('i').writeLong(instant.getEpochSecond()).writeInt(instant.getNano());
      case UUID uuid ->
          output
              .writeByte('u')
              .writeLong(uuid.getMostSignificantBits())
              .writeLong(uuid.getLeastSignificantBits());
      case byte[] bytes -> output.writeByte('b').writeBytes(bytes);
      case List<?> elements -> writeValues(output.writeByte('['), elements);
      case Map<?, ?> entries -> {
        output.writeByte('{').writeInt(entries.size());
        for (Map.Entry<?, ?> entry : entries.entrySet()) {
          writeValue(output, entry.getKey());
          writeValue(output, entry.getValue());
        }
      }
      default -> throw new IllegalArgumentException("cannot encode a value of " + value.getClass());
    }
  }

  private static @Nullable Object readValue(Message input) {
    byte tag = input.readByte();
    return switch (tag) {
      case '0' -> null;
      case 't' -> input.readString();
      case 'J' -> input.readLong();
      case 'D' -> Double.longBitsToDouble(input.readLong());
      case 'I' -> input.readInt();
      case 'S' -> (short) input.readInt();
      case 'B' -> input.readByte();
      case 'F' -> Float.intBitsToFloat(input.readInt());
      case 'Z' -> input.readBoolean();
      case 'h' -> new BigInteger(input.readBytes());
      case 'n' -> new BigDecimal(new BigInteger(input.readBytes()), input.readInt());
      case 'd' -> LocalDate.ofEpochDay(input.readLong());
      case 'c' -> LocalTime.ofNanoOfDay(input.readLong());
      case 's' ->
          LocalDate.ofEpochDay(input.readLong()).atTime(LocalTime.ofNanoOfDay(input.readLong()));
      case 'i' -> Instant.ofEpochSecond(input.readLong(), input.readInt());
      case 'u' -> new UUID(input.readLong(), input.readLong());
      case 'b' -> input.readBytes();
      case '[' -> readValues(input);
      case '{' -> {
        Map<@Nullable Object, @Nullable Object> entries = new LinkedHashMap<>();
        for (int remaining = input.readInt(); remaining > 0; remaining--) {
          entries.put(readValue(input), readValue(input));
        }
        yield entries;
      }
      default -> throw new IllegalStateException("unknown value tag=" + tag);
    };
  }
}
