package dev.lockstep.query.bind;

import com.google.common.base.Enums;
import dev.lockstep.format.filter.Filter;
import dev.lockstep.format.schema.Column;
import dev.lockstep.format.schema.ColumnType;
import dev.lockstep.format.schema.Identifiers;
import dev.lockstep.format.schema.Rollup;
import dev.lockstep.format.schema.TableName;
import dev.lockstep.format.schema.TableSchema;
import dev.lockstep.format.schema.TypeKind;
import dev.lockstep.query.sql.filter.FilterBinder;
import dev.lockstep.query.sql.filter.FilterSql;
import dev.lockstep.sql.ResultColumn;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.StringJoiner;

/**
 * A reference to a materialized view, of which only rows that satisfy {@code restriction} affect
 * the statement.
 */
public record BoundView(
    TableName name,
    Rollup rollup,
    List<ResultColumn> columns,
    FilterBinder.Restriction restriction) {
  /**
   * Returns a query for at least those rows. Its columns have the physical names of the ids from 1
   * on.
   */
  public String renderQuery() {
    StringJoiner aliases = new StringJoiner(", ");
    Map<String, Optional<Column>> columnsByName = new LinkedHashMap<>();
    for (int index = 0; index < columns.size(); index++) {
      int id = index + 1;
      aliases.add(Column.getPhysicalName(id));
      columnsByName.putIfAbsent(
          Identifiers.normalize(columns.get(index).name()),
          Enums.getIfPresent(TypeKind.class, columns.get(index).type())
              .toJavaUtil()
              .map(kind -> new Column(id, Column.getPhysicalName(id), ColumnType.of(kind), true)));
    }
    String query = "SELECT * FROM %s AS v(%s)".formatted(name.toSql(), aliases);
    Filter filter =
        restriction.toFilter(
            column -> columnsByName.getOrDefault(Identifiers.normalize(column), Optional.empty()));
    if (filter.getColumnIds().isEmpty()) {
      return query;
    }
    TableSchema schema =
        TableSchema.create(
            columnsByName.values().stream().flatMap(Optional::stream).toList(),
            List.of(),
            List.of());
    return query
        + " WHERE "
        + FilterSql.renderCondition(FilterSql.createCoveringPredicate(filter, schema));
  }
}
