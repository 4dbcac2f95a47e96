package dev.lockstep.query.rewrite.defect;

import com.fasterxml.jackson.databind.JsonNode;
import dev.lockstep.query.rewrite.Rewrite;
import dev.lockstep.query.sql.syntax.Ast;
import dev.lockstep.sql.lexer.Lexer;
import dev.lockstep.sql.lexer.Token;
import java.util.List;
import java.util.stream.IntStream;

/** Refuses {@code WITH a AS (...) (WITH b AS ...)}, whose inner clause DuckDB's parser drops. */
public final class RepeatedWithClauses implements Rewrite {

  @Override
  public void checkSyntax(String sql, JsonNode query) {
    List<Token> tokens = Lexer.tokenize(sql);
    List<Integer> indexes =
        IntStream.range(0, tokens.size())
            .filter(index -> startsClause(tokens, index))
            .boxed()
            .toList();
    // The tokens also match if the parentheses hold only the first operand of a set operation.
    if (indexes.stream().anyMatch(index -> followsOtherParentheses(tokens, index))
        && Ast.listNodes(query).stream().filter(node -> !node.at("/cte_map/map").isEmpty()).count()
            < indexes.size()) {
      throw Ast.createError(
          "a query cannot have two WITH clauses; merge them, or select from the inner query");
    }
  }

  /** Skips WITH in the middle of a query, as in WITH TIME ZONE and WITH ORDINALITY. */
  private static boolean startsClause(List<Token> tokens, int index) {
    return tokens.get(index).matches("WITH") && (index == 0 || tokens.get(index - 1).matches("("));
  }

  private static boolean followsOtherParentheses(List<Token> tokens, int index) {
    return tokens.subList(0, index).reversed().stream()
        .dropWhile(token -> token.matches("("))
        .limit(1)
        .anyMatch(token -> token.matches(")"));
  }
}
