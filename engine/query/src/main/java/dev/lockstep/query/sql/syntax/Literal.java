package dev.lockstep.query.sql.syntax;

import com.google.common.base.CharMatcher;
import com.google.common.primitives.Longs;
import dev.lockstep.sql.lexer.Lexer;
import dev.lockstep.sql.lexer.Token;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;

/**
 * A plain string or number in SQL text, which a placeholder may replace. That decides nothing about
 * what a statement may do, which is judged on DuckDB's own syntax tree.
 */
public record Literal(Kind kind, Token token) {
  private static final CharMatcher DIGIT = CharMatcher.inRange('0', '9');

  public enum Kind {
    STRING,
    INTEGER,
    DECIMAL
  }

  /** Returns the literals of {@code sql}, in order. */
  public static List<Literal> findAll(String sql) {
    return findAll(sql, Lexer.tokenize(sql));
  }

  public static List<Literal> findAll(String sql, List<Token> tokens) {
    List<Literal> literals = new ArrayList<>();
    for (Token token : tokens) {
      findKind(token)
          .filter(_ -> !hasAffix(sql, token))
          .ifPresent(kind -> literals.add(new Literal(kind, token)));
    }
    return literals;
  }

  /** Returns what stands for this literal in a cache key. */
  public String getMarker() {
    return switch (kind) {
      case STRING -> "\0S";
      case INTEGER -> "\0I";
      case DECIMAL -> "\0D";
    };
  }

  /** Returns a text that is equal only for literals to which DuckDB gives the same type. */
  public String getTypeKey() {
    String text = token.text();
    return switch (kind) {
      case STRING -> "VARCHAR";
      case DECIMAL -> text.indexOf('.') + "." + text.length();
      case INTEGER -> {
        Long value = Longs.tryParse(text);
        yield value == null ? text : value <= Integer.MAX_VALUE ? "INTEGER" : "BIGINT";
      }
    };
  }

  private static Optional<Kind> findKind(Token token) {
    return switch (token.kind()) {
      case STRING -> Optional.of(Kind.STRING);
      case NUMBER -> findNumberKind(token.text());
      default -> Optional.empty();
    };
  }

  private static Optional<Kind> findNumberKind(String text) {
    String nonDigits = DIGIT.removeFrom(text);
    if (nonDigits.isEmpty()) {
      return Optional.of(Kind.INTEGER);
    }
    return nonDigits.equals(".") && !text.startsWith(".") && !text.endsWith(".")
        ? Optional.of(Kind.DECIMAL)
        : Optional.empty();
  }

  /** Adjacent letters change the meaning, as in {@code X'ff'}, {@code U&'a'} or {@code 0x1F}. */
  private static boolean hasAffix(String sql, Token token) {
    int index = token.kind() == Token.Kind.STRING ? token.offset() - 1 : token.getEndOffset();
    return index >= 0
        && index < sql.length()
        && (Character.isLetter(sql.charAt(index)) || sql.charAt(index) == '&');
  }

  /** Returns {@code sql} with each of its {@code literals} replaced, in order. */
  public static String replaceAll(
      String sql, List<Literal> literals, Function<Literal, String> toReplacement) {
    StringBuilder replaced = new StringBuilder(sql.length());
    int position = 0;
    for (Literal literal : literals) {
      replaced.append(sql, position, literal.token.offset()).append(toReplacement.apply(literal));
      position = literal.token.getEndOffset();
    }
    return replaced.append(sql, position, sql.length()).toString();
  }
}
