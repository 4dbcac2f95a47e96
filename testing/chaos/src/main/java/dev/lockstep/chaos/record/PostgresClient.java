package dev.lockstep.chaos.record;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.lockstep.chaos.history.Call;
import dev.lockstep.chaos.history.Selector;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.ResultSetMetaData;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.random.RandomGenerator;

/** Runs transactions with pgjdbc, on the port after each node's HTTP port. Thread-safe. */
final class PostgresClient implements AutoCloseable {
  /** Runs and ends a transaction, and returns its result in the form of the HTTP API. */
  interface TransactionBody {
    JsonNode runTransaction(Statement statement) throws SQLException, IOException;
  }

  private final Session session;
  private final String token;
  private final Map<String, Queue<Connection>> idleConnections = new ConcurrentHashMap<>();

  PostgresClient(Session session, String token) {
    this.session = session;
    this.token = token;
  }

  Response readPage(Selector selector, List<String> statements, RandomGenerator random) {
    return readPage(selector, statements, random, () -> {});
  }

  /** Runs {@code idleAction} after the first statement. */
  Response readPage(
      Selector selector, List<String> statements, RandomGenerator random, Runnable idleAction) {
    return sendTransaction(
        random,
        statement -> {
          statement.execute("SET TRANSACTION READ ONLY");
          if (selector.kind() != Selector.Kind.LATEST) {
            statement.execute("SET LOCAL lockstep." + Requests.formatSelector(selector));
          }
          ObjectNode page = Requests.createObject();
          ArrayNode results = page.putArray("results");
          for (String sql : statements) {
            results.add(readResult(statement, sql));
            if (results.size() == 1) {
              idleAction.run();
            }
          }
          page.put("version", readNumber(statement, "SELECT lockstep_version()"));
          statement.getConnection().commit();
          return page;
        });
  }

  /** Runs {@code body} once, on a pooled connection to a random node. */
  Response sendTransaction(RandomGenerator random, TransactionBody body) {
    URI url = session.pickNode(random);
    String node = "postgresql://" + url.getHost() + ":" + (url.getPort() + 1);
    Queue<Connection> pool =
        idleConnections.computeIfAbsent(node, _ -> new ConcurrentLinkedQueue<>());
    long startMicros = session.getTimeMicros();
    Connection connection = pool.poll();
    try {
      if (connection == null) {
        connection = openConnection(node);
      }
      JsonNode result;
      try (Statement statement = connection.createStatement()) {
        result = body.runTransaction(statement);
      }
      pool.add(connection);
      return new Response(session.endCall(node, startMicros), result);
    } catch (SQLException e) {
      if (connection != null) {
        closeConnection(connection);
      }
      return Response.forFailure(
          session.failCall(node, startMicros, getErrorCode(e), e.getMessage()));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  static long readNumber(Statement statement, String sql) throws SQLException {
    return readResult(statement, sql).requiredAt("/rows/0/0").asLong();
  }

  /** Runs a query whose values are all integers. */
  static JsonNode readResult(Statement statement, String sql) throws SQLException {
    ObjectNode result = Requests.createObject();
    ArrayNode columns = result.putArray("columns");
    ArrayNode rows = result.putArray("rows");
    try (ResultSet cursor = statement.executeQuery(sql)) {
      ResultSetMetaData metadata = cursor.getMetaData();
      for (int index = 1; index <= metadata.getColumnCount(); index++) {
        columns.addObject().put("name", metadata.getColumnLabel(index));
      }
      while (cursor.next()) {
        ArrayNode row = rows.addArray();
        for (int index = 1; index <= columns.size(); index++) {
          long value = cursor.getLong(index);
          row.add(cursor.wasNull() ? null : Long.valueOf(value));
        }
      }
    }
    return result;
  }

  @Override
  public void close() {
    idleConnections.values().forEach(pool -> pool.forEach(PostgresClient::closeConnection));
  }

  private Connection openConnection(String node) throws SQLException {
    Connection connection =
        DriverManager.getConnection(
            "jdbc:%s/lockstep?connectTimeout=%d&socketTimeout=%d"
                .formatted(
                    node,
                    ApiClient.CONNECT_TIMEOUT.toSeconds(),
                    ApiClient.REQUEST_TIMEOUT.toSeconds()),
            "lockstep",
            token);
    connection.setAutoCommit(false);
    return connection;
  }

  private static void closeConnection(Connection connection) {
    try {
      // Unlike close, this sends nothing, and so cannot fail on a dead node.
      connection.abort(Runnable::run);
    } catch (SQLException e) {
      throw new IllegalStateException("cannot close a PostgreSQL connection", e);
    }
  }

  /** An undocumented SQLSTATE is recorded as it is, and fails the check. */
  private static String getErrorCode(SQLException error) {
    String state = String.valueOf(error.getSQLState());
    return switch (state) {
      case "08001", "08003", "08006" -> Call.NO_RESPONSE;
      case "08007" -> "OUTCOME_UNKNOWN";
      case "22L01" -> "IDEMPOTENCY_KEY_REUSED";
      case "22023" ->
          String.valueOf(error.getMessage()).contains("idempotency key")
              ? "IDEMPOTENCY_KEY_REUSED"
              : "VERSION_NOT_FOUND";
      // After a conflict too, the key stays unused.
      case "40001" -> "ATTEMPT_DISCARDED";
      case "42P01" -> "TABLE_NOT_FOUND";
      case "53000" -> "OVERLOADED";
      case "57P01", "58000" -> "UNAVAILABLE";
      case "72000" -> "VERSION_EXPIRED";
      default -> state;
    };
  }
}
