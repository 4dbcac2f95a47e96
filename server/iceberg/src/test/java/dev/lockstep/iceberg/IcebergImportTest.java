package dev.lockstep.iceberg;

import static org.apache.iceberg.types.Types.NestedField.optional;
import static org.apache.iceberg.types.Types.NestedField.required;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.lockstep.server.json.Json;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.DataFiles;
import org.apache.iceberg.FileFormat;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.Schema;
import org.apache.iceberg.mapping.MappingUtil;
import org.apache.iceberg.mapping.NameMappingParser;
import org.apache.iceberg.types.Types;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.io.TempDir;

/** An import makes a table equal an Iceberg snapshot. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class IcebergImportTest {
  private static final Schema SCHEMA =
      new Schema(
          required(1, "id", Types.IntegerType.get()),
          optional(2, "depot", Types.StringType.get()),
          optional(3, "note", Types.StringType.get()));
  private static final String FIELD_IDS = "{id: 1, depot: 2, note: 3}";

  private final AtomicInteger tableCount = new AtomicInteger();
  private Path directory;
  private TestWarehouse warehouse;
  private TestLake lake;
  private String table;

  @BeforeAll
  void startWarehouse(@TempDir Path temporaryDirectory) {
    directory = temporaryDirectory;
    warehouse = new TestWarehouse(directory);
  }

  @AfterAll
  void stopWarehouse() throws IOException {
    warehouse.close();
  }

  @BeforeEach
  void createLake() {
    lake = new TestLake(warehouse.store, directory, SCHEMA, PartitionSpec.unpartitioned());
    table = "d" + tableCount.incrementAndGet() + ".events";
  }

  @Test
  void mapsColumnsByFieldIdAndCopiesNothing() throws Exception {
    appendRows(1, 2);
    lake.table.updateSchema().deleteColumn("note").renameColumn("depot", "note").commit();
    lake.table
        .updateSchema()
        .updateColumn("id", Types.LongType.get())
        .addColumn("depot", Types.DateType.get())
        .commit();
    lake.appendFile(
        "SELECT 5000000000 AS id, 'x' AS note, DATE '2024-01-02' AS depot",
        "{id: 1, note: 2, depot: 4}");

    JsonNode result = importSnapshot();

    assertThat(readRows())
        .containsExactly("[1,\"d1\",null]", "[2,\"d2\",null]", "[5000000000,\"x\",\"2024-01-02\"]");
    assertThat(result.required("copied_file_count").asInt()).isZero();
    assertThat(result.required("warning").asText()).contains("has no tag");
    assertThat(listTables()).containsExactly("[\"events\"]");
  }

  @Test
  void appliesDeletesAndCopiesOnlyTheFilesThatLoseRows() throws Exception {
    DataFile first = appendRows(1, 3);
    appendRows(4, 6);
    appendRows(7, 7);
    lake.appendFile("SELECT 8 AS id, NULL::VARCHAR AS depot, 'n8' AS note", FIELD_IDS);
    lake.deletePositions(first, "[0, 2]");
    lake.deleteEqualRows("SELECT unnest(['n5', 'other']) AS note", "{note: 3}", 3);
    lake.deleteEqualRows("SELECT 8 AS id, NULL::VARCHAR AS depot", "{id: 1, depot: 2}", 1, 2);
    appendRows(5, 5);
    lake.table.updateSchema().deleteColumn("note").commit();

    JsonNode result = importSnapshot();

    assertThat(readIds()).containsExactly(2, 4, 5, 6, 7);
    assertThat(result.required("copied_file_count").asInt()).isEqualTo(2);
  }

  @Test
  void repeatedImportReadsOnlyTheDifference() throws Exception {
    DataFile removed = appendRows(1, 2);
    DataFile changed = appendRows(3, 4);
    appendRows(5, 6);
    long firstVersion = importSnapshot().required("version").asLong();
    lake.table.newDelete().deleteFile(removed).commit();
    lake.deletePositions(changed, "[1]");
    appendRows(7, 7);
    lake.table.updateSchema().renameColumn("depot", "site").commit();
    lake.table
        .manageSnapshots()
        .createTag("moved", lake.table.currentSnapshot().snapshotId())
        .commit();

    JsonNode result = importSnapshot();

    assertThat(query("SELECT site FROM " + table + " ORDER BY id"))
        .hasToString("[[\"d3\"], [\"d5\"], [\"d6\"], [\"d7\"]]");
    assertThat(result.hasNonNull("warning")).isFalse();
    assertThat(
            query(
                "/* lockstep version=%d */ SELECT count(*) FROM %s".formatted(firstVersion, table)))
        .containsExactly("[6]");
    appendRows(8, 8);
    assertThat(importSnapshot().required("read_file_count").asInt()).isEqualTo(1);
    long version = importSnapshot().required("version").asLong();
    assertThat(importSnapshot().required("version").asLong()).isEqualTo(version);
    assertThat(readIds()).containsExactly(3, 5, 6, 7, 8);
  }

  @Test
  void undoesLocalChangesAndKeepsViewsAndPolicies() throws Exception {
    appendRows(1, 2);
    appendRows(11, 12);
    importSnapshot();
    warehouse.commitSql(
        "CREATE MATERIALIZED VIEW %1$s_view AS SELECT depot, count(*) AS n FROM %1$s GROUP BY depot"
            .formatted(table),
        "CREATE POLICY own ON %s USING (note = lockstep_claim('note'))".formatted(table),
        "DELETE FROM %s WHERE id = 1".formatted(table),
        "INSERT INTO %s VALUES (99, 'local', NULL)".formatted(table));

    assertThat(importSnapshot().required("read_file_count").asInt()).isEqualTo(1);

    assertThat(readIds()).containsExactly(1, 2, 11, 12);
    assertThat(query("SELECT sum(n) FROM %s_view".formatted(table))).containsExactly("[4]");
    lake.table.updateSchema().deleteColumn("note").commit();
    assertThat(sendImport(lake.publishMetadata(), true)).contains("policy own depends on");
  }

  @Test
  void refusesTableWhoseViewKeepsExpiredRows() throws Exception {
    lake.table.updateSchema().addColumn("day", Types.DateType.get()).commit();
    importSnapshot();
    warehouse.commitSql(
        "CREATE MATERIALIZED VIEW %1$s_view TTL month + INTERVAL 5 YEAR AS SELECT date_trunc('month', day) AS month, count(*) AS n FROM %1$s GROUP BY ALL"
            .formatted(table));

    assertThat(sendImport(lake.publishMetadata(), false)).contains("count the expired rows again");
  }

  @Test
  void readsDroppedColumnAgainForEarlierMetadata() throws Exception {
    appendRows(1, 1);
    String earlier = lake.publishMetadata();
    lake.table.updateSchema().deleteColumn("note").commit();
    importSnapshot();

    sendImport(earlier, false);

    assertThat(readRows()).containsExactly("[1,\"d1\",\"n1\"]");
  }

  @Test
  void refusesToBindPolicyToAnotherColumn() throws Exception {
    appendRows(1, 1);
    importSnapshot();
    warehouse.commitSql(
        "CREATE POLICY own ON %s USING (note = lockstep_claim('note'))".formatted(table));
    lake.table.updateSchema().renameColumn("note", "former").commit();
    lake.table.updateSchema().renameColumn("depot", "note").commit();

    assertThat(sendImport(lake.publishMetadata(), false)).contains("policy own depends on");
  }

  @Test
  void rerunContinuesAfterFailureThatLeftTheTargetUnchanged() throws Exception {
    appendRows(0, 0);
    importSnapshot();
    DataFile template = lake.writeData("SELECT 1 AS id", "{id: 1}").build();
    byte[] content = warehouse.store.getObject(template.location());
    var append = lake.table.newAppend();
    for (int index = 0; index < 600; index++) {
      String uri = "%s/data/%03d.parquet".formatted(lake.table.location(), index);
      append.appendFile(DataFiles.builder(lake.table.spec()).copy(template).withPath(uri).build());
      if (index < 599) {
        warehouse.store.overwriteObject(uri, content);
      }
    }
    append.commit();

    assertThat(sendImport(lake.publishMetadata(), false))
        .contains("599.parquet: the object does not exist");
    assertThat(readIds()).containsExactly(0);
    warehouse.store.overwriteObject(lake.table.location() + "/data/599.parquet", content);
    JsonNode result = importSnapshot();

    // The last batch starts only after an earlier one has finished.
    assertThat(result.required("read_file_count").asInt()).isLessThanOrEqualTo(600 - 256);
    assertThat(query("SELECT count(*), sum(id) FROM " + table)).containsExactly("[601,600]");
    assertThat(listTables()).containsExactly("[\"events\"]");
  }

  @Test
  void readsMigratedFilesByNameAndTheirPartitionValues() throws Exception {
    lake =
        new TestLake(
            warehouse.store,
            directory,
            SCHEMA,
            PartitionSpec.builderFor(SCHEMA).identity("depot").build());
    DataFile file =
        lake.writeData("SELECT 1 AS id, 'n' AS note", "").withPartitionPath("depot=North").build();
    lake.table.newAppend().appendFile(file).commit();
    assertThat(sendImport(lake.publishMetadata(), true)).contains("has no field ids");
    lake.table
        .updateProperties()
        .set("schema.name-mapping.default", NameMappingParser.toJson(MappingUtil.create(SCHEMA)))
        .commit();
    lake.table.updateSchema().renameColumn("note", "remark").commit();

    importSnapshot();

    assertThat(readRows()).containsExactly("[1,\"North\",\"n\"]");
  }

  @Test
  void refusesByNameBeforeAnyCommit() throws Exception {
    DataFile file = appendRows(1, 1);
    String valid = lake.publishMetadata();
    long version =
        warehouse.commitSql("CREATE SCHEMA keyed", "CREATE TABLE keyed.t (id INT PRIMARY KEY)");

    assertThat(sendImport(valid, false)).contains("TABLE_NOT_FOUND", "--create");
    assertThat(sendImport("s3://other/v1.metadata.json", true)).contains("PERMISSION_DENIED");
    assertThat(sendImport(lake.table.location(), true)).contains("not an Iceberg metadata file");
    warehouse.store.overwriteObject("s3://archive/bad.metadata.json", new byte[] {'{'});
    assertThat(sendImport("s3://archive/bad.metadata.json", true)).contains("INVALID_DATA");
    DataFile outside =
        DataFiles.builder(lake.table.spec()).copy(file).withPath("s3://other/a.parquet").build();
    lake.table.newAppend().appendFile(outside).commit();
    assertThat(sendImport(lake.publishMetadata(), true))
        .contains("PERMISSION_DENIED", "s3://other/a.parquet");
    lake.table.newDelete().deleteFile(outside).commit();
    lake.table
        .newAppend()
        .appendFile(lake.writeData("SELECT 1 AS id", "").withFormat(FileFormat.ORC).build())
        .commit();
    assertThat(sendImport(lake.publishMetadata(), true)).contains("has the format ORC");
    lake.table.updateSchema().addColumn("opens_at", Types.TimeType.get()).commit();
    assertThat(sendImport(lake.publishMetadata(), true)).contains("'opens_at' has the type time");
    table = "keyed.t";
    assertThat(sendImport(valid, true)).contains("has a primary key");
    assertThat(query("SELECT lockstep_version()")).containsExactly("[" + version + "]");
  }

  private DataFile appendRows(int firstId, int lastId) throws Exception {
    return lake.appendFile(
        "SELECT i::INT AS id, 'd' || i AS depot, 'n' || i AS note FROM generate_series(%d, %d) t(i)"
            .formatted(firstId, lastId),
        FIELD_IDS);
  }

  /** Returns the last line of the response. */
  private String sendImport(String metadataUri, boolean mayCreate) throws Exception {
    JsonNode request =
        Json.createObject()
            .put("table", table)
            .put("iceberg", metadataUri)
            .put("create", mayCreate);
    return warehouse
        .sendRequest("POST", "/v1/imports", request.toString())
        .body()
        .lines()
        .toList()
        .getLast();
  }

  private JsonNode importSnapshot() throws Exception {
    String response = sendImport(lake.publishMetadata(), true);
    assertThat(response).startsWith("{\"result\"");
    return Json.MAPPER.readTree(response).required("result");
  }

  private List<String> query(String sql) throws Exception {
    String response =
        warehouse
            .sendRequest("POST", "/v1/query", Json.createObject().put("sql", sql).toString())
            .body();
    assertThat(response).contains("\"rows\"");
    return Json.MAPPER
        .readTree(response)
        .requiredAt("/results/0/rows")
        .valueStream()
        .map(JsonNode::toString)
        .toList();
  }

  private List<String> readRows() throws Exception {
    return query("SELECT * FROM " + table + " ORDER BY id");
  }

  private List<Integer> readIds() throws Exception {
    return query("SELECT id FROM " + table + " ORDER BY id").stream()
        .map(row -> Integer.valueOf(row.replaceAll("\\D", "")))
        .toList();
  }

  private List<String> listTables() throws Exception {
    return query(
        "SELECT table_name FROM information_schema.tables WHERE table_schema = 'd%d'"
            .formatted(tableCount.get()));
  }
}
