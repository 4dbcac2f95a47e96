package dev.lockstep.benchmark.targets;

import static java.util.stream.Collectors.joining;

import dev.lockstep.benchmark.data.Commit;
import dev.lockstep.benchmark.data.Dataset;
import dev.lockstep.benchmark.data.Operation;
import dev.lockstep.benchmark.data.ResultTable;
import dev.lockstep.benchmark.data.Row;
import dev.lockstep.benchmark.data.Statement;
import dev.lockstep.common.ErrorCode;
import dev.lockstep.common.LockstepException;
import java.io.IOException;
import java.io.StringReader;
import java.io.UncheckedIOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.postgresql.PGConnection;

/**
 * A PostgreSQL server. A commit is one transaction, which locks and checks the version rows of its
 * tenants and increments that of its dataset. A query reads the dataset's version in its own
 * snapshot, so the model checks every answer.
 */
public final class PostgresTarget implements Target {
  private static final int READ_CONNECTION_COUNT = 32;
  private static final int WRITE_CONNECTION_COUNT = 16;

  private final PostgresEndpoint readers;
  private final PostgresEndpoint writers;
  private final PostgresTables tables;

  /**
   * Creates a target for the database at the JDBC URL {@code url}.
   *
   * @param readsWholeDatasets whether queries scan time ranges of all tenants, which repays more
   *     indexes and parallel plans
   */
  public PostgresTarget(String url, boolean isAppendOnly, boolean readsWholeDatasets) {
    // Every table has its own statements, and each session keeps them all prepared.
    Map<String, String> options =
        Map.of(
            "preparedStatementCacheQueries",
            "10000",
            "preparedStatementCacheSizeMiB",
            "64",
            "options",
            "-c max_parallel_workers_per_gather=" + (readsWholeDatasets ? 4 : 0));
    readers = new PostgresEndpoint(url, options, READ_CONNECTION_COUNT);
    writers = new PostgresEndpoint(url, options, WRITE_CONNECTION_COUNT);
    tables = new PostgresTables(isAppendOnly, readsWholeDatasets);
  }

  @Override
  public String getName() {
    return "postgresql";
  }

  @Override
  public boolean usesTimedSockets() {
    return true;
  }

  @Override
  public void createDataset(Dataset dataset) {
    String versions =
        """
        CREATE SCHEMA %1$s;
        CREATE TABLE %1$s.dataset_version AS SELECT 0::BIGINT AS version;
        CREATE TABLE %1$s.tenant_versions (tenant INTEGER PRIMARY KEY, version BIGINT)
          WITH (fillfactor = 50);
        INSERT INTO %1$s.tenant_versions SELECT generate_series(0, %2$d), 0;
        """
            .formatted(dataset.name(), dataset.tenantCount() - 1);
    executeSql(
        dataset.tables().stream()
            .map(tables::formatDefinition)
            .collect(joining(";", versions, "")));
  }

  @Override
  public void finishPreload() {
    executeSql("VACUUM ANALYZE");
    executeSql("CHECKPOINT");
  }

  @Override
  public CommitOutcome commit(Commit commit) {
    return runTask(writers, connection -> applyCommit(connection, commit));
  }

  @Override
  public QueryResult query(Dataset dataset, List<Statement> statements, int excludedNode) {
    List<Statement> pipeline = new ArrayList<>(statements);
    pipeline.addFirst(Statement.of("BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY"));
    pipeline.add(
        Statement.of("SELECT version FROM " + dataset.name() + ".dataset_version; COMMIT"));
    List<ResultTable> results =
        runTask(readers, connection -> PostgresEndpoint.executePipeline(connection, pipeline));
    return new QueryResult(results.getLast().getLong(), results.subList(0, statements.size()));
  }

  @Override
  public void close() {
    readers.close();
    writers.close();
  }

  private static CommitOutcome applyCommit(Connection connection, Commit commit)
      throws SQLException {
    String schema = commit.dataset().name();
    String tenants = PostgresTables.formatArray(commit.tenants().stream());
    String lockSql =
        """
        BEGIN;
        SELECT coalesce(max(version), 0) FROM (SELECT version FROM %s.tenant_versions
          WHERE tenant = ANY ($1::INTEGER[]) ORDER BY tenant FOR UPDATE) versions
        """
            .formatted(schema);
    if (execute(connection, Statement.of(lockSql, tenants)).getFirst().getLong()
        > commit.baseVersion().orElse(Long.MAX_VALUE)) {
      execute(connection, Statement.of("ROLLBACK"));
      return new CommitOutcome.Conflict();
    }
    for (Operation operation : commit.operations()) {
      if (operation instanceof Operation.Append) {
        copyRows(connection, operation);
      } else {
        execute(connection, PostgresTables.createChange(operation));
      }
    }
    // One round trip, so that the dataset's row stays locked only for the flush of the WAL.
    String commitSql =
        """
        WITH dataset AS (UPDATE %1$s.dataset_version SET version = version + 1 RETURNING version),
          tenants AS (UPDATE %1$s.tenant_versions SET version = dataset.version FROM dataset
            WHERE tenant = ANY ($1::INTEGER[]))
        SELECT version FROM dataset;
        COMMIT
        """
            .formatted(schema);
    return new CommitOutcome.Committed(
        execute(connection, Statement.of(commitSql, tenants)).getFirst().getLong(), ANY_NODE);
  }

  private static void copyRows(Connection connection, Operation operation) throws SQLException {
    StringBuilder text = new StringBuilder();
    for (Row row : operation.rows()) {
      text.append(
          operation.table().shape().columns().stream()
              .map(column -> column.getValue(row).toString())
              .collect(joining("\t", "", "\n")));
    }
    String sql =
        "COPY %s FROM STDIN (NULL '%s')"
            .formatted(operation.table().getQualifiedName(), ResultTable.NULL);
    try {
      connection
          .unwrap(PGConnection.class)
          .getCopyAPI()
          .copyIn(sql, new StringReader(text.toString()));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private void executeSql(String sql) {
    runTask(writers, connection -> execute(connection, Statement.of(sql)));
  }

  private static List<ResultTable> execute(Connection connection, Statement statement)
      throws SQLException {
    return PostgresEndpoint.executePipeline(connection, List.of(statement));
  }

  private static <T> T runTask(PostgresEndpoint endpoint, PostgresEndpoint.Task<T> task) {
    try {
      return endpoint.runTask(task);
    } catch (SQLException e) {
      throw new LockstepException(ErrorCode.UNAVAILABLE, "PostgreSQL failed: " + e.getMessage(), e);
    }
  }
}
