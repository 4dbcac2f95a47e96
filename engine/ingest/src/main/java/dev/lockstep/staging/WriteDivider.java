package dev.lockstep.staging;

import com.google.common.collect.Lists;
import dev.lockstep.format.filter.Value;
import dev.lockstep.format.schema.Column;
import dev.lockstep.format.shard.ShardKey;
import dev.lockstep.format.shard.WriteLayout;
import dev.lockstep.parquet.write.ColumnBuffer;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Samples the keys of a write, and divides it into one slice for each shard. A slice becomes an
 * ordinary file, so its bounds tell every node whether it needs it. See journal/shards.md.
 */
record WriteDivider(StagingOrder order, WriteLayout layout) {
  /** Below this, a file's metadata costs more than sending its rows to further shards. */
  private static final int MIN_SLICE_ROW_COUNT = 2_048;

  private static final int SHARD_BYTES_PER_SLICE_ROW = 1 << 16;

  /** Returns the slices of {@code buffers}. The rows of a key stay together, and in order. */
  Stream<List<ColumnBuffer>> divideRows(List<ColumnBuffer> buffers) {
    if (layout.shardBytes() == 0) {
      return Stream.of(buffers);
    }
    int rowCount = buffers.getFirst().getRowCount();
    new KeySampler(order.schema(), layout)
        .sampleRows(buffers, () -> order.listColumns(rowCount).stream().findFirst());
    long minRowCount =
        Math.clamp(layout.shardBytes() / SHARD_BYTES_PER_SLICE_ROW, 1, MIN_SLICE_ROW_COUNT);
    int shardCount = layout.splitPoints().size() + 1;
    int sliceCount = (int) Math.min(shardCount, rowCount / minRowCount);
    ColumnBuffer keys = sliceCount < 2 ? null : findKeys(buffers, layout.key());
    if (keys == null) {
      return Stream.of(buffers);
    }
    List<Value> points =
        IntStream.range(1, sliceCount)
            .mapToObj(slice -> layout.splitPoints().get(slice * shardCount / sliceCount - 1))
            .toList();
    // The stream copies one slice at a time.
    return Stream.of(groupRows(keys, points))
        .filter(rows -> rows.length > 0)
        .map(
            rows ->
                rows.length == rowCount
                    ? buffers
                    : List.copyOf(Lists.transform(buffers, values -> values.selectRows(rows))));
  }

  private static int[][] groupRows(ColumnBuffer keys, List<Value> points) {
    int[] slices = new int[keys.getRowCount()];
    int[] rowCounts = new int[points.size() + 1];
    for (int row = 0; row < slices.length; row++) {
      Value key = keys.findRowValue(row);
      slices[row] = key == null ? 0 : Math.abs(Collections.binarySearch(points, key) + 1);
      rowCounts[slices[row]]++;
    }
    int[][] rowsBySlice = IntStream.of(rowCounts).mapToObj(int[]::new).toArray(int[][]::new);
    for (int row = slices.length - 1; row >= 0; row--) {
      rowsBySlice[slices[row]][--rowCounts[slices[row]]] = row;
    }
    return rowsBySlice;
  }

  private @Nullable ColumnBuffer findKeys(List<ColumnBuffer> buffers, @Nullable ShardKey key) {
    Optional<Column> column = key == null ? Optional.empty() : key.findColumn(order.schema());
    return column.map(order.schema().columns()::indexOf).map(buffers::get).orElse(null);
  }
}
