package dev.lockstep.query.engine;

import static dev.lockstep.query.engine.TestWarehouse.row;
import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.common.ErrorCode;
import dev.lockstep.query.InternalSession;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Statements that DuckDB or its driver, with default settings, answers wrongly. */
final class DuckDbDefectsTest extends EngineTestBase {
  @Test
  void refusesTheFormatThatReturnsUninitializedBytes() {
    String time = "TIMESTAMP '2020-01-01 00:00:00.123456'";

    assertThat(query("SELECT strftime(" + time + ", '%f|%%n|%%_')")).isEqualTo("123456|%n|%_");
    assertThat(query("SELECT strftime('%Y', " + time + ")")).isEqualTo("2020");
    assertFails(ErrorCode.INVALID_SQL, () -> query("SELECT strftime(" + time + ", $1)", "%n"));
    """
    strftime(@, '%n')
    strftime(@, '%%%n')
    strftime(@, '%' || 'n')
    strftime('%n', @)
    strftime('%' || 'n', @)
    (@).strftime('%n')
    json_copy_strftime_if_timestamp(@, '%n')
    """
        .replace("@", time)
        .lines()
        .forEach(call -> assertFails(ErrorCode.INVALID_SQL, () -> query("SELECT " + call)));
  }

  @Test
  void keepsAComputedKeyOfGroupByAllThatHavingRepeats() {
    warehouse.createTable("f.t", "k INTEGER, n INTEGER");
    warehouse.insert("f.t", row(10, 1200), row(11, 800), row(12, 450));

    assertThat(query("SELECT k // 10, sum(n) FROM f.t GROUP BY ALL HAVING k // 10 > 0"))
        .isEqualTo("1,2450");
  }

  @Test
  void roundsAndRanksDoublesAlikeInBothExecutors() {
    warehouse.createTable("f.t", "n INTEGER");
    warehouse.insert(
        "f.t", IntStream.rangeClosed(1, 100).mapToObj(n -> row(n)).toArray(Object[][]::new));
    String sql =
        """
        SELECT round(min(n) * 2.675e0, 2), round(min(n) * -0.15e0, 1), round(min(n) * 0.125e0, 2),
          quantile_disc(n, 0.55e0), quantile_disc(n, 0.56e0) FROM f.t
        """;

    assertThat(getStats(sql).fallbackReason()).isNull();
    assertThat(query(sql)).isEqualTo("2.67,-0.1,0.13,55,56");
    engine = openEngine(config -> config.setExecutorMemoryBytes(0));
    assertThat(query(sql)).isEqualTo("2.67,-0.1,0.13,55,56");
  }

  /** The subquery adds a column to the first join, which the second one drops. */
  @ParameterizedTest
  @ValueSource(strings = {"JOIN", "LEFT JOIN", "RIGHT JOIN", "FULL JOIN", "SEMI JOIN", "ANTI JOIN"})
  void joinsWithoutKeysAboveAnOuterJoinWithASubquery(String join) {
    warehouse.createTable("f.t", "c INTEGER, e INTEGER");
    warehouse.insert("f.t", row(0, 0), row(1, 2), row(2, 4), row(3, 1), row(4, 3));
    String inner = "f.t a LEFT JOIN f.t b ON a.c = b.e AND a.c > @";
    String condition = " ON b.c + 1 = x.c OR a.c > x.e + 3 ORDER BY ALL";

    for (String sql :
        List.of(
            "FROM %s %s f.t x%s".formatted(inner, join, condition),
            "FROM f.t x %s (%s)%s".formatted(join, inner, condition))) {
      assertThat(query(sql.replace("@", "(SELECT min(c) FROM f.t)")))
          .isNotEmpty()
          .isEqualTo(query(sql.replace("@", "0")));
    }
  }

  @Test
  void refusesDistinctOverAnUnnestedStruct() {
    String source = " FROM (SELECT {'a': 1, 'b': range} AS s, range AS n FROM range(2))";

    assertFails(ErrorCode.INVALID_SQL, () -> query("SELECT DISTINCT unnest(s)" + source));
    assertThat(query("SELECT DISTINCT * FROM (SELECT unnest(s)" + source + ") ORDER BY 2"))
        .isEqualTo("1,0;1,1");
    assertThat(query("SELECT DISTINCT s.*" + source + " ORDER BY 2")).isEqualTo("1,0;1,1");
    assertThat(query("SELECT DISTINCT s.b" + source + " ORDER BY -n")).isEqualTo("1;0");
  }

