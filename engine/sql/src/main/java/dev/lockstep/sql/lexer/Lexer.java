package dev.lockstep.sql.lexer;

import com.google.common.base.CharMatcher;
import dev.lockstep.common.ErrorCode;
import dev.lockstep.common.LockstepException;
import dev.lockstep.sql.lexer.Token.Kind;
import java.util.ArrayList;
import java.util.List;
import java.util.function.ObjIntConsumer;

/** Splits SQL text into tokens, with the quoting and comment rules of DuckDB and PostgreSQL. */
public final class Lexer {
  /** A token takes 80 bytes of heap, and a statement is tokenized several times. */
  public static final long MAX_TOKEN_COUNT = Runtime.getRuntime().maxMemory() / 1024;

  private static final CharMatcher DIGIT = CharMatcher.inRange('0', '9');
  private static final CharMatcher WORD_START =
      CharMatcher.inRange('a', 'z')
          .or(CharMatcher.inRange('A', 'Z'))
          .or(CharMatcher.is('_'))
          .or(CharMatcher.ascii().negate().and(CharMatcher.whitespace().negate()))
          .precomputed();
  private static final CharMatcher TAG_PART = WORD_START.or(DIGIT).precomputed();
  private static final CharMatcher WORD_PART = TAG_PART.or(CharMatcher.is('$')).precomputed();
  private static final CharMatcher NUMBER_PART = DIGIT.or(CharMatcher.anyOf("._"));
  private static final CharMatcher LINE_PART = CharMatcher.noneOf("\r\n");

  private final String sql;
  private final ObjIntConsumer<String> commentConsumer;
  private int position;

  private Lexer(String sql, ObjIntConsumer<String> commentConsumer) {
    this.commentConsumer = commentConsumer;
    this.sql = sql;
  }

  /** Returns the tokens of {@code sql}, without whitespace and comments. */
  public static List<Token> tokenize(String sql) {
    return tokenize(sql, (_, _) -> {});
  }

  /**
   * {@code commentConsumer} receives each of the {@link #listComments comments} with its offset.
   */
  static List<Token> tokenize(String sql, ObjIntConsumer<String> commentConsumer) {
    Lexer lexer = new Lexer(sql, commentConsumer);
    // DuckDB reads statements as C strings, so it would ignore everything after a NUL.
    int nulIndex = sql.indexOf('\0');
    if (nulIndex >= 0) {
      throw createError("NUL character; use chr(0) or a parameter", nulIndex);
    }
    List<Token> tokens = new ArrayList<>(Math.min(sql.length() / 4, 1024));
    for (String separator = lexer.skipSeparator();
        lexer.position < sql.length();
        separator = lexer.skipSeparator()) {
      if (tokens.size() == MAX_TOKEN_COUNT) {
        throw new LockstepException(
            ErrorCode.LIMIT_EXCEEDED,
            "the SQL text has more than this node's limit of %d tokens; split it, or send its values as rows or files"
                .formatted(MAX_TOKEN_COUNT));
      }
      int start = lexer.position;
      Kind kind = lexer.scanToken();
      tokens.add(new Token(kind, sql.substring(start, lexer.position), start, separator));
    }
    return tokens;
  }

  /** Returns each line comment and outermost block comment of {@code sql}, with its delimiters. */
  public static List<String> listComments(String sql) {
    List<String> comments = new ArrayList<>();
    Lexer lexer = new Lexer(sql, (comment, _) -> comments.add(comment));
    for (lexer.skipSeparator(); lexer.position < sql.length(); lexer.skipSeparator()) {
      var _ = lexer.scanToken();
    }
    return comments;
  }

  /** A line break is kept, because it alone joins two adjacent string literals. */
  private String skipSeparator() {
    int start = position;
    while (true) {
      skipWhile(CharMatcher.whitespace());
      if (sql.startsWith("--", position)) {
        int commentStart = position;
        skipWhile(LINE_PART);
        commentConsumer.accept(sql.substring(commentStart, position), commentStart);
      } else if (sql.startsWith("/*", position)) {
        skipBlockComment();
      } else if (position == start) {
        return "";
      } else {
        return sql.indexOf('\n', start, position) >= 0 ? "\n" : " ";
      }
    }
  }

