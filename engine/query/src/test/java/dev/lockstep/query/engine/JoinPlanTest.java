package dev.lockstep.query.engine;

import static dev.lockstep.query.engine.TestWarehouse.row;
import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.common.ErrorCode;
import dev.lockstep.query.InternalSession;
import java.util.List;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Joins that DuckDB must run without comparing all pairs of rows. */
final class JoinPlanTest extends EngineTestBase {
  private static final String QUERY =
      "WITH a(k) AS (SELECT nullif(range, 0) FROM range(1001)), b AS (FROM a) SELECT count(*) FROM ";
  private static final String ALL_PAIRS_OPERATOR = "(?i)cross.product|nested.loop|blockwise";

  @ParameterizedTest
  @ValueSource(
      strings = {
        "a, b WHERE a.k = b.k AND random() < 2",
        "a, b WHERE a.k = b.k AND a.k IN (SELECT k FROM a WHERE random() < 2)",
        "a WHERE random() < 2 AND EXISTS (FROM b WHERE b.k = a.k)",
        "(SELECT a.k FROM a, b WHERE a.k = b.k GROUP BY a.k HAVING random() < 2)"
      })
  void hashesAJoinBesideARandomFilter(String join) {
    assertThat(explainJoin(join, 1000)).doesNotContainPattern(ALL_PAIRS_OPERATOR);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "a JOIN b ON a.k = b.k OR (A.K IS NULL AND B.K IS NULL)",
        "a JOIN b ON a.k + 1 = b.k + 1 OR (a.k + 1 IS NULL AND b.k + 1 IS NULL)"
      })
  void hashesANullSafeJoin(String join) {
    assertThat(explainJoin(join, 1001)).doesNotContainPattern(ALL_PAIRS_OPERATOR);
  }

  @Test
  void impliesNoKeyFromLiteralsThatDiffer() {
    String join = "a JOIN b ON (a.k + %d = b.k AND a.k < 10) OR (a.k + 1 = b.k AND a.k >= 10)";

    assertThat(explainJoin(join.formatted(1), 999)).doesNotContainPattern(ALL_PAIRS_OPERATOR);
    assertThat(query(QUERY + join.formatted(2))).isEqualTo("999");
  }

  @Test
  void pairsNoNullKeysIfEachBranchHasAnEquality() {
    assertThat(explainJoin("a JOIN b ON (a.k = b.k AND a.k < 3) OR (b.k = a.k AND b.k > 2)", 1000))
        .doesNotContainPattern(ALL_PAIRS_OPERATOR)
        .doesNotContain("DISTINCT FROM");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "a JOIN b ON 'one' = 'all' OR a.k = b.k",
        "a JOIN b ON a.k = b.k OR FALSE OR NULL",
        "a, b WHERE (1 = 1 AND a.k = b.k) OR (1 = 2 AND a.k < b.k)",
        "a JOIN b ON CASE 'two' WHEN 'one' THEN a.k < b.k WHEN 'two' THEN a.k = b.k ELSE TRUE END",
        "a LEFT JOIN b ON CASE WHEN 1 = 2 THEN a.k < b.k ELSE a.k = b.k END WHERE a.k > 0",
        "a JOIN b ON NOT (a.k <> b.k)",
        "a JOIN b ON NOT (a.k IS DISTINCT FROM b.k) AND a.k > 0",
        "a JOIN b ON (a.k = b.k) = TRUE",
        "a JOIN b ON (a.k = b.k) IS TRUE",
        "a JOIN b ON a.k IN (b.k)",
        "a JOIN b ON (1 = 2 OR a.k = b.k OR (a.k IS NULL AND b.k IS NULL)) AND a.k > 0"
      })
  void hashesAJoinWhoseConditionNeedsSimplification(String join) {
    assertThat(explainJoin(join, 1000)).doesNotContainPattern(ALL_PAIRS_OPERATOR);
  }

  @Test
  void sortsAJoinWhoseBranchesShareARange() {
    assertThat(explainJoin("a JOIN b ON (a.k > b.k AND b.k = 999) OR (a.k > b.k AND a.k = 2)", 2))
        .doesNotContainPattern(ALL_PAIRS_OPERATOR);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "a JOIN b AS c(j) ON (k = j AND k < 3) OR (a.k = j AND k > 2)",
        "a, b AS c(j) WHERE (A.k = c.j AND k < 3) OR (j = K AND k > 2)"
      })
  void hashesAJoinWhoseKeyHasTwoSpellings(String join) {
    assertThat(explainJoin(join, 1000)).doesNotContainPattern(ALL_PAIRS_OPERATOR);
  }

  /** {@code k} is 1, and {@code a.k} is 2 or NULL, so both rows of {@code c} match. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "(SELECT 1 AS k) b FULL JOIN (SELECT 2 AS k WHERE false) a USING (k), %s WHERE k = j OR a.k = j OR a.k IS NULL AND j IS NULL",
        "(SELECT 1 AS k, {'k': 2} AS a) a2, (SELECT 0 AS x) a, %s WHERE k = j OR a.k = j",
        "(SELECT 2 AS k) a, LATERAL (FROM (SELECT 0 AS x) a, (SELECT 1 AS k), %s WHERE k = j OR a.k = j)",
        "(SELECT 2 AS k) a, LATERAL (FROM (SELECT 1 AS k) JOIN %s ON k = j OR a.k = j)",
        "(SELECT 2 AS k) a, %s WHERE list_transform([1], lambda k: k)[1] = j OR list_transform([1], lambda k: a.k)[1] = j"
      })
  void impliesNoKeyFromSpellingsOfDifferentColumns(String from) {
    String values = from.contains("USING") ? "(VALUES (1), (NULL)) c(j)" : "(VALUES (1), (2)) c(j)";

    assertThat(query("SELECT count(*) FROM " + from.formatted(values))).isEqualTo("2");
  }

  @Test
  void acceptsTwoSpellingsThatImplyNoKeyBesideAColumnWithFields() {
    warehouse.createTable("f.t", "k INTEGER, t JSON");

    assertThat(query("SELECT count(*) FROM f.t WHERE k = 1 OR t.k = 2")).isEqualTo("0");
  }

  /**
   * Each source has a struct column {@code a}, whose name is not an identifier of the statement.
   */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT COLUMNS('(a)x') AS '\\1' FROM (SELECT {'k': 2} AS ax)",
        "SELECT unnest(CAST('{\"a\": {\"k\": 2}}'::JSON AS STRUCT(a STRUCT(k INTEGER))))",
        "SELECT unnest(json_transform('{\"a\": {\"k\": 2}}', '{\"a\": {\"k\": \"INTEGER\"}}'))",
        "FROM (SELECT chr(97) AS n) PIVOT (first({'k': 2}) FOR n IN ('a'))"
      })
  void impliesNoKeyBesideGeneratedColumnNames(String source) {
    String from =
        "(SELECT 1 AS k), (%s), (SELECT 0 AS x) a, (VALUES (1), (2)) c(j)".formatted(source);

    assertThat(query("SELECT count(*) FROM " + from + " WHERE k = j OR a.k = j")).isEqualTo("2");
  }

  @Test
  void acceptsAKeyOfATableThatHasAJsonColumnOfItsName() {
    warehouse.createTable("f.t", "k INTEGER, t JSON");

    assertThat(query("SELECT count(*) FROM f.t, range(3) c(j) WHERE k = j OR t.k = j"))
        .isEqualTo("0");
  }

  @Test
  void refusesAKeyThatItsTableLacks() {
    warehouse.createTable("f.t", "t JSON");

    assertThat(
            assertFails(
                ErrorCode.INVALID_SQL,
                () -> query("FROM f.t, (SELECT '1' AS k, '1' AS j) WHERE k = j OR t.k = j")))
        .hasMessageContaining("table t has no column k");
  }

  @Test
  void impliesNoKeyFromAFieldOfAGeneratedColumn() {
    String from =
        "(SELECT * SIMILAR TO 'x(.)' AS '\\1' FROM (SELECT {k: 1} xa)) a, (SELECT 2 AS k), range(3) c(j)";

    assertThat(query("SELECT count(*) FROM " + from + " WHERE k = j OR a.k = j")).isEqualTo("2");
  }

  @Test
  void refusesAKeyThatMayBeAFieldOfAStoredColumn() {
    warehouse.createTable("f.t", "k INTEGER, a JSON");

    assertFails(
        ErrorCode.INVALID_SQL,
        () -> query("FROM f.t, (SELECT 0 AS x) a, range(3) c(j) WHERE k = j OR a.k = j"));
  }

  @Test
  void hashesTheCrossProductOfACteThatTwoReadersFilter() {
    String join =
        "(WITH p AS (SELECT a.k, b.k AS j FROM a, b) FROM p WHERE k = j AND k < 3 UNION ALL FROM p WHERE k = j AND k > 2)";

    assertThat(explainJoin(join, 1000)).doesNotContainPattern(ALL_PAIRS_OPERATOR);
  }

  @Test
  void hashesAJoinBesideARandomJoinCondition() {
    String join = "a JOIN b ON a.k = b.k AND random() < 2, a AS c WHERE c.k = a.k";

    assertThat(explainJoin(join, 1000)).doesNotContainPattern(ALL_PAIRS_OPERATOR);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "a JOIN b ON a.k = b.k + (random() * 0)::INTEGER",
        "a JOIN b ON random() < 2 AND a.k + random() * 0 = b.k"
      })
  void hashesARandomJoinKey(String join) {
    assertThat(explainJoin(join, 1000)).doesNotContainPattern(ALL_PAIRS_OPERATOR);
  }

  @Test
  void hashesAJoinBesideARandomOuterJoinCondition() {
    String join = "a LEFT JOIN b ON a.k = b.k AND random() < 2, a AS c WHERE c.k = a.k";

    assertThat(explainJoin(join, 1000)).doesNotContainPattern(ALL_PAIRS_OPERATOR);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "a AS c, a LEFT JOIN b ON a.k = b.k AND random() < 2, b AS d WHERE d.k = b.k AND a.k = C.k",
        "(FROM a) c, a JOIN b ON a.k = b.k + (random() * 0)::INTEGER WHERE c.k = a.k AND b.k = c.k"
      })
  void hashesCommaJoinsWithoutTheOptimizer(String join) {
    assertThat(explainJoin(join, 1000)).doesNotContainPattern(ALL_PAIRS_OPERATOR);
  }

  @Test
  @ExpectedToFail(
      value = "journal/bugs/random-outer-join-disables-optimizer.md",
      withExceptions = AssertionError.class)
  void hashesAnUnqualifiedKeyBesideARandomOuterJoinCondition() {
    String join = "a LEFT JOIN b ON a.k = b.k AND random() < 2, a AS c(j) WHERE j = a.k";

    assertThat(explainJoin(join, 1000)).doesNotContainPattern(ALL_PAIRS_OPERATOR);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "a LEFT JOIN b ON a.k BETWEEN b.k AND b.k + 0 AND b.k > 0 AND b.k <> 2000 WHERE a.k > 0",
        "a JOIN b ON a.k BETWEEN b.k AND b.k + 0"
            + " LEFT JOIN b AS c ON c.k = a.k AND a.k BETWEEN c.k AND c.k + 1 AND a.k + c.k > 0"
      })
  void sortsARangeJoinThatHasNoFurtherPredicate(String join) {
    assertThat(explainJoin(join, 1000)).doesNotContainPattern(ALL_PAIRS_OPERATOR);
  }

  @Test
  @ExpectedToFail(
      value = "journal/bugs/range-join-compares-all-pairs.md",
      withExceptions = AssertionError.class)
  void sortsARangeJoinWithUnqualifiedFilters() {
    String join = "a LEFT JOIN b AS c(j) ON k BETWEEN j AND j + 0 AND j > 0 AND j <> 2000";

    assertThat(explainJoin(join, 1001)).doesNotContainPattern(ALL_PAIRS_OPERATOR);
  }

  @Test
  void plansManyValueListsWithFewJoins() {
    StringBuilder filter = new StringBuilder("a WHERE false");
    for (int index = 1; index <= 50; index++) {
      filter.append(" OR (k = %1$d AND k IN (%1$d, -1, -2, -3, -4, -5))".formatted(index));
    }

    assertThat(
            Pattern.compile("(?i)hash.join").matcher(explainJoin(filter.toString(), 50)).results())
        .hasSizeLessThanOrEqualTo(32);
  }

  @Test
  void evaluatesARandomJoinConditionForEachPair() {
    // Either side alone would pass or fail for all 1,000 of its pairs.
    assertThat(
            query(
                QUERY
                    + "(SELECT count(*) AS n FROM (FROM a WHERE k < 20) x JOIN b ON b.k > 0 AND random() + 0 * x.k < 0.5"
                    + " GROUP BY x.k) WHERE n BETWEEN 1 AND 999"))
        .isEqualTo("19");
  }

  @Test
  void evaluatesTheOperandsOfASharedCrossProductOnce() {
    warehouse.createTable("f.keys", "k INTEGER");
    warehouse.insert("f.keys", row(1), row(2), row(3));
    warehouse.createView("f.drawn", "SELECT k, random() AS r FROM f.keys");

    assertThat(
            query(
                """
                WITH p AS (SELECT drawn.*, f.keys.k AS j FROM f.drawn, f.keys)
                SELECT count(*), count(DISTINCT r) FROM (FROM p WHERE k = j UNION ALL FROM p WHERE k = j + 1)"""))
        .isEqualTo(query("SELECT 5, 3"));
  }

  private String explainJoin(String join, int expectedRowCount) {
    try (InternalSession session = engine.openSession(createContext())) {
      String bound = "FROM " + session.bindSelect(QUERY + join, List.of());
      assertThat(format(session.query(bound).readAllRows()))
          .isEqualTo(Integer.toString(expectedRowCount));
      return format(session.query("EXPLAIN (FORMAT json) " + bound).readAllRows());
    }
  }
}
