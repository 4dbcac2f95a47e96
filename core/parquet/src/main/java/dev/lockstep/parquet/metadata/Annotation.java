package dev.lockstep.parquet.metadata;

import dev.lockstep.format.schema.ColumnType;
import java.time.temporal.ChronoUnit;
import java.util.Set;
import java.util.UUID;
import org.apache.parquet.format.LogicalType;
import org.apache.parquet.format.SchemaElement;
import org.apache.parquet.format.TimeUnit;
import org.apache.parquet.format.Type;
import org.jspecify.annotations.Nullable;

/** What the values of a column mean, whether the writer gave a logical or a converted type. */
@SuppressWarnings("NullAway")
public // Thrift marks every getter nullable, even for a required field.
sealed interface Annotation {
  /** The annotations without parameters. */
  enum Simple implements Annotation {
    BOOLEAN,
    FLOAT16,
    FLOAT,
    DOUBLE,
    STRING,
    JSON,
    BINARY,
    UUID,
    DATE,
    /** The deprecated timestamp type, which Spark still writes by default. */
    INT96,
    /** A column of NULLs only. */
    NULL
  }

  record Int(int bitWidth, boolean signed) implements Annotation {
    @Override
    public String toString() {
      return (signed ? "INT" : "UINT") + bitWidth;
    }
  }

  record Decimal(int precision, int scale) implements Annotation {
    @Override
    public String toString() {
      return "DECIMAL(%d,%d)".formatted(precision, scale);
    }
  }

  record Time(ChronoUnit unit) implements Annotation {
    @Override
    public String toString() {
      return "TIME";
    }
  }

  record Timestamp(ChronoUnit unit, boolean utc) implements Annotation {
    @Override
    public String toString() {
      return utc ? "TIMESTAMPTZ" : "TIMESTAMP";
    }
  }

  /** Returns the annotation of a primitive column, or null if no column type corresponds to it. */
  static @Nullable Annotation find(SchemaElement element) {
    Annotation annotation =
        element.isSetLogicalType()
            ? fromLogicalType(element)
            : element.isSetConverted_type()
                ? fromConvertedType(element)
                : fromPhysicalType(element.getType());
    return annotation != null && isStoredAs(annotation, element) ? annotation : null;
  }

  private static @Nullable Annotation fromLogicalType(SchemaElement element) {
    LogicalType type = element.getLogicalType();
    return switch (type.getSetField()) {
      case STRING, ENUM -> Simple.STRING;
      case JSON -> Simple.JSON;
      case UUID -> Simple.UUID;
      case DATE -> Simple.DATE;
      case UNKNOWN -> Simple.NULL;
      case INTEGER -> new Int(type.getINTEGER().getBitWidth(), type.getINTEGER().isIsSigned());
      case DECIMAL -> new Decimal(type.getDECIMAL().getPrecision(), type.getDECIMAL().getScale());
      case TIMESTAMP ->
          new Timestamp(
              toChronoUnit(type.getTIMESTAMP().getUnit()), type.getTIMESTAMP().isIsAdjustedToUTC());
      case TIME -> new Time(toChronoUnit(type.getTIME().getUnit()));
      case FLOAT16 -> Simple.FLOAT16;
      case BSON, GEOMETRY, GEOGRAPHY -> Simple.BINARY;
      // A type that is newer than this reader. Bytes stay bytes, but a number would lose its unit.
      case null -> element.getType() == Type.BYTE_ARRAY ? Simple.BINARY : null;
      default -> null;
    };
  }

  private static ChronoUnit toChronoUnit(TimeUnit unit) {
    return unit.isSetMILLIS()
        ? ChronoUnit.MILLIS
        : unit.isSetMICROS() ? ChronoUnit.MICROS : ChronoUnit.NANOS;
  }

  private static @Nullable Annotation fromConvertedType(SchemaElement element) {
    return switch (element.getConverted_type()) {
      case UTF8, ENUM -> Simple.STRING;
      case JSON -> Simple.JSON;
      case DATE -> Simple.DATE;
      case DECIMAL -> new Decimal(element.getPrecision(), element.getScale());
      case TIMESTAMP_MILLIS -> new Timestamp(ChronoUnit.MILLIS, true);
      case TIMESTAMP_MICROS -> new Timestamp(ChronoUnit.MICROS, true);
      case TIME_MILLIS -> new Time(ChronoUnit.MILLIS);
      case TIME_MICROS -> new Time(ChronoUnit.MICROS);
      case BSON -> Simple.BINARY;
      case INT_8 -> new Int(8, true);
      case INT_16 -> new Int(16, true);
      case INT_32 -> new Int(32, true);
      case INT_64 -> new Int(64, true);
      case UINT_8 -> new Int(8, false);
      case UINT_16 -> new Int(16, false);
      case UINT_32 -> new Int(32, false);
      case UINT_64 -> new Int(64, false);
      default -> null;
    };
  }

  private static Annotation fromPhysicalType(Type type) {
    return switch (type) {
      case BOOLEAN -> Simple.BOOLEAN;
      case INT32 -> new Int(32, true);
      case INT64 -> new Int(64, true);
      case INT96 -> Simple.INT96;
      case FLOAT -> Simple.FLOAT;
      case DOUBLE -> Simple.DOUBLE;
      case BYTE_ARRAY, FIXED_LEN_BYTE_ARRAY -> Simple.BINARY;
    };
  }

  private static boolean isStoredAs(Annotation annotation, SchemaElement element) {
    Type type = element.getType();
    return switch (annotation) {
      case Int(int bitWidth, _) -> type == (bitWidth == Long.SIZE ? Type.INT64 : Type.INT32);
      case Timestamp _ -> type == Type.INT64;
      case Time(ChronoUnit unit) -> type == (unit == ChronoUnit.MILLIS ? Type.INT32 : Type.INT64);
      case Simple.FLOAT16 ->
          type == Type.FIXED_LEN_BYTE_ARRAY && element.getType_length() == Short.BYTES;
      case Decimal(int precision, int scale) ->
          scale >= 0
              && scale <= precision
              && precision <= 2 * ColumnType.MAX_DECIMAL_PRECISION
              && Set.of(Type.INT32, Type.INT64, Type.BYTE_ARRAY, Type.FIXED_LEN_BYTE_ARRAY)
                  .contains(type);
      case Simple.STRING, Simple.JSON -> type == Type.BYTE_ARRAY;
      case Simple.UUID ->
          type == Type.FIXED_LEN_BYTE_ARRAY && element.getType_length() == ParquetTypes.UUID_BYTES;
      case Simple.DATE -> type == Type.INT32;
      case Simple _ -> true;
    };
  }
}
