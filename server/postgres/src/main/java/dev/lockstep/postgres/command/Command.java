package dev.lockstep.postgres.command;

import dev.lockstep.postgres.catalog.CatalogQuery;
import dev.lockstep.postgres.copy.CopyOptions;
import dev.lockstep.transaction.sql.StatementKind;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One parsed statement. */
public sealed interface Command {
  /**
   * Returns whether this only releases the state of its session. Drivers and pools send such a
   * command after a statement, and report its error in place of that statement's result.
   */
  default boolean isCleanup() {
    return switch (this) {
      case Rollback _,
          Reset _,
          Deallocate _,
          DiscardAll _,
          CloseCursor _,
          Unlisten _,
          UnlockAll _ ->
          true;
      default -> false;
    };
  }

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

  /** {@code SELECT pg_advisory_unlock_all()}. No session can hold such a lock. */
  record UnlockAll() implements WithRows {}

  /** DDL or DML. */
  record Write(StatementKind kind, String sql) implements Command {}

  /**
   * COPY FROM STDIN.
   *
   * @param dataset null for the session's default
   * @param columns empty for all columns in the table's order
   */
  record Copy(
      @Nullable String dataset,
      String table,
      List<String> columns,
      CopyOptions options,
      boolean isBinary)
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

  /** COPY TO STDOUT of the result of {@code query}. */
  record CopyOut(String query, CopyOptions options, boolean isBinary) implements Command {}

  record Savepoint(String name) implements Command {}

  record ReleaseSavepoint(String name) implements Command {}

  record RollbackToSavepoint(String name) implements Command {}

  record DeclareCursor(String name, String query) implements Command {}

  record Fetch(String cursorName, long maxRowCount) implements WithRows {}

  /** MOVE, which skips the rows of {@code fetch}. */
  record Move(Fetch fetch) implements Command {}

  /** CLOSE of one cursor, or of all if {@code name} is null. */
  record CloseCursor(@Nullable String name) implements Command {}

  /** CREATE INDEX without UNIQUE. {@code query} selects the indexed columns. */
  record CreateIndex(String query) implements Command {}

  record Unlisten() implements Command {}
}
