package dev.lockstep.maintenance.compaction;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Comparators;
import com.google.common.collect.Lists;
import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import dev.lockstep.format.filter.Filter;
import dev.lockstep.format.filter.Value;
import dev.lockstep.format.schema.Column;
import dev.lockstep.format.table.FileEntry;
import dev.lockstep.format.table.Table;
import dev.lockstep.query.InternalSession;
import dev.lockstep.scan.column.DecodedColumn;
import dev.lockstep.scan.vector.Batch;
import dev.lockstep.scan.vector.BatchSource;
import dev.lockstep.scan.vector.Vector;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/**
 * Divides a merge of a keyed table into ranges of its key. It samples the inputs without comparing
 * their keys, which the task of each range does for its own. Not thread-safe.
 */
final class MergeRanges {
  /** The sizes of the ranges then vary by about 3%. */
  private static final int SAMPLES_PER_FILE = 1_024;

  /**
   * Leaves room for that error and for uneven rows, because an overflow would overlap its range.
   */
  private static final double TARGET_FILE_SHARE = 0.75;

  /** Bounds the memory of the sample. Any bytes can be a boundary. */
  private static final int MAX_VALUE_BYTES = 256;

  private static final Comparator<Iterable<Value>> KEY_ORDER =
      Comparators.lexicographical(Comparator.<Value>naturalOrder());

  private final List<Column> columns;
  private final int level;
  private final long stride;
  private final double sampleRowShare;
  private final double fileShare;
  private final List<List<Value>> keys = new ArrayList<>();

  MergeRanges(
      InternalSession session, Table table, CompactionPlan.Merge merge, FileWeights weights) {
    long rowCount = FileWeights.sumRowCounts(merge.inputs());
    this.columns = OutputRanges.listRangeColumns(table.getSchema());
    this.level = merge.level();
    this.fileShare =
        TARGET_FILE_SHARE * weights.getMaxOutputWeight() / weights.sumWeights(merge.inputs());
    this.stride = Math.max(1, (long) (fileShare * rowCount / SAMPLES_PER_FILE));
    this.sampleRowShare = (double) stride / rowCount;
    for (FileEntry input : merge.inputs()) {
      // No entry of this table is newer than the input.
      try (BatchSource rows =
          session.openLiveRows(table.truncateAfter(input.sequence()), columns, List.of(input))) {
        sampleKeys(
            rows, Math.floorMod(Hashing.murmur3_32_fixed().hashLong(input.id()).asInt(), stride));
      }
    }
    keys.sort(KEY_ORDER);
  }

  private void sampleKeys(BatchSource rows, long firstRow) {
    long row = firstRow;
    for (Batch batch = rows.readBatch(); batch != null; batch = rows.readBatch()) {
      for (; row < batch.rowCount(); row += stride) {
        List<Value> key = new ArrayList<>(columns.size());
        for (Vector vector : batch.vectors()) {
          ByteString bytes =
              DecodedColumn.encodeValue(requireNonNull(vector.getValue((int) row))).bytes();
          key.add(
              new Value(
                  bytes.size() <= MAX_VALUE_BYTES
                      ? bytes
                      : ByteString.copyFrom(bytes.substring(0, MAX_VALUE_BYTES).toByteArray())));
        }
        keys.add(key);
      }
      row -= batch.rowCount();
    }
  }

  /** Returns ranges of which each row is in exactly one. */
  List<RowRange> listRanges(double maxSliceShare) {
    double rowShare = keys.size() * sampleRowShare;
    int fileCount = Math.max(1, (int) Math.ceil(rowShare / fileShare));
    int slicesPerFile = Math.max(1, (int) Math.ceil(rowShare / fileCount / maxSliceShare));
    int sliceCount = fileCount * slicesPerFile;
    List<RowRange.Slice> slices = new ArrayList<>();
    List<Value> lower = null;
    for (int slice = 0, start = 0; slice < sliceCount; slice++) {
      int end = (int) ((long) keys.size() * (slice + 1) / sliceCount);
      List<Value> upper = end == keys.size() ? null : findBoundary(end);
      // Equal samples give equal boundaries.
      if (upper == null
          ? slice == sliceCount - 1
          : lower == null || KEY_ORDER.compare(lower, upper) < 0) {
        slices.add(
            new RowRange.Slice(
                Filter.and(
                    List.of(
                        lower == null ? Filter.all() : createFilter(lower, 0, /* isLower= */ true),
                        upper == null
                            ? Filter.all()
                            : createFilter(upper, 0, /* isLower= */ false))),
                Math.max(1, end - start) * sampleRowShare));
        lower = upper;
        start = end;
      }
    }
    return Lists.partition(slices, slicesPerFile).stream()
        .map(file -> new RowRange(file, level))
        .toList();
  }

  /** Returns the shortest prefix of the key at {@code index} that the previous key is below. */
  private List<Value> findBoundary(int index) {
    List<Value> key = keys.get(index);
    int length = 1;
    while (index > 0
        && length < key.size()
        && key.get(length - 1).equals(keys.get(index - 1).get(length - 1))) {
      length++;
    }
    return key.subList(0, length);
  }

  /**
   * Returns the filter of the keys from {@code boundary} on if {@code isLower}, and else its
   * complement. Both ignore the columns before {@code index}.
   */
  private Filter createFilter(List<Value> boundary, int index, boolean isLower) {
    int columnId = columns.get(index).id();
    Value value = boundary.get(index);
    boolean isLast = index == boundary.size() - 1;
    Filter beyond =
        isLower
            ? new Filter.Range(columnId, value, isLast, null, false)
            : new Filter.Range(columnId, null, false, value, false);
    return isLast
        ? beyond
        : Filter.or(
            List.of(
                beyond,
                Filter.and(
                    List.of(
                        Filter.equalTo(columnId, value),
                        createFilter(boundary, index + 1, isLower)))));
  }
}
