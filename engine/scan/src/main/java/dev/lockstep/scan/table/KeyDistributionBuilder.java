package dev.lockstep.scan.table;

import dev.lockstep.format.filter.ColumnBounds;
import dev.lockstep.format.filter.Value;
import dev.lockstep.format.schema.Column;
import dev.lockstep.format.schema.TypeKind;
import dev.lockstep.scan.KeyDistribution;
import dev.lockstep.scan.file.ColumnRef;
import dev.lockstep.scan.vector.Layout;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Builds a {@link KeyDistribution}. It assumes that integers are uniform within a split. */
final class KeyDistributionBuilder {
  private static final int POINTS_PER_QUANTILE = 4;
  private static final double MAX_UNDECODED_SHARE = 0.05;

  private final Column column;
  private final List<ColumnRef> usedColumns;
  private final boolean isInteger;
  private final List<Split> splits = new ArrayList<>();
  private final TreeMap<Value, Double> rowCountsByValue = new TreeMap<>();
  private long rowCount;
  private long undecodedRowCount;

  KeyDistributionBuilder(Column column, List<ColumnRef> usedColumns) {
    this.column = column;
    this.usedColumns = usedColumns;
    this.isInteger =
        Layout.of(column.type().kind()) == Layout.LONGS && column.type().kind() != TypeKind.DECIMAL;
  }

  void addSplit(Split split) {
    splits.add(split);
    rowCount += split.getRowCount();
    boolean isDecoded =
        split instanceof SegmentSplit segment
            && segment.segment().getRowCount() > 0
            && segment.segment().estimateDecodingBytes(usedColumns) == 0;
    undecodedRowCount += isDecoded ? 0 : split.getRowCount();
  }

  KeyDistribution build(int rangeCount) {
    for (Split split : splits) {
      ColumnBounds bounds = split.findBounds(column.id());
      if (bounds != null
          && bounds.min() != null
          && bounds.max() != null
          && split.getRowCount() > 0) {
        addPoints(bounds.min(), bounds.max(), split.getRowCount(), rangeCount);
      }
    }
    List<Value> quantiles = new ArrayList<>();
    double rangeRowCount = (double) rowCount / rangeCount;
    double pendingRowCount = 0;
    for (Map.Entry<Value, Double> point : rowCountsByValue.entrySet()) {
      if (pendingRowCount >= rangeRowCount) {
        quantiles.add(point.getKey());
        pendingRowCount %= rangeRowCount;
      }
      pendingRowCount += point.getValue();
    }
    double maxDistinctCount =
        isInteger && !rowCountsByValue.isEmpty()
            ? (double) rowCountsByValue.lastKey().toLong()
                - (double) rowCountsByValue.firstKey().toLong()
                + 1
            : (double) rowCount;
    return new KeyDistribution(
        quantiles,
        maxDistinctCount,
        splits.size(),
        undecodedRowCount <= MAX_UNDECODED_SHARE * rowCount);
  }

  private void addPoints(Value min, Value max, long splitRowCount, int rangeCount) {
    long stepCount =
        isInteger ? Math.ceilDiv(splitRowCount * POINTS_PER_QUANTILE * rangeCount, rowCount) : 1;
    double weight = (double) splitRowCount / stepCount;
    rowCountsByValue.merge(min, weight / 2, Double::sum);
    rowCountsByValue.merge(max, weight / 2, Double::sum);
    for (long step = 1; step < stepCount; step++) {
      double fraction = (double) step / stepCount;
      long value = (long) (min.toLong() * (1 - fraction) + max.toLong() * fraction);
      rowCountsByValue.merge(
          Value.ofLong(Math.clamp(value, min.toLong(), max.toLong())), weight, Double::sum);
    }
  }
}
