package dev.lockstep.query.duckdb;

import static java.util.Objects.requireNonNull;

import dev.lockstep.query.ResultColumn;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;

/**
 * Runs SQL text on a connection. Nothing that runs is prepared, because DuckDB binds and optimizes
 * a prepared statement twice (journal/query-binding.md).
 */
public final class Jdbc {
  /**
   * What the driver reports instead of the cause when a streamed query fails before its first
   * batch.
   */
  private static final String HIDDEN_CAUSE_MESSAGE = "Invalid Input Error: Invalid result set";

  private Jdbc() {}

  /** Returns the number of changed rows, or a negative number if the statement has none. */
  public static long execute(Connection connection, String sql) throws SQLException {
    try (Statement statement = connection.createStatement()) {
      statement.execute(sql);
      return statement.getLargeUpdateCount();
    }
  }

  /** Binds a query without running it. */
  public static List<ResultColumn> describeColumns(Connection connection, String sql)
      throws SQLException {
    try (PreparedStatement statement = connection.prepareStatement(sql)) {
      return RowReader.readColumns(requireNonNull(statement.getMetaData()));
    }
  }

  /** Returns a streamed result, which closes its statement. */
  public static ResultSet query(Connection connection, String sql) throws SQLException {
    Statement statement = connection.createStatement();
    try {
      statement.closeOnCompletion();
      return statement.executeQuery(sql);
    } catch (SQLException e) {
      statement.close();
      if (HIDDEN_CAUSE_MESSAGE.equals(e.getMessage())) {
        // This repeats the work without streaming or keeping rows, and so throws the cause.
        execute(connection, "EXPLAIN ANALYZE " + sql);
      }
      throw e;
    }
  }
}
