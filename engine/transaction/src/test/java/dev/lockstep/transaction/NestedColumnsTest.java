package dev.lockstep.transaction;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.common.ErrorCode;
import dev.lockstep.format.filter.Filter;
import dev.lockstep.format.schema.Column;
import dev.lockstep.format.schema.TableName;
import dev.lockstep.format.table.FileEntry;
import dev.lockstep.query.AccessPolicy;
import dev.lockstep.query.QueryContext;
import dev.lockstep.query.QueryResult;
import dev.lockstep.query.QueryStats;
import dev.lockstep.transaction.history.RowDiff;
import dev.lockstep.transaction.history.VersionComparator;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class NestedColumnsTest extends WarehouseTestBase {
  private static final String TRIPS = "fleet.trips";

  /** A volatile function makes DuckDB run a statement. */
  private static final String FORCE_DUCKDB = "(FROM fleet.trips WHERE random() < 2)";

  @BeforeEach
  void createTrips() {
    warehouse.commitOperations(
        Operation.Sql.of(
            "CREATE TABLE fleet.trips (id INT, gps STRUCT(lat DOUBLE, lon FLOAT), codes VARCHAR[], sensors MAP(VARCHAR, DOUBLE), stops STRUCT(name VARCHAR, waits INT[])[])"),
        TestWarehouse.createAppend(
            TRIPS,
            """
            {'id':1, 'gps':{'lat':1.5,'lon':2}, 'codes':['a',null], 'sensors':{'x':'NaN','y':null},
             'stops':[{'name':'s','waits':[1,2]}, null, {'waits':[]}]},
            {'id':2, 'gps':{}, 'codes':[], 'sensors':{}, 'stops':[]},
            {'id':3}"""));
    warehouse.execute(
        "INSERT INTO fleet.trips VALUES (4, {'lat': 9}, ['b'], MAP {'x': -0.0::DOUBLE}, '[{}]')");
  }

  private List<String> readColumn(String expression) {
    return warehouse.query("SELECT " + expression + " FROM fleet.trips ORDER BY id");
  }

  private QueryStats getStats(String sql) {
    try (QueryResult result =
        warehouse
            .getEngine()
            .execute(
                QueryContext.of(
                    warehouse.getSnapshot(warehouse.getLatestVersion()), AccessPolicy.ALLOW_ALL),
                sql,
                List.of())) {
      var _ = result.readAllRows();
      return result.getStats();
    }
  }

  private void compactTrips() {
    warehouse.execute("ALTER TABLE fleet.trips CLUSTER BY (id)");
    warehouse.compactUntilIdle(warehouse.createCompactor(), TRIPS, Long.MAX_VALUE - 1);
  }

  @Test
  void keepsNullEmptyAndMissingApart() {
    for (int pass = 0; pass < 2; pass++, compactTrips()) {
      assertThat(readColumn("gps::VARCHAR"))
          .containsExactly(
              "{'lat': 1.5, 'lon': 2.0}",
              "{'lat': NULL, 'lon': NULL}",
              "null",
              "{'lat': 9.0, 'lon': NULL}");
      assertThat(readColumn("codes")).containsExactly("[a, null]", "[]", "null", "[b]");
      assertThat(readColumn("map_contains(sensors, 'y')"))
          .containsExactly("true", "false", "null", "false");
      assertThat(readColumn("stops"))
          .containsExactly(
              "[{name=s, waits=[1, 2]}, null, {name=null, waits=[]}]",
              "[]",
              "null",
              "[{name=null, waits=null}]");
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT * FROM %s ORDER BY id",
        "SELECT gps.lat, codes[-1], sensors['x'], stops[1].waits[2], stops[3], len(stops) FROM %s ORDER BY id",
        "SELECT id FROM %s WHERE list_contains(codes, 'a') OR list_contains(map_values(sensors), 0) ORDER BY id",
        "SELECT id, unnest(codes), unnest(stops) FROM %s ORDER BY id",
        "SELECT id, stop.name, stop.waits FROM %s, unnest(stops) AS s(stop) ORDER BY id, stop.name",
        "SELECT arg_min(stops, id)[1], count(gps) FROM %s",
        "SELECT gps.* FROM %s",
        "SELECT id, stops[1].waits[1] BETWEEN 1 AND 2, id > 0 AND sensors['x'] BETWEEN -1 AND 1 FROM %s",
        "SELECT id, 'a' = ANY (codes), 'b' = ANY (codes), NULL::VARCHAR = ANY (codes) FROM %s",
        "SELECT id, code FROM %s, LATERAL (SELECT upper(unnest(codes)) AS code)",
        "SELECT list_contains(codes, NULL), list_contains(stops[1].waits, NULL), map_contains(sensors, NULL) FROM %s",
        "SELECT coalesce(t.gps, t.gps), t.sensors FROM range(6) AS r(i) LEFT JOIN %s AS t ON i = id ORDER BY i"
      })
  void runsInJavaAsInDuckDb(String sql) {
    assertThat(getStats(sql.formatted(TRIPS)).fallbackReason()).isNull();
    assertThat(warehouse.query(sql.formatted(TRIPS)))
        .isNotEmpty()
        .containsExactlyInAnyOrderElementsOf(warehouse.query(sql.formatted(FORCE_DUCKDB)));
  }

  /** The encoding of lists has another order and another equality. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT id FROM %s ORDER BY codes",
        "SELECT DISTINCT gps FROM %s",
        "SELECT max(codes) FROM %s",
        "SELECT codes = codes FROM %s"
      })
  void comparesWholeValuesInDuckDb(String sql) {
    assertThat(getStats(sql.formatted(TRIPS)).fallbackReason()).isNotNull();
  }

  @Test
  void prunesByAFieldOfAStruct() {
    assertThat(getStats("SELECT id FROM fleet.trips WHERE gps.lat > 5").prunedFileCount()).isOne();
  }

  @Test
  void changesFieldsWithoutARewrite() {
    TableName name = new TableName("fleet", "trips");
    List<FileEntry> entries =
        warehouse
            .getSnapshot(warehouse.getLatestVersion())
            .getTable(name)
            .listEntries(Filter.all());

    long version =
        warehouse.execute(
            "ALTER TABLE fleet.trips RENAME gps.lat TO latitude",
            "ALTER TABLE fleet.trips DROP gps.lon, ADD gps.lon DOUBLE",
            "ALTER TABLE fleet.trips ALTER stops.element.waits TYPE BIGINT[]",
            "ALTER TABLE fleet.trips DROP stops.element.name, ADD stops.element.tags MAP(INT, DATE)");

    assertThat(warehouse.getSnapshot(version).getTable(name).listEntries(Filter.all()))
        .isEqualTo(entries);
    for (int pass = 0; pass < 2; pass++, compactTrips()) {
      assertThat(readColumn("gps").getFirst()).isEqualTo("{latitude=1.5, lon=null}");
      assertThat(readColumn("stops").getFirst())
          .isEqualTo("[{waits=[1, 2], tags=null}, null, {waits=[], tags=null}]");
    }
  }

  /** A table without a key deletes by value, so old and new files must encode a value alike. */
  @Test
  void deletesRowsThatLackAnAddedField() {
    warehouse.execute(
        "ALTER TABLE fleet.trips ADD stops.element.tags INT[]",
        "INSERT INTO fleet.trips VALUES (4, {'lat': 9}, ['b'], MAP {'x': 0.0::DOUBLE}, '[{}]')");

    assertThat(
            warehouse.executeAndCount(
                "DELETE FROM fleet.trips WHERE id IN (SELECT unnest([1, 4]))"))
        .isEqualTo(3);
    assertThat(readColumn("id")).containsExactly("2", "3");
  }

  @Test
  void updatesAndComparesWholeValues() {
    long before = warehouse.getLatestVersion();

    long after =
        warehouse.execute(
            "UPDATE fleet.trips SET gps = struct_update(gps, lon := 7) WHERE gps.lat = 9");

    RowDiff diff =
        new VersionComparator(
                warehouse.getEngine(),
                warehouse.getSnapshot(before),
                warehouse.getSnapshot(after),
                AccessPolicy.ALLOW_ALL)
            .compareRows(new TableName("fleet", "trips"), 10, _ -> {});
    assertThat(diff.columns())
        .map(Column::name)
        .containsExactly("id", "gps", "codes", "sensors", "stops");
    assertThat(diff.addedRows())
        .map(row -> row.get(1).toString())
        .containsExactly("{lat=9.0, lon=7.0}");
    assertThat(diff.removedRows())
        .map(row -> row.get(1).toString())
        .containsExactly("{lat=9.0, lon=null}");
  }

  @Test
  void maintainsAViewOfFields() {
    String query =
        "SELECT gps.lat, codes[1] AS code, count(sensors['x']) AS n, count(stops) AS m FROM %s WHERE len(codes) > 0 GROUP BY ALL";
    warehouse.execute("CREATE MATERIALIZED VIEW fleet.v AS " + query.formatted(TRIPS));
    warehouse.execute("INSERT INTO fleet.trips FROM fleet.trips");
    compactTrips();

    assertThat(readTable("fleet.v"))
        .hasSize(2)
        .isEqualTo(warehouse.query(query.formatted(FORCE_DUCKDB) + " ORDER BY ALL"));
    warehouse
        .assertRefused(
            ErrorCode.INVALID_SQL, () -> warehouse.execute("ALTER TABLE fleet.trips DROP gps.lat"))
        .contains("gps.lat");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          {'stops':[{}, {'waits':[1,'x']}]}  | column 'stops[2].waits[2]': 'x' is not a valid INTEGER
          {'sensors':{'a':1,'a':2}}          | column 'sensors[a]': the key occurs twice
          {'sensors':[[null,1]]}             | column 'sensors': the key of entry 1 is NULL
          {'gps':{'alt':1}}                  | column 'gps': the struct has no field 'alt'
          {'gps':true}                       | column 'gps': 'true' is not a valid STRUCT
          {'codes':[['a']]}                  | column 'codes[1]'
          """)
  void refusesAnInvalidElementWithItsPath(String row, String message) {
    warehouse
        .assertRefused(
            ErrorCode.INVALID_DATA,
            () -> warehouse.commitOperations(TestWarehouse.createAppend(TRIPS, "{'id':5}, " + row)))
        .contains(message);
    assertThat(readColumn("id")).hasSize(4);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          UPDATE fleet.trips SET gps = {'lat': 1, 'alt': 2}           | INVALID_DATA | another field
          INSERT INTO fleet.trips (stops) VALUES ([{'waits': [1.5]}]) | INVALID_DATA | stops.waits
          CREATE TABLE fleet.t (a INT[] PRIMARY KEY)                  | INVALID_SQL  | nested
          CREATE TABLE fleet.t (a MAP(INT[], INT))                    | INVALID_SQL  | key of a map
          CREATE TABLE fleet.t (a STRUCT(b INT, B INT))               | INVALID_SQL  | already exists
          CREATE TABLE fleet.t (a STRUCT(b INT[][][][][][][][]))      | INVALID_SQL  | a.b.element
          ALTER TABLE fleet.trips ADD stops.extra INT                 | INVALID_SQL  | stops.element
          ALTER TABLE fleet.trips DROP gps.lat, DROP gps.lon          | INVALID_SQL  | at least one field
          ALTER TABLE fleet.trips ALTER gps.lat TYPE FLOAT            | INVALID_SQL  | DOUBLE to FLOAT
          """)
  void refusesAStatement(String sql, ErrorCode code, String message) {
    warehouse.assertRefused(code, () -> warehouse.execute(sql)).contains(message);
  }

  @Test
  void enforcesNotNull() {
    warehouse.execute(
        "CREATE TABLE fleet.t (a INT[] NOT NULL)", "INSERT INTO fleet.t VALUES ([]), ([NULL])");

    warehouse
        .assertRefused(
            ErrorCode.INVALID_DATA, () -> warehouse.execute("INSERT INTO fleet.t VALUES (NULL)"))
        .contains("NOT NULL");
    warehouse
        .assertRefused(
            ErrorCode.INVALID_DATA,
            () -> warehouse.commitOperations(TestWarehouse.createAppend("fleet.t", "{'a':null}")))
        .contains("NOT NULL");
    assertThat(readTable("fleet.t")).containsExactly("[]", "[null]");
  }
}
