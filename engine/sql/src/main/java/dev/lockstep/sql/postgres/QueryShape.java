package dev.lockstep.sql.postgres;

import com.google.common.base.CharMatcher;
import dev.lockstep.sql.lexer.Token;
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
                      || (next.kind() == Token.Kind.WORD && !next.separator().isEmpty()));
          default -> false;
        };
    return isWholeLiteral && COMPARISON_TOKENS.stream().anyMatch(tokens.get(index - 1)::matches);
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
