package dev.lockstep.chaos.record;

import dev.lockstep.chaos.model.Commit;
import dev.lockstep.chaos.model.Operation;
import dev.lockstep.chaos.model.Operation.Import;
import dev.lockstep.chaos.model.Operation.Insert;
import dev.lockstep.chaos.model.Row;
import dev.lockstep.chaos.model.Table;
import dev.lockstep.common.LockstepException;
import dev.lockstep.storage.ObjectStore;
import dev.lockstep.storage.S3Config;
import dev.lockstep.storage.s3.S3ObjectStore;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;

/** Writes Parquet files with plain DuckDB, as another program would, and uploads them. */
final class ImportFiles implements AutoCloseable {
  private final Session session;
  private final ObjectStore store;
  private final Connection connection;

  ImportFiles(Session session, S3Config config) {
    this.session = session;
    try {
      this.connection =
          DriverManager.getConnection(
              "jdbc:duckdb:;autoinstall_known_extensions=false;autoload_known_extensions=false;threads=1");
    } catch (SQLException e) {
      throw new IllegalStateException("cannot start DuckDB", e);
    }
    this.store = S3ObjectStore.open(config);
  }

  /** Replaces each append with an import, unless the store is unavailable for its file. */
  Commit convertAppends(Commit commit) {
    return new Commit(
        commit.base(),
        commit.baseVersion(),
        commit.operations().stream().map(this::convertAppend).toList(),
        commit.reads());
  }

  @Override
  public void close() {
    try (store) {
      connection.close();
    } catch (SQLException e) {
      throw new IllegalStateException("cannot close DuckDB", e);
    }
  }

  private Operation convertAppend(Operation operation) {
    if (!(operation instanceof Insert(Table table, List<Row> rows)) || table.hasPrimaryKey()) {
      return operation;
    }
    String key = session.generateName() + ".parquet";
    try {
      store.putIfAbsent(key, encodeRows(rows));
    } catch (LockstepException e) {
      if (!e.getCode().isRetryable()) {
        throw e;
      }
      return operation;
    } catch (IOException | SQLException e) {
      throw new IllegalStateException("cannot write " + key, e);
    }
    return new Import(table, store.getLocation().toAbsoluteKey(key), rows);
  }

  private synchronized byte[] encodeRows(List<Row> rows) throws IOException, SQLException {
    Path file = Files.createTempFile("lockstep-chaos-", ".parquet");
    try (Statement statement = connection.createStatement()) {
      statement.execute(
          "COPY (SELECT COLUMNS(*)::BIGINT FROM (VALUES (%s)) t(%s)) TO '%s' (FORMAT parquet)"
              .formatted(
                  Requests.formatRows(rows, "), ("),
                  Requests.COLUMN_LIST,
                  file.toString().replace("'", "''")));
      return Files.readAllBytes(file);
    } finally {
      Files.delete(file);
    }
  }
}
