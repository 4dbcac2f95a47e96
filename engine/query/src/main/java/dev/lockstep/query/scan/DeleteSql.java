package dev.lockstep.query.scan;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.joining;
import static java.util.stream.Collectors.toList;

import dev.lockstep.duckdb.LegacyPredicates;
import dev.lockstep.format.filter.RowPredicate;
import dev.lockstep.format.schema.Column;
import dev.lockstep.format.schema.TableSchema;
import dev.lockstep.format.table.EntryContent;
import dev.lockstep.format.table.FileEntry;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** The SQL conditions under which a delete removes a row. */
public final class DeleteSql {
  private DeleteSql() {}

  public static RowPredicate getPredicate(FileEntry entry) {
    return ((EntryContent.PredicateDelete) entry.content()).predicate();
  }

  /**
   * Returns a condition that is true where {@code predicate} matches. Only transient SQL can fail.
   */
  public static String renderCondition(RowPredicate predicate) {
    String filter = FilterSql.renderFilter(predicate);
    String guarded = "(CASE WHEN %s THEN %s ELSE false END)";
    return switch (predicate.residual()) {
      case null -> filter;
      case RowPredicate.TransientSql(String sql) -> guarded.formatted(filter, sql);
      case RowPredicate.LegacySql(String sql) ->
          guarded.formatted(filter, LegacyPredicates.renderCondition(sql, predicate.columnTypes()));
    };
  }

  /** Groups key deletes by the columns that they compare. */
  public static Map<List<Integer>, List<FileEntry>> groupByKey(
      List<FileEntry> deletes, TableSchema schema) {
    return deletes.stream()
        .collect(groupingBy(entry -> getKeyIds(entry, schema), LinkedHashMap::new, toList()));
  }

  static List<Integer> getKeyIds(FileEntry delete, TableSchema schema) {
    return schema.hasPrimaryKey() ? schema.primaryKey() : ScanPlan.getFile(delete).columnIds();
  }

  /**
   * Returns whether the relations {@code data} and {@code deleted} are null-safe equal on {@code
   * ids}.
   */
  public static String renderKeyMatch(
      List<Integer> ids, TableSchema schema, String data, String deleted) {
    String operator = schema.hasPrimaryKey() ? "=" : "IS NOT DISTINCT FROM";
    return ids.stream()
        .map(Column::getPhysicalName)
        .map(name -> "(%s.%s %s %s.%s)".formatted(data, name, operator, deleted, name))
        .collect(joining(" AND "));
  }
}
