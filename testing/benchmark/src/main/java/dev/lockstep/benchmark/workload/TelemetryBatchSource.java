package dev.lockstep.benchmark.workload;

import static dev.lockstep.benchmark.data.Timeline.DAY;
import static dev.lockstep.benchmark.data.Timeline.HOUR;
import static dev.lockstep.benchmark.workload.TelemetryWorkload.COORDINATE_BITS;

import dev.lockstep.benchmark.data.Dataset;
import dev.lockstep.benchmark.data.Operation;
import dev.lockstep.benchmark.data.Row;
import dev.lockstep.benchmark.data.Scope;
import dev.lockstep.benchmark.data.TableKind;
import dev.lockstep.benchmark.data.TableSpec;
import dev.lockstep.benchmark.data.Timeline;
import dev.lockstep.benchmark.data.Vehicles;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.BiFunction;
import java.util.random.RandomGenerator;

/** Draws the batches of one dataset of {@link TelemetryWorkload}. Thread-safe. */
final class TelemetryBatchSource implements BatchSource {
  private static final int MAX_AMOUNT = 10_000;
  private static final int DEPOT_COUNT = 8;
  private static final long BATCH_TIME_SPAN = TimeUnit.SECONDS.toMicros(2);
  private static final long CLOCK_RESOLUTION = TimeUnit.MILLISECONDS.toMicros(1);
  private static final long MAX_LATENESS = 7 * DAY;
  private static final double WRONG_CLOCK_FRACTION = 1e-4;
  private static final long MIN_CLOCK_ERROR = 365 * DAY;
  private static final long MAX_CLOCK_ERROR = 10 * MIN_CLOCK_ERROR;

  // Shares of a commit's rows. The first table of events has the rest.
  private static final double POSITION_SHARE = 0.04;
  private static final double SESSION_SHARE = 0.04;
  private static final double OTHER_KEYED_SHARE = 0.02;
  private static final double OTHER_EVENT_SHARE = 0.1;
  private static final int MAX_DIMENSION_ROW_COUNT = 20;

  /** The share of session upserts that change a random session instead of the current one. */
  private static final double OLD_SESSION_FRACTION = 0.1;

  /** One of this many deletes removes a tenant's oldest days. */
  private static final int DELETES_PER_EXPIRY = 61;

  private static final int MAX_EXPIRED_DAYS = 3;
  private static final int MAX_REPLACEMENT_ROW_COUNT = 200;

  /** The commits of each writer between the start of the last hour and the preloaded window. */
  private static final int LAST_HOUR_COMMIT_COUNT = 2;

  /** A vehicle stays within about 9 km. */
  private static final long REGION_MASK = 0x1FFF | (0x1FFFL << COORDINATE_BITS);

  private static final long HOME_MASK = ((1L << (2 * COORDINATE_BITS)) - 1) & ~REGION_MASK;
  private static final long PRELOAD_STREAM = -1;

  private final WorkloadSettings settings;
  private final Dataset dataset;
  private final Vehicles vehicles;
  private final TableSpec sessions;
  private final TableSpec positions;
  private final List<TableSpec> optionalTables;
  private final long historyStart;

  TelemetryBatchSource(WorkloadSettings settings, Dataset dataset) {
    this.settings = settings;
    this.dataset = dataset;
    this.vehicles = new Vehicles(dataset);
    this.sessions = dataset.tables().get(TelemetryWorkload.SESSIONS_INDEX);
    this.positions = dataset.tables().get(TelemetryWorkload.POSITIONS_INDEX);
    List<TableSpec> requiredTables = List.of(dataset.getFactTable(), sessions, positions);
    this.optionalTables =
        dataset.tables().stream()
            .filter(table -> !table.isView() && !requiredTables.contains(table))
            .toList();
    this.historyStart = Timeline.HISTORY_END - settings.historyDayCount() * DAY;
  }

  @Override
  public Batch drawBatch(int writer, long now, RandomGenerator random) {
    if (random.nextDouble() < settings.deleteFraction()) {
      return drawDelete(drawVehicle(writer, random), random);
    }
    // Deletes have almost no rows, which the other commits make up for.
    double factor = 1 / (1 - settings.deleteFraction());
    return drawIngest(writer, now - BATCH_TIME_SPAN, now, factor, drawTables(random), random);
  }

