package dev.lockstep.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/**
 * Retries that read a value which only their first run could compute. Release 0.2.0 replayed them.
 */
class VolatileRetryTest extends RetryTestBase {
  private static final String JOURNAL = "journal/bugs/postgres-retry-of-random-value-is-refused.md";

  @Test
  @ExpectedToFail(value = JOURNAL, withExceptions = SQLException.class)
  void replaysACopyOfARandomUuid() throws Exception {
    assertReplaysCopy("INSERT INTO names VALUES (gen_random_uuid()::text)");
  }

  @Test
  @ExpectedToFail(value = JOURNAL, withExceptions = SQLException.class)
  void replaysACopyOfTheStatementTime() throws Exception {
    assertReplaysCopy("INSERT INTO names VALUES (statement_timestamp()::text)");
  }

  @Test
  @ExpectedToFail(value = JOURNAL, withExceptions = SQLException.class)
  void replaysACopyOfARandomValueOfAView() throws Exception {
    assertReplaysCopy("INSERT INTO names TABLE random_names");
  }

  @Test
  @ExpectedToFail(value = JOURNAL, withExceptions = SQLException.class)
  void replaysACopyOfARandomValueOfANewTable() throws Exception {
    assertReplaysCopy("DROP TABLE names; CREATE TABLE names AS SELECT random()::text AS name");
  }

  private void assertReplaysCopy(String write) throws Exception {
    execute("CREATE TABLE names (name text); CREATE TABLE copies (name text)");
    execute("CREATE VIEW random_names AS SELECT random()::text");
    List<String> names = new ArrayList<>();

    assertReplays(
        client -> {
          createJob("BEGIN; " + write).runJob(client);
          names.add(query(client, "TABLE names").getFirst());
          execute(client, "INSERT INTO copies VALUES ('" + names.getLast() + "'); COMMIT");
        });

    assertThat(names).containsOnly(query("TABLE names").getFirst());
  }

  @Test
  @ExpectedToFail(value = JOURNAL, withExceptions = SQLException.class)
  void replaysAQueryBetweenTwoWritesOfATableWithARandomValue() throws Exception {
    List<String> rowCounts = new ArrayList<>();

    assertReplays(
        client -> {
          execute(client, "BEGIN; INSERT INTO times VALUES (to_timestamp(random()))");
          rowCounts.addAll(query(client, "SELECT count(*) FROM times"));
          execute(client, "INSERT INTO times VALUES (NULL); COMMIT");
        });

    assertThat(rowCounts).containsExactly("1", "1");
  }

  @Test
  @ExpectedToFail(value = JOURNAL, withExceptions = SQLException.class)
  void readsNowOfAnOutcomeWithoutAStartTime() throws Exception {
    assertReadsTimeOfOldOutcome("INSERT INTO times VALUES (now())");
  }

  @Test
  @ExpectedToFail(value = JOURNAL, withExceptions = SQLException.class)
  void readsCurrentTimestampOfAnOutcomeWithoutAStartTime() throws Exception {
    assertReadsTimeOfOldOutcome("INSERT INTO times VALUES (current_timestamp)");
  }

  @Test
  @ExpectedToFail(value = JOURNAL, withExceptions = SQLException.class)
  void readsTheTimeOfAViewOfAnOutcomeWithoutAStartTime() throws Exception {
    assertReadsTimeOfOldOutcome("INSERT INTO times SELECT * FROM clock");
  }

  @Test
  @ExpectedToFail(value = JOURNAL, withExceptions = SQLException.class)
  void readsAStagedTimeOfAnOutcomeWithoutAStartTime() throws Exception {
    assertReadsTimeOfOldOutcome(
        "CREATE TABLE staged AS SELECT now() AS ts; INSERT INTO times SELECT ts FROM staged");
  }

  private void assertReadsTimeOfOldOutcome(String writes) throws Exception {
    execute("CREATE VIEW clock AS SELECT now()");
    commitWithoutStartTime(writes.split("; ", -1));
    List<String> committedTimes = query("TABLE times");

    runWithKey(
        client -> {
          createJob("BEGIN; " + writes).runJob(client);
          assertThat(query(client, "TABLE times")).hasSize(1).isEqualTo(committedTimes);
          execute(client, "COMMIT");
        });
  }
}
