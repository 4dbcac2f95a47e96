package dev.lockstep.transaction;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import dev.lockstep.format.schema.TableName;
import dev.lockstep.input.InputFiles;
import dev.lockstep.input.MemoryRows;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/** Every write path keeps the same one of three rows of a key, for all their orders and ties. */
class WinningRowTest extends WarehouseTestBase {
  private static final TableName TABLE = TableName.parse("fleet.positions");
  private static final long SEED = 1;
  private static final int NO_ROW = 0;

  /** With these rows, DuckDB deduplicates a Parquet upload. */
  private static final int PADDING_ROW_COUNT = 20_000;

  enum WritePath {
    JSON,
    JAVA_OBJECTS,
    OVERWRITE,
    CSV,
    PARQUET,
    BULK_PARQUET,
    ONE_UPSERT_PER_ROW,
    INSERT_VALUES,
    INSERT_SELECT,
    INSERT_BY_NAME
  }

  private record Row(int id, int t, int n) {}

  @TempDir Path directory;

  static Stream<Arguments> listCases() {
    return Stream.of(WritePath.values())
        .flatMap(path -> Stream.of(Arguments.of(path, true), Arguments.of(path, false)));
  }

  @ParameterizedTest
  @MethodSource("listCases")
  void keepsTheLastRowWithTheGreatestValue(WritePath path, boolean hasLatestBy)
      throws SQLException {
    List<Row> storedRows = new ArrayList<>();
    List<Row> rows = new ArrayList<>();
    List<Integer> times = List.of(1, 2, 3);
    List<List<Integer>> keyTimes =
        Lists.cartesianProduct(List.of(List.of(NO_ROW, 2), times, times, times));
    for (int id = 0; id < keyTimes.size(); id++) {
      if (keyTimes.get(id).getFirst() != NO_ROW) {
        storedRows.add(new Row(id, keyTimes.get(id).getFirst(), 0));
      }
    }
    List<Integer> ids = new ArrayList<>(Lists.transform(keyTimes, keyTimes::indexOf));
    Random random = new Random(SEED);
    for (int n = 1; n <= 3; n++) {
      Collections.shuffle(ids, random);
      for (int id : ids) {
        rows.add(new Row(id, keyTimes.get(id).get(n), n));
      }
    }
    warehouse.execute(
        "CREATE TABLE fleet.positions (id INT PRIMARY KEY, t INT NOT NULL, n INT)"
            + (hasLatestBy ? " LATEST BY (t)" : ""),
        "INSERT INTO fleet.positions " + renderValues(storedRows));

    warehouse.commit(BaseVersion.LATEST, createWrites(path, rows).toArray(Operation[]::new));

    Map<Integer, Row> expected = new TreeMap<>();
    Stream.concat(storedRows.stream(), rows.stream())
        .forEach(
            row ->
                expected.merge(
                    row.id,
                    row,
                    (earlier, later) -> hasLatestBy && earlier.t > later.t ? earlier : later));
    assertThat(warehouse.query("FROM fleet.positions WHERE id >= 0 ORDER BY id"))
        .isEqualTo(
            expected.values().stream().map(row -> row.id + "|" + row.t + "|" + row.n).toList());
  }

  private List<Operation> createWrites(WritePath path, List<Row> rows) throws SQLException {
    String query = "FROM (%s) AS v(id, t, n)".formatted(renderValues(rows));
    String insert = "INSERT OR REPLACE INTO fleet.positions ";
    return switch (path) {
      case JSON -> List.of(TestWarehouse.createUpsert(TABLE.toString(), renderJson(rows)));
      case JAVA_OBJECTS ->
          List.of(
              new Operation.Upsert(
                  TABLE,
                  RowInput.of(
                      MemoryRows.of(
                          List.of("id", "t", "n"),
                          Lists.transform(rows, row -> new Object[] {row.id, row.t, row.n})))));
      case OVERWRITE ->
          List.of(TestWarehouse.createOverwrite(TABLE.toString(), "id < 0", renderJson(rows)));
      case CSV -> List.of(createUpload(query, "rows.csv"));
      case PARQUET -> List.of(createUpload(query, "rows.parquet"));
      case BULK_PARQUET ->
          List.of(
              createUpload(
                  "%s UNION ALL SELECT (-1 - range)::INT, 0, 0 FROM range(%d)"
                      .formatted(query, PADDING_ROW_COUNT),
                  "rows.parquet"));
      case ONE_UPSERT_PER_ROW ->
          Lists.transform(
              rows, row -> TestWarehouse.createUpsert(TABLE.toString(), renderJson(List.of(row))));
      case INSERT_VALUES -> List.of(Operation.Sql.of(insert + renderValues(rows)));
      case INSERT_SELECT -> List.of(Operation.Sql.of(insert + query));
      case INSERT_BY_NAME -> List.of(Operation.Sql.of(insert + "BY NAME SELECT n, t, id " + query));
    };
  }

  private Operation createUpload(String query, String fileName) throws SQLException {
    Path file = directory.resolve(fileName);
    try (Connection connection = DriverManager.getConnection("jdbc:duckdb:");
        Statement statement = connection.createStatement()) {
      statement.execute("COPY (%s) TO '%s'".formatted(query, file));
    }
    return new Operation.Upsert(TABLE, RowInput.of(InputFiles.open(file)));
  }

  private static String renderValues(List<Row> rows) {
    return rows.stream()
        .map(row -> "(%d, %d, %d)".formatted(row.id, row.t, row.n))
        .collect(joining(", ", "VALUES ", ""));
  }

  private static String renderJson(List<Row> rows) {
    return rows.stream()
        .map(row -> "{'id':%d,'t':%d,'n':%d}".formatted(row.id, row.t, row.n))
        .collect(joining(","));
  }
}
