package dev.lockstep.format.schema;

import static com.google.common.base.Preconditions.checkArgument;

import dev.lockstep.format.proto.SchemaProtos;

/** A column type. {@code precision} and {@code scale} are zero for every kind except DECIMAL. */
public record ColumnType(TypeKind kind, int precision, int scale) {
  public static final int MAX_DECIMAL_PRECISION = 38;

  public ColumnType {
    if (kind == TypeKind.DECIMAL) {
      checkArgument(
          precision >= 1 && precision <= MAX_DECIMAL_PRECISION && scale >= 0 && scale <= precision,
          "DECIMAL(%s,%s) needs 1 <= precision <= 38 and 0 <= scale <= precision",
          precision,
          scale);
    } else {
      checkArgument(precision == 0 && scale == 0, "%s takes no precision or scale", kind);
    }
  }

  public static ColumnType of(TypeKind kind) {
    return new ColumnType(kind, 0, 0);
  }

  public static ColumnType ofDecimal(int precision, int scale) {
    return new ColumnType(TypeKind.DECIMAL, precision, scale);
  }

  /** Returns whether existing files, bounds and key hashes stay valid under {@code target}. */
  public boolean canWidenTo(ColumnType target) {
    return switch (kind) {
      case SMALLINT ->
          equals(target) || target.kind == TypeKind.INTEGER || target.kind == TypeKind.BIGINT;
      case INTEGER -> equals(target) || target.kind == TypeKind.BIGINT;
      case FLOAT -> equals(target) || target.kind == TypeKind.DOUBLE;
      case DECIMAL -> target.kind == kind && target.scale == scale && target.precision >= precision;
      default -> equals(target);
    };
  }

  /** Returns the SQL spelling, such as {@code BIGINT} or {@code DECIMAL(18,2)}. */
  @Override
  public String toString() {
    return kind == TypeKind.DECIMAL ? "DECIMAL(" + precision + "," + scale + ")" : kind.name();
  }

  public SchemaProtos.ColumnType toProto() {
    return SchemaProtos.ColumnType.newBuilder()
        .setKind(kind.getCode())
        .setPrecision(precision)
        .setScale(scale)
        .build();
  }

  public static ColumnType fromProto(SchemaProtos.ColumnType proto) {
    return new ColumnType(
        TypeKind.fromCode(proto.getKind()), proto.getPrecision(), proto.getScale());
  }
}
