package dev.lockstep.benchmark.model;

import dev.lockstep.benchmark.data.Row;

/** One table of a {@link VehicleModel}. Vehicle and time ranges exclude their ends. */
interface VehicleTable {
  /** A mutable {@link Cell} without its keys. */
  final class Sums {
    long count;
    long amount;
    long largeCount;
    long maxTime;
  }

  /** Appends or upserts {@code row}. */
  void writeRow(Row row);

  void deleteRows(int fromVehicle, int toVehicle, long fromTime, long toTime);

  /** Adds the rows in both ranges to {@code sums}. */
  void sumRows(int fromVehicle, int toVehicle, long fromTime, long toTime, Sums sums);
}
