package dev.lockstep.query.engine;

import static dev.lockstep.query.engine.TestWarehouse.row;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Splitter;
import dev.lockstep.common.ErrorCode;
import dev.lockstep.common.LockstepException;
import dev.lockstep.format.schema.TableName;
import dev.lockstep.query.AccessPolicy;
import dev.lockstep.query.QueryContext;
import dev.lockstep.sql.ResultColumn;
import java.math.BigDecimal;
import java.time.LocalDateTime;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** An analysis serves every statement for which it is right, and no other. */
final class CachedAnalysisTest extends EngineTestBase {
  private static final String TWO_SCALES =
      "CASE WHEN count(*) > 5 THEN sum(fuel) ELSE sum(fuel) * 1.1 END";

  @BeforeEach
  void createTable() {
    createEvents("f.t");
  }

  private void createEvents(String name) {
    warehouse.createTable(
        name, "id BIGINT, fuel DECIMAL(10,2), ts TIMESTAMP, note VARCHAR, doc JSON, data BLOB");
    LocalDateTime ts = LocalDateTime.of(2027, 1, 7, 10, 0);
    warehouse.insert(
        name,
        row(1L, new BigDecimal("0.00"), ts, "a", "{\"v\": 50.4}", new byte[] {1, 2}),
        row(2L, new BigDecimal("1.25"), ts, "b", "{\"v\": 50}", new byte[] {3, 4}),
        row(38L, new BigDecimal("2.01"), ts, "c", "{\"v\": 7}", new byte[] {5, 6}));
  }

  private void useExecutor(boolean usesJava) {
    engine = openEngine(config -> usesJava ? config : config.setExecutorMemoryBytes(0));
  }

  private long countRequests(String sql, String expected, Object... parameters) {
    long previousCount = engine.getMetrics().duckDbRequestCount();
    assertThat(query(sql, parameters)).as(sql).isEqualTo(expected);
    return engine.getMetrics().duckDbRequestCount() - previousCount;
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          SELECT @ AS n FROM f.t WHERE id <= %d                    | 1.375 | 3.586
          SELECT count(*) FROM f.t WHERE (doc ->> 'v') = %d        | 0     | 1
          SELECT count(*) FROM f.t WHERE (doc ->> 'v') IN (7, %d)  | 1     | 2
          SELECT coalesce(max(fuel), '0.001') AS n FROM f.t WHERE id > %d | 2.010 | 0.001
          """)
  void runsARewrittenStatementInJava(String format, String first, String second) {
    useExecutor(true);
    String sql = format.replace("@", TWO_SCALES);
    assertThat(query(sql.formatted(3))).isEqualTo(first);
    assertThat(countRequests(sql.formatted(50), second)).isZero();
    assertThat(engine.getMetrics().fallbackCount()).isZero();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void sendsDuckDbOnlyTheQueryOfARepeatedFallback(boolean usesJava) {
    useExecutor(usesJava);
    warehouse.createView("f.v", "FROM f.t WHERE note <> 'z'");
    String sql = "SELECT [%s][1] AS n FROM f.v WHERE id <= %%d".formatted(TWO_SCALES);

    assertThat(countRequests(sql.formatted(7), "1.375")).isGreaterThan(1);
    assertThat(countRequests(sql.formatted(50), "3.586")).isOne();
    assertThat(countRequests(sql.formatted(1), "0.000")).isOne();
  }

  /** The first values also occur as a position, a precision, a scale or another value. */
  @ParameterizedTest
  @CsvSource({"1, 1", "38, 38", "2, 3", "5, 38", "3, 1", "2, 2"})
  void replacesOnlyTheLiteralsOfASlot(long firstLow, long firstHigh) {
    useExecutor(false);
    String sql =
        "SELECT id, %s AS n FROM f.t WHERE id >= %%s AND id <= %%s GROUP BY 1 ORDER BY 1"
            .formatted(TWO_SCALES);
    var _ = query(sql.formatted(firstLow, firstHigh));
    var _ = query(sql.formatted("$1", "$2"), firstLow, firstHigh);

    assertThat(query(sql.formatted(2, 40))).isEqualTo("2,1.375;38,2.211");
    assertThat(query(sql.formatted("$1", "$2"), 2L, 40L)).isEqualTo("2,1.375;38,2.211");
    assertThat(query(sql.formatted(1, 1))).isEqualTo("1,0.000");
  }

  /** Each value must give what it gives on an engine that has seen no other. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          SELECT count(*) FROM f.t WHERE fuel = %s | '1.25';'0.001';'1.254';'2';'2.010'
          SELECT count(*) FROM f.t WHERE id IN (%s) | '1';'1.5';'2';'1.6'
          SELECT count(*) FROM f.t WHERE ts = %s | '2027-01-07 10:00:00';'2027-01-07 10:00:00+02'
          SELECT count(*) FROM f.t WHERE data = %s | 'ab';'\\x0102';'\\x0304';'\\x0909'
          SELECT count(*) FROM f.t WHERE (id * id - 1) * 1000000000000000 + 1 > %s | 0.5;0.1234567890123456789012345;7.1234567890123456789012345
          SELECT count(*) FROM f.t WHERE (doc ->> 'v') = %s | 50;7;5000000000;5000000000000000001;50.4
          SELECT count(*) FROM f.t a, f.t b WHERE %s = 'all' OR a.id = b.id | 'all';'one';'all'
          SELECT id > %s AS k, count(*) AS n FROM f.t GROUP BY id > 1 ORDER BY 1 | 1;2;1
          SELECT max(x) FROM (SELECT (@) * CASE WHEN %s = 'on' THEN 1 END AS x FROM f.t WHERE id = 2) | 'off';'on'
          SELECT lag(ts::DATE, 1, TIMESTAMP %s) OVER (ORDER BY id) AS d FROM f.t | '2020-01-01 00:00:00';'2020-01-01 10:00:00'
          """)
  void analyzesAgainForAValueThatARuleReads(String format, String values) {
    List<String> statements =
        Splitter.on(';')
            .splitToStream(values)
            .map(format.replace("@", TWO_SCALES)::formatted)
            .toList();
    List<String> expected = new ArrayList<>();
    for (String sql : statements) {
      useExecutor(false);
      expected.add(readOutcome(sql));
    }
    assertThat(Set.copyOf(expected)).hasSizeGreaterThan(1);

    for (boolean usesJava : List.of(true, false)) {
      useExecutor(usesJava);
      assertThat(statements.stream().map(this::readOutcome)).containsExactlyElementsOf(expected);
      useExecutor(usesJava);
      assertThat(statements.reversed().stream().map(this::readOutcome))
          .containsExactlyElementsOf(expected.reversed());
    }
  }

