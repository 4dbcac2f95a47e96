package dev.lockstep.staging;

import dev.lockstep.format.schema.Column;
import dev.lockstep.format.schema.ColumnType;
import dev.lockstep.format.schema.TableSchema;
import dev.lockstep.format.schema.Timestamps;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;

/** DuckDB as an independent reader and writer of Parquet. */
final class TestDuckDb implements AutoCloseable {
  private final Connection connection;

  TestDuckDb() throws SQLException {
    connection = DriverManager.getConnection("jdbc:duckdb:");
    execute("SET autoinstall_known_extensions = false; SET threads = 2; SET TimeZone = 'UTC'");
  }

  void execute(String sql) throws SQLException {
    try (Statement statement = connection.createStatement()) {
      statement.execute(sql);
    }
  }

  Path writeParquet(Path file, String query, String options) throws SQLException {
    execute(
        "COPY (%s) TO '%s' (FORMAT parquet%s)"
            .formatted(query, file, options.isEmpty() ? "" : ", " + options));
    return file;
  }

  List<String> queryStrings(String sql) throws SQLException {
    try (Statement statement = connection.createStatement();
        ResultSet result = statement.executeQuery(sql)) {
      List<String> values = new ArrayList<>();
      while (result.next()) {
        values.add(result.getString(1));
      }
      return values;
    }
  }

  List<Object[]> readRows(Path file, TableSchema schema) throws SQLException {
    String columns =
        schema.columns().stream().map(TestDuckDb::selectColumn).collect(Collectors.joining(","));
    try (Statement statement = connection.createStatement();
        ResultSet result = statement.executeQuery("SELECT %s FROM '%s'".formatted(columns, file))) {
      List<Object[]> rows = new ArrayList<>();
      while (result.next()) {
        Object[] row = new Object[schema.columns().size()];
        for (int i = 0; i < row.length; i++) {
          row[i] =
              result.getObject(i + 1) == null
                  ? null
                  : readValue(result, i + 1, schema.columns().get(i).type());
        }
        rows.add(row);
      }
      return rows;
    }
  }

  private static String selectColumn(Column column) {
    return column.type().kind().name().startsWith("TIMESTAMP")
        ? "epoch_us(" + column.getPhysicalName() + ")"
        : column.getPhysicalName();
  }

  private static Object readValue(ResultSet result, int index, ColumnType type)
      throws SQLException {
    return switch (type.kind()) {
      case JSON -> result.getString(index);
      case BLOB -> result.getBytes(index);
      case TIMESTAMP -> Timestamps.toLocalDateTime(result.getLong(index));
      case TIMESTAMPTZ -> Timestamps.toInstant(result.getLong(index));
      default -> result.getObject(index);
    };
  }

  @Override
  public void close() throws SQLException {
    connection.close();
  }
}
