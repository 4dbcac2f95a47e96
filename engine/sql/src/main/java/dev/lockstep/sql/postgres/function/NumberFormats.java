package dev.lockstep.sql.postgres.function;

import static dev.lockstep.sql.postgres.Expression.ofString;
import static dev.lockstep.sql.postgres.SqlType.TEXT;
import static dev.lockstep.sql.postgres.function.Templates.castResult;
import static dev.lockstep.sql.postgres.function.Templates.expandTemplate;
import static dev.lockstep.sql.postgres.function.Templates.failIf;
import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.joining;

import com.google.common.base.Ascii;
import com.google.common.base.Splitter;
import dev.lockstep.sql.postgres.Call;
import dev.lockstep.sql.postgres.Context;
import dev.lockstep.sql.postgres.DialectException;
import dev.lockstep.sql.postgres.Expression;
import dev.lockstep.sql.postgres.SqlType;
import dev.lockstep.sql.postgres.SqlType.Kind;
import java.util.List;
import java.util.Objects;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/** Compiles the number patterns of to_char. */
final class NumberFormats {
  private static final String LITERAL = "(?:[^A-Z0-9.,\"\\\\]|\"[^\"\\\\]*\")*+";
  private static final Pattern FORMAT =
      Pattern.compile(
          "(?i)(?<fill>(?:FM)?)(?<prefix>"
              + LITERAL
              + ")(?<lateFill>(?:FM)?)(?<leadingSign>S?)"
              + "(?<integer>(?:[09]++(?:[,G][09]++)*+)?)(?:[.D](?=[09]))?(?<fraction>[09]*)"
              + "(?<trailingSign>S|MI|)(?<suffix>"
              + LITERAL
              + ")");

  private static final Pattern INPUT_FORMAT =
      Pattern.compile("(?i)([09]++(?:[,G][09]++)*+)(?:[.D]([09]+))?");

  private final MatchResult format;
  private final String integerPattern;
  private final String fractionPattern;
  private final String integerDigits;
  private final boolean isPadded;

  private NumberFormats(MatchResult format) {
    this.format = format;
    integerPattern = getPart("integer").replaceAll("[Gg]", ",");
    fractionPattern = getPart("fraction");
    integerDigits = integerPattern.replace(",", "");
    isPadded = getPart("fill").isEmpty() && getPart("lateFill").isEmpty();
  }

  static Expression formatNumber(Call call) {
    String pattern = call.requireConstant(1, "9");
    Matcher matcher = FORMAT.matcher(pattern);
    if (!matcher.matches()
        || matcher.start("integer") == matcher.end("integer")
        || pattern.matches("(?i).*S[09].*[09](S|MI).*")) {
      throw DialectException.createUnsupported(
          "the number pattern '" + pattern + "'",
          "use FM, 9, 0, a comma or G, a period or D, and S or MI, as in 'FM9,990.00'");
    }
    return new NumberFormats(matcher).formatValue(call.context(), call.getArgument(0));
  }

  /** Reads text whose digits and separators are all at positions where the pattern has them. */
  static Expression parseNumber(Call call) {
    Matcher pattern =
        INPUT_FORMAT.matcher(call.getArgument(1).isNull() ? "" : call.requireConstant(1, "9"));
    String advice = "remove the separators with replace and cast to numeric";
    if (!pattern.matches()) {
      throw DialectException.createUnsupported(
          "to_number with a pattern other than digits, G and D", advice);
    }
    String integerPattern = requireNonNull(pattern.group(1)).replaceAll("[Gg]", ",");
    String fractionPattern = Objects.requireNonNullElse(pattern.group(2), "");
    String regex =
        "-?(%s|\\d{1,%d})%s"
            .formatted(
                integerPattern.replaceAll("[09]", "\\\\d"),
                integerPattern.replace(",", "").length(),
                fractionPattern.isEmpty() ? "" : "(\\.\\d{1," + fractionPattern.length() + "})?");
    return call.context()
        .castToNumeric(
            expandTemplate(
                TEXT,
                failIf(
                    "NOT regexp_full_match(%1$s, %2$s)",
                    "0A000: to_number of text that deviates from the pattern is not supported; "
                        + advice,
                    "replace(%1$s, ',', '')"),
                Templates.resolveArgument(call, 0, TEXT),
                ofString(regex)));
  }

