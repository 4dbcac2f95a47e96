package dev.lockstep.benchmark.workload;

import static dev.lockstep.benchmark.data.TableKind.DIMENSION;
import static dev.lockstep.benchmark.data.TableKind.FACT;
import static dev.lockstep.benchmark.data.TableKind.ROLLUP;
import static dev.lockstep.benchmark.data.TableKind.SESSION;

import dev.lockstep.benchmark.data.Dataset;
import dev.lockstep.benchmark.data.TableKind;
import dev.lockstep.benchmark.data.TableShape;
import dev.lockstep.benchmark.data.TableSpec;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/** Distributes tables, writers and tenants over the datasets. */
public final class DatasetLayout {
  /** The kinds of consecutive tables. {@link Dataset} relies on the first three. */
  private static final List<TableKind> KIND_CYCLE =
      List.of(FACT, ROLLUP, DIMENSION, SESSION, ROLLUP, ROLLUP, SESSION, ROLLUP);

  /** Even datasets are this much larger than average, so that a commit can reach 40 tables. */
  private static final double SIZE_VARIATION = 0.2;

  private DatasetLayout() {}

  public static List<Dataset> createDatasets(WorkloadSettings settings) {
    Zipf popularity = new Zipf(settings.datasetCount(), settings.skew());
    int extraWriterCount = settings.writerCount() - settings.datasetCount();
    List<Dataset> datasets = new ArrayList<>();
    for (int index = 0; index < settings.datasetCount(); index++) {
      String name = "%s_%03d".formatted(settings.datasetPrefix(), index);
      int writerCount =
          1
              + (int)
                  (Math.round(extraWriterCount * popularity.getShareBelow(index + 1))
                      - Math.round(extraWriterCount * popularity.getShareBelow(index)));
      int tableCount = countTablesBelow(settings, index + 1) - countTablesBelow(settings, index);
      List<TableSpec> tables =
          IntStream.range(0, tableCount)
              .mapToObj(table -> createTable(settings, name, table))
              .toList();
      datasets.add(
          new Dataset(
              index,
              name,
              settings.workload().adaptTables(index, tables),
              writerCount,
              writerCount * settings.tenantsPerWriter(),
              settings.workload().getTenantAccess()));
    }
    return datasets;
  }

  private static int countTablesBelow(WorkloadSettings settings, int datasetIndex) {
    double variation =
        datasetIndex % 2 == 1 && datasetIndex < settings.datasetCount() ? SIZE_VARIATION : 0;
    return (int)
        Math.round((datasetIndex + variation) * settings.tableCount() / settings.datasetCount());
  }

  private static TableSpec createTable(WorkloadSettings settings, String dataset, int index) {
    TableShape shape = settings.workload().getShape(KIND_CYCLE.get(index % KIND_CYCLE.size()));
    return new TableSpec(
        dataset,
        shape.baseName() + "_" + index,
        index,
        shape,
        shape.kind().isKeyed() && !settings.isAppendOnly(),
        /* view= */ null);
  }
}
