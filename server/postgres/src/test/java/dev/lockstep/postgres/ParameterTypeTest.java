package dev.lockstep.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.sql.Types;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.postgresql.util.PGobject;

/** The types that parameters take from their declaration or their context. */
class ParameterTypeTest extends EndpointTestBase {
  @BeforeEach
  void createTable() throws SQLException {
    execute("CREATE TABLE t (n int, code text, day date, ts timestamp)");
  }

  @ParameterizedTest
  @CsvSource(
      delimiterString = " ==> ",
      textBlock =
          """
          INSERT INTO t (day, ts) VALUES ($1, $1) ==> 2026-01-01 10:00:00
          INSERT INTO t (n, code) VALUES ($1, $1) ==> 007
          """)
  void refusesAnUntypedParameterForColumnsOfTwoTypes(String sql, String value) throws Exception {
    assertThat(runExecutions(sql, value, 1)).contains("E:42P08");
    assertThat(runExecutions(sql, value, 3)).contains("E:42P08");
    assertThat(query("TABLE t")).isEmpty();
  }

  @Test
  void storesARepeatedParameterAlikeInABatchAndAlone() throws Exception {
    String sql = "INSERT INTO t (n, code) VALUES (CAST($1 AS int4), $1)";
    runExecutions(sql, "007", 1);
    runExecutions(sql, "007", 3);

    assertThat(query("SELECT n, code FROM t")).hasSize(4).containsOnly("7|7");
  }

  @Test
  void takesTheTypeOfAParameterFromWhereBeforeSet() throws Exception {
    execute("INSERT INTO t (ts) VALUES ('2026-01-01 09:00')");

    assertThat(runExecutions("UPDATE t SET day = $1 WHERE ts > $1", "2026-01-01 10:00", 1))
        .contains("C:UPDATE 0");
  }

  @Test
  void refusesACharacterParameterWithPadding() throws SQLException {
    PGobject value = new PGobject();
    value.setType("bpchar");
    value.setValue("a");
    assertThat(query("SELECT 'a'::text = ?", value)).containsExactly("t");

    value.setValue("a  ");
    assertSqlState("0A000", () -> query("SELECT 'a'::text = ?", value));
  }

  @ParameterizedTest
  @CsvSource(
      delimiterString = " ==> ",
      quoteCharacter = '`',
      textBlock =
          """
          (date '2026-03-01', date '2026-03-05') OVERLAPS (?, '2026-03-04 23:00') ==> t
          (date '2026-03-05', date '2026-03-07') OVERLAPS (?, '2026-03-05 06:00') ==> t
          age(?, date '2026-03-01') ==> 3 days 22:00:00
          """)
  void keepsTheTimeOfAnUntypedValueBesideADate(String expression, String expected)
      throws SQLException {
    try (PreparedStatement statement = connection.prepareStatement("SELECT " + expression)) {
      statement.setObject(1, "2026-03-04 22:00", Types.OTHER);

      assertThat(readRows(statement.executeQuery())).containsExactly(expected);
    }
  }

  @Test
  void describesALateralLimitParameter() throws Exception {
    assertDescribesOneColumn(
        "SELECT s.n FROM t a, LATERAL (SELECT n FROM t WHERE n > a.n ORDER BY n LIMIT ?) s");
  }

  @Test
  void describesAJsonArrayParameter() throws Exception {
    assertDescribesOneColumn("SELECT value FROM jsonb_array_elements(?)");
  }

  @Test
  void describesAPercentileParameter() throws Exception {
    assertDescribesOneColumn(
        "SELECT percentile_cont(ARRAY[0.5, ?]) WITHIN GROUP (ORDER BY n) FROM t");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT key FROM json_each(?)",
        "SELECT jsonb_array_elements_text(?)",
        "SELECT jsonb_object_keys(?)",
        "SELECT s.n FROM t a, LATERAL (SELECT n FROM t WHERE n > a.n LIMIT ?::int OFFSET ?) s",
        "SELECT (SELECT n FROM t WHERE n > a.n ORDER BY n LIMIT 1 OFFSET ? - 1) FROM t a",
        "SELECT percentile_disc(?::float8) WITHIN GROUP (ORDER BY n) FROM t",
        "SELECT percentile_cont(? / 100.0) WITHIN GROUP (ORDER BY n) FROM t"
      })
  void describesAParameterThatMustBeConstant(String sql) throws Exception {
    assertDescribesOneColumn(sql);
  }

  private void assertDescribesOneColumn(String sql) throws SQLException {
    try (PreparedStatement statement = connection.prepareStatement(sql)) {
      assertThat(statement.getMetaData().getColumnCount()).isEqualTo(1);
    }
  }

  private List<String> runExecutions(String sql, String value, int count) throws Exception {
    try (RawClient client = new RawClient(endpoint).logIn(dataset)) {
      return PipelinedExecutions.runExecutions(client, sql, value, count);
    }
  }
}
