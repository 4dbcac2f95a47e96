package dev.lockstep.query.bind;

import static java.util.Objects.requireNonNull;

import dev.lockstep.duckdb.Execution;
import dev.lockstep.query.rewrite.Rewrite;
import dev.lockstep.query.rewrite.cast.IntegerParameters;
import dev.lockstep.query.rewrite.cast.JsonNumbers;
import dev.lockstep.sql.ResultColumn;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * What DuckDB's binder and the rewrites make of a statement. It refers to no table, version or
 * user, so all statements of its shape whose values it {@link #accepts} share it.
 *
 * @param sql the rewritten statement, as {@link MarkedSql}
 * @param catalogSources the SQL of each system table and exposed relation, for one execution
 * @param viewColumns by the index of each view in {@link ResolvedStatement#queries}
 * @param conditions what another statement's values must satisfy; null if none may use this
 * @param columns those of the result, once a caller has needed them
 */
record AnalyzedStatement(
    String sql,
    List<String> catalogSources,
    Map<Integer, List<ResultColumn>> viewColumns,
    PlanRequirements requirements,
    OpenValues.@Nullable Conditions conditions,
    AtomicReference<@Nullable List<ResultColumn>> columns) {

  /**
   * What a plan for the Java executor must do to give the result of {@code sql}.
   *
   * @param fallbackReason why no plan can, or null
   * @param needsCasts whether a rewrite that {@link Rewrite#isNeededByJava} has changed the
   *     statement
   * @param narrowsParameters whether it needs {@link IntegerParameters#narrowAll}
   * @param jsonNumberIndexes the {@link ResolvedStatement#values} that {@link JsonNumbers} has cast
   */
  record PlanRequirements(
      @Nullable String fallbackReason,
      boolean needsCasts,
      boolean narrowsParameters,
      Set<Integer> jsonNumberIndexes) {}

  boolean accepts(OpenValues values) {
    return conditions != null && values.satisfy(conditions);
  }

  /**
   * {@code views} has the materialized views, by their index in {@link ResolvedStatement#queries}.
   */
  String render(
      OpenValues values,
      List<BoundScan> scans,
      Map<Integer, BoundView> views,
      BoundStatement.Subqueries subqueries) {
    return MarkedSql.render(
        sql,
        new MarkedSql.Substitutes() {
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
          public String renderArchivedView(int queryIndex) {
            String stub = ExposedRelations.renderStub(requireNonNull(viewColumns.get(queryIndex)));
            return requireNonNull(renderView(queryIndex).orElse(stub));
          }

          @Override
          public Optional<String> renderView(int queryIndex) {
            return Optional.ofNullable(views.get(queryIndex)).flatMap(subqueries::renderView);
          }
        });
  }

  /**
   * Has DuckDB check names and types over empty tables, unless it has done so for this analysis.
   */
  List<ResultColumn> describeColumns(
      Supplier<Execution> execution, ResolvedStatement statement, OpenValues values) {
    List<ResultColumn> described = columns.get();
    if (described == null) {
      described =
          execution
              .get()
              .describeColumns(
                  render(values, statement.listScans(), Map.of(), BoundScan::renderEmpty));
      columns.set(described);
    }
    return described;
  }
}
