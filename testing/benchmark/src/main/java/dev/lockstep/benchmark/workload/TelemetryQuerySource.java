package dev.lockstep.benchmark.workload;

import static dev.lockstep.benchmark.data.Timeline.DAY;
import static dev.lockstep.benchmark.data.Timeline.MINUTE;
import static dev.lockstep.benchmark.workload.QuerySupport.listScans;

import dev.lockstep.benchmark.data.Dataset;
import dev.lockstep.benchmark.data.Scope;
import dev.lockstep.benchmark.data.Statement;
import dev.lockstep.benchmark.data.TableSpec;
import dev.lockstep.benchmark.data.Timeline;
import dev.lockstep.benchmark.data.Vehicles;
import dev.lockstep.benchmark.model.Cell;
import dev.lockstep.benchmark.model.DatasetModel;
import dev.lockstep.benchmark.workload.NamedQuery.Group;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * Draws the queries of {@link TelemetryWorkload}. A tenant queries in proportion to its size. Its
 * reports, positions and raw reads have no tenant filter, so their answers check the row policy.
 */
final class TelemetryQuerySource implements Workload.QuerySource {
  private enum Shape {
    PANEL(40, Group.PANEL),
    RECENT(17, Group.PANEL),
    RECONCILE(7, Group.PANEL),
    POSITIONS(9, Group.PANEL),
    TENANT_REPORT(13, Group.PANEL),
    DEPOT_REPORT(7, Group.PANEL),
    TENANT_ROWS(3, Group.QUERY),
    VEHICLE_ROWS(2, Group.QUERY),
    LAST_MINUTES(1, Group.WHOLE_DATASET),
    LAST_DAYS(1, Group.WHOLE_DATASET);

    private final int percentage;
    private final Group group;

    Shape(int percentage, Group group) {
      this.percentage = percentage;
      this.group = group;
    }
  }

  private static final List<Shape> SHAPE_BY_PERCENTILE =
      Stream.of(Shape.values())
          .flatMap(shape -> Stream.generate(() -> shape).limit(shape.percentage))
          .toList();
  private static final int MAX_RECENT_MINUTES = 5;
  private static final int TOP_VEHICLE_COUNT = 20;

  /** No view has the speed, so these aggregates need raw rows. */
  private static final String RAW_AGGREGATES =
      "count(*), sum(distance_m), count(*) FILTER (WHERE speed_kmh >= %d) AS speeding_count"
          .formatted(TelemetryWorkload.SPEED_LIMIT_KMH);

  private final Dataset dataset;
  private final TableSpec events;
  private final Vehicles vehicles;
  private final TenantQuerySource fleetQueries;
  private final List<Integer> allTenants;
  private final int maxDayCount;

  TelemetryQuerySource(WorkloadSettings settings, Dataset dataset) {
    this.dataset = dataset;
    this.events = dataset.getFactTable();
    this.vehicles = new Vehicles(dataset);
    this.fleetQueries =
        new TenantQuerySource(
            new FleetWorkload(), settings, dataset, List.of(dataset.getRollupTable()));
    this.allTenants = List.copyOf(IntStream.range(0, dataset.tenantCount()).boxed().toList());
    this.maxDayCount = Math.min(RollupsQuerySource.MAX_REPORT_DAYS, settings.historyDayCount());
  }

  @Override
  public NamedQuery drawQuery(long now, RandomGenerator random) {
    Shape shape = SHAPE_BY_PERCENTILE.get(random.nextInt(100));
    int vehicle = random.nextInt(vehicles.getCount());
    int tenant = vehicles.getTenant(vehicle);
    int dayCount =
        random.nextInt(Math.min(RollupsQuerySource.MIN_REPORT_DAYS, maxDayCount), maxDayCount + 1);
    Scope days = Scope.ofWindow(List.of(tenant), now, DAY, dayCount);
    Query query =
        switch (shape) {
          case PANEL -> fleetQueries.drawQueryOfClass(QueryClass.PANEL, tenant, now, random);
          case RECENT -> fleetQueries.drawQueryOfClass(QueryClass.RECENT, tenant, now, random);
          case RECONCILE ->
              fleetQueries.drawQueryOfClass(QueryClass.RECONCILE, tenant, now, random);
          case POSITIONS -> createPositionsQuery(Scope.ofTenant(tenant));
          case TENANT_REPORT -> RollupsQuerySource.createDailyReport(dataset, days);
          case DEPOT_REPORT -> RollupsQuerySource.createDepotReport(dataset, days);
          case TENANT_ROWS -> createTopVehiclesQuery(days);
          case VEHICLE_ROWS -> createVehicleDaysQuery(days, vehicle);
          case LAST_MINUTES ->
              createMinutesQuery(
                  Scope.ofWindow(allTenants, now, MINUTE, 1 + random.nextInt(MAX_RECENT_MINUTES)));
          case LAST_DAYS ->
              RollupsQuerySource.createDailyReport(
                  dataset, Scope.ofWindow(allTenants, now, DAY, dayCount));
        };
    return new NamedQuery(
        shape.name().toLowerCase(Locale.ROOT),
        shape.group == Group.WHOLE_DATASET ? query : query.withTenantToken(tenant),
        shape.group);
  }

