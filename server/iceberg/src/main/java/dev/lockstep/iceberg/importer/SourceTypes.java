package dev.lockstep.iceberg.importer;

import dev.lockstep.common.ErrorCode;
import dev.lockstep.common.LockstepException;
import dev.lockstep.format.schema.Column;
import dev.lockstep.format.schema.ColumnType;
import dev.lockstep.format.schema.TypeKind;
import java.nio.ByteBuffer;
import java.util.List;
import org.apache.iceberg.types.Type;
import org.apache.iceberg.types.Types;
import org.apache.iceberg.util.ByteBuffers;
import org.apache.iceberg.util.DateTimeUtil;

/** Converts Iceberg's fields to columns. A column's id is its field id. */
final class SourceTypes {
  private SourceTypes() {}

  static Column convertField(Types.NestedField field) {
    return new Column(
        field.fieldId(),
        field.name(),
        convertType(field.type(), field.name(), /* depth= */ 0),
        field.isOptional());
  }

  private static ColumnType convertType(Type type, String path, int depth) {
    if (depth > ColumnType.MAX_NESTING_DEPTH) {
      throw createRefusal(
          "column '%s' is nested more than %d deep".formatted(path, ColumnType.MAX_NESTING_DEPTH));
    }
    return switch (type) {
      case Types.BooleanType _ -> ColumnType.of(TypeKind.BOOLEAN);
      case Types.IntegerType _ -> ColumnType.of(TypeKind.INTEGER);
      case Types.LongType _ -> ColumnType.of(TypeKind.BIGINT);
      case Types.FloatType _ -> ColumnType.of(TypeKind.FLOAT);
      case Types.DoubleType _ -> ColumnType.of(TypeKind.DOUBLE);
      case Types.DecimalType decimal -> ColumnType.ofDecimal(decimal.precision(), decimal.scale());
      case Types.StringType _ -> ColumnType.of(TypeKind.VARCHAR);
      case Types.BinaryType _, Types.FixedType _ -> ColumnType.of(TypeKind.BLOB);
      case Types.UUIDType _ -> ColumnType.of(TypeKind.UUID);
      case Types.DateType _ -> ColumnType.of(TypeKind.DATE);
      case Types.TimestampType timestamp ->
          ColumnType.of(timestamp.shouldAdjustToUTC() ? TypeKind.TIMESTAMPTZ : TypeKind.TIMESTAMP);
      case Types.ListType list ->
          ColumnType.ofList(convertType(list.elementType(), path, depth + 1));
      case Types.MapType map when map.keyType().isPrimitiveType() ->
          new ColumnType(
              TypeKind.MAP,
              0,
              0,
              List.of(
                  new ColumnType.Field(0, "key", convertType(map.keyType(), path, depth + 1)),
                  new ColumnType.Field(
                      map.valueId(), "value", convertType(map.valueType(), path, depth + 1))));
      case Types.StructType struct when !struct.fields().isEmpty() ->
          ColumnType.ofStruct(
              struct.fields().stream().map(field -> convertChild(field, path, depth)).toList());
      default -> throw createRefusal("column '%s' has the type %s".formatted(path, type));
    };
  }

  private static ColumnType.Field convertChild(Types.NestedField field, String parent, int depth) {
    String path = parent + "." + field.name();
    if (field.initialDefault() != null) {
      throw createRefusal("the nested field '%s' has an initial default".formatted(path));
    }
    return new ColumnType.Field(
        field.fieldId(), field.name(), convertType(field.type(), path, depth + 1));
  }

  /** Converts a partition value or a default from Iceberg's internal form. */
  static Object convertValue(Object value, Type type) {
    return switch (type) {
      case Types.DateType _ -> DateTimeUtil.dateFromDays((Integer) value);
      case Types.TimestampType timestamp ->
          timestamp.shouldAdjustToUTC()
              ? DateTimeUtil.timestamptzFromMicros((Long) value).toInstant()
              : DateTimeUtil.timestampFromMicros((Long) value);
      case Types.StringType _ -> value.toString();
      default -> value instanceof ByteBuffer bytes ? ByteBuffers.toByteArray(bytes) : value;
    };
  }

  static LockstepException createRefusal(String feature) {
    return new LockstepException(
        ErrorCode.INVALID_REQUEST, feature + ", which an Iceberg import does not support");
  }
}
