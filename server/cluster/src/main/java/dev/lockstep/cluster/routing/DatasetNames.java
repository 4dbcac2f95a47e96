package dev.lockstep.cluster.routing;

import static java.util.Objects.requireNonNullElse;

import com.google.common.base.Ascii;
import java.util.List;
import java.util.regex.Pattern;

/**
 * Guesses the datasets that a statement reads, without parsing it. The guess selects a node and
 * prefetches metadata; a wrong guess costs time, never correctness.
 */
public final class DatasetNames {
  static final int MAX_DATASETS = 8;

  /** The first group marks a FROM inside an expression, as in {@code extract(day FROM e.time)}. */
  private static final Pattern TABLE_REFERENCE =
      Pattern.compile(
          "(?:(\\( ?\\w{1,32} |DISTINCT )FROM|\\bFROM|\\bJOIN)\\s{1,256}+"
              + "(?:\"([^\"]{1,255}+)\"|(\\w{1,255}+))\\.",
          Pattern.CASE_INSENSITIVE);

  private DatasetNames() {}

  /** Returns lower-case dataset names in order of first appearance. */
  public static List<String> guessDatasets(List<String> statements) {
    return statements.stream()
        .flatMap(sql -> TABLE_REFERENCE.matcher(sql).results())
        .filter(match -> match.group(1) == null)
        .map(match -> Ascii.toLowerCase(requireNonNullElse(match.group(2), match.group(3))))
        .distinct()
        .limit(MAX_DATASETS)
        .toList();
  }
}
