package dev.lockstep.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.params.provider.Arguments.arguments;

import dev.lockstep.commit.retention.VersionSelector;
import dev.lockstep.postgres.dialect.Constants;
import dev.lockstep.postgres.dialect.Dialect;
import dev.lockstep.query.AccessPolicy;
import dev.lockstep.query.QueryContext;
import dev.lockstep.server.NodeServices;
import dev.lockstep.server.auth.Grants;
import dev.lockstep.server.auth.Principal;
import dev.lockstep.sql.SqlLiterals;
import dev.lockstep.sql.lexer.Lexer;
import dev.lockstep.sql.postgres.SqlType;
import dev.lockstep.sql.postgres.TimeZones;
import java.sql.SQLException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/** Counts translations, and compares each cached one with a translation for its own values. */
class TranslationCacheTest extends EndpointTestBase {
  @BeforeEach
  void createTable() throws SQLException {
    execute(
        "CREATE TABLE t (n bigint, code text, ts timestamptz, price numeric(10,2), speed float8)");
  }

  static Stream<Arguments> listCases() {
    List<Object> integers = List.of(7, -2, 0, 7);
    List<Object> texts = List.of("a", "it's", "\\%\"", "a");
    List<Object> times = List.of("2026-01-01 10:00", "2026-07-01", "2026-03-01 00:00Z");
    return Stream.of(
        arguments("n = $1", integers, 1),
        arguments("n IN ($1, 5) LIMIT $1", integers, 1),
        arguments("price > $1 AND speed < $1::float8", integers, 1),
        arguments("n = $1", List.of("1", " -22", "3"), 1),
        arguments("code <> $1", texts, 1),
        arguments("lower(code) = lower($1::text)", texts, 1),
        arguments("ts BETWEEN $1 AND now()", times, 1),
        arguments("ts > $1::timestamptz - interval '1 hour'", times, 1),
        arguments("ts >= $1", List.of(Instant.EPOCH, Instant.ofEpochMilli(1)), 1),
        arguments("n / $1 = 1", integers, 1),
        arguments("round(price, $1) = 1", List.of(7, 1, 0, 7), 3),
        arguments("code LIKE $1", texts, 3),
        arguments("date_trunc($1, ts) = ts", List.of("day", "week", "day"), 2),
        arguments("price = $1", List.of("1.5", "100.125", "1.5"), 2));
  }

  @ParameterizedTest
  @MethodSource("listCases")
  void translatesOnlyForValuesThatMatter(String condition, List<Object> values, int expectedCount) {
    assertTranslationCount(condition, values, expectedCount, /* usesLiterals= */ false);
  }

  static Stream<Arguments> listLiteralCases() {
    return Stream.of(
        arguments("n = $1", List.of(70, 80, 90), 1),
        arguments("n > $1", List.of(70, 8_000_000_000L, 90), 2),
        arguments("code <> $1", List.of("a", "it's", "$2"), 1),
        arguments(
            "ts BETWEEN $1 AND now() AND code = $1 AND ts::date < $1",
            List.of("2026-01-01 10:00", "2026-07-01"),
            1),
        arguments("[x FOR x IN [code] IF x = $1] IS NULL", List.of("a", "b"), 1),
        arguments("price = $1", List.of("1.5", "100.125", "1.5"), 2),
        arguments(
            "ts >= TIMESTAMP $1 AND ts < TIMESTAMPTZ $1 + interval '1 day' AND ts::date = DATE $1",
            List.of("2026-01-01 10:00", "2026-07-01"),
            1),
        arguments("n IN (500, $1, 600) AND price NOT IN ($1)", List.of(70, 80, 90), 1),
        arguments("code IN ($1, 'z')", List.of("a", "it's"), 1),
        arguments(
            "[x FOR x IN [ts] IF x = TIMESTAMP $1] IS NULL",
            List.of("2026-01-01", "2026-07-01"),
            1),
        arguments("true ORDER BY $1", List.of(1, 2, 1), 2));
  }

