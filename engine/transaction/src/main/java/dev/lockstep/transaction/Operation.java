package dev.lockstep.transaction;

import dev.lockstep.format.change.Change;
import dev.lockstep.format.schema.TableName;
import dev.lockstep.input.InputOptions;
import dev.lockstep.query.QueryContext;
import dev.lockstep.transaction.ddl.DdlExecutor;
import dev.lockstep.transaction.ddl.TtlChoice;
import dev.lockstep.transaction.dml.RowOutcome;
import dev.lockstep.transaction.workspace.Workspace;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** One step of a commit. It sees the effect of the steps before it. */
public sealed interface Operation {
  /** An operation on the rows of one existing table. */
  sealed interface OnTable extends Operation {
    TableName table();
  }

  /** An operation that brings rows. */
  sealed interface WithRows extends OnTable {
    RowInput rows();

    default WithRows withRows(RowInput newRows) {
      return switch (this) {
        case Append(var table, _) -> new Append(table, newRows);
        case Upsert(var table, _) -> new Upsert(table, newRows);
        case Overwrite(var table, String where, _) -> new Overwrite(table, where, newRows);
      };
    }
  }

  /** Adds rows to a table without a primary key. */
  record Append(TableName table, RowInput rows) implements WithRows {}

  /** Inserts or replaces whole rows by primary key. The last row of a key wins. */
  record Upsert(TableName table, RowInput rows) implements WithRows {}

  /** Deletes the rows that match {@code where}, then appends or upserts {@code rows}. */
  record Overwrite(TableName table, String where, RowInput rows) implements WithRows {}

  /** Deletes the rows for which {@code where} is true. */
  record Delete(TableName table, String where) implements OnTable {}

  /** Refuses the commit unless the table has exactly the definition that its rows were made for. */
  record CheckSchema(TableName table, long tableId, long schemaId) implements Operation {}

  /** Compares and sets the position of a stream. */
  record MovePosition(Change.MovePosition change) implements Operation {}

  /** Adds existing Parquet files, given as {@code s3://} URIs, without copying them. */
  record Import(TableName table, List<String> uris, InputOptions options) implements OnTable {
    public Import(TableName table, List<String> uris) {
      this(table, uris, InputOptions.DEFAULT);
    }

    public Import {
      uris = List.copyOf(uris);
    }
  }

  /**
   * Gives tables the schema and rows that they had at {@code version}, even if since dropped.
   *
   * @param selector the fingerprint text of the version, which must not depend on its resolution
   * @param version resolves the version; a replay does not call it
   */
  record Restore(List<TableName> tables, String selector, LongSupplier version, TtlChoice ttl)
      implements Operation {
    public Restore {
      tables = List.copyOf(tables);
    }

    public Restore(List<TableName> tables, long version) {
      this(tables, version, TtlChoice.UNSPECIFIED);
    }

    public Restore(List<TableName> tables, long version, TtlChoice ttl) {
      this(tables, Long.toString(version), () -> version, ttl);
    }
  }

  /**
   * A step of a job that a node runs. {@code body} runs once for each execution of the commit.
   *
   * @param description stands for the content in the fingerprint
   */
  record Procedure(String dataset, String description, BiConsumer<Workspace, DdlExecutor> body)
      implements Operation {}

  /**
   * One DDL or DML statement.
   *
   * @param parameters values as for {@link dev.lockstep.query.QueryEngine}
   */
  record Sql(String sql, List<@Nullable Object> parameters, SqlOptions options)
      implements Operation {
    public Sql {
      parameters = Collections.unmodifiableList(new ArrayList<>(parameters));
    }

    public static Sql of(String sql) {
      return of(sql, List.of());
    }

    public static Sql of(String sql, List<? extends @Nullable Object> parameters) {
      return new Sql(
          sql, new ArrayList<@Nullable Object>(parameters), new SqlOptions(null, false, null));
    }
  }

  /**
   * The session state of a statement.
   *
   * @param defaultDataset resolves unqualified table names
   * @param countsDeletedRows makes DELETE report its row count, for which it must read the table
   * @param translator for a statement in another dialect, returns it as DuckDB SQL without
   *     parameters, given the snapshot of an execution; the fingerprint is that of the original
   * @param outcomeListener makes an INSERT with ON CONFLICT, which must change no key, apply only
   *     the first row of each key; receives the outcomes of all rows, in input order
   */
  record SqlOptions(
      @Nullable String defaultDataset,
      boolean countsDeletedRows,
      @Nullable Function<QueryContext, String> translator,
      @Nullable Consumer<RowOutcome> outcomeListener) {
    public SqlOptions(
        @Nullable String defaultDataset,
        boolean countsDeletedRows,
        @Nullable Function<QueryContext, String> translator) {
      this(defaultDataset, countsDeletedRows, translator, null);
    }
  }
}
