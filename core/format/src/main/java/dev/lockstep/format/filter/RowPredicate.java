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
 * @param residual what a matching row must satisfy besides {@code filter}
 */
public record RowPredicate(
    Filter filter, Map<Integer, ColumnType> columnTypes, @Nullable Residual residual) {
  /** A DuckDB expression over physical column names. */
  public sealed interface Residual {}

  /** Stored by format version 1. A row on which it fails does not match. */
  public record LegacySql(String sql) implements Residual {}

  /** Narrows a read for the exact conflict check. It may fail, so no table stores it. */
  public record TransientSql(String sql) implements Residual {}

  /** Each level of AND and OR is two nested messages, and protobuf parsers allow 100 by default. */
  public static final int MAX_DEPTH = 46;

  public static final RowPredicate ALL_ROWS = new RowPredicate(Filter.all(), Map.of());

  private static final int HEAP_BYTES_PER_COMPARISON = 100;

  /** About 200 integers, or 100 UUIDs. */
  private static final int MIN_LARGE_BYTES = 4 << 10;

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

  /** Returns about the stored size of {@link #filter}. */
  public long estimateBytes() {
    return FilterProtos.estimateBytes(filter);
  }

  /** Returns about the heap that {@link #filter} takes. */
  public long estimateHeapBytes() {
    return estimateHeapBytes(filter);
  }

  private static long estimateHeapBytes(Filter part) {
    return switch (part) {
      case Filter.Or(ValueList values) ->
          (long) Integer.BYTES * values.size() + values.getValueBytes();
      case Filter.Or(var operands) ->
          operands.stream().mapToLong(RowPredicate::estimateHeapBytes).sum();
      case Filter.And(var operands) ->
          operands.stream().mapToLong(RowPredicate::estimateHeapBytes).sum();
      case Filter.Range _, Filter.IsNull _ ->
          HEAP_BYTES_PER_COMPARISON + FilterProtos.estimateBytes(part);
    };
  }

  /** Returns whether the size of this predicate counts, as that of a long IN list does. */
  public boolean isLarge() {
    return estimateBytes() >= MIN_LARGE_BYTES;
  }

  /** Returns whether every row that satisfies {@link #filter} matches. */
  public boolean hasExactFilter() {
    return residual == null;
  }

  /** Returns true only if this predicate matches a row of a non-empty file with {@code bounds}. */
  public boolean mustMatchAnyRow(Bounds bounds) {
    return hasExactFilter() && FilterProofs.mustMatchAnyRow(filter, bounds);
  }

  /** Returns true only if this predicate matches every row within {@code bounds}. */
  public boolean mustMatchAllRows(Bounds bounds) {
    return hasExactFilter() && FilterProofs.mustMatchAllRows(filter, bounds);
  }

  public SchemaProtos.RowPredicate toProto() {
    var proto =
        SchemaProtos.RowPredicate.newBuilder()
            .setFilter(FilterProtos.toProto(filter))
            .setHasExactFilter(hasExactFilter());
    switch (residual) {
      case LegacySql(String sql) -> proto.setSql(sql);
      case TransientSql(String sql) -> proto.setReadSql(sql);
      case null -> {}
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
    Residual residual =
        proto.getSql().isEmpty()
            // Read sets of formats 2 to 5 omit the expression.
            ? new TransientSql(proto.getReadSql().isEmpty() ? "TRUE" : proto.getReadSql())
            : new LegacySql(proto.getSql());
    return new RowPredicate(
        FilterProtos.fromProto(proto.getFilter()),
        columnTypes,
        proto.getHasExactFilter() ? null : residual);
  }
}
