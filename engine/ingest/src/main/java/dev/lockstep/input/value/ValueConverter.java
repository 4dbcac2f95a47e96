package dev.lockstep.input.value;

import com.google.common.base.Ascii;
import com.google.protobuf.ByteString;
import dev.lockstep.format.filter.Value;
import dev.lockstep.format.schema.Column;
import dev.lockstep.format.schema.ColumnType;
import dev.lockstep.format.schema.ListReader;
import dev.lockstep.format.schema.TableSchema;
import dev.lockstep.format.schema.TypeKind;
import dev.lockstep.input.InputOptions;
import dev.lockstep.input.TimeOptions;
import dev.lockstep.parquet.InvalidInputException;
import dev.lockstep.parquet.codec.Utf8;
import dev.lockstep.parquet.read.NestedValue;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.time.LocalTime;
import java.time.format.DateTimeFormatter;
import java.time.temporal.ChronoUnit;
import java.time.temporal.Temporal;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** Converts values of any input format to column types, and refuses to lose information. */
public final class ValueConverter {
  static final int MAX_QUOTED_LENGTH = 100;

  private static final float MAX_EXACT_FLOAT = 0x1p24f;

  private final TextValues textValues;
  private final List<Integer> primaryKey;
  private final TimeOptions times;
  private final boolean ignoresUnknownFields;

  /** Most rows of a map have the keys of the row before. */
  private final Map<Column, ByteString> lastCheckedLists = new ConcurrentHashMap<>();

  private final @Nullable EpochTimes epochTimes;

  public ValueConverter(TableSchema schema, InputOptions options) {
    this.textValues = new TextValues(options);
    this.primaryKey = schema.primaryKey();
    this.times = options.times();
    this.ignoresUnknownFields = options.ignoresUnknownColumns();
    ChronoUnit epochUnit = times.epochUnit();
    this.epochTimes = epochUnit == null ? null : new EpochTimes(epochUnit);
  }

  /** Returns whether a value without an offset is not in UTC, so that it cannot be copied. */
  public boolean appliesTimeZone(Column column) {
    return times.zone() != null && column.type().kind() == TypeKind.TIMESTAMPTZ;
  }

  boolean ignoresUnknownFields() {
    return ignoresUnknownFields;
  }

  private static boolean isTimestamp(Column column) {
    TypeKind kind = column.type().kind();
    return kind == TypeKind.TIMESTAMP || kind == TypeKind.TIMESTAMPTZ;
  }

  /** Such a column refuses fractions of a microsecond, because dropping them would merge rows. */
  public boolean isTimestampKey(Column column) {
    return isTimestamp(column) && primaryKey.contains(column.id());
  }

  /** Converts a scalar. {@link NestedConverter} converts the values of nested columns. */
  public Object convertValue(Object input, Column column) {
    try {
      return convertScalar(input, column);
    } catch (InvalidInputException e) {
      throw e.withPosition("column '%s'".formatted(column.name()));
    }
  }

  Object convertScalar(Object input, Column column) {
    if (column.type().isNested()) {
      // A copier of a Parquet column has encoded the list.
      ByteString list = ByteString.copyFrom((byte[]) input);
      if (!list.equals(lastCheckedLists.get(column))) {
        checkElements(new ListReader(list), column, column.type().getElementType());
        lastCheckedLists.put(column, list);
      }
      return input;
    }
    if (input instanceof NestedValue nested) {
      return convertNestedValue(nested, column);
    }
    try {
      Object value =
          epochTimes != null && isTimestamp(column) ? epochTimes.convertNumber(input) : input;
      if (isTimestampKey(column) && Temporals.hasMicrosecondFraction(value)) {
        throw new InvalidInputException(
            "a primary key cannot drop a fraction of a microsecond; truncate it to microseconds first");
      }
      if (value instanceof PartitionText partition) {
        return textValues.parsePartitionText(partition.text(), column.type());
      }
      return value instanceof String text
          ? textValues.parseText(text, column.type())
          : convertTypedValue(value, column.type());
    } catch (InvalidInputException e) {
      throw describeFailure(input, column.type(), e);
    }
  }

  /** Refuses an element outside its type's range or syntax, and a NULL or repeated key of a map. */
  private void checkElements(ListReader list, Column column, ColumnType type) {
    Set<Object> keys = new HashSet<>();
    for (; list.hasElement(); list.skipElement()) {
      if (type.isNested()) {
        if (!list.isNull()) {
          checkElements(list.openList(), column, type.getElementType());
        }
        continue;
      }
      Object value = list.getValue(type.kind());
      if (column.role() == Column.Role.MAP_KEY
          && (value == null
              || !keys.add(value instanceof Double number ? Value.ofDouble(number) : value))) {
        throw new InvalidInputException("a map has a NULL or repeated key");
      }
      if (value != null && type.kind() == TypeKind.DECIMAL) {
        var _ =
            Numbers.toDecimal(new BigDecimal(new BigInteger(value.toString()), type.scale()), type);
      } else if (value != null
          && (type.kind() == TypeKind.SMALLINT || type.kind() == TypeKind.JSON)) {
        var _ = convertScalar(value, column.withType(type));
      }
    }
  }

  private Object convertNestedValue(NestedValue value, Column column) {
    if (column.type().kind() != TypeKind.JSON) {
      throw new InvalidInputException(
          "the value is nested, which needs the type JSON, or a struct, list or map, instead of "
              + column.type());
    }
    return textValues.parseText(NestedJson.formatValue(value), column.type());
  }