  private void skipBlockComment() {
    int start = position;
    int depth = 0;
    do {
      if (position >= sql.length()) {
        throw createError("unterminated comment", start);
      } else if (sql.startsWith("/*", position)) {
        depth++;
        position += 2;
      } else if (sql.startsWith("*/", position)) {
        depth--;
        position += 2;
      } else {
        position++;
      }
    } while (depth > 0);
    commentConsumer.accept(sql.substring(start, position), start);
  }

  private Kind scanToken() {
    char first = getChar(0);
    if (first == '\'' || first == '"') {
      int start = position;
      skipQuotedText(/* hasBackslashEscapes= */ false);
      if (first == '"' && position == start + 2) {
        throw createError("empty identifier", start);
      }
      return first == '"' ? Kind.QUOTED_IDENTIFIER : Kind.STRING;
    }
    if ((first == 'e' || first == 'E') && getChar(1) == '\'') {
      position++;
      skipQuotedText(/* hasBackslashEscapes= */ true);
      return Kind.OPAQUE_LITERAL;
    }
    if (WORD_START.matches(first)) {
      skipWhile(WORD_PART);
      return Kind.WORD;
    }
    if (DIGIT.matches(first) || (first == '.' && DIGIT.matches(getChar(1)))) {
      skipNumber();
      return Kind.NUMBER;
    }
    if (first == '$') {
      return scanDollarToken();
    }
    if (first == '?') {
      position++;
      skipWhile(DIGIT);
      return Kind.PARAMETER;
    }
    position += isAtCompoundSymbol() ? 2 : 1;
    return Kind.SYMBOL;
  }

  private boolean isAtCompoundSymbol() {
    char second = getChar(1);
    return switch (getChar(0)) {
      case '<' -> second == '=' || second == '>';
      case '>', '!', '=' -> second == '=';
      case ':' -> second == ':';
      default -> false;
    };
  }

  private void skipNumber() {
    skipWhile(NUMBER_PART);
    int signLength = getChar(1) == '+' || getChar(1) == '-' ? 1 : 0;
    if ((getChar(0) == 'e' || getChar(0) == 'E') && DIGIT.matches(getChar(1 + signLength))) {
      position += 1 + signLength;
      skipWhile(DIGIT);
    }
  }

  private Kind scanDollarToken() {
    int start = position++;
    if (DIGIT.matches(getChar(0))) {
      skipWhile(DIGIT);
      return Kind.PARAMETER;
    }
    skipWhile(TAG_PART);
    if (getChar(0) != '$') {
      return Kind.PARAMETER;
    }
    String delimiter = sql.substring(start, ++position);
    int end = sql.indexOf(delimiter, position);
    if (end < 0) {
      throw createError("unterminated dollar-quoted string", start);
    }
    position = end + delimiter.length();
    return Kind.OPAQUE_LITERAL;
  }

  private void skipQuotedText(boolean hasBackslashEscapes) {
    int start = position;
    char quote = sql.charAt(position++);
    while (position < sql.length()) {
      char current = sql.charAt(position++);
      if (current == quote && getChar(0) != quote) {
        return;
      }
      if (current == quote || (hasBackslashEscapes && current == '\\')) {
        position++;
      }
    }
    throw createError(quote == '"' ? "unterminated identifier" : "unterminated string", start);
  }

  private void skipWhile(CharMatcher matcher) {
    while (position < sql.length() && matcher.matches(sql.charAt(position))) {
      position++;
    }
  }

  private char getChar(int distance) {
    return position + distance < sql.length() ? sql.charAt(position + distance) : '\0';
  }

  /** Returns an {@code INVALID_SQL} error for the character at the 0-based {@code offset}. */
  public static LockstepException createError(String problem, int offset) {
    return new LockstepException(
        ErrorCode.INVALID_SQL, "syntax error at position %d: %s".formatted(offset + 1, problem));
  }
}
