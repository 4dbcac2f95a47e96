package dev.lockstep.benchmark.workload.dashboards;

import static com.google.common.base.Preconditions.checkArgument;

import dev.lockstep.benchmark.data.Dataset;
import dev.lockstep.benchmark.data.Scope;
import dev.lockstep.benchmark.data.TableKind;
import dev.lockstep.benchmark.data.TableShape;
import dev.lockstep.benchmark.workload.Query;
import dev.lockstep.benchmark.workload.Workload;
import dev.lockstep.benchmark.workload.WorkloadSettings;
import java.util.List;
import java.util.stream.Stream;

/** Sales dashboards with inline literals, in SQL that is valid on both DuckDB and PostgreSQL. */
public sealed class DashboardsWorkload implements Workload permits HoldoutWorkload {
  private final List<Page> pages;

  public DashboardsWorkload() {
    this(Stream.concat(AggregatePages.PAGES.stream(), AnalysisPages.PAGES.stream()).toList());
  }

  DashboardsWorkload(List<Page> pages) {
    this.pages = pages;
  }

  @Override
  public double getDefaultSkew() {
    return 1;
  }

  @Override
  public TableShape getShape(TableKind kind) {
    return SalesSchema.getShape(kind);
  }

  @Override
  public QuerySource createQuerySource(
      WorkloadSettings settings, Dataset dataset, Dataset otherDataset) {
    checkArgument(
        !settings.isAppendOnly(),
        "the dashboards need unique keys, which the append mix does not have");
    return new PageSource(pages, settings, dataset, otherDataset);
  }

  @Override
  public Query createReconcileQuery(Dataset dataset, Scope scope) {
    return AnalysisPages.RECONCILE.createQuery(
        new Selection(dataset, dataset, scope, scope.fromTime()));
  }

  List<Page> getPages() {
    return pages;
  }
}