  @Test
  void refusesARankOverAFrameThatOmitsItsRow() {
    String sql =
        "SELECT rank(ORDER BY n) OVER (ORDER BY n ROWS BETWEEN 2 PRECEDING AND %s) FROM range(4) r(n)";

    assertFails(ErrorCode.INVALID_SQL, () -> query(sql.formatted("2 PRECEDING")));
    assertThat(query(sql.formatted("CURRENT ROW"))).isEqualTo("1;2;3;3");
  }

  @Test
  @ExpectedToFail("journal/bugs/rare-duckdb-results-differ.md")
  void readsANumericKeyOfAJsonObjectBySubscript() {
    assertThat(query("SELECT ('{\"0\": 7}'::JSON)['0']")).isEqualTo("7");
  }

  @Test
  void keepsTheNullOfACaseWithoutElse() {
    warehouse.createTable("f.t", "b BOOLEAN");
    warehouse.insert(
        "f.t", IntStream.range(0, 100_000).mapToObj(i -> row(i % 2 == 0)).toArray(Object[][]::new));

    assertThat(query("SELECT count(*) FROM f.t WHERE (CASE WHEN b THEN 'a' END) IN ('a')"))
        .isEqualTo("50000");
  }

  @Test
  void comparesTheTruncatedHourOfADate() {
    warehouse.createTable("f.t", "day DATE");
    warehouse.insert("f.t", row(LocalDate.of(2027, 1, 5)), row(LocalDate.of(2027, 1, 6)));
    String sql = "SELECT list(day) FROM f.t WHERE date_trunc('hour', day) %s '2027-01-05'";

    assertThat(query(sql.formatted("="))).isEqualTo("[2027-01-05]");
    assertThat(query(sql.formatted("<>"))).isEqualTo("[2027-01-06]");
  }

  @Test
  void ordersANegatedNumberBeforeNan() {
    warehouse.createTable("f.t", "x DOUBLE");
    warehouse.insert("f.t", row(1.0), row(Double.NaN));

    assertThat(query("SELECT list(x) FROM f.t WHERE -x < 'NaN'")).isEqualTo("[1.0]");
  }

  @Test
  void keepsTheOrderOfALateralUnnest() {
    warehouse.createTable("f.t", "tags VARCHAR");
    warehouse.insert("f.t", row("a,b,c"));

    assertThat(
            query(
                "SELECT string_agg(e, '-') FROM f.t,"
                    + " (SELECT unnest(string_split(tags, ',')) AS e)"))
        .isEqualTo("a-b-c");
  }

  @Test
  void refusesAWindowOrRowCountInTheListOfAny() {
    String source = " FROM range(1, 3) r(n)";

    for (String test :
        List.of(
            "2 = ANY(list(n) OVER ())", "2 > ALL([0, max(n) OVER ()])", "2 = ANY([count(*)])")) {
      assertFails(ErrorCode.INVALID_SQL, () -> query("SELECT " + test + source));
    }
    assertThat(query("SELECT 2 = ANY(list(n))" + source)).isEqualTo("true");
    assertThat(query("SELECT 2 = ANY(SELECT count(*)" + source + ")")).isEqualTo("true");
    assertThat(query("SELECT 2 = ANY([(SELECT count(*)" + source + ")])")).isEqualTo("true");
    assertThat(query("SELECT 2 = ANY(SELECT unnest(list(n) OVER ())" + source + ")"))
        .isEqualTo("true");
  }

