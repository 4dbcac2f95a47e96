package dev.lockstep.query;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.OffsetDateTime;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** A binary encoding of parameters and rows that restores the Java type of each value. */
public final class ValueCodec {
  /** The ordinal precedes each value. */
  private enum Tag {
    NULL,
    BOOLEAN,
    BYTE,
    SHORT,
    INTEGER,
    LONG,
    FLOAT,
    DOUBLE,
    BIG_INTEGER,
    DECIMAL,
    TEXT,
    BLOB,
    UUID,
    DATE,
    TIME,
    TIMESTAMP,
    INSTANT,
    OFFSET_TIMESTAMP,
    LIST,
    MAP
  }

  private static final List<Tag> TAGS = List.of(Tag.values());
  private static final int BUFFER_BYTES = 128;

  private ValueCodec() {}

  public static ByteString encodeValues(Collection<?> values) {
    ByteString.Output bytes = ByteString.newOutput(BUFFER_BYTES);
    CodedOutputStream output = CodedOutputStream.newInstance(bytes, BUFFER_BYTES);
    try {
      writeValues(output, values);
      output.flush();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return bytes.toByteString();
  }

  public static List<@Nullable Object> decodeValues(ByteString bytes) {
    try {
      return readValues(bytes.newCodedInput());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  public static void writeValues(CodedOutputStream output, Collection<?> values)
      throws IOException {
    output.writeUInt32NoTag(values.size());
    for (Object value : values) {
      writeValue(output, value);
    }
  }

  public static List<@Nullable Object> readValues(CodedInputStream input) throws IOException {
    int valueCount = input.readUInt32();
    List<@Nullable Object> values = new ArrayList<>(valueCount);
    for (int index = 0; index < valueCount; index++) {
      values.add(readValue(input));
    }
    return values;
  }

  private static void writeValue(CodedOutputStream output, @Nullable Object value)
      throws IOException {
    switch (value) {
      case null -> writeTag(output, Tag.NULL);
      case Long number -> writeTag(output, Tag.LONG).writeSInt64NoTag(number);
      case String text -> writeTag(output, Tag.TEXT).writeStringNoTag(text);
      case Double number -> writeTag(output, Tag.DOUBLE).writeDoubleNoTag(number);
      case Integer number -> writeTag(output, Tag.INTEGER).writeSInt32NoTag(number);
      case Boolean flag -> writeTag(output, Tag.BOOLEAN).writeBoolNoTag(flag);
      case Byte number -> writeTag(output, Tag.BYTE).writeSInt32NoTag(number);
      case Short number -> writeTag(output, Tag.SHORT).writeSInt32NoTag(number);
      case Float number -> writeTag(output, Tag.FLOAT).writeFloatNoTag(number);
      case BigInteger number ->
          writeTag(output, Tag.BIG_INTEGER).writeByteArrayNoTag(number.toByteArray());
      case BigDecimal number -> writeTag(output, Tag.DECIMAL).writeStringNoTag(number.toString());
      case byte[] bytes -> writeTag(output, Tag.BLOB).writeByteArrayNoTag(bytes);
      case UUID uuid -> writeTag(output, Tag.UUID).writeStringNoTag(uuid.toString());
      case LocalDate date -> writeTag(output, Tag.DATE).writeSInt64NoTag(date.toEpochDay());
      case LocalTime time -> writeTag(output, Tag.TIME).writeSInt64NoTag(time.toNanoOfDay());
      case LocalDateTime time ->
          writeInstant(writeTag(output, Tag.TIMESTAMP), time.toInstant(ZoneOffset.UTC));
      case Instant instant -> writeInstant(writeTag(output, Tag.INSTANT), instant);
      case OffsetDateTime time ->
          writeTag(output, Tag.OFFSET_TIMESTAMP).writeStringNoTag(time.toString());
      case List<?> list -> writeValues(writeTag(output, Tag.LIST), list);
      case Map<?, ?> map -> {
        writeValues(writeTag(output, Tag.MAP), map.keySet());
        for (Object element : map.values()) {
          writeValue(output, element);
        }
      }
      default -> throw new IllegalArgumentException("unsupported value: " + value.getClass());
    }
  }

  private static @Nullable Object readValue(CodedInputStream input) throws IOException {
    return switch (TAGS.get(input.readUInt32())) {
      case NULL -> null;
      case BOOLEAN -> input.readBool();
      case BYTE -> (byte) input.readSInt32();
      case SHORT -> (short) input.readSInt32();
      case INTEGER -> input.readSInt32();
      case LONG -> input.readSInt64();
      case FLOAT -> input.readFloat();
      case DOUBLE -> input.readDouble();
      case BIG_INTEGER -> new BigInteger(input.readByteArray());
      case DECIMAL -> new BigDecimal(input.readString());
      case TEXT -> input.readString();
      case BLOB -> input.readByteArray();
      case UUID -> UUID.fromString(input.readString());
      case DATE -> LocalDate.ofEpochDay(input.readSInt64());
      case TIME -> LocalTime.ofNanoOfDay(input.readSInt64());
      case TIMESTAMP -> LocalDateTime.ofInstant(readInstant(input), ZoneOffset.UTC);
      case INSTANT -> readInstant(input);
      case OFFSET_TIMESTAMP -> OffsetDateTime.parse(input.readString());
      case LIST -> readValues(input);
      case MAP -> {
        Map<@Nullable Object, @Nullable Object> map = new LinkedHashMap<>();
        for (Object key : readValues(input)) {
          map.put(key, readValue(input));
        }
        yield map;
      }
    };
  }

  @SuppressWarnings("EnumOrdinal") // The encoding is never stored.
  private static CodedOutputStream writeTag(CodedOutputStream output, Tag tag) throws IOException {
    output.writeUInt32NoTag(tag.ordinal());
    return output;
  }

  private static void writeInstant(CodedOutputStream output, Instant instant) throws IOException {
    output.writeSInt64NoTag(instant.getEpochSecond());
    output.writeUInt32NoTag(instant.getNano());
  }

  private static Instant readInstant(CodedInputStream input) throws IOException {
    return Instant.ofEpochSecond(input.readSInt64(), input.readUInt32());
  }
}
