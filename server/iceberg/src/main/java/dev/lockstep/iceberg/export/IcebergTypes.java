package dev.lockstep.iceberg.export;

import dev.lockstep.format.filter.ColumnBounds;
import dev.lockstep.format.filter.Value;
import dev.lockstep.format.schema.Column;
import dev.lockstep.format.schema.ColumnType;
import dev.lockstep.format.schema.LeafColumns;
import dev.lockstep.format.schema.TableSchema;
import dev.lockstep.format.schema.TypeKind;
import dev.lockstep.format.table.DataFile;
import java.math.BigDecimal;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import org.apache.iceberg.Metrics;
import org.apache.iceberg.Schema;
import org.apache.iceberg.types.Conversions;
import org.apache.iceberg.types.Type;
import org.apache.iceberg.types.Types;
import org.jspecify.annotations.Nullable;

/** Converts schemas and bounds to Iceberg's. A column's id is its Iceberg field id. */
final class IcebergTypes {
  private IcebergTypes() {}

  /**
   * Returns {@code column} with the type that exported files hold. A UUID becomes text, because
   * Iceberg's Java reader compares UUIDs as signed numbers, and so skips row groups that match.
   */
  static Column getExportedColumn(Column column) {
    return column.withType(
        column
            .type()
            .mapScalars(
                type -> type.kind() == TypeKind.UUID ? ColumnType.of(TypeKind.VARCHAR) : type));
  }

  static Schema convertSchema(TableSchema schema) {
    return new Schema(schema.declaredColumns().stream().map(IcebergTypes::convertColumn).toList());
  }

  private static Types.NestedField convertColumn(Column column) {
    Type type = convertField(column.type(), column.id(), 0);
    return column.nullable()
        ? Types.NestedField.optional(column.id(), column.name(), type)
        : Types.NestedField.required(column.id(), column.name(), type);
  }

  /** Converts the type that is {@code depth} lists below the field {@code id}. */
  private static Type convertField(ColumnType type, int id, int depth) {
    int elementId = LeafColumns.getElementId(id, depth + 1);
    return switch (type.kind()) {
      case LIST ->
          Types.ListType.ofOptional(elementId, convertField(type.getElementType(), id, depth + 1));
      case MAP -> {
        ColumnType.Field value = type.fields().getLast();
        yield Types.MapType.ofOptional(
            elementId,
            value.id(),
            convertType(type.getKeyType()),
            convertField(value.type(), value.id(), 0));
      }
      case STRUCT ->
          Types.StructType.of(
              type.fields().stream()
                  .map(
                      field ->
                          Types.NestedField.optional(
                              field.id(), field.name(), convertField(field.type(), field.id(), 0)))
                  .toList());
      default -> convertType(type);
    };
  }

  private static Type convertType(ColumnType type) {
    return switch (type.kind()) {
      case BOOLEAN -> Types.BooleanType.get();
      case SMALLINT, INTEGER -> Types.IntegerType.get();
      case BIGINT -> Types.LongType.get();
      case FLOAT -> Types.FloatType.get();
      case DOUBLE -> Types.DoubleType.get();
      case DECIMAL -> Types.DecimalType.of(type.precision(), type.scale());
      case VARCHAR, JSON, UUID -> Types.StringType.get();
      case BLOB -> Types.BinaryType.get();
      case DATE -> Types.DateType.get();
      case TIMESTAMP -> Types.TimestampType.withoutZone();
      case TIMESTAMPTZ -> Types.TimestampType.withZone();
      case LIST, STRUCT, MAP -> throw new IllegalArgumentException("type=" + type + " is nested");
    };
  }

  /** Returns the statistics that the bounds of {@code file} prove. */
  static Metrics convertBounds(TableSchema schema, DataFile file) {
    Map<Integer, Long> valueCounts = new HashMap<>();
    Map<Integer, Long> nullCounts = new HashMap<>();
    Map<Integer, ByteBuffer> lowerBounds = new HashMap<>();
    Map<Integer, ByteBuffer> upperBounds = new HashMap<>();
    for (Column column : schema.columns()) {
      ColumnBounds bounds = file.bounds().findColumn(column.id());
      if (bounds == null || column.type().isNested() || column.role() != Column.Role.VALUE) {
        continue;
      }
      valueCounts.put(column.id(), file.rowCount());
      if (bounds.onlyNulls() || !bounds.hasNulls()) {
        nullCounts.put(column.id(), bounds.onlyNulls() ? file.rowCount() : 0);
      }
      convertBound(column.type(), bounds.min())
          .ifPresent(bound -> lowerBounds.put(column.id(), bound));
      convertBound(column.type(), bounds.max())
          .ifPresent(bound -> upperBounds.put(column.id(), bound));
    }
    return new Metrics(
        file.rowCount(),
        /* columnSizes= */ null,
        valueCounts,
        nullCounts,
        /* nanValueCounts= */ null,
        lowerBounds,
        upperBounds);
  }

  private static Optional<ByteBuffer> convertBound(ColumnType type, @Nullable Value value) {
    if (value == null) {
      return Optional.empty();
    }
    Object bound =
        switch (type.kind()) {
          case BOOLEAN -> value.toLong() != 0;
          case SMALLINT, INTEGER, DATE -> Math.toIntExact(value.toLong());
          case BIGINT, TIMESTAMP, TIMESTAMPTZ -> value.toLong();
          case DECIMAL -> new BigDecimal(value.toUnscaled(), type.scale());
          // A truncated bound can end inside a code point.
          case VARCHAR, JSON, UUID ->
              value.bytes().isValidUtf8() ? value.bytes().toStringUtf8() : null;
          case BLOB -> value.bytes().asReadOnlyByteBuffer();
          // Iceberg orders NaN and -0.0 differently.
          case FLOAT, DOUBLE -> null;
          case LIST, STRUCT, MAP -> null;
        };
    return Optional.ofNullable(bound).map(_ -> Conversions.toByteBuffer(convertType(type), bound));
  }
}
