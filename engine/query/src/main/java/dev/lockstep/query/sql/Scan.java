package dev.lockstep.query.sql;

import dev.lockstep.format.schema.Column;
import dev.lockstep.format.schema.Identifiers;
import dev.lockstep.format.schema.TableSchema;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * One reference to a table or view.
 *
 * @param dataset null if the name is unqualified
 * @param describe whether the statement wants the list of columns instead of the rows
 * @param columnNames the normalized names that the statement may read; null if it may read any
 */
public record Scan(
    @Nullable String dataset,
    String name,
    boolean describe,
    @Nullable Set<String> columnNames,
    Condition condition) {
  public static final String CATALOG_NAME = "lockstep";

  /**
   * Starts the name of a session's temporary relation. As {@code name.dataset.table}, the relation
   * is read in place of that table, so {@code dataset.table.column} denotes its columns.
   */
  public static final String EXPOSED_PREFIX = "lockstep_relation_";

  /** Returns the columns that the statement may read, and at least one. */
  public List<Column> selectColumns(TableSchema schema) {
    if (columnNames == null) {
      return schema.columns();
    }
    List<Column> selected =
        schema.columns().stream()
            .filter(column -> columnNames.contains(Identifiers.normalize(column.name())))
            .toList();
    return selected.isEmpty() ? schema.columns().subList(0, 1) : selected;
  }
}
