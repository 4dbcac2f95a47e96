package dev.lockstep.benchmark.workload;

import dev.lockstep.benchmark.data.Dataset;
import dev.lockstep.benchmark.data.Scope;
import dev.lockstep.benchmark.data.TableKind;
import dev.lockstep.benchmark.data.TableShape;
import dev.lockstep.benchmark.data.TableSpec;
import java.util.List;
import java.util.random.RandomGenerator;

/** A schema and its query set. */
public interface Workload {
  /** Draws the dashboard queries of one dataset. Thread-safe. */
  interface QuerySource {
    /** Returns a query that a user would send at event time {@code now}. */
    NamedQuery drawQuery(long now, RandomGenerator random);
  }

  /** Returns the exponent of the Zipf distributions over datasets, tenants and members. */
  double getDefaultSkew();

  default int getDefaultHistoryDayCount() {
    return 30;
  }

  default boolean hasRowPolicy() {
    return false;
  }

  TableShape getShape(TableKind kind);

  /** Returns a dataset's {@code tables}, with the materialized views that replace any rollups. */
  default List<TableSpec> replaceRollups(List<TableSpec> tables) {
    return tables;
  }

  /**
   * Returns the queries of {@code dataset}, which may join constant columns of {@code
   * otherDataset}.
   */
  QuerySource createQuerySource(WorkloadSettings settings, Dataset dataset, Dataset otherDataset);

  /** Reads the same totals from the rollup and from the facts. The oracle uses only the facts. */
  Query createReconcileQuery(Dataset dataset, Scope scope);
}
