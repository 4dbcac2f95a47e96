package dev.lockstep.cluster.routing;

import com.google.common.base.Ascii;
import com.google.common.base.CharMatcher;
import java.util.ArrayList;
import java.util.List;

/**
 * Guesses the datasets that a statement reads, without parsing it. The guess selects a node and
 * prefetches metadata; a wrong guess costs time, never correctness.
 */
public final class DatasetNames {
  static final int MAX_DATASETS = 8;

  /** Bounds each search backward from a dot, which keeps the total time linear. */
  private static final int MAX_RUN_LENGTH = 256;

  private static final CharMatcher WORD =
      CharMatcher.forPredicate(Character::isLetterOrDigit).or(CharMatcher.is('_')).precomputed();
  private static final CharMatcher QUOTED = CharMatcher.isNot('"');

  private DatasetNames() {}

  /** Returns lower-case dataset names in order of first appearance. */
  public static List<String> guessDatasets(List<String> statements) {
    List<String> datasets = new ArrayList<>(2);
    for (String sql : statements) {
      for (int dot = sql.indexOf('.');
          dot >= 0 && datasets.size() < MAX_DATASETS;
          dot = sql.indexOf('.', dot + 1)) {
        int quoteLength = sql.startsWith("\"", dot - 1) ? 1 : 0;
        int start = skipBackward(sql, dot - quoteLength, quoteLength > 0 ? QUOTED : WORD);
        if (start < dot - quoteLength && isTableReference(sql, start - quoteLength)) {
          String dataset = Ascii.toLowerCase(sql.substring(start, dot - quoteLength));
          if (!datasets.contains(dataset)) {
            datasets.add(dataset);
          }
        }
      }
    }
    return datasets;
  }

  private static boolean isTableReference(String sql, int nameStart) {
    int end = skipBackward(sql, nameStart, CharMatcher.whitespace());
    return endsWithWord(sql, end, "JOIN")
        || (endsWithWord(sql, end, "FROM") && !isInExpression(sql, end - "FROM".length()));
  }

  /** Recognizes the FROM of {@code IS DISTINCT FROM} and of {@code extract(day FROM e.time)}. */
  private static boolean isInExpression(String sql, int fromStart) {
    int end = skipBackward(sql, fromStart, CharMatcher.whitespace());
    int start = skipBackward(sql, end, WORD);
    return endsWithWord(sql, end, "DISTINCT")
        || (start < end
            && sql.startsWith("(", skipBackward(sql, start, CharMatcher.whitespace()) - 1));
  }

  private static boolean endsWithWord(String sql, int end, String word) {
    int start = end - word.length();
    return sql.regionMatches(true, start, word, 0, word.length())
        && skipBackward(sql, end, WORD) == start;
  }

  /** Returns the start of the run of matching characters that ends before {@code end}. */
  private static int skipBackward(String sql, int end, CharMatcher matcher) {
    int start = end;
    while (start > 0 && end - start < MAX_RUN_LENGTH && matcher.matches(sql.charAt(start - 1))) {
      start--;
    }
    return start;
  }
}
