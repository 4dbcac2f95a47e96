package dev.lockstep.benchmark.targets;

import static java.util.Objects.requireNonNull;

import com.google.common.util.concurrent.Striped;
import dev.lockstep.benchmark.data.Column;
import dev.lockstep.benchmark.data.Commit;
import dev.lockstep.benchmark.data.Dataset;
import dev.lockstep.benchmark.data.Operation;
import dev.lockstep.benchmark.data.ResultTable;
import dev.lockstep.benchmark.data.Row;
import dev.lockstep.benchmark.data.Statement;
import dev.lockstep.benchmark.data.TableSpec;
import java.math.BigDecimal;
import java.sql.SQLException;
import java.time.LocalDateTime;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.Lock;
import java.util.stream.Collectors;
import org.duckdb.DuckDBAppender;
import org.duckdb.DuckDBConnection;

/**
 * The limit: the same SQL on native, in-memory DuckDB tables, with no network, store or catalog.
 * Commits are DuckDB transactions that conflict if they share a tenant.
 */
public final class DuckDbTarget implements Target {
  private static final int LOCK_STRIPE_COUNT = 1 << 16;

  private final DuckDbPool pool = new DuckDbPool();
  private final Striped<Lock> tenantLocks = Striped.lazyWeakLock(LOCK_STRIPE_COUNT);
  private final Map<String, DatasetVersions> versionsByDataset = new ConcurrentHashMap<>();

  @Override
  public String getName() {
    return "limit";
  }

  @Override
  public void createDataset(Dataset dataset) {
    versionsByDataset.put(dataset.name(), new DatasetVersions(dataset));
    pool.runWrite(
        connection -> {
          // Each database has its own transaction lock, which BEGIN and COMMIT take. With one
          // schema per dataset, every query waited for the commits of all datasets.
          DuckDbPool.execute(connection, "ATTACH ':memory:' AS " + dataset.name());
          DuckDbPool.execute(
              connection,
              "CREATE TABLE %s.versions AS SELECT 0::BIGINT AS version".formatted(dataset.name()));
          for (TableSpec table : dataset.tables()) {
            DuckDbPool.execute(
                connection,
                "CREATE TABLE %s (%s)"
                    .formatted(table.getQualifiedName(), table.shape().formatColumnDefinitions()));
          }
          return dataset;
        });
  }

  @Override
  public CommitOutcome commit(Commit commit) {
    DatasetVersions versions = requireNonNull(versionsByDataset.get(commit.dataset().name()));
    Iterable<Lock> locks =
        tenantLocks.bulkGet(
            commit.tenants().stream()
                .map(tenant -> commit.dataset().name() + "/" + tenant)
                .toList());
    locks.forEach(Lock::lock);
    try {
      if (versions.hasConflict(commit)) {
        return new CommitOutcome.Conflict();
      }
      long version = pool.runWrite(connection -> applyCommit(connection, commit, versions));
      return new CommitOutcome.Committed(version, ANY_NODE);
    } finally {
      locks.forEach(Lock::unlock);
    }
  }

  @Override
  public QueryResult query(Dataset dataset, List<Statement> statements, int excludedNode) {
    DatasetVersions versions = requireNonNull(versionsByDataset.get(dataset.name()));
    return pool.runRead(
        connection -> {
          long version = versions.getVersion();
          boolean wasCommitting = versions.getCommitLock().isLocked();
          DuckDbPool.execute(connection, "BEGIN");
          List<ResultTable> results = new ArrayList<>();
          for (Statement statement : statements) {
            results.add(
                DuckDbPool.executeQuery(connection, statement.sql(), statement.parameters()));
          }
          // Asking DuckDB for the version would add up to 2 ms to the limit, so do it only if
          // needed.
          if (wasCommitting || versions.getVersion() != version) {
            String sql = "SELECT max(version) FROM %s.versions".formatted(dataset.name());
            version =
                (Long)
                    DuckDbPool.executeQuery(connection, sql, List.of())
                        .rows()
                        .getFirst()
                        .getFirst();
          }
          DuckDbPool.execute(connection, "COMMIT");
          return new QueryResult(version, results);
        });
  }

  @Override
  public void close() {
    pool.close();
  }

  private static long applyCommit(
      DuckDBConnection connection, Commit commit, DatasetVersions versions) throws SQLException {
    DuckDbPool.execute(connection, "BEGIN");
    for (Operation operation : commit.operations()) {
      TableSpec table = operation.table();
      Optional<String> predicate =
          switch (operation) {
            case Operation.Append _ -> Optional.empty();
            case Operation.Upsert upsert -> Optional.of(formatKeyPredicate(upsert));
            case Operation.Overwrite overwrite ->
                Optional.of(overwrite.scope().formatPredicate(table.shape()));
          };
      if (predicate.isPresent()) {
        DuckDbPool.execute(
            connection,
            "DELETE FROM %s WHERE %s".formatted(table.getQualifiedName(), predicate.get()));
      }
      appendRows(connection, table, operation.rows());
    }
    versions.getCommitLock().lock();
    try {
      long version = versions.recordCommit(commit);
      DuckDbPool.execute(
          connection,
          "INSERT INTO %s.versions VALUES (%d); COMMIT"
              .formatted(commit.dataset().name(), version));
      return version;
    } finally {
      versions.getCommitLock().unlock();
    }
  }

  private static String formatKeyPredicate(Operation.Upsert upsert) {
    List<Column> key = upsert.table().shape().keyColumns();
    return upsert.rows().stream()
        .collect(
            Collectors.groupingBy(
                Row::tenant, Collectors.mapping(Row::member, Collectors.toList())))
        .entrySet()
        .stream()
        .map(
            entry ->
                key.getFirst().formatInList(List.of(entry.getKey()))
                    + " AND "
                    + key.getLast().formatInList(entry.getValue()))
        .collect(Collectors.joining(" OR "));
  }

  private static void appendRows(DuckDBConnection connection, TableSpec table, List<Row> rows)
      throws SQLException {
    appendRows(connection.createAppender(table.dataset(), "main", table.name()), table, rows);
  }

  /** Closes {@code appender}. */
  static void appendRows(DuckDBAppender appender, TableSpec table, List<Row> rows)
      throws SQLException {
    try (appender) {
      for (Row row : rows) {
        appender.beginRow();
        for (Column column : table.shape().columns()) {
          switch (column.getValue(row)) {
            case ResultTable.Null _ -> appender.appendNull();
            case Long value -> appender.append(value);
            case Integer value -> appender.append(value);
            case Double value -> appender.append(value);
            case Boolean value -> appender.append(value);
            case BigDecimal value -> appender.append(value);
            case LocalDateTime value -> appender.append(value);
            case Object value -> appender.append(value.toString());
          }
        }
        appender.endRow();
      }
      // close() discards the errors of its own flush.
      appender.flush();
    }
  }
}
