package dev.lockstep.query.engine;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.Resources;
import dev.lockstep.query.QueryContext;
import dev.lockstep.query.QueryResult;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.charset.StandardCharsets;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.UUID;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/**
 * Statements as BI tools and analysts write them must run in Java, with the result of DuckDB. The
 * known exceptions are marked.
 */
final class BiStatementsTest extends EngineTestBase {
  @Test
  void runsCommonStatementsInJava() throws IOException {
    createTables();
    engine = openEngine(config -> config);
    DuckDbQueryEngine fallbackEngine = openEngine(config -> config.setExecutorMemoryBytes(0));
    QueryContext context = createContext().toBuilder().setDefaultDataset("web").build();
    List<String> unexpectedExecutors = new ArrayList<>();
    for (String sql :
        Resources.readLines(Resources.getResource("bi-statements.sql"), StandardCharsets.UTF_8)) {
      try (QueryResult actual = engine.execute(context, sql, List.of());
          QueryResult expected = fallbackEngine.execute(context, sql, List.of())) {
        assertThat(actual.getColumns()).as(sql).isEqualTo(expected.getColumns());
        assertThat(actual.readAllRows()).as(sql).isEqualTo(expected.readAllRows());
        if ((actual.getStats().fallbackReason() != null) != sql.startsWith("/* fallback */")) {
          unexpectedExecutors.add(actual.getStats().fallbackReason() + ": " + sql);
        }
      }
    }
    assertThat(unexpectedExecutors).isEmpty();
  }

  private void createTables() {
    Random random = new Random(1);
    warehouse.createTable(
        "web.visits",
        "visit_id BIGINT, user_id INTEGER, session_id UUID, created_at TIMESTAMPTZ, country VARCHAR, path VARCHAR, is_mobile BOOLEAN, latency_ms INTEGER, revenue DECIMAL(10,2), properties JSON");
    warehouse.insert(
        "web.visits",
        IntStream.range(0, 1_000)
            .mapToObj(
                i ->
                    TestWarehouse.row(
                        (long) i,
                        random.nextInt(50),
                        new UUID(0, random.nextInt(200)),
                        NOW.minusSeconds(i * 3_333L).plusNanos(random.nextInt(1_000_000) * 1_000L),
                        Arrays.asList("DE", "US", "US", "JP", null).get(i % 5),
                        List.of("/", "/docs/a", "/Docs/admin", "/pricing").get(i % 4),
                        i % 3 == 0,
                        1 + random.nextInt(2_000),
                        BigDecimal.valueOf(random.nextInt(10_000), 2),
                        "{\"source\": \"s%d\", \"items\": %d}".formatted(i % 3, i % 7)))
            .toArray(Object[][]::new));
    warehouse.createTable(
        "web.users",
        "user_id INTEGER, email VARCHAR, plan VARCHAR, signed_up_at TIMESTAMPTZ, born_on DATE",
        "user_id");
    warehouse.insert(
        "web.users",
        IntStream.range(0, 45)
            .mapToObj(
                i ->
                    TestWarehouse.row(
                        i,
                        "user%d@host%d.example".formatted(i, i % 3),
                        i % 4 == 0 ? "team" : "free",
                        NOW.minusSeconds(random.nextInt(10_000_000)),
                        LocalDate.ofEpochDay(random.nextInt(-5_000, 12_000))))
            .toArray(Object[][]::new));
  }
}