  private String getPart(String name) {
    return requireNonNull(format.group(name));
  }

  private Expression formatValue(Context context, Expression value) {
    int scale = fractionPattern.length();
    Expression text =
        value.getType().isFloat()
            ? formatFloat(value, scale)
            : castResult(
                context.cast(value, SqlType.ofDecimal(SqlType.MAX_PRECISION, scale)), TEXT);
    String digits = "ltrim(split_part(%1$s, '.', 1), '-0')";
    String overflow =
        (integerPattern + (scale > 0 ? "." : "") + fractionPattern).replaceAll("[09]", "#");
    String number =
        "CASE WHEN length("
            + digits
            + ") > "
            + integerDigits.length()
            + " THEN '"
            + overflow
            + "' ELSE "
            + formatInteger(digits)
            + formatFraction()
            + " END";
    String trailingSign = Ascii.toUpperCase(getPart("trailingSign"));
    boolean hasPlus = trailingSign.equals("S") || !getPart("leadingSign").isEmpty();
    String sign =
        "if(starts_with(%1$s, '-'), '-', '"
            + (hasPlus ? "+" : isPadded && trailingSign.equals("MI") ? " " : "")
            + "')";
    String signed = trailingSign.isEmpty() ? sign + " || " + number : number + " || " + sign;
    return expandTemplate(
        TEXT,
        "(%2$s || "
            + (isPadded ? "lpad(" + signed + ", " + (overflow.length() + 1) + ", ' ')" : signed)
            + " || %3$s)",
        text,
        ofString(getPart("prefix").replace("\"", "")),
        ofString(getPart("suffix").replace("\"", "")));
  }

  /** PostgreSQL shortens the fraction to the significant digits of the type. */
  private static Expression formatFloat(Expression value, int scale) {
    int integerDigitLimit = (value.getKind() == Kind.REAL ? 6 : 15) - scale;
    return expandTemplate(
        TEXT,
        failIf(
            scale == 0
                ? "NOT isfinite(%1$s)"
                : "greatest(round(abs(%1$s)), 1) >= 1e" + integerDigitLimit,
            "0A000: to_char beyond the significant digits of a float is not supported; cast the value to numeric",
            "printf('%%." + scale + "f', %1$s)"),
        value);
  }

  private String formatInteger(String digits) {
    int zeroIndex = integerDigits.indexOf('0');
    int width = integerDigits.length();
    String padding =
        "'" + (zeroIndex < 0 ? " " : " ".repeat(zeroIndex) + "0".repeat(width - zeroIndex)) + "'";
    String significant = digits;
    if (fractionPattern.isEmpty() || (!isPadded && !fractionPattern.contains("0"))) {
      significant = "if(trim(%1$s, '-0.') = '', '0', " + digits + ")";
    }
    String padded = "lpad(" + significant + ", " + width + ", " + padding + ")";
    List<String> groups = Splitter.on(',').splitToList(integerPattern);
    if (groups.size() > 9) {
      throw DialectException.createUnsupported(
          "a number pattern with more than 9 groups", "remove the leading groups");
    }
    if (groups.size() > 1) {
      padded =
          "regexp_replace(%s, '%s', '%s')"
              .formatted(
                  padded,
                  groups.stream().map(group -> "(.{" + group.length() + "})").collect(joining()),
                  IntStream.rangeClosed(1, groups.size())
                      .mapToObj(index -> "\\" + index)
                      .collect(joining(",")));
    }
    return "ltrim(" + padded + ", ' ,')";
  }

  private String formatFraction() {
    if (fractionPattern.isEmpty()) {
      return "";
    }
    String digits = "split_part(%1$s, '.', 2)";
    int optionalCount =
        isPadded ? 0 : fractionPattern.length() - 1 - fractionPattern.lastIndexOf('0');
    return " || '.' || "
        + (optionalCount == 0
            ? digits
            : "regexp_replace(" + digits + ", '0{1," + optionalCount + "}$', '')");
  }
}
