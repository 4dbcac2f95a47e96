package dev.lockstep.postgres.command;

import dev.lockstep.postgres.catalog.CatalogQuery;
import dev.lockstep.postgres.copy.CopyOptions;
import dev.lockstep.transaction.sql.StatementKind;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One parsed statement. */
public sealed interface Command {
  /** A command that returns rows. */
  sealed interface WithRows extends Command {}

  /** Only whitespace and comments. */
  record Empty() implements Command {}

  /** A statement for the query engine. */
  record Query(String sql) implements WithRows {}

  /** A query that uses PostgreSQL's system relations or functions. */
  record SystemQuery(CatalogQuery query) implements WithRows {}

  /** SHOW of one setting, or of all if {@code name} is null. */
  record Show(@Nullable String name) implements WithRows {}

  /** DDL or DML. */
  record Write(StatementKind kind, String sql) implements Command {}

  /**
   * COPY FROM STDIN.
   *
   * @param dataset null for the session's default
   * @param columns empty for all columns in the table's order
   */
  record Copy(@Nullable String dataset, String table, List<String> columns, CopyOptions options)
      implements Command {}

  /** BEGIN. {@code isReadOnly} is null for the session's default. */
  record Begin(@Nullable Boolean isReadOnly) implements Command {}

  record Commit() implements Command {}

  record Rollback() implements Command {}

  /** SET. {@code value} is null for the default. */
  record Assign(String name, @Nullable String value, boolean isLocal) implements Command {}

  /** RESET of one setting, or of all if {@code name} is null. */
  record Reset(@Nullable String name) implements Command {}

  /** DEALLOCATE of one prepared statement, or of all if {@code name} is null. */
  record Deallocate(@Nullable String name) implements Command {}

  record DiscardAll() implements Command {}
}
