package dev.lockstep.benchmark.workload;

import dev.lockstep.benchmark.data.Column;
import dev.lockstep.benchmark.data.Dataset;
import dev.lockstep.benchmark.data.Row;
import dev.lockstep.benchmark.data.Scope;
import dev.lockstep.benchmark.data.TableKind;
import dev.lockstep.benchmark.data.TableShape;
import dev.lockstep.benchmark.data.TableSpec;
import dev.lockstep.benchmark.data.TenantAccess;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.SplittableRandom;

/**
 * {@link FleetWorkload} with materialized views instead of rollup tables, a row policy, and the
 * queries of {@link RollupsQuerySource}.
 */
public final class RollupsWorkload implements Workload {
  /** The views of each fact table. */
  enum ViewKind {
    ROLLUP(
        "time_bucket(INTERVAL 5 MINUTE, event_time) AS period_start, vehicle_id % 3 AS vehicle_class"),
    DAILY("event_time::DATE AS day"),
    VEHICLE_DAYS("event_time::DATE AS day, vehicle_id"),
    POSITIONS(
        "vehicle_id, max(event_time) AS last_time, arg_max(latitude, event_time) AS latitude,"
            + " arg_max(longitude, event_time) AS longitude");

    private final String selectList;

    ViewKind(String selectList) {
      this.selectList = selectList;
    }

    String getName(TableSpec facts) {
      return name().toLowerCase(Locale.ROOT) + "_" + facts.index();
    }

    TableSpec createView(TableSpec rollupTable, TableSpec facts) {
      String sql =
          "SELECT customer_id, %s, count(*) AS event_count, sum(distance_m) AS distance_m FROM %s GROUP BY ALL"
              .formatted(selectList, facts.getQualifiedName());
      return new TableSpec(
          facts.dataset(),
          getName(facts),
          rollupTable.index(),
          rollupTable.shape(),
          /* hasPrimaryKey= */ false,
          new TableSpec.View(facts, sql));
    }
  }

  private final FleetWorkload fleet = new FleetWorkload();

  @Override
  public double getDefaultSkew() {
    return fleet.getDefaultSkew();
  }

  @Override
  public int getDefaultHistoryDayCount() {
    return RollupsQuerySource.MAX_REPORT_DAYS;
  }

  @Override
  public TenantAccess getTenantAccess() {
    return TenantAccess.TENANT_TOKEN;
  }

  /** A position is a function of its time, so that the model can check the latest one. */
  @Override
  public TableShape getShape(TableKind kind) {
    TableShape shape = fleet.getShape(kind);
    return new TableShape(
        kind,
        shape.baseName(),
        shape.columns().stream()
            .map(
                column ->
                    switch (column.name()) {
                      case "latitude" ->
                          new Column(
                              "latitude",
                              "DOUBLE",
                              Row.Field.TIME,
                              RollupsWorkload::computeLatitude);
                      case "longitude" ->
                          new Column(
                              "longitude",
                              "DOUBLE",
                              Row.Field.TIME,
                              RollupsWorkload::computeLongitude);
                      default -> column;
                    })
            .toList());
  }

  @Override
  public List<TableSpec> adaptTables(int datasetIndex, List<TableSpec> tables) {
    List<TableSpec> relations = new ArrayList<>();
    TableSpec facts = tables.getFirst();
    int viewCount = 0;
    for (TableSpec table : tables) {
      if (table.getKind() == TableKind.FACT) {
        facts = table;
        viewCount = 0;
      }
      relations.add(
          table.getKind() == TableKind.ROLLUP
              ? ViewKind.values()[viewCount++].createView(table, facts)
              : table);
    }
    return relations;
  }

  @Override
  public QuerySource createQuerySource(
      WorkloadSettings settings, Dataset dataset, Dataset otherDataset) {
    return new RollupsQuerySource(
        new TenantQuerySource(fleet, settings, dataset, List.of(dataset.getRollupTable())),
        settings,
        dataset);
  }

  @Override
  public Query createReconcileQuery(Dataset dataset, Scope scope) {
    return fleet.createReconcileQuery(dataset, scope).withTenantToken(scope.tenants().getFirst());
  }

  static double computeLatitude(long time) {
    return (5_000_000 + new SplittableRandom(time).nextInt(1 << 20)) / 1e5;
  }

  static double computeLongitude(long time) {
    return new SplittableRandom(~time).nextInt(1 << 20) / 1e5;
  }
}
