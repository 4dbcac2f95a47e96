package dev.lockstep.query.engine;

import static dev.lockstep.query.engine.TestWarehouse.row;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.lockstep.common.ErrorCode;
import dev.lockstep.common.LockstepException;
import dev.lockstep.format.filter.Filter;
import dev.lockstep.format.table.Table;
import dev.lockstep.query.AccessPolicy;
import dev.lockstep.query.InternalSession;
import dev.lockstep.query.QueryContext;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SandboxTest extends EngineTestBase {
  private Path secretFile;

  @BeforeEach
  void copyAnotherDatasetsRows() {
    warehouse.createTable("secret.t", "v VARCHAR");
    warehouse.insert("secret.t", row("classified"));
    warehouse.createTable("open.t", "v VARCHAR");
    warehouse.insert("open.t", row("public"));
    Table table = warehouse.getTable("secret.t");
    InternalSession session = engine.openSession(createContext());
    secretFile =
        session
            .copyToParquet(
                "FROM " + session.bindTable(table, Filter.all()), table.getSchema().columns(), 2048)
            .file()
            .path();
  }

  private QueryContext createRestrictedContext() {
    return QueryContext.builder(warehouse.getSnapshot(), AccessPolicy.ofDatasets("open"::equals))
        .setDefaultDataset("open")
        .build();
  }

  @Test
  void refusesFilesSettingsAndWrites() throws IOException {
    byte[] content = Files.readAllBytes(secretFile);
    String statements =
        """
        FROM read_parquet('FILE')
        FROM system.main."READ_BLOB"('FILE')
        FROM glob('FILE')
        FROM 'FILE'
        FROM "FILE"
        DESCRIBE 'FILE'
        SUMMARIZE FROM 'FILE'
        EXPLAIN ANALYZE FROM 'FILE'
        FROM range((SELECT count(*) FROM read_parquet('FILE')))
        SELECT 1 ORDER BY (FROM parquet_metadata('FILE'))
        WITH "FILE" AS (FROM "FILE") FROM "FILE"
        FROM query('FROM secret.t')
        FROM query_table('secret.t')
        FROM duckdb_tables()
        FROM duckdb_settings()
        FROM __lockstep_hot_1
        FROM __lockstep_rows(1)
        FROM memory.main.t
        SELECT current_setting('temp_directory')
        SELECT 'temp_directory'.current_setting()
        SELECT json_serialize_plan('FROM secret.t')
        SELECT getvariable('x'), 1
        SELECT stats(v) FROM t
        SELECT pg_sleep(100)
        COPY (SELECT 1) TO 'FILE'
        WITH x AS (COPY (SELECT 1) TO 'FILE') SELECT 1
        WITH x AS (DELETE FROM t RETURNING *) SELECT 1
        WITH x AS (INSERT INTO t VALUES ('a') RETURNING *) SELECT 1
        SELECT 1; SELECT 2
        SELECT 1; COPY (SELECT 1) TO 'FILE'
        EXPLAIN ANALYZE COPY (SELECT 1) TO 'FILE'
        CREATE TABLE x (a INT)
        SET threads = 1
        PRAGMA version
        CALL duckdb_tables()
        LOAD json
        ATTACH 'FILE'
        FROM t AT (VERSION => 1)
        -- nothing
        """;
    for (String sql : statements.replace("FILE", secretFile.toString()).lines().toList()) {
      assertThatThrownBy(() -> query(createRestrictedContext(), sql), sql)
          .isInstanceOfSatisfying(
              LockstepException.class,
              e -> assertThat(e.getCode()).as(sql).isEqualTo(ErrorCode.INVALID_SQL));
    }
    assertThat(secretFile).hasBinaryContent(content);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "FROM secret.t",
        "FROM SECRET.missing",
        "DESCRIBE secret.t",
        "EXPLAIN FROM secret.t",
        "FROM secret.t WHERE false",
        "WITH unused AS (FROM secret.t) SELECT 1",
        "FROM open.secret_view"
      })
  void refusesAnUnreadableDataset(String sql) {
    warehouse.createView("open.secret_view", "FROM secret.t");
    assertFails(ErrorCode.PERMISSION_DENIED, () -> query(createRestrictedContext(), sql));
    assertFails(ErrorCode.PERMISSION_DENIED, () -> engine.describe(createRestrictedContext(), sql));
  }

  @Test
  void checksAccessOfARepeatedStatement() {
    engine = openEngine(config -> config);
    query("FROM secret.t");
    assertFails(
        ErrorCode.PERMISSION_DENIED, () -> query(createRestrictedContext(), "FROM secret.t"));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "FROM duckdb_tables",
        "FROM sqlite_master",
        "WITH duckdb_views AS (FROM duckdb_views) FROM duckdb_views",
        "FROM (WITH pg_class AS (SELECT 1) SELECT 1), pg_class"
      })
  void hidesTheCatalogOfDuckDb(String sql) {
    assertFails(ErrorCode.TABLE_NOT_FOUND, () -> query(createRestrictedContext(), sql));
  }

  @Test
  void listsOnlyReadableDatasets() {
    warehouse.createView("open.secret_view", "FROM secret.t");
    assertThat(query(createRestrictedContext(), "SHOW SCHEMAS")).isEqualTo("open");
    assertThat(query(createRestrictedContext(), "SHOW TABLES FROM secret")).isEmpty();
    assertThat(
            query(
                createRestrictedContext(),
                "SELECT table_schema, table_name FROM information_schema.columns"))
        .isEqualTo("open,t");
  }

  @Test
  void validatesStoredViews() {
    warehouse.createView("open.v", "FROM read_parquet('" + secretFile + "')");
    assertFails(ErrorCode.INVALID_SQL, () -> query("FROM open.v"));
  }

  @Test
  void namesTheCauseWithoutInternalNames() {
    assertThat(assertFails(ErrorCode.INVALID_SQL, () -> query("SELECT nope FROM open.t")))
        .hasMessageContaining("nope")
        .hasMessageNotContaining("c1");
    assertThat(assertFails(ErrorCode.INVALID_SQL, () -> query("SELECT v::INT FROM open.t")))
        .hasMessageContaining("'public'")
        .hasMessageNotContaining("c1");
    assertThat(assertFails(ErrorCode.INVALID_SQL, () -> query("SELECT 1 FROM FROM")))
        .hasMessageContaining("position");
    assertThat(assertFails(ErrorCode.TABLE_NOT_FOUND, () -> query("FROM open.nope")))
        .hasMessageContaining("open.nope");
  }

  @Test
  void refusesOversizedStatements() {
    assertFails(ErrorCode.LIMIT_EXCEEDED, () -> query("SELECT 1" + " ".repeat(16 << 20)));
    assertThatThrownBy(() -> query("SELECT " + "abs(".repeat(2_000) + "1" + ")".repeat(2_000)))
        .isInstanceOfSatisfying(
            LockstepException.class,
            e -> assertThat(e.getCode()).isIn(ErrorCode.LIMIT_EXCEEDED, ErrorCode.INVALID_SQL));
  }
}
