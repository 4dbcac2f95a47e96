package dev.lockstep.sql.postgres.function;

import static dev.lockstep.sql.postgres.Expression.ofString;
import static dev.lockstep.sql.postgres.SqlType.TEXT;
import static dev.lockstep.sql.postgres.SqlType.TIMESTAMP;
import static dev.lockstep.sql.postgres.SqlType.TIMESTAMPTZ;
import static dev.lockstep.sql.postgres.function.Templates.castResult;
import static dev.lockstep.sql.postgres.function.Templates.concatenateParts;
import static dev.lockstep.sql.postgres.function.Templates.expandTemplate;
import static dev.lockstep.sql.postgres.function.Templates.failIf;
import static dev.lockstep.sql.postgres.function.Templates.resolveArgument;
import static java.util.Objects.requireNonNull;

import com.google.common.base.Ascii;
import com.google.common.base.Splitter;
import dev.lockstep.sql.postgres.Call;
import dev.lockstep.sql.postgres.Context;
import dev.lockstep.sql.postgres.DialectException;
import dev.lockstep.sql.postgres.Expression;
import dev.lockstep.sql.postgres.SqlType.Kind;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Compiles the date and time patterns of to_char, to_date and to_timestamp. */
final class DateFormats {
  /** The alternatives are ordered so that a keyword precedes its prefixes. */
  private static final String KEYWORDS =
      "A\\.D\\.|A\\.M\\.|AD|AM|B\\.C\\.|BC|CC|DAY|DDD|DD|DY|D|FF[1-6]|FX|HH24|HH12|HH|IDDD|ID|IW|"
          + "IYYY|IYY|IY|I|J|MI|MM|MONTH|MON|MS|OF|P\\.M\\.|PM|Q|RM|SSSSS|SSSS|SS|TZH|TZM|TZ|US|WW|"
          + "W|Y,YYY|YYYY|YYY|YY|Y";

  private static final Pattern TOKEN =
      Pattern.compile(
          "(?s)(?<prefix>FM|fm|TM|tm)?(?<keyword>Month|Mon|Day|Dy|"
              + KEYWORDS
              + "|"
              + Ascii.toLowerCase(KEYWORDS)
              + ")(?:(?<ordinal>TH|th)|SP)?|(?:FM|fm|TM|tm)?(?:\"(?<quoted>(?:\\\\.|[^\"])*+)\"?|\\\\(?=\")(?<quote>.)|(?<literal>.))");

  /** The specifiers of strptime. */
  private static final Map<String, String> INPUT_SPECIFIERS =
      Splitter.on(' ')
          .withKeyValueSeparator('=')
          .split(
              "YYYY=%Y MM=%m DD=%d DDD=%j HH24=%H HH12=%I HH=%I MI=%M SS=%S MS=%g US=%f FF6=%f AM=%p PM=%p MONTH=%B MON=%b DAY=%A DY=%a");

  /** Matches a format of strptime that has a date, and then at most a 24-hour time. */
  private static final Pattern DATE_AND_TIME_FORMAT =
      Pattern.compile("(?<date>(?:[-/., ]*+%[YmdBb])++)(?<time>[ T]%H(?:[:.]%[MSgf])*+)?");

  /** A pattern keyword, or literal text if {@code keyword} is empty. */
  private record Token(String keyword, String text, boolean isPadded, boolean isOrdinal) {}

  /** A numeric field of the local timestamp {@code %1$s}, padded with zeros to {@code width}. */
  private record NumberField(String template, int width) {}

  private DateFormats() {}

  private static List<Token> parsePattern(String pattern) {
    List<Token> tokens = new ArrayList<>();
    Matcher matcher = TOKEN.matcher(pattern);
    while (matcher.find()) {
      String keyword = matcher.group("keyword");
      String quoted = matcher.group("quoted");
      String literal = matcher.group("literal");
      tokens.add(
          keyword != null
              ? new Token(
                  Ascii.toUpperCase(keyword),
                  requireNonNull(matcher.group())
                      .substring(matcher.start("keyword") - matcher.start()),
                  matcher.group("prefix") == null,
                  matcher.group("ordinal") != null)
              : new Token(
                  "",
                  quoted != null
                      ? quoted.replaceAll("\\\\(.)", "$1")
                      : literal != null ? literal : "\"",
                  false,
                  false));
    }
    return tokens;
  }

