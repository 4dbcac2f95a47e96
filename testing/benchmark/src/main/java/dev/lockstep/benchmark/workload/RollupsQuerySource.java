package dev.lockstep.benchmark.workload;

import static com.google.common.base.Preconditions.checkArgument;

import dev.lockstep.benchmark.data.Dataset;
import dev.lockstep.benchmark.data.Scope;
import dev.lockstep.benchmark.data.Statement;
import dev.lockstep.benchmark.data.TableKind;
import dev.lockstep.benchmark.data.TableSpec;
import dev.lockstep.benchmark.data.Timeline;
import dev.lockstep.benchmark.model.Cell;
import dev.lockstep.benchmark.workload.RollupsWorkload.ViewKind;
import java.time.LocalDate;
import java.util.List;
import java.util.TreeMap;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Draws the queries of {@link FleetWorkload}, reports and latest positions. A tenant's reports and
 * positions have no tenant filter, so their answers check the row policy.
 */
final class RollupsQuerySource implements Workload.QuerySource {
  static final int MAX_REPORT_DAYS = 90;
  static final int MIN_REPORT_DAYS = 7;

  private final TenantQuerySource fleetQueries;
  private final Dataset dataset;
  private final TableSpec facts;
  private final Zipf tenantPopularity;
  private final List<Integer> allTenants;

  RollupsQuerySource(TenantQuerySource fleetQueries, WorkloadSettings settings, Dataset dataset) {
    checkArgument(
        dataset.listTables(TableKind.ROLLUP).size() >= ViewKind.values().length,
        "the workload rollups needs 8 tables in each dataset, but %s has %s; raise --tables",
        dataset.name(),
        dataset.tables().size());
    this.fleetQueries = fleetQueries;
    this.dataset = dataset;
    this.facts = dataset.getFactTable();
    this.tenantPopularity = new Zipf(dataset.tenantCount(), settings.skew());
    this.allTenants = List.copyOf(IntStream.range(0, dataset.tenantCount()).boxed().toList());
  }

  @Override
  public NamedQuery drawQuery(long now, RandomGenerator random) {
    int tenant = tenantPopularity.sampleRank(random);
    int dayCount = random.nextInt(MIN_REPORT_DAYS, MAX_REPORT_DAYS + 1);
    int percentile = random.nextInt(100);
    if (percentile < 5) {
      return new NamedQuery(
          "fleet_report",
          createDailyReport(dataset, Scope.ofWindow(allTenants, now, Timeline.DAY, dayCount)));
    }
    Scope days = Scope.ofWindow(List.of(tenant), now, Timeline.DAY, dayCount);
    NamedQuery drawn;
    if (percentile < 15) {
      drawn = new NamedQuery("tenant_report", createDailyReport(dataset, days));
    } else if (percentile < 20) {
      drawn = new NamedQuery("depot_report", createDepotReport(dataset, days));
    } else if (percentile < 30) {
      drawn = new NamedQuery("positions", createPositionsQuery(Scope.ofTenant(tenant)));
    } else {
      drawn = fleetQueries.drawQueryOfTenant(tenant, now, random);
    }
    return new NamedQuery(drawn.name(), drawn.query().withTenantToken(tenant));
  }

  static Query createDailyReport(Dataset dataset, Scope scope) {
    TableSpec facts = dataset.getFactTable();
    String sql =
        """
        SELECT day, sum(event_count), sum(distance_m) FROM %s.%s
        WHERE day >= $1::DATE AND day < $2::DATE GROUP BY day ORDER BY day\
        """
            .formatted(dataset.name(), ViewKind.DAILY.getName(facts));
    return Query.of(
        new Statement(sql, listDates(scope), QuerySupport.listScans(scope, facts)),
        model ->
            QuerySupport.toRows(
                model.sumByInterval(facts, scope, Timeline.DAY).entrySet().stream(),
                RollupsQuerySource::toDate,
                amount -> amount));
  }

  /** Names the base table, so the engine has to choose a view. */
  static Query createDepotReport(Dataset dataset, Scope scope) {
    TableSpec facts = dataset.getFactTable();
    String sql =
        """
        SELECT v.depot_id, count(*), sum(e.distance_m)
        FROM %s e JOIN %s v ON v.customer_id = e.customer_id AND v.vehicle_id = e.vehicle_id
        WHERE e.event_time >= $1::DATE AND e.event_time < $2::DATE
        GROUP BY v.depot_id ORDER BY v.depot_id\
        """
            .formatted(facts.getQualifiedName(), dataset.getDimensionTable().getQualifiedName());
    return Query.of(
        new Statement(sql, listDates(scope), QuerySupport.listRecentScans(dataset, scope)),
        model ->
            QuerySupport.toRows(
                QuerySupport.sumByGroup(model, dataset, scope).entrySet().stream(),
                depotId -> depotId,
                amount -> amount));
  }

  private Query createPositionsQuery(Scope scope) {
    String sql =
        "SELECT vehicle_id, last_time, latitude, longitude FROM %s.%s ORDER BY vehicle_id"
            .formatted(dataset.name(), ViewKind.POSITIONS.getName(facts));
    return Query.of(
        new Statement(sql, List.of(), QuerySupport.listScans(scope, facts)),
        model ->
            model.listCells(facts, scope).stream()
                .collect(Collectors.toMap(Cell::member, Cell::maxTime, Math::max, TreeMap::new))
                .entrySet()
                .stream()
                .map(
                    latest ->
                        List.of(
                            latest.getKey(),
                            Timeline.toDateTime(latest.getValue()),
                            RollupsWorkload.computeLatitude(latest.getValue()),
                            RollupsWorkload.computeLongitude(latest.getValue()))));
  }

  private static List<Object> listDates(Scope scope) {
    return List.of(toDate(scope.fromTime()).toString(), toDate(scope.toTime()).toString());
  }

  private static LocalDate toDate(long time) {
    return Timeline.toDateTime(time).toLocalDate();
  }
}
