package dev.lockstep.postgres.session;

import com.google.common.collect.Iterables;
import dev.lockstep.format.schema.Identifiers;
import dev.lockstep.sql.lexer.Lexer;
import dev.lockstep.sql.lexer.Token;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;

/**
 * A one-row INSERT whose execution reads and writes only the row of its own key, so executions with
 * different keys are independent.
 *
 * @param tuple the row of VALUES, with its parentheses
 * @param copiedColumns the columns of a DO UPDATE that consists only of {@code c = excluded.c};
 *     otherwise empty
 */
record InsertTemplate(
    ParsedStatement statement,
    List<Token> tuple,
    boolean hasConflictClause,
    List<String> copiedColumns) {
  /** With these, an expression can depend on other rows. */
  private static final List<String> MULTI_ROW_KEYWORDS =
      List.of(
          "SELECT",
          "FROM",
          "TABLE",
          "WITH",
          "OVER",
          "PIVOT",
          "PIVOT_WIDER",
          "UNPIVOT",
          "PIVOT_LONGER",
          "SUMMARIZE",
          "RETURNING");

  static Optional<InsertTemplate> parseStatement(ParsedStatement statement) {
    List<Token> tokens = Lexer.tokenize(statement.getSql());
    int start = Iterables.indexOf(tokens, token -> token.matches("VALUES")) + 1;
    if (!matchesAt(tokens, 0, "INSERT", "INTO")
        || !matchesAt(tokens, start, "(")
        || tokens.stream()
            .anyMatch(token -> MULTI_ROW_KEYWORDS.stream().anyMatch(token::matches))) {
      return Optional.empty();
    }
    int end = skipItem(tokens, start);
    List<Token> clause = tokens.subList(end, tokens.size());
    return (clause.isEmpty() ? Optional.of(List.<String>of()) : parseConflictClause(clause))
        .map(
            columns ->
                new InsertTemplate(
                    statement, tokens.subList(start, end), !clause.isEmpty(), columns));
  }

  /** Returns {@link #copiedColumns}, or empty if the clause has a parameter or may change a key. */
  private static Optional<List<String>> parseConflictClause(List<Token> clause) {
    if (!matchesAt(clause, 0, "ON", "CONFLICT")
        || clause.stream().anyMatch(token -> token.kind() == Token.Kind.PARAMETER)) {
      return Optional.empty();
    }
    int actionIndex = matchesAt(clause, 2, "(") ? skipItem(clause, 2) : 2;
    if (matchesAt(clause, actionIndex, "DO", "NOTHING")) {
      return Optional.of(List.of());
    }
    List<String> keyNames =
        clause.subList(2, actionIndex).stream()
            .filter(Token::isIdentifier)
            .map(InsertTemplate::getName)
            .toList();
    if (keyNames.isEmpty() || !matchesAt(clause, actionIndex, "DO", "UPDATE", "SET")) {
      return Optional.empty();
    }
    List<String> names = new ArrayList<>();
    boolean hasOnlyCopies = true;
    for (List<Token> assignment : splitList(clause.subList(actionIndex + 3, clause.size()))) {
      if (!matchesAt(assignment, 1, "=")) {
        return Optional.empty();
      }
      String name = getName(assignment.getFirst());
      // A WHERE clause is part of the last element, which then is no copy.
      boolean isCopy =
          assignment.size() == 5
              && matchesAt(assignment, 2, "EXCLUDED", ".")
              && getName(assignment.getLast()).equals(name);
      if (!isCopy && keyNames.contains(name)) {
        return Optional.empty();
      }
      names.add(name);
      hasOnlyCopies &= isCopy;
    }
    return Optional.of(hasOnlyCopies ? names : List.of());
  }

  /** Returns the number of each value that is a parameter or its cast, and 0 for the others. */
  List<Integer> listParameterNumbers() {
    return listValues().stream()
        .map(value -> isSimpleCast(value) ? value.subList(2, 3) : value)
        .map(value -> value.size() == 1 ? ParsedStatement.getParameterNumber(value.getFirst()) : 0)
        .toList();
  }

  /** Returns the type of each value of the form {@code CAST($1 AS type)}, and "" for the others. */
  List<String> listCastTypes() {
    return listValues().stream()
        .map(value -> isSimpleCast(value) ? getName(value.get(4)) : "")
        .toList();
  }

  private List<List<Token>> listValues() {
    return splitList(tuple.subList(1, tuple.size() - 1));
  }

  private static boolean isSimpleCast(List<Token> value) {
    return value.size() == 6 && matchesAt(value, 0, "CAST", "(") && matchesAt(value, 3, "AS");
  }

  /** Returns the statement with {@code rowCount} rows, each of which has its own parameters. */
  ParsedStatement repeatRow(int rowCount) {
    String original = statement.getSql();
    int endOffset = tuple.getLast().getEndOffset();
    StringBuilder sql = new StringBuilder(original.substring(0, endOffset));
    for (int rowIndex = 1; rowIndex < rowCount; rowIndex++) {
      sql.append(',');
      for (Token token : tuple) {
        int number = ParsedStatement.getParameterNumber(token);
        sql.append(token.separator())
            .append(
                number == 0
                    ? token.text()
                    : "$" + (number + rowIndex * statement.getParameterCount()));
      }
    }
    return statement.parseRepetition(sql + original.substring(endOffset), rowCount);
  }

  private static List<List<Token>> splitList(List<Token> tokens) {
    List<List<Token>> elements = new ArrayList<>();
    int start = 0;
    for (int index = 0; index < tokens.size(); index = skipItem(tokens, index)) {
      if (tokens.get(index).matches(",")) {
        elements.add(tokens.subList(start, index));
        start = index + 1;
      }
    }
    elements.add(tokens.subList(start, tokens.size()));
    return elements;
  }

  /** Returns the index after the token or the bracketed group at {@code start}. */
  private static int skipItem(List<Token> tokens, int start) {
    int end = start;
    for (int depth = 0; end < tokens.size() && (end == start || depth > 0); end++) {
      depth += tokens.get(end).getNestingChange();
    }
    return end;
  }

  private static boolean matchesAt(List<Token> tokens, int start, String... expected) {
    return start + expected.length <= tokens.size()
        && IntStream.range(0, expected.length)
            .allMatch(index -> tokens.get(start + index).matches(expected[index]));
  }

  private static String getName(Token token) {
    return Identifiers.normalize(token.getUnquotedText());
  }
}
