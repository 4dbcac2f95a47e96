package dev.lockstep.query.engine;

import static dev.lockstep.query.engine.TestWarehouse.row;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.common.ErrorCode;
import dev.lockstep.query.QueryContext;
import dev.lockstep.query.QueryResult;
import dev.lockstep.query.fragment.FragmentMetrics;
import dev.lockstep.scan.resident.ResidentLimits;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** An aggregation on several nodes gives the rows of one node, whatever happens to the others. */
final class FragmentTest extends EngineTestBase {
  private static final int FILE_COUNT = 24;
  private static final int FILE_ROW_COUNT = 100;
  private static final String TOTALS = "SELECT g, count(*), sum(n) FROM f.t GROUP BY 1 ORDER BY 1";

  private DuckDbQueryEngine worker;

  @BeforeEach
  void createTables() {
    engine =
        openEngine(config -> config.setRowsPerFragment(300).setResidentLimits(ResidentLimits.NONE));
    worker = openEngine(config -> config.setRowsPerFragment(300));
    warehouse.createTable("f.t", "id BIGINT, tenant INTEGER, g INTEGER, n BIGINT, s VARCHAR", "id");
    for (long file = 0; file < FILE_COUNT; file++) {
      int tenant = file < 20 ? 1 : 2;
      warehouse.insert(
          "f.t",
          LongStream.range(file * FILE_ROW_COUNT, (file + 1) * FILE_ROW_COUNT)
              .mapToObj(
                  id ->
                      row(
                          id,
                          tenant,
                          id % 7 == 0 ? null : (int) id % 3,
                          Long.MAX_VALUE - id,
                          "s" + id % 11))
              .toArray(Object[][]::new));
    }
    // These replace and delete rows of other nodes' files.
    warehouse.insert("f.t", row(5L, 1, 9, 1L, "new"), row(1505L, 2, 9, null, null));
    delete("f.t", "s = 's3'");
    warehouse.createTable("f.groups", "g INTEGER, name VARCHAR");
    warehouse.insert("f.groups", row(0, "a"), row(1, "b"), row(1, "c"), row(77, "unused"));
  }

  private InProcessCluster createCluster(QueryContext context) {
    return new InProcessCluster(worker, context, 8);
  }

  /** Returns the number of nodes that computed the rows. */
  private int assertSameRows(InProcessCluster cluster, QueryContext context, String sql) {
    QueryResult result = engine.execute(cluster.createCoordinatorContext(), sql, List.of());

    assertThat(format(result.readAllRows())).isNotEmpty().isEqualTo(query(context, sql));
    assertThat(result.getStats().getExecutor()).isEqualTo("java");
    assertThat(cluster.openCallCount).isZero();
    return result.getStats().nodeCount();
  }

