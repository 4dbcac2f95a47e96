package dev.lockstep.format.schema;

import dev.lockstep.format.Messages;
import java.math.BigDecimal;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.util.List;

/** The column types, each with the Java class that represents its values. */
public enum TypeKind {
  BOOLEAN(1, Boolean.class),
  SMALLINT(2, Short.class),
  INTEGER(3, Integer.class),
  BIGINT(4, Long.class),
  FLOAT(5, Float.class),
  DOUBLE(6, Double.class),
  DECIMAL(7, BigDecimal.class),
  VARCHAR(8, String.class),
  BLOB(9, byte[].class),
  UUID(10, java.util.UUID.class),
  JSON(11, String.class),
  DATE(12, LocalDate.class),
  TIMESTAMP(13, LocalDateTime.class),
  TIMESTAMPTZ(14, Instant.class),
  /** A stored list has scalars or lists as elements, and is encoded by {@link ListWriter}. */
  LIST(15, byte[].class),
  /** Stored as {@link LeafColumns}, so it has no values of its own. */
  STRUCT(16, Void.class),
  /** Stored as {@link LeafColumns}, so it has no values of its own. */
  MAP(17, Void.class);

  private static final List<TypeKind> KINDS = List.of(values());

  public static final List<TypeKind> SCALARS =
      KINDS.stream().filter(kind -> !kind.isNested()).toList();

  private final int code;
  private final Class<?> javaClass;

  TypeKind(int code, Class<?> javaClass) {
    this.code = code;
    this.javaClass = javaClass;
  }

  /** Returns the number that identifies this type in stored schemas. */
  public int getCode() {
    return code;
  }

  public Class<?> getJavaClass() {
    return javaClass;
  }

  public boolean isNested() {
    return this == LIST || this == STRUCT || this == MAP;
  }

  /** Returns the error for a declared type where only that of a leaf column can occur. */
  public IllegalArgumentException createNotStoredError() {
    return new IllegalArgumentException("no leaf column has kind=" + this);
  }

  static TypeKind fromCode(int code) {
    for (TypeKind kind : KINDS) {
      if (kind.code == code) {
        return kind;
      }
    }
    throw Messages.createUnknownKindError("ColumnType");
  }
}