  static Expression formatDateTime(Call call) {
    Context context = call.context();
    Expression value = call.getArgument(0);

    boolean isInterval = value.getKind() == Kind.INTERVAL || value.getKind() == Kind.TIME;
    boolean isInstant = !isInterval && value.getKind() != Kind.TIMESTAMP;
    Expression original = isInstant ? context.cast(value, TIMESTAMPTZ) : value;
    Expression local = isInstant ? context.toLocal(original, context.getTimeZone()) : value;
    List<String> parts = new ArrayList<>();
    for (Token token : parsePattern(call.requireConstant(1, ""))) {
      parts.add(
          switch (token.keyword()) {
            case "" -> ofString(token.text()).getSql().replace("%", "%%");
            case "FX" -> "''";
            case "TZ" -> isInstant ? applyCase(token, getZoneAbbreviation(context)) : "''";
            default -> formatField(token, isInterval);
          });
    }
    String template = parts.isEmpty() ? "NULL" : "(" + String.join(" || ", parts) + ")";
    return castResult(
        expandTemplate(
            TEXT,
            "CASE WHEN "
                + (isInterval ? "%1$s IS NOT NULL" : "isfinite(%2$s)")
                + " THEN "
                + template
                + " END",
            local,
            original),
        TEXT);
  }

  private static String getZoneAbbreviation(Context context) {
    if (!context.isUtc()) {
      throw DialectException.createUnsupported("the pattern TZ outside UTC", "use OF");
    }
    return "'UTC'";
  }

  private static String formatField(Token token, boolean isInterval) {
    if (isInterval && !token.keyword().matches("Y+|MM|DD|HH.*|MI|S+|MS|US|FF.|[AP]\\.?M\\.?")) {
      throw DialectException.createUnsupported(
          "the pattern " + token.text() + " for an interval or a time", "use extract");
    }
    String offset = "((epoch_us(%1$s) - epoch_us(%2$s)) // 60000000)";
    String offsetHours =
        "CASE WHEN "
            + offset
            + " < 0 THEN '-' ELSE '+' END || printf('%%"
            + (token.isPadded() ? "02" : "")
            + "d', abs"
            + offset
            + " // 60)";
    String offsetMinutes = "printf('%%02d', abs" + offset + " %% 60)";
    return switch (token.keyword()) {
      case "MONTH" -> padName(token, "monthname(%1$s)", 9);
      case "DAY" -> padName(token, "dayname(%1$s)", 9);
      case "MON" -> applyCase(token, "strftime(%1$s, '%%b')");
      case "DY" -> applyCase(token, "strftime(%1$s, '%%a')");
      case "RM" ->
          padName(
              token, "string_split('I II III IV V VI VII VIII IX X XI XII', ' ')[month(%1$s)]", 4);
      case "AM", "PM" -> applyCase(token, "if(hour(%1$s) %% 24 >= 12, 'PM', 'AM')");
      case "A.M.", "P.M." -> applyCase(token, "if(hour(%1$s) %% 24 >= 12, 'P.M.', 'A.M.')");
      case "AD", "BC" -> applyCase(token, "if(year(%1$s) > 0, 'AD', 'BC')");
      case "A.D.", "B.C." -> applyCase(token, "if(year(%1$s) > 0, 'A.D.', 'B.C.')");
      case "TZH" -> offsetHours;
      case "TZM" -> offsetMinutes;
      case "OF" -> offsetHours + " || replace(':' || " + offsetMinutes + ", ':00', '')";
      default -> formatNumberField(token, getNumberField(token.keyword(), isInterval), isInterval);
    };
  }

  private static NumberField getNumberField(String keyword, boolean isInterval) {
    String year = isInterval ? "year(%1$s)" : "greatest(year(%1$s), 1 - year(%1$s))";
    String lastDigits = " %% 1" + "0".repeat(keyword.length());
    return switch (keyword) {
      case "YYYY" -> new NumberField(year, 4);
      case "YYY", "YY", "Y" -> new NumberField(year + lastDigits, keyword.length());
      case "IYYY" -> new NumberField("isoyear(%1$s)", 4);
      case "IYY", "IY", "I" -> new NumberField("isoyear(%1$s)" + lastDigits, keyword.length());
      case "CC" -> new NumberField("century(%1$s)", 2);
      case "Q" -> new NumberField("quarter(%1$s)", 1);
      case "MM" -> new NumberField("month(%1$s)", 2);
      case "IW" -> new NumberField("week(%1$s)", 2);
      case "WW" -> new NumberField("(dayofyear(%1$s) + 6) // 7", 2);
      case "W" -> new NumberField("(day(%1$s) + 6) // 7", 1);
      case "DDD" -> new NumberField("dayofyear(%1$s)", 3);
      case "IDDD" -> new NumberField("(week(%1$s) - 1) * 7 + isodow(%1$s)", 3);
      case "DD" -> new NumberField("day(%1$s)", 2);
      case "D" -> new NumberField("dayofweek(%1$s) + 1", 1);
      case "ID" -> new NumberField("isodow(%1$s)", 1);
      case "J" -> new NumberField("CAST(julian(CAST(%1$s AS DATE)) AS BIGINT)", 1);
      case "HH24" -> new NumberField("hour(%1$s)", 2);
      case "HH", "HH12" -> new NumberField("coalesce(nullif(hour(%1$s) %% 12, 0), 12)", 2);
      case "MI" -> new NumberField("minute(%1$s)", 2);
      case "SS" -> new NumberField("second(%1$s)", 2);
      case "SSSS", "SSSSS" ->
          new NumberField("hour(%1$s) * 3600 + minute(%1$s) * 60 + second(%1$s)", 1);
      case "MS" -> getFractionField(3);
      case "US" -> getFractionField(6);
      case "FF1", "FF2", "FF3", "FF4", "FF5", "FF6" -> getFractionField(keyword.charAt(2) - '0');
      default -> throw DialectException.createUnsupported("the pattern " + keyword, "use YYYY");
    };
  }

