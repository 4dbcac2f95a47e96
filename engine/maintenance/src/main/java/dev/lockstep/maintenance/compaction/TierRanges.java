package dev.lockstep.maintenance.compaction;

import dev.lockstep.format.filter.Filter;
import dev.lockstep.format.filter.Value;
import dev.lockstep.format.schema.Column;
import dev.lockstep.format.schema.TypeKind;
import dev.lockstep.format.table.DataFile;
import dev.lockstep.format.table.FileEntry;
import dev.lockstep.format.table.Table;
import dev.lockstep.query.InternalSession;
import dev.lockstep.scan.vector.Batch;
import dev.lockstep.scan.vector.BatchSource;
import dev.lockstep.scan.vector.CanonicalValues;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Divides the live rows of a tier merge into the ranges of its outputs: cells of the key, and then
 * any outliers in time. It reads the key and the time of all rows once. Not thread-safe.
 */
final class TierRanges {
  private static final int SAMPLE_SIZE = 8_192;

  /** Bounds the memory of the sample. Column bounds keep no longer prefix. */
  private static final int MAX_KEY_CODE_POINTS = 40;

  /**
   * A cell is halved above this share of the largest file, which leaves room for sampling errors.
   */
  private static final double MAX_CELL_SHARE = 0.75;

  private final Column keyColumn;
  private final JoinedOutliers joined;
  private final long inputRowCount;
  private final int level;
  private final long stride;
  private final double rowShareOfSample;
  private final double maxCellShare;
  private final List<Value> keys = new ArrayList<>();
  private final @Nullable RowTimes times;
  private int nullCount;
  private long rowCount;

  TierRanges(
      InternalSession session,
      Table table,
      CompactionPlan.Merge merge,
      Column keyColumn,
      FileWeights weights) {
    this.joined = JoinedOutliers.ofInputs(merge.inputs(), table.getSchema(), keyColumn);
    this.inputRowCount = FileWeights.sumRowCounts(merge.inputs());
    this.keyColumn = keyColumn;
    this.level = merge.level();
    this.stride = Math.max(1, inputRowCount / SAMPLE_SIZE);
    this.rowShareOfSample = (double) stride / inputRowCount;
    this.maxCellShare =
        MAX_CELL_SHARE * weights.getMaxOutputWeight() / weights.sumWeights(merge.inputs());
    // Releases before 0.5.0 sealed files with their outliers.
    this.times =
        RowTimes.findColumn(table.getSchema())
            .filter(_ -> level == HistoryLevels.getNextLevel(HistoryLevels.SEALED))
            .map(column -> RowTimes.createSampled(column, inputRowCount))
            .orElse(null);
    List<Column> columns =
        times == null ? List.of(keyColumn) : List.of(keyColumn, times.getColumn());
    try (BatchSource rows = session.openLiveRows(table, columns, merge.inputs())) {
      for (Batch batch = rows.readBatch(); batch != null; batch = rows.readBatch()) {
        addBatch(batch);
      }
    }
    Collections.sort(keys);
  }

  private void addBatch(Batch batch) {
    for (long row = Math.floorMod(-rowCount, stride); row < batch.rowCount(); row += stride) {
      Object key = CanonicalValues.readValue(batch.getVector(0), (int) row, keyColumn.type());
      if (key == null) {
        nullCount++;
      } else {
        keys.add(Value.of(keyColumn.type(), key instanceof String text ? truncateKey(text) : key));
      }
    }
    if (times != null) {
      times.addTimes(batch.getVector(1), batch.rowCount());
    }
    rowCount += batch.rowCount();
  }

  private static String truncateKey(String key) {
    int[] codePoints = key.codePoints().limit(MAX_KEY_CODE_POINTS).toArray();
    return new String(codePoints, 0, codePoints.length);
  }

  long getLiveRowCount() {
    return rowCount;
  }

  /** Returns ranges of which each row is in exactly one. */
  List<RowRange> listRanges(double maxSliceShare) {
    if (!joined.files().isEmpty()) {
      List<RowRange> ranges = listKeyRanges(joined.createInsideFilter(), maxSliceShare);
      for (FileEntry entry : joined.files()) {
        DataFile file = FileWeights.getFile(entry);
        RowRange.Slice slice =
            new RowRange.Slice(
                joined.createOutsideFilter(), (double) file.rowCount() / inputRowCount);
        ranges.add(new RowRange(List.of(slice), file.level(), List.of(entry)));
      }
      return ranges;
    }
    List<RowTimes.Part> parts = times == null ? List.of() : times.divideRows();
    if (times == null || parts.size() == 1) {
      return listKeyRanges(Filter.all(), maxSliceShare);
    }
    List<RowRange> ranges = listKeyRanges(times.createFilter(parts.getFirst()), maxSliceShare);
    for (RowTimes.Part part : parts.subList(1, parts.size())) {
      ranges.add(
          new RowRange(
              List.of(new RowRange.Slice(times.createFilter(part), part.rowShare())),
              part.level()));
    }
    return ranges;
  }

  private List<RowRange> listKeyRanges(Filter rowFilter, double maxSliceShare) {
    TypeKind kind = keyColumn.type().kind();
    List<List<RowRange.Slice>> files = new ArrayList<>();
    double maxKeyCount = maxCellShare / rowShareOfSample;
    List<KeyCells.Cell> cells =
        KeyCells.divideCell(new KeyCells.Cell(null, null, keys), kind, maxKeyCount);
    for (KeyCells.Cell cell : KeyCells.joinSmallCells(cells, maxKeyCount / 4)) {
      List<RowRange.Slice> slices = new ArrayList<>();
      for (KeyCells.Cell part : KeyCells.divideCell(cell, kind, maxSliceShare / rowShareOfSample)) {
        Filter range =
            new Filter.Range(
                keyColumn.id(),
                part.lower(),
                /* lowerInclusive= */ true,
                part.upper(),
                /* upperInclusive= */ false);
        slices.add(createSlice(range, rowFilter, part.keys().size()));
      }
      files.add(slices);
    }
    if (nullCount * rowShareOfSample > maxCellShare / 4) {
      files.add(new ArrayList<>());
    }
    files.getLast().add(createSlice(new Filter.IsNull(keyColumn.id()), rowFilter, nullCount));
    return files.stream()
        .map(slices -> new RowRange(slices, level))
        .collect(Collectors.toCollection(ArrayList::new));
  }

  private RowRange.Slice createSlice(Filter keyFilter, Filter rowFilter, int sampleCount) {
    return new RowRange.Slice(
        Filter.and(List.of(keyFilter, rowFilter)), sampleCount * rowShareOfSample);
  }
}
