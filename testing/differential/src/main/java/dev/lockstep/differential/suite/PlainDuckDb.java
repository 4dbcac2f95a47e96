package dev.lockstep.differential.suite;

import static java.util.stream.Collectors.joining;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.json.JsonMapper;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import org.jspecify.annotations.Nullable;

/** DuckDB in this process, with its default optimizer and all cores. */
final class PlainDuckDb implements AutoCloseable {
  private final Connection connection;

  PlainDuckDb(Path spillDirectory) throws SQLException {
    Properties settings = new Properties();
    Map.of(
            "autoinstall_known_extensions", "false",
            "autoload_known_extensions", "false",
            "memory_limit", "4GiB",
            "temp_directory", spillDirectory.toString(),
            "threads", String.valueOf(Runtime.getRuntime().availableProcessors()))
        .forEach(settings::setProperty);
    connection = DriverManager.getConnection("jdbc:duckdb:", settings);
  }

  void execute(String sql) throws SQLException {
    try (Statement statement = connection.createStatement()) {
      statement.execute(sql);
    }
  }

  List<List<@Nullable Object>> queryRows(String sql) throws SQLException {
    List<List<@Nullable Object>> rows = new ArrayList<>();
    try (Statement statement = connection.createStatement();
        ResultSet result = statement.executeQuery(sql)) {
      int columnCount = result.getMetaData().getColumnCount();
      while (result.next()) {
        rows.add(new ArrayList<>(columnCount));
        for (int index = 1; index <= columnCount; index++) {
          rows.getLast().add(result.getObject(index));
        }
      }
    }
    return rows;
  }

  /** Returns the parsed expressions of the outermost ORDER BY of {@code sql}. */
  List<JsonNode> parseSortKeys(String sql) throws IOException, SQLException {
    Object tree =
        queryRows("SELECT json_serialize_sql(" + quote(sql) + ")::VARCHAR").getFirst().getFirst();
    return new JsonMapper()
        .readTree(String.valueOf(tree))
        .requiredAt("/statements/0/node/modifiers")
        .valueStream()
        .flatMap(modifier -> modifier.path("orders").valueStream())
        .map(order -> order.required("expression"))
        .toList();
  }

  void writeParquet(String query, Path tableDirectory, int fileIndex)
      throws IOException, SQLException {
    Path file =
        Files.createDirectories(tableDirectory).resolve("%04d.parquet".formatted(fileIndex));
    execute("COPY (%s) TO %s (COMPRESSION zstd)".formatted(query, quote(file)));
  }

  /** Writes {@code lines}, whose fields are separated by {@code |}, as one Parquet file. */
  void convertLines(Iterable<String> lines, Map<String, String> typesByColumn, Path tableDirectory)
      throws IOException, SQLException {
    Path textFile = Files.write(Files.createDirectories(tableDirectory).resolve("rows.csv"), lines);
    String columns =
        typesByColumn.entrySet().stream()
            .map(column -> column.getKey() + ": " + quote(column.getValue()))
            .collect(joining(", "));
    writeParquet(
        "FROM read_csv(%s, auto_detect = false, sep = '|', quote = '', columns = {%s})"
            .formatted(quote(textFile), columns),
        tableDirectory,
        0);
    Files.delete(textFile);
  }

  static String quote(Object value) {
    return "'" + value.toString().replace("'", "''") + "'";
  }

  @Override
  public void close() throws SQLException {
    connection.close();
  }
}
