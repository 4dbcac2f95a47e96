package dev.lockstep.sql.postgres;

import com.google.common.base.CharMatcher;
import com.google.common.collect.Iterables;
import dev.lockstep.sql.lexer.Token;
import dev.lockstep.sql.postgres.cast.Numbers;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * A query without the values that change between executions: its parameters, and the literals that
 * it compares with, as which tools such as Grafana send a time range.
 *
 * @param text equal for queries that differ only in {@code values}
 * @param values the parameters, followed by the distinct literals
 * @param valueIndexesByToken for the index of each literal's token, its index in {@code values}
 */
public record QueryShape(
    String text,
    List<Expression> values,
    int parameterCount,
    Map<Integer, Integer> valueIndexesByToken) {
  private static final List<String> COMPARISON_TOKENS =
      List.of("=", "<>", "!=", "<", "<=", ">", ">=", "between", "and");
  private static final List<String> TIME_TYPES = List.of("date", "timestamp", "timestamptz");

  /** A longer list rarely has the same length twice. */
  private static final int MAX_LIST_LENGTH = 16;

  private static final CharMatcher DIGIT = CharMatcher.inRange('0', '9');
  private static final int MAX_BIGINT_DIGITS = 18;

  /** Returns the shape of a query whose literals do not change. */
  public static QueryShape ofParameters(String sql, List<Expression> parameters) {
    return new QueryShape(sql, parameters, parameters.size(), Map.of());
  }

  /** Returns the shape of {@code sql}, which has {@code tokens}. */
  public static QueryShape extractLiterals(
      String sql, List<Token> tokens, List<Expression> parameters) {
    List<Expression> values = new ArrayList<>(parameters);
    // Equal literals share a value, because grouped expressions are recognized by their text.
    Map<String, Integer> indexesByText = new HashMap<>();
    Map<Integer, Integer> indexesByToken = new HashMap<>();
    StringBuilder text = new StringBuilder(sql.length());
    int copiedLength = 0;
    for (int index = 1; index < tokens.size(); index++) {
      if (!isComparedLiteral(tokens, index)) {
        continue;
      }
      Token token = tokens.get(index);
      int valueIndex = indexesByText.computeIfAbsent(token.text(), _ -> values.size());
      if (valueIndex == values.size()) {
        values.add(
            token.kind() == Token.Kind.STRING
                ? Expression.ofString(token.getUnquotedText())
                : Numbers.parseLiteral(token.text()));
      }
      indexesByToken.put(index, valueIndex);
      text.append(sql, copiedLength, token.offset())
          .append(Slots.DELIMITER)
          .append(valueIndex)
          .append(Slots.DELIMITER);
      copiedLength = token.getEndOffset();
    }
    text.append(sql, copiedLength, sql.length());
    return new QueryShape(text.toString(), values, parameters.size(), indexesByToken);
  }

  /** Elsewhere a literal can be syntax, such as a position, an alias or a type modifier. */
  private static boolean isComparedLiteral(List<Token> tokens, int index) {
    Token token = tokens.get(index);
    Token next = index + 1 < tokens.size() ? tokens.get(index + 1) : null;
    boolean isWholeLiteral =
        switch (token.kind()) {
          case STRING -> next == null || next.kind() != Token.Kind.STRING;
          case NUMBER ->
              token.text().length() <= MAX_BIGINT_DIGITS
                  && DIGIT.matchesAllOf(token.text())
                  && (next == null
                      || next.matches(")")
                      || (next.matches(",") && isListElement(tokens, index))
                      || (next.kind() == Token.Kind.WORD && !next.separator().isEmpty()));
          default -> false;
        };
    return isWholeLiteral
        && (matchesAny(tokens, index - 1, COMPARISON_TOKENS)
            || isListElement(tokens, index)
            || (token.kind() == Token.Kind.STRING
                && matchesAny(tokens, index - 1, TIME_TYPES)
                && matchesAny(tokens, index - 2, COMPARISON_TOKENS)));
  }

  /** Returns whether only literals of its kind precede the token at {@code index} in an IN list. */
  private static boolean isListElement(List<Token> tokens, int index) {
    for (int start = index; start >= 2 && index - start < 2 * MAX_LIST_LENGTH; start -= 2) {
      if (!tokens.get(start - 1).matches(",")
          || tokens.get(start - 2).kind() != tokens.get(index).kind()) {
        return tokens.get(start - 1).matches("(") && tokens.get(start - 2).matches("in");
      }
    }
    return false;
  }

  private static boolean matchesAny(List<Token> tokens, int index, List<String> texts) {
    return index >= 0 && Iterables.any(texts, tokens.get(index)::matches);
  }

  public static boolean isLiteralPlaceholder(Token token) {
    return token.kind() == Token.Kind.PARAMETER && token.text().indexOf(Slots.DELIMITER) >= 0;
  }

  /**
   * Returns {@code tokens} with the placeholder of each literal that is a slot in {@code operands}.
   */
  List<Token> insertPlaceholders(List<Token> tokens, List<Expression> operands) {
    List<Token> result = new ArrayList<>(tokens);
    valueIndexesByToken.forEach(
        (tokenIndex, valueIndex) -> {
          Token token = tokens.get(tokenIndex);
          Expression operand = operands.get(valueIndex);
          if (operand.findSlot().isPresent()) {
            result.set(
                tokenIndex,
                new Token(
                    Token.Kind.PARAMETER, operand.getSql(), token.offset(), token.separator()));
          }
        });
    return result;
  }
}
