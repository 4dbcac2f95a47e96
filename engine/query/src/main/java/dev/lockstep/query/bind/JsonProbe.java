package dev.lockstep.query.bind;

import static java.util.stream.Collectors.joining;

import com.google.common.base.CharMatcher;
import dev.lockstep.sql.lexer.Token;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Renders a statement for {@link SerializedPlans}, which needs only its types. Every written cast
 * becomes a TRY_CAST, which distinguishes it from the casts that DuckDB adds.
 */
final class JsonProbe {
  /** Later elements of a list are omitted unless they have a new shape, to keep the plan small. */
  private static final int MIN_ELEMENT_COUNT = 1_000;

  private final List<Token> tokens;
  private final StringBuilder sql = new StringBuilder();
  private int index;

  private JsonProbe(List<Token> tokens) {
    this.tokens = tokens;
  }

  /** {@code tokens} must have been formatted by DuckDB. */
  static String renderProbe(List<Token> tokens) {
    JsonProbe probe = new JsonProbe(tokens);
    probe.appendList(false);
    return probe.sql.toString();
  }

  private void appendList(boolean holdsData) {
    Set<String> shapes = new HashSet<>();
    for (int elementCount = 0; !isAtListEnd(); elementCount++) {
      int startIndex = index;
      int startLength = sql.length();
      do {
        appendTerm();
      } while (!isAtListEnd() && !isAt(index, ","));
      if (holdsData
          && elementCount >= MIN_ELEMENT_COUNT
          && !shapes.add(createShape(tokens.subList(startIndex, index)))) {
        sql.setLength(startLength);
      }
    }
  }

  /** Appends one token, and everything that it encloses. */
  private void appendTerm() {
    int startIndex = index;
    appendToken();
    if (tokens.get(startIndex).getNestingChange() > 0) {
      appendList(
          isAt(startIndex, "[")
              || isAt(startIndex - 1, "IN")
              || isAt(startIndex - 1, "list_value")
              || isAt(startIndex + 1, "VALUES"));
      appendToken();
    }
  }

  private void appendToken() {
    Token token = tokens.get(index++);
    sql.append(token.separator()).append(token.matches("CAST") ? "TRY_CAST" : token.text());
  }

  private boolean isAtListEnd() {
    return index == tokens.size() || tokens.get(index).getNestingChange() < 0;
  }

  private boolean isAt(int tokenIndex, String text) {
    return tokenIndex >= 0 && tokens.get(tokenIndex).matches(text);
  }

  private static String createShape(List<Token> element) {
    return element.stream().map(JsonProbe::getShape).collect(joining(" "));
  }

  /** The type of a number depends on how many digits it has on each side of the point. */
  private static String getShape(Token token) {
    if (token.kind() == Token.Kind.NUMBER) {
      return CharMatcher.inRange('0', '9').replaceFrom(token.text(), '0');
    }
    return token.isIdentifier() || token.kind() == Token.Kind.SYMBOL
        ? token.text()
        : token.kind().name();
  }
}
