package dev.lockstep.benchmark.workload;

import dev.lockstep.benchmark.data.Dataset;
import dev.lockstep.benchmark.data.Scope;
import dev.lockstep.benchmark.data.TableKind;
import dev.lockstep.benchmark.data.TableSpec;
import java.util.Map;

/** A workload with one query per class, which reads the rows of one tenant in a time range. */
public interface TenantWorkload extends Workload {
  /** Returns the percentage of queries in each class. */
  Map<QueryClass, Integer> getPercentages();

  Query createPanelQuery(TableSpec rollupTable, Scope scope);

  /** Joins facts to their dimension. */
  Query createRecentQuery(Dataset dataset, Scope scope);

  Query createHistoricalQuery(Dataset dataset, Scope scope);

  @Override
  default QuerySource createQuerySource(
      WorkloadSettings settings, Dataset dataset, Dataset otherDataset) {
    return new TenantQuerySource(this, settings, dataset, dataset.listTables(TableKind.ROLLUP));
  }
}