  private int assertSameRows(InProcessCluster cluster, String sql) {
    return assertSameRows(cluster, createContext(), sql);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        TOTALS,
        "SELECT avg(id), min(s), max(s), arg_max(s, id), bool_or(g = 9), count_if(g = 1) FROM f.t",
        "SELECT count(*), sum(n), avg(n), count(DISTINCT s) FROM f.t WHERE length(s) > 99",
        "SELECT g, count(DISTINCT s) FILTER (id % 2 = 0), approx_count_distinct(s), count(*) FROM f.t GROUP BY 1 ORDER BY 1",
        "SELECT g, s, grouping(g, s), sum(id) FROM f.t GROUP BY ROLLUP (g, s) ORDER BY ALL",
        "SELECT DISTINCT s FROM f.t ORDER BY 1",
        "SELECT name, sum(id) FROM f.t LEFT JOIN f.groups USING (g) GROUP BY 1 ORDER BY 1",
        "SELECT count(*), sum(id) FROM f.t WHERE g NOT IN (SELECT g FROM f.groups)",
        "SELECT max(total) FROM (SELECT s, sum(id) AS total FROM f.t GROUP BY 1)",
        "SELECT id, s FROM f.t ORDER BY s DESC, n LIMIT 7 OFFSET 2",
        "SELECT DISTINCT ON (g) g, id FROM f.t ORDER BY g, n",
        "SELECT count(*), sum(g) FROM f.groups SEMI JOIN f.t USING (g)",
        "SELECT name, g IN (SELECT g FROM f.t) FROM f.groups ORDER BY 1"
      })
  void runsOnSeveralNodes(String sql) {
    assertThat(assertSameRows(createCluster(createContext()), sql)).isGreaterThan(2);
    assertThat(engine.getFragmentMetrics().getShardCallCount()).isZero();

    InProcessCluster sharded = createCluster(createContext());
    sharded.divideTables("g", 1, 2);
    assertThat(assertSameRows(sharded, sql)).isGreaterThan(1);
    assertThat(engine.getFragmentMetrics().getShardCallCount()).isPositive();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT count(*) FROM f.t",
        "SELECT median(id) FROM f.t",
        "SELECT sum(n) FROM f.t WHERE id < 250",
        "SELECT name, count(id) FROM f.groups LEFT JOIN f.t USING (g) GROUP BY 1 ORDER BY 1",
        "SELECT id FROM f.t ORDER BY id DESC LIMIT 5",
        "SELECT count(*), sum(a.g) FROM f.t a JOIN f.t b USING (id)",
        "SELECT sum(id) FROM (FROM f.t ORDER BY id LIMIT 900)"
      })
  void staysOnOneNode(String sql) {
    InProcessCluster cluster = createCluster(createContext());

    assertThat(assertSameRows(cluster, sql)).isOne();
    assertThat(cluster.calledNodes).isEmpty();
  }

  @Test
  void givesEachFileTheSameOwnerAgain() {
    InProcessCluster first = createCluster(createContext());
    InProcessCluster second = createCluster(createContext());
    assertSameRows(first, TOTALS);
    assertSameRows(second, "SELECT s, max(n), min(n) FROM f.t GROUP BY 1 ORDER BY 1");

    assertThat(second.calledNodes).isEqualTo(first.calledNodes);
  }

  @ParameterizedTest
  @EnumSource(names = {"UNAVAILABLE", "OVERLOADED", "INTERNAL"})
  void repeatsEachFailedFragmentOnce(ErrorCode code) {
    for (int failedCount : List.of(1, 7)) {
      InProcessCluster cluster = createCluster(createContext());
      cluster
          .listNodes()
          .subList(1, 1 + failedCount)
          .forEach(node -> cluster.errorsByNode.put(node, code));

      assertThat(assertSameRows(cluster, TOTALS)).isBetween(1, 8 - failedCount);
      // A refusal must not add load to further nodes.
      assertThat(cluster.calledNodes)
          .hasSizeLessThanOrEqualTo(code == ErrorCode.UNAVAILABLE ? 7 + failedCount : 7);
    }
    assertThat(engine.getFragmentMetrics().getFailureCount()).isGreaterThanOrEqualTo(8);
  }

  @Test
  void hedgesTheFragmentOfAFrozenNode() {
    for (String node : List.of("node-1", "node-2", "node-3")) {
      InProcessCluster cluster = createCluster(createContext());
      cluster.frozenNodes.add(node);
      long previousCount = engine.getFragmentMetrics().getHedgeCount();

      assertSameRows(cluster, TOTALS);
      assertThat(engine.getFragmentMetrics().getHedgeCount()).isEqualTo(previousCount + 1);
    }
  }

  @Test
  void cancelsItsCallsAtTheTimeout() {
    InProcessCluster cluster = createCluster(createContext());
    assertSameRows(cluster, TOTALS);
    cluster.frozenNodes.addAll(cluster.listNodes());
    QueryContext context =
        cluster.createCoordinatorContext().toBuilder().setTimeout(Duration.ofMillis(300)).build();

    assertFails(ErrorCode.LIMIT_EXCEEDED, () -> query(context, TOTALS));
    assertThat(cluster.openCallCount).isZero();
  }

  @Test
  void dividesATenantsRowsWithoutChangingTheOrderOfGroups() {
    warehouse.editPolicy("f.t", "p", "tenant = lockstep_claim('tenant')");
    String sql = "SELECT s, g, count(*), sum(n) FROM f.t GROUP BY 1, 2";

    for (String tenant : List.of("1", "2")) {
      InProcessCluster cluster = createCluster(createTenant(tenant));
      QueryContext context = cluster.createCoordinatorContext();
      assertThat(query(context, sql))
          .isEqualTo(query(createTenant(tenant), sql + " ORDER BY 1, 2"));
      // The rows of tenant 1 are no reason to divide those of tenant 2.
      assertThat(cluster.calledNodes.isEmpty()).isEqualTo(tenant.equals("2"));
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT g FROM f.t ORDER BY g LIMIT 5",
        "SELECT name FROM f.groups SEMI JOIN f.t USING (g) ORDER BY 1"
      })
  void keepsATenantsTiesAndJoinsOnOneNode(String sql) {
    warehouse.editPolicy("f.t", "p", "tenant = lockstep_claim('tenant')");
    warehouse.editPolicy("f.groups", "shared", "true");

    assertThat(assertSameRows(createCluster(createTenant("1")), createTenant("1"), sql)).isOne();
  }

  /** One file of 24 row groups, the first 20 of which have only tenant 1. */
  private void createLargeFile() {
    warehouse.createTable("f.large", "tenant INTEGER, id BIGINT");
    List<Object[]> rows =
        LongStream.range(0, 2_400).mapToObj(id -> row(id < 2_000 ? 1 : 2, id)).toList();
    warehouse.write("f.large", warehouse.stagePaddedRows("f.large", rows, 100));
  }

  @Test
  void dividesOneFileByItsRowGroups() {
    createLargeFile();
    warehouse.editPolicy("f.large", "p", "tenant = lockstep_claim('tenant')");

    for (String sql :
        List.of(
            "SELECT id % 3, count(*), sum(id) FROM f.large GROUP BY 1 ORDER BY 1",
            "SELECT count(*) FROM f.large WHERE id >= 0")) {
      assertThat(assertSameRows(createCluster(createContext()), sql)).isGreaterThan(2);
      assertThat(assertSameRows(createCluster(createTenant("1")), createTenant("1"), sql))
          .isGreaterThan(2);
      assertThat(assertSameRows(createCluster(createTenant("2")), createTenant("2"), sql)).isOne();
    }
  }

  @Test
  void reusesTheResultsOfUnchangedSlices() {
    createLargeFile();
    warehouse.editPolicy("f.large", "p", "tenant = lockstep_claim('tenant')");
    String sql =
        "SELECT id %% %d, count(*), sum(id) FROM f.large WHERE id > %d GROUP BY 1 ORDER BY 1";
    FragmentMetrics metrics = worker.getFragmentMetrics();

    // The bounds prove each of these filters.
    assertSameRows(createCluster(createContext()), sql.formatted(3, -1));
    assertSameRows(createCluster(createContext()), sql.formatted(3, -2));
    assertThat(metrics.getReuseCount()).isZero();
    assertSameRows(createCluster(createContext()), sql.formatted(3, -3));
    long reuseCount = metrics.getReuseCount();
    assertThat(reuseCount).isPositive();

    // Each node first merges these groups of its slices.
    for (int run = 0; run < 3; run++) {
      assertSameRows(
          createCluster(createContext()),
          "SELECT id % 70, avg(id), arg_min(tenant, -id), count(*) FROM f.large GROUP BY 1 ORDER BY 1");
    }
    assertThat(metrics.getReuseCount()).isEqualTo(2 * reuseCount);
    reuseCount = metrics.getReuseCount();

    assertSameRows(createCluster(createContext()), sql.formatted(4, -1));
    assertSameRows(createCluster(createContext()), sql.formatted(3, 50));
    assertSameRows(createCluster(createTenant("1")), createTenant("1"), sql.formatted(3, -1));
    delete("f.large", "id BETWEEN 700 AND 1700");
    assertSameRows(createCluster(createContext()), sql.formatted(3, -1));
    assertThat(metrics.getReuseCount()).isEqualTo(reuseCount);
  }

  @ParameterizedTest
  @EnumSource(names = {"UNAVAILABLE", "OVERLOADED"})
  void triesBothOwnersOfEachSelectedShardAndAddsNoWorkToAnOverload(ErrorCode code) {
    InProcessCluster cluster = createCluster(createContext());
    cluster.divideTables("g", 1, 2);
    cluster.listNodes().forEach(node -> cluster.errorsByNode.put(node, code));
    String sql = "SELECT g, count(*) FROM f.%s WHERE g >= 1 GROUP BY 1 ORDER BY 1";

    assertThat(assertSameRows(cluster, sql.formatted("groups"))).isOne();
    assertThat(cluster.calledNodes)
        .containsExactlyInAnyOrder("node-1", "node-2", "node-2", "node-3");
    if (code == ErrorCode.OVERLOADED) {
      assertFails(code, () -> query(cluster.createCoordinatorContext(), sql.formatted("t")));
      assertThat(cluster.openCallCount).isZero();
    } else {
      assertThat(assertSameRows(cluster, sql.formatted("t"))).isOne();
    }
  }

  @Test
  void countsOnlyTheFilesThatHoldNoOtherKey() {
    String sql = "SELECT count(*), sum(g) FROM f.t WHERE id %s";

    assertThat(assertSameRows(createCluster(createContext()), sql.formatted(">= 0")))
        .isGreaterThan(2);
    String ids =
        IntStream.range(0, FILE_COUNT)
            .mapToObj(file -> Integer.toString(file * FILE_ROW_COUNT + 9))
            .collect(joining(", ", "IN (", ")"));
    assertThat(assertSameRows(createCluster(createContext()), sql.formatted(ids))).isOne();
  }

  @Test
  void usesOnlyTheFragmentsOfNodesWithTheSamePolicies() {
    warehouse.editPolicy("f.t", "shared", "true");
    warehouse.editPolicy("f.groups", "own", "g = lockstep_claim('tenant')");
    String sql = "SELECT name, sum(id) FROM f.t JOIN f.groups USING (g) GROUP BY 1 ORDER BY 1";
    assertThat(assertSameRows(createCluster(createTenant("1")), createTenant("1"), sql))
        .isGreaterThan(2);

    InProcessCluster cluster = createCluster(createTenant("1"));
    cluster.listNodes().forEach(node -> cluster.contextsByNode.put(node, createTenant("0")));
    assertThat(assertSameRows(cluster, createTenant("1"), sql)).isOne();
    assertThat(cluster.calledNodes).isNotEmpty();
  }

  private QueryContext createTenant(String claim) {
    return warehouse.createTenantContext(warehouse.getSnapshot(), Map.of("tenant", claim));
  }

  @Test
  void stopsDividingAnAggregationWithTooManyGroups() {
    engine =
        openEngine(
            config ->
                config
                    .setRowsPerFragment(300)
                    .setExecutorMemoryBytes(64 << 10)
                    .setResidentLimits(ResidentLimits.NONE));
    String sql = "SELECT max(n) FROM (SELECT id, sum(n) AS n FROM f.t GROUP BY 1)";
    InProcessCluster first = createCluster(createContext());
    InProcessCluster second = createCluster(createContext());

    assertThat(query(first.createCoordinatorContext(), sql))
        .isEqualTo(Long.toString(Long.MAX_VALUE));
    assertThat(query(second.createCoordinatorContext(), sql))
        .isEqualTo(Long.toString(Long.MAX_VALUE));
    assertThat(first.calledNodes).isNotEmpty();
    assertThat(first.openCallCount).isZero();
    assertThat(second.calledNodes).isEmpty();
  }
}
