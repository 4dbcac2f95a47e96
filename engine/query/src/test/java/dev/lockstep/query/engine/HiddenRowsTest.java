package dev.lockstep.query.engine;

import static dev.lockstep.query.engine.TestWarehouse.row;
import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.common.LockstepException;
import dev.lockstep.query.QueryContext;
import dev.lockstep.query.QueryResult;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** See journal/bugs/estimates-reveal-hidden-rows.md. */
final class HiddenRowsTest extends EngineTestBase {
  private static final int FILE_COUNT = 6;
  private static final int VISIBLE_ROWS_PER_FILE = 400;
  private static final int MAX_VISIBLE_SALARY = 1_000;
  private static final int MAX_SALARY = 4_000;

  /** None has a complete order, so each shows the plan and the order of its scans. */
  private static final List<String> STATEMENTS =
      List.of(
          "SELECT a.id FROM (SELECT id FROM users WHERE salary > $1 UNION ALL VALUES (1), (2), (3)) a"
              + " JOIN (VALUES (3), (2), (1), (0), (9)) b(id) ON a.id = b.id",
          "SELECT a.id FROM (SELECT id FROM users WHERE name = 'h' || $1::VARCHAR UNION ALL VALUES (1), (2)) a"
              + " JOIN (VALUES (2), (1), (0), (9)) b(id) ON a.id = b.id",
          "SELECT count(*) FROM (SELECT id FROM users WHERE salary > $1) a"
              + " JOIN (SELECT x::INTEGER AS id FROM (VALUES ('1'), ('x')) v(x)) b USING (id)",
          "SELECT a.id, b.id FROM users a JOIN users b ON a.id = b.salary"
              + " JOIN range(900, -1, -1) r(n) ON n = a.id WHERE b.salary > $1 - 900",
          "SELECT id FROM users WHERE salary < $1 ORDER BY salary // 1 DESC LIMIT 5",
          "SELECT id FROM users WHERE salary < $1 ORDER BY salary DESC LIMIT 9",
          "SELECT id FROM users WHERE salary < $1 ORDER BY salary NULLS FIRST LIMIT 1500",
          "SELECT DISTINCT ON (id % 3) id FROM users WHERE salary < $1 ORDER BY id % 3, salary DESC",
          "SELECT (CASE WHEN id > $1 THEN name ELSE '0' END)::INTEGER FROM users LIMIT 1",
          "SELECT id FROM users WHERE salary > $1 - 500",
          "SELECT salary % 7, sum(1.1::DOUBLE / (id + 1)) FROM users WHERE salary < $1 GROUP BY 1",
          "SELECT sum(balance * 2), max(name), min(salary) FROM users WHERE salary < $1");

  /** The visible rows and their order are the same for each {@code hiddenRandom}. */
  private void createTable(String dataset, long seed, Random hiddenRandom) {
    String table = dataset + ".users";
    warehouse.createTable(
        table, "tenant INTEGER, id BIGINT, salary BIGINT, name VARCHAR, balance DECIMAL(38,0)");
    Random visibleRandom = new Random(seed);
    long id = 0;
    for (int file = 0; file < FILE_COUNT; file++) {
      int maxHiddenSalary = 1 + hiddenRandom.nextInt(MAX_SALARY);
      int hiddenRatio = hiddenRandom.nextInt(4);
      BigDecimal hiddenBalance = BigDecimal.TEN.pow(hiddenRandom.nextInt(38));
      List<Object[]> rows = new ArrayList<>();
      for (int index = 0; index < VISIBLE_ROWS_PER_FILE; index++) {
        long salary = visibleRandom.nextInt(MAX_VISIBLE_SALARY / 20) * 20L;
        rows.add(row(7, id++, salary == 0 ? null : salary, "v" + id, BigDecimal.valueOf(salary)));
        for (int count = hiddenRandom.nextInt(hiddenRatio + 1); count > 0; count--) {
          long hiddenSalary = hiddenRandom.nextInt(maxHiddenSalary);
          rows.add(row(8, id, hiddenSalary, "h" + hiddenSalary, hiddenBalance));
        }
      }
      warehouse.write(
          table,
          file % 3 == 1
              ? warehouse.stagePaddedRows(table, rows, 300)
              : warehouse.stageRows(table, rows));
    }
    warehouse.editPolicy(table, "own", "tenant = lockstep_claim('tenant')");
  }