  @Override
  public List<Round> planPreload(Duration window, Duration commitInterval) {
    List<Round> rounds = new ArrayList<>();
    addRound(rounds, this::drawDimensions);
    long lastHourStart = Timeline.RUN_START - HOUR;
    long windowStart = Timeline.RUN_START - TimeUnit.MICROSECONDS.convert(window);
    double historyCommitCount =
        (double) settings.historyRowCount() / settings.writerCount() / settings.rowsPerCommit();
    addHistory(rounds, historyStart, lastHourStart, historyCommitCount);
    addHistory(rounds, lastHourStart, windowStart, LAST_HOUR_COMMIT_COUNT);
    long interval = TimeUnit.MICROSECONDS.convert(commitInterval);
    for (long time = windowStart; time + interval <= Timeline.RUN_START; time += interval) {
      long fromTime = time;
      addRound(
          rounds,
          (writer, random) ->
              drawIngest(writer, fromTime, fromTime + interval, 1, drawTables(random), random));
    }
    return rounds;
  }

  /** Adds the rows of {@code commitCount} commits of each writer, in time order. */
  private void addHistory(List<Round> rounds, long fromTime, long toTime, double commitCount) {
    long roundCount = (long) Math.ceil(commitCount);
    for (long index = 0; index < roundCount; index++) {
      long span = (toTime - fromTime) / roundCount;
      long start = fromTime + index * span;
      addRound(
          rounds,
          (writer, random) ->
              drawIngest(writer, start, start + span, commitCount / roundCount, List.of(), random));
    }
  }

  private void addRound(List<Round> rounds, BiFunction<Integer, RandomGenerator, Batch> drawer) {
    int roundIndex = rounds.size();
    rounds.add(
        Round.ofWriters(
            dataset,
            /* hasBaseVersion= */ false,
            writer ->
                drawer.apply(
                    writer,
                    settings.createRandom(PRELOAD_STREAM, dataset.index(), writer, roundIndex))));
  }

  private Batch drawDimensions(int writer, RandomGenerator random) {
    return createBatch(
        drawVehicle(writer, random),
        dataset.listTables(TableKind.DIMENSION).stream()
            .map(table -> drawUpsert(table, writer, Integer.MAX_VALUE, 0, 1, random))
            .toList());
  }

  /** Returns the tables to write besides the first ones of events, sessions and positions. */
  private List<TableSpec> drawTables(RandomGenerator random) {
    List<TableSpec> tables = new ArrayList<>(optionalTables);
    Collections.shuffle(tables, random);
    int tableCount =
        random.nextInt(settings.minTablesPerCommit(), settings.maxTablesPerCommit() + 1);
    return tables.subList(0, Math.clamp(tableCount - 3, 0, tables.size()));
  }

  /** The mean row count is {@code sizeFactor} times that of the settings. */
  private Batch drawIngest(
      int writer,
      long fromTime,
      long toTime,
      double sizeFactor,
      List<TableSpec> otherTables,
      RandomGenerator random) {
    double writerShare = (double) vehicles.getCountOfWriter(writer) / vehicles.getCount();
    double rowCount =
        settings.rowsPerCommit()
            * sizeFactor
            * (writerShare * dataset.writerCount())
            * random.nextDouble(0.5, 1.5);
    List<Operation> operations = new ArrayList<>();
    operations.add(
        drawUpsert(sessions, writer, rowCount * SESSION_SHARE, fromTime, toTime, random));
    operations.add(
        drawUpsert(positions, writer, rowCount * POSITION_SHARE, fromTime, toTime, random));
    long eventTableCount = otherTables.stream().filter(table -> !table.hasPrimaryKey()).count();
    long sessionTableCount =
        otherTables.stream().filter(table -> table.getKind() == TableKind.SESSION).count();
    for (TableSpec table : otherTables) {
      if (table.hasPrimaryKey()) {
        double keyCount =
            table.getKind() == TableKind.DIMENSION
                ? random.nextInt(MAX_DIMENSION_ROW_COUNT)
                : rowCount * OTHER_KEYED_SHARE / sessionTableCount;
        operations.add(drawUpsert(table, writer, keyCount, fromTime, toTime, random));
      } else {
        double eventCount = rowCount * OTHER_EVENT_SHARE / eventTableCount;
        operations.add(drawAppend(table, writer, eventCount, fromTime, toTime, random));
      }
    }
    rowCount -= operations.stream().mapToInt(operation -> operation.rows().size()).sum();
    operations.addFirst(
        drawAppend(dataset.getFactTable(), writer, rowCount, fromTime, toTime, random));
    return createBatch(drawVehicle(writer, random), operations);
  }

