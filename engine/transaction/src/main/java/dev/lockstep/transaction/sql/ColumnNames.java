package dev.lockstep.transaction.sql;

import com.google.common.collect.Lists;
import dev.lockstep.common.ErrorCode;
import dev.lockstep.common.LockstepException;
import dev.lockstep.format.schema.Column;
import dev.lockstep.format.schema.TableName;
import dev.lockstep.format.schema.TableSchema;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/** Resolves the column names in a statement against the schema of its table. */
public final class ColumnNames {
  private ColumnNames() {}

  public static Column resolve(TableName table, TableSchema schema, String name) {
    return schema
        .findColumn(name)
        .orElseThrow(
            () ->
                new LockstepException(
                    ErrorCode.INVALID_SQL,
                    "table %s has no column '%s'; its columns are %s"
                        .formatted(
                            table, name, Lists.transform(schema.declaredColumns(), Column::name))));
  }

  /** Resolves a list in which no column may appear twice. */
  public static List<Column> resolveAll(TableName table, TableSchema schema, List<String> names) {
    Set<Column> columns = new LinkedHashSet<>();
    for (String name : names) {
      if (!columns.add(resolve(table, schema, name))) {
        throw new LockstepException(
            ErrorCode.INVALID_SQL, "table %s: column '%s' is listed twice".formatted(table, name));
      }
    }
    return List.copyOf(columns);
  }
}
