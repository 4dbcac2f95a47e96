package dev.lockstep.transaction.sql;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Ascii;
import com.google.common.base.CharMatcher;
import com.google.common.base.Enums;
import dev.lockstep.format.schema.MaxFuture;
import dev.lockstep.format.schema.Ttl;
import dev.lockstep.sql.lexer.Token;
import java.util.Arrays;
import java.util.function.BiFunction;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Parses the table properties with {@code INTERVAL n unit}, where the number or both may be quoted.
 */
final class PropertyParser {
  private static final Pattern INTERVAL = Pattern.compile("\\s*(\\d{1,9})\\s*([A-Z]+?)S?\\s*");
  private static final String EXPECTED_SYNTAX =
      "INTERVAL n unit, with a whole number of at most 9 digits and one of the units "
          + Arrays.toString(Ttl.Unit.values());

  private PropertyParser() {}

  static DdlStatement.SetTtl parseTtl(TokenCursor cursor) {
    String column = cursor.readColumnName();
    String expectedSyntax = "column + " + EXPECTED_SYNTAX;
    if (!cursor.accept("+")) {
      throw cursor.createSyntaxError(expectedSyntax);
    }
    return parseInterval(
        cursor, expectedSyntax, (count, unit) -> new DdlStatement.SetTtl(column, count, unit));
  }

  static MaxFuture parseMaxFuture(TokenCursor cursor) {
    return parseInterval(cursor, EXPECTED_SYNTAX, MaxFuture::new);
  }

  static <T> T parseInterval(
      TokenCursor cursor, String expectedSyntax, BiFunction<Integer, Ttl.Unit, T> factory) {
    if (!cursor.accept("INTERVAL")) {
      throw cursor.createSyntaxError(expectedSyntax);
    }
    String quantity =
        cursor
            .acceptToken(Token.Kind.NUMBER)
            .or(() -> cursor.acceptToken(Token.Kind.STRING))
            .map(token -> CharMatcher.is('\'').trimFrom(token.text()))
            .orElse("");
    // After a quoted unit, the next word belongs to the statement.
    boolean hasUnit = INTERVAL.matcher(Ascii.toUpperCase(quantity)).matches();
    Matcher interval =
        INTERVAL.matcher(
            Ascii.toUpperCase(
                hasUnit ? quantity : quantity + " " + cursor.acceptIdentifier().orElse("")));
    Ttl.Unit unit =
        interval.matches()
            ? Enums.getIfPresent(Ttl.Unit.class, requireNonNull(interval.group(2))).orNull()
            : null;
    if (unit == null) {
      throw cursor.createSyntaxError(expectedSyntax);
    }
    return factory.apply(Integer.parseInt(requireNonNull(interval.group(1))), unit);
  }
}
