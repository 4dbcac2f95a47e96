package dev.lockstep.sql.postgres.parser;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Ascii;
import com.google.common.base.Utf8;
import com.google.common.primitives.Ints;
import dev.lockstep.sql.postgres.Context;
import dev.lockstep.sql.postgres.DialectException;
import dev.lockstep.sql.postgres.Expression;
import dev.lockstep.sql.postgres.SqlType;
import dev.lockstep.sql.postgres.SqlType.Kind;
import dev.lockstep.sql.postgres.cast.Casts;
import dev.lockstep.sql.postgres.cast.Numerics;
import dev.lockstep.sql.postgres.cast.OidAliases;
import dev.lockstep.sql.postgres.function.Templates;
import dev.lockstep.sql.postgres.operator.ArrayOperators;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * A type as a statement spells it.
 *
 * @param name PostgreSQL's internal name, which labels a cast
 * @param type for a numeric without a precision, {@link SqlType#UNSCALED_NUMERIC}
 */
public record TypeName(String name, SqlType type, List<Integer> modifiers) {
  private static final int MAX_REAL_PRECISION = 24;
  private static final int MAX_SECOND_PRECISION = 6;
  private static final Set<String> INTERVAL_FIELDS =
      Set.of("year", "month", "day", "hour", "minute", "second");
  private static final Set<String> UNSUPPORTED_TYPES =
      Set.of(
          "bit",
          "varbit",
          "money",
          "timetz",
          "inet",
          "cidr",
          "macaddr",
          "xml",
          "point",
          "tsvector",
          "tsquery",
          "jsonpath",
          "int4range",
          "int8range",
          "numrange",
          "daterange",
          "tsrange",
          "tstzrange");
  private static final Map<String, TypeName> TYPES = new HashMap<>();

  static {
    addType(SqlType.BOOLEAN, "bool", "boolean");
    addType(SqlType.SMALLINT, "int2", "smallint", "int16", "short");
    addType(SqlType.INTEGER, "int4", "integer", "int", "int32");
    addType(SqlType.BIGINT, "int8", "bigint", "int64", "long");
    addType(SqlType.BIGINT, "oid");
    OidAliases.TYPES.forEach((name, type) -> addType(type, name));
    addType(SqlType.UNSCALED_NUMERIC, "numeric", "decimal", "dec");
    addType(SqlType.REAL, "float4", "real");
    addType(SqlType.DOUBLE, "float8", "float", "double");
    addType(SqlType.TEXT, "text", "string");
    addType(SqlType.TEXT, "name");
    addType(SqlType.TEXT, "varchar");
    addType(SqlType.TEXT, "bpchar", "char", "character");
    addType(SqlType.BYTEA, "bytea");
    addType(SqlType.UUID, "uuid");
    addType(SqlType.JSON, "json");
    addType(SqlType.JSONB, "jsonb");
    addType(SqlType.DATE, "date");
    addType(SqlType.TIME, "time");
    addType(SqlType.TIMESTAMP, "timestamp", "datetime");
    addType(SqlType.TIMESTAMPTZ, "timestamptz");
    addType(SqlType.INTERVAL, "interval");
  }

  private static void addType(SqlType type, String... spellings) {
    for (String spelling : spellings) {
      TYPES.put(spelling, new TypeName(spellings[0], type, List.of()));
    }
  }

  public static TypeName fromInternalName(String name) {
    return requireNonNull(TYPES.get(name));
  }

  static boolean isAtKnownType(Cursor cursor) {
    return cursor.isAtAny(TYPES.keySet());
  }

  static TypeName read(Cursor cursor) {
    TypeName scalar = readScalar(cursor);
    if (scalar.type.kind() == Kind.INTERVAL && cursor.isAtAny(INTERVAL_FIELDS)) {
      throw createIntervalFieldsError();
    }
    SqlType type =
        cursor.accept("array") && !cursor.isAt("[") ? scalar.type.toArrayType() : scalar.type;
    while (cursor.isAt("[")) {
      cursor.skipItem();
      type = type.toArrayType();
    }
    if (scalar.type.kind() == Kind.JSONB && type.kind() == Kind.ARRAY) {
      throw DialectException.createUnsupported("type jsonb[]", "use a jsonb array");
    }
    return new TypeName(scalar.name, type, scalar.modifiers);
  }

  static TypeName readScalar(Cursor cursor) {
    int start = cursor.getPosition();
    String spelling = cursor.readQualifiedName().getLast();
    if (!TYPES.containsKey(spelling) && !UNSUPPORTED_TYPES.contains(spelling)) {
      if (spelling.equals("bignum") || spelling.equals("varint")) {
        throw DialectException.createUnsupported("type " + spelling, "use numeric");
      }
      String name = Ascii.toUpperCase(cursor.copyFrom(start).strip());
      return new TypeName(
          spelling,
          SqlType.fromEngineName(name + (cursor.isAt("(") ? cursor.copyItem().strip() : "")),
          List.of());
    }
    cursor.accept("precision");
    spelling = cursor.accept("varying") && !spelling.equals("bit") ? "varchar" : spelling;
    List<Integer> modifiers =
        cursor.accept("(") ? cursor.readListUntil(")", () -> readModifier(cursor)) : List.of();
    if (!cursor.accept("without", "time", "zone") && cursor.accept("with", "time", "zone")) {
      spelling += "tz";
    } else if (spelling.equals("float")
        && !modifiers.isEmpty()
        && modifiers.getFirst() <= MAX_REAL_PRECISION) {
      spelling = "real";
    } else if (spelling.startsWith("char") && modifiers.isEmpty()) {
      modifiers = List.of(1);
    }
    TypeName known = TYPES.get(spelling);
    if (known == null) {
      throw DialectException.createUnsupported(
          "type " + spelling, "use text, a number type or timestamptz");
    }
    if (known.name.equals("bpchar") && !modifiers.equals(List.of(1))) {
      throw DialectException.createUnsupported(
          "the blank-padded type character(n)", "use text or varchar(n)");
    }
    return new TypeName(
        known.name,
        known.type.kind() == Kind.NUMERIC && !modifiers.isEmpty()
            ? createDecimal(modifiers)
            : known.type,
        modifiers);
  }

  private static SqlType createDecimal(List<Integer> modifiers) {
    int precision = modifiers.getFirst();
    int scale = modifiers.size() > 1 ? modifiers.get(1) : 0;
    if (precision < 1 || precision > SqlType.MAX_PRECISION || scale > precision) {
      throw DialectException.createUnsupported(
          "numeric(%d,%d)".formatted(precision, scale),
          "use a precision from 1 to 38, and a scale that is at most the precision");
    }
    return SqlType.ofDecimal(precision, scale);
  }

  private static int readModifier(Cursor cursor) {
    Integer value = Ints.tryParse(cursor.peekToken(0).text());
    if (value == null) {
      throw cursor.createSyntaxError();
    }
    cursor.skipItem();
    return value;
  }

  static DialectException createIntervalFieldsError() {
    return DialectException.createUnsupported(
        "an interval with a field qualifier",
        "write the units in the string, as in INTERVAL '1 day 2 hours'");
  }

  /** Returns the explicit cast of {@code value} to this type. */
  public Expression castValue(Context context, Expression value) {
    // Only a blank has padding semantics, and tools compare catalog columns with 'p'::char.
    if (name.equals("bpchar")
        && !value.isNull()
        && !value.isUnboundParameter()
        && value.findConstant().filter(text -> text.matches("\\S")).isEmpty()) {
      throw DialectException.createUnsupported("a cast to character", "use left(value, 1)");
    }
    Expression result;
    if (type.equals(SqlType.UNSCALED_NUMERIC)) {
      result = context.castToNumeric(value);
    } else if (name.equals("numeric") && modifiers.isEmpty()) {
      result =
          value.getElements().isEmpty()
              ? context.cast(value, SqlType.STORED_NUMERIC.toArrayType())
              : ArrayOperators.createArray(
                  context, value.getElements().stream().map(context::castToNumeric).toList());
    } else if (!TYPES.containsKey(name)) {

      result =
          value.getType().isUnscaled() && type.isNumber()
              ? context.cast(value, type)
              : Casts.renderCast(Numerics.replaceKeys(context, value), type);
    } else {
      result = applyModifier(context, context.cast(value, type));
    }
    // A bare integer in ORDER BY or GROUP BY would be a position. A parameter has a cast.
    if (result.findSlot().isEmpty()
        && result.findConstant().filter(result.getSql()::equals).isPresent()) {
      result = Casts.renderConstantCast(result, result.getType());
    }
    result = result.withDefaultLabel(value, name);
    if (modifiers.isEmpty()) {
      return result;
    }
    return type.kind() == Kind.TEXT
        ? result.withMaxLength(modifiers.getFirst())
        : result.withDeclaredPrecision();
  }

  private Expression applyModifier(Context context, Expression value) {
    if (name.equals("name")
        && type.kind() == Kind.TEXT
        && value.findConstant().filter(text -> Utf8.encodedLength(text) <= 63).isEmpty()) {
      return Templates.expandTemplate(
          type,
          Templates.failIf(
              "strlen(left(%1$s, 63)) > 63",
              "22001: a name has at most 63 bytes", "left(%1$s, 63)"),
          value);
    }
    if (modifiers.isEmpty() || name.equals("numeric") || name.startsWith("float")) {
      return value;
    }
    int modifier = modifiers.getFirst();
    if (type.kind() == Kind.TEXT) {
      return context.format(type, "left(%s, " + modifier + ")", value);
    }
    if (modifier >= MAX_SECOND_PRECISION && type.kind() != Kind.ARRAY) {
      return value;
    }
    if (!type.isDateOrTimestamp()) {
      throw DialectException.createUnsupported(
          "a precision or length on " + type.getDisplayName(), "omit it");
    }
    // PostgreSQL rounds half away from its epoch, 2000-01-01.
    return context.format(
        type,
        "CASE WHEN isfinite(%1$s) THEN CAST(make_timestamp(round(epoch_us(%1$s) - 946684800000000, "
            + (modifier - MAX_SECOND_PRECISION)
            + ") + 946684800000000) AS "
            + type.engineName()
            + ") ELSE %1$s END",
        value);
  }
}
