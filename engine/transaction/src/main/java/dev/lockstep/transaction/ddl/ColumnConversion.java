package dev.lockstep.transaction.ddl;

import dev.lockstep.common.ErrorCode;
import dev.lockstep.common.LockstepException;
import dev.lockstep.format.filter.RowPredicate;
import dev.lockstep.format.schema.Column;
import dev.lockstep.format.schema.ColumnType;
import dev.lockstep.format.schema.Identifiers;
import dev.lockstep.format.schema.TableSchema;
import dev.lockstep.format.schema.TypeKind;
import dev.lockstep.transaction.workspace.BoundTable;
import dev.lockstep.transaction.workspace.TableSession;
import dev.lockstep.transaction.workspace.Workspace;
import java.util.List;
import java.util.Optional;

/**
 * A change of an exact number's type under which stored values and bounds would be misread, so that
 * the table's rows are written again. See journal/column-conversion.md.
 */
record ColumnConversion(Column column, ColumnType target) {
  static boolean isSupported(ColumnType source, ColumnType target) {
    return switch (source.kind()) {
      case SMALLINT, INTEGER, BIGINT ->
          target.kind() == TypeKind.DOUBLE || target.kind() == TypeKind.DECIMAL;
      case DECIMAL -> target.kind() == TypeKind.DECIMAL && target.scale() > source.scale();
      default -> false;
    };
  }

  /** Returns the conversion that one alteration from {@code schema} to {@code next} needs. */
  static Optional<ColumnConversion> find(TableSchema schema, TableSchema next) {
    return schema.columns().stream()
        .flatMap(
            column ->
                next
                    .findColumn(column.id())
                    .filter(changed -> !column.type().canWidenTo(changed.type()))
                    .map(changed -> new ColumnConversion(column, changed.type()))
                    .stream())
        .findFirst();
  }

  /** Refuses the conversion if it would change a value of {@code table}. */
  void checkLossless(Workspace workspace, BoundTable table) {
    // Without this, a commit that adds rows meanwhile would lose them with the replaced table.
    workspace.getReads().recordRead(table, RowPredicate.ALL_ROWS);
    String name = Identifiers.quote(column.name());
    String sql =
        "SELECT %1$s::VARCHAR FROM %2$s WHERE TRY_CAST(TRY_CAST(%1$s AS %3$s) AS %4$s) IS DISTINCT FROM %1$s LIMIT 1"
            .formatted(name, table.name().toSql(), target, column.type());
    try (TableSession session = workspace.openSession(table)) {
      List<String> values = session.readTexts("FROM " + session.bindSelect(sql));
      if (!values.isEmpty()) {
        throw new LockstepException(
            ErrorCode.INVALID_DATA,
            "table %s: column '%s' has the value %s, which %s cannot hold exactly"
                .formatted(table.name(), column.name(), values.getFirst(), target));
      }
    }
  }
}
