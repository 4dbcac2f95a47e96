package dev.lockstep.transaction.rollup;

import com.google.common.collect.ImmutableMap;
import java.util.List;
import java.util.Map;

/**
 * The views and queries of {@link RollupModelTest}. No result depends on the order of rows: doubles
 * are multiples of 1/4, and {@code seq} is unique.
 */
final class RollupCases {
  static final String COLUMNS =
      "id BIGINT NOT NULL, seq BIGINT, tenant INT, kind VARCHAR, t TIMESTAMP, n SMALLINT, big BIGINT, price DECIMAL(9,2), speed DOUBLE";

  static final Map<String, String> VIEWS =
      ImmutableMap.of(
          "hourly",
              """
      SELECT tenant, date_trunc('hour', t) AS hour, count(*) AS c, sum(n) AS total, sum(big), avg(big), avg(price), sum(speed),
        min(kind), max(t), arg_max(kind, seq), arg_min(speed, seq) FILTER (WHERE n > 20), count(*) FILTER (WHERE n > 50)
      FROM d.events GROUP BY ALL""",
          "trips",
              """
      SELECT t::DATE AS day, upper(kind) AS label, sum(price * n) AS revenue, count(DISTINCT tenant) AS tenants
      FROM d.events WHERE n > 10 AND kind <> 'idle' GROUP BY ALL""",
          "totals",
              "SELECT count(speed), max(price), avg(seq), avg(big), bool_or(n > 90) FROM d.events");

  /**
   * The view that a query must use at some version, or "" if it must use none. {@code :start} and
   * {@code :end} are random times.
   */
  record Query(String expectedView, String sql) {}

  static final List<Query> QUERIES =
      List.of(
          new Query("hourly", "FROM d.hourly"),
          new Query("trips", "FROM d.trips"),
          new Query("totals", "FROM d.totals"),
          new Query(
              "hourly",
              "SELECT hour::DATE, sum(c), sum(total) FROM d.hourly WHERE hour >= :start GROUP BY 1"),
          new Query(
              "hourly",
              "SELECT sum(c), sum(total) FROM d.hourly WHERE hour >= :start AND tenant = 1"),
          new Query("hourly", "SELECT sum(c), sum(total) FROM d.hourly WHERE tenant % 2 = 5"),
          new Query("hourly", "SELECT tenant, sum(c) FROM d.hourly GROUP BY ROLLUP (1)"),
          new Query("hourly", "SELECT sum(DISTINCT c) FROM d.hourly"),
          new Query("hourly", "SELECT sum(c) FILTER (WHERE tenant = 1) FROM d.hourly"),
          new Query("hourly", "SELECT c % 2, sum(c) FROM d.hourly GROUP BY 1"),
          new Query("hourly", "SELECT sum(c) FROM d.hourly WHERE total > 5000"),
          new Query("trips", "SELECT day, sum(tenants) FROM d.trips GROUP BY 1"),
          new Query(
              "hourly",
              "SELECT min(a), max(b), sum(c), sum(d) FROM (SELECT min(kind) a, max(t) b, count(n) c, sum(price) d FROM d.events GROUP BY seq % 7)"),
          new Query(
              "hourly",
              "SELECT sum(c) FROM (SELECT count(*) c FROM d.events GROUP BY ROLLUP (tenant))"),
          new Query(
              "hourly",
              "SELECT sum(c) FROM (SELECT count(*) c FROM d.events WHERE tenant % 2 = 5)"),
          new Query(
              "hourly",
              "SELECT tenant, sum(total), max(c) FROM d.hourly WHERE hour >= :start GROUP BY 1"),
          new Query(
              "trips",
              "SELECT * FROM d.trips WHERE label = 'TRIP' AND day <= :end AND tenants > 1"),
          new Query(
              "hourly",
              "SELECT t::DATE, count(*), avg(n), avg(speed), sum(price) FROM d.events WHERE t >= :start AND t < :end GROUP BY 1"),
          new Query(
              "hourly",
              "SELECT count(*), sum(big), arg_max(kind, seq) FROM d.events WHERE t > :start AND t IS NOT NULL AND tenant IN (1, 2)"),
          new Query(
              "hourly",
              "SELECT hour(t), count(id), count(tenant), max(t) FROM d.events WHERE t BETWEEN :start AND :end GROUP BY 1"),
          new Query(
              "hourly",
              "SELECT time_bucket(INTERVAL 6 HOUR, t), count(DISTINCT tenant), min(tenant), sum(n) FILTER (WHERE tenant = 1) FROM d.events GROUP BY 1"),
          new Query(
              "hourly",
              "SELECT tenant, date_trunc('month', t), count(*) FILTER (WHERE n > 50) FROM d.events GROUP BY ROLLUP (1, 2)"),
          new Query(
              "hourly",
              "SELECT region, count(*), sum(n), max(weight) FROM d.events JOIN d.tenants USING (tenant) WHERE t <= :end GROUP BY 1"),
          new Query(
              "hourly",
              "SELECT region, count(region), avg(price) FROM d.tenants x RIGHT JOIN d.events e ON x.tenant = e.tenant AND hour(t) > weight GROUP BY 1"),
          new Query(
              "hourly",
              "SELECT a.region, b.region, sum(n) FROM d.tenants a JOIN d.events USING (tenant) LEFT JOIN d.tenants b ON b.weight = hour(t) GROUP BY ALL"),
          new Query(
              "hourly",
              "SELECT sum(n) FROM d.events WHERE tenant IN (SELECT tenant FROM d.tenants) OR hour(t) = 23"),
          new Query(
              "trips",
              "SELECT upper(kind), count(DISTINCT tenant), count(*) FROM d.events WHERE kind <> 'idle' AND t >= :start AND n > 10 GROUP BY 1"),
          new Query(
              "", "SELECT time_bucket(INTERVAL 90 MINUTE, t), count(*) FROM d.events GROUP BY 1"),
          new Query(
              "",
              "SELECT time_bucket(INTERVAL 1 HOUR, t, TIMESTAMP '2027-01-01 00:20'), count(*) FROM d.events GROUP BY 1"),
          new Query(
              "",
              "SELECT date_trunc('hour', t + INTERVAL 30 MINUTE), count(*) FROM d.events GROUP BY 1"),
          new Query("", "SELECT tenant, min(t) FROM d.events GROUP BY 1"),
          new Query("", "SELECT tenant, count(*) FILTER (WHERE n > 51) FROM d.events GROUP BY 1"),
          new Query("", "SELECT sum(tenant) FROM d.events"),
          new Query("", "SELECT sum(price * n) FROM d.events WHERE n > 9 AND kind <> 'idle'"),
          new Query("", "SELECT sum(weight) FROM d.events JOIN d.tenants USING (tenant)"),
          new Query(
              "",
              "SELECT region, count(*) FROM d.tenants LEFT JOIN d.events USING (tenant) GROUP BY 1"));

  private RollupCases() {}
}
