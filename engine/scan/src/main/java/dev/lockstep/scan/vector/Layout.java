package dev.lockstep.scan.vector;

import dev.lockstep.format.schema.TypeKind;
import java.util.UUID;

/** The array in which a {@link Vector} holds its values. */
public enum Layout {
  /** BOOLEAN as 0 or 1, integers, unscaled DECIMAL, DATE in days and timestamps in microseconds. */
  LONGS,
  /** FLOAT and DOUBLE. */
  DOUBLES,
  /**
   * VARCHAR and JSON as {@code String}, BLOB and LIST as {@code ByteString}, and {@code UUID}. Also
   * a HUGEINT or an unscaled DECIMAL as {@code BigInteger}, in a vector in which one value exceeds
   * 64 bits.
   */
  OBJECTS;

  /** Returns the layout of {@code kind}, provided that its values fit in 64 bits. */
  public static Layout of(TypeKind kind) {
    return switch (kind) {
      case BOOLEAN, SMALLINT, INTEGER, BIGINT, DECIMAL, DATE, TIMESTAMP, TIMESTAMPTZ -> LONGS;
      case FLOAT, DOUBLE -> DOUBLES;
      case VARCHAR, JSON, BLOB, UUID, LIST -> OBJECTS;
      case STRUCT, MAP -> throw kind.createNotStoredError();
    };
  }
}
