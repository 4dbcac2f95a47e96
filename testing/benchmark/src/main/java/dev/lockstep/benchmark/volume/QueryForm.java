package dev.lockstep.benchmark.volume;

import dev.lockstep.benchmark.data.ResultTable;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.stream.Stream;

/**
 * A statement and its model.
 *
 * @param sqlTemplate has the placeholders of {@link TenantWindow#formatSql}
 * @param dayCount the length of its window
 * @param outputColumns what it needs of each row of the window; empty if it reads other rows
 * @param model returns the right answer. It may use the actual one only to choose among right ones.
 */
record QueryForm(
    String name,
    String sqlTemplate,
    int dayCount,
    Set<EventColumn> outputColumns,
    BiFunction<TenantWindow, ResultTable, ResultTable> model) {
  private static final String POSTGRES_SUFFIX = "/pg";

  /**
   * Returns this form over HTTP, on the PostgreSQL port, and with a function that only DuckDB has.
   */
  Stream<QueryForm> streamVariants() {
    String fallbackSql =
        "SELECT * FROM (%s) WHERE [hash(COLUMNS(*))] IS NOT NULL".formatted(sqlTemplate);
    return Stream.of(
        this,
        new QueryForm(name + POSTGRES_SUFFIX, sqlTemplate, dayCount, outputColumns, model),
        new QueryForm(name + "/duckdb", fallbackSql, dayCount, outputColumns, model));
  }

  boolean usesPostgresPort() {
    return name.endsWith(POSTGRES_SUFFIX);
  }
}