  static InvalidInputException describeFailure(
      Object value, ColumnType type, InvalidInputException reason) {
    String text = value instanceof byte[] bytes ? bytes.length + " bytes" : value.toString();
    return reason.withPosition(
        "'%s' is not a valid %s".formatted(Ascii.truncate(text, MAX_QUOTED_LENGTH, "..."), type));
  }

  private Object convertTypedValue(Object value, ColumnType type) {
    TypeKind kind = type.kind();
    if (value instanceof ExtensionNumber number) {
      throw ExtensionNumber.createError(number.extensionName());
    }
    if (value instanceof UnsupportedValue unsupported) {
      throw unsupported.createError();
    }
    if (value instanceof ArrowUuid uuid) {
      return kind == TypeKind.VARCHAR
          ? uuid.toString()
          : convertTypedValue(uuid.bytes().toByteArray(), type);
    }
    Object converted =
        switch (kind) {
          case BOOLEAN -> toBoolean(value);
          case SMALLINT, INTEGER, BIGINT -> toInteger(value, kind);
          case FLOAT, DOUBLE -> toFloatingPoint(value, kind);
          case DECIMAL -> toDecimal(value, type);
          case VARCHAR -> toText(value);
          case JSON ->
              value instanceof JsonText || value instanceof Number || value instanceof Boolean
                  ? textValues.parseText(value.toString(), type)
                  : null;
          // A producer of rows may reuse its array.
          case BLOB -> value instanceof byte[] bytes ? bytes.clone() : null;
          case UUID -> toUuid(value);
          case LIST, STRUCT, MAP -> null;
          case DATE, TIMESTAMP, TIMESTAMPTZ -> Temporals.convertValue(value, kind, times);
        };
    if (converted == null) {
      throw new InvalidInputException("it is " + describeKind(value) + suggestFix(value, kind));
    }
    return converted;
  }

  /** Names the default of pandas' {@code to_json} that produces such a value. */
  private static String suggestFix(Object value, TypeKind kind) {
    if (value instanceof JsonText json && json.text().startsWith("{")) {
      return "; if it holds a whole column, write one object per row, in pandas with orient='records'";
    }
    return value instanceof Long && Temporal.class.isAssignableFrom(kind.getJavaClass())
        ? ", whose unit is unknown; set the option epoch_unit for a timestamp, or write ISO 8601 text, in pandas with date_format='iso'"
        : "";
  }

  private static String describeKind(Object value) {
    return switch (value) {
      case JsonText json -> json.isNumber() ? "a number" : "an array or object";
      case Number _ -> "a number";
      case Boolean _ -> "a boolean";
      default -> "of type " + value.getClass().getSimpleName();
    };
  }

  private static @Nullable String toText(Object value) {
    return switch (value) {
      case UUID uuid -> uuid.toString();
      case LocalTime time -> DateTimeFormatter.ISO_LOCAL_TIME.format(time);
      case byte[] bytes -> Utf8.decode(bytes);
      default -> null;
    };
  }

  private static @Nullable Boolean toBoolean(Object value) {
    return switch (value) {
      case Boolean flag -> flag;
      case Number number when number.doubleValue() == 0 || number.doubleValue() == 1 ->
          number.doubleValue() == 1;
      default -> null;
    };
  }

  private static @Nullable Object toInteger(Object value, TypeKind kind) {
    if (value instanceof Long || value instanceof Integer) {
      return Numbers.toInteger(((Number) value).longValue(), kind);
    }
    checkNoLargeFloat(value);
    if (value instanceof JsonText json && json.isNumber()) {
      return Numbers.parseInteger(json.text(), kind);
    }
    BigDecimal number = toBigDecimal(value);
    return number == null ? null : Numbers.toInteger(number, kind);
  }

  private static @Nullable BigDecimal toDecimal(Object value, ColumnType type) {
    checkNoLargeFloat(value);
    BigDecimal number = toBigDecimal(value);
    if (number == null) {
      return null;
    }
    return value instanceof JsonText json
        ? Numbers.toDecimalFromText(json.text(), number, type)
        : Numbers.toDecimal(number, type);
  }

  /** pandas stores an integer column that has NULLs as doubles. */
  private static void checkNoLargeFloat(Object value) {
    if ((value instanceof Double wide && Math.abs(wide) >= Numbers.MAX_EXACT_DOUBLE)
        || (value instanceof Float narrow && Math.abs(narrow) >= MAX_EXACT_FLOAT)) {
      throw Numbers.createInexactError();
    }
  }

  private static @Nullable Object toFloatingPoint(Object value, TypeKind kind) {
    return switch (value) {
      case JsonText json when json.isNumber() -> Numbers.parseFloatingPoint(json.text(), kind);
      case Double number when kind == TypeKind.DOUBLE || !Double.isFinite(number) ->
          Numbers.toFloatingPoint(number, kind);
      case Float number -> Numbers.toFloatingPoint(number, kind);
      case Number number -> Numbers.checkFinite(Numbers.toFloatingPoint(number, kind));
      default -> null;
    };
  }

  private static @Nullable BigDecimal toBigDecimal(Object value) {
    return switch (value) {
      case BigDecimal number -> number;
      case JsonText json when json.isNumber() -> Numbers.parseBigDecimal(json.text());
      case Number number -> Numbers.parseBigDecimal(number.toString());
      default -> null;
    };
  }

  private static @Nullable UUID toUuid(Object value) {
    if (value instanceof byte[] bytes && bytes.length == 2 * Long.BYTES) {
      ByteBuffer buffer = ByteBuffer.wrap(bytes);
      return new UUID(buffer.getLong(), buffer.getLong());
    }
    return value instanceof UUID uuid ? uuid : null;
  }
}
