package dev.lockstep.executor.expression;

import static dev.lockstep.executor.expression.UnsupportedPlanException.checkSupported;
import static java.util.Objects.requireNonNull;

import com.google.common.primitives.Longs;
import com.google.protobuf.ByteString;
import dev.lockstep.executor.expression.Expression.Constant;
import dev.lockstep.executor.expression.ValueType.Kind;
import dev.lockstep.format.schema.ColumnType;
import dev.lockstep.scan.vector.Vector;
import java.math.BigInteger;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Reads SQL literals, with the types that DuckDB gives them. */
public final class Literals {
  private static final Pattern NUMBER = Pattern.compile("-?(\\d+)(?:\\.(\\d+))?");
  private static final Pattern DECIMAL_TYPE = Pattern.compile("DECIMAL\\((\\d+),(\\d+)\\)");
  private static final String CAST_PREFIX = "CAST(";
  private static final String CAST_SEPARATOR = " AS ";

  private static final String BLOB_PREFIX = "unhex('";

  private Literals() {}

  /**
   * Reads a number, string, BLOB, boolean or NULL, or a {@code CAST} of one. A string is a VARCHAR.
   */
  public static Constant parse(String sql) {
    if (sql.length() > 1 && sql.startsWith("'") && sql.endsWith("'")) {
      String quoted = sql.substring(1, sql.length() - 1);
      checkSupported(quoted.replace("''", "").indexOf('\'') < 0, "literal");
      return new Constant(quoted.replace("''", "'"), ValueType.VARCHAR);
    }
    if (sql.startsWith(BLOB_PREFIX) && sql.endsWith("')")) {
      return new Constant(
          ByteString.fromHex(sql.substring(BLOB_PREFIX.length(), sql.length() - 2)),
          ValueType.of(Kind.BLOB));
    }
    int separatorIndex = sql.lastIndexOf(CAST_SEPARATOR);
    if (sql.startsWith(CAST_PREFIX) && sql.endsWith(")") && separatorIndex > 0) {
      return Constants.cast(
          parse(sql.substring(CAST_PREFIX.length(), separatorIndex)),
          parseType(sql.substring(separatorIndex + CAST_SEPARATOR.length(), sql.length() - 1)));
    }
    return switch (sql) {
      case "NULL" -> new Constant(null, ValueType.INTEGER);
      case "true" -> new Constant(1L, ValueType.BOOLEAN);
      case "false" -> new Constant(0L, ValueType.BOOLEAN);
      default -> parseNumber(sql);
    };
  }

  private static Constant parseNumber(String sql) {
    // Most parameters are integers, which need neither a regular expression nor a BigInteger.
    Long integer = sql.length() <= ColumnType.MAX_DECIMAL_PRECISION ? Longs.tryParse(sql) : null;
    if (integer != null) {
      // The magnitude decides, so the least INTEGER is a BIGINT.
      boolean isInteger = integer >= -Integer.MAX_VALUE && integer <= Integer.MAX_VALUE;
      return new Constant(integer, isInteger ? ValueType.INTEGER : ValueType.BIGINT);
    }
    Matcher number = NUMBER.matcher(sql);
    checkSupported(number.matches(), "literal");
    int scale = number.end(2) - number.start(2);
    int precision = number.end(1) - number.start(1) + scale;
    checkSupported(precision <= ColumnType.MAX_DECIMAL_PRECISION, "literal above 38 digits");
    BigInteger unscaled = new BigInteger(sql.replace(".", ""));
    ValueType type =
        scale > 0 ? new ValueType(Kind.DECIMAL, precision, scale) : ValueType.of(Kind.HUGEINT);
    return new Constant(Vector.narrowInteger(unscaled), type);
  }

  private static ValueType parseType(String name) {
    Matcher decimal = DECIMAL_TYPE.matcher(name);
    return decimal.matches()
        ? new ValueType(
            Kind.DECIMAL,
            Integer.parseInt(requireNonNull(decimal.group(1))),
            Integer.parseInt(requireNonNull(decimal.group(2))))
        : ValueType.of(ValueType.parseKind(name));
  }
}
