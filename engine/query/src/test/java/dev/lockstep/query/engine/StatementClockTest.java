package dev.lockstep.query.engine;

import static dev.lockstep.query.engine.TestWarehouse.row;
import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.query.QueryConfig;
import dev.lockstep.query.QueryContext;
import java.time.Instant;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Runs statements on a clock that advances by one second at every read. */
final class StatementClockTest extends EngineTestBase {
  @BeforeEach
  void createEvents() {
    AtomicLong readCount = new AtomicLong();
    engine =
        new DuckDbQueryEngine(
            QueryConfig.builder(directory.resolve("advancing")).setThreadCount(2).build(),
            warehouse.store,
            clock,
            () -> NOW.plusSeconds(readCount.getAndIncrement()));
    warehouse.createTable("f.events", "id INTEGER, ts TIMESTAMPTZ");
    warehouse.insert(
        "f.events",
        IntStream.range(0, 100).mapToObj(i -> row(i, NOW.plusSeconds(i))).toArray(Object[][]::new));
  }

  @AfterEach
  void closeEngine() throws InterruptedException {
    awaitBackgroundWork(engine);
    engine.close();
  }

  @Test
  void filtersAFallbackWithOneClockValue() {
    assertThat(query("SELECT [min(ts) = now()] FROM f.events WHERE ts >= now()"))
        .isEqualTo("[true]");
    assertThat(
            query(
                "SELECT [count(*)] FROM f.events WHERE ts + INTERVAL 1 SECOND > now()"
                    + " AND ts + INTERVAL 1 SECOND <= now() + INTERVAL 10 SECOND"))
        .isEqualTo("[10]");
  }

  @Test
  void takesTheClockValueFromTheContext() {
    Instant now = NOW.plusSeconds(42);
    QueryContext context = createContext().toBuilder().setNow(now).build();

    assertThat(query(context, "SELECT id FROM f.events WHERE ts = now()")).isEqualTo("42");
    assertThat(query(context, "SELECT [id] FROM f.events WHERE ts = now()")).isEqualTo("[42]");
  }

  @Test
  void derivesAllClockFunctionsFromOneValue() {
    assertThat(
            query(
                createContext().toBuilder().setNow(Instant.parse("2020-03-04T05:06:07Z")).build(),
                "SELECT ago(INTERVAL 1 HOUR), ago('1 day'), age(TIMESTAMP '2020-03-01'),"
                    + " localtime, current_time::VARCHAR"))
        .isEqualTo("2020-03-04T04:06:07Z,2020-03-03T05:06:07Z,3 days,05:06:07,05:06:07+00");
  }
}