  private Batch drawDelete(int vehicle, RandomGenerator random) {
    TableSpec events = dataset.getFactTable();
    List<Integer> tenants = List.of(vehicles.getTenant(vehicle));
    if (random.nextInt(DELETES_PER_EXPIRY) == 0) {
      int dayCount = 1 + random.nextInt(Math.min(MAX_EXPIRED_DAYS, settings.historyDayCount()));
      Scope days = new Scope(tenants, 0, historyStart + dayCount * DAY);
      return createBatch(vehicle, List.of(new Operation.Overwrite(events, days, List.of())));
    }
    if (random.nextBoolean()) {
      Scope allRows = new Scope(tenants, 0, Long.MAX_VALUE, vehicle);
      return createBatch(
          vehicle,
          dataset.tables().stream()
              .filter(table -> !table.isView() && table.getKind() != TableKind.DIMENSION)
              .<Operation>map(table -> new Operation.Overwrite(table, allRows, List.of()))
              .toList());
    }
    long hour = Vehicles.getReplaceableHour(vehicle, settings.historyDayCount());
    List<Row> rows =
        random
            .longs(1 + random.nextInt(MAX_REPLACEMENT_ROW_COUNT), hour, hour + HOUR)
            .sorted()
            .mapToObj(time -> drawEvent(vehicle, time, random))
            .toList();
    Scope scope = new Scope(tenants, hour, hour + HOUR, vehicle);
    return createBatch(vehicle, List.of(new Operation.Overwrite(events, scope, rows)));
  }

  private Batch createBatch(int vehicle, List<Operation> operations) {
    return new Batch.Complete(Scope.ofTenant(vehicles.getTenant(vehicle)), operations);
  }

  /** Events arrive in the order of their times, apart from a tenth of the range and late ones. */
  private Operation drawAppend(
      TableSpec table,
      int writer,
      double rowCount,
      long fromTime,
      long toTime,
      RandomGenerator seeds) {
    int count = Math.max(1, (int) rowCount);
    double jitter = 0.1 * (toTime - fromTime);
    double step = (toTime - fromTime - jitter) / count;
    SeededRows.RowDrawer drawer =
        (index, random) -> {
          long time = fromTime + (long) (index * step + random.nextDouble() * jitter);
          double fraction = random.nextDouble();
          if (fraction < WRONG_CLOCK_FRACTION) {
            long error = random.nextLong(MIN_CLOCK_ERROR, MAX_CLOCK_ERROR);
            time += random.nextBoolean() ? error : -error;
          } else if (fraction < WRONG_CLOCK_FRACTION + settings.lateFraction()) {
            time -= random.nextLong(MAX_LATENESS);
          }
          return drawEvent(drawVehicle(writer, random), time, random);
        };
    return new Operation.Append(table, new SeededRows(count, seeds.nextLong(), drawer));
  }

  private Row drawEvent(int vehicle, long time, RandomGenerator random) {
    return new Row(
        vehicles.getTenant(vehicle),
        Timeline.roundDown(time, CLOCK_RESOLUTION),
        vehicle,
        1,
        random.nextInt(1, MAX_AMOUNT),
        (Vehicles.hashId(vehicle) & HOME_MASK) | (random.nextLong() & ~HOME_MASK));
  }

  /** Writes one key for each of up to {@code rowCount} vehicles. */
  private Operation drawUpsert(
      TableSpec table,
      int writer,
      double rowCount,
      long fromTime,
      long toTime,
      RandomGenerator seeds) {
    int vehicleCount = vehicles.getCountOfWriter(writer);
    int count = Math.clamp((long) rowCount, 1, vehicleCount);
    int firstIndex = seeds.nextInt(vehicleCount);
    int amountBound = table.getKind() == TableKind.DIMENSION ? DEPOT_COUNT : MAX_AMOUNT;
    SeededRows.RowDrawer drawer =
        (index, random) -> {
          int vehicle = vehicles.getVehicleOfWriter(writer, (firstIndex + index) % vehicleCount);
          long time = random.nextLong(fromTime, toTime);
          long session =
              random.nextDouble() < OLD_SESSION_FRACTION
                  ? random.nextInt(Vehicles.SESSIONS_PER_VEHICLE)
                  : Math.floorMod(
                      (time + Vehicles.hashId(vehicle) % DAY) / Timeline.PERIOD,
                      Vehicles.SESSIONS_PER_VEHICLE);
          if (random.nextDouble() < settings.lateFraction()) {
            time -= random.nextLong(MAX_LATENESS);
          }
          return new Row(
              vehicles.getTenant(vehicle),
              Timeline.roundDown(time, CLOCK_RESOLUTION),
              vehicle,
              1,
              random.nextInt(amountBound),
              Vehicles.encodeSession(vehicle, (int) session, random.nextLong()));
        };
    return new Operation.Upsert(table, new SeededRows(count, seeds.nextLong(), drawer));
  }

  private int drawVehicle(int writer, RandomGenerator random) {
    return vehicles.getVehicleOfWriter(writer, random.nextInt(vehicles.getCountOfWriter(writer)));
  }
}
