package dev.lockstep.peer;

import dev.lockstep.benchmark.data.Column;
import dev.lockstep.benchmark.data.Row;
import dev.lockstep.benchmark.data.Scope;
import dev.lockstep.benchmark.data.TableShape;
import java.util.List;
import java.util.Map;
import org.apache.iceberg.Schema;
import org.apache.iceberg.expressions.Expression;
import org.apache.iceberg.expressions.Expressions;
import org.apache.iceberg.types.Types;
import org.jspecify.annotations.Nullable;

/**
 * Translates the workload's tables and scopes to Iceberg. Field ids are column positions from one.
 */
final class IcebergSchemas {
  private static final Map<String, String> TYPE_NAMES =
      Map.of("BIGINT", "long", "INTEGER", "int", "VARCHAR", "string");

  private IcebergSchemas() {}

  static Schema createSchema(TableShape shape, List<Column> columns) {
    return new Schema(
        columns.stream()
            .map(
                column ->
                    Types.NestedField.optional(
                        getFieldId(shape, column),
                        column.name(),
                        Types.fromPrimitiveString(
                            TYPE_NAMES.getOrDefault(column.sqlType(), column.sqlType()))))
            .toList());
  }

  static int getFieldId(TableShape shape, Column column) {
    return shape.columns().indexOf(column) + 1;
  }

  static Expression createFilter(TableShape shape, @Nullable Scope scope) {
    if (scope == null) {
      return Expressions.alwaysTrue();
    }
    Column tenant = shape.getColumn(Row.Field.TENANT);
    Expression tenantFilter =
        Expressions.in(
            tenant.name(), scope.tenants().stream().map(tenant.encoder()::apply).toList());
    if (!scope.hasTimeRange()) {
      return tenantFilter;
    }
    String time = shape.getColumn(Row.Field.TIME).name();
    return Expressions.and(
        tenantFilter,
        Expressions.greaterThanOrEqual(time, scope.fromTime()),
        Expressions.lessThan(time, scope.toTime()));
  }
}
