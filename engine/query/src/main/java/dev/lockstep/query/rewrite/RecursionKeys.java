package dev.lockstep.query.rewrite;

import dev.lockstep.duckdb.ErrorTranslator;
import dev.lockstep.sql.lexer.Token;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;

/**
 * A statement without the {@code USING KEY} clauses of its recursive CTEs, whose plan DuckDB cannot
 * serialize.
 *
 * @param functionNames the aggregates in those clauses, which that statement lacks
 */
public record RecursionKeys(List<Token> remainingTokens, List<String> functionNames) {
  private static final Pattern RETURNS_ARGUMENT =
      Pattern.compile("(?i)min|max|first|last|any_value|arg_?(min|max)|(min|max)_by");

  /** {@code tokens} must have been formatted by DuckDB. */
  public static RecursionKeys removeKeys(List<Token> tokens) {
    List<Token> remainingTokens = new ArrayList<>();
    List<String> functionNames = new ArrayList<>();
    int index = 0;
    while (index < tokens.size()) {
      if (startsWith(tokens, index, "USING", "KEY")) {
        index += 3;
        for (int depth = 1; depth > 0 && index < tokens.size(); index++) {
          if (tokens.get(index).matches("(")) {
            functionNames.add(tokens.get(index - 1).getUnquotedText());
          }
          depth += tokens.get(index).getNestingChange();
        }
      } else if (startsWith(tokens, index, "recurring", ".")
          && tokens.get(index + 2).text().startsWith(ErrorTranslator.INTERNAL_PREFIX + "cte_")) {
        Token name = tokens.get(index + 2);
        remainingTokens.add(new Token(name.kind(), name.text(), name.offset(), " "));
        index += 3;
      } else {
        remainingTokens.add(tokens.get(index++));
      }
    }
    return new RecursionKeys(remainingTokens, functionNames);
  }

  private static boolean startsWith(List<Token> tokens, int index, String first, String second) {
    return index + 2 < tokens.size()
        && tokens.get(index).matches(first)
        && tokens.get(index + 1).matches(second);
  }

  /** Returns whether a column of a CTE can have another type without its clause. */
  public boolean mayChangeTypes() {
    return !functionNames.stream().allMatch(RETURNS_ARGUMENT.asMatchPredicate());
  }
}
