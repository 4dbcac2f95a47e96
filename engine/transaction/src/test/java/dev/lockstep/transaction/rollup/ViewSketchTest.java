package dev.lockstep.transaction.rollup;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.transaction.WarehouseTestBase;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Compares the estimates of views with exact aggregates, with and without partial aggregates. */
final class ViewSketchTest extends WarehouseTestBase {
  private static final String ESTIMATES =
      "approx_count_distinct(device) AS devices, approx_count_distinct(name) AS names,"
          + " approx_quantile(speed, 0.95) AS high, approx_quantile(meters, 0.5) AS middle,"
          + " stddev(speed + 1e9) AS deviation, variance(meters) FILTER (meters > 0) AS spread";

  /** The groups have from about 10 to 30,000 rows. */
  @BeforeEach
  void createReadings() {
    warehouse.execute(
        """
        CREATE TABLE fleet.readings AS
        SELECT floor(ln(range + 10) * 4)::INT AS tenant, range % 2 AS kind, range // 2 * 7919 AS device,
          'n' || range % 9001 AS name, exp(hash(range) % 10000 / 1000) - 50 AS speed,
          nullif((hash(-range) % 5000)::INT - 100, 7) AS meters
        FROM range(140000) ORDER BY hash(range)""",
        "CREATE MATERIALIZED VIEW fleet.summary AS SELECT tenant, %s FROM fleet.readings GROUP BY 1"
            .formatted(ESTIMATES));
  }

  private void compactReadings() {
    warehouse.compactUntilIdle(
        warehouse.createCompactor(1 << 20), "fleet.readings", Long.MAX_VALUE - 1);
  }

  /** Returns whether there are groups, and how many of them exceed each bound. */
  private List<String> countViolations(String estimates) {
    return warehouse.query(
        """
        WITH errors AS (
          SELECT abs(any_value(devices) / count(DISTINCT device) - 1) AS devices,
            abs(any_value(names) / count(DISTINCT name) - 1) AS names,
            greatest(avg((speed < high)::INT) - 0.95, 0.95 - avg((speed <= high)::INT)) AS high,
            greatest(avg((meters < middle)::INT) - 0.5, 0.5 - avg((meters <= middle)::INT)) AS middle,
            abs(any_value(deviation) / stddev(speed) - 1) AS deviation,
            abs(any_value(spread) / variance(meters) FILTER (meters > 0) - 1) AS spread
          FROM fleet.readings JOIN %s USING (tenant) GROUP BY tenant)
        SELECT count(devices + names + high + middle + deviation + spread) > 30,
          count_if(devices > 0.05), count_if(names > 0.05), count_if(high > 0.02),
          count_if(middle > 0.02), count_if(deviation > 1e-6), count_if(spread > 1e-9) FROM errors"""
            .formatted(estimates));
  }

  @Test
  void staysWithinItsBoundsWithAndWithoutPartialAggregates() {
    List<String> none = List.of("true|0|0|0|0|0|0");
    assertThat(countViolations("fleet.summary")).isEqualTo(none);

    compactReadings();
    warehouse.execute(
        "INSERT INTO fleet.readings SELECT * FROM fleet.readings WHERE device % 13 = 0");

    assertThat(warehouse.query("EXPLAIN FROM fleet.summary").toString())
        .contains("aggregated_file_count");
    assertThat(countViolations("fleet.summary")).isEqualTo(none);
    warehouse.execute("CREATE TABLE fleet.copy AS FROM fleet.summary");
    assertThat(countViolations("fleet.copy")).isEqualTo(none);
  }

  @Test
  void givesTheSameDistinctCountsHoweverTheRowsAreStored() {
    String sql = "SELECT tenant, devices, names FROM fleet.summary ORDER BY 1";
    List<String> fromRows = warehouse.query(sql);

    compactReadings();

    assertThat(warehouse.query(sql)).isEqualTo(fromRows);
  }

  @Test
  void mergesGroupsAndReadsOtherFractionsForAQueryOfTheTable() {
    compactReadings();
    String sql =
        "SELECT abs(approx_count_distinct(device) / 70000 - 1) < 0.05, abs(approx_quantile(meters, 0.1) - 400) < 100,"
            + " abs(stddev_pop(speed + 1e9) / 4400 - 1) < 0.1 FROM fleet.readings";

    assertThat(warehouse.query("EXPLAIN " + sql).toString()).contains("aggregated_file_count");
    assertThat(warehouse.query(sql)).containsExactly("true|true|true");
  }

  @Test
  void treatsNullsZerosAndInfinitiesAsItsQueryDoes() {
    String query =
        "SELECT k, approx_count_distinct(x), approx_quantile(x, 1.0) + 0, var_pop(x) FILTER (isfinite(x)) FROM fleet.odd GROUP BY k";
    warehouse.execute(
        "CREATE TABLE fleet.odd (k INT, x DOUBLE)",
        "INSERT INTO fleet.odd VALUES (1, NULL), (2, '0.0'), (2, '-0.0'), (3, 'NaN'), (3, 'Infinity'), (3, -2.5)");
    List<String> expected = warehouse.query(query + " ORDER BY k");

    warehouse.execute("CREATE MATERIALIZED VIEW fleet.odd_summary AS " + query);

    assertThat(warehouse.query("FROM fleet.odd_summary ORDER BY k")).isEqualTo(expected);
  }
}
