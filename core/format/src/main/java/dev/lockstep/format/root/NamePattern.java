package dev.lockstep.format.root;

import com.google.common.base.CharMatcher;

/**
 * Matches in linear time every name that equals {@code text} or is LIKE it, and some others: {@code
 * _} is any character, and the first {@code %}, backslash or space is any suffix.
 */
public record NamePattern(String text) {
  public static final NamePattern ANY = new NamePattern("%");

  /** A comparison with a {@code char(n)} value ignores its trailing spaces. */
  private static final CharMatcher SUFFIX_WILDCARD = CharMatcher.anyOf("%\\ ");

  public boolean isLiteral() {
    return SUFFIX_WILDCARD.matchesNoneOf(text) && !text.contains("_");
  }

  public boolean matches(String name) {
    int suffixIndex = SUFFIX_WILDCARD.indexIn(text);
    int[] expected =
        (suffixIndex < 0 ? text : text.substring(0, suffixIndex)).codePoints().toArray();
    int offset = 0;
    for (int codePoint : expected) {
      if (offset == name.length() || (codePoint != '_' && codePoint != name.codePointAt(offset))) {
        return false;
      }
      offset = name.offsetByCodePoints(offset, 1);
    }
    return suffixIndex >= 0 || offset == name.length();
  }
}
