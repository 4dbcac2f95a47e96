package dev.lockstep.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import org.junit.jupiter.api.Test;

class MaterializedViewPortTest extends EndpointTestBase {
  @Test
  void createsAViewWithATtlAndReportsADeleteThatMissesItsArchive() throws SQLException {
    execute("CREATE SCHEMA archives");
    execute("CREATE TABLE archives.events (tenant int, t timestamptz, n int, speed float8)");
    execute(
        "INSERT INTO archives.events VALUES (1, '2027-01-01 10:00Z', 3, 1), (1, '2027-01-01 23:30Z', 5, 3), (2, '2027-01-01', 7, 1)");
    execute(
        """
        CREATE MATERIALIZED VIEW archives.daily TTL day + INTERVAL '500 years' AS
        SELECT tenant, date_trunc('day', t) AS day, sum(n) AS total, avg(n) AS mean, variance(speed) AS spread
        FROM archives.events GROUP BY 1, 2""");

    try (Statement statement = connection.createStatement()) {
      statement.execute("DELETE FROM archives.events WHERE n = 7");
      assertThat((Throwable) statement.getWarnings())
          .hasMessageContaining("archives.daily were not deleted");
    }
    // The buckets of an archive cannot follow the reader's zone.
    execute("SET TimeZone = 'Europe/Berlin'");
    assertThat(query("SELECT total || ' ' || spread FROM archives.daily")).containsExactly("8 2");
    assertThat(query("SELECT tablename FROM pg_tables WHERE schemaname = 'archives'"))
        .containsExactly("events");
    execute("RESET TimeZone");
    execute("DROP MATERIALIZED VIEW archives.daily WITH ARCHIVE");
  }

  @Test
  void translatesTheQueryAndListsTheView() throws SQLException {
    execute("CREATE SCHEMA rollups");
    execute(
        "CREATE TABLE rollups.events (t timestamptz, n int, big bigint, price numeric(9,2), ratio real, speed float8)");
    execute(
        "INSERT INTO rollups.events VALUES ('2027-01-01 10:00Z', 3, 1, 1.5, 1, 1), ('2027-01-01 23:30Z', 5, 2, 2, 2, 2)");
    execute(
        """
        CREATE MATERIALIZED VIEW rollups.daily AS
        SELECT date_trunc('day', t) AS day, sum(n / 2) AS halves, sum(big) AS a, avg(big) AS b, avg(n) AS c, sum(price) AS d, avg(price) AS e,
          sum(ratio::float8) AS f, avg(speed) AS g, max(price) AS h, count(DISTINCT n) AS i, round(sum(big) / 1000.0, 3) AS j
        FROM rollups.events GROUP BY 1 WITH DATA""");

    assertThat(query("SELECT halves FROM rollups.daily")).containsExactly("3");
    assertThat(query("SELECT e FROM rollups.daily"))
        .isEqualTo(query("SELECT avg(price) FROM rollups.events"));
    assertThat(query("SELECT matviewname FROM pg_matviews WHERE schemaname = 'rollups'"))
        .containsExactly("daily");
    assertThat(query("SELECT relkind FROM pg_class WHERE oid = 'rollups.daily'::regclass"))
        .containsExactly("m");
    for (String sql :
        List.of(
            "TABLE rollups.daily",
            "SELECT t::date, avg(price), sum(big) FROM rollups.events GROUP BY 1")) {
      // Only a query that fits the view gets this far.
      assertThat(query("EXPLAIN ANALYZE " + sql).toString())
          .contains("no selected file has usable", "executor java");
    }
    execute("SET TimeZone = 'Europe/Berlin'");
    assertThat(query("SELECT halves FROM rollups.daily ORDER BY day")).containsExactly("1", "2");

    execute("DROP MATERIALIZED VIEW rollups.daily");
    assertThat(query("SELECT matviewname FROM pg_matviews WHERE schemaname = 'rollups'")).isEmpty();
  }
}
