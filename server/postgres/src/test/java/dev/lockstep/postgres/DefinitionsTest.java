package dev.lockstep.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.format.root.Dataset;
import dev.lockstep.format.root.Relation;
import dev.lockstep.format.root.Snapshot;
import dev.lockstep.format.schema.Column;
import dev.lockstep.format.schema.Rollup;
import dev.lockstep.format.schema.TableSchema;
import dev.lockstep.format.table.Table;
import dev.lockstep.query.live.LiveTable;
import dev.lockstep.server.metrics.LatencyHistogram;
import dev.lockstep.server.metrics.RequestHistory;
import dev.lockstep.transaction.sql.SqlStatements;
import java.sql.SQLException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class DefinitionsTest extends EndpointTestBase {
  private static final String ODD_DATASET = "\"Odd.Set \"\"1\"\"; --\"";

  @Test
  void recreatesEqualStoredDefinitions() throws SQLException {
    SqlStatements.split(
            """
            CREATE SCHEMA %1$s;
            CREATE POLICY "Whole ""set\""" ON ALL TABLES IN SCHEMA %1$s USING (absent = lockstep_claim('it''s'));
            CREATE TABLE %1$s."select" ("from" BIGINT, "é ""q"".x" VARCHAR, gone INT, "line
            break" TIMESTAMPTZ NOT NULL, "primary" DECIMAL(9, 2), PRIMARY KEY ("é ""q"".x", "from"))
              LATEST BY ("line
            break") CLUSTER BY ("primary", "from");
            ALTER TABLE %1$s."select" DROP COLUMN gone, ADD COLUMN added UUID, ALTER COLUMN "primary" TYPE DECIMAL(18, 2);
            ALTER TABLE %1$s."select" SET MAX FUTURE INTERVAL 2 HOUR;
            ALTER TABLE %1$s."select" RENAME COLUMN "from" TO "Where";
            ALTER TABLE %1$s."select" SET TTL "line
            break" + INTERVAL 900 YEAR;
            CREATE POLICY own ON %1$s."select" USING ("Where" = lockstep_claim('id') OR "é ""q"".x" IN (';', '--'));
            CREATE TABLE every_type (a BOOLEAN, b SMALLINT, c INTEGER, d FLOAT, e DOUBLE, f BLOB, g JSON, h DATE, i TIMESTAMP);
            CREATE MATERIALIZED VIEW z_daily AS SELECT h, sum(c) AS total FROM every_type GROUP BY ALL;
            CREATE VIEW m_named (day, amount) AS SELECT h, -- a comment; with a semicolon
              total FROM z_daily;
            CREATE VIEW a_top AS SELECT * FROM m_named WHERE day::VARCHAR <> $$a;b$$;
            CREATE VIEW %1$s."A view" AS SELECT amount, "Where" FROM %2$s.a_top, "select"
            """
                .formatted(ODD_DATASET, dataset))
        .forEach(this::executeInEngine);
    execute("CREATE TABLE limited (code varchar(3) PRIMARY KEY, n int, seen timestamptz)");
    execute(
        "CREATE VIEW b_translated AS SELECT code, n / 2 AS half, n / 3.0 AS third, seen::date AS day FROM limited");
    List<Object> expected = readSnapshot(this::describeDatasets);

    List<String> script =
        query(
            "SELECT create_statement FROM information_schema.definitions WHERE table_schema IN (?, ?) ORDER BY creation_order, table_name",
            dataset,
            "Odd.Set \"1\"; --");
    executeInEngine("DROP SCHEMA %s CASCADE".formatted(ODD_DATASET));
    executeInEngine("DROP SCHEMA %s CASCADE".formatted(dataset));
    SqlStatements.split(String.join("\n", script)).forEach(this::executeInEngine);

    assertThat(readSnapshot(this::describeDatasets)).hasSize(10).isEqualTo(expected);
    execute("INSERT INTO limited VALUES ('abc', 7, '2027-01-01')");
    assertThat(query("SELECT half, third FROM b_translated"))
        .containsExactly("3|2.3333333333333333");
    assertSqlState("22001", () -> execute("INSERT INTO limited (code) VALUES ('abcd')"));
  }

  /** Returns all that is stored of the definitions, except the ids of tables and columns. */
  private List<Object> describeDatasets(Snapshot snapshot) {
    List<Object> definitions = new ArrayList<>();
    for (String name : List.of(dataset, "Odd.Set \"1\"; --")) {
      Dataset stored = snapshot.findDataset(name).orElseThrow();
      definitions.add(
          List.of(stored.name(), snapshot.getPolicies(name, Relation.Policies.ALL_TABLES)));
      snapshot.listTables(stored).forEach(table -> definitions.add(describeTable(snapshot, table)));
      for (Relation relation : snapshot.listRelations(stored)) {
        if (relation instanceof Relation.View view) {
          definitions.add(List.of(view.withSignature(null), view.signature().hasFixedTypes()));
        }
      }
    }
    return definitions;
  }

  private static List<Object> describeTable(Snapshot snapshot, Table table) {
    TableSchema schema = table.getSchema();
    return List.of(
        table.getName().name(),
        schema.columns().stream()
            .map(each -> new Column(1, each.name(), each.type(), each.nullable(), each.maxLength()))
            .toList(),
        schema.getKeyColumns().stream().map(Column::name).toList(),
        schema.clustering().stream().map(id -> schema.getColumn(id).name()).toList(),
        schema.describeProperties(),
        schema.rollups().stream().map(Rollup::viewName).toList(),
        snapshot.getPolicies(table.getName().dataset(), table.getId()).conditionsByName());
  }

  @Test
  void showsTheSameStatementOnBothPorts() throws SQLException {
    execute("CREATE TABLE events (id bigint PRIMARY KEY, depot text)");
    executeInEngine("CREATE VIEW ids AS SELECT id FROM events");
    String expected =
        """
        CREATE TABLE "%s"."events" (
          "id" BIGINT NOT NULL,
          "depot" VARCHAR,
          PRIMARY KEY ("id")
        );"""
            .formatted(dataset);

    for (String name : List.of("events", "EVENTS", dataset + ".\"events\"")) {
      assertThat(query("SHOW CREATE TABLE " + name)).containsExactly(expected);
      assertThat(queryInEngine("/* a */ show create table " + name + ";"))
          .containsExactly(expected);
    }
    assertThat(query("SHOW CREATE VIEW ids"))
        .containsExactly(
            "CREATE VIEW \"%s\".\"ids\" AS\nSELECT id FROM events;".formatted(dataset));
    assertThat(query("DESCRIBE events")).hasSize(2);
    assertSqlState("42P01", () -> query("SHOW CREATE TABLE missing"));
    assertSqlState("42000", () -> query("SHOW CREATE SCHEMA " + dataset));
    assertSqlState("42000", () -> query("SHOW CREATE TABLE SELECT 1"));
  }

  @Test
  void countsTheQueriesAndCommitsOfThisPort() throws SQLException {
    RequestHistory history = endpoint.node().getServices().metrics().getHistory();
    history.finishInterval(Instant.EPOCH, RequestHistory.INTERVAL, 0, Duration.ZERO);
    int startIndex = history.listIntervals().size();

    execute("CREATE TABLE counted (id int)");
    execute("INSERT INTO counted VALUES (1)");
    execute("BEGIN; INSERT INTO counted VALUES (2); INSERT INTO counted VALUES (3); COMMIT");
    query("SELECT id FROM counted");
    history.finishInterval(Instant.EPOCH, RequestHistory.INTERVAL, 0, Duration.ZERO);

    List<RequestHistory.Interval> intervals = history.listIntervals();
    Map.of(RequestHistory.Kind.QUERY, 1, RequestHistory.Kind.COMMIT, 3)
        .forEach(
            (kind, expectedCount) -> {
              LatencyHistogram latencies = new LatencyHistogram();
              intervals
                  .subList(startIndex, intervals.size())
                  .forEach(
                      interval -> latencies.addCounts(interval.outcomes().get(kind).latencies()));
              assertThat(latencies.getCount()).as("%s", kind).isEqualTo(expectedCount.longValue());
            });
  }

  @Test
  void readsEachLiveTableOnThisPort() throws SQLException {
    for (LiveTable table : LiveTable.values()) {
      assertThat(query("SELECT count(*) FROM information_schema." + table)).hasSize(1);
    }
    assertThat(query("SELECT state, start_time < now() FROM information_schema.nodes"))
        .containsExactly("ready|t");
  }
}
