package dev.lockstep.query.engine;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Bounds the rows that the operators of a plan return, as EXPLAIN ANALYZE counts them. */
final class PlanCostTest extends EngineTestBase {
  private static final int TRUCK_COUNT = 100;
  private static final int TIMES_PER_FILE = 150;
  private static final int FILE_COUNT = 4;
  private static final Pattern ROW_COUNT = Pattern.compile("rows=(\\d+)");

  @BeforeEach
  void createTables() {
    engine = openEngine(config -> config.setThreadCount(1));
    warehouse.createTable("f.trucks", "id INTEGER, fleet INTEGER");
    warehouse.write(
        "f.trucks",
        warehouse.stageRows(
            "f.trucks",
            IntStream.range(0, TRUCK_COUNT).mapToObj(id -> new Object[] {id, id % 10}).toList()));
    warehouse.createTable("f.readings", "truck INTEGER, time INTEGER, speed INTEGER");
    for (int file = 0; file < FILE_COUNT; file++) {
      List<Object[]> rows = new ArrayList<>();
      for (int i = 0; i < TRUCK_COUNT * TIMES_PER_FILE; i++) {
        int time = file * TIMES_PER_FILE + i % TIMES_PER_FILE;
        rows.add(new Object[] {i / TIMES_PER_FILE, time, time == 599 ? null : time % 7});
      }
      warehouse.write("f.readings", warehouse.stageRows("f.readings", rows));
    }
  }

  @ParameterizedTest(name = "{0}")
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          filtered table last | 6000 | 6000 | SELECT count(*) FROM f.readings a JOIN f.readings b ON a.time = b.time JOIN f.trucks t ON t.id = a.truck AND t.id = b.truck WHERE fleet = 3
          OR over two tables | 20 | 100 | SELECT count(*) FROM f.readings JOIN f.trucks ON id = truck WHERE (fleet = 1 AND time = 5) OR (fleet = 2 AND time = 500)
          OR over groups | 100 | 200 | SELECT count(*) FROM (SELECT truck, time FROM f.readings GROUP BY ALL HAVING (time = 1 AND sum(speed) = 1) OR (time = 2 AND sum(speed) = 1))
          key of an outer join | 600 | 600 | SELECT count(*) FROM f.readings LEFT JOIN f.trucks a ON a.id = truck JOIN f.trucks b ON b.id = a.id WHERE b.fleet = 3 AND b.id + b.fleet < 10
          shared join | 20 | 6000 | WITH w AS (SELECT a.truck FROM f.readings a JOIN f.readings b USING (truck, time)) SELECT count(*) FROM (FROM f.trucks WHERE fleet = 1 AND id IN (FROM w) UNION ALL FROM f.trucks WHERE fleet = 2 AND id IN (FROM w))
          keys through a window | 5990 | 6000 | SELECT count(previous) FROM (SELECT truck, lag(time) OVER (PARTITION BY truck ORDER BY time) AS previous FROM f.readings) JOIN f.trucks ON id = truck WHERE fleet = 3
          LATERAL | 5990 | 10 | SELECT sum(time) FROM f.trucks, LATERAL (FROM f.readings WHERE truck = id ORDER BY time DESC LIMIT 1) WHERE fleet = 3
          QUALIFY | 119700 | 200 | SELECT sum(time) FROM (FROM f.readings QUALIFY row_number() OVER (PARTITION BY truck ORDER BY time DESC) <= 2)
          DISTINCT ON | 200 | 100 | SELECT sum(time) FROM (SELECT DISTINCT ON (truck) time FROM f.readings WHERE speed = 2 ORDER BY truck, time)
          arg_max of NULL | 30 | 20 | SELECT sum(speed) FROM (SELECT arg_max(speed, time) AS speed FROM f.readings JOIN f.trucks ON id = truck WHERE fleet = 3 GROUP BY id)
          """)
  void returnsFewRowsFromEachOperator(String name, String expected, long maxRowCount, String sql) {
    assertRowCounts(expected, maxRowCount, sql);
  }

  private void assertRowCounts(String expected, long maxRowCount, String sql) {
    assertThat(query(sql)).isEqualTo(expected);

    String plan = query("EXPLAIN ANALYZE " + sql);

    assertThat(plan).endsWith("executor java");
    assertThat(ROW_COUNT.matcher(plan).results().map(match -> Long.valueOf(match.group(1))))
        .as(plan)
        .allMatch(rowCount -> rowCount <= maxRowCount);
  }

  @Test
  void buildsOnASmallTableIfTheSampleOfALargeOneHasNoMatch() {
    // Decodes the columns. No sampled block has a row of truck 1.
    assertThat(query("SELECT count(truck + time) FROM f.readings")).isEqualTo("60000");
    warehouse.createTable("f.times", "time INTEGER");
    warehouse.write(
        "f.times",
        warehouse.stageRows(
            "f.times", IntStream.range(0, 20).mapToObj(time -> new Object[] {time}).toList()));

    assertRowCounts(
        "20", 20, "SELECT count(*) FROM f.readings JOIN f.times USING (time) WHERE truck = 1");
  }

  @Test
  void readsOlderFilesOnlyForAKeyWithoutANewerRow() {
    String sql = "SELECT sum(time) FROM (SELECT max(time) AS time FROM f.readings GROUP BY truck)";
    assertThat(query("SELECT count(truck + time) FROM f.readings")).isEqualTo("60000");
    assertThat(getStats(sql).cacheHitCount()).isEqualTo(1);

    delete("f.readings", "truck = 7 AND time >= 400");

    assertThat(query(sql)).isEqualTo(String.valueOf(99 * 599 + 399));
    assertThat(getStats(sql).cacheHitCount()).isEqualTo(2);
  }
}
