package dev.lockstep.benchmark.volume;

import static dev.lockstep.benchmark.volume.EventHistory.computeHash;

import com.google.common.base.Ascii;
import com.google.common.collect.ImmutableList;
import dev.lockstep.benchmark.data.ResultTable;
import dev.lockstep.format.schema.Column;
import dev.lockstep.format.schema.ColumnType;
import dev.lockstep.format.schema.TypeKind;
import dev.lockstep.parquet.write.ColumnBuffer;
import java.math.BigDecimal;
import java.time.LocalDate;
import java.time.temporal.ChronoUnit;

/** The columns of the events table. Each value is generated as an integer code. */
@SuppressWarnings("ImmutableEnumChecker") // ColumnType is a record of immutable values.
enum EventColumn {
  EVENT_TIME(TypeKind.TIMESTAMP),
  TENANT_ID(TypeKind.INTEGER),
  VEHICLE_ID(TypeKind.INTEGER),
  DRIVER_ID(TypeKind.INTEGER),
  TRIP_ID(TypeKind.BIGINT),
  EVENT_TYPE("brake", "charge", "door", "geofence", "ignition", "position", "refuel", "stop"),
  LATITUDE(TypeKind.DOUBLE),
  LONGITUDE(TypeKind.DOUBLE),
  SPEED_KMH(TypeKind.DOUBLE),
  HEADING(TypeKind.SMALLINT),
  DISTANCE_M(TypeKind.INTEGER),
  ODOMETER_KM(TypeKind.BIGINT),
  ENGINE_TEMPERATURE(TypeKind.SMALLINT),
  FUEL_ML(TypeKind.INTEGER),
  BATTERY_MV(TypeKind.INTEGER),
  SATELLITE_COUNT(TypeKind.SMALLINT),
  IS_IDLE(TypeKind.BOOLEAN),
  TOLL(TypeKind.DECIMAL),
  FAULT_CODE("B1318", "C0035", "P0171", "P0300", "P0420", "U0100"),
  ROAD_CLASS("motorway", "primary", "residential", "secondary"),
  REGION("central", "east", "north", "north-east", "south", "south-west", "west"),
  VEHICLE_MODEL("box truck", "cargo van", "pickup", "refrigerated", "semi-trailer"),
  FIRMWARE("4.10.2", "4.11.0", "4.11.3", "5.0.1"),
  NETWORK("2G", "LTE", "LTE-M");

  private static final long NULL_CODE = Long.MIN_VALUE;
  private static final double CODES_PER_UNIT = 1_000;

  private final ColumnType type;
  private final ImmutableList<String> sortedLabels;

  EventColumn(TypeKind kind) {
    this.type = kind == TypeKind.DECIMAL ? new ColumnType(kind, 9, 2) : ColumnType.of(kind);
    this.sortedLabels = ImmutableList.of();
  }

  EventColumn(String... sortedLabels) {
    this.type = ColumnType.of(TypeKind.VARCHAR);
    this.sortedLabels = ImmutableList.copyOf(sortedLabels);
  }

  @SuppressWarnings("EnumOrdinal") // CREATE TABLE numbers the columns in this order.
  Column toColumn() {
    return new Column(ordinal() + 1, Ascii.toLowerCase(name()), type, true);
  }

  long computeCode(EventHistory history, long row) {
    int vehicle = history.getVehicle(row);
    return switch (this) {
      case EVENT_TIME -> history.getEpochMillis(row) * 1_000;
      case TENANT_ID -> history.getTenant(vehicle);
      case VEHICLE_ID -> vehicle;
      case DRIVER_ID ->
          vehicle % 10 == 0 ? NULL_CODE : 3L * vehicle + history.getRound(row) / 24 % 3;
      case TRIP_ID -> history.getRound(row) / 6 * history.getVehicleCount() + vehicle;
      case LATITUDE ->
          45_000 + computeHash(history.getTenant(vehicle), 1, 4_000) + computeHash(row, 2, 200);
      case LONGITUDE ->
          5_000 + computeHash(history.getTenant(vehicle), 3, 4_000) + computeHash(row, 4, 200);
      case SPEED_KMH -> 500 * computeHash(row, 5, 240);
      case HEADING -> 45 * computeHash(row, 6, 8);
      case DISTANCE_M -> 10 * computeHash(row, 7, 2_000);
      case ODOMETER_KM -> 100 * computeHash(vehicle, 8, 60) + history.getRound(row) / 12 * 100;
      case ENGINE_TEMPERATURE -> 86 + computeHash(row, 9, 8);
      case FUEL_ML -> 10 * computeHash(row, 10, 250);
      case BATTERY_MV -> 13_800 + 100 * computeHash(row, 11, 4);
      case SATELLITE_COUNT -> 8 + computeHash(row, 12, 4);
      case IS_IDLE -> computeHash(row, 13, 16) == 0 ? 1 : 0;
      case TOLL -> computeHash(row, 14, 64) == 0 ? 5 * computeHash(row, 15, 200) : NULL_CODE;
      case FAULT_CODE ->
          computeHash(row, 16, 500) == 0 ? computeHash(row, 17, sortedLabels.size()) : NULL_CODE;
      case EVENT_TYPE, ROAD_CLASS ->
          computeHash(row, 20 + sortedLabels.size(), sortedLabels.size());
      case REGION, VEHICLE_MODEL, FIRMWARE, NETWORK ->
          computeHash(history.getTenant(vehicle), 30 + sortedLabels.size(), sortedLabels.size());
    };
  }

  /** Returns the value that a query must return for {@code code}. */
  Object toValue(long code) {
    if (code == NULL_CODE) {
      return ResultTable.NULL;
    }
    return switch (type.kind()) {
      case TIMESTAMP -> LocalDate.EPOCH.atStartOfDay().plus(code, ChronoUnit.MICROS);
      case VARCHAR -> sortedLabels.get((int) code);
      case DOUBLE -> code / CODES_PER_UNIT;
      case DECIMAL -> BigDecimal.valueOf(code, type.scale());
      case BOOLEAN -> code != 0;
      default -> code;
    };
  }

  void appendValue(long code, ColumnBuffer target) {
    if (code == NULL_CODE) {
      target.addNulls(1);
    } else if (type.kind() == TypeKind.VARCHAR) {
      target.addString(sortedLabels.get((int) code));
    } else if (type.kind() == TypeKind.DOUBLE) {
      target.addDouble(code / CODES_PER_UNIT);
    } else {
      target.addLong(code);
    }
  }
}
