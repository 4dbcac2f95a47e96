package dev.lockstep.format.filter;

import com.google.common.collect.ImmutableSortedMap;
import com.google.common.collect.Maps;
import dev.lockstep.format.proto.SchemaProtos;
import dev.lockstep.format.schema.ColumnType;
import dev.lockstep.format.schema.TableSchema;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A stored predicate, which matches the rows that satisfy {@code filter}. That compares encoded
 * values only, so it cannot fail, and has one result for a row whichever engine evaluates it.
 *
 * @param columnTypes by column id, the type that each referenced column had when the predicate was
 *     bound. A column may have been widened or dropped since.
 * @param legacySql only in predicates of format version 1: a DuckDB expression over physical column
 *     names that a matching row must satisfy too
 */
public record RowPredicate(
    Filter filter, Map<Integer, ColumnType> columnTypes, @Nullable String legacySql) {
  public static final RowPredicate ALL_ROWS = new RowPredicate(Filter.all(), Map.of());

  public RowPredicate {
    columnTypes = ImmutableSortedMap.copyOf(columnTypes);
  }

  public RowPredicate(Filter filter, Map<Integer, ColumnType> columnTypes) {
    this(filter, columnTypes, null);
  }

  public static RowPredicate of(Filter filter, TableSchema schema) {
    return new RowPredicate(
        filter, Maps.toMap(filter.getColumnIds(), id -> schema.getColumn(id).type()));
  }

  /** Returns whether every row that satisfies {@link #filter} matches. */
  public boolean hasExactFilter() {
    return legacySql == null;
  }

  /** Returns true only if this predicate matches a row of a non-empty file with {@code bounds}. */
  public boolean mustMatchAnyRow(Bounds bounds) {
    return hasExactFilter() && FilterProofs.mustMatchAnyRow(filter, bounds);
  }

  public SchemaProtos.RowPredicate toProto() {
    var proto =
        SchemaProtos.RowPredicate.newBuilder()
            .setFilter(FilterProtos.toProto(filter))
            .setHasExactFilter(hasExactFilter());
    if (legacySql != null) {
      proto.setSql(legacySql);
    }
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
        FilterProtos.fromProto(proto.getFilter()),
        columnTypes,
        proto.getHasExactFilter() ? null : proto.getSql());
  }
}
