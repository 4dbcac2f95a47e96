package dev.lockstep.benchmark.workload;

import dev.lockstep.benchmark.data.Dataset;
import dev.lockstep.benchmark.data.Scope;
import dev.lockstep.benchmark.data.TableKind;
import dev.lockstep.benchmark.data.TableShape;
import dev.lockstep.benchmark.data.TableSpec;
import dev.lockstep.benchmark.data.TenantAccess;
import dev.lockstep.benchmark.model.DatasetModel;
import dev.lockstep.benchmark.model.PartitionModel;
import java.util.List;
import java.util.random.RandomGenerator;

/** A schema and its query set. */
public interface Workload {
  /** Draws the dashboard queries of one dataset. Thread-safe. */
  interface QuerySource {
    /** Returns a query that a user would send at event time {@code now}. */
    NamedQuery drawQuery(long now, RandomGenerator random);
  }

  /** The {@link WorkloadSettings} of the same names, at scale 1. */
  record Sizes(
      int rowsPerCommit, int tenantsPerWriter, long historyRowCount, double deleteFraction) {}

  /** Returns the exponent of the Zipf distributions over datasets, tenants and members. */
  double getDefaultSkew();

  default int getDefaultHistoryDayCount() {
    return 30;
  }

  default Sizes getDefaultSizes() {
    return new Sizes(1_000, 10, 10_000_000, 0.001);
  }

  default TenantAccess getTenantAccess() {
    return TenantAccess.SHARED_TOKEN;
  }

  TableShape getShape(TableKind kind);

  /** Returns a dataset's {@code tables}, with the materialized views that replace any rollups. */
  default List<TableSpec> adaptTables(int datasetIndex, List<TableSpec> tables) {
    return tables;
  }

  default DatasetModel createModel(WorkloadSettings settings, Dataset dataset) {
    return new PartitionModel(dataset);
  }

  default BatchSource createBatchSource(WorkloadSettings settings, Dataset dataset) {
    return new BatchGenerator(settings, dataset);
  }

  /** Returns an audit of {@code tables} that runs beside the dashboards. */
  default Query createSpotCheck(Dataset dataset, List<TableSpec> tables, RandomGenerator random) {
    return Query.createAudit(dataset, tables);
  }

  /**
   * Returns the queries of {@code dataset}, which may join constant columns of {@code
   * otherDataset}.
   */
  QuerySource createQuerySource(WorkloadSettings settings, Dataset dataset, Dataset otherDataset);

  /** Reads the same totals from the rollup and from the facts. The oracle uses only the facts. */
  Query createReconcileQuery(Dataset dataset, Scope scope);
}
