package dev.lockstep.query.sql.name;

import dev.lockstep.format.schema.Column;
import dev.lockstep.format.schema.Identifiers;
import dev.lockstep.format.schema.TableSchema;
import dev.lockstep.query.sql.filter.Condition;
import dev.lockstep.query.sql.syntax.Ast;
import dev.lockstep.sql.ResultColumn;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * One reference to a table or view.
 *
 * @param dataset null if the name is unqualified
 * @param columnNames the normalized names that the statement may read; null if it may read any
 * @param keyQualifiers the normalized names that an implied join key takes for a FROM item
 * @param requiredColumns the normalized names that an implied join key takes for this one's columns
 * @param isUnused whether it is in a CTE that the statement never reads, which DuckDB does not bind
 */
public record Scan(
    @Nullable String dataset,
    String name,
    Subject subject,
    @Nullable Set<String> columnNames,
    Condition condition,
    Set<String> keyQualifiers,
    Set<String> requiredColumns,
    boolean isUnused) {
  /** What the statement reads of the relation. */
  public enum Subject {
    ROWS,
    COLUMNS,
    DEFINITION
  }

  public static final String CATALOG_NAME = "lockstep";

  /**
   * Starts the name of a session's temporary relation. As {@code name.dataset.table}, the relation
   * is read in place of that table, so {@code dataset.table.column} denotes its columns.
   */
  public static final String EXPOSED_PREFIX = "lockstep_relation_";

  private static final Pattern TYPE_WITH_FIELDS = Pattern.compile("STRUCT|MAP|UNION|JSON|VARIANT");

  /** Refuses the statement if an implied join key may read a field instead of a column. */
  public void checkShadowing(Supplier<List<ResultColumn>> columns) {
    for (String required : requiredColumns) {
      if (columns.get().stream()
          .noneMatch(column -> Identifiers.normalize(column.name()).equals(required))) {
        throw Ast.createError(
            "table %s has no column %s; to read a field of a column instead, give the table another alias"
                .formatted(name, required));
      }
    }
    if (keyQualifiers.isEmpty()) {
      return;
    }
    for (ResultColumn column : columns.get()) {
      if (keyQualifiers.contains(Identifiers.normalize(column.name()))
          && TYPE_WITH_FIELDS.matcher(column.type()).lookingAt()) {
        throw Ast.createError(
            "the name %s is ambiguous between a table and a column of %s; give that table another alias"
                .formatted(column.name(), name));
      }
    }
  }

  /** Returns the columns that the statement may read, and at least one. */
  public List<Column> selectColumns(TableSchema schema) {
    if (columnNames == null) {
      return schema.declaredColumns();
    }
    List<Column> selected =
        schema.declaredColumns().stream()
            .filter(column -> columnNames.contains(Identifiers.normalize(column.name())))
            .toList();
    return selected.isEmpty() ? schema.declaredColumns().subList(0, 1) : selected;
  }
}
