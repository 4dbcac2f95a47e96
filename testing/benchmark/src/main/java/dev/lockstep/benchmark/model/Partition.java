package dev.lockstep.benchmark.model;

import static java.util.Objects.requireNonNull;

import dev.lockstep.benchmark.data.Row;
import dev.lockstep.benchmark.data.TableKind;
import dev.lockstep.benchmark.data.Timeline;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.ObjLongConsumer;

/**
 * The rows of one tenant in one table, reduced to a {@link Cell} and the version of the last change
 * per time bucket and member. Old buckets merge into days, which bounds memory.
 */
final class Partition {
  private static final int COUNT = 0;
  private static final int AMOUNT = 1;
  private static final int VERSION = 2;
  private static final int MAX_AMOUNT = 3;
  private static final int MAX_TIME = 4;
  private static final int LARGE_COUNT = 5;
  private static final int CELL_LENGTH = 6;

  /** How long buckets stay apart. Both exceed the longest window that a query or writer uses. */
  private static final long FACT_HORIZON = 20 * Timeline.MINUTE;

  private static final long ROLLUP_HORIZON = 75 * Timeline.MINUTE;

  private final TableKind kind;
  private final int tenant;
  private final long horizon;
  private final NavigableMap<Long, long[]> buckets = new TreeMap<>();

  Partition(TableKind kind, int tenant, boolean servesPanels) {
    this.horizon = servesPanels ? ROLLUP_HORIZON : FACT_HORIZON;
    this.tenant = tenant;
    this.kind = kind;
  }

  void addRow(Row row, long version) {
    long unit = row.time() < Timeline.HISTORY_END ? Timeline.DAY : Timeline.MINUTE;
    long bucket = Timeline.roundDown(row.time(), unit);
    if (!buckets.containsKey(bucket)) {
      mergeBucketsBefore(bucket - horizon);
    }
    long largeCount = row.amount() >= Cell.LARGE_AMOUNT ? 1 : 0;
    long[] cell = {row.count(), row.amount(), version, row.amount(), row.time(), largeCount};
    mergeCell(cell, 0, getCells(bucket), row.member() * CELL_LENGTH);
  }

  void replaceRow(Row row, long version) {
    deleteCell(getCells(0), row.member() * CELL_LENGTH, version);
    addRow(row, version);
  }

  void deleteRows(long fromTime, long toTime, long version) {
    for (long[] cells : buckets.subMap(fromTime, toTime).values()) {
      for (int offset = 0; offset < cells.length; offset += CELL_LENGTH) {
        deleteCell(cells, offset, version);
      }
    }
  }

  /** Returns the last version that inserted or deleted a row in the time range, or zero. */
  long getRangeVersion(long fromTime, long toTime) {
    long version = 0;
    for (long[] cells : buckets.subMap(fromTime, toTime).values()) {
      for (int offset = 0; offset < cells.length; offset += CELL_LENGTH) {
        version = Math.max(version, cells[offset + VERSION]);
      }
    }
    return version;
  }

  /** Returns the last version that wrote or deleted the key, or zero. */
  long getKeyVersion(int member) {
    return getCells(0)[member * CELL_LENGTH + VERSION];
  }

  List<Cell> listCells(long fromTime, long toTime) {
    List<Cell> result = new ArrayList<>();
    buckets
        .subMap(fromTime, toTime)
        .forEach(
            (bucket, cells) -> {
              for (int offset = 0; offset < cells.length; offset += CELL_LENGTH) {
                if (cells[offset + COUNT] > 0) {
                  result.add(
                      new Cell(
                          tenant,
                          bucket,
                          offset / CELL_LENGTH,
                          new Totals(cells[offset + COUNT], cells[offset + AMOUNT]),
                          cells[offset + MAX_AMOUNT],
                          cells[offset + MAX_TIME],
                          cells[offset + LARGE_COUNT]));
                }
              }
            });
    return result;
  }

  /** Passes the totals and the start of each non-empty bucket in the time range. */
  void visitBuckets(long fromTime, long toTime, ObjLongConsumer<Totals> visitor) {
    buckets
        .subMap(fromTime, toTime)
        .forEach(
            (bucket, cells) -> {
              long count = 0;
              long amount = 0;
              for (int offset = 0; offset < cells.length; offset += CELL_LENGTH) {
                count += cells[offset + COUNT];
                amount += cells[offset + AMOUNT];
              }
              if (count > 0) {
                visitor.accept(new Totals(count, amount), bucket);
              }
            });
  }

  long countRows(long fromTime, long toTime) {
    long rowCount = 0;
    for (long[] cells : buckets.subMap(fromTime, toTime).values()) {
      for (int offset = 0; offset < cells.length; offset += CELL_LENGTH) {
        rowCount +=
            kind == TableKind.ROLLUP ? Long.signum(cells[offset + COUNT]) : cells[offset + COUNT];
      }
    }
    return rowCount;
  }

  private void mergeBucketsBefore(long time) {
    for (long bucket : List.copyOf(buckets.headMap(time).keySet())) {
      long day = Timeline.roundDown(bucket, Timeline.DAY);
      if (bucket != day) {
        long[] source = requireNonNull(buckets.remove(bucket));
        long[] target = getCells(day);
        for (int offset = 0; offset < source.length; offset += CELL_LENGTH) {
          mergeCell(source, offset, target, offset);
        }
      }
    }
  }

  private long[] getCells(long bucket) {
    return buckets.computeIfAbsent(bucket, _ -> new long[kind.getMemberCount() * CELL_LENGTH]);
  }

  private static void mergeCell(long[] source, int sourceOffset, long[] target, int targetOffset) {
    for (int field = 0; field < CELL_LENGTH; field++) {
      long value = source[sourceOffset + field];
      int index = targetOffset + field;
      target[index] =
          switch (field) {
            case COUNT, AMOUNT, LARGE_COUNT -> target[index] + value;
            default -> Math.max(target[index], value);
          };
    }
  }

  private static void deleteCell(long[] cells, int offset, long version) {
    if (cells[offset + COUNT] > 0) {
      Arrays.fill(cells, offset, offset + CELL_LENGTH, 0);
      cells[offset + VERSION] = version;
    }
  }
}
