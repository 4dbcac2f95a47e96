package dev.lockstep.query;

import dev.lockstep.format.schema.TableName;
import dev.lockstep.sql.ResultColumn;
import java.util.List;
import java.util.Set;

/**
 * The types of a statement.
 *
 * @param parameterTypes spelled like {@link ResultColumn#type}; VARCHAR where none can be inferred
 * @param tables the tables and views that the statement names, directly or through views
 */
public record StatementDescription(
    List<ResultColumn> columns, List<String> parameterTypes, Set<TableName> tables) {
  public StatementDescription {
    columns = List.copyOf(columns);
    parameterTypes = List.copyOf(parameterTypes);
    tables = Set.copyOf(tables);
  }
}
