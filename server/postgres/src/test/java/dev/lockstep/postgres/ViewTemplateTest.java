package dev.lockstep.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.format.schema.Identifiers;
import java.math.BigDecimal;
import java.sql.Connection;
import java.sql.SQLException;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Views whose stored SQL has one time zone, or rounds. The expected rows are PostgreSQL 15's. */
class ViewTemplateTest extends EndpointTestBase {
  @BeforeEach
  void createTable() throws SQLException {
    execute("SET TimeZone = 'UTC'");
    execute("CREATE TABLE t AS SELECT 1 AS n, timestamptz '2026-03-01 20:00Z' AS ts");
    execute("CREATE VIEW days AS SELECT n, ts::date AS day FROM t WHERE ts = '2026-03-01 20:00'");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT day FROM days",
        "SELECT DATASET.days.day FROM DATASET.days",
        "SELECT d FROM days v (k, d)",
        "WITH t AS (SELECT 1) SELECT day FROM days",
        "SELECT day FROM days WHERE pg_backend_pid() > 0",
        "TABLE latest"
      })
  void readsAViewInTheZoneOfTheReader(String text) throws SQLException {
    String sql = text.replace("DATASET", dataset);
    execute("CREATE VIEW latest (last_day) AS SELECT max(day) FROM days");

    assertThat(query(sql)).containsExactly("2026-03-01");
    execute("SET TimeZone = 'Asia/Tokyo'");
    assertThat(query(sql)).containsExactly("2026-03-02");
    execute("SET TimeZone = 'UTC-9'");
    assertThat(query(sql)).containsExactly("2026-03-02");
  }

  @Test
  void parsesATextConstantInTheZoneOfTheReader() throws SQLException {
    execute(
        "CREATE VIEW starts AS SELECT '2026-03-01'::text::timestamptz AS from_text, '2026-03-01'::timestamptz AS from_literal");
    execute("SET TimeZone = 'Asia/Tokyo'");

    assertThat(query("SELECT from_text::text, from_literal::text FROM starts"))
        .containsExactly("2026-03-01 00:00:00+09|2026-03-01 09:00:00+09");
  }

  @Test
  void parsesATextConstantInUtcIfAnotherZoneCreatedTheView() throws SQLException {
    execute("SET TimeZone = 'Asia/Tokyo'");
    execute(
        "CREATE VIEW starts AS SELECT '2026-03-01'::text::timestamptz::text AS from_text, '2026-03-01'::timestamptz::text AS from_literal");
    execute("SET TimeZone = 'UTC'");

    assertThat(query("TABLE starts"))
        .isEqualTo(queryInEngine("FROM starts"))
        .containsExactly("2026-03-01 00:00:00+00|2026-02-28 15:00:00+00");
  }

  @Test
  void computesInUtcOverHttp() throws SQLException {
    execute("SET TimeZone = 'Asia/Tokyo'");
    execute("CREATE VIEW tokyo AS SELECT ts::date AS day FROM t WHERE ts = '2026-03-02 05:00'");

    assertThat(query("TABLE tokyo")).containsExactly("2026-03-02");
    assertThat(queryInEngine("FROM tokyo")).containsExactly("2026-03-01");
    execute("SET TimeZone = 'UTC'");
    assertThat(query("TABLE tokyo")).containsExactly("2026-03-01");
  }

  @Test
  void readsColumnsThatOnlyTheEngineKnowsInTheZoneOfTheReader() throws SQLException {
    execute("SET TimeZone = 'Asia/Tokyo'");
    execute("CREATE VIEW expanded AS SELECT COLUMNS('n'), ts::date AS day FROM t");

    assertThat(query("TABLE expanded")).containsExactly("1|2026-03-02");
    assertThat(queryInEngine("FROM expanded")).containsExactly("1|2026-03-01");
  }

  @Test
  void readsATemplateOfRelease030() throws SQLException {
    String template =
        """
        {"query":{"sql":"SELECT 'Asia/Tokyo'","key_indexes":[],"scaled_indexes":[],"sources":[]},\
        "any_zone_sql":"SELECT \\u0000zone\\u0000","creation_zone":"Asia/Tokyo"}""";
    executeInEngine(
        "CREATE VIEW zones POSTGRESQL TEMPLATE %s AS SELECT 'Asia/Tokyo' AS zone"
            .formatted(Identifiers.quote(template)));

    assertThat(query("TABLE zones")).containsExactly("Etc/GMT+0");
    execute("SET TimeZone = 'Asia/Tokyo'");
    assertThat(query("TABLE zones")).containsExactly("Asia/Tokyo");
  }

  @Test
  @ExpectedToFail(
      value = "journal/bugs/view-quotient-differs-over-http.md",
      withExceptions = AssertionError.class)
  void givesTheSameQuotientOverHttp() throws SQLException {
    execute("CREATE VIEW ratios AS SELECT n / 3000000.0 AS q FROM t");

    assertThat(new BigDecimal(queryInEngine("FROM ratios").getFirst()))
        .isEqualByComparingTo(query("TABLE ratios").getFirst());
  }

  @Test
  void writesFromAViewInTheZoneOfTheWriter() throws SQLException {
    execute("SET TimeZone = 'Asia/Tokyo'");
    execute("CREATE TABLE copied AS SELECT day FROM days");

    assertThat(query("TABLE copied")).containsExactly("2026-03-02");
  }

  @Test
  void followsAReplacedViewInACachedQuery() throws SQLException {
    execute("CREATE VIEW latest AS SELECT max(day) FROM days");
    try (Connection reader = connect("")) {
      execute(reader, "SET TimeZone = 'Asia/Tokyo'");
      for (int run = 0; run < 3; run++) {
        assertThat(query(reader, "TABLE latest")).containsExactly("2026-03-02");
      }
      execute("CREATE OR REPLACE VIEW days AS SELECT n, ts::date + 1 AS day FROM t");
      assertThat(query(reader, "TABLE latest")).containsExactly("2026-03-03");
      execute("CREATE OR REPLACE VIEW days AS SELECT n, ts::date + 2 AS day, n / 3.0 AS q FROM t");
      assertThat(query(reader, "TABLE latest")).containsExactly("2026-03-04");
    }
  }

  @Test
  void refusesAZoneInWhichTheQueryOfTheViewIsRefused() throws SQLException {
    execute("CREATE VIEW steps AS SELECT generate_series(ts, ts, '1 day 2 hours') FROM t");
    assertThat(query("SELECT count(*) FROM steps")).containsExactly("1");

    execute("SET TimeZone = 'Europe/Berlin'");
    assertSqlState("0A000", () -> query("SELECT count(*) FROM steps"));
  }

  @Test
  void keepsTheDigitsAndTheScaleOfAQuotient() throws SQLException {
    execute(
        "CREATE VIEW ratios AS SELECT (n / 7.0) * (n / 3.0) AS product, n / 1.0 * 10 AS q FROM t");
    execute("CREATE VIEW thirds AS SELECT q / 3 AS third FROM ratios");

    assertThat(query("SELECT product, q / 3 FROM ratios"))
        .containsExactly("0.0476190476190476190461904761904761904762|3.33333333333333333333");
    assertThat(query("SELECT avg(third) FROM thirds")).containsExactly("3.33333333333333333333");
  }

  @Test
  void passesNoKeyThroughTheSyntaxOfTheEngine() throws SQLException {
    execute("CREATE VIEW halves AS SELECT n, n / 2.0 AS q FROM t");

    assertThat(query("SELECT q::float8 FROM (SELECT COLUMNS('q') FROM halves)"))
        .containsExactly("0.5");
  }
}
