package dev.lockstep.query.bind;

import dev.lockstep.duckdb.Execution;
import dev.lockstep.format.filter.Filter;
import dev.lockstep.format.schema.Rollup;
import dev.lockstep.format.schema.TableName;
import dev.lockstep.format.table.Table;
import dev.lockstep.query.bind.ResolvedQuery.Source;
import dev.lockstep.query.sql.filter.FilterBinder;
import dev.lockstep.query.sql.filter.FilterBinder.Restriction;
import dev.lockstep.sql.ResultColumn;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;

/**
 * Gives the tables and materialized views of an analyzed statement the filters of one execution.
 */
final class ScanBinder {
  private final AnalyzedStatement analysis;
  private final FilterBinder filters;
  private final boolean pruningEnabled;
  private final List<BoundScan> scans;
  private final Map<Integer, BoundView> materializedViews = new HashMap<>();

  private ScanBinder(
      ResolvedStatement statement,
      AnalyzedStatement analysis,
      FilterBinder filters,
      boolean pruningEnabled) {
    this.analysis = analysis;
    this.filters = filters;
    this.pruningEnabled = pruningEnabled;
    this.scans = new ArrayList<>(statement.listScans());
  }

  static BoundStatement bindScans(
      ResolvedStatement statement,
      AnalyzedStatement analysis,
      OpenValues values,
      Supplier<Execution> execution,
      FilterBinder filters,
      boolean pruningEnabled) {
    ScanBinder binder = new ScanBinder(statement, analysis, filters, pruningEnabled);
    var _ = binder.bindQuery(statement.getRoot(), Restriction.NONE);
    return new BoundStatement(
        subqueries -> analysis.render(values, binder.scans, binder.materializedViews, subqueries),
        () -> analysis.describeColumns(execution, statement, values),
        binder.scans,
        new LinkedHashSet<>(statement.names),
        statement.findTraits(),
        statement.queries.stream()
            .flatMap(query -> query.template.rewrites().stream())
            .distinct()
            .toList());
  }

  /** Returns the tables that {@code query} reads, also through views. */
  private List<Table> bindQuery(ResolvedQuery query, Restriction inherited) {
    List<Table> tables = new ArrayList<>();
    for (int index = 0; index < query.sources.size(); index++) {
      Restriction restriction =
          filters.bind(query.template.scans().get(index).condition(), query.arguments, inherited);
      tables.addAll(
          switch (query.sources.get(index)) {
            case Source.BaseTable(int tableIndex) -> List.of(bindTable(tableIndex, restriction));
            case Source.View view -> bindView(view, restriction);
            case Source.Catalog _, Source.Exposed _, Source.Missing _ -> List.<Table>of();
          });
    }
    return tables;
  }

  private Table bindTable(int tableIndex, Restriction restriction) {
    BoundScan scan = scans.get(tableIndex);
    if (pruningEnabled) {
      Filter filter = restriction.toFilter(scan.table().getSchema()::findColumn);
      scans.set(tableIndex, new BoundScan(scan.source(), scan.columns(), filter));
    }
    return scan.table();
  }

  private List<Table> bindView(Source.View view, Restriction restriction) {
    List<Table> tables = bindQuery(view.query(), restriction);
    List<ResultColumn> columns = analysis.viewColumns().get(view.query().index);
    // A view without columns is an invalid source that the statement never reads.
    if (columns != null && tables.size() == 1) {
      findRollup(tables.getFirst(), view.name())
          .ifPresent(
              rollup ->
                  materializedViews.put(
                      view.query().index,
                      new BoundView(view.name(), rollup, columns, restriction)));
    }
    return tables;
  }

  static Optional<Rollup> findRollup(Table table, TableName view) {
    for (Rollup rollup : table.getSchema().rollups()) {
      if (view.equals(new TableName(table.getName().dataset(), rollup.viewName()))) {
        return Optional.of(rollup);
      }
    }
    return Optional.empty();
  }
}