  @Test
  void samplesBeforeAJoin() {
    // All 1,000 rows pass, or none, with a probability of 2^-999.
    assertThat(
            query(
                "SELECT count(DISTINCT n) BETWEEN 1 AND 999, count(*) = 100 * count(DISTINCT n) FROM"
                    + " (SELECT n FROM range(1000) r(n) WHERE random() < 0.5) CROSS JOIN range(100)"))
        .isEqualTo("true,true");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "range(1000) r(n) WHERE random() < (SELECT 0.5)",
        "(SELECT DISTINCT n // 100 AS n FROM range(100000) r(n)) WHERE random() < 0.5",
        "(SELECT n // 100 FROM range(100000) r(n) UNION SELECT 0) WHERE random() < 0.5"
      })
  void evaluatesARandomFilterForEachRowOfItsInput(String source) {
    String sql = "SELECT count(*) BETWEEN 1 AND 999 FROM " + source;

    assertThat(query(sql)).isEqualTo("true");
    try (InternalSession session = engine.openSession(createContext())) {
      assertThat(format(session.query("FROM " + session.bindSelect(sql, List.of())).readAllRows()))
          .isEqualTo("true");
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "a JOIN b ON a.k = b.k OR (a.k IS NULL AND b.k IS NULL)",
        "a, b WHERE (a.k = b.k AND a.k < 3) OR (b.k = a.k AND b.k > 2) OR (b.k IS NULL AND a.k IS NULL)"
      })
  void findsTheJoinKeyInADisjunction(String join) {
    String sql =
        "WITH a(k) AS (SELECT nullif(range, 0) FROM range(1000)), b AS (FROM a) SELECT count(*) FROM "
            + join;
    try (InternalSession session = engine.openSession(createContext())) {
      String bound = "FROM " + session.bindSelect(sql, List.of());

      assertThat(format(session.query(bound).readAllRows())).isEqualTo("1000");
      assertThat(format(session.query("EXPLAIN " + bound).readAllRows()))
          .containsPattern("(?i)hash.join");
    }
  }

  @Test
  void numbersQuestionMarksInTextOrder() {
    assertThat(
            query(
                "SELECT sum(n) OVER w FROM range(10) r(n) WHERE n > ?"
                    + " WINDOW w AS (ORDER BY n ROWS ? PRECEDING) ORDER BY n LIMIT?",
                6,
                1,
                5))
        .isEqualTo("7;15;17");
  }

  @Test
  void keepsUnicodeSpacesInLiterals() {
    assertThat(query("SELECT /* it's */ ['a\u3000b']")).isEqualTo("[a\u3000b]");
    assertThat(query("SELECT E'it\\'s \\\\', 'a\u00a0b'")).isEqualTo("it's \\,a\u00a0b");
  }

  @Test
  void keepsFieldNamesThatSpellTypes() {
    assertThat(query("SELECT {'\"NULL\"': 1, 'NULL': NULL, 'TIMESTAMP WITH TIME ZONE': 3}"))
        .isEqualTo("{\"NULL\"=1, NULL=null, TIMESTAMP WITH TIME ZONE=3}");
    assertThat(query("SELECT [1]")).isEqualTo("[1]");
  }

  @Test
  void joinsOnlyTheRowsThatDistinctOnKeeps() {
    engine = openEngine(config -> config.setMaxSerialRows(0).setThreadCount(1));
    warehouse.createTable("f.events", "id INTEGER, vehicle INTEGER, status INTEGER");
    List<Object[]> events =
        IntStream.range(0, 20).mapToObj(i -> row(i, i % 10, i < 11 ? 3 : 0)).toList();
    warehouse.write("f.events", warehouse.stagePaddedRows("f.events", events, events.size()));

    assertThat(
            query(
                """
                SELECT list(vehicle) FROM (
                  SELECT DISTINCT ON (vehicle) vehicle, status FROM f.events
                  WHERE id >= (SELECT min(id) FROM f.events) ORDER BY vehicle, id DESC)
                SEMI JOIN (VALUES (3), (4)) faults(status) USING (status)
                """))
        .isEqualTo("[0]");
  }

  @Test
  void deduplicatesAFilteredFullJoin() {
    warehouse.createTable("f.t", "k INTEGER, x INTEGER");
    warehouse.insert("f.t", row(1, 4), row(2, 5), row(3, null));
    engine = openEngine(config -> config.setExecutorMemoryBytes(0));

    assertThat(
            query(
                "SELECT DISTINCT b.x FROM f.t a FULL JOIN f.t b ON a.k = b.k"
                    + " JOIN f.t c ON a.x IS NOT DISTINCT FROM c.x WHERE b.x >= 4 ORDER BY 1"))
        .isEqualTo("4;5");
  }

  @Test
  void returnsNestedTimestampsUnchanged() {
    assertThat(query("SELECT [TIMESTAMP '0044-03-15 (BC)'], {'t': TIMESTAMP '1582-10-10'}"))
        .isEqualTo("[-0043-03-15T00:00],{t=1582-10-10T00:00}");
    assertThat(query("SELECT MAP {1: [TIMESTAMP 'infinity', NULL]}, 'infinity'::TIMESTAMP_S"))
        .isEqualTo("{1=[%s, null]},%s", LocalDateTime.MAX, LocalDateTime.MAX);
    assertThat(query("SELECT union_value(t := TIMESTAMPTZ '1582-10-10'), (1, 2)"))
        .isEqualTo("1582-10-10T00:00:00Z,{element1=1, element2=2}");
  }

  @Test
  void keepsFieldNamesWithSupplementaryCharacters() {
    assertThat(query("SELECT [{'😀': 1, '😁': {'a, b': 2}}]")).isEqualTo("[{😀=1, 😁={a, b=2}}]");
  }
}
