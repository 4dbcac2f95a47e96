package dev.lockstep.transaction.predicate;

import dev.lockstep.format.filter.Filter;
import dev.lockstep.format.filter.RowPredicate;
import dev.lockstep.format.schema.TableName;
import dev.lockstep.format.schema.TableSchema;
import dev.lockstep.query.QueryEngine;
import dev.lockstep.transaction.sql.SqlFragment;
import java.util.List;
import java.util.Optional;

/** Creates the predicates that commits store, as tombstones or as reads. */
public final class Predicates {
  private Predicates() {}

  /** Returns empty if {@code condition} is volatile or has a subquery, and so cannot be stored. */
  public static Optional<RowPredicate> bindCondition(
      QueryEngine engine, TableName table, TableSchema schema, SqlFragment condition) {
    return ComparisonParser.parse(condition, schema)
        .map(filter -> convertFilter(filter, schema))
        .or(() -> engine.bindPredicate(table, schema, condition.toString(), List.of()));
  }

  /**
   * Returns {@code filter} as a predicate whose SQL and filter are equivalent. Both omit any bound
   * that has no literal, such as a string that was truncated within a character.
   */
  public static RowPredicate convertFilter(Filter filter, TableSchema schema) {
    FilterRenderer renderer = new FilterRenderer(schema);
    Filter renderableFilter = renderer.dropUnrenderableBounds(filter);
    String sql = renderer.render(renderableFilter);
    return new RowPredicate(sql, renderer.getColumnTypes(), renderableFilter, true);
  }
}
