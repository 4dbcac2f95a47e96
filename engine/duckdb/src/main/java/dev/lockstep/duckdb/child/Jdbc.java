package dev.lockstep.duckdb.child;

import static java.util.Objects.requireNonNull;

import com.google.common.base.CharMatcher;
import dev.lockstep.sql.ResultColumn;
import java.sql.Connection;
import java.sql.ParameterMetaData;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;

/**
 * Runs SQL text on a connection. Nothing that runs is prepared, because DuckDB binds and optimizes
 * a prepared statement twice (journal/query-binding.md).
 */
public final class Jdbc {
  private static final CharMatcher FOUR_BYTE_LEAD = CharMatcher.inRange((char) 0xF0, (char) 0xF4);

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
    List<ResultColumn> columns;
    try (PreparedStatement statement = connection.prepareStatement(sql)) {
      columns = RowReader.readColumns(requireNonNull(statement.getMetaData()));
    }
    if (!hasGarbledType(columns)) {
      return columns;
    }
    List<ResultColumn> described = new ArrayList<>();
    try (ResultSet types = query(connection, "DESCRIBE " + sql)) {
      while (types.next()) {
        described.add(
            new ResultColumn(
                columns.get(described.size()).name(),
                RowReader.normalizeType(requireNonNull(types.getString("column_type")))));
      }
    }
    return described;
  }

  /** Binds a query, and returns DuckDB's type of each parameter that occurs in it. */
  public static List<String> describeParameters(Connection connection, String sql)
      throws SQLException {
    try (PreparedStatement statement = connection.prepareStatement(sql)) {
      ParameterMetaData metadata = statement.getParameterMetaData();
      List<String> types = new ArrayList<>();
      for (int position = 1; position <= metadata.getParameterCount(); position++) {
        types.add(RowReader.normalizeType(metadata.getParameterTypeName(position)));
      }
      return types;
    }
  }

  /** In a type name, the driver decodes the UTF-8 of a supplementary character as Latin-1. */
  static boolean hasGarbledType(List<ResultColumn> columns) {
    return columns.stream().anyMatch(column -> FOUR_BYTE_LEAD.matchesAnyOf(column.type()));
  }

  /** Returns a streamed result, which must be closed before {@code connection}. */
  public static ResultSet query(Connection connection, String sql) throws SQLException {
    Statement statement = connection.createStatement();
    try {
      statement.closeOnCompletion();
      return statement.executeQuery(sql);
    } catch (SQLException | RuntimeException e) {
      statement.close();
      throw e;
    }
  }
}
