package dev.lockstep.transaction.sql;

import com.google.common.collect.ImmutableListMultimap;
import com.google.common.primitives.Ints;
import dev.lockstep.common.ErrorCode;
import dev.lockstep.common.LockstepException;
import dev.lockstep.format.schema.ColumnType;
import dev.lockstep.format.schema.TypeKind;
import dev.lockstep.sql.lexer.Token;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** Parses column types, with the aliases that DuckDB and PostgreSQL users write. */
public final class TypeParser {

  private static final int TIMESTAMP_PRECISION = 6;

  /** A spelling precedes every spelling that is a prefix of it. */
  private static final ImmutableListMultimap<TypeKind, String> SPELLINGS =
      ImmutableListMultimap.<TypeKind, String>builder()
          .putAll(TypeKind.BOOLEAN, "BOOLEAN", "BOOL")
          .putAll(TypeKind.SMALLINT, "SMALLINT", "INT2", "INT16", "SHORT")
          .putAll(TypeKind.INTEGER, "INTEGER", "INT", "INT4", "INT32")
          .putAll(TypeKind.BIGINT, "BIGINT", "INT8", "INT64", "LONG")
          .putAll(TypeKind.FLOAT, "FLOAT", "REAL", "FLOAT4")
          .putAll(TypeKind.DOUBLE, "DOUBLE PRECISION", "DOUBLE", "FLOAT8")
          .putAll(TypeKind.DECIMAL, "DECIMAL", "NUMERIC", "DEC")
          .putAll(TypeKind.VARCHAR, "VARCHAR", "TEXT", "STRING", "CHARACTER VARYING")
          .putAll(TypeKind.VARCHAR, "CHARACTER", "CHAR", "BPCHAR")
          .putAll(TypeKind.BLOB, "BLOB", "BYTEA", "BINARY", "VARBINARY")
          .putAll(TypeKind.UUID, "UUID")
          .putAll(TypeKind.JSON, "JSON")
          .putAll(TypeKind.DATE, "DATE")
          .putAll(TypeKind.TIMESTAMPTZ, "TIMESTAMPTZ", "TIMESTAMP WITH TIME ZONE")
          .putAll(TypeKind.TIMESTAMP, "TIMESTAMP WITHOUT TIME ZONE", "TIMESTAMP", "DATETIME")
          .build();

  private TypeParser() {}

  /** Consumes a type name, without any arguments. */
  public static Optional<TypeKind> acceptKind(TokenCursor cursor) {
    for (Map.Entry<TypeKind, String> spelling : SPELLINGS.entries()) {
      if (cursor.accept(spelling.getValue())) {
        return Optional.of(spelling.getKey());
      }
    }
    return Optional.empty();
  }

  public static ColumnType parseType(TokenCursor cursor) {
    TypeKind kind =
        acceptKind(cursor)
            .orElseThrow(
                () -> cursor.createSyntaxError("one of the column types " + TypeKind.SCALARS));
    ColumnType type = parseArguments(cursor, kind);
    cursor.rejectUnsupported("store nested values in a JSON column", "[", "ARRAY");
    return type;
  }

  private static ColumnType parseArguments(TokenCursor cursor, TypeKind kind) {
    List<Integer> arguments =
        cursor.isAt("(") ? cursor.readParenthesizedList(() -> readInteger(cursor)) : List.of();
    if (kind == TypeKind.DECIMAL && arguments.size() <= 2) {
      return createDecimal(arguments);
    }
    boolean isTimestamp = kind == TypeKind.TIMESTAMP || kind == TypeKind.TIMESTAMPTZ;
    if (isTimestamp && arguments.equals(List.of(TIMESTAMP_PRECISION))) {
      return ColumnType.of(cursor.accept("WITH TIME ZONE") ? TypeKind.TIMESTAMPTZ : kind);
    }
    // In DuckDB's dialect VARCHAR(n) is another spelling of VARCHAR, not a length constraint.
    if (arguments.isEmpty() || (kind == TypeKind.VARCHAR && arguments.size() == 1)) {
      return ColumnType.of(kind);
    }
    throw new LockstepException(
        ErrorCode.INVALID_SQL, "type %s does not take arguments %s".formatted(kind, arguments));
  }

  private static ColumnType createDecimal(List<Integer> arguments) {
    if (arguments.isEmpty()) {
      throw new LockstepException(
          ErrorCode.INVALID_SQL,
          "a DECIMAL or NUMERIC column needs a precision and scale, such as DECIMAL(18,3), because values are rounded to the scale");
    }
    try {
      return ColumnType.ofDecimal(arguments.get(0), arguments.size() == 2 ? arguments.get(1) : 0);
    } catch (IllegalArgumentException e) {
      throw new LockstepException(ErrorCode.INVALID_SQL, String.valueOf(e.getMessage()), e);
    }
  }

  private static int readInteger(TokenCursor cursor) {
    return cursor
        .acceptToken(Token.Kind.NUMBER)
        .map(token -> Ints.tryParse(token.text()))
        .orElseThrow(() -> cursor.createSyntaxError("an integer"));
  }
}