  private static NumberField getFractionField(int digitCount) {
    return new NumberField(
        "microsecond(%1$s) %% 1000000 // 1" + "0".repeat(6 - digitCount), digitCount);
  }

  private static String formatNumberField(Token token, NumberField field, boolean isInterval) {
    String number = "(" + field.template() + ")";
    String format =
        "printf('%%0"
            + (token.isPadded() || token.keyword().matches("MS|US|FF.") ? field.width() : 1)
            + "d', ";
    String digits =
        isInterval && token.keyword().matches("Y+|MM|HH.*|MI|SS")
            ? "if(" + number + " < 0, '-', '') || " + format + "abs" + number + ")"
            : format + number + ")";
    if (!token.isOrdinal()) {
      return digits;
    }
    String suffix =
        "if("
            + number
            + " %% 100 // 10 = 1, 'th', coalesce(['st', 'nd', 'rd'][abs"
            + number
            + " %% 10], 'th'))";
    return digits + " || " + (token.text().endsWith("TH") ? "upper(" + suffix + ")" : suffix);
  }

  private static String padName(Token token, String template, int width) {
    return applyCase(
        token, token.isPadded() ? "rpad(" + template + ", " + width + ", ' ')" : template);
  }

  private static String applyCase(Token token, String template) {
    if (token.text().startsWith(token.keyword())) {
      return "upper(" + template + ")";
    }
    return Ascii.isLowerCase(token.text().charAt(0)) ? "lower(" + template + ")" : template;
  }

  /** Returns the local timestamp in the text. Text that deviates from the pattern is an error. */
  static Expression parseTimestamp(Call call) {
    if (call.getArgument(1).isNull()) {
      return Templates.createNullResult(call, TIMESTAMP);
    }
    StringBuilder format = new StringBuilder();
    for (Token token : parsePattern(call.requireConstant(1, "YYYY"))) {
      String specifier =
          token.keyword().isEmpty()
              ? token.text().replace("%", "%%")
              : INPUT_SPECIFIERS.get(token.keyword());
      if (specifier == null || token.isOrdinal()) {
        throw DialectException.createUnsupported(
            "the pattern " + token.text() + " in " + call.name(),
            "cast ISO 8601 text, or use " + String.join(", ", INPUT_SPECIFIERS.keySet()));
      }
      format.append(specifier);
    }
    if (format.indexOf("%Y") < 0) {
      throw DialectException.createUnsupported(
          call.name() + " without YYYY", "add the year to the text, or cast it to time");
    }
    Expression text = resolveArgument(call, 0, TEXT);
    if (format.indexOf("%I") >= 0 && format.indexOf("%p") < 0) {
      format.append(' ').append(INPUT_SPECIFIERS.get("AM"));
      text = concatenateParts(List.of(text, ofString(" AM")));
    }
    // PostgreSQL ignores a time that only the text has, and takes a missing one for midnight.
    List<Expression> formats = new ArrayList<>(List.of(ofString(format.toString())));
    Matcher dateAndTime = DATE_AND_TIME_FORMAT.matcher(format);
    if (dateAndTime.matches()) {
      if (dateAndTime.group("time") == null) {
        text = expandTemplate(TEXT, "regexp_replace(%s, '[ T]\\d\\d?:\\d\\d.*', '')", text);
      } else {
        formats.add(ofString(requireNonNull(dateAndTime.group("date"))));
      }
    }
    // strptime also accepts the words infinity and epoch.
    return expandTemplate(
        TIMESTAMP,
        failIf(
            "NOT regexp_matches(%1$s, '[0-9]')",
            "22007: invalid value for \"YYYY\"", "strptime(%1$s, %2$s)"),
        text,
        Expression.ofArray(formats, format.toString()));
  }
}