  private String readOutcome(String sql) {
    try {
      return query(sql);
    } catch (LockstepException e) {
      return e.getCode().name();
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void keepsTheDecimalsOfALaterParameter(boolean usesJava) {
    useExecutor(usesJava);
    String sql = "SELECT coalesce(sum(fuel), $1) / nullif($2, 0) AS n FROM f.t WHERE id = 0";

    assertThat(query(sql, new BigDecimal("0.000"), 0L)).isEqualTo("null");
    assertThat(query(sql, new BigDecimal("0.001"), 1L)).isEqualTo("0.001");
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void followsTheSchemaAndTheViews(boolean usesJava) {
    useExecutor(usesJava);
    warehouse.createView("f.v", "SELECT fuel FROM f.t WHERE id = 2");
    String sql = "SELECT %s AS n FROM f.v".formatted(TWO_SCALES);
    assertThat(query(sql)).isEqualTo("1.375");

    warehouse.createView("f.v", "SELECT fuel FROM f.t WHERE id = 38");
    assertThat(query(sql)).isEqualTo("2.211");

    warehouse.dropColumn("f.t", "fuel");
    assertFails(ErrorCode.INVALID_SQL, () -> query(sql));

    warehouse.addColumn("f.t", "fuel", "DOUBLE");
    assertThat(query(sql)).isEqualTo("null");
    assertThat(engine.describeRelation(createContext(), new TableName("f", "v")))
        .containsExactly(new ResultColumn("fuel", "DOUBLE"));
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void followsTheDefaultDataset(boolean usesJava) {
    useExecutor(usesJava);
    createEvents("g.t");
    delete("g.t", "id = 38");
    String sql = "SELECT current_schema() AS s, %s AS n FROM t".formatted(TWO_SCALES);

    assertThat(query(createContext().toBuilder().setDefaultDataset("f").build(), sql))
        .isEqualTo("f,3.586");
    assertThat(query(createContext().toBuilder().setDefaultDataset("g").build(), sql))
        .isEqualTo("g,1.375");
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void followsThePoliciesAndTheRights(boolean usesJava) {
    useExecutor(usesJava);
    warehouse.createView("f.v", "FROM f.t");
    String sql = "SELECT %s AS n FROM f.v".formatted(TWO_SCALES);
    TableName view = new TableName("f", "v");
    assertThat(query(sql)).isEqualTo("3.586");
    assertThat(engine.describeRelation(createContext(), view)).hasSize(6);

    assertFails(ErrorCode.TABLE_NOT_FOUND, () -> query(createTenant("2"), sql));
    assertFails(ErrorCode.TABLE_NOT_FOUND, () -> engine.describeRelation(createTenant("2"), view));
    warehouse.editPolicy("f.t", "p", "id = lockstep_claim('tenant')");
    assertThat(query(createTenant("2"), sql)).isEqualTo("1.375");
    assertThat(query(createTenant("38"), sql)).isEqualTo("2.211");
    warehouse.editPolicy("f.t", "q", "id = 2");
    assertThat(query(createTenant("38"), sql)).isEqualTo("3.586");

    QueryContext stranger =
        QueryContext.of(warehouse.getSnapshot(), AccessPolicy.ofDatasets("g"::equals));
    assertFails(ErrorCode.PERMISSION_DENIED, () -> query(stranger, sql));
    assertFails(ErrorCode.PERMISSION_DENIED, () -> engine.describeRelation(stranger, view));
  }

  private QueryContext createTenant(String claim) {
    return warehouse.createTenantContext(warehouse.getSnapshot(), Map.of("tenant", claim));
  }
}
