package dev.lockstep.format.filter;

import com.google.common.collect.ImmutableSortedMap;
import dev.lockstep.format.proto.SchemaProtos;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Bounds by column id. Nothing is known about a column that is absent. */
public record Bounds(Map<Integer, ColumnBounds> columns) {
  public static final Bounds UNKNOWN = new Bounds(Map.of());

  public Bounds {
    columns = ImmutableSortedMap.copyOf(columns);
  }

  /** Returns bounds that cover the rows of both. */
  public Bounds union(Bounds other) {
    ImmutableSortedMap.Builder<Integer, ColumnBounds> merged = ImmutableSortedMap.naturalOrder();
    columns.forEach(
        (columnId, bounds) -> {
          ColumnBounds otherBounds = other.columns.get(columnId);
          if (otherBounds != null) {
            merged.put(columnId, bounds.union(otherBounds));
          }
        });
    return new Bounds(merged.buildOrThrow());
  }

  /** Returns bounds that cover the rows that lie within both. */
  Bounds intersect(Bounds other) {
    Map<Integer, ColumnBounds> merged = new HashMap<>(columns);
    other.columns.forEach(
        (columnId, bounds) -> merged.merge(columnId, bounds, ColumnBounds::intersect));
    return new Bounds(merged);
  }

  /** Returns a filter on {@code columnIds} that every row within these bounds satisfies. */
  public Filter toFilter(Collection<Integer> columnIds) {
    return Filter.and(
        columns.entrySet().stream()
            .filter(column -> columnIds.contains(column.getKey()))
            .map(column -> column.getValue().toFilter(column.getKey()))
            .toList());
  }

  public List<SchemaProtos.ColumnBounds> toProto() {
    return columns.entrySet().stream()
        .map(column -> column.getValue().toProto(column.getKey()))
        .toList();
  }

  public static Bounds fromProto(List<SchemaProtos.ColumnBounds> protos) {
    ImmutableSortedMap.Builder<Integer, ColumnBounds> columns = ImmutableSortedMap.naturalOrder();
    protos.forEach(proto -> columns.put(proto.getColumnId(), ColumnBounds.fromProto(proto)));
    return new Bounds(columns.buildOrThrow());
  }
}