  private Query createPositionsQuery(Scope scope) {
    TableSpec positions = dataset.tables().get(TelemetryWorkload.POSITIONS_INDEX);
    String sql =
        "SELECT vehicle_id, event_time, latitude, longitude, trip_distance_m FROM %s ORDER BY vehicle_id"
            .formatted(positions.getQualifiedName());
    return Query.of(
        new Statement(sql, List.of(), listScans(scope, positions)),
        model ->
            model.listCells(positions, scope).stream()
                .sorted(Comparator.comparingLong(TelemetryQuerySource::getVehicleId))
                .map(
                    cell ->
                        List.of(
                            getVehicleId(cell),
                            Timeline.toDateTime(cell.maxTime()),
                            TelemetryWorkload.computeLatitude(cell.maxTime()),
                            TelemetryWorkload.computeLongitude(cell.maxTime()),
                            cell.totals().amount())));
  }

  private Query createTopVehiclesQuery(Scope scope) {
    String sql =
        """
        SELECT vehicle_id, %s FROM %s
        WHERE event_time >= $1::TIMESTAMP AND event_time < $2::TIMESTAMP
        GROUP BY vehicle_id ORDER BY speeding_count DESC, vehicle_id LIMIT %d\
        """
            .formatted(RAW_AGGREGATES, events.getQualifiedName(), TOP_VEHICLE_COUNT);
    return Query.of(
        new Statement(sql, listTimes(scope), listScans(scope, events)),
        model ->
            model.listCells(events, scope).stream()
                .sorted(
                    Comparator.comparingLong(Cell::largeCount)
                        .reversed()
                        .thenComparingLong(TelemetryQuerySource::getVehicleId))
                .limit(TOP_VEHICLE_COUNT)
                .map(cell -> toRawRow(getVehicleId(cell), cell)));
  }

  private Query createVehicleDaysQuery(Scope days, int vehicle) {
    String sql =
        """
        SELECT event_time::DATE, %s FROM %s
        WHERE event_time >= $1::TIMESTAMP AND event_time < $2::TIMESTAMP AND vehicle_id = $3
        GROUP BY 1 ORDER BY 1\
        """
            .formatted(RAW_AGGREGATES, events.getQualifiedName());
    List<Object> parameters = new ArrayList<>(listTimes(days));
    parameters.add(Vehicles.hashId(vehicle));
    Scope scope = new Scope(days.tenants(), days.fromTime(), days.toTime(), vehicle);
    return Query.of(
        new Statement(sql, parameters, listScans(scope, events)),
        model ->
            listCellsByDay(model, scope)
                .map(cell -> toRawRow(Timeline.toDateTime(cell.bucket()).toLocalDate(), cell)));
  }

  private Stream<Cell> listCellsByDay(DatasetModel model, Scope scope) {
    return LongStream.iterate(scope.fromTime(), day -> day < scope.toTime(), day -> day + DAY)
        .mapToObj(day -> new Scope(scope.tenants(), day, day + DAY, scope.member()))
        .flatMap(day -> model.listCells(events, day).stream());
  }

  /** No view has single minutes. */
  private Query createMinutesQuery(Scope scope) {
    String sql =
        """
        SELECT date_trunc('minute', event_time), count(*), sum(distance_m) FROM %s
        WHERE event_time >= $1::TIMESTAMP AND event_time < $2::TIMESTAMP GROUP BY 1 ORDER BY 1\
        """
            .formatted(events.getQualifiedName());
    return Query.of(
        new Statement(sql, listTimes(scope), listScans(scope, events)),
        model ->
            QuerySupport.toRows(
                model.sumByInterval(events, scope, MINUTE).entrySet().stream(),
                Timeline::toDateTime,
                amount -> amount));
  }

  private static List<Object> listTimes(Scope scope) {
    return List.of(Timeline.formatTime(scope.fromTime()), Timeline.formatTime(scope.toTime()));
  }

  private static long getVehicleId(Cell cell) {
    return Vehicles.hashId(cell.member());
  }

  private static List<Object> toRawRow(Object key, Cell cell) {
    return List.of(key, cell.totals().count(), cell.totals().amount(), cell.largeCount());
  }
}
