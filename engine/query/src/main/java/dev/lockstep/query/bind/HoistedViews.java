package dev.lockstep.query.bind;

import static java.util.stream.Collectors.joining;

import dev.lockstep.duckdb.ErrorTranslator;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Moves views to CTEs at the top of a statement, where they see no other column.
 *
 * <p>DuckDB lets a subquery see the tables to its left and those of outer queries. A name that the
 * subquery defines takes precedence over their columns, except for an alias in QUALIFY. Other views
 * stay in place, because each CTE counts towards DuckDB's limit on the depth of a statement.
 */
final class HoistedViews {
  private static final Pattern QUALIFY = Pattern.compile("(?i)\\bQUALIFY\\b");
  private static final Pattern WITH_KEYWORDS = Pattern.compile("^WITH (RECURSIVE )?");

  /** DuckDB accepts no WITH directly before these. */
  private static final Pattern SUMMARY_KEYWORD = Pattern.compile("^[ (]*(SUMMARIZE|DESCRIBE)\\b");

  /** A view follows those that it reads. */
  private final Map<String, String> subqueriesByName = new LinkedHashMap<>();

  /** Returns what stands for the parenthesized {@code subquery} of {@code view} in its reader. */
  String placeView(ResolvedQuery view, String subquery) {
    if (!QUALIFY.matcher(view.parsed.sql()).find()) {
      return subquery;
    }
    String name = ErrorTranslator.INTERNAL_PREFIX + "view_" + view.index;
    subqueriesByName.put(name, subquery);
    return "(FROM " + name + ")";
  }

  void addAll(HoistedViews other) {
    subqueriesByName.putAll(other.subqueriesByName);
  }

  /** Returns {@code query} as a whole statement, which defines these views. */
  String prependTo(String query) {
    if (subqueriesByName.isEmpty()) {
      return query;
    }
    String definitions =
        subqueriesByName.entrySet().stream()
            .map(
                view ->
                    "%s AS NOT MATERIALIZED (FROM %s)".formatted(view.getKey(), view.getValue()))
            .collect(joining(", "));
    Matcher keywords = WITH_KEYWORDS.matcher(query);
    return keywords.find()
        ? keywords.group() + definitions + ", " + query.substring(keywords.end())
        : (SUMMARY_KEYWORD.matcher(query).find() ? "WITH %s FROM (%s)" : "WITH %s %s")
            .formatted(definitions, query);
  }
}
