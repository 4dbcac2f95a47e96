package dev.lockstep.transaction;

import static dev.lockstep.transaction.TestWarehouse.createRequest;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.lockstep.common.ErrorCode;
import dev.lockstep.common.Futures;
import dev.lockstep.format.schema.TableName;
import dev.lockstep.input.InputFiles;
import dev.lockstep.input.InputFormat;
import dev.lockstep.input.InputOptions;
import dev.lockstep.query.AccessPolicy;
import dev.lockstep.transaction.workspace.DatasetRights;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class UnknownColumnsTest extends WarehouseTestBase {
  private static final InputOptions ADD = InputOptions.parse(Map.of("unknown_columns", "add"));

  @TempDir Path directory;

  private static Operation createAppend(String rows) {
    return new Operation.Append(
        TableName.parse(EVENTS),
        RowInput.of(
            InputFiles.open(
                rows.replace('\'', '"').getBytes(UTF_8), InputFormat.NDJSON, "input", ADD)));
  }

  private RowInput writeParquet(String query, InputOptions options) throws SQLException {
    Path file = directory.resolve("input.parquet");
    try (Connection connection = DriverManager.getConnection("jdbc:duckdb:");
        Statement statement = connection.createStatement()) {
      statement.execute("SET autoinstall_known_extensions = false");
      statement.execute("COPY (%s) TO '%s'".formatted(query, file));
    }
    return RowInput.of(InputFiles.open(file, InputFormat.PARQUET, "input", options));
  }

  private void assertResult(String query, String expectedQuery) {
    assertThat(warehouse.query(query)).isEqualTo(warehouse.query(expectedQuery));
  }

  @Test
  void loadsLargeNestedFilesWithAndWithoutPrimaryKey() throws SQLException {
    warehouse.execute(
        "CREATE TABLE fleet.a (id BIGINT, gps_lat BIGINT, codes JSON)",
        "CREATE TABLE fleet.b (id BIGINT PRIMARY KEY, gps_lat BIGINT, codes JSON)");
    RowInput rows =
        writeParquet(
            "SELECT i AS id, {lat: -i, fix: 1} AS gps, [i] AS codes FROM range(25000) t(i)",
            InputOptions.parse(Map.of("unknown_columns", "ignore")));

    warehouse.commit(
        BaseVersion.LATEST,
        new Operation.Append(TableName.parse("fleet.a"), rows),
        new Operation.Upsert(TableName.parse("fleet.b"), rows));

    assertResult(
        "SELECT count(*) FROM (FROM fleet.a UNION ALL FROM fleet.b) WHERE gps_lat = -id AND codes::VARCHAR = concat('[', id, ']')",
        "SELECT 50000");
  }

  @Test
  void addsTypedColumnsInTheCommitOfTheirRows() throws SQLException {
    String values =
        "9007199254740993 AS a, 1.50::DECIMAL(38,2) AS b, 'x' AS \"c\"\"; d\", DATE '2027-01-07' AS e, TIMESTAMP '2027-01-07 01:02:03.456789' AS f, true AS g, 0.1::FLOAT AS h";
    RowInput rows = writeParquet("SELECT 1 AS id, {n: [1]} AS s, " + values, ADD);

    long version =
        warehouse.commit(BaseVersion.LATEST, new Operation.Upsert(TableName.parse(VEHICLES), rows));

    assertThat(version).isEqualTo(initialVersion + 1);
    assertResult(
        "FROM fleet.vehicles WHERE id = 1", "SELECT 1, NULL, NULL, '{\"n\":[1]}'::JSON, " + values);
  }

  @Test
  void addsJsonFieldsOfAnyRow() {
    warehouse.execute("ALTER TABLE fleet.events ADD COLUMN gps_lat BIGINT");

    warehouse.commit(
        BaseVersion.LATEST,
        createAppend(
            "{'id':20,'speed':3,'absent':null} {'id':21,'SPEED':0.10000000000000001,'gps':{'lat':1,'fix':2}}"),
        createAppend("{'id':22,'speed':4,'gps_fix':5}"));

    assertResult(
        "FROM fleet.events WHERE id >= 20 ORDER BY id",
        "VALUES (20, NULL, NULL, 3::DOUBLE, NULL), (21, NULL, 1, 0.1::DOUBLE, 2), (22, NULL, NULL, 4::DOUBLE, 5)");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
      {'a':1} {'a':'1'} | cannot add column 'a': it has values of the types BIGINT and VARCHAR
      {'a':9007199254740993} {'a':0.5} | cannot add column 'a': it has values of the types BIGINT and DOUBLE
      {'a':0.12345678901234567890123} | cannot add column 'a': DOUBLE would round
      {'':1} | cannot add column '': its name is blank
      {'a':1,'A':2} | occurs twice
      {'a':1,'id':'x'} | column 'id'
      """)
  void addsNoColumnIfTheLoadFails(String rows, String expectedMessage) {
    List<String> expectedRows = readTable(EVENTS);

    assertThatThrownBy(() -> warehouse.commit(BaseVersion.LATEST, createAppend(rows)))
        .hasMessageContaining(expectedMessage);

    assertThat(readTable(EVENTS)).isEqualTo(expectedRows);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
      {'a':1.5} | {'a':9007199254740993}
      {'a':1.5} | {'id':1} {'A':1234567890.123456789012}
      {'a':{'b':1}} | {'a':'123'}
      {'a':1} | {'a':'1'}
      """)
  void checksLaterFilesAgainstAddedColumns(String firstRows, String laterRows) {
    List<String> expectedRows = readTable(EVENTS);

    assertThatThrownBy(
            () ->
                warehouse.commit(
                    BaseVersion.LATEST, createAppend(firstRows), createAppend(laterRows)))
        .hasMessageContainingAll("cannot add column 'a'", "ALTER TABLE");

    assertThat(readTable(EVENTS)).isEqualTo(expectedRows);
  }

  @Test
  void checksEveryRowOfALaterParquetFile() throws SQLException {
    RowInput rows = writeParquet("FROM (VALUES (1), (9007199254740993)) t(a)", ADD);

    assertThatThrownBy(
            () ->
                warehouse.commit(
                    BaseVersion.LATEST,
                    createAppend("{'a':1.5}"),
                    new Operation.Append(TableName.parse(EVENTS), rows)))
        .hasMessageContainingAll("row 2", "cannot add column 'a'");
  }

  @Test
  void addsNoJsonColumnThatWouldReplaceFieldColumns() {
    warehouse.execute("ALTER TABLE fleet.events ADD COLUMN gps_lat BIGINT");

    assertThatThrownBy(
            () ->
                warehouse.commit(BaseVersion.LATEST, createAppend("{'gps':{'lat':1}} {'gps':[]}")))
        .hasMessageContaining("cannot add column 'gps'");

    warehouse.commit(BaseVersion.LATEST, createAppend("{'id':20,'gps':true,'gps_lat':1}"));
    assertResult("SELECT gps, gps_lat FROM fleet.events WHERE id = 20", "SELECT true, 1");
  }

  @Test
  void requiresTheRightToWrite() {
    DatasetRights rights = DatasetRights.ofReader(AccessPolicy.ALLOW_ALL);
    warehouse.assertRefused(
        ErrorCode.PERMISSION_DENIED,
        () ->
            warehouse
                .getManager()
                .commit(createRequest(initialBase, List.of(), rights, createAppend("{'a':1}"))));
  }

  @Test
  void concurrentWritersAddOneColumn() {
    var _ =
        Futures.mapConcurrently(
            List.of(1, 2, 4),
            value ->
                warehouse.commit(
                    BaseVersion.LATEST,
                    createAppend("{'a':%d,'b%d':%d}".formatted(value, value, value))),
            Futures.VIRTUAL_THREADS);

    assertResult(
        "SELECT sum(a)::BIGINT, sum(b1)::BIGINT, sum(b2)::BIGINT, sum(b4)::BIGINT FROM fleet.events",
        "SELECT 7, 1, 2, 4");
  }
}
