package dev.lockstep.query.engine;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import dev.lockstep.common.LockstepException;
import dev.lockstep.query.InternalSession;
import dev.lockstep.query.rewrite.Rewrites;
import dev.lockstep.query.rewrite.defect.CommaJoinKeys;
import java.util.List;
import java.util.function.Function;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Each rewrite has a statement that DuckDB gets wrong without it. If a case fails after an upgrade
 * because DuckDB is now right, delete the rewrite, or give it a statement that still needs it.
 */
final class RewriteNecessityTest extends EngineTestBase {
  /**
   * A statement that starts with EXPLAIN shows a slow plan rather than a wrong result.
   *
   * @param plain a regular expression for the rows or the error without the rewrites
   * @param rewritten the same with them
   */
  record Case(String rewrite, String plain, String rewritten, String sql) {}

  private static final String PAIRS = "(?is).*(nl.join|nested.loop|cross.product).*";
  private static final String HASH_JOIN = "(?is).*hash.join.*";
  private static final String KEYS =
      "EXPLAIN WITH a(k) AS (FROM range(1000)), b(k) AS (FROM range(2000)) ";
  private static final String IDS = "WITH t(id) AS (FROM range(1, 5)) ";

  static List<Case> listCases() {
    return Stream.of(listTemplateDefects(), listQueryDefects(), listCasts())
        .flatMap(List::stream)
        .toList();
  }

  private static List<Case> listTemplateDefects() {
    return List.of(
        new Case(
            "RepeatedWithClauses",
            "1",
            "error.*two WITH clauses.*",
            "WITH c AS (SELECT 1) (WITH c AS (SELECT 2) FROM c)"),
        new Case(
            "ListQuantifiers",
            "false",
            "error.*list of ANY.*",
            "SELECT 2 = ANY([count(*)]) FROM range(2) HAVING max(range) = 1"),
        new Case(
            "OrderedWindowArguments",
            "0",
            "error.*IGNORE NULLS.*",
            IDS
                + "SELECT count(n) FROM (SELECT id, lag(if(id % 2 = 0, id, NULL), 1, NULL ORDER BY id DESC IGNORE NULLS) OVER (ORDER BY id ROWS BETWEEN UNBOUNDED PRECEDING AND UNBOUNDED FOLLOWING) AS n FROM t) WHERE id = 1"),
        new Case(
            "EmptyAggregates",
            "null",
            "7",
            IDS
                + "SELECT (SELECT unnest([coalesce(sum(id), 7)]) FROM t WHERE id = o.n) FROM (VALUES (9)) o(n)"),
        new Case(
            "ApproximateQuantiles",
            "0",
            "-19",
            "SELECT approx_quantile(-22 + range::INTEGER % 4, 0.99) FROM range(20)"),
        new Case(
            "StrftimeGuard",
            "9|error.*(?i:unicode|utf).*",
            "error.*n is not supported.*",
            "SELECT strlen(strftime(TIMESTAMP '2020-01-01', '%n'))"),
        new Case(
            "AliasKeys",
            "",
            "1,2",
            IDS + "SELECT id % 2 AS x, count(*) FROM t GROUP BY 1, x HAVING x = 1"),
        new Case(
            "ImpliedJoinKeys",
            PAIRS,
            HASH_JOIN,
            KEYS + "FROM a JOIN b ON a.k = b.k OR (a.k IS NULL AND b.k IS NULL)"),
        new Case(
            "RandomFilters",
            "false",
            "true",
            "SELECT count(*) BETWEEN 1 AND 999 FROM range(1000) r(n) WHERE random() < (SELECT 0.5)"),
        new Case(
            "RangeJoins",
            "2384",
            "335",
            """
            WITH a AS (SELECT i, i * 37 % 1000 AS lo, lo + i % 9 AS hi, i % 7 AS g FROM range(3000) r(i)),
              b AS (SELECT i, i * 91 % 1000 AS lo, lo + i % 4 AS hi, i % 7 AS g FROM range(3000) r(i))
            SELECT count(*) FROM a ANTI JOIN b ON a.lo <= b.hi AND a.hi >= b.lo AND a.g <> b.g AND (a.i + b.i) % 5 = 0"""));
  }

