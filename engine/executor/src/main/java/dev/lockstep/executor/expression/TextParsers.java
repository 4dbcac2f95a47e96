package dev.lockstep.executor.expression;

import static dev.lockstep.executor.expression.UnsupportedPlanException.checkSupported;

import com.google.common.base.Ascii;
import com.google.common.math.LongMath;
import dev.lockstep.executor.expression.ValueType.Kind;
import dev.lockstep.format.schema.Timestamps;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.RoundingMode;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.util.UUID;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Casts from the usual spellings of values. DuckDB reads or refuses all others. */
final class TextParsers {
  private static final Pattern INTEGER = Pattern.compile("-?\\d{1,38}");
  private static final Pattern DECIMAL = Pattern.compile("-?\\d{1,38}(\\.\\d{1,38})?");
  private static final Pattern FLOATING =
      Pattern.compile("-?\\d{1,38}(\\.\\d{1,38})?([eE][-+]?\\d{1,3})?");
  private static final Pattern UUID_TEXT =
      Pattern.compile("\\p{XDigit}{8}(-\\p{XDigit}{4}){3}-\\p{XDigit}{12}");
  private static final Pattern TEMPORAL =
      Pattern.compile(
          "(\\d{4})-(\\d\\d)-(\\d\\d)(?:[ T](\\d\\d):(\\d\\d)(?::(\\d\\d)(?:\\.(\\d{1,6}))?(Z| UTC|[-+]\\d\\d(?::\\d\\d)?)?)?)?");

  private TextParsers() {}

  static Function<String, Object> getParser(ValueType type) {
    return switch (type.kind()) {
      case BOOLEAN -> TextParsers::parseBoolean;
      case TINYINT, SMALLINT, INTEGER, BIGINT, HUGEINT ->
          text -> type.checkRange(new BigInteger(checkFormat(INTEGER, text)));
      case DECIMAL ->
          text ->
              type.checkRange(
                  new BigDecimal(checkFormat(DECIMAL, text))
                      .setScale(type.scale(), RoundingMode.HALF_UP)
                      .unscaledValue());
      case FLOAT -> text -> checkFinite(Float.parseFloat(checkFormat(FLOATING, text)));
      case DOUBLE -> text -> checkFinite(Double.parseDouble(checkFormat(FLOATING, text)));
      case UUID -> text -> UUID.fromString(checkFormat(UUID_TEXT, text));
      case DATE, TIMESTAMP, TIMESTAMPTZ -> text -> parseTemporal(text, type.kind());
      case INTERVAL -> Interval::parse;
      case JSON -> JsonFunctions::checkDocument;
      case VARCHAR, BLOB, BIGNUM, NESTED ->
          throw new UnsupportedPlanException("cast of text to " + type);
    };
  }

  private static long parseBoolean(String text) {
    return switch (Ascii.toLowerCase(text)) {
      case "true", "t", "1" -> 1;
      case "false", "f", "0" -> 0;
      default -> throw new UnsupportedPlanException("boolean format");
    };
  }

  static double checkFinite(double value) {
    checkSupported(Double.isFinite(value), "floating-point overflow");
    return value;
  }

  private static long parseTemporal(String text, Kind kind) {
    Matcher fields = match(TEMPORAL, text);
    LocalDateTime time =
        LocalDateTime.of(
            getField(fields, 1),
            getField(fields, 2),
            getField(fields, 3),
            getField(fields, 4),
            getField(fields, 5),
            getField(fields, 6));
    String offset = fields.group(8);
    int offsetSeconds =
        offset == null || offset.equals(" UTC") ? 0 : ZoneOffset.of(offset).getTotalSeconds();
    checkSupported(
        time.getYear() > 0 && (offsetSeconds == 0 || kind == Kind.TIMESTAMPTZ), "timestamp format");
    long fractionMicros =
        getField(fields, 7) * LongMath.pow(10, 6 - (fields.end(7) - fields.start(7)));
    return kind == Kind.DATE
        ? time.toLocalDate().toEpochDay()
        : Timestamps.toMicros(time.minusSeconds(offsetSeconds)) + fractionMicros;
  }

  private static int getField(Matcher fields, int group) {
    String digits = fields.group(group);
    return digits == null ? 0 : Integer.parseInt(digits);
  }

  private static String checkFormat(Pattern pattern, String text) {
    var _ = match(pattern, text);
    return text;
  }

  private static Matcher match(Pattern pattern, String text) {
    Matcher matcher = pattern.matcher(text);
    checkSupported(matcher.matches(), "cast of text in an unusual format");
    return matcher;
  }
}
