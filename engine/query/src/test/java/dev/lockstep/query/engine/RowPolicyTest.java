package dev.lockstep.query.engine;

import static dev.lockstep.query.engine.TestWarehouse.row;
import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.common.ErrorCode;
import dev.lockstep.format.filter.Filter;
import dev.lockstep.format.table.Table;
import dev.lockstep.query.InternalSession;
import dev.lockstep.query.QueryContext;
import dev.lockstep.query.QueryResult;
import dev.lockstep.query.QueryStats;
import java.math.BigDecimal;
import java.time.LocalDate;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** {@link ExecutorDifferentialTest} compares random statements of a tenant. */
final class RowPolicyTest extends EngineTestBase {
  private static final String CONDITION = "tenant = lockstep_claim('tenant')";

  @BeforeEach
  void createTable() {
    warehouse.createTable("f.t", "tenant INTEGER, n BIGINT, note VARCHAR, shared BOOLEAN");
    warehouse.insert(
        "f.t",
        row(7, 10L, "1", false),
        row(7, 20L, "2", null),
        row(8, 1L, "secret", false),
        row(8, 99L, "x", true),
        row(null, 50L, null, null));
    warehouse.editPolicy("f.t", "p", CONDITION);
  }

  private QueryContext createTenant(String claim) {
    return warehouse.createTenantContext(warehouse.getSnapshot(), Map.of("tenant", claim));
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void countsAndBoundsOnlyVisibleRows(boolean usesJava) {
    engine = openEngine(config -> usesJava ? config : config.setExecutorMemoryBytes(0));

    assertThat(query(createTenant("7"), "SELECT count(*) FROM f.t")).isEqualTo("2");
    assertThat(query(createTenant("7"), "SELECT min(n), max(n) FROM f.t")).isEqualTo("10,20");
    assertThat(query(createTenant("7"), "SELECT n FROM f.t WHERE note::INTEGER = 2"))
        .isEqualTo("20");
    assertThat(query(createTenant("7"), "SUMMARIZE f.t")).doesNotContain("secret", ",99,");
  }

  @Test
  void hidesRowsOfALargeScanFromDuckDb() {
    warehouse.createTable("f.large", "tenant INTEGER, note VARCHAR");
    List<Object[]> rows =
        IntStream.range(0, 300_000)
            .mapToObj(index -> index % 100 == 0 ? row(0, "secret") : row(index % 100, "1"))
            .toList();
    for (int file = 0; file < 8; file++) {
      warehouse.write("f.large", warehouse.stagePaddedRows("f.large", rows, 100_000));
    }
    warehouse.editPolicy("f.large", "p", "tenant >= lockstep_claim('tenant')");
    String sql = "SELECT count(*), sum(note::INTEGER) FROM f.large";

    assertThat(query(createTenant("1"), sql)).isEqualTo("2376000,2376000");
    engine = openEngine(config -> config.setExecutorMemoryBytes(0));
    assertThat(query(createTenant("1"), sql)).isEqualTo("2376000,2376000");
    assertThat(assertFails(ErrorCode.INVALID_SQL, () -> query(sql))).hasMessageContaining("secret");
  }

  @Test
  void sharesPlansAndPrunesLikeTheWrittenFilter() {
    warehouse.insert("f.t", row(100, 5L, "", false));
    String sql = "SELECT sum(n) FROM f.t";
    QueryStats written = getStats(sql + " WHERE tenant = 100");
    assertThat(query(sql)).isEqualTo("185");
    long planCount = engine.getMetrics().planCount();

    assertThat(query(createTenant("7"), sql)).isEqualTo("30");
    QueryResult result = engine.execute(createTenant("100"), sql, List.of());

    assertThat(format(result.readAllRows())).isEqualTo("5");
    assertThat(result.getStats().fileCount()).isEqualTo(written.fileCount()).isEqualTo(1);
    assertThat(engine.getMetrics().planCount()).isEqualTo(planCount);
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "7.4", " 7", "7 OR true", "7'", "4294967303", "NULL"})
  void matchesNothingForAnUnconvertibleClaim(String claim) {
    warehouse.editPolicy("f.t", "negated", "NOT (" + CONDITION + ")");
    warehouse.editPolicy("f.t", "missing", "note NOT IN (lockstep_claim('other'))");

    assertThat(query(createTenant(claim), "SELECT count(*) FROM f.t")).isEqualTo("0");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "true",
        "false",
        "shared",
        "NOT shared",
        "@ = tenant OR shared = TRUE",
        "@ < tenant",
        "NOT (tenant = @ AND n > 10)",
        "tenant NOT IN (@, -1)",
        "NOT tenant NOT IN (@, 9)",
        "NOT (note IS NOT NULL) OR (note <> 'x' AND n <= 10)"
      })
  void selectsTheRowsOfTheWrittenCondition(String condition) {
    warehouse.editPolicy("f.t", "p", null);
    warehouse.editPolicy("f.t", "p", condition.replace("@", "lockstep_claim('tenant')"));

    assertThat(query(createTenant("7"), "FROM f.t ORDER BY n"))
        .isEqualTo(query("FROM f.t WHERE " + condition.replace("@", "'7'") + " ORDER BY n"));
  }

  @Test
  void convertsAClaimToEachType() {
    Map<String, Object> valuesByType =
        Map.of(
            "SMALLINT",
            (short) 7,
            "BIGINT",
            Long.MAX_VALUE,
            "DECIMAL(9,2)",
            new BigDecimal("7.50"),
            "VARCHAR",
            "o'neil",
            "UUID",
            new UUID(-1, 2),
            "DATE",
            LocalDate.EPOCH,
            "TIMESTAMP",
            LocalDate.EPOCH.atTime(1, 2),
            "TIMESTAMPTZ",
            NOW);
    valuesByType.forEach(
        (type, value) -> {
          String table = "f.of_" + value.getClass().getSimpleName();
          warehouse.createTable(table, "tenant " + type);
          warehouse.insert(table, row(value), row((Object) null));
          warehouse.editPolicy(table, "p", CONDITION);

          assertThat(query(createTenant(value.toString()), "FROM " + table))
              .isEqualTo(value.toString());
          assertThat(query(createTenant("1-1-1-1-1"), "FROM " + table)).isEmpty();
        });
  }

  @Test
  void followsColumnsByIdIntoOldVersions() {
    QueryContext old = createTenant("10");
    warehouse.changeColumn("f.t", "tenant", "former", "INTEGER");
    warehouse.changeColumn("f.t", "n", "tenant", "BIGINT");
    assertThat(query(old, "SELECT n FROM f.t")).isEqualTo("10");

    warehouse.dropColumn("f.t", "tenant");
    warehouse.addColumn("f.t", "tenant", "BIGINT");
    assertFails(ErrorCode.TABLE_NOT_FOUND, () -> query(old, "SELECT n FROM f.t"));
  }

  @Test
  void refusesUnfilteredScansToATenant() {
    Table table = warehouse.getTable("f.t");
    try (InternalSession session = engine.openReadSession(createTenant("7"))) {
      assertFails(ErrorCode.PERMISSION_DENIED, () -> session.bindTable(table, Filter.all()));
      assertFails(
          ErrorCode.PERMISSION_DENIED,
          () -> session.bindFiles(table.getSchema().columns(), table.listEntries(Filter.all())));
    }
  }
}
