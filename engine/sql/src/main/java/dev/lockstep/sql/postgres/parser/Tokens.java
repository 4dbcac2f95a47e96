package dev.lockstep.sql.postgres.parser;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;

import com.google.common.base.Ascii;
import com.google.common.base.CharMatcher;
import com.google.common.base.Splitter;
import com.google.common.base.Utf8;
import dev.lockstep.sql.lexer.Token;
import dev.lockstep.sql.postgres.DialectException;
import dev.lockstep.sql.postgres.Expression;
import java.io.ByteArrayOutputStream;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;

/** Applies the lexical rules that are PostgreSQL's own to the output of the shared lexer. */
public final class Tokens {
  private static final CharMatcher OPERATOR_PART = CharMatcher.anyOf("+-*/<>=~!@#%^&|`?");
  private static final CharMatcher NONSTANDARD_PART = CharMatcher.anyOf("~!@#%^&|`?");
  private static final Pattern ESCAPE_STRING_PART =
      Pattern.compile(
          "(?s)[^\\\\']+|''|\\\\(?:[0-7]{1,3}|x\\p{XDigit}{1,2}|u[dD][89abAB]\\p{XDigit}{2}\\\\u\\p{XDigit}{4}"
              + "|u\\p{XDigit}{4}|U00(?:0\\p{XDigit}|10)\\p{XDigit}{4}|.)");

  private Tokens() {}

  /** Returns one token for each operator, and a standard literal for each form of string. */
  public static List<Token> applyLexicalRules(List<Token> source) {
    List<Token> tokens = new ArrayList<>(source.size());
    int index = 0;
    while (index < source.size()) {
      Token token = source.get(index++);
      if (isOperator(token)) {
        StringBuilder text = new StringBuilder(token.text());
        while (index < source.size()
            && isOperator(source.get(index))
            && source.get(index).separator().isEmpty()) {
          text.append(source.get(index++).text());
        }
        addOperators(tokens, token, text.toString());
      } else if (token.kind() == Token.Kind.STRING || token.kind() == Token.Kind.OPAQUE_LITERAL) {
        boolean hasEscapes = Ascii.toLowerCase(token.text().charAt(0)) == 'e';
        StringBuilder text = new StringBuilder(decodeString(token, hasEscapes));
        while (index < source.size()
            && source.get(index).kind() == Token.Kind.STRING
            && source.get(index).separator().equals("\n")) {
          text.append(decodeString(source.get(index++), hasEscapes));
        }
        tokens.add(
            new Token(
                Token.Kind.STRING,
                Expression.ofString(text.toString()).getSql(),
                token.offset(),
                token.kind() == Token.Kind.STRING ? token.separator() : " "));
      } else {
        tokens.add(token);
      }
    }
    return tokens;
  }

  static boolean isOperator(Token token) {
    return !token.text().isEmpty() && OPERATOR_PART.matchesAllOf(token.text());
  }

  /**
   * Trailing signs are operators of their own, as in {@code a*-1}, unless the name is nonstandard.
   */
  private static void addOperators(List<Token> tokens, Token first, String text) {
    int length =
        NONSTANDARD_PART.matchesAnyOf(text) && !text.startsWith("!=")
            ? text.length()
            : Math.max(1, CharMatcher.anyOf("+-").trimTrailingFrom(text).length());
    tokens.add(
        new Token(Token.Kind.SYMBOL, text.substring(0, length), first.offset(), first.separator()));
    for (int index = length; index < text.length(); index++) {
      tokens.add(
          new Token(
              Token.Kind.SYMBOL, text.substring(index, index + 1), first.offset() + index, " "));
    }
  }

  private static String decodeString(Token token, boolean hasEscapes) {
    String text = token.text();
    if (text.startsWith("$")) {
      int tagLength = text.indexOf('$', 1) + 1;
      return text.substring(tagLength, text.length() - tagLength);
    }
    if (!hasEscapes) {
      return token.getUnquotedText();
    }
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    ESCAPE_STRING_PART
        .matcher(text.substring(text.indexOf('\'') + 1, text.length() - 1))
        .results()
        .forEach(part -> bytes.writeBytes(decodePart(part.group())));
    String value = bytes.toString(UTF_8);
    if (!Utf8.isWellFormed(bytes.toByteArray()) || value.indexOf('\0') >= 0) {
      throw new DialectException("22021", "invalid byte sequence for encoding \"UTF8\"");
    }
    return value;
  }

  private static byte[] decodePart(String part) {
    if (!part.startsWith("\\")) {
      return part.replace("''", "'").getBytes(UTF_8);
    }
    char marker = part.charAt(1);
    if (marker >= '0' && marker <= '7') {
      return new byte[] {(byte) Integer.parseInt(part.substring(1), 8)};
    }
    if (marker == 'x' && part.length() > 2) {
      return new byte[] {(byte) Integer.parseInt(part.substring(2), 16)};
    }
    String text =
        switch (marker) {
          case 'b', 'f', 'n', 'r', 't' -> part.translateEscapes();
          case 'u', 'U' -> {
            if (part.length() == 2) {
              throw new DialectException("22025", "invalid Unicode escape");
            }
            yield Splitter.on("\\u")
                .splitToStream(part.substring(2))
                .map(digits -> Character.toString(Integer.parseInt(digits, 16)))
                .collect(joining());
          }
          default -> part.substring(1);
        };
    return text.getBytes(UTF_8);
  }
}
