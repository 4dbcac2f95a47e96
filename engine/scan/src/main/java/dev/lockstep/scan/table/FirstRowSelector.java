package dev.lockstep.scan.table;

import dev.lockstep.format.filter.Value;
import dev.lockstep.format.schema.Column;
import dev.lockstep.scan.FirstRowsRequest;
import dev.lockstep.scan.ScanContext;
import dev.lockstep.scan.column.DecodedColumn;
import dev.lockstep.scan.column.PackedCodes;
import dev.lockstep.scan.column.RowSet;
import dev.lockstep.scan.file.ColumnRef;
import dev.lockstep.scan.file.Segment;
import dev.lockstep.scan.filter.RowMatcher;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Finds the rows of one segment that a {@link FirstRowsRequest} lets a scan omit. A block with one
 * key is decided by its bounds. Used once. See journal/first-rows-per-key.md.
 */
final class FirstRowSelector {
  private static final long HASH_MULTIPLIER = 0x9E3779B97F4A7C15L;
  private static final int MAX_SLOT_COUNT = 1 << 15;

  private static final int ROWS_PER_SLOT = 8;

  // In units of KeyThresholds' credit, of which a change of key costs one.
  private static final int LOOKUP_COST = 16;
  private static final int SKIPPED_BLOCK_CREDIT = 16;

  private final KeyThresholds thresholds;
  private final boolean descending;
  private final int rowCount;
  private final DecodedColumn[] keyColumns;
  private final DecodedColumn[] requiredColumns;
  private final PackedCodes order;

  // A direct-mapped cache of the thresholds, with a row that has the key of each slot.
  private final KeyThresholds.@Nullable Ranks[] slotRanks;
  private final int[] slotRows;

  /** Not yet added to {@link #thresholds}. */
  private int credit;

  FirstRowSelector(ScanContext context, KeyThresholds thresholds, Segment segment) {
    FirstRowsRequest request = thresholds.getRequest();
    this.thresholds = thresholds;
    descending = request.descending();
    rowCount = segment.getRowCount();
    keyColumns = loadColumns(context, segment, request.keyColumns());
    requiredColumns = loadColumns(context, segment, request.requiredColumns());
    order = loadColumns(context, segment, List.of(request.orderColumn()))[0].getCodes();

    slotRows =
        new int
            [Math.clamp(
                Integer.highestOneBit(rowCount / ROWS_PER_SLOT),
                PackedCodes.BLOCK_ROWS,
                MAX_SLOT_COUNT)];
    slotRanks = new KeyThresholds.Ranks[slotRows.length];
  }

  private static DecodedColumn[] loadColumns(
      ScanContext context, Segment segment, List<Column> columns) {
    return ColumnRef.of(columns).stream()
        .map(column -> segment.loadColumn(context, column, /* retains= */ true))
        .toArray(DecodedColumn[]::new);
  }

  /**
   * Returns {@code deletedRows} and the rows that may be omitted. The caller must return all other
   * matches.
   */
  RowSet findOmittedRows(RowMatcher matcher, RowSet deletedRows) {
    RowSet.Builder omitted = new RowSet.Builder(deletedRows, rowCount);
    int blockCount = Math.ceilDiv(rowCount, PackedCodes.BLOCK_ROWS);
    for (int i = 0; i < blockCount && thresholds.hasCredit(); i++) {
      // Rows mostly ascend within a key.
      int block = descending ? blockCount - 1 - i : i;
      long allRows = RowSet.getFullMask(block, rowCount);
      long matches = matcher.matchBlock(block, allRows & ~deletedRows.getMask(block));
      omitted.addRows(block, matches == 0 ? allRows : allRows & ~selectRows(block, matches));
      if (credit < 0) {
        thresholds.addCredit(credit);
        credit = 0;
      }
    }
    thresholds.addCredit(credit);
    return omitted.build();
  }

  private long selectRows(int block, long matches) {
    long selected = matches & order.getNullMask(block);
    long remaining = matches & ~selected;
    if (remaining == 0 || isSuperseded(block)) {
      credit += SKIPPED_BLOCK_CREDIT;
      return selected;
    }
    long incompleteRows = 0;
    for (DecodedColumn column : requiredColumns) {
      incompleteRows |= column.getCodes().getNullMask(block);
    }
    KeyThresholds.Ranks ranks = null;
    int keyRow = -1;
    while (remaining != 0) {
      long bit = descending ? Long.highestOneBit(remaining) : Long.lowestOneBit(remaining);
      remaining ^= bit;
      int row = block * PackedCodes.BLOCK_ROWS + Long.numberOfTrailingZeros(bit);
      if (keyRow < 0 || !hasEqualKey(row, keyRow)) {
        keyRow = row;
        ranks = findRanks(row);
        credit--;
      }
      long rank = thresholds.toRank(order.getCode(row));
      if (ranks == null || rank >= ranks.getThreshold()) {
        selected |= bit;
        if (ranks != null && (incompleteRows & bit) == 0 && rank > ranks.getThreshold()) {
          ranks.addRank(rank);
        }
      }
    }
    return selected;
  }

  private boolean isSuperseded(int block) {
    for (DecodedColumn column : keyColumns) {
      PackedCodes codes = column.getCodes();
      if (codes.getBlockMin(block) != codes.getBlockMax(block) || codes.getNullMask(block) != 0) {
        return false;
      }
    }
    KeyThresholds.Ranks ranks = findRanks(block * PackedCodes.BLOCK_ROWS);
    long first = descending ? order.getBlockMax(block) : order.getBlockMin(block);
    return ranks != null && thresholds.toRank(first) < ranks.getThreshold();
  }

  private KeyThresholds.@Nullable Ranks findRanks(int row) {
    // The consecutive codes of a single column get distinct slots.
    long hash = 0;
    for (DecodedColumn column : keyColumns) {
      hash = ((hash * HASH_MULTIPLIER) >>> 32) + column.getCodes().getCode(row);
    }
    int slot = (int) (hash + (((hash >>> 15) * HASH_MULTIPLIER) >>> 32)) & (slotRows.length - 1);
    if (slotRanks[slot] == null || !hasEqualKey(row, slotRows[slot])) {
      List<@Nullable Value> key = new ArrayList<>(keyColumns.length);
      for (DecodedColumn column : keyColumns) {
        key.add(column.getCodes().isNull(row) ? null : column.encodeRow(row));
      }
      credit -= LOOKUP_COST;
      slotRanks[slot] = thresholds.findRanks(key);
      slotRows[slot] = row;
    }
    return slotRanks[slot];
  }

  private boolean hasEqualKey(int row, int otherRow) {
    for (DecodedColumn column : keyColumns) {
      PackedCodes codes = column.getCodes();
      if (codes.getCode(row) != codes.getCode(otherRow)
          || codes.isNull(row) != codes.isNull(otherRow)) {
        return false;
      }
    }
    return true;
  }
}
