package dev.lockstep.executor.expression;

import static dev.lockstep.executor.expression.UnsupportedPlanException.checkSupported;

import com.google.common.primitives.Ints;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** A compiled pattern of LIKE. Immutable. */
final class LikePattern {
  private static final int ANY_TEXT = -1;
  private static final int ANY_CHARACTER = -2;

  private final int[] symbols;

  /** The texts before, between and after each {@code %}. Empty if the pattern has a {@code _}. */
  private final String[] literals;

  LikePattern(String pattern, String escape) {
    symbols = compileLike(pattern, escape);
    List<String> parts = new ArrayList<>();
    boolean hasAnyCharacter = Ints.contains(symbols, ANY_CHARACTER);
    for (int start = 0, end = 0; !hasAnyCharacter && end <= symbols.length; end++) {
      if (end == symbols.length || symbols[end] == ANY_TEXT) {
        parts.add(new String(symbols, start, end - start));
        start = end + 1;
      }
    }
    literals = parts.toArray(String[]::new);
  }

  boolean matches(String text) {
    if (literals.length < 2) {
      return literals.length == 0 ? matchesLike(text, symbols) : text.equals(literals[0]);
    }
    if (!text.startsWith(literals[0])) {
      return false;
    }
    int end = literals[0].length();
    for (int i = 1; i < literals.length - 1; i++) {
      int start = text.indexOf(literals[i], end);
      if (start < 0) {
        return false;
      }
      end = start + literals[i].length();
    }
    String suffix = literals[literals.length - 1];
    return text.length() - end >= suffix.length() && text.endsWith(suffix);
  }

  /** Returns whether {@link #matches} takes about as long as hashing its text. */
  boolean hasOnlyLiterals() {
    return literals.length > 0;
  }

  private static int[] compileLike(String pattern, String escape) {
    int[] symbols = pattern.codePoints().toArray();
    int count = 0;
    for (int i = 0; i < symbols.length; i++) {
      if (escape.indexOf(symbols[i]) >= 0) {
        checkSupported(++i < symbols.length, "pattern that ends with its escape");
        symbols[count++] = symbols[i];
      } else {
        symbols[count++] =
            switch (symbols[i]) {
              case '%' -> ANY_TEXT;
              case '_' -> ANY_CHARACTER;
              default -> symbols[i];
            };
      }
    }
    return Arrays.copyOf(symbols, count);
  }

  /** Backtracks only to the last {@code %}, so its time is at most the product of the lengths. */
  private static boolean matchesLike(String text, int[] pattern) {
    int textIndex = 0;
    int patternIndex = 0;
    int resumeTextIndex = 0;
    int resumePatternIndex = -1;
    while (textIndex < text.length()) {
      int codePoint = text.codePointAt(textIndex);
      boolean hasSymbol = patternIndex < pattern.length;
      if (hasSymbol && pattern[patternIndex] == ANY_TEXT) {
        resumePatternIndex = ++patternIndex;
        resumeTextIndex = textIndex;
      } else if (hasSymbol
          && (pattern[patternIndex] == ANY_CHARACTER || pattern[patternIndex] == codePoint)) {
        patternIndex++;
        textIndex += Character.charCount(codePoint);
      } else if (resumePatternIndex >= 0) {
        resumeTextIndex = text.offsetByCodePoints(resumeTextIndex, 1);
        textIndex = resumeTextIndex;
        patternIndex = resumePatternIndex;
      } else {
        return false;
      }
    }
    while (patternIndex < pattern.length && pattern[patternIndex] == ANY_TEXT) {
      patternIndex++;
    }
    return patternIndex == pattern.length;
  }
}
