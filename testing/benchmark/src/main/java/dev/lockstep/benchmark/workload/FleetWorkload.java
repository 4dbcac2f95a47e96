package dev.lockstep.benchmark.workload;

import static dev.lockstep.benchmark.data.Row.Field.AMOUNT;
import static dev.lockstep.benchmark.data.Row.Field.COUNT;
import static dev.lockstep.benchmark.data.Row.Field.MEMBER;
import static dev.lockstep.benchmark.data.Row.Field.NOISE;
import static dev.lockstep.benchmark.data.Row.Field.TENANT;
import static dev.lockstep.benchmark.workload.QueryClass.HISTORICAL;
import static dev.lockstep.benchmark.workload.QueryClass.PANEL;
import static dev.lockstep.benchmark.workload.QueryClass.RECENT;
import static dev.lockstep.benchmark.workload.QueryClass.RECONCILE;
import static dev.lockstep.benchmark.workload.QuerySupport.listRecentScans;
import static dev.lockstep.benchmark.workload.QuerySupport.listScans;
import static dev.lockstep.benchmark.workload.QuerySupport.sumByBucket;
import static dev.lockstep.benchmark.workload.QuerySupport.sumByGroup;

import dev.lockstep.benchmark.data.Column;
import dev.lockstep.benchmark.data.Dataset;
import dev.lockstep.benchmark.data.Scope;
import dev.lockstep.benchmark.data.Statement;
import dev.lockstep.benchmark.data.TableKind;
import dev.lockstep.benchmark.data.TableShape;
import dev.lockstep.benchmark.data.TableSpec;
import dev.lockstep.benchmark.data.Timeline;
import dev.lockstep.benchmark.model.Cell;
import dev.lockstep.benchmark.model.Totals;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.function.LongFunction;
import java.util.stream.Stream;

/** The reference workload: vehicle telemetry with integer keys and parameterized statements. */
public final class FleetWorkload implements TenantWorkload {
  private static final List<String> EVENT_TYPES =
      List.of("position", "ignition", "braking", "door");
  private static final Column CUSTOMER = Column.ofBigint("customer_id", TENANT);

  @Override
  public double getDefaultSkew() {
    return 1;
  }

  @Override
  public TableShape getShape(TableKind kind) {
    return switch (kind) {
      case FACT ->
          new TableShape(
              kind,
              "events",
              List.of(
                  CUSTOMER,
                  Column.ofTime("event_time"),
                  Column.ofBigint("vehicle_id", MEMBER),
                  Column.ofBigint("distance_m", AMOUNT),
                  Column.ofBigint("event_id", NOISE),
                  new Column(
                      "event_type", "VARCHAR", NOISE, bits -> EVENT_TYPES.get((int) (bits & 3))),
                  new Column(
                      "latitude",
                      "DOUBLE",
                      NOISE,
                      bits -> (5_000_000 + (bits >> 2 & 0xFFFFF)) / 1e5),
                  new Column("longitude", "DOUBLE", NOISE, bits -> (bits >> 22 & 0xFFFFF) / 1e5),
                  new Column("speed_kmh", "INTEGER", NOISE, bits -> (int) (bits >> 42 & 127)),
                  new Column("is_loaded", "BOOLEAN", NOISE, bits -> (bits >> 49 & 1) == 1)));
      case ROLLUP ->
          new TableShape(
              kind,
              "rollup",
              List.of(
                  CUSTOMER,
                  Column.ofTime("period_start"),
                  Column.ofBigint("vehicle_class", MEMBER),
                  Column.ofBigint("event_count", COUNT),
                  Column.ofBigint("distance_m", AMOUNT)));
      case SESSION ->
          new TableShape(
              kind,
              "sessions",
              List.of(
                  CUSTOMER,
                  Column.ofBigint("session_id", MEMBER),
                  Column.ofBigint("duration_s", AMOUNT),
                  new Column("driver", "VARCHAR", NOISE, bits -> "driver-" + (bits & 1023)),
                  new Column("is_open", "BOOLEAN", NOISE, bits -> (bits >> 10 & 1) == 1)));
      case DIMENSION ->
          new TableShape(
              kind,
              "vehicles",
              List.of(
                  CUSTOMER,
                  Column.ofBigint("vehicle_id", MEMBER),
                  Column.ofBigint("depot_id", AMOUNT),
                  new Column("depot", "VARCHAR", AMOUNT, FleetWorkload::formatDepot),
                  new Column("firmware", "VARCHAR", NOISE, bits -> "4." + (bits & 31))));
    };
  }

