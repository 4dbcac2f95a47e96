package dev.lockstep.query.bind;

import dev.lockstep.duckdb.Execution;
import dev.lockstep.format.schema.TableName;
import dev.lockstep.query.TableScan;
import dev.lockstep.query.rewrite.Rewrite;
import dev.lockstep.query.sql.template.Trait;
import dev.lockstep.sql.ResultColumn;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;

/**
 * An analyzed statement with the tables and filters of one execution.
 *
 * @param describer validates the statement over empty tables, and returns its columns
 * @param scans every scan of a base table, those inside views included
 * @param relationNames the tables and views that it names
 * @param rewrites those that may apply to it or to one of its views
 */
public record BoundStatement(
    Renderer renderer,
    Supplier<List<ResultColumn>> describer,
    List<BoundScan> scans,
    Set<TableName> relationNames,
    Set<Trait> traits,
    List<Rewrite> rewrites) {

  /** Produces SQL, given the subquery for each scan. */
  @FunctionalInterface
  public interface Renderer {
    String render(Subqueries subqueries);
  }

  /** Supplies the rows of a statement. */
  @FunctionalInterface
  public interface Subqueries {
    String renderScan(BoundScan scan);

    /**
     * Returns empty to have the view computed from the scan of its table. A view with an archive is
     * then a stub, so whoever reads rows must render it.
     */
    default Optional<String> renderView(BoundView view) {
      return Optional.empty();
    }
  }

  public List<ResultColumn> describeColumns() {
    return describer.get();
  }

  public boolean hasTrait(Trait trait) {
    return traits.contains(trait);
  }

  public List<TableScan> listTableScans() {
    return scans.stream().map(BoundScan::toTableScan).toList();
  }

  /** Applies the settings that DuckDB needs for a right result to the current connection. */
  public void configureConnection(Execution execution) {
    rewrites.forEach(rewrite -> rewrite.configureConnection(execution));
  }
}
