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

  private static final int TABLES_PER_SPOT_CHECK = 4;

  private final WorkloadSettings settings;
  private final Dataset dataset;
  private final Workload.QuerySource source;
  private final List<TableSpec> smallTables;

  public QueryGenerator(WorkloadSettings settings, Dataset dataset, Dataset otherDataset) {
    this.settings = settings;
    this.dataset = dataset;
    this.source = settings.workload().createQuerySource(settings, dataset, otherDataset);
    this.smallTables =
        dataset.tables().stream().filter(table -> table.getKind() != TableKind.FACT).toList();
  }

  /** Returns a query that a user would send at event time {@code now}. */
  public NamedQuery drawQuery(long now, RandomGenerator random) {
    return source.drawQuery(now, random);
  }

  /** Returns the query that compares the rollup of {@code tenant} with its recent facts. */
  public Query createReconcileQuery(int tenant, long now) {
    return settings
        .workload()
        .createReconcileQuery(dataset, Scope.ofWindow(List.of(tenant), now, Timeline.PERIOD, 2));
  }

  /** Returns an audit of a few small tables, including those that no dashboard reads. */
  public Query drawSpotCheck(RandomGenerator random) {
    return settings
        .workload()
        .createSpotCheck(
            dataset,
            random
                .ints(TABLES_PER_SPOT_CHECK, 0, smallTables.size())
                .distinct()
                .mapToObj(smallTables::get)
                .toList(),
            random);
  }
}