  private static List<Case> listQueryDefects() {
    return List.of(
        new Case(
            "ConditionSimplifier",
            PAIRS,
            HASH_JOIN,
            KEYS + "FROM a JOIN b ON 'x' = 'all' OR a.k = b.k"),
        new Case(
            "SharedCrossProducts",
            PAIRS,
            "(?is)(?!.*cross.product).*hash.join.*",
            KEYS
                + ", c AS (SELECT a.k AS x, b.k AS y FROM a, b) FROM c WHERE x = y UNION ALL FROM c WHERE y = x"),
        new Case(
            "CastKeyFilters",
            "error.*Conversion.*",
            "1",
            "SELECT count(*) FROM (VALUES ('1'), ('2')) a(k) JOIN (VALUES ('1'), ('x')) b(k) ON a.k = b.k WHERE a.k::INTEGER = 1"),
        new Case(
            "CorrelatedSubqueries",
            "false;false|true;true",
            "false;true",
            "SELECT (SELECT DATE '2026-02-01' + term > DATE '2026-03-02' FROM range(1)) FROM (VALUES (1, INTERVAL 1 MONTH), (2, INTERVAL 30 DAY)) v(id, term) ORDER BY id"),
        new Case(
            "DefectivePlans",
            "0;0",
            "error.*DISTINCT aggregate.*",
            IDS + "SELECT count(DISTINCT id) FROM t GROUP BY GROUPING SETS ((), ())"),
        new Case(
            "ListExtremes",
            "40",
            "24",
            "SELECT epoch(least(INTERVAL '1 day', INTERVAL '40 hours'))::INTEGER // 3600"));
  }

  private static List<Case> listCasts() {
    return List.of(
        new Case("HexLiterals", "7", "4", "SELECT octet_length('\\xdeadbeef'::BLOB)"),
        new Case(
            "OffsetLiterals",
            "true",
            "error.*UTC offset.*",
            "SELECT TIMESTAMP '2027-01-07 10:00' = '2027-01-07 10:00:00+02'"),
        new Case(
            "LongDecimals",
            "error.*",
            "true",
            "SELECT n > 0.1234567890123456789012345 FROM (VALUES (9000000000000000000)) v(n)"),
        new Case(
            "IntegerParameters",
            "error.*No function matches.*",
            "1.3",
            "SELECT round(1.26::DOUBLE, $1)"),
        new Case("JsonNumbers", "true", "false", "SELECT ('{\"a\": 50.4}'::JSON ->> 'a') = 50"),
        new Case("RoundedStrings", "true", "false", "SELECT 0.00::DECIMAL(10,2) = '0.001'"),
        new Case(
            "NarrowingCasts", "1", "0.5", "SELECT lag(n, 1, 0.5) OVER () FROM (VALUES (7)) v(n)"),
        new Case(
            "WideDecimals",
            "0.00",
            "0.001",
            "SELECT CASE WHEN count(*) > 5 THEN sum(n) ELSE 0.001 END FROM (VALUES (1.25)) v(n)"),
        new Case("ComparedText", "true", "false", "SELECT t = 2 FROM (VALUES ('1.5')) v(t)"));
  }

  @ParameterizedTest
  @MethodSource("listCases")
  void plainDuckDbStillNeedsTheRewrite(Case test) {
    String explain = test.sql.startsWith("EXPLAIN ") ? "EXPLAIN " : "";
    String sql = test.sql.substring(explain.length());
    List<Long> parameters = sql.contains("$1") ? List.of(1L) : List.of();

    assertThat(runQuery(_ -> test.sql.replace("$1", "1::BIGINT")))
        .matches(Pattern.compile(test.plain, Pattern.DOTALL));
    assertThat(runQuery(session -> explain + "FROM " + session.bindSelect(sql, parameters)))
        .matches(Pattern.compile(test.rewritten, Pattern.DOTALL));
  }

  /** {@link CommaJoinKeys} makes up for the optimizer, which a random join condition turns off. */
  @Test
  void unoptimizedDuckDbPairsAllRowsOfACommaJoin() {
    String sql =
        "FROM range(9) a(k), range(9) b(k) LEFT JOIN range(9) c(k) ON c.k < b.k + random() WHERE a.k = b.k";

    assertThat(
            runQuery(
                session -> {
                  session.execute("SET SESSION enable_optimizer = false");
                  return "EXPLAIN " + sql;
                }))
        .doesNotMatch(HASH_JOIN);
    assertThat(runQuery(session -> "EXPLAIN FROM " + session.bindSelect(sql, List.of())))
        .matches(HASH_JOIN);
  }

  @Test
  void coversEveryRewrite() {
    assertThat(Stream.concat(listCases().stream().map(Case::rewrite), Stream.of("CommaJoinKeys")))
        .containsExactlyInAnyOrderElementsOf(
            Lists.transform(Rewrites.ALL, rewrite -> rewrite.getClass().getSimpleName()));
  }

  private String runQuery(Function<InternalSession, String> renderer) {
    try (InternalSession session = engine.openSession(createContext())) {
      return format(session.query(renderer.apply(session)).readAllRows());
    } catch (LockstepException e) {
      return "error: " + e.getMessage();
    }
  }
}
