package dev.lockstep.query.bind;

import dev.lockstep.duckdb.ErrorTranslator;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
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

  private final List<String> definitions = new ArrayList<>();

  private HoistedViews() {}

  /** Returns whether an outer column can capture a name of the view with the text {@code sql}. */
  static boolean needsHoisting(String sql) {
    return QUALIFY.matcher(sql).find();
  }

  /** Returns the query of {@code renderer}, preceded by the views that it hoists. */
  static String renderQuery(Function<HoistedViews, String> renderer) {
    HoistedViews views = new HoistedViews();
    String query = renderer.apply(views);
    if (views.definitions.isEmpty()) {
      return query;
    }
    String definitions = String.join(", ", views.definitions);
    var keywords = WITH_KEYWORDS.matcher(query);
    return keywords.find()
        ? keywords.group() + definitions + ", " + query.substring(keywords.end())
        : (SUMMARY_KEYWORD.matcher(query).find() ? "WITH %s FROM (%s)" : "WITH %s %s")
            .formatted(definitions, query);
  }

  /** Returns {@code query} as a whole statement, which defines the views that it hoists. */
  static BoundStatement.Renderer toStatement(BoundStatement.Renderer query) {
    return subqueries -> renderQuery(views -> query.render(views.decorateSubqueries(subqueries)));
  }

  /** Returns the subquery that substitutes for the parenthesized {@code subquery} of a view. */
  String hoistView(String subquery) {
    String name = ErrorTranslator.INTERNAL_PREFIX + "view_" + definitions.size();
    definitions.add("%s AS NOT MATERIALIZED (FROM %s)".formatted(name, subquery));
    return "(FROM " + name + ")";
  }

  private BoundStatement.Subqueries decorateSubqueries(BoundStatement.Subqueries subqueries) {
    return new BoundStatement.Subqueries() {
      @Override
      public String renderScan(BoundScan scan) {
        return subqueries.renderScan(scan);
      }

      @Override
      public Optional<String> renderView(BoundView view) {
        return subqueries.renderView(view);
      }

      @Override
      public String hoistView(String subquery) {
        return HoistedViews.this.hoistView(subquery);
      }
    };
  }
}
