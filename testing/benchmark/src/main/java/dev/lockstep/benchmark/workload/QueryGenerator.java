package dev.lockstep.benchmark.workload;

import dev.lockstep.benchmark.data.Dataset;
import dev.lockstep.benchmark.data.Scope;
import dev.lockstep.benchmark.data.TableKind;
import dev.lockstep.benchmark.data.TableSpec;
import dev.lockstep.benchmark.data.Timeline;
import java.util.List;
import java.util.random.RandomGenerator;

/** Draws the dashboard queries of one dataset. Thread-safe. */
public final class QueryGenerator {
  private static final int MIN_PANEL_PERIODS = 3;
  private static final int MAX_PANEL_PERIODS = 12;
  private static final int MAX_RECENT_MINUTES = 5;
  private static final int MAX_HISTORICAL_DAYS = 7;
  private static final int TABLES_PER_SPOT_CHECK = 4;

  private final WorkloadSettings settings;
  private final Dataset dataset;
  private final Zipf tenantPopularity;
  private final List<TableSpec> rollupTables;
  private final List<TableSpec> smallTables;

  public QueryGenerator(WorkloadSettings settings, Dataset dataset) {
    this.settings = settings;
    this.dataset = dataset;
    this.tenantPopularity = new Zipf(dataset.tenantCount(), settings.skew());
    this.rollupTables = dataset.listTables(TableKind.ROLLUP);
    this.smallTables =
        dataset.tables().stream().filter(table -> table.getKind() != TableKind.FACT).toList();
  }

  /** Returns a query that a user would send at event time {@code now}. */
  public NamedQuery drawQuery(long now, RandomGenerator random) {
    QueryClass queryClass = drawClass(random);
    return new NamedQuery(
        queryClass.getLabel(),
        drawQueryOfClass(queryClass, tenantPopularity.sampleRank(random), now, random));
  }

  /** Returns the query that compares the rollup of {@code tenant} with its recent facts. */
  public Query createReconcileQuery(int tenant, long now) {
    return settings
        .workload()
        .createReconcileQuery(dataset, createWindow(tenant, now, Timeline.PERIOD, 2));
  }

  private QueryClass drawClass(RandomGenerator random) {
    int remainder = random.nextInt(100);
    for (QueryClass queryClass : QueryClass.values()) {
      remainder -= settings.workload().getPercentages().getOrDefault(queryClass, 0);
      if (remainder < 0) {
        return queryClass;
      }
    }
    throw new IllegalStateException("the percentages of the query classes sum to less than 100");
  }

  private Query drawQueryOfClass(
      QueryClass queryClass, int tenant, long now, RandomGenerator random) {
    Workload workload = settings.workload();
    return switch (queryClass) {
      case PANEL ->
          workload.createPanelQuery(
              rollupTables.get(random.nextInt(rollupTables.size())),
              createWindow(
                  tenant,
                  now,
                  Timeline.PERIOD,
                  random.nextInt(MIN_PANEL_PERIODS, MAX_PANEL_PERIODS + 1)));
      case RECENT ->
          workload.createRecentQuery(
              dataset,
              createWindow(tenant, now, Timeline.MINUTE, 1 + random.nextInt(MAX_RECENT_MINUTES)));
      case RECONCILE -> createReconcileQuery(tenant, now);
      case HISTORICAL -> {
        int dayCount =
            1 + random.nextInt(Math.min(MAX_HISTORICAL_DAYS, settings.historyDayCount()));
        long lastDay =
            Timeline.HISTORY_END
                - (1 + random.nextInt(settings.historyDayCount() - dayCount + 1)) * Timeline.DAY;
        yield workload.createHistoricalQuery(
            dataset, createWindow(tenant, lastDay, Timeline.DAY, dayCount));
      }
    };
  }

  /** Returns an audit of a few small tables, including those that no dashboard reads. */
  public Query drawSpotCheck(RandomGenerator random) {
    return Query.createAudit(
        dataset,
        random
            .ints(TABLES_PER_SPOT_CHECK, 0, smallTables.size())
            .distinct()
            .mapToObj(smallTables::get)
            .toList());
  }

  /** Returns {@code unitCount} whole units of time, the last of which contains {@code time}. */
  private static Scope createWindow(int tenant, long time, long unit, int unitCount) {
    long end = Timeline.roundDown(time, unit) + unit;
    return new Scope(List.of(tenant), end - unitCount * unit, end);
  }
}
