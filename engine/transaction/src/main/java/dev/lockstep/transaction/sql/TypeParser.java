package dev.lockstep.transaction.sql;

import static com.google.common.base.Preconditions.checkArgument;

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
    try {
      return parseType(cursor, 0);
    } catch (IllegalArgumentException e) {
      throw new LockstepException(ErrorCode.INVALID_SQL, String.valueOf(e.getMessage()), e);
    }
  }

  /** The exact limit of the depth is checked with the column, whose path the error then names. */
  private static ColumnType parseType(TokenCursor cursor, int depth) {
    checkDepth(depth);
    ColumnType type;
    if (cursor.accept("STRUCT") || cursor.accept("ROW")) {
      type =
          ColumnType.ofStruct(
              cursor.readParenthesizedList(
                  () ->
                      new ColumnType.Field(
                          0, cursor.readIdentifier("a field name"), parseType(cursor, depth + 1))));
    } else if (cursor.accept("MAP")) {
      List<ColumnType> types = cursor.readParenthesizedList(() -> parseType(cursor, depth + 1));
      checkArgument(types.size() == 2, "MAP takes the types of its keys and of its values");
      type = ColumnType.ofMap(types.getFirst(), types.getLast());
    } else {
      type = parseScalarType(cursor);
    }
    for (int listDepth = depth + 1; cursor.accept("[ ]") || cursor.accept("ARRAY"); listDepth++) {
      checkDepth(listDepth);
      type = ColumnType.ofList(type);
    }
    cursor.rejectUnsupported("a list has no fixed length, so write []", "[");
    return type;
  }

  private static void checkDepth(int depth) {
    checkArgument(
        depth <= 2 * ColumnType.MAX_NESTING_DEPTH,
        "a type exceeds the limit of %s nesting levels",
        ColumnType.MAX_NESTING_DEPTH);
  }

  private static ColumnType parseScalarType(TokenCursor cursor) {
    TypeKind kind =
        acceptKind(cursor)
            .orElseThrow(
                () ->
                    cursor.createSyntaxError(
                        "one of the column types " + TypeKind.SCALARS + ", STRUCT or MAP"));
    return parseArguments(cursor, kind);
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
    return ColumnType.ofDecimal(arguments.get(0), arguments.size() == 2 ? arguments.get(1) : 0);
  }

  private static int readInteger(TokenCursor cursor) {
    return cursor
        .acceptToken(Token.Kind.NUMBER)
        .map(token -> Ints.tryParse(token.text()))
        .orElseThrow(() -> cursor.createSyntaxError("an integer"));
  }
}
