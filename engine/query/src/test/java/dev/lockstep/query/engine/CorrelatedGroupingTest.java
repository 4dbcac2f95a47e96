package dev.lockstep.query.engine;

import static dev.lockstep.query.engine.TestWarehouse.row;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.query.InternalSession;
import dev.lockstep.sql.ResultColumn;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The total row of ROLLUP in a correlated subquery, for an outer row that matches no row. */
final class CorrelatedGroupingTest extends EngineTestBase {
  private static final String TOTAL_QUERY =
      """
      SELECT %s
      FROM (VALUES (2)) c(id), LATERAL (
        SELECT grouping(status) AS is_total, count(*) AS order_count
        FROM f.orders WHERE customer = c.id GROUP BY ROLLUP (status))
      """;

  @BeforeEach
  void createOrders() {
    warehouse.createTable("f.orders", "customer BIGINT, status VARCHAR");
    warehouse.insert("f.orders", row(1L, "open"), row(1L, "paid"));
  }

  @Test
  void countsZeroRows() {
    assertThat(query(TOTAL_QUERY.formatted("order_count"))).isEqualTo("0");
  }

  @Test
  void marksTheTotalRow() {
    assertThat(query(TOTAL_QUERY.formatted("is_total"))).isEqualTo("1");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
    SELECT n FROM (VALUES (2)) c(id), LATERAL (%s GROUP BY GROUPING SETS ((), ())) | 0;0
    SELECT (SELECT count(*) FROM (%s GROUP BY GROUPING SETS (ROLLUP (status), ROLLUP (customer)))) FROM (VALUES (1), (2)) c(id) ORDER BY id | 5;2
    """)
  void repeatsTheTotalRow(String format, String expected) {
    String sql = format.formatted("SELECT count(*) AS n FROM f.orders WHERE customer = c.id");

    assertThat(query(sql)).isEqualTo(expected);
    engine = openEngine(config -> config.setExecutorMemoryBytes(0));
    assertThat(query(sql)).isEqualTo(expected);
  }

  @Test
  void selectsASubqueryBesideTheTotal() {
    assertThat(
            query(
                "FROM (VALUES (2)) c(id), LATERAL (SELECT (SELECT count(*) FROM f.orders WHERE"
                    + " customer < c.id), count(*) FROM f.orders WHERE customer = c.id)"))
        .isEqualTo("2,2,0");
  }

  /** {@code %1$s} is the outer row's id. With a literal for it, nothing is correlated. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT %2$s, count(DISTINCT status), max(status) %3$s",
        "SELECT %2$s, count(nullif(status, 'open')), count(*) FILTER (status = 'paid'), count(DISTINCT nullif(customer, 1)) %3$s",
        "SELECT %2$s, entropy(status), regr_count(customer, nullif(length(status), 4)) %3$s",
        "SELECT count(*) + %2$s %3$s",
        "SELECT count(*) %3$s HAVING count(*) < %2$s",
        "SELECT count(*) %3$s ORDER BY %2$s",
        "SELECT count(*) AS n, (SELECT n + 1) %3$s",
        "SELECT approx_count_distinct(status), EXISTS (FROM f.orders WHERE customer < %1$s) %3$s",
        "SELECT status, grouping(status), %2$s, count(*) %3$s GROUP BY ROLLUP (status)",
        "SELECT status, customer, %2$s, count(*) %3$s GROUP BY CUBE (status, customer)"
      })
  void matchesTheUncorrelatedQueriesBesideANestedSubquery(String format) {
    UnaryOperator<String> render =
        id ->
            format.formatted(
                id,
                "(SELECT count(*) FROM f.orders WHERE customer < %s)".formatted(id),
                "FROM f.orders WHERE customer = " + id);
    String expected =
        Stream.of("0", "1", "2")
            .map(id -> "FROM (SELECT %s), (%s)".formatted(id, render.apply(id)))
            .collect(joining(" UNION ALL ", "", " ORDER BY ALL"));
    String sql =
        "FROM (VALUES (0), (1), (2)) c(id), LATERAL (%s) ORDER BY ALL"
            .formatted(render.apply("c.id"));

    assertThat(query(sql)).isNotEmpty().isEqualTo(query(expected));
    assertThat(describeTypes(sql)).isEqualTo(describeTypes(expected));
    try (InternalSession session = engine.openSession(createContext())) {
      session.execute("CREATE TEMP TABLE t AS FROM " + session.bindSelect(sql, List.of()));
      assertThat(format(session.query("FROM t").readAllRows())).isEqualTo(query(expected));
    }
  }

  private List<String> describeTypes(String sql) {
    return engine.describe(createContext(), sql).columns().stream()
        .map(ResultColumn::type)
        .toList();
  }

  @Test
  void keepsTheNameOfACountBesideANestedSubquery() {
    assertThat(
            query(
                "SELECT \"count_star()\" FROM (VALUES (1)) c(id), LATERAL (SELECT (SELECT c.id), count(*) FROM f.orders WHERE customer = c.id)"))
        .isEqualTo("2");
  }

  @Test
  void repeatsTheTotalRowWithoutACorrelation() {
    String totals =
        "SELECT count(*) AS n FROM f.orders WHERE customer = 2 GROUP BY GROUPING SETS ((), ())";

    assertThat(query(totals)).isEqualTo("0;0");
    assertThat(query("SELECT n FROM (VALUES (2)) c(id), (%s)".formatted(totals))).isEqualTo("0;0");
    assertThat(
            query(
                "WITH w AS (%s) SELECT (SELECT count(*) FROM w WHERE n < c.id) FROM (VALUES (2)) c(id)"
                    .formatted(totals)))
        .isEqualTo("2");
  }
}
