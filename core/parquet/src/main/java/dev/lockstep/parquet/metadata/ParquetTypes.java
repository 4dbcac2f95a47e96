package dev.lockstep.parquet.metadata;

import dev.lockstep.format.schema.Column;
import dev.lockstep.format.schema.ColumnType;
import dev.lockstep.format.schema.TypeKind;
import java.util.UUID;
import org.apache.parquet.format.ConvertedType;
import org.apache.parquet.format.DateType;
import org.apache.parquet.format.DecimalType;
import org.apache.parquet.format.FieldRepetitionType;
import org.apache.parquet.format.IntType;
import org.apache.parquet.format.JsonType;
import org.apache.parquet.format.LogicalType;
import org.apache.parquet.format.MicroSeconds;
import org.apache.parquet.format.SchemaElement;
import org.apache.parquet.format.StringType;
import org.apache.parquet.format.TimeUnit;
import org.apache.parquet.format.TimestampType;
import org.apache.parquet.format.Type;
import org.apache.parquet.format.UUIDType;

/** The Parquet type that stores each column type. They are the ones that DuckDB writes. */
public final class ParquetTypes {
  public static final int LONG_DECIMAL_BYTES = 16;
  static final int UUID_BYTES = 16;

  private ParquetTypes() {}

  public static Type getPhysicalType(ColumnType type) {
    return switch (type.kind()) {
      case BOOLEAN -> Type.BOOLEAN;
      case SMALLINT, INTEGER, DATE -> Type.INT32;
      case BIGINT, TIMESTAMP, TIMESTAMPTZ -> Type.INT64;
      case FLOAT -> Type.FLOAT;
      case DOUBLE -> Type.DOUBLE;
      case DECIMAL ->
          type.precision() <= 9
              ? Type.INT32
              : type.precision() <= 18 ? Type.INT64 : Type.FIXED_LEN_BYTE_ARRAY;
      case VARCHAR, JSON, BLOB, LIST -> Type.BYTE_ARRAY;
      case STRUCT, MAP -> throw type.kind().createNotStoredError();
      case UUID -> Type.FIXED_LEN_BYTE_ARRAY;
    };
  }

  public static boolean isBinary(Column column) {
    Type type = getPhysicalType(column.type());
    return type == Type.BYTE_ARRAY || type == Type.FIXED_LEN_BYTE_ARRAY;
  }

  public static SchemaElement createSchemaElement(Column column) {
    ColumnType type = column.type();
    SchemaElement element =
        new SchemaElement(column.getPhysicalName())
            .setField_id(column.id())
            .setType(getPhysicalType(type))
            .setRepetition_type(
                column.nullable() ? FieldRepetitionType.OPTIONAL : FieldRepetitionType.REQUIRED);
    if (element.getType() == Type.FIXED_LEN_BYTE_ARRAY) {
      element.setType_length(type.kind() == TypeKind.UUID ? UUID_BYTES : LONG_DECIMAL_BYTES);
    }
    return switch (type.kind()) {
      case BOOLEAN, INTEGER, BIGINT, FLOAT, DOUBLE, BLOB, LIST -> element;
      case STRUCT, MAP -> throw type.kind().createNotStoredError();
      case SMALLINT ->
          element
              .setConverted_type(ConvertedType.INT_16)
              .setLogicalType(LogicalType.INTEGER(new IntType((byte) Short.SIZE, true)));
      case DECIMAL ->
          element
              .setConverted_type(ConvertedType.DECIMAL)
              .setPrecision(type.precision())
              .setScale(type.scale())
              .setLogicalType(LogicalType.DECIMAL(new DecimalType(type.scale(), type.precision())));
      case VARCHAR ->
          element
              .setConverted_type(ConvertedType.UTF8)
              .setLogicalType(LogicalType.STRING(new StringType()));
      case JSON ->
          element
              .setConverted_type(ConvertedType.JSON)
              .setLogicalType(LogicalType.JSON(new JsonType()));
      case UUID -> element.setLogicalType(LogicalType.UUID(new UUIDType()));
      case DATE ->
          element
              .setConverted_type(ConvertedType.DATE)
              .setLogicalType(LogicalType.DATE(new DateType()));
      case TIMESTAMP, TIMESTAMPTZ ->
          element
              .setConverted_type(ConvertedType.TIMESTAMP_MICROS)
              .setLogicalType(
                  LogicalType.TIMESTAMP(
                      new TimestampType(
                          type.kind() == TypeKind.TIMESTAMPTZ,
                          TimeUnit.MICROS(new MicroSeconds()))));
    };
  }
}
