package dev.lockstep.benchmark.workload;

import dev.lockstep.benchmark.data.Dataset;
import dev.lockstep.benchmark.data.Scope;
import dev.lockstep.benchmark.data.TableKind;
import dev.lockstep.benchmark.data.TableShape;
import dev.lockstep.benchmark.data.TableSpec;
import java.util.Map;

/** A schema and its query set. Each query reads the rows of one tenant in a time range. */
public interface Workload {
  /** Returns the exponent of the Zipf distributions over datasets, tenants and members. */
  double getDefaultSkew();

  TableShape getShape(TableKind kind);

  /** Returns the percentage of queries in each class. */
  Map<QueryClass, Integer> getPercentages();

  Query createPanelQuery(TableSpec rollupTable, Scope scope);

  /** Joins facts to their dimension. */
  Query createRecentQuery(Dataset dataset, Scope scope);

  /** Reads the same totals from the rollup and from the facts. The oracle uses only the facts. */
  Query createReconcileQuery(Dataset dataset, Scope scope);

  Query createHistoricalQuery(Dataset dataset, Scope scope);
}