  @ParameterizedTest
  @MethodSource("listLiteralCases")
  void sharesATranslationBetweenComparedLiterals(
      String condition, List<Object> values, int expectedCount) {
    assertTranslationCount(condition, values, expectedCount, /* usesLiterals= */ true);
  }

  private void assertTranslationCount(
      String condition, List<Object> values, int expectedCount, boolean usesLiterals) {
    NodeServices services = endpoint.node().getServices();
    Dialect dialect = new Dialect(services.engine(), services.admission().getMemoryBudget());
    Dialect reference = new Dialect(services.engine(), services.admission().getMemoryBudget());
    String sql = "SELECT code FROM t WHERE n <> $2 AND " + condition;
    try (var opened = services.snapshots().openSnapshot(new VersionSelector.Latest(), List.of())) {
      QueryContext context = QueryContext.of(opened.snapshot(), AccessPolicy.ALLOW_ALL);
      // A translation that asks for a type is not cached.
      values.forEach(
          value ->
              dialect.runQuery(
                  createStatement(" " + sql, value, 0, usesLiterals), () -> context, (_, _) -> {}));
      long warmUpCount = dialect.getTranslationCount();

      List<String> actual = new ArrayList<>();
      List<String> expected = new ArrayList<>();
      for (Object value : values) {
        Dialect.Statement statement = createStatement(sql, value, actual.size(), usesLiterals);
        dialect.runQuery(
            statement, () -> context, (translation, _) -> actual.add(translation.sql()));
        expected.add(reference.translate(statement, context).sql());
      }

      // A slot keeps the parentheses of a negative number also in a list.
      assertThat(actual).map(text -> text.replace("(-2)", "-2")).isEqualTo(expected);
      assertThat(dialect.getTranslationCount() - warmUpCount).isEqualTo(expectedCount);
    }
  }

  private Dialect.Statement createStatement(
      String sql, Object value, int number, boolean usesLiterals) {
    SqlType type =
        switch (value) {
          case Integer _ -> SqlType.INTEGER;
          case Instant _ -> SqlType.TIMESTAMPTZ;
          default -> SqlType.UNKNOWN;
        };
    String literal = value instanceof String string ? SqlLiterals.quote(string) : value.toString();
    String text =
        usesLiterals ? sql.replace("$2", Integer.toString(number)).replace("$1", literal) : sql;
    return new Dialect.Statement(
        text,
        usesLiterals ? Lexer.tokenize(text) : null,
        usesLiterals
            ? List.of()
            : List.of(
                Constants.createParameter(value, type),
                Constants.createParameter(number, SqlType.INTEGER)),
        TimeZones.findSessionZone("Europe/Berlin").orElseThrow(),
        List.of(dataset),
        new Principal("admin", Grants.ADMIN),
        null,
        _ -> () -> {});
  }

  @Test
  void cachesTheFirstTranslationForATable() {
    NodeServices services = endpoint.node().getServices();
    Dialect dialect = new Dialect(services.engine(), services.admission().getMemoryBudget());
    Dialect.Statement statement =
        createStatement(
            "SELECT code FROM t WHERE n BETWEEN $1 AND $2", 1, 2, /* usesLiterals= */ false);
    QueryContext context =
        QueryContext.of(services.snapshots().readLatest(List.of()), AccessPolicy.ALLOW_ALL);

    dialect.runQuery(statement, () -> context, (_, _) -> {});
    dialect.runQuery(statement, () -> context, (_, _) -> {});

    assertThat(dialect.getTranslationCount()).isOne();
    assertThat(statement.guessDatasets()).containsExactly(dataset);
  }

  @Test
  void reportsABadValueAndFollowsANewColumnType() throws SQLException {
    String sql = "SELECT count(*) FROM t WHERE n = ?";
    execute("INSERT INTO t (n) VALUES (1), (2), (2)");
    assertThat(query(sql, "0")).containsExactly("0");
    assertThat(query(sql, "1")).containsExactly("1");
    assertThat(query(sql, "2")).containsExactly("2");
    assertSqlState("22P02", () -> query(sql, "x"));

    execute("DROP TABLE t; CREATE TABLE t AS SELECT 'x' AS n");
    assertThat(query(sql, "x")).containsExactly("1");
  }
}