  private QueryContext createTenant(String dataset) {
    return warehouse.createTenantContext(warehouse.getSnapshot(), Map.of("tenant", "7")).toBuilder()
        .setDefaultDataset(dataset)
        .build();
  }

  private String getResponse(String dataset, String sql, Object parameter) {
    try (QueryResult result = engine.execute(createTenant(dataset), sql, List.of(parameter))) {
      return "%s %s usesJava=%s"
          .formatted(
              result.getColumns(),
              format(result.readAllRows()),
              result.getStats().fallbackReason() == null);
    } catch (LockstepException e) {
      return e.getCode() + " " + e.getMessage();
    }
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2})
  void givesEqualResponsesIfOnlyHiddenRowsDiffer(long seed) {
    Random random = new Random(seed);
    createTable("first", seed, random);
    createTable("second", seed, random);
    engine = openEngine(config -> config);
    int rowResponseCount = 0;
    for (String statement : STATEMENTS) {
      for (int run = 0; run < 8; run++) {
        // A volatile function makes DuckDB run the statement.
        String sql = run % 2 == 0 ? statement : "FROM (" + statement + ") WHERE random() < 2";
        long parameter = random.nextInt(MAX_SALARY);
        String response = getResponse("first", sql, parameter);

        assertThat(getResponse("second", sql, parameter))
            .as("%s with $1=%d", sql, parameter)
            .isEqualTo(response);
        rowResponseCount += response.contains("usesJava") ? 1 : 0;
      }
    }
    assertThat(rowResponseCount).isGreaterThan(STATEMENTS.size() * 6);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3, 4, 5})
  void returnsRowsInOneOrderWhicheverFileIsCached(int cachedFileIndex) {
    createTable("first", 1, new Random(1));
    String uncachedRows = query(createTenant("first"), "SELECT id FROM users");
    engine = openEngine(config -> config);
    int cachedId = cachedFileIndex * VISIBLE_ROWS_PER_FILE + 1;
    query("SELECT count(name) FROM first.users WHERE id = " + cachedId);

    assertThat(query(createTenant("first"), "SELECT id FROM users")).isEqualTo(uncachedRows);
  }

  @Test
  @ExpectedToFail(
      value = "journal/bugs/row-order-reveals-file-sizes.md",
      withExceptions = AssertionError.class)
  void returnsRowsInOneOrderWhateverTheSizeOfHiddenRows() {
    for (String dataset : List.of("first", "second")) {
      String table = dataset + ".users";
      warehouse.createTable(table, "tenant INTEGER, id BIGINT");
      List<Object[]> rows = List.of(row(7, 1L), row(8, 1L));
      warehouse.write(
          table,
          dataset.equals("first")
              ? warehouse.stagePaddedRows(table, rows, 2)
              : warehouse.stageRows(table, rows));
      for (long id = 2; id <= 6; id++) {
        warehouse.insert(table, row(7, id));
      }
      warehouse.editPolicy(table, "own", "tenant = lockstep_claim('tenant')");
    }

    assertThat(query(createTenant("first"), "SELECT id FROM users"))
        .isEqualTo(query(createTenant("second"), "SELECT id FROM users"));
  }

  @ParameterizedTest
  @ValueSource(strings = {"ASC", "DESC", "ASC NULLS FIRST", "DESC NULLS FIRST"})
  void returnsTheFirstRowsOfTheWrittenFilter(String direction) {
    createTable("first", 1, new Random(1));
    for (int limit : List.of(3, 1_100, 3_000)) {
      String order = " ORDER BY salary %s, id LIMIT %d".formatted(direction, limit);

      assertThat(query(createTenant("first"), "SELECT id FROM users" + order))
          .isEqualTo(query("SELECT id FROM first.users WHERE tenant = 7" + order));
    }
  }

  @Test
  void namesColumnsWithoutTheParametersOfAnEarlierStatement() {
    createTable("first", 1, new Random(1));
    for (String sql :
        List.of(
            "PIVOT users ON tenant IN (7) USING sum(salary) FILTER (WHERE name = $1), count(*) GROUP BY balance",
            "SELECT $1 IN (*COLUMNS('name')) FROM users",
            "SELECT COLUMNS('name') = $1 FROM users",
            "FROM (SELECT coalesce(*COLUMNS('name'), lower($1)) FROM users)")) {
      assertThat(getResponse("first", sql, "secret")).contains("usesJava=true");

      assertThat(getResponse("first", sql, "own")).as(sql).doesNotContain("secret");
    }
  }
}
