package dev.lockstep.benchmark.model;

import static com.google.common.base.Preconditions.checkArgument;
import static com.google.common.base.Preconditions.checkState;
import static dev.lockstep.benchmark.data.Timeline.DAY;
import static dev.lockstep.benchmark.data.Timeline.HISTORY_END;
import static dev.lockstep.benchmark.data.Timeline.HOUR;
import static dev.lockstep.benchmark.data.Timeline.MINUTE;

import dev.lockstep.benchmark.data.Row;
import dev.lockstep.benchmark.data.Vehicles;
import java.util.Arrays;

/**
 * The totals of each vehicle's events: in all, by day, by recent minute, and in its replaceable
 * hour. Each bucket is an array by vehicle, so that a commit's rows hit a few kilobytes.
 */
final class EventTable implements VehicleTable {
  private static final int COUNT = 0;
  private static final int AMOUNT = 1;
  private static final int LARGE_COUNT = 2;
  private static final int CELL_LENGTH = 3;

  /** The longest panel, plus the time for which a request can be retried. */
  private static final int MINUTE_COUNT = 70;

  /** Longer than any run, and shorter than the error of any wrong clock. */
  private static final int RUN_DAY_COUNT = 100;

  private static final long RUN_END = HISTORY_END + RUN_DAY_COUNT * DAY;
  private static final int[] EMPTY = new int[0];

  private final int vehicleCount;
  private final int historyDayCount;
  private final boolean hasTimeBuckets;

  /** The first and the last bucket also have all earlier and all later rows. */
  private final int[][] days;

  /** A ring, in which {@link #minuteNumbers} names the minute of each element. */
  private final int[][] minutes = new int[MINUTE_COUNT][];

  private final long[] minuteNumbers = new long[MINUTE_COUNT];
  private final int[] replaceableHours;

  /** Without {@code hasTimeBuckets}, only ranges of all time can be read or deleted. */
  EventTable(int vehicleCount, int historyDayCount, boolean hasTimeBuckets) {
    this.vehicleCount = vehicleCount;
    this.historyDayCount = historyDayCount;
    this.hasTimeBuckets = hasTimeBuckets;
    days = new int[hasTimeBuckets ? historyDayCount + RUN_DAY_COUNT + 2 : 1][];
    Arrays.fill(days, EMPTY);
    Arrays.fill(minutes, EMPTY);
    replaceableHours = hasTimeBuckets ? createBucket() : EMPTY;
  }

  @Override
  public void writeRow(Row row) {
    long time = row.time();
    int day = getDayIndex(time);
    if (days[day].length == 0) {
      days[day] = createBucket();
    }
    addRow(days[day], row);
    if (!hasTimeBuckets) {
      return;
    }
    if (time < HISTORY_END) {
      long hour = Vehicles.getReplaceableHour(row.member(), historyDayCount);
      if (time >= hour && time < hour + HOUR) {
        addRow(replaceableHours, row);
      }
    } else if (time < RUN_END) {
      long minute = time / MINUTE;
      int index = (int) (minute % MINUTE_COUNT);
      if (minuteNumbers[index] < minute) {
        minuteNumbers[index] = minute;
        minutes[index] = createBucket();
      }
      if (minuteNumbers[index] == minute) {
        addRow(minutes[index], row);
      }
    }
  }

  /** The time range is whole days, or the replaceable hour of one vehicle. */
  @Override
  public void deleteRows(int fromVehicle, int toVehicle, long fromTime, long toTime) {
    if (toTime - fromTime == HOUR) {
      deleteReplaceableHour(fromVehicle, fromTime);
      return;
    }
    checkArgument(isWholeDays(fromTime, toTime), "[%s, %s) is not whole days", fromTime, toTime);
    for (int day = getDayIndex(fromTime); day <= getDayIndex(toTime - 1); day++) {
      clearCells(days[day], fromVehicle, toVehicle);
    }
    for (int index = 0; index < MINUTE_COUNT; index++) {
      long time = minuteNumbers[index] * MINUTE;
      if (time >= fromTime && time < toTime) {
        clearCells(minutes[index], fromVehicle, toVehicle);
      }
    }
    for (int vehicle = fromVehicle; vehicle < toVehicle; vehicle++) {
      long hour = Vehicles.getReplaceableHour(vehicle, historyDayCount);
      if (hour >= fromTime && hour < toTime) {
        clearCells(replaceableHours, vehicle, vehicle + 1);
      }
    }
  }

  /** The time range is whole days, or whole minutes of the last hour. */
  @Override
  public void sumRows(int fromVehicle, int toVehicle, long fromTime, long toTime, Sums sums) {
    if (isWholeDays(fromTime, toTime)) {
      for (int day = getDayIndex(fromTime); day <= getDayIndex(toTime - 1); day++) {
        sumCells(days[day], fromVehicle, toVehicle, sums);
      }
      return;
    }
    for (long minute = fromTime / MINUTE; minute < toTime / MINUTE; minute++) {
      int index = (int) (minute % MINUTE_COUNT);
      checkState(
          hasTimeBuckets && fromTime >= HISTORY_END && minuteNumbers[index] <= minute,
          "the model has no bucket for minute=%s",
          minute);
      if (minuteNumbers[index] == minute) {
        sumCells(minutes[index], fromVehicle, toVehicle, sums);
      }
    }
  }

  private void deleteReplaceableHour(int vehicle, long hour) {
    checkArgument(
        hour == Vehicles.getReplaceableHour(vehicle, historyDayCount),
        "hour=%s is not the replaceable hour of vehicle=%s",
        hour,
        vehicle);
    int[] day = days[getDayIndex(hour)];
    for (int index = vehicle * CELL_LENGTH; index < (vehicle + 1) * CELL_LENGTH; index++) {
      if (replaceableHours[index] > 0) {
        day[index] -= replaceableHours[index];
        replaceableHours[index] = 0;
      }
    }
  }

  private boolean isWholeDays(long fromTime, long toTime) {
    return (fromTime == 0 || isDayBoundary(fromTime))
        && (toTime == Long.MAX_VALUE || isDayBoundary(toTime));
  }

  private boolean isDayBoundary(long time) {
    return time % DAY == 0 && getDayIndex(time - 1) < getDayIndex(time);
  }

  private int getDayIndex(long time) {
    return Math.clamp(time / DAY - HISTORY_END / DAY + historyDayCount + 1, 0, days.length - 1);
  }

  private int[] createBucket() {
    return new int[vehicleCount * CELL_LENGTH];
  }

  private static void addRow(int[] bucket, Row row) {
    int offset = row.member() * CELL_LENGTH;
    bucket[offset + COUNT]++;
    bucket[offset + AMOUNT] = Math.toIntExact(bucket[offset + AMOUNT] + row.amount());
    bucket[offset + LARGE_COUNT] += row.amount() >= Cell.LARGE_AMOUNT ? 1 : 0;
  }

  private static void clearCells(int[] bucket, int fromVehicle, int toVehicle) {
    if (bucket.length > 0) {
      Arrays.fill(bucket, fromVehicle * CELL_LENGTH, toVehicle * CELL_LENGTH, 0);
    }
  }

  private static void sumCells(int[] bucket, int fromVehicle, int toVehicle, Sums sums) {
    int end = Math.min(bucket.length, toVehicle * CELL_LENGTH);
    for (int offset = fromVehicle * CELL_LENGTH; offset < end; offset += CELL_LENGTH) {
      sums.count += bucket[offset + COUNT];
      sums.amount += bucket[offset + AMOUNT];
      sums.largeCount += bucket[offset + LARGE_COUNT];
    }
  }
}
