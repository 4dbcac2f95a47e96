package dev.lockstep.query.predicate;

import static dev.lockstep.query.predicate.NotStorableException.checkStorable;

import dev.lockstep.sql.lexer.Token;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;

/** The tokens of a subexpression. Searches see only the top level, which is outside brackets. */
record TokenRange(List<Token> tokens) {
  /** Bounds the recursion, and the number of passes over a token. */
  static final int MAX_NESTING_DEPTH = 64;

  int size() {
    return tokens.size();
  }

  TokenRange slice(int start, int end) {
    checkStorable(start <= end);
    return new TokenRange(tokens.subList(start, end));
  }

  TokenRange skip(int count) {
    return slice(count, size());
  }

  boolean startsWith(String... words) {
    for (int index = 0; index < words.length; index++) {
      if (index == size() || !tokens.get(index).matches(words[index])) {
        return false;
      }
    }
    return true;
  }

  boolean matches(String... words) {
    return size() == words.length && startsWith(words);
  }

  /** Returns whether the range is {@code bracket}, some content and the matching bracket. */
  boolean isEnclosedBy(String bracket) {
    if (!startsWith(bracket)) {
      return false;
    }
    int depth = 0;
    for (int index = 0; index < size(); index++) {
      depth += tokens.get(index).getNestingChange();
      if (depth == 0) {
        return index == size() - 1 && tokens.getLast().matches(bracket.equals("(") ? ")" : "]");
      }
    }
    return false;
  }

  /** Returns the content of a range that {@link #isEnclosedBy} brackets. */
  TokenRange getContent() {
    return slice(1, size() - 1);
  }

  TokenRange removeParentheses() {
    TokenRange range = this;
    for (int depth = 0; range.isEnclosedBy("("); depth++) {
      checkStorable(depth < MAX_NESTING_DEPTH);
      range = range.getContent();
    }
    return range;
  }

  boolean isCallOf(String function) {
    return startsWith(function) && skip(1).isEnclosedBy("(");
  }

  /** Returns the index of the first top-level token that satisfies {@code test}, or -1. */
  int findIndex(Predicate<Token> test) {
    int depth = 0;
    for (int index = 0; index < size(); index++) {
      Token token = tokens.get(index);
      if (depth == 0 && token.getNestingChange() == 0 && test.test(token)) {
        return index;
      }
      depth += token.getNestingChange();
      checkStorable(depth >= 0);
    }
    return -1;
  }

  /** Splits at each top-level {@code separator}, except at the AND of a BETWEEN. */
  List<TokenRange> split(String separator) {
    List<TokenRange> parts = new ArrayList<>();
    int start = 0;
    int depth = 0;
    boolean isInBetween = false;
    for (int index = 0; index < size(); index++) {
      Token token = tokens.get(index);
      depth += token.getNestingChange();
      if (depth != 0) {
        continue;
      }
      if (token.matches("BETWEEN")) {
        isInBetween = true;
      } else if (isInBetween && token.matches("AND")) {
        isInBetween = false;
      } else if (token.matches(separator)) {
        parts.add(slice(start, index));
        start = index + 1;
      }
    }
    parts.add(skip(start));
    return parts;
  }

  String toSql() {
    StringBuilder sql = new StringBuilder();
    tokens.forEach(token -> sql.append(token.separator()).append(token.text()));
    return sql.toString().stripLeading();
  }
}
