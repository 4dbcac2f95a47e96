package dev.lockstep.query.scan;

import dev.lockstep.query.duckdb.LegacyPredicates;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.joining;
import static java.util.stream.Collectors.toList;

import dev.lockstep.format.filter.Filter;
import dev.lockstep.format.filter.RowPredicate;
import dev.lockstep.format.schema.Column;
import dev.lockstep.format.schema.TableSchema;
import dev.lockstep.format.table.EntryContent;
import dev.lockstep.format.table.FileEntry;
import dev.lockstep.query.duckdb.SqlLiterals;
import dev.lockstep.sql.lexer.Lexer;
import dev.lockstep.sql.lexer.Token;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** The SQL conditions under which a delete removes a row. */
public final class DeleteSql {
  private DeleteSql() {}

  public static RowPredicate getPredicate(FileEntry entry) {
    return ((EntryContent.PredicateDelete) entry.content()).predicate();
  }

  /** Returns a condition that is true where {@code predicate} matches, and never fails. */
  public static String renderCondition(RowPredicate predicate) {
    String filter = FilterSql.renderFilter(predicate);
    String legacySql = predicate.legacySql();
    return legacySql == null
        ? filter
        : "(CASE WHEN %s THEN %s ELSE false END)"
            .formatted(filter, LegacyPredicates.renderCondition(legacySql, predicate.columnTypes()));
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
