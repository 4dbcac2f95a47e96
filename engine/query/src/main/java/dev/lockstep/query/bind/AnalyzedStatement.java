package dev.lockstep.query.bind;

import java.util.List;
import org.jspecify.annotations.Nullable;
import dev.lockstep.sql.ResultColumn;
import dev.lockstep.duckdb.Execution;
import java.util.Map;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Supplier;
import java.util.Optional;

/**
 * What DuckDB's binder and the rewrites make of a statement. It refers to no table, version or
 * user, so all statements of its shape whose values it {@link #accepts} share it.
 *
 * @param sql the rewritten statement, as {@link MarkedSql}
 * @param catalogSources the SQL of each system table and exposed relation, for one execution
 * @param viewColumns by the index of each view in {@link ResolvedStatement#queries}
 * @param fallbackReason why the Java executor must not run the statement, or null
 * @param respelledValues the new SQL of the {@link ResolvedStatement#values} that got a cast
 * @param conditions what another statement's values must satisfy; null if none may use this
 * @param columns those of the result, once a caller has needed them
 */
record AnalyzedStatement(
    String sql,
    List<String> catalogSources,
    Map<Integer, List<ResultColumn>> viewColumns,
    @Nullable String fallbackReason,
    Map<Integer, String> respelledValues,
    OpenValues.@Nullable Conditions conditions,
    AtomicReference<@Nullable List<ResultColumn>> columns) {

  boolean accepts(OpenValues values) {
    return conditions != null && values.satisfy(conditions);
}

/** {@code views} has the materialized views, by their index in {@link ResolvedStatement#queries}. */
String render(OpenValues values, List<BoundScan> scans, Map<Integer, BoundView> views, BoundStatement.Subqueries subqueries) {
return MarkedSql.render(sql, new MarkedSql.Substitutes() {
@Override
public String renderValue(int valueIndex) {
return values.getLiteral(valueIndex);
}

@Override
public String renderTable(int tableIndex) {
return subqueries.renderScan(scans.get(tableIndex));
}

@Override
public String renderCatalogSource(int sourceIndex) {
return catalogSources.get(sourceIndex);
}

@Override
public Optional<String> renderView(int queryIndex) {
return Optional.ofNullable(views.get(queryIndex)).flatMap(subqueries::renderView);
}
});
}

/** Has DuckDB check names and types over empty tables, unless it has done so for this analysis. */
List<ResultColumn> describeColumns(Supplier<Execution> execution, ResolvedStatement statement, OpenValues values) {
List<ResultColumn> described = columns.get();
if (described == null) {
described = execution.get().describeColumns(render(values, statement.listScans(), Map.of(), BoundScan::renderEmpty));
columns.set(described);
}
return described;
}
}
