package dev.lockstep.query.scan;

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

  /**
   * Returns a condition that is true where {@code predicate} is, and never fails: an error on one
   * row, such as a failed cast, would otherwise make the table unreadable for good.
   */
  public static String renderCondition(RowPredicate predicate, TableSchema schema) {
    if (!SimplePredicate.parse(predicate).isEmpty()) {
      return "("
          + predicate.sql()
          + ")"; // TRY is slow, and hides the condition from the optimizer.
    }
    Map<String, String> casts = new HashMap<>();
    predicate
        .columnTypes()
        .forEach(
            (id, type) -> {
              if (!type.equals(ReadColumn.of(schema, id).type())) {
                casts.put(
                    Column.getPhysicalName(id), SqlLiterals.cast(Column.getPhysicalName(id), type));
              }
            });
    String sql = casts.isEmpty() ? predicate.sql() : replaceColumns(predicate.sql(), casts);
    return "TRY(CAST(" + sql + " AS BOOLEAN))";
  }

  /** Returns a filter that is equivalent to {@code predicate}, if the predicate is simple. */
  public static Optional<Filter> findExactFilter(RowPredicate predicate) {
    List<Filter> alternatives =
        SimplePredicate.parse(predicate).stream().map(SimplePredicate::toFilter).toList();
    return alternatives.isEmpty() ? Optional.empty() : Optional.of(Filter.or(alternatives));
  }

  private static String replaceColumns(String sql, Map<String, String> replacements) {
    StringBuilder replaced = new StringBuilder();
    int position = 0;
    boolean isFieldName = false;
    for (Token token : Lexer.tokenize(sql)) {
      String replacement = replacements.get(token.getUnquotedText());
      if (replacement != null && token.isIdentifier() && !isFieldName) {
        replaced.append(sql, position, token.offset()).append(replacement);
        position = token.getEndOffset();
      }
      isFieldName = token.matches(".");
    }
    return replaced.append(sql, position, sql.length()).toString();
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
