package dev.lockstep.benchmark.model;

import static com.google.common.base.Preconditions.checkArgument;

import dev.lockstep.benchmark.data.Row;
import dev.lockstep.benchmark.data.TableShape;
import dev.lockstep.benchmark.data.Vehicles;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** The amount of each key of a table with one row, or one row per session, for each vehicle. */
final class KeyedTable implements VehicleTable {
  private static final short ABSENT = -1;

  private final int keysPerVehicle;
  private final short[] amounts;

  /** Null unless the table has {@code LATEST BY}. */
  private final long @Nullable [] times;

  KeyedTable(TableShape shape, int vehicleCount) {
    boolean isKeyedByVehicle = shape.keyColumns().contains(shape.getColumn(Row.Field.MEMBER));
    keysPerVehicle = isKeyedByVehicle ? 1 : Vehicles.SESSIONS_PER_VEHICLE;
    amounts = new short[vehicleCount * keysPerVehicle];
    Arrays.fill(amounts, ABSENT);
    times = shape.latestBy() == null ? null : new long[amounts.length];
  }

  @Override
  public void writeRow(Row row) {
    int key = keysPerVehicle == 1 ? row.member() : Vehicles.decodeSessionKey(row.noise());
    if (times != null) {
      if (amounts[key] != ABSENT && times[key] > row.time()) {
        return;
      }
      times[key] = row.time();
    }
    amounts[key] = (short) row.amount();
  }

  @Override
  public void deleteRows(int fromVehicle, int toVehicle, long fromTime, long toTime) {
    checkUnbounded(fromTime, toTime);
    Arrays.fill(amounts, fromVehicle * keysPerVehicle, toVehicle * keysPerVehicle, ABSENT);
  }

  @Override
  public void sumRows(int fromVehicle, int toVehicle, long fromTime, long toTime, Sums sums) {
    checkUnbounded(fromTime, toTime);
    for (int key = fromVehicle * keysPerVehicle; key < toVehicle * keysPerVehicle; key++) {
      if (amounts[key] != ABSENT) {
        sums.count++;
        sums.amount += amounts[key];
        sums.maxTime = times == null ? 0 : Math.max(sums.maxTime, times[key]);
      }
    }
  }

  private static void checkUnbounded(long fromTime, long toTime) {
    checkArgument(
        fromTime == 0 && toTime == Long.MAX_VALUE,
        "a keyed table has no time buckets: fromTime=%s, toTime=%s",
        fromTime,
        toTime);
  }
}
