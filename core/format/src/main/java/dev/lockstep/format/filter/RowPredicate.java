package dev.lockstep.format.filter;

import com.google.common.collect.ImmutableSortedMap;
import dev.lockstep.format.proto.SchemaProtos;
import dev.lockstep.format.schema.ColumnType;
import java.util.HashMap;
import java.util.Map;

/**
 * A stored predicate. It gives the same answer for a row whenever and wherever it is evaluated.
 *
 * @param sql a deterministic DuckDB expression over physical column names, evaluated in UTC
 * @param columnTypes by column id, the type that each referenced column had when {@code sql} was
 *     bound
 * @param filter a necessary condition for {@code sql} to be true
 * @param hasExactFilter true only if {@code filter} is also a sufficient condition
 */
public record RowPredicate(
    String sql, Map<Integer, ColumnType> columnTypes, Filter filter, boolean hasExactFilter) {
  public static final RowPredicate ALL_ROWS =
      new RowPredicate("TRUE", Map.of(), Filter.all(), true);

  public RowPredicate {
    columnTypes = ImmutableSortedMap.copyOf(columnTypes);
  }

  /** Creates a predicate whose {@code filter} may pass rows that {@code sql} rejects. */
  public RowPredicate(String sql, Map<Integer, ColumnType> columnTypes, Filter filter) {
    this(sql, columnTypes, filter, false);
  }

  /** Returns true only if this predicate matches a row of a non-empty file with {@code bounds}. */
  public boolean mustMatchAnyRow(Bounds bounds) {
    return hasExactFilter && FilterProofs.mustMatchAnyRow(filter, bounds);
  }

  public SchemaProtos.RowPredicate toProto() {
    var proto =
        SchemaProtos.RowPredicate.newBuilder()
            .setSql(sql)
            .setFilter(FilterProtos.toProto(filter))
            .setHasExactFilter(hasExactFilter);
    columnTypes.forEach(
        (columnId, type) -> proto.addColumnIds(columnId).addColumnTypes(type.toProto()));
    return proto.build();
  }

  public static RowPredicate fromProto(SchemaProtos.RowPredicate proto) {
    Map<Integer, ColumnType> columnTypes = new HashMap<>();
    for (int i = 0; i < proto.getColumnIdsCount(); i++) {
      columnTypes.put(proto.getColumnIds(i), ColumnType.fromProto(proto.getColumnTypes(i)));
    }
    return new RowPredicate(
        proto.getSql(),
        columnTypes,
        FilterProtos.fromProto(proto.getFilter()),
        proto.getHasExactFilter());
  }
}
