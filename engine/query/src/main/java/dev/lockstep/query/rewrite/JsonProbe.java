package dev.lockstep.query.rewrite;

import static java.util.stream.Collectors.joining;

import com.google.common.base.CharMatcher;
import dev.lockstep.query.bind.ExposedRelations;
import dev.lockstep.query.rewrite.cast.CommonTypeOperands;
import dev.lockstep.query.rewrite.cast.NumericStrings;
import dev.lockstep.query.rewrite.cast.WideDecimals;
import dev.lockstep.sql.ResultColumn;
import dev.lockstep.sql.lexer.Token;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Renders a statement for {@link SerializedPlans}, which needs only its types. Every written cast
 * becomes a TRY_CAST, which distinguishes it from the casts that DuckDB adds.
 */
final class JsonProbe {
  /** Later elements of a list are omitted unless they have a new shape, to keep the plan small. */
  private static final int MIN_ELEMENT_COUNT = 1_000;

  /** Has the columns of DESCRIBE, whose own plan lacks the query that it describes. */
  private static final String DESCRIPTION =
      Stream.of("column_name", "column_type", "null", "key", "default", "extra")
          .map(name -> ExposedRelations.renderNull(new ResultColumn(name, "VARCHAR")))
          .collect(joining(", ", "SELECT ", " FROM"));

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
    boolean hasRows = isAt(index, "VALUES");
    Set<String> shapes = new HashSet<>();
    for (int elementCount = 0; !isAtListEnd(); elementCount++) {
      int startIndex = index;
      int startLength = sql.length();
      int termCount = 0;
      do {
        appendTerm();
        termCount++;
      } while (!isAtListEnd() && !isAt(index, ","));
      List<Token> element = tokens.subList(startIndex, index);
      // A row follows VALUES or a comma. Its columns get their types independently.
      boolean isRow = hasRows && termCount == 2 && isAt(startIndex + 1, "(");
      boolean isRedundant =
          isRow
              ? !shapes.addAll(listCellShapes(element.subList(2, element.size() - 1)))
              : holdsData && elementCount >= MIN_ELEMENT_COUNT && !shapes.add(createShape(element));
      if (isRedundant) {
        sql.setLength(startLength);
      }
    }
  }

  private static List<String> listCellShapes(List<Token> row) {
    List<String> shapes = new ArrayList<>();
    int startIndex = 0;
    int depth = 0;
    for (int end = 0; end <= row.size(); end++) {
      if (end == row.size() || (depth == 0 && row.get(end).matches(","))) {
        shapes.add(shapes.size() + ": " + createShape(row.subList(startIndex, end)));
        startIndex = end + 1;
      } else {
        depth += row.get(end).getNestingChange();
      }
    }
    return shapes;
  }

  /** Appends one token, and everything that it encloses. */
  private void appendTerm() {
    int startIndex = index;
    appendToken();
    if (tokens.get(startIndex).getNestingChange() > 0) {
      appendList(
          isAt(startIndex, "[")
              || isAt(startIndex - 1, "IN")
              || isAt(startIndex - 1, "list_value"));
      appendToken();
    }
  }

  private void appendToken() {
    Token token = tokens.get(index++);
    sql.append(token.separator());
    if (token.matches("DESCRIBE") && index < tokens.size() && isAt(index, "(")) {
      sql.append(DESCRIPTION);
    } else {
      sql.append(token.matches("CAST") ? "TRY_CAST" : token.text());
    }
  }

  private boolean isAtListEnd() {
    return index == tokens.size() || tokens.get(index).getNestingChange() < 0;
  }

  private boolean isAt(int tokenIndex, String text) {
    return tokenIndex >= 0 && tokens.get(tokenIndex).matches(text);
  }

  private static String createShape(List<Token> element) {
    boolean hasArguments = element.stream().anyMatch(token -> token.matches("("));
    // An element is cast like the others of its list, but an operand inside it needs its own type.
    boolean hasInnerOperand =
        element.stream()
                .filter(token -> token.text().contains(CommonTypeOperands.MARKER_PREFIX))
                .count()
            > 1;
    return element.stream()
        .map(token -> hasInnerOperand ? token.text() : getShape(token, hasArguments))
        .collect(joining(" "));
  }

  /**
   * A type depends on the digits on each side of a point, and on a scale as in {@code round(x, 2)}.
   * Trailing zeros decide whether {@link WideDecimals} finds a constant rounded, as the decimals of
   * a string do.
   */
  private static String getShape(Token token, boolean hasArguments) {
    String text = token.text();
    if (token.kind() == Token.Kind.NUMBER) {
      String digits = CharMatcher.is('0').trimTrailingFrom(text);
      return hasArguments && text.length() <= 2
          ? text
          : CharMatcher.inRange('0', '9').replaceFrom(digits, '9')
              + text.substring(digits.length());
    }
    return token.isIdentifier() || token.kind() == Token.Kind.SYMBOL
        ? text
        : token.kind().name() + NumericStrings.getScale(token);
  }
}
