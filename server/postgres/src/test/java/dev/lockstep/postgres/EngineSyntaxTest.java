package dev.lockstep.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.ResultSetMetaData;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Expressions keep PostgreSQL's meaning in and above the syntax that only DuckDB has. */
class EngineSyntaxTest extends EndpointTestBase {
  @BeforeEach
  void createTables() throws SQLException {
    execute("SET TimeZone = 'Europe/Berlin'");
    execute(
        """
        CREATE TABLE t (id int, kind text, speed float8, fee numeric(9,2), ts timestamptz, note text);
        INSERT INTO t VALUES
          (1, 'gps', 62.25, 1.00, '2026-07-01 22:30Z', '12.61'),
          (2, 'gps', 62.43, 1.01, '2026-07-01 10:00Z', 'n/a');
        CREATE VIEW means AS SELECT kind, avg(id) AS mean FROM t GROUP BY kind""");
  }

  @ParameterizedTest
  @CsvSource(
      delimiterString = " ==> ",
      quoteCharacter = '`',
      textBlock =
          """
          SELECT round(gps, 1) FROM (SELECT kind, speed FROM t) PIVOT (avg(speed) FOR kind IN ('gps')) ==> 62.3
          SELECT round(gps, 2) FROM (PIVOT (SELECT kind, fee FROM t) ON kind IN (gps) USING avg(fee)) ==> 1.01
          PIVOT (SELECT ts::date AS day, kind, id FROM t) ON kind IN ('gps') USING sum(id) ORDER BY day DESC ==> 2026-07-02|1;2026-07-01|2
          PIVOT t ON ts::date IN ('2026-07-02', NULL) USING sum(id * 7 / 2), count(*) GROUP BY kind ==> gps|3|1|null|0
          PIVOT t ON kind IN ('gps'), id IN (1, 3) USING arg_max(note, fee) GROUP BY kind ==> gps|12.61|null
          FROM (SELECT kind, id, fee FROM t) PIVOT (sum(fee) FOR (kind, id) IN (('gps', 2))) ==> 1.01
          PIVOT (SELECT kind FROM t) ON kind IN ('gps', 'other') ==> 2|0
          PIVOT (SELECT id, id + 1 AS other FROM t) USING sum(id) ==> 3
          PIVOT t GROUP BY kind ==> gps
          PIVOT means ON mean IN (1.5) USING max(kind) ==> gps
          SELECT p.a FROM (t JOIN means USING (kind)) PIVOT (max(mean) FOR id IN (1 AS a) GROUP BY kind) p ==> 1.5
          SELECT name, round(value, 1) FROM (UNPIVOT (SELECT speed, fee FROM t WHERE id = 1) ON *) ORDER BY 1 ==> fee|1;speed|62.3
          FROM (SELECT mean, NULL::int AS z, 2 AS y FROM means) UNPIVOT (v FOR n IN (mean, z, y AS 'Y')) ORDER BY v ==> mean|1.5;Y|2
          FROM (SELECT NULL::int AS z) UNPIVOT INCLUDE NULLS (v FOR n IN (z)) ==> z|null
          UNPIVOT (SELECT 0 k, 1 a, 2 b, NULL::int c) ON (a, b), (b, c) INTO NAME n VALUE x, y ==> 0|a_b|1|2
          UNPIVOT means ON COLUMNS(* EXCLUDE kind) ==> gps|mean|1.5
          FROM means UNPIVOT (v FOR n IN ('mean')) ==> gps|mean|1.5
          SELECT gps / 7 FROM (SELECT kind, id FROM t) PIVOT (avg(id) FOR kind IN ('gps')) ==> 0.21428571428571428571
          SELECT gps / 7 FROM (PIVOT means ON kind IN ('gps') USING max(mean)) p ==> 0.21428571428571428571
          SELECT mean / 7 FROM (TABLE means UNION ALL BY NAME SELECT 1 n UNION ALL BY NAME SELECT 2 m, 7.0 mean) u ORDER BY 1 ==> 0.21428571428571428571;1;null
          SELECT mean / 7, b FROM (SELECT * EXCLUDE (kind) FROM means), (SELECT 1 b) ==> 0.21428571428571428571|1
          SELECT (mean + 1)::hugeint, (mean + 1)::tinyint FROM means ==> 3|3
          SELECT round(avg(speed), 1) FROM (SELECT * REPLACE (upper(kind) AS kind) FROM t) ==> 62.3
          SELECT round(v, 1), at::date FROM (SELECT * RENAME (speed AS v, ts AS at) FROM t) WHERE id = 1 ==> 62.3|2026-07-02
          SELECT round(avg(fee), 2), max(('900719925474099' || id + 1)::numeric)::bigint FROM (SELECT * EXCLUDE (note) FROM t) ==> 1.01|9007199254740993
          SELECT * EXCLUDE (a.kind) FROM means a, means b ==> 1.5|gps|1.5
          SELECT * EXCLUDE (b) FROM (SELECT 1 a, 2 b), (SELECT 3 a) ==> 1|3
          SELECT round(mean, 1) FROM (SELECT * LIKE 'm%' FROM means) ==> 1.5
          SELECT round(avg(fee), 2) FROM t, range(2) ==> 1.01
          SELECT ordinality / 2, range / 2 FROM range(7, 8) WITH ORDINALITY ==> 0|3
          SELECT round(avg(speed)::numeric, 1) FROM (SELECT id, speed FROM t UNION ALL BY NAME SELECT speed, id FROM t) ==> 62.3
          SELECT ts::date FROM (SELECT ts FROM t WHERE id = 1 UNION BY NAME SELECT 1 n, '2026-07-05' ts) ORDER BY 1 ==> 2026-07-02;2026-07-05
          TABLE means UNION ALL BY NAME SELECT 4 AS mean, 5 AS extra ORDER BY mean ==> gps|1.5|null;null|4|5
          SELECT round(COLUMNS('speed|fee'), 1) FROM t WHERE id = 1 ==> 62.3|1.0
          SELECT greatest(*COLUMNS(* EXCLUDE kind), 1) FROM means ==> 1.5
          SELECT count(*) FROM (SELECT id, fee FROM t) WHERE COLUMNS(*) > 1 ==> 1
          SELECT round(a, 1), b / 2 FROM (SELECT s.* FROM (SELECT {'a': 1.25::float8, 'b': 7} s)) ==> 1.3|3
          SELECT mean * 2 FROM (SELECT (m).* FROM means m) ==> 3
          SELECT struct_pack(a := mean).a::numeric, MAP {mean: 1}[mean] FROM means ==> 1.5|1
          SELECT list_transform([speed], lambda x: round(x, 1)), [x::date FOR x IN [ts]] FROM t WHERE id = 1 ==> {62.3}|{2026-07-02}
          SELECT round(list_reduce(list(speed), lambda a, b: a + b), 1) FROM t ==> 124.7
          SELECT percentile_cont(0.5) WITHIN GROUP (ORDER BY mean), mode() WITHIN GROUP (ORDER BY mean) FROM means ==> 1.5|1.5
          SELECT round(avg::numeric, 1) FROM (SUMMARIZE SELECT mean FROM means) ==> 1.5
          SELECT try_cast(note AS numeric) FROM t ORDER BY id ==> 12.61;null
          SELECT try_cast(12.61 AS dec), try_cast('1e2' AS numeric), try_cast('nan'::float8 AS numeric) ==> 12.61|100|null
          SELECT try_cast('"1.5"'::json AS numeric), try_cast(mean AS numeric(3,2)) FROM means ==> 1.5|1.50
          SELECT try_cast(9007199254740993 / 1.0 + id - 1 AS bigint) FROM t WHERE id = 1 ==> 9007199254740993
          SELECT try_cast(ts AS date), try_cast(note AS timestamptz) FROM t WHERE id = 1 ==> 2026-07-02|null
          SELECT try_cast(x AS timestamptz)::text FROM (VALUES ('2026-07-02'), ('2026-07-02 01:00:00Z')) v(x) ==> 2026-07-02 00:00:00+02;2026-07-02 03:00:00+02
          SELECT mean IN [1.5, 8], 1.5 IN [mean], mean IN list_value(1.5), mean IN [2] FROM means ==> t|t|t|f
          SELECT id FROM t WHERE ts IN ['2026-07-02 00:30'] ==> 1
          SELECT INTERVAL (mean * 2) MINUTE FROM means ==> 00:03:00
          SELECT mean FROM means a SEMI JOIN means b USING (mean) ==> 1.5
          """)
  void computesAsPostgresDoes(String sql, String expectedRows) throws SQLException {
    assertThat(String.join(";", runQuery(sql))).isEqualTo(expectedRows);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "FROM means SEMI JOIN (SELECT 1.5 AS mean) USING (mean)",
        "FROM means NATURAL ANTI JOIN (SELECT 1.5 AS mean)",
        "FROM t SEMI JOIN (SELECT timestamp '2026-07-02 00:30' AS ts) USING (ts)",
        "MERGE INTO t USING (SELECT mean AS speed FROM means) s USING (speed) WHEN MATCHED THEN DELETE",
        "SELECT count(*) FROM means WHERE COLUMNS('mean') > 2",
        "SELECT #2 FROM means",
        "CREATE VIEW v AS SELECT unnest(m) FROM means m",
        "SELECT round(#3, 1) FROM t",
        "SELECT (#3)::numeric FROM t",
        "SELECT (#5)::date FROM t",
        "SELECT id FROM t WHERE COLUMNS('ts') >= '2026-07-02'",
        "SELECT m::json FROM means m",
        "SELECT try_cast([note] AS numeric[]) FROM t",
        "PIVOT t ON kind IN ('gps') USING sum(id) + geomean(speed)"
      })
  void refusesWhatNeedsAnUnknownTypeOrAConversion(String sql) {
    assertSqlState("0A000", () -> execute(sql));
  }

  @ParameterizedTest
  @CsvSource(
      delimiterString = " ==> ",
      quoteCharacter = '`',
      textBlock =
          """
          PIVOT t ON id IN (1, 2 AS two) USING count(*), sum(fee), max(fee) AS top GROUP BY kind ==> kind 1_count_star() 1_sum(fee) 1_top two_count_star() two_sum(fee) two_top
          PIVOT (SELECT kind, id, fee, note FROM t) ON kind IN ('gps'), id IN (1) USING sum(fee) ==> note gps_1
          SELECT max(COLUMNS('id|fee')), min(COLUMNS('(i)d|(f)ee')) AS 'least_\\1\\2' FROM t ==> id fee least_i least_f
          SELECT * EXCLUDE (id, ts, note) REPLACE (1 AS fee) RENAME (speed AS v) FROM t ==> kind v fee
          """)
  void namesColumnsAsDuckDbDoes(String sql, String expectedNames) throws SQLException {
    try (Statement statement = connection.createStatement();
        ResultSet result = statement.executeQuery(sql)) {
      ResultSetMetaData metadata = result.getMetaData();
      List<String> names = new ArrayList<>();
      while (names.size() < metadata.getColumnCount()) {
        names.add(metadata.getColumnLabel(names.size() + 1));
      }

      assertThat(String.join(" ", names)).isEqualTo(expectedNames);
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiterString = " ==> ",
      textBlock =
          """
          UPDATE ==> INSERT
          UPDATE SET * ==> INSERT *
          UPDATE BY NAME ==> INSERT BY NAME
          UPDATE BY POSITION ==> INSERT BY POSITION
          """)
  void convertsTheValuesOfAnImplicitMergeClause(String update, String insert) throws SQLException {
    execute(
        """
        CREATE TABLE totals (id int PRIMARY KEY, mean float8, exact numeric(9,2), local timestamp);
        INSERT INTO totals (id) VALUES (1);
        MERGE INTO totals USING
          (SELECT id, avg(id * 750) AS mean, id / 8.0 AS exact, max(ts) AS local FROM t GROUP BY id) s
        USING (id) WHEN MATCHED THEN %s WHEN NOT MATCHED THEN %s"""
            .formatted(update, insert));

    assertThat(runQuery("FROM totals ORDER BY id"))
        .containsExactly("1|750|0.13|2026-07-02 00:30:00", "2|1500|0.25|2026-07-01 12:00:00");
  }

  @ParameterizedTest
  @ValueSource(strings = {"means", "(SELECT mean, kind FROM means)"})
  void mergesByNameFromASourceWithoutAnAlias(String source) throws SQLException {
    execute("CREATE TABLE copied (note text, mean float8, kind text)");
    execute("MERGE INTO copied USING " + source + " ON false WHEN NOT MATCHED THEN INSERT BY NAME");

    assertThat(runQuery("TABLE copied")).containsExactly("null|1.5|gps");
  }

  @Test
  void deletesOnlyTheRowsThatATryCastSelects() throws SQLException {
    execute("UPDATE t SET note = '11.2' WHERE id = 2");

    assertThat(execute("DELETE FROM t WHERE try_cast(note AS numeric) < 11.5")).isEqualTo(1);
    assertThat(runQuery("SELECT id FROM t")).containsExactly("1");
  }

  @Test
  void unpivotsACastOfColumns() throws SQLException {
    assertThat(
            query("SELECT count(*) FROM (UNPIVOT (SELECT id, kind FROM t) ON COLUMNS(*)::text) u"))
        .containsExactly("4");
  }

  @Test
  void excludesAQualifiedColumnOfUsing() throws SQLException {
    assertThat(
            query(
                "SELECT count(*) FROM (SELECT * EXCLUDE (a.id) FROM t a JOIN (SELECT id FROM t) b USING (id)) j"))
        .containsExactly("2");
  }

  @ParameterizedTest
  @CsvSource({"a.id, 2|5|null", "b.id, 2|5|null", "'a.id, b.id', 5|null", "'b.id, x', 2|null"})
  void keepsAColumnOfUsingUntilBothSidesAreExcluded(String names, String row) throws SQLException {
    assertThat(
            query(
                "SELECT * EXCLUDE (%s) FROM (SELECT 2 id, 5 x) a LEFT JOIN (SELECT 1 id, 3 y) b USING (id)"
                    .formatted(names)))
        .containsExactly(row);
  }

  @Test
  void unpivotsAnExpressionOfColumnsWithTheMeaningOfPostgresql() throws SQLException {
    assertThat(query("UNPIVOT (SELECT 1 k, 7 a, 9 b) ON COLUMNS('a|b') / 2"))
        .containsExactlyInAnyOrder("1|a|3", "1|b|4");
  }

  @Test
  void numbersACellThatHasTheNameOfAKey() throws SQLException {
    assertThat(
            query(
                "SELECT k, k_1 FROM (PIVOT (SELECT 'a' k, 1 v, 'k' c) ON c IN ('k') USING sum(v)) p"))
        .containsExactly("a|1");
  }

  @Test
  void storesAPivotInAViewAndATable() throws SQLException {
    execute(
        """
        CREATE VIEW days AS PIVOT (SELECT ts::date AS day, kind, fee FROM t) ON kind IN ('gps') USING avg(fee);
        CREATE TABLE copied AS SELECT round(gps, 1) FROM (SELECT kind, speed FROM t) PIVOT (avg(speed) FOR kind IN ('gps'));
        SET TimeZone = 'UTC'""");

    assertThat(runQuery("TABLE days")).containsExactly("2026-07-01|1.005");
    assertThat(runQuery("TABLE copied")).containsExactly("62.3");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "PIVOT (SELECT kind, fee FROM t WHERE id = ?) ON kind IN ('gps') USING sum(fee)",
        "FROM (SELECT kind, id, fee FROM t) PIVOT (sum(fee) FILTER (id = ?) FOR kind IN ('gps'))"
      })
  void bindsAParameterInAPivot(String sql) throws SQLException {
    try (PreparedStatement statement = connection.prepareStatement(sql)) {
      statement.setInt(1, 2);

      assertThat(readRows(statement.executeQuery())).containsExactly("1.01");
    }
  }

  private List<String> runQuery(String sql) throws SQLException {
    try (Statement statement = connection.createStatement()) {
      statement.setEscapeProcessing(false);
      return readRows(statement.executeQuery(sql));
    }
  }
}