  @Override
  public Map<QueryClass, Integer> getPercentages() {
    return Map.of(PANEL, 60, RECENT, 25, RECONCILE, 10, HISTORICAL, 5);
  }

  @Override
  public Query createPanelQuery(TableSpec rollupTable, Scope scope) {
    String sql =
        """
        SELECT period_start, sum(event_count), sum(distance_m) FROM %s
        WHERE customer_id = $1 AND period_start >= $2::TIMESTAMP AND period_start < $3::TIMESTAMP
        GROUP BY period_start ORDER BY period_start\
        """
            .formatted(rollupTable.getQualifiedName());
    return Query.of(
        createStatement(sql, scope, listScans(scope, rollupTable)),
        model ->
            toRows(model.sumByInterval(rollupTable, scope, Timeline.PERIOD), Timeline::toDateTime));
  }

  @Override
  public Query createRecentQuery(Dataset dataset, Scope scope) {
    String sql =
        """
        SELECT v.depot, count(*), sum(e.distance_m)
        FROM %s e JOIN %s v ON v.customer_id = e.customer_id AND v.vehicle_id = e.vehicle_id
        WHERE e.customer_id = $1 AND e.event_time >= $2::TIMESTAMP AND e.event_time < $3::TIMESTAMP
        GROUP BY v.depot ORDER BY v.depot\
        """
            .formatted(
                dataset.getFactTable().getQualifiedName(),
                dataset.getDimensionTable().getQualifiedName());
    return Query.of(
        createStatement(sql, scope, listRecentScans(dataset, scope)),
        model -> toRows(sumByGroup(model, dataset, scope), FleetWorkload::formatDepot));
  }

  @Override
  public Query createReconcileQuery(Dataset dataset, Scope scope) {
    TableSpec facts = dataset.getFactTable();
    TableSpec rollup = dataset.getRollupTable();
    String sql =
        """
        SELECT r.event_count, r.distance_m, e.event_count, e.distance_m
        FROM (SELECT coalesce(sum(event_count), 0) AS event_count,
                coalesce(sum(distance_m), 0) AS distance_m FROM %s
              WHERE customer_id = $1
                AND period_start >= $2::TIMESTAMP AND period_start < $3::TIMESTAMP) r,
             (SELECT count(*) AS event_count, coalesce(sum(distance_m), 0) AS distance_m FROM %s
              WHERE customer_id = $1
                AND event_time >= $2::TIMESTAMP AND event_time < $3::TIMESTAMP) e\
        """
            .formatted(rollup.getQualifiedName(), facts.getQualifiedName());
    return Query.of(
        createStatement(sql, scope, listScans(scope, rollup, facts)),
        model -> {
          Totals totals = Cell.sumAll(model.listCells(facts, scope));
          return Stream.of(
              List.of(totals.count(), totals.amount(), totals.count(), totals.amount()));
        });
  }

  @Override
  public Query createHistoricalQuery(Dataset dataset, Scope scope) {
    TableSpec facts = dataset.getFactTable();
    String sql =
        """
        SELECT event_time::DATE, count(*), sum(distance_m) FROM %s
        WHERE customer_id = $1 AND event_time >= $2::TIMESTAMP AND event_time < $3::TIMESTAMP
        GROUP BY 1 ORDER BY 1\
        """
            .formatted(facts.getQualifiedName());
    return Query.of(
        createStatement(sql, scope, listScans(scope, facts)),
        model ->
            toRows(
                sumByBucket(model, facts, scope), day -> Timeline.toDateTime(day).toLocalDate()));
  }

  private static Statement createStatement(String sql, Scope scope, List<Statement.Scan> scans) {
    Object customer =
        scans
            .getFirst()
            .table()
            .shape()
            .getColumn(TENANT)
            .encoder()
            .apply(scope.tenants().getFirst());
    return new Statement(
        sql,
        List.of(
            customer, Timeline.formatTime(scope.fromTime()), Timeline.formatTime(scope.toTime())),
        scans);
  }

  private static Stream<List<Object>> toRows(
      SortedMap<Long, Totals> sums, LongFunction<Object> keyEncoder) {
    return QuerySupport.toRows(sums.entrySet().stream(), keyEncoder, amount -> amount);
  }

  private static String formatDepot(long depotId) {
    return "depot-" + depotId;
  }
}
