package dev.lockstep.sql.lexer;

import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * One statement, from its first token to its last.
 *
 * @param tokens with offsets in {@code sql}
 * @param comments those within the statement and around it
 */
public record TokenizedStatement(String sql, List<Token> tokens, List<String> comments) {
  /**
   * Returns the statements of {@code script}, or one empty statement if it has none. Comments after
   * the last semicolon belong to the last statement.
   */
  public static List<TokenizedStatement> splitScript(String script) {
    NavigableMap<Integer, String> commentsByOffset = new TreeMap<>();
    List<Token> tokens =
        Lexer.tokenize(script, (comment, offset) -> commentsByOffset.put(offset, comment));
    List<TokenizedStatement> statements = new ArrayList<>(1);
    int startOffset = 0;
    int start = skipSemicolons(tokens, 0);
    do {
      int end = start;
      while (end < tokens.size() && !tokens.get(end).matches(";")) {
        end++;
      }
      int next = skipSemicolons(tokens, end);
      int endOffset = next == tokens.size() ? script.length() : tokens.get(end).offset();
      List<String> comments = List.copyOf(commentsByOffset.subMap(startOffset, endOffset).values());
      statements.add(cutStatement(script, tokens.subList(start, end), comments));
      startOffset = endOffset;
      start = next;
    } while (start < tokens.size());
    return statements;
  }

  private static int skipSemicolons(List<Token> tokens, int start) {
    int index = start;
    while (index < tokens.size() && tokens.get(index).matches(";")) {
      index++;
    }
    return index;
  }

  private static TokenizedStatement cutStatement(
      String script, List<Token> tokens, List<String> comments) {
    if (tokens.isEmpty()) {
      return new TokenizedStatement("", List.of(), comments);
    }
    int offset = tokens.getFirst().offset();
    List<Token> moved = new ArrayList<>(tokens.size());
    for (Token token : tokens) {
      moved.add(
          offset == 0
              ? token
              : new Token(
                  token.kind(),
                  token.text(),
                  token.offset() - offset,
                  moved.isEmpty() ? "" : token.separator()));
    }
    return new TokenizedStatement(
        script.substring(offset, tokens.getLast().getEndOffset()), moved, comments);
  }
}
