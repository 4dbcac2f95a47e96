package dev.lockstep.duckdb;

import dev.lockstep.sql.SqlLiterals;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.Properties;
import java.util.concurrent.BlockingDeque;
import java.util.concurrent.LinkedBlockingDeque;
import org.duckdb.DuckDBConnection;
import org.duckdb.DuckDBDriver;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One in-memory DuckDB instance that can reach no file outside its directory. Thread-safe. */
final class Instance implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(Instance.class);
  private static final int MAX_IDLE_CONNECTIONS = 64;

  /** Threads stall when a streamed result fills its buffer, which has 1 MB by default. */
  private static final String PARALLEL_STREAM_BUFFER_SIZE = "16MiB";

  /** A connection and the value of its {@code max_execution_time}. */
  record Lease(Instance instance, DuckDBConnection connection, Duration timeout) {
    /** Interrupts a running statement and waits for it. */
    void close() {
      closeConnection(connection);
    }
  }

  private final DuckDBConnection root;
  private final int threadCount;
  private final BlockingDeque<Lease> idleConnections =
      new LinkedBlockingDeque<>(MAX_IDLE_CONNECTIONS);

  Instance(
      Path directory,
      String name,
      int threadCount,
      long memoryLimitBytes,
      RowSourceFunction rowSources) {
    this.threadCount = threadCount;
    Properties properties = new Properties();
    properties.putAll(
        Map.of(
            "threads",
            Integer.toString(threadCount),
            "memory_limit",
            memoryLimitBytes + "B",
            "temp_directory",
            directory.resolve("spill-" + name).toString(),
            "autoinstall_known_extensions",
            "false",
            "autoload_known_extensions",
            "false",
            "disable_database_invalidation",
            "true",
            "enable_external_file_cache",
            "false",
            DuckDBDriver.JDBC_STREAM_RESULTS,
            "true"));
    try {
      root = (DuckDBConnection) new DuckDBDriver().connect("jdbc:duckdb:", properties);
      rowSources.register(root);
      LegacyPredicates.registerFunction(root);
      // I/O threads and compressed operators cost a short statement more than they gain; see
      // journal/query-binding.md. Statistics propagation loses the NULL of a CASE without ELSE.
      Jdbc.execute(
          root,
          """
          SET GLOBAL TimeZone = 'UTC';
          SET GLOBAL Calendar = 'gregorian';
          SET async_threads = 0;
          SET disabled_optimizers = 'statistics_propagation,%s';
          SET allowed_directories = [%s];
          SET enable_external_access = false;
          SET allowed_configs = ['max_execution_time', 'streaming_buffer_size'];
          SET lock_configuration = true
          """
              .formatted(
                  threadCount == 1 ? "compressed_materialization" : "",
                  SqlLiterals.quote(directory.toString())));
    } catch (SQLException e) {
      throw new IllegalStateException("cannot start DuckDB in directory=" + directory, e);
    }
  }

  Lease leaseConnection(Duration timeout) throws SQLException {
    // Callers use few different timeouts, so one of the idle connections usually has this one.
    for (Lease idle : idleConnections) {
      if (idle.timeout().equals(timeout) && idleConnections.removeFirstOccurrence(idle)) {
        return idle;
      }
    }
    DuckDBConnection connection = root.duplicate();
    // Nothing else stops a statement that is between two batches of its result.
    Jdbc.execute(connection, "SET SESSION max_execution_time = " + Math.max(1, timeout.toMillis()));
    if (threadCount > 1) {
      Jdbc.execute(
          connection,
          "SET SESSION streaming_buffer_size = " + SqlLiterals.quote(PARALLEL_STREAM_BUFFER_SIZE));
    }
    return new Lease(this, connection, timeout);
  }

  /**
   * Keeps {@code lease} for reuse, and returns the connection that has to be closed instead, if
   * any.
   */
  Optional<Lease> returnConnection(Lease lease) {
    Lease oldest = idleConnections.remainingCapacity() == 0 ? idleConnections.pollLast() : null;
    if (!idleConnections.offerFirst(lease)) {
      lease.close();
    }
    return Optional.ofNullable(oldest);
  }

  private static void closeConnection(DuckDBConnection connection) {
    try {
      connection.close();
    } catch (SQLException e) {
      LOG.warn("Closing a DuckDB connection failed", e);
    }
  }

  @Override
  public void close() {
    idleConnections.forEach(Lease::close);
    closeConnection(root);
  }
}
