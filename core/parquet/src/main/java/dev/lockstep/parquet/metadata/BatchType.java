package dev.lockstep.parquet.metadata;

import dev.lockstep.format.schema.Column;
import dev.lockstep.format.schema.TypeKind;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The stored type of a column in a column batch. Its ordinal is stored, so append new constants.
 *
 * <p>A batch has a row count, a column count and one chunk for each column. Counts and lengths are
 * varints.
 *
 * <pre>
 * chunk   = length(int32) columnId type(byte) scale(byte) nullCount [nullBitmap] values
 * values  = numbers | entryCount numbers(lengths) bytes [numbers(entry indexes)]
 * numbers = minimum(zigzag) bitWidth(byte) offsets(little-endian bits)
 * </pre>
 *
 * <p>The bitmap is present if some but not all rows are NULL, and a NULL has no value. Entry
 * indexes are present if there are fewer entries than values.
 */
public enum BatchType {
  /** An integer, a boolean, epoch days or epoch microseconds. */
  INTEGER,
  FLOAT,
  DOUBLE,
  /** An unscaled decimal of up to 18 digits. */
  SHORT_DECIMAL,
  /** An unscaled decimal in big-endian two's complement. */
  LONG_DECIMAL,
  TEXT,
  BLOB,
  UUID;

  public static final List<BatchType> BY_ORDINAL = List.of(values());

  private static final Map<TypeKind, BatchType> BY_KIND =
      Map.ofEntries(
          Map.entry(TypeKind.BOOLEAN, INTEGER),
          Map.entry(TypeKind.SMALLINT, INTEGER),
          Map.entry(TypeKind.INTEGER, INTEGER),
          Map.entry(TypeKind.BIGINT, INTEGER),
          Map.entry(TypeKind.DATE, INTEGER),
          Map.entry(TypeKind.TIMESTAMP, INTEGER),
          Map.entry(TypeKind.TIMESTAMPTZ, INTEGER),
          Map.entry(TypeKind.FLOAT, FLOAT),
          Map.entry(TypeKind.DOUBLE, DOUBLE),
          Map.entry(TypeKind.DECIMAL, SHORT_DECIMAL),
          Map.entry(TypeKind.VARCHAR, TEXT),
          Map.entry(TypeKind.JSON, TEXT),
          Map.entry(TypeKind.BLOB, BLOB),
          Map.entry(TypeKind.UUID, UUID));

  /** Returns null if only Parquet can store {@code column}. */
  public static @Nullable BatchType findType(Column column) {
    BatchType type = column.isNested() ? null : BY_KIND.get(column.type().kind());
    return type == SHORT_DECIMAL && ParquetTypes.isBinary(column) ? LONG_DECIMAL : type;
  }

  public boolean isBinary() {
    return switch (this) {
      case INTEGER, FLOAT, DOUBLE, SHORT_DECIMAL -> false;
      case LONG_DECIMAL, TEXT, BLOB, UUID -> true;
    };
  }
}
