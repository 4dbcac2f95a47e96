package dev.lockstep.sql.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.lockstep.sql.SqlLiterals;
import dev.lockstep.sql.lexer.Lexer;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Instant;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The form and the cost of a translation. The differential test checks its values. */
class TranslatorTest {
  private final Translator translator = new Translator();
  private final RecordingEnvironment environment = new RecordingEnvironment();

  @ParameterizedTest
  @CsvSource(
      delimiterString = " ==> ",
      quoteCharacter = '`',
      textBlock =
          """
          n / 300 * 300 = 0 ==> (("n" // 300) * 300) = 0
          n IN (1, 2) AND code = 'a' ==> "n" IN (1, 2) AND "code" = 'a'
          code LIKE 'P0%' ==> "code" LIKE 'P0%'
          ts >= '2026-03-01' ==> "ts" >= TIMESTAMPTZ '2026-03-01'
          n BETWEEN 1 AND 2.5 ==> "n" BETWEEN 1 AND 2.5
          """)
  void keepsColumnsBare(String condition, String expectedSql) {
    assertThat(translateCondition(condition)).isEqualTo("SELECT * FROM t WHERE " + expectedSql);
  }

  @Test
  void bindsEachOperationOnceForAllLiterals() {
    translateCondition("hash(n, 'a', 1) > 5");
    translateCondition("hash(n, 'other', 2000) > 77");

    assertThat(environment.queries).hasSize(1);
  }

  @Test
  void translatesDivisionsOfAnIntervalToLinearText() {
    assertThat(translateCondition("(ts - ts) / n / n / n / n IS NULL").length()).isLessThan(20_000);
  }

  @Test
  void boundsTheTextOfAllExpressions() {
    String item = "hash(n" + " + n".repeat(900) + ")";
    assertThat(translateCondition("n > 0")).isNotEmpty();
    assertThat(environment.reservedBytes).isZero();

    assertThatThrownBy(() -> translateCondition((item + " > 0 AND ").repeat(100) + "true"))
        .hasMessageContaining("the expressions of the statement translate to more than");
    assertThat(environment.reservedBytes).isGreaterThan(64 << 20);
  }

  @ParameterizedTest
  @ValueSource(strings = {"sum(p.n::float8)", "avg(p.n::float8)"})
  void runsASubqueryOfAFloatAggregateOnceForEachKey(String value) throws SQLException {
    assertThat(numbersOuterRows(value)).isFalse();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "avg(p.n::float8) * 1.1",
        "max(p.n::real * p.n::real)",
        "stddev(p.n::float8)",
        "percentile_cont(0.5) WITHIN GROUP (ORDER BY p.n::float8)"
      })
  void runsASubqueryWithFloatArithmeticOnceForEachKey(String value) throws SQLException {
    assertThat(numbersOuterRows(value)).isFalse();
  }

  @Test
  @ExpectedToFail(
      value = "journal/bugs/checked-subquery-runs-for-each-row.md",
      withExceptions = AssertionError.class)
  void runsASubqueryWithADomainCheckOnceForEachKey() throws SQLException {
    assertThat(numbersOuterRows("avg(sqrt(p.n::float8))")).isFalse();
  }

  /** DuckDB joins a volatile subquery by the number of the outer row, which a window computes. */
  private boolean numbersOuterRows(String value) throws SQLException {
    String sql = translateCondition("0 < (SELECT %s FROM t p WHERE p.n = t.n)".formatted(value));
    try (Connection connection = DriverManager.getConnection("jdbc:duckdb:");
        Statement statement = connection.createStatement()) {
      statement.execute("CREATE TABLE t (n INTEGER)");
      try (ResultSet plan =
          statement.executeQuery(
              "SELECT json_serialize_plan(%s, optimize := false)::VARCHAR"
                  .formatted(SqlLiterals.quote(sql)))) {
        assertThat(plan.next()).isTrue();
        assertThat(plan.getString(1)).contains("LOGICAL_AGGREGATE_AND_GROUP_BY");
        return plan.getString(1).contains("LOGICAL_WINDOW");
      }
    }
  }

  private String translateCondition(String condition) {
    return translator
        .translate(Lexer.tokenize("SELECT * FROM t WHERE " + condition), List.of(), environment)
        .sql();
  }

  private static final class RecordingEnvironment implements Environment {
    final List<String> queries = new ArrayList<>();
    long reservedBytes;

    @Override
    public String encodeViewTemplate(ViewTemplate template) {
      return template.toString();
    }

    @Override
    public Optional<ViewTemplate> findViewTemplate(List<String> name) {
      return Optional.empty();
    }

    @Override
    public int evaluateOid(String lookup) {
      throw new UnsupportedOperationException(lookup);
    }

    @Override
    public Optional<String> findDependentView(
        List<String> name, Optional<String> column, List<List<String>> ignoredNames) {
      return Optional.empty();
    }

    @Override
    public Optional<Instant> findStatementTime() {
      return Optional.empty();
    }

    @Override
    public List<String> getSearchPath() {
      return List.of();
    }

    @Override
    public Optional<String> findStoredName(List<String> name) {
      return Optional.of(name.getLast());
    }

    @Override
    public int getMaxLength(List<String> name, int index) {
      return 0;
    }

    @Override
    public boolean isTable(List<String> name) {
      return true;
    }

    @Override
    public boolean hasPrimaryKey(List<String> name) {
      return false;
    }

    @Override
    public void runCheckpoint() {}

    @Override
    public void reserveMemory(long byteCount) {
      reservedBytes += byteCount;
    }

    @Override
    public ZoneId getTimeZone() {
      return ZoneId.of("Europe/Berlin");
    }

    @Override
    public List<Column> describeRelation(List<String> name) {
      return List.of(
          new Column("n", SqlType.INTEGER),
          new Column("code", SqlType.TEXT),
          new Column("ts", SqlType.TIMESTAMPTZ));
    }

    @Override
    public List<Column> describeTarget(List<String> name) {
      return describeRelation(name);
    }

    @Override
    public void recordSchemaRead(List<String> name) {}

    @Override
    public List<Column> describeQuery(String sql) {
      queries.add(sql);
      return List.of(new Column("result", SqlType.BIGINT));
    }

    @Override
    public Expression parseLiteral(String text, SqlType type) {
      return Expression.ofConstant(type.engineName() + " " + Expression.ofString(text), type, text);
    }

    @Override
    public IntervalValue parseInterval(String text) {
      return new IntervalValue(0, 0, 0);
    }
  }
}
