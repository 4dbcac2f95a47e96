package dev.lockstep.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** With {@code lockstep.version}, a retry executes its writes although it starts with a query. */
class FixedVersionRetryTest extends EndpointTestBase {
  private static final int RUN_COUNT = 2;

  private String begin;

  @BeforeEach
  void createRelations() throws SQLException {
    execute("CREATE TABLE times (ts timestamptz); CREATE VIEW clock AS SELECT now()");
    begin =
        "BEGIN; SET LOCAL lockstep.idempotency_key = '%s'; SET LOCAL lockstep.version = %s"
            .formatted(dataset, query("SELECT lockstep_version()").getFirst());
  }

  @ParameterizedTest
  @ValueSource(strings = {"SELECT now()", "TABLE clock", "SELECT now() FROM pg_class LIMIT 1"})
  void keepsTheTimeThatItHasRead(String timeQuery) throws SQLException {
    List<List<String>> writtenTimes = new ArrayList<>();

    for (int runIndex = 0; runIndex < RUN_COUNT; runIndex++) {
      execute(begin);
      List<String> time = query(timeQuery);
      execute("INSERT INTO times VALUES (now())");
      assertThat(query(timeQuery)).isEqualTo(time);
      writtenTimes.add(query("TABLE times"));
      execute("COMMIT");
    }

    assertThat(writtenTimes).containsOnly(query("TABLE times"));
  }

  @Test
  void readsNoLaterWriteAfterAQueryWithoutTheTime() throws SQLException {
    List<List<String>> results = new ArrayList<>();

    for (int runIndex = 0; runIndex < RUN_COUNT; runIndex++) {
      execute(begin);
      assertThat(query("TABLE times")).isEmpty();
      execute("INSERT INTO times VALUES (now())");
      results.add(query("SELECT ts, now() FROM times"));
      execute("UPDATE times SET ts = NULL; COMMIT");
    }

    assertThat(results.getLast()).hasSize(1).isEqualTo(results.getFirst());
  }
}
