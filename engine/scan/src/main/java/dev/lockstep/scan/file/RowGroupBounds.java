package dev.lockstep.scan.file;

import com.google.common.primitives.Ints;
import com.google.protobuf.ByteString;
import dev.lockstep.format.filter.Bounds;
import dev.lockstep.format.filter.ColumnBounds;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The bounds of a row group. Those of a column stay encoded, at a quarter of the size, until a
 * filter reads them.
 */
final class RowGroupBounds implements BoundsSource {
  private final int[] columnIds;

  /** Each is null, a {@code byte[]} or a {@link ColumnBounds}. A race only decodes one twice. */
  private final @Nullable Object[] bounds;

  RowGroupBounds(int[] columnIds) {
    this.columnIds = columnIds;
    this.bounds = new Object[columnIds.length];
  }

  void setBounds(int index, ColumnBounds columnBounds) {
    bounds[index] =
        new Bounds(Map.of(columnIds[index], columnBounds)).toProto().getFirst().toByteArray();
  }

  @Override
  public @Nullable ColumnBounds findBounds(int columnId) {
    int index = Ints.indexOf(columnIds, columnId);
    Object found = index < 0 ? null : bounds[index];
    if (found instanceof byte[] encoded) {
      found = Bounds.fromProto(List.of(ByteString.copyFrom(encoded))).findColumn(columnId);
      bounds[index] = found;
    }
    return (ColumnBounds) found;
  }
}
