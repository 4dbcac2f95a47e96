package dev.lockstep.transaction.dml;

import static dev.lockstep.format.schema.Identifiers.quote;

import dev.lockstep.common.ErrorCode;
import dev.lockstep.common.LockstepException;
import dev.lockstep.format.schema.Column;
import dev.lockstep.format.schema.ColumnType;
import dev.lockstep.format.schema.TypeKind;
import dev.lockstep.transaction.sql.ColumnNames;
import dev.lockstep.transaction.sql.DmlStatement.Assignment;
import dev.lockstep.transaction.sql.DmlStatement.Target;
import dev.lockstep.transaction.sql.SqlFragment;
import dev.lockstep.transaction.sql.ValueOrigins;
import dev.lockstep.transaction.sql.WithClause;
import dev.lockstep.transaction.workspace.BoundTable;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.StringJoiner;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Builds the user SQL that lists the row changes of a statement. Its columns are {@value
 * #REMOVES_ROW}, {@value #ADDS_ROW}, the identity of the removed row ({@code oN}) and the added row
 * ({@code cN}). An update both removes and adds.
 *
 * @param hasOtherTables whether the statement joins a table that may have the target's name
 */
record ChangeQuery(BoundTable table, Target target, ValueOrigins origins, boolean hasOtherTables) {
  static final String REMOVES_ROW = "removes_row";
  static final String ADDS_ROW = "adds_row";

  static String getOldName(Column column) {
    return "o" + column.id();
  }

  /** Names the result columns. The SELECT has no aliases, which the user's text could refer to. */
  static Map<String, ColumnType> getColumnTypes(BoundTable table) {
    Map<String, ColumnType> types = new LinkedHashMap<>();
    types.put(REMOVES_ROW, ColumnType.of(TypeKind.BOOLEAN));
    types.put(ADDS_ROW, ColumnType.of(TypeKind.BOOLEAN));
    table.getIdentityColumns().forEach(column -> types.put(getOldName(column), column.type()));
    table
        .schema()
        .declaredColumns()
        .forEach(column -> types.put(column.getPhysicalName(), column.type()));
    return types;
  }

  /** Returns the quoted name under which expressions see the target table. */
  String getAlias() {
    return quote(target.getVisibleName());
  }

  String renderTargetColumn(Column column) {
    // One of the other tables may have the target's name in another dataset.
    String qualifier =
        hasOtherTables && target.alias() == null ? target.table().toSql() : getAlias();
    return qualifier + "." + quote(column.name());
  }

  /** Returns the target as a FROM item. */
  String renderTarget() {
    return target.table().toSql() + (target.alias() == null ? "" : " AS " + getAlias());
  }

  /** Returns a FROM item that reads the exposed {@code relation} under the target's names. */
  String renderTarget(String relation) {
    return relation + "." + renderTarget();
  }

  /** Makes the statement's common table expressions visible to {@code query}. */
  String addWithClause(String query) {
    return addWithClause(findWithClause(), query);
  }

  static String addWithClause(@Nullable WithClause withClause, String query) {
    return withClause == null ? query : "%s SELECT * FROM (%s)".formatted(withClause, query);
  }

  @Nullable WithClause findWithClause() {
    return target.withClause() == null ? null : WithClause.parse(target.withClause());
  }

  /** Like the next two methods, returns the comma-separated values of the result columns. */
  String renderInsertion(Map<Column, String> values) {
    return renderChange(false, true, values);
  }

  String renderUpdate(Map<Column, String> values) {
    Map<Column, String> allValues = new HashMap<>(values);
    table.schema().declaredColumns().forEach(c -> allValues.putIfAbsent(c, renderTargetColumn(c)));
    return renderChange(true, true, allValues);
  }

  String renderDeletion() {
    return renderChange(true, false, Map.of());
  }

  private String renderChange(boolean removesRow, boolean addsRow, Map<Column, String> values) {
    StringJoiner select = new StringJoiner(", ");
    select.add(String.valueOf(removesRow)).add(String.valueOf(addsRow));
    for (Column column : table.getIdentityColumns()) {
      select.add(renderCast(removesRow ? renderTargetColumn(column) : null, column));
    }
    for (Column column : table.schema().declaredColumns()) {
      select.add(renderCast(values.get(column), column));
    }
    return select.toString();
  }

  static String renderCast(@Nullable String value, Column column) {
    return "CAST((%s) AS %s)".formatted(value == null ? "NULL" : value, column.type());
  }

  /** Columns have no defaults, so DEFAULT is NULL. */
  String renderValue(SqlFragment value, Column column) {
    if (value.matches("DEFAULT")) {
      return "NULL";
    }
    if (column.isNested()) {
      return NestedCasts.renderCast(value.toString(), origins.isComputed(value), column, table);
    }
    if (column.type().kind() == TypeKind.BLOB) {
      return ExactCasts.renderBlob(value.toString());
    }
    return ExactCasts.canRound(column) && origins.isComputed(value)
        ? value.toString()
        : ExactCasts.renderCast(value.toString(), column, table);
  }

  Map<Column, String> bindValues(List<Column> columns, List<SqlFragment> values) {
    return pairValues(
        columns, values.size(), index -> renderValue(values.get(index), columns.get(index)));
  }

  Map<Column, String> bindAssignments(List<Assignment> assignments) {
    // The select list would accept unnest, which drops or repeats the row.
    for (Assignment assignment : assignments) {
      if (assignment.value().hasUnnestCall()) {
        throw new LockstepException(
            ErrorCode.INVALID_SQL,
            "table %s: the value of column '%s' can call unnest or another set-returning function only in a subquery"
                .formatted(table.name(), assignment.column()));
      }
    }
    return bindValues(
        resolveColumns(assignments.stream().map(Assignment::column).toList()),
        assignments.stream().map(Assignment::value).toList());
  }

  /** Resolves a column list, or returns all columns for an empty one. */
  List<Column> resolveColumns(List<String> names) {
    return names.isEmpty()
        ? table.schema().declaredColumns()
        : ColumnNames.resolveAll(table.name(), table.schema(), names);
  }

  Map<Column, String> pairValues(
      List<Column> columns, int valueCount, IntFunction<String> renderer) {
    checkValueCount(columns, valueCount);
    Map<Column, String> valuesByColumn = new HashMap<>();
    for (int i = 0; i < columns.size(); i++) {
      valuesByColumn.put(columns.get(i), renderer.apply(i));
    }
    return valuesByColumn;
  }

  void checkValueCount(List<Column> columns, int valueCount) {
    if (columns.size() != valueCount) {
      throw new LockstepException(
          ErrorCode.INVALID_SQL,
          "table %s: %d values were given for the %d columns %s"
              .formatted(
                  table.name(),
                  valueCount,
                  columns.size(),
                  columns.stream().map(Column::name).toList()));
    }
  }
}
