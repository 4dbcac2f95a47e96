package dev.lockstep.query.bind;

import dev.lockstep.duckdb.Execution;
import dev.lockstep.format.schema.TableName;
import dev.lockstep.query.TableScan;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/**
 * A statement whose names are resolved and authorized.
 *
 * @param scans every scan of a base table, those inside views included
 * @param relationNames the tables and views that it names
 * @param deterministic whether its text and the content of {@code scans} determine its result
 * @param hasVolatileValue whether it can differ between runs with the same rows and {@code now()}
 * @param hasRandomValue whether it calls a random function or draws a sample
 * @param mayReadUnwrittenNames whether it can depend on a column that it neither names nor selects
 * @param readsNow whether it depends on {@code now()}
 * @param hasRandomFilter whether an ON condition calls a random function; the optimizer would move
 *     it to one side of the join
 * @param hasSortedWindow whether a window aggregates whole partitions in an order
 * @param hasRangeJoin whether DuckDB's inequality join could get one of its joins wrong
 * @param usesVariant whether it can convert a value to VARIANT
 */
public record BoundStatement(
    Renderer renderer,
    List<BoundScan> scans,
    Set<TableName> relationNames,
    boolean deterministic,
    boolean hasVolatileValue,
    boolean hasRandomValue,
    boolean mayReadUnwrittenNames,
    boolean readsNow,
    boolean hasRandomFilter,
    boolean hasSortedWindow,
    boolean hasRangeJoin,
    boolean usesVariant) {
  /** Produces SQL, given the subquery for each scan. */
  @FunctionalInterface
  public interface Renderer {
    String render(Subqueries subqueries);
  }

  /** Supplies the rows of a statement. */
  @FunctionalInterface
  public interface Subqueries {
    String renderScan(BoundScan scan);

    /** Returns empty to have the view computed from the scan of its table. */
    default Optional<String> renderView(BoundView view) {
      return Optional.empty();
    }

    /** Returns what substitutes for the {@code subquery} of a view; see {@link HoistedViews}. */
    default String hoistView(String subquery) {
      return subquery;
    }
  }

  BoundStatement withRenderer(Renderer newRenderer) {
    return new BoundStatement(
        newRenderer,
        scans,
        relationNames,
        deterministic,
        hasVolatileValue,
        hasRandomValue,
        mayReadUnwrittenNames,
        readsNow,
        hasRandomFilter,
        hasSortedWindow,
        hasRangeJoin,
        usesVariant);
  }

  public List<TableScan> listTableScans() {
    return scans.stream().map(BoundScan::toTableScan).toList();
  }

  /** Applies the settings that DuckDB needs for a right result to the current connection. */
  public void configureConnection(Execution execution) {
    if (hasRandomFilter) {
      execution.disableOptimizer();
    }
    if (hasSortedWindow) {
      execution.sortGroupsSeparately();
    }
    if (hasRangeJoin) {
      execution.disableRangeJoins();
    }
  }
}
