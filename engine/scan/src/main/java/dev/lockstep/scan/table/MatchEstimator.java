package dev.lockstep.scan.table;

import com.google.common.collect.Iterables;
import dev.lockstep.scan.ScanContext;
import dev.lockstep.scan.column.PackedCodes;
import dev.lockstep.scan.column.RowSet;
import dev.lockstep.scan.file.ColumnRef;
import dev.lockstep.scan.file.Segment;
import dev.lockstep.scan.filter.CompiledFilter;
import dev.lockstep.scan.filter.RowMatcher;
import java.util.ArrayList;
import java.util.List;

/** Estimates how many rows match a filter, from a sample of the decoded columns and without I/O. */
final class MatchEstimator {
  /** A plan for fewer rows cannot gain what a sample costs. */
  private static final int MIN_SAMPLED_ROW_COUNT = 8_192;

  private static final int MAX_SAMPLED_SPLIT_COUNT = 16;
  private static final int GROUP_ROWS = PackedCodes.BLOCK_ROWS * PackedCodes.GROUP_BLOCKS;

  /** For each column on which the bounds of a split that is not decoded do not decide. */
  private static final double ASSUMED_SELECTIVITY = 0.5;

  private final ScanContext context;
  private final CompiledFilter filter;

  MatchEstimator(ScanContext context, CompiledFilter filter) {
    this.context = context;
    this.filter = filter;
  }

  long estimateMatchCount(IndexNode root) {
    List<Split> splits = new ArrayList<>();
    TableView.visitKnownSplits(root, filter, splits::add);
    long rowCount = 0;
    for (Split split : splits) {
      rowCount += split.getRowCount();
    }
    if (rowCount < MIN_SAMPLED_ROW_COUNT) {
      return rowCount;
    }
    // Evenly spaced rows select the splits, so that many small files do not outweigh a large one.
    double spacing = (double) rowCount / MAX_SAMPLED_SPLIT_COUNT;
    double matchCount = 0;
    long endRow = 0;
    for (Split split : splits) {
      long weight =
          Math.round((endRow + split.getRowCount()) / spacing) - Math.round(endRow / spacing);
      endRow += split.getRowCount();
      matchCount += weight == 0 ? 0 : weight * spacing * estimateSelectivity(split);
    }
    // A sample without a match does not prove that there is none. Each sampled row represents about
    // GROUP_BLOCKS rows, so a lower estimate would wrongly rank below a small table's exact count.
    long minMatchCount = Math.max(PackedCodes.GROUP_BLOCKS, rowCount / MIN_SAMPLED_ROW_COUNT);
    return Math.max((long) matchCount, minMatchCount);
  }

  /** Tests one block of each group of blocks. */
  private double estimateSelectivity(Split split) {
    if (filter.mustMatch(split)) {
      return 1;
    }
    if (!(split instanceof SegmentSplit(_, Segment segment)) || !isDecoded(filter, segment)) {
      List<ColumnRef> columns = new ArrayList<>();
      filter.collectColumns(split, columns);
      return Math.pow(ASSUMED_SELECTIVITY, columns.size());
    }
    RowMatcher matcher = filter.bindSegment(context, segment);
    int rowCount = segment.getRowCount();
    double matchCount = 0;
    for (int firstRow = 0; firstRow < rowCount; firstRow += GROUP_ROWS) {
      if (matcher.mayMatchGroup(firstRow / GROUP_ROWS)) {
        int groupRowCount = Math.min(GROUP_ROWS, rowCount - firstRow);
        int block = (firstRow + groupRowCount / 2) / PackedCodes.BLOCK_ROWS;
        long rows = RowSet.getFullMask(block, rowCount);
        matchCount +=
            (double) groupRowCount
                * Long.bitCount(matcher.matchBlock(block, rows))
                / Long.bitCount(rows);
      }
    }
    return matchCount / rowCount;
  }

  /** Returns whether {@code segment} has all columns in memory that {@code filter} needs. */
  static boolean isDecoded(CompiledFilter filter, Segment segment) {
    List<ColumnRef> columns = new ArrayList<>();
    filter.collectColumns(segment, columns);
    return Iterables.all(columns, column -> segment.peekColumn(column.id()) != null);
  }
}
