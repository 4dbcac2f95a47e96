package dev.lockstep.transaction.sql;

import com.google.common.base.Ascii;
import dev.lockstep.sql.lexer.Token;
import dev.lockstep.transaction.sql.DmlStatement.Insert;
import dev.lockstep.transaction.sql.DmlStatement.Merge;
import dev.lockstep.transaction.sql.DmlStatement.QuerySource;
import dev.lockstep.transaction.sql.DmlStatement.Update;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Distinguishes the values that a statement computes, with arithmetic or a function, from those
 * that it copies from literals, parameters and columns. Names are not resolved: if a subquery
 * computes any column, every column reference counts as computed.
 */
public final class ValueOrigins {
  private static final Set<String> OPERATORS = Set.of("+", "-", "*", "/", "%", "^", "**", "//");
  private static final Set<String> CLOCKS = Set.of("now", "current_timestamp", "localtimestamp");

  /** Keywords, and the functions that return an argument unchanged. */
  private static final Set<String> NON_OPERANDS =
      Set.of(
          ("select distinct all on values from where as case when then else and or not in is between"
                  + " exists exclude replace join using cast try_cast coalesce ifnull nullif if least"
                  + " greatest unnest array decimal numeric varchar")
              .split(" "));

  private static final Set<String> CONSTANT_WORDS = Set.of("null", "true", "false", "end");

  private final boolean hasComputedColumns;

  private ValueOrigins(Stream<SqlFragment> selectItems) {
    hasComputedColumns = selectItems.anyMatch(item -> hasComputation(item.tokens()));
  }

  public static ValueOrigins analyzeStatement(DmlStatement statement) {
    return new ValueOrigins(
        switch (statement) {
          case Insert(var target, _, QuerySource(SqlFragment query, _), _) ->
              Stream.concat(
                  findSelectItems(target.withClause()),
                  findSelectItems(query).skip(splitSelectList(query).size()));
          case Insert insert -> findSelectItems(insert.target().withClause());
          case Update update -> findSelectItems(update.target().withClause(), update.from());
          case Merge merge -> findSelectItems(merge.target().withClause(), merge.source());
          default -> Stream.empty();
        });
  }

  public boolean isComputed(SqlFragment value) {
    List<Token> tokens = value.tokens();
    return hasComputation(tokens)
        || tokens.stream().anyMatch(token -> isOneOf(token, CLOCKS))
        || (hasComputedColumns
            && IntStream.range(0, tokens.size()).anyMatch(index -> isColumn(tokens, index)));
  }

  /** Returns whether a column of the statement's source relations counts as computed. */
  public boolean hasComputedColumns() {
    return hasComputedColumns;
  }

  /** Returns whether each of the {@code columnCount} columns of an INSERT's query is computed. */
  public List<Boolean> classifyColumns(SqlFragment query, int columnCount) {
    List<SqlFragment> items = splitSelectList(query);
    boolean isAnyComputed = hasComputedColumns || items.stream().anyMatch(this::isComputed);
    return IntStream.range(0, columnCount)
        .mapToObj(
            index -> items.size() == columnCount ? isComputed(items.get(index)) : isAnyComputed)
        .toList();
  }

  /** Returns no item unless {@code query} is a single SELECT. */
  private static List<SqlFragment> splitSelectList(SqlFragment query) {
    TokenCursor cursor = new TokenCursor(query.tokens());
    if (!cursor.isAt("SELECT")) {
      return List.of();
    }
    cursor.readFragment("a query", "UNION", "EXCEPT", "INTERSECT");
    return cursor.isAtEnd() ? readItems(query.tokens(), 1) : List.of();
  }

  /** Returns the items of every SELECT list, and the rows of every VALUES list, in text order. */
  private static Stream<SqlFragment> findSelectItems(@Nullable SqlFragment... fragments) {
    return Stream.of(fragments)
        .filter(Objects::nonNull)
        .map(SqlFragment::tokens)
        .flatMap(
            tokens ->
                IntStream.range(0, tokens.size())
                    .filter(i -> tokens.get(i).matches("SELECT") || tokens.get(i).matches("VALUES"))
                    .boxed()
                    .flatMap(index -> readItems(tokens, index + 1).stream()));
  }

  /** Leaves syntax errors to DuckDB. */
  private static List<SqlFragment> readItems(List<Token> tokens, int startIndex) {
    Stream.Builder<SqlFragment> items = Stream.builder();
    TokenCursor cursor = new TokenCursor(tokens.subList(startIndex, tokens.size()));
    while (!cursor.isAtEnd() && !cursor.isAt(",", "FROM", "WHERE", "SELECT", ")", "]", "}")) {
      items.add(cursor.readFragment("an expression", ",", "FROM", "WHERE", "SELECT"));
      cursor.accept(",");
    }
    return items.build().toList();
  }

  private static boolean hasComputation(List<Token> tokens) {
    for (int index = 1; index < tokens.size(); index++) {
      Token previous = tokens.get(index - 1);
      Token token = tokens.get(index);
      boolean isCall = token.matches("(") && previous.isIdentifier() && !isOneOf(previous, CLOCKS);
      if ((isCall || isOneOf(token, OPERATORS)) && endsOperand(previous)) {
        return true;
      }
    }
    return false;
  }

  /** A star counts; an alias and the name of a type do not. */
  private static boolean isColumn(List<Token> tokens, int index) {
    Token token = tokens.get(index);
    boolean precedesString =
        index + 1 < tokens.size() && tokens.get(index + 1).kind() == Token.Kind.STRING;
    if (precedesString || isOneOf(token, NON_OPERANDS) || isOneOf(token, CONSTANT_WORDS)) {
      return false;
    }
    Token previous = index == 0 ? null : tokens.get(index - 1);
    return (token.isIdentifier() || token.matches("*"))
        && (previous == null
            || !(previous.matches("AS") || previous.matches("::") || endsOperand(previous)));
  }

  private static boolean endsOperand(Token token) {
    return token.kind() == Token.Kind.SYMBOL
        ? token.getNestingChange() < 0
        : !isOneOf(token, NON_OPERANDS);
  }

  private static boolean isOneOf(Token token, Set<String> texts) {
    return texts.contains(Ascii.toLowerCase(token.text()));
  }
}
