package dev.lockstep.benchmark.volume;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.primitives.Ints;
import java.time.Duration;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.util.Collections;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * A fleet's events, each a function of its row index. Every vehicle reports once in each round of
 * 20 minutes, and times increase strictly with the index. Immutable.
 */
public final class EventHistory {
  static final LocalDate FIRST_DAY = LocalDate.of(2026, 1, 1);
  static final int COMMITS_PER_DAY = 6;
  private static final int ROUNDS_PER_DAY = 72;
  private static final long ROUND_MILLIS = Duration.ofDays(1).toMillis() / ROUNDS_PER_DAY;
  private static final int MEAN_VEHICLES_PER_TENANT = 25;

  private final int dayCount;
  private final int vehicleCount;

  /** A slot is a position in a round. */
  private final int[] vehicleBySlot;

  private final int[] tenantByVehicle;

  public EventHistory(int dayCount, int vehicleCount) {
    checkArgument(dayCount > 0, "--days=%s is not positive", dayCount);
    checkArgument(
        vehicleCount >= MEAN_VEHICLES_PER_TENANT && vehicleCount <= ROUND_MILLIS,
        "--vehicles=%s is not between %s and %s",
        vehicleCount,
        MEAN_VEHICLES_PER_TENANT,
        ROUND_MILLIS);
    this.dayCount = dayCount;
    this.vehicleCount = vehicleCount;
    this.vehicleBySlot = IntStream.range(0, vehicleCount).toArray();
    Collections.shuffle(Ints.asList(vehicleBySlot), new Random(1));
    // Of 2,000 tenants, the largest has 90 times the vehicles of the smallest.
    this.tenantByVehicle =
        IntStream.range(0, vehicleCount)
            .map(vehicle -> (int) (getTenantCount() * Math.pow((double) vehicle / vehicleCount, 2)))
            .toArray();
  }

  int getDayCount() {
    return dayCount;
  }

  int getVehicleCount() {
    return vehicleCount;
  }

  int getTenantCount() {
    return vehicleCount / MEAN_VEHICLES_PER_TENANT;
  }

  long getRowsPerDay() {
    return (long) vehicleCount * ROUNDS_PER_DAY;
  }

  long getRowCount() {
    return dayCount * getRowsPerDay();
  }

  long getRound(long row) {
    return row / vehicleCount;
  }

  int getVehicle(long row) {
    return vehicleBySlot[(int) (row % vehicleCount)];
  }

  int getTenant(int vehicle) {
    return tenantByVehicle[vehicle];
  }

  long getEpochMillis(long row) {
    long slotMillis = ROUND_MILLIS / vehicleCount;
    return (FIRST_DAY.toEpochDay() * ROUNDS_PER_DAY + getRound(row)) * ROUND_MILLIS
        + row % vehicleCount * slotMillis
        + computeHash(row, 0, (int) slotMillis);
  }

  /** Returns the only row that can have {@code time}; it may be outside the history. */
  long findRow(LocalDateTime time) {
    long millis = Duration.between(FIRST_DAY.atStartOfDay(), time).toMillis();
    return millis / ROUND_MILLIS * vehicleCount
        + millis % ROUND_MILLIS / (ROUND_MILLIS / vehicleCount);
  }

  /** Returns the rows of {@code window}, in time order. */
  LongStream streamRows(TenantWindow window) {
    int[] slots =
        IntStream.range(0, vehicleCount)
            .filter(slot -> getTenant(vehicleBySlot[slot]) == window.tenant())
            .toArray();
    long rowsPerDay = (long) slots.length * ROUNDS_PER_DAY;
    return LongStream.range(window.firstDay() * rowsPerDay, window.endDay() * rowsPerDay)
        .map(index -> index / slots.length * vehicleCount + slots[(int) (index % slots.length)]);
  }

  /** Returns a pseudorandom number from 0 to {@code bound - 1}. */
  static long computeHash(long value, int seed, int bound) {
    long hash = (value + ((long) seed << 48)) * 0x9E3779B97F4A7C15L;
    hash = (hash ^ (hash >>> 29)) * 0xBF58476D1CE4E5B9L;
    return ((hash >>> Integer.SIZE) * bound) >>> Integer.SIZE;
  }
}
