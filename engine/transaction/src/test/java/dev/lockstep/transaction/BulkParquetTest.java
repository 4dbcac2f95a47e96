package dev.lockstep.transaction;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.hash.Hasher;
import dev.lockstep.common.ErrorCode;
import dev.lockstep.format.schema.TableName;
import dev.lockstep.format.schema.TableSchema;
import dev.lockstep.input.InputFiles;
import dev.lockstep.parquet.write.ColumnReader;
import dev.lockstep.staging.RowReader;
import dev.lockstep.staging.RowSource;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class BulkParquetTest extends WarehouseTestBase {
  @TempDir Path directory;

  private RowInput writeParquet(String query) throws SQLException {
    Path file = directory.resolve("upload.parquet");
    try (Connection connection = DriverManager.getConnection("jdbc:duckdb:");
        Statement statement = connection.createStatement()) {
      statement.execute("COPY (%s) TO '%s'".formatted(query, file));
    }
    return RowInput.of(InputFiles.open(file));
  }

  @Test
  void appendsEveryRowWithoutTheRowReader() throws SQLException {
    writeParquet("SELECT range::INTEGER AS ID FROM range(100, 2000100)");
    RowSource file = InputFiles.open(directory.resolve("upload.parquet"));
    RowSource bulkOnly =
        new RowSource() {
          @Override
          public RowReader openReader(TableSchema schema) {
            throw new AssertionError("the bulk path was not used");
          }

          @Override
          public void updateFingerprint(Hasher hasher) {
            file.updateFingerprint(hasher);
          }

          @Override
          public Optional<ColumnReader> openColumnReader(TableSchema schema) throws IOException {
            return file.openColumnReader(schema);
          }
        };
    // The node remembers the table from this commit, and binds the next one without a snapshot.
    warehouse.commit(BaseVersion.LATEST, TestWarehouse.createAppend(EVENTS, "{'id':2}"));

    warehouse.commit(
        BaseVersion.LATEST, new Operation.Append(TableName.parse(EVENTS), RowInput.of(bulkOnly)));

    assertThat(
            warehouse.query(
                "SELECT count(*), count(DISTINCT id), count(distance) FROM fleet.events WHERE id >= 100"))
        .isEqualTo(warehouse.query("SELECT 2000000, 2000000, 0"));
  }

  @Test
  void lastRowOfEachKeyWinsAcrossFiles() throws SQLException {
    RowInput rows =
        writeParquet("SELECT range % 50000 AS id, range::INTEGER AS trips FROM range(2000000)");

    warehouse.commit(BaseVersion.LATEST, new Operation.Upsert(TableName.parse(VEHICLES), rows));

    assertThat(warehouse.query("SELECT count(*), min(trips), count(depot) FROM fleet.vehicles"))
        .isEqualTo(warehouse.query("SELECT 50000, 1950000, 0"));
  }

  @Test
  void greatestLatestByValueWinsAcrossFiles() throws SQLException {
    warehouse.execute(
        "CREATE TABLE fleet.positions (id BIGINT PRIMARY KEY, t BIGINT NOT NULL, n BIGINT) LATEST BY (t)");
    RowInput rows =
        writeParquet(
            "SELECT range % 50000 AS id, -(range // 100000) AS t, range AS n FROM range(2000000)");

    warehouse.commit(
        BaseVersion.LATEST, new Operation.Upsert(TableName.parse("fleet.positions"), rows));

    assertThat(warehouse.query("SELECT count(*), min(n), max(n) FROM fleet.positions"))
        .containsExactly("50000|50000|99999");
  }

  @Test
  void keepsTheBytesOfAGeoParquetColumn() throws SQLException {
    String bigEndianPoint = "00000000013FF00000000000004000000000000000";
    Path file = directory.resolve("points.parquet");
    try (Connection connection = DriverManager.getConnection("jdbc:duckdb:");
        Statement statement = connection.createStatement()) {
      statement.execute(
          """
          COPY (SELECT range AS id, unhex('%s') AS point FROM range(130000)) TO '%s'
          (KV_METADATA {geo: '{"version": "1.0.0", "primary_column": "point",
            "columns": {"point": {"encoding": "WKB", "geometry_types": []}}}'})
          """
              .formatted(bigEndianPoint, file));
    }
    warehouse.execute("CREATE TABLE fleet.points (id BIGINT PRIMARY KEY, point BLOB)");

    warehouse.commit(
        BaseVersion.LATEST,
        new Operation.Upsert(TableName.parse("fleet.points"), RowInput.of(InputFiles.open(file))));

    assertThat(warehouse.query("SELECT DISTINCT hex(point) FROM fleet.points"))
        .containsExactly(bigEndianPoint);
  }

  @Test
  void namesTheRowOfAMissingKey() throws SQLException {
    RowInput rows = writeParquet("SELECT nullif(range, 30000) AS id FROM range(130000)");

    warehouse
        .assertRefused(
            ErrorCode.INVALID_DATA,
            () ->
                warehouse.commit(
                    BaseVersion.LATEST, new Operation.Upsert(TableName.parse(VEHICLES), rows)))
        .contains("upload.parquet, row 30001: column 'id' is NOT NULL");
  }
}
