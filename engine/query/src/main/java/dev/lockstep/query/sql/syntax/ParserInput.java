package dev.lockstep.query.sql.syntax;

import com.google.common.base.CharMatcher;
import com.google.common.primitives.Ints;
import dev.lockstep.sql.lexer.Lexer;
import dev.lockstep.sql.lexer.Token;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Respells what DuckDB's parser misreads. It numbers {@code ?} in the order of its clauses, WINDOW
 * first. And it replaces Unicode spaces outside quotes, by a scan that knows neither block comments
 * nor backslash escapes.
 */
final class ParserInput {
  private static final Pattern ESCAPE = Pattern.compile("(?s)\\\\.");
  private static final CharMatcher LINE_PART = CharMatcher.noneOf("\r\n");

  private ParserInput() {}

  /** Returns equivalent SQL, in which only a {@code ?} shifts the positions of later tokens. */
  static String normalizeText(String sql) {
    StringBuilder normalized = new StringBuilder(sql.length());
    int position = 0;
    int maxNumber = 0;
    for (Token token : Lexer.tokenize(sql)) {
      normalized.append(LINE_PART.replaceFrom(sql.substring(position, token.offset()), ' '));
      position = token.getEndOffset();
      String text = token.text();
      if (text.equals("?")) {
        text = " $" + ++maxNumber + " ";
      } else if (token.kind() == Token.Kind.PARAMETER) {
        maxNumber =
            Math.max(maxNumber, Objects.requireNonNullElse(Ints.tryParse(text.substring(1)), 0));
      } else if (token.kind() == Token.Kind.OPAQUE_LITERAL && !text.startsWith("$")) {
        text =
            ESCAPE
                .matcher(text)
                .replaceAll(
                    match ->
                        match.group().equals("\\'")
                            ? "''"
                            : Matcher.quoteReplacement(match.group()));
      }
      normalized.append(text);
    }
    return normalized.toString();
  }
}
