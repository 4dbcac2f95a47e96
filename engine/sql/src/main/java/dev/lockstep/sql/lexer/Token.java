package dev.lockstep.sql.lexer;

import com.google.common.base.Ascii;

/**
 * One lexical unit of a statement.
 *
 * @param text the source text, including any quotes
 * @param offset the index of the first character in the source
 * @param separator what stands for the whitespace and comments before this token: nothing, a space
 *     or a line break
 */
public record Token(Kind kind, String text, int offset, String separator) {
  /** The lexical class of a token. */
  public enum Kind {
    WORD,
    QUOTED_IDENTIFIER,
    /** A standard string literal, in which only the quote is escaped. */
    STRING,
    /** An escape string, a dollar-quoted string or a substituted parameter. */
    OPAQUE_LITERAL,
    NUMBER,
    PARAMETER,
    SYMBOL
  }

  /** Returns whether this token is the unquoted keyword or the symbol {@code expected}. */
  public boolean matches(String expected) {
    return (kind == Kind.WORD || kind == Kind.SYMBOL) && Ascii.equalsIgnoreCase(text, expected);
  }

  /** Returns the index after the last character in the source. */
  public int getEndOffset() {
    return offset + text.length();
  }

  public boolean isIdentifier() {
    return kind == Kind.WORD || kind == Kind.QUOTED_IDENTIFIER;
  }

  /** Returns the text of an identifier or a standard string literal without its quoting. */
  public String getUnquotedText() {
    if (kind != Kind.QUOTED_IDENTIFIER && kind != Kind.STRING) {
      return text;
    }
    String quote = text.substring(0, 1);
    return text.substring(1, text.length() - 1).replace(quote + quote, quote);
  }

  /** Returns 1 for a token that opens a nesting level, -1 for one that closes it, or 0. */
  public int getNestingChange() {
    if (kind != Kind.SYMBOL) {
      return 0;
    }
    return switch (text) {
      case "(", "[", "{" -> 1;
      case ")", "]", "}" -> -1;
      default -> 0;
    };
  }
}
