package dev.lockstep.format.filter;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.ImmutableSortedMap;
import com.google.common.collect.ImmutableSortedSet;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Bounds by column id. Nothing is known about a column that is absent. Immutable.
 *
 * <p>Stored bounds stay encoded until they are first read. Decoded, they are several objects per
 * column, which the garbage collector would copy for every cached entry; see
 * journal/commit-throughput.md.
 */
public final class Bounds {
  public static final Bounds UNKNOWN = new Bounds(Map.of());

  /** See {@link BoundsCodec#joinList}; null if the bounds were created from a map. */
  private final byte @Nullable [] encoded;

  private volatile @Nullable Map<Integer, ColumnBounds> columns;
  private volatile @Nullable ColumnEntry decodedColumns;

  /** A list of the columns that {@link #findColumn} has decoded, which are few. */
  private record ColumnEntry(int id, @Nullable ColumnBounds bounds, @Nullable ColumnEntry next) {}

  public Bounds(Map<Integer, ColumnBounds> columns) {
    this.encoded = null;
    this.columns = ImmutableSortedMap.copyOf(columns);
  }

  private Bounds(byte[] encoded) {
    this.encoded = encoded;
  }

  /** Returns whether no column has bounds. It decodes none. */
  public boolean isUnknown() {
    return encoded == null ? columns().isEmpty() : encoded.length == 0;
  }

  /** Returns the bounds in the order of their column ids. */
  public Map<Integer, ColumnBounds> columns() {
    Map<Integer, ColumnBounds> decoded = columns;
    if (decoded == null) {
      ImmutableSortedMap.Builder<Integer, ColumnBounds> builder = ImmutableSortedMap.naturalOrder();
      forEachColumn(builder::put);
      decoded = builder.buildOrThrow();
      columns = decoded;
    }
    return decoded;
  }

  /** Returns the bounds of one column, or null if they are unknown. It decodes no other column. */
  public @Nullable ColumnBounds findColumn(int columnId) {
    Map<Integer, ColumnBounds> all = columns;
    if (all != null) {
      return all.get(columnId);
    }
    ColumnEntry first = decodedColumns;
    for (ColumnEntry column = first; column != null; column = column.next) {
      if (column.id == columnId) {
        return column.bounds;
      }
    }
    ColumnBounds bounds = BoundsCodec.decodeColumn(requireNonNull(encoded), columnId);
    decodedColumns = new ColumnEntry(columnId, bounds, first);
    return bounds;
  }

  /** Visits the columns without keeping their decoded form. */
  private void forEachColumn(BiConsumer<Integer, ColumnBounds> visitor) {
    Map<Integer, ColumnBounds> decoded = columns;
    if (decoded != null) {
      decoded.forEach(visitor);
      return;
    }
    BoundsCodec.decodeColumns(requireNonNull(encoded), visitor);
  }

  /** Returns the columns that have bounds. It retains no decoded form. */
  public Set<Integer> listColumnIds() {
    Set<Integer> columnIds = new HashSet<>();
    forEachColumn((columnId, _) -> columnIds.add(columnId));
    return columnIds;
  }

  /** Like {@link #findColumn}, but retains no decoded form, which would be promoted. */
  public @Nullable ColumnBounds decodeColumn(int columnId) {
    Map<Integer, ColumnBounds> decoded = columns;
    return decoded == null
        ? BoundsCodec.decodeColumn(requireNonNull(encoded), columnId)
        : decoded.get(columnId);
  }

  /** Returns bounds that cover the rows of both. */
  public Bounds union(Bounds other) {
    return unionAll(List.of(this, other));
  }

  /** Returns bounds that cover the rows of one or more {@code members}. */
  public static Bounds unionAll(List<Bounds> members) {
    Map<Integer, ColumnBounds> union = new HashMap<>();
    members.getFirst().forEachColumn(union::put);
    for (Bounds member : members.subList(1, members.size())) {
      Map<Integer, ColumnBounds> previous = union;
      Map<Integer, ColumnBounds> next = HashMap.newHashMap(previous.size());
      member.forEachColumn(
          (columnId, bounds) -> {
            ColumnBounds known = previous.get(columnId);
            if (known != null) {
              next.put(columnId, known.union(bounds));
            }
          });
      union = next;
    }
    return new Bounds(union);
  }

  /** Returns a filter on {@code columnIds} that every row within these bounds satisfies. */
  public Filter toFilter(Collection<Integer> columnIds) {
    List<Filter> filters = new ArrayList<>();
    for (int columnId : ImmutableSortedSet.copyOf(columnIds)) {
      ColumnBounds bounds = decodeColumn(columnId);
      if (bounds != null) {
        filters.add(bounds.toFilter(columnId));
      }
    }
    return Filter.and(filters);
  }

  /** Returns one encoded {@code ColumnBounds} message per column. */
  public List<ByteString> toProto() {
    if (encoded != null) {
      return BoundsCodec.splitList(encoded);
    }
    List<ByteString> protos = new ArrayList<>();
    forEachColumn((columnId, bounds) -> protos.add(bounds.toBytes(columnId)));
    return protos;
  }

  /** Reverses {@link #toProto}. Only {@link #columns} detects a malformed message. */
  public static Bounds fromProto(List<ByteString> protos) {
    return new Bounds(BoundsCodec.joinList(protos));
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof Bounds that && columns().equals(that.columns());
  }

  @Override
  public int hashCode() {
    return columns().hashCode();
  }

  @Override
  public String toString() {
    return columns().toString();
  }
}
