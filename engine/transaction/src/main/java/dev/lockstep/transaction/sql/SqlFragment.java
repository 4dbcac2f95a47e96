package dev.lockstep.transaction.sql;

import static dev.lockstep.transaction.sql.ColumnTracer.isAt;

import dev.lockstep.format.schema.Identifiers;
import dev.lockstep.query.sql.filter.ConstantFolder;
import dev.lockstep.query.sql.syntax.Functions;
import dev.lockstep.sql.lexer.Lexer;
import dev.lockstep.sql.lexer.Token;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/**
 * An unparsed expression, FROM list or SELECT. Its brackets are balanced and it has no comments or
 * semicolons, so it cannot change the structure of a statement that embeds it in parentheses.
 */
public record SqlFragment(List<Token> tokens) {
  /** The last two are macros that expand to unnest. */
  private static final Set<String> UNNEST_FUNCTIONS =
      Set.of("unnest", "unlist", "generate_subscripts", "regexp_split_to_table");

  public SqlFragment {
    tokens = List.copyOf(tokens);
  }

  /** Parses {@code sql} as exactly one fragment. */
  public static SqlFragment parse(String sql) {
    TokenCursor cursor = new TokenCursor(Lexer.tokenize(sql));
    SqlFragment fragment = cursor.readFragment("an expression");
    cursor.expectEnd();
    return fragment;
  }

  /** Returns whether the whole fragment is the single keyword or symbol {@code expected}. */
  public boolean matches(String expected) {
    return tokens.size() == 1 && tokens.getFirst().matches(expected);
  }

  /** Returns false only if the fragment contains no query. */
  public boolean mayHaveSubquery() {
    return IntStream.range(0, tokens.size())
        .anyMatch(
            i ->
                tokens.get(i).matches("SELECT")
                    || tokens.get(i).matches("TABLE")
                    || (tokens.get(i).matches("FROM")
                        && (i == 0 || !tokens.get(i - 1).matches("DISTINCT"))));
  }

  /** Returns whether the fragment calls a function that has another value at each call. */
  public boolean hasRandomCall() {
    return hasCall(Functions::isRandom);
  }

  /**
   * Returns false only if the fragment's value depends on nothing but the columns that it names.
   */
  public boolean mayBeVolatile() {
    return mayHaveSubquery() || hasCall(Functions::isVolatile) || hasSessionKeyword();
  }

  /** Returns whether the fragment has a function without parentheses, such as current_date. */
  public boolean hasSessionKeyword() {
    return tokens.stream().anyMatch(ConstantFolder::isSessionKeyword);
  }

  /** Returns whether the fragment has an unnest or a window function outside its subqueries. */
  public boolean hasUnnestOrWindowCall() {
    return hasUnnestCall()
        || matchesOutsideSubqueries(
            index -> isAt(tokens, index, "OVER") && isAt(tokens, index - 1, ")"));
  }

  /** Returns whether the fragment has an unnest outside its subqueries. */
  public boolean hasUnnestCall() {
    return matchesOutsideSubqueries(
        index ->
            isAt(tokens, index + 1, "(")
                && UNNEST_FUNCTIONS.contains(ColumnTracer.getName(tokens.get(index))));
  }

  private boolean matchesOutsideSubqueries(IntPredicate matchesAtIndex) {
    int index = 0;
    while (index < tokens.size()) {
      if (isAt(tokens, index, "(") && isQuery(ColumnTracer.getContent(tokens, index))) {
        index = ColumnTracer.findEnd(tokens, index);
      } else if (matchesAtIndex.test(index)) {
        return true;
      } else {
        index++;
      }
    }
    return false;
  }

  /** Returns whether it names a column by its position, as {@code #1} does. */
  public boolean hasPositionalReference() {
    return tokens.stream().anyMatch(token -> token.text().equals("#"));
  }

  private static boolean isQuery(List<Token> tokens) {
    return isAt(tokens, 0, "SELECT", "FROM", "WITH", "PIVOT", "UNPIVOT")
        || (isAt(tokens, 0, "VALUES") && isAt(tokens, 1, "("))
        || (isAt(tokens, 0, "(")
            && isAt(
                tokens, ColumnTracer.findEnd(tokens, 0), "UNION", "EXCEPT", "INTERSECT", "ORDER"));
  }

  private boolean hasCall(Predicate<String> isFunction) {
    return IntStream.range(1, tokens.size())
        .anyMatch(
            i ->
                tokens.get(i).matches("(")
                    && isFunction.test(Identifiers.normalize(tokens.get(i - 1).getUnquotedText())));
  }

  /** Returns the operands of a top-level AND, or nothing if the fragment may not be one. */
  public List<SqlFragment> splitConjunction() {
    TokenCursor cursor = new TokenCursor(removeParentheses().tokens);
    if (cursor.isAt("SELECT", "FROM", "WITH")) {
      return List.of();
    }
    List<SqlFragment> operands = new ArrayList<>();
    do {
      int start = cursor.getPosition();
      cursor.readFragment("an expression", "AND", "OR", "BETWEEN");
      if (cursor.accept("BETWEEN")) {
        cursor.readFragment("a lower bound", "AND", "OR", "BETWEEN");
        if (cursor.accept("AND")) {
          cursor.readFragment("an upper bound", "AND", "OR", "BETWEEN");
        }
      }
      operands.add(cursor.getFragmentSince(start));
    } while (cursor.accept("AND"));
    return cursor.isAtEnd() ? operands : List.of();
  }

  private SqlFragment removeParentheses() {
    TokenCursor cursor = new TokenCursor(tokens);
    if (!cursor.accept("(")) {
      return this;
    }
    SqlFragment inner = cursor.readFragment("an expression");
    return cursor.accept(")") && cursor.isAtEnd() ? inner : this;
  }

  @Override
  public String toString() {
    StringBuilder sql = new StringBuilder();
    for (Token token : tokens) {
      sql.append(sql.isEmpty() ? "" : token.separator()).append(token.text());
    }
    return sql.toString();
  }
}
