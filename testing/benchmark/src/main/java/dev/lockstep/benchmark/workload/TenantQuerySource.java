package dev.lockstep.benchmark.workload;

import dev.lockstep.benchmark.data.Dataset;
import dev.lockstep.benchmark.data.Scope;
import dev.lockstep.benchmark.data.TableSpec;
import dev.lockstep.benchmark.data.Timeline;
import java.util.List;
import java.util.random.RandomGenerator;

/** Draws the queries of a {@link TenantWorkload}. */
final class TenantQuerySource implements Workload.QuerySource {
  private static final int MIN_PANEL_PERIODS = 3;
  private static final int MAX_PANEL_PERIODS = 12;
  private static final int MAX_RECENT_MINUTES = 5;
  private static final int MAX_HISTORICAL_DAYS = 7;

  private final WorkloadSettings settings;
  private final Dataset dataset;
  private final Zipf tenantPopularity;
  private final List<TableSpec> rollupTables;
  private final TenantWorkload workload;

  TenantQuerySource(
      TenantWorkload workload,
      WorkloadSettings settings,
      Dataset dataset,
      List<TableSpec> rollupTables) {
    this.settings = settings;
    this.dataset = dataset;
    this.tenantPopularity = new Zipf(dataset.tenantCount(), settings.skew());
    this.rollupTables = rollupTables;
    this.workload = workload;
  }

  @Override
  public NamedQuery drawQuery(long now, RandomGenerator random) {
    QueryClass queryClass = drawClass(random);
    return new NamedQuery(
        queryClass.getLabel(),
        drawQueryOfClass(queryClass, tenantPopularity.sampleRank(random), now, random));
  }

  NamedQuery drawQueryOfTenant(int tenant, long now, RandomGenerator random) {
    QueryClass queryClass = drawClass(random);
    return new NamedQuery(queryClass.getLabel(), drawQueryOfClass(queryClass, tenant, now, random));
  }

  private QueryClass drawClass(RandomGenerator random) {
    int remainder = random.nextInt(100);
    for (QueryClass queryClass : QueryClass.values()) {
      remainder -= workload.getPercentages().getOrDefault(queryClass, 0);
      if (remainder < 0) {
        return queryClass;
      }
    }
    throw new IllegalStateException("the percentages of the query classes sum to less than 100");
  }

  Query drawQueryOfClass(QueryClass queryClass, int tenant, long now, RandomGenerator random) {

    return switch (queryClass) {
      case PANEL ->
          workload.createPanelQuery(
              rollupTables.get(random.nextInt(rollupTables.size())),
              Scope.ofWindow(
                  List.of(tenant),
                  now,
                  Timeline.PERIOD,
                  random.nextInt(MIN_PANEL_PERIODS, MAX_PANEL_PERIODS + 1)));
      case RECENT ->
          workload.createRecentQuery(
              dataset,
              Scope.ofWindow(
                  List.of(tenant), now, Timeline.MINUTE, 1 + random.nextInt(MAX_RECENT_MINUTES)));
      case RECONCILE ->
          workload.createReconcileQuery(
              dataset, Scope.ofWindow(List.of(tenant), now, Timeline.PERIOD, 2));
      case HISTORICAL -> {
        int dayCount =
            1 + random.nextInt(Math.min(MAX_HISTORICAL_DAYS, settings.historyDayCount()));
        long lastDay =
            Timeline.HISTORY_END
                - (1 + random.nextInt(settings.historyDayCount() - dayCount + 1)) * Timeline.DAY;
        yield workload.createHistoricalQuery(
            dataset, Scope.ofWindow(List.of(tenant), lastDay, Timeline.DAY, dayCount));
      }
    };
  }
}
