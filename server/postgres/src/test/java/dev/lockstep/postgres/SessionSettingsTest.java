package dev.lockstep.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import java.sql.Connection;
import java.sql.SQLException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SessionSettingsTest extends EndpointTestBase {
  @Test
  void resolvesNamesInWholeSearchPath() throws SQLException {
    execute(
        "CREATE SCHEMA later; CREATE TABLE later.t AS SELECT 2 AS n; CREATE TABLE later.u AS SELECT 3 AS n");
    execute("SET search_path = absent, " + dataset + ", later");
    assertThat(query("SELECT t.n, current_schema FROM t")).containsExactly("2|" + dataset);
    execute("CREATE TABLE t AS SELECT 1 AS n; UPDATE u SET n = u.n + 1; ALTER TABLE u ADD m int");
    execute("CREATE VIEW later.v AS SELECT t.n, u.n AS m FROM t, u");
    assertThat(query("TABLE v")).containsExactly("1|4");
    assertThat(query("SELECT relname FROM pg_class WHERE pg_table_is_visible(oid) ORDER BY 1"))
        .containsExactly("t", "u", "v");
    execute("DROP VIEW v; DROP TABLE t, u");
    assertThat(query("TABLE t")).containsExactly("2");
  }

  @Test
  void assignsSettingOnlyForReturnedRow() throws SQLException {
    assertThat(query("SELECT set_config('timezone', ?, false)", "asia/tokyo"))
        .containsExactly("Asia/Tokyo");
    assertThat(query("SELECT set_config('timezone', 'UTC', false) WHERE false")).isEmpty();
    assertThat(query("SELECT set_config('timezone', 'UTC', true)")).containsExactly("UTC");
    assertSqlState("0A000", () -> query("SELECT count(set_config('timezone', 'UTC', false))"));
    assertThat(query("SHOW TimeZone")).containsExactly("Asia/Tokyo");
  }

  @ParameterizedTest
  @CsvSource({
    "on, CREATE TABLE copy AS SELECT * FROM source, true",
    "on, INSERT INTO target SELECT * FROM source, true",
    "off, INSERT INTO target SELECT * FROM source, false",
    "on, UPDATE source SET n = n + 1, false"
  })
  void snapshotReadsSkipOnlyUnwrittenTables(String value, String sql, boolean commits)
      throws SQLException {
    execute("CREATE TABLE source AS SELECT 1 AS n; CREATE TABLE target (n int)");
    execute("BEGIN; SET LOCAL lockstep.snapshot_reads = " + value + "; TABLE source; " + sql);
    try (Connection other = connect("")) {
      execute(other, "INSERT INTO source VALUES (2)");
    }
    if (commits) {
      execute("COMMIT");
      assertThat(query(sql.contains("copy") ? "TABLE copy" : "TABLE target")).containsExactly("1");
    } else {
      assertSqlState("40001", () -> execute("COMMIT"));
    }
  }
}
