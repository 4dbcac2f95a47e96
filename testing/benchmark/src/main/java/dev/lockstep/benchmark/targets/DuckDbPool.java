package dev.lockstep.benchmark.targets;

import dev.lockstep.benchmark.data.ResultTable;
import dev.lockstep.common.Futures;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.duckdb.DuckDBConnection;

/**
 * An in-memory DuckDB database that runs each task on one of a fixed number of platform threads.
 */
public final class DuckDbPool implements AutoCloseable {
  /** Work on the calling thread's connection. It must end any transaction that it begins. */
  @FunctionalInterface
  public interface Task<T> {
    T run(DuckDBConnection connection) throws SQLException;
  }

  private final DuckDBConnection database;

  /** A new connection costs about 0.3 ms, so each thread keeps its own. */
  private final Map<Thread, DuckDBConnection> connections = new ConcurrentHashMap<>();

  private final ExecutorService readExecutor;
  private final ExecutorService writeExecutor;

  public DuckDbPool() {
    Properties settings = new Properties();
    // Concurrent statements provide the parallelism; each runs on the thread that calls it.
    settings.setProperty("threads", "1");
    settings.setProperty("autoinstall_known_extensions", "false");
    try {
      database =
          DriverManager.getConnection("jdbc:duckdb:", settings).unwrap(DuckDBConnection.class);
    } catch (SQLException e) {
      throw new IllegalStateException("cannot open DuckDB", e);
    }
    int threadCount = Runtime.getRuntime().availableProcessors();
    readExecutor =
        Executors.newFixedThreadPool(threadCount, Thread.ofPlatform().daemon().factory());
    writeExecutor =
        Executors.newFixedThreadPool(threadCount, Thread.ofPlatform().daemon().factory());
  }

  public <T> T runRead(Task<T> task) {
    return runTask(readExecutor, task);
  }

  /** Runs {@code task} on separate threads, so that reads do not queue behind it. */
  public <T> T runWrite(Task<T> task) {
    return runTask(writeExecutor, task);
  }

  public static void execute(Connection connection, String sql) throws SQLException {
    try (var statement = connection.createStatement()) {
      statement.execute(sql);
    }
  }

  public static ResultTable executeQuery(Connection connection, String sql, List<Object> parameters)
      throws SQLException {
    try (PreparedStatement statement = connection.prepareStatement(sql)) {
      for (int index = 0; index < parameters.size(); index++) {
        statement.setObject(index + 1, parameters.get(index));
      }
      try (ResultSet resultSet = statement.executeQuery()) {
        return ResultTables.readResultSet(resultSet);
      }
    }
  }

  @Override
  public void close() {
    readExecutor.close();
    writeExecutor.close();
    try {
      for (Connection connection : connections.values()) {
        connection.close();
      }
      database.close();
    } catch (SQLException e) {
      throw new IllegalStateException("cannot close DuckDB", e);
    }
  }

  private <T> T runTask(ExecutorService executor, Task<T> task) {
    return Futures.await(
        executor.submit(
            () -> {
              DuckDBConnection idle = connections.remove(Thread.currentThread());
              DuckDBConnection connection = idle == null ? database.duplicate() : idle;
              try {
                T result = task.run(connection);
                connections.put(Thread.currentThread(), connection);
                return result;
              } catch (SQLException
                  | RuntimeException e) { // Closing rolls back an open transaction.
                connection.close();
                throw e;
              }
            }));
  }
}
