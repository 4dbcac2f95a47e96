package dev.lockstep.benchmark.targets;

import static java.util.Objects.requireNonNull;

import dev.lockstep.benchmark.data.ResultTable;
import dev.lockstep.benchmark.data.Statement;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import java.util.concurrent.Semaphore;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * A bounded pool of JDBC connections to PostgreSQL, or to the PostgreSQL port of a node.
 * Thread-safe.
 */
final class PostgresEndpoint implements AutoCloseable {
  /** Work on one connection. It must end any transaction that it begins, unless it throws. */
  @FunctionalInterface
  interface Task<T> {
    T run(Connection connection) throws SQLException;
  }

  private static final Pattern PARAMETER = Pattern.compile("\\$(\\d+)");

  /** Long, because a new session has no prepared statements. */
  private static final Duration IDLE_TIMEOUT = Duration.ofMinutes(10);

  private final String url;
  private final Properties properties = new Properties();
  private final Semaphore permits;
  private final IdleConnections<Connection> idleConnections = new IdleConnections<>(IDLE_TIMEOUT);

  PostgresEndpoint(String url, Map<String, String> driverOptions, int maxConnectionCount) {
    this.url = url;
    this.permits = new Semaphore(maxConnectionCount, true);

    properties.setProperty("prepareThreshold", "1");
    properties.setProperty("connectTimeout", "2");
    properties.setProperty("socketFactory", TimedSocket.Factory.class.getName());
    driverOptions.forEach(properties::setProperty);
  }

  <T> T runTask(Task<T> task) throws SQLException {
    permits.acquireUninterruptibly();
    try {
      Connection idleConnection = idleConnections.pollConnection();
      Connection connection =
          idleConnection == null ? DriverManager.getConnection(url, properties) : idleConnection;
      try {
        T result = task.run(connection);
        idleConnections.releaseConnection(connection);
        return result;
      } catch (SQLException | RuntimeException e) {
        if (connection.isClosed()) {
          idleConnections.closeAll();
        }
        IdleConnections.closeQuietly(connection);
        throw e;
      }
    } finally {
      permits.release();
    }
  }

  /**
   * Sends {@code statements} in one round trip, and returns the results of those that have rows.
   * They are prepared if any has parameters.
   */
  static List<ResultTable> executePipeline(Connection connection, List<Statement> statements)
      throws SQLException {
    List<Object> values = new ArrayList<>();
    StringBuilder sql = new StringBuilder();
    for (Statement statement : statements) {
      Matcher parameter = PARAMETER.matcher(statement.sql());
      while (parameter.find()) {
        values.add(
            statement.parameters().get(Integer.parseInt(requireNonNull(parameter.group(1))) - 1));
        parameter.appendReplacement(sql, "?");
      }
      parameter.appendTail(sql).append(';');
    }
    if (values.isEmpty()) {
      try (var statement = connection.createStatement()) {
        return readResults(statement, statement.execute(sql.toString()));
      }
    }
    try (PreparedStatement statement = connection.prepareStatement(sql.toString())) {
      for (int index = 0; index < values.size(); index++) {
        statement.setObject(index + 1, values.get(index));
      }
      return readResults(statement, statement.execute());
    }
  }

  @Override
  public void close() {
    idleConnections.closeAll();
  }

  private static List<ResultTable> readResults(java.sql.Statement statement, boolean startsWithRows)
      throws SQLException {
    List<ResultTable> results = new ArrayList<>();
    for (boolean hasRows = startsWithRows;
        hasRows || statement.getUpdateCount() >= 0;
        hasRows = statement.getMoreResults()) {
      if (hasRows) {
        results.add(ResultTables.readResultSet(statement.getResultSet()));
      }
    }
    return results;
  }
}
