package dev.lockstep.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.lockstep.transaction.BaseVersion;
import dev.lockstep.transaction.CommitRequest;
import dev.lockstep.transaction.Operation;
import dev.lockstep.transaction.RequestFingerprints;
import dev.lockstep.transaction.workspace.DatasetRights;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.sql.Timestamp;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.postgresql.PGStatement;

/** Repeats a job under its idempotency key, each time on a new connection. */
class RetryTest extends RetryTestBase {
  private static void withdrawAmount(Connection client, int amount) throws SQLException {
    int balance = Integer.parseInt(query(client, "SELECT balance FROM accounts").getFirst());
    execute(client, "UPDATE accounts SET balance = " + (balance - amount));
  }

  @Test
  void replaysWritesThatAreComputedFromQueriesAfterAWrite() throws Exception {
    assertReplays(
        client -> {
          execute(client, "BEGIN; INSERT INTO times VALUES (now())");
          withdrawAmount(client, 10);
          withdrawAmount(client, 5);
          execute(client, "COMMIT");
          assertThat(query(client, "SELECT balance FROM accounts")).containsExactly("85");
        });
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "INSERT INTO names VALUES (gen_random_uuid()::text)",
        "INSERT INTO names VALUES (now()::text)",
        "INSERT INTO names VALUES (statement_timestamp()::text)",
        "INSERT INTO names TABLE clock",
        "INSERT INTO names TABLE random_names",
        "INSERT INTO times VALUES (statement_timestamp()); INSERT INTO names SELECT ts::text FROM times",
        "INSERT INTO times VALUES (now()); INSERT INTO names SELECT ts::text FROM times",
        "DROP TABLE names; CREATE TABLE names AS SELECT random()::text AS name"
      })
  void readsTheCommittedValueOfAVolatileWrite(String write) throws Exception {
    execute("CREATE TABLE names (name text)");
    execute("CREATE VIEW clock AS SELECT now()::text");
    execute("CREATE VIEW random_names AS SELECT random()::text");
    List<String> names = new ArrayList<>();

    assertReplays(
        client -> {
          createJob("BEGIN; " + write).runJob(client);
          names.add(query(client, "TABLE names").getFirst());
          execute(client, "COMMIT");
        });

    assertThat(names).containsOnly(query("TABLE names").getFirst());
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void ignoresAVolatileWriteThatWasRolledBack(int id) throws Exception {
    assertReplays(
        client -> {
          execute(client, "BEGIN; SAVEPOINT before_insert");
          String insert = "INSERT INTO accounts VALUES (%d, random() * 100)".formatted(id);
          if (id == 1) {
            assertSqlState("23505", () -> execute(client, insert));
          } else {
            execute(client, insert);
          }
          execute(client, "ROLLBACK TO before_insert");
          withdrawAmount(client, 10);
          execute(client, "COMMIT");
        });

    assertThat(query("TABLE accounts")).containsExactly("1|90");
  }

  @Test
  void readsTheCommittedValueOfAVolatileWriteBeforeASavepoint() throws Exception {
    List<String> times = new ArrayList<>();

    assertReplays(
        client -> {
          execute(
              client,
              "BEGIN; INSERT INTO times VALUES (statement_timestamp()); SAVEPOINT after_insert");
          execute(
              client, "INSERT INTO times VALUES (statement_timestamp()); ROLLBACK TO after_insert");
          times.addAll(query(client, "TABLE times"));
          execute(client, "COMMIT");
        });

    assertThat(times).hasSize(2).containsOnly(query("TABLE times").getFirst());
  }

  @Test
  void readsNoLaterWriteOfATableWithAVolatileValue() throws Exception {
    List<String> rowCounts = new ArrayList<>();
    Job job =
        client -> {
          execute(client, "BEGIN; INSERT INTO times VALUES (now())");
          rowCounts.addAll(query(client, "SELECT count(*) FROM times"));
          execute(client, "INSERT INTO times VALUES (NULL); COMMIT");
        };

    assertReplays(job);

    assertThat(rowCounts).containsExactly("1", "1");
  }

  @Test
  void readsNoLaterWriteOfATableWithARandomValue() throws Exception {
    List<String> rowCounts = new ArrayList<>();
    Job job =
        client -> {
          execute(client, "BEGIN; INSERT INTO times VALUES (to_timestamp(random()))");
          rowCounts.addAll(query(client, "SELECT count(*) FROM times"));
          execute(client, "INSERT INTO times VALUES (NULL); COMMIT");
        };
    String version = runWithKey(job);

    assertThatThrownBy(() -> runWithKey(job))
        .hasFieldOrPropertyWithValue("SQLState", "22L01")
        .hasMessageContaining("has already committed as version " + version);
    assertThat(rowCounts).containsExactly("1");
    assertThat(query("SELECT count(*) FROM times")).containsExactly("2");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"now()", "current_timestamp", "localtimestamp", "current_date", "(TABLE clock)"})
  void readsTheTimeOfTheFirstRunAndNoLaterWrite(String time) throws Exception {
    execute("CREATE VIEW clock AS SELECT now()");
    List<List<String>> results = new ArrayList<>();

    assertReplays(
        client -> {
          execute(client, "BEGIN; INSERT INTO times VALUES (%s)".formatted(time));
          results.add(query(client, "SELECT ts, now() FROM times"));
          execute(
              client, "UPDATE times SET ts = NULL; ALTER TABLE times RENAME ts TO created; COMMIT");
        });

    assertThat(results.getLast()).hasSize(1).isEqualTo(results.getFirst());
  }

  @Test
  void readsTheCommittedValueOfAWriteFromASnapshotRead() throws Exception {
    List<String> counts = new ArrayList<>();

    assertReplays(
        client -> {
          execute(client, "BEGIN; SET LOCAL lockstep.snapshot_reads = on");
          execute(client, "INSERT INTO log SELECT count(*) FROM times");
          execute("INSERT INTO times VALUES (now())");
          counts.add(query(client, "TABLE log").getFirst());
          execute(client, "COMMIT");
        });

    assertThat(counts).containsExactly("0", "0");
  }

  @Test
  void namesTheCommitIfASystemQueryReadsAVolatileWrite() throws Exception {
    Job job =
        createJob(
            "BEGIN; INSERT INTO times VALUES (statement_timestamp()); SELECT ts, pg_backend_pid() FROM times; COMMIT");
    runWithKey(job);

    assertSqlState("22L01", () -> runWithKey(job));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "CREATE TABLE staged AS SELECT statement_timestamp(); TABLE staged; DROP TABLE times; ALTER TABLE staged RENAME TO times",
        "INSERT INTO times VALUES (statement_timestamp()); SELECT ts FROM times; ALTER TABLE times RENAME ts TO created",
        "CREATE TABLE pairs AS SELECT 1 AS id, statement_timestamp(); TABLE pairs; ALTER TABLE pairs DROP COLUMN id",
        "INSERT INTO log SELECT 1 + random(); SELECT 10 / id FROM log; UPDATE log SET id = 0"
      })
  void namesTheCommitIfLaterWritesBreakAQueryOfAVolatileWrite(String script) throws Exception {
    Job job = createJob("BEGIN; " + script + "; COMMIT");
    runWithKey(job);

    assertSqlState("22L01", () -> runWithKey(job));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
      INSERT INTO times VALUES (now())                | SELECT ts, pg_backend_pid() > 0 FROM times | DELETE FROM times
      CREATE TABLE staged AS SELECT now()             | TABLE staged | DROP TABLE times; ALTER TABLE staged RENAME TO times
      CREATE TABLE pairs AS SELECT 1 AS id, now()     | TABLE pairs  | ALTER TABLE pairs DROP COLUMN id
      INSERT INTO times VALUES (now()); SAVEPOINT s; INSERT INTO times VALUES (now()); ROLLBACK TO s | TABLE times | DELETE FROM times
      """)
  void replaysAQueryOfTheTimeWhateverLaterWritesDo(String writes, String select, String laterWrites)
      throws Exception {
    List<List<String>> results = new ArrayList<>();

    assertReplays(
        client -> {
          createJob("BEGIN; " + writes).runJob(client);
          results.add(query(client, select));
          createJob(laterWrites + "; COMMIT").runJob(client);
        });

    assertThat(results.getLast()).hasSize(1).isEqualTo(results.getFirst());
  }

  @Test
  void replaysAWriteThatIsComputedAfterAGuardedDivision() throws Exception {
    assertReplays(
        client -> {
          execute(client, "BEGIN; UPDATE accounts SET balance = balance / id / 2");
          withdrawAmount(client, 10);
          execute(client, "COMMIT");
        });
  }

  @Test
  void replaysWithAKeyFromSetConfig() throws Exception {
    for (int run = 0; run < 2; run++) {
      execute("BEGIN");
      query("SELECT set_config('lockstep.idempotency_key', ?, true)", dataset);
      execute("INSERT INTO times VALUES (now())");
      withdrawAmount(connection, 10);
      execute("COMMIT");
    }
    assertThat(query("SELECT balance FROM accounts")).containsExactly("90");
  }

  @Test
  @ExpectedToFail(
      value = "journal/bugs/postgres-retry-after-query.md",
      withExceptions = SQLException.class)
  void replaysAWriteThatIsComputedFromAFirstQuery() throws Exception {
    assertReplays(
        client -> {
          execute(client, "BEGIN");
          withdrawAmount(client, 10);
          execute(client, "COMMIT");
        });
  }

  @Test
  void namesTheCommitIfAWriteIsComputedFromAFirstQuery() throws Exception {
    Job job =
        client -> {
          execute(client, "BEGIN");
          withdrawAmount(client, 10);
          execute(client, "COMMIT");
        };
    String version = runWithKey(job);

    assertThatThrownBy(() -> runWithKey(job))
        .hasFieldOrPropertyWithValue("SQLState", "22L01")
        .hasMessageContaining("has already committed as version " + version)
        .hasMessageNotContaining("new key");
    assertThat(query("SELECT balance FROM accounts")).containsExactly("90");
  }

  @Test
  void namesTheCommitIfQueriesPrecedeTheKey() throws Exception {
    String rest =
        "SET LOCAL lockstep.idempotency_key = '%s'; UPDATE accounts SET balance = %d; COMMIT";
    execute("BEGIN; TABLE accounts; " + rest.formatted(dataset, 90));
    String version = getCommittedVersion(connection);

    assertThatThrownBy(() -> execute("BEGIN; TABLE accounts; " + rest.formatted(dataset, 80)))
        .hasFieldOrPropertyWithValue("SQLState", "22L01")
        .hasMessageContaining("has already committed as version " + version)
        .hasMessageNotContaining("new key");
    assertThat(query("SELECT balance FROM accounts")).containsExactly("90");
  }

  @Test
  void advisesNoNewKeyForOtherWrites() throws Exception {
    String version = runWithKey(createJob("INSERT INTO log VALUES (1)"));

    assertThatThrownBy(() -> runWithKey(createJob("INSERT INTO log VALUES (2)")))
        .hasFieldOrPropertyWithValue("SQLState", "22023")
        .hasMessageContaining("has already committed as version " + version)
        .hasMessageNotContaining("new key");
  }

  @ParameterizedTest
  @CsvSource({
    "'', COMMIT",
    "BEGIN, COMMIT",
    "BEGIN, ROLLBACK",
    "BEGIN READ ONLY, COMMIT",
    "BEGIN; SET LOCAL lockstep.idempotency_key = 'KEY', ROLLBACK"
  })
  void readsTheLatestVersionBeforeAnyWrite(String start, String end) throws Exception {
    runWithKey(createJob("INSERT INTO log VALUES (1)"));

    try (Connection client = connectWithKey()) {
      execute(client, start.replace("KEY", dataset));
      assertThat(query(client, "TABLE log")).containsExactly("1");
      execute(client, end);
    }
  }

  @Test
  void describesALoneWriteOnTheLatestVersion() throws Exception {
    try (Connection client = connectWithKey()) {
      execute(client, "CREATE TABLE s (id int)");
      try (PreparedStatement insert = client.prepareStatement("INSERT INTO s VALUES (?)")) {
        assertThat(insert.getParameterMetaData().getParameterTypeName(1)).isEqualTo("int4");
      }
    }
  }

  @Test
  void refusesToCommitOldReadsAfterARollbackOfTheKey() throws Exception {
    runWithKey(createJob("INSERT INTO log VALUES (1)"));
    execute("BEGIN; SAVEPOINT s; SET LOCAL lockstep.idempotency_key = '" + dataset + "'");
    execute("INSERT INTO log VALUES (1); ROLLBACK TO s; TABLE log");

    assertSqlState("22L01", () -> execute("COMMIT"));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "CREATE TABLE s (id int); COPY s FROM STDIN; INSERT INTO log TABLE s; DROP TABLE s",
        "CREATE TABLE s (id int PRIMARY KEY); COPY s FROM STDIN; CREATE INDEX ON s (id); DROP TABLE log; ALTER TABLE s RENAME TO log",
        "COPY log FROM STDIN; ALTER TABLE log ADD note text"
      })
  void replaysCopyWithDdl(String script) throws Exception {
    Job job = createJob("BEGIN; " + script + "; COMMIT");
    String version = runWithKey(job);

    assertThat(runWithKey(job)).isEqualTo(version);
    // The version before the commit is out of reach, as after its expiry.
    assertThat(
            runWithKey(
                client -> {
                  execute(client, "SET lockstep.min_version = " + version);
                  job.runJob(client);
                }))
        .isEqualTo(version);
    assertThat(query("SELECT id FROM log")).containsExactly("7");
  }

  @Test
  void replaysLoneCopyAfterAddedColumn() throws Exception {
    Job job = createJob("COPY log FROM STDIN");
    String version = runWithKey(job);
    execute("ALTER TABLE log ADD note text");

    assertThat(runWithKey(job)).isEqualTo(version);
    assertSqlState("22023", () -> runWithKey(createJob("COPY log FROM STDIN (NULL '7')")));
  }

  @Test
  void replaysAJobThatHandlesAnError() throws Exception {
    assertReplays(
        client -> {
          execute(client, "BEGIN; SAVEPOINT s");
          assertSqlState("23505", () -> execute(client, "INSERT INTO accounts VALUES (1, 5)"));
          execute(client, "ROLLBACK TO s");
          execute(client, "UPDATE accounts SET balance = balance + 5; COMMIT");
        });
    assertThat(query("SELECT balance FROM accounts")).containsExactly("105");
  }

  @ParameterizedTest
  @CsvSource({"true, true", "true, false", "false, true", "false, false"})
  void replaysWhetherOrNotTheDriverDescribes(boolean describesFirst, boolean isFirstLone)
      throws Exception {
    String version = runWithKey(createInsertJob(describesFirst, isFirstLone, 1));

    for (boolean isLone : List.of(true, false)) {
      assertThat(runWithKey(createInsertJob(!describesFirst, isLone, 1))).isEqualTo(version);
      assertSqlState("22023", () -> runWithKey(createInsertJob(!describesFirst, isLone, 2)));
    }
    assertThat(query("TABLE times")).hasSize(1);
  }

  private static Job createInsertJob(boolean describes, boolean isLone, long epochMillis) {
    return client -> {
      execute(client, "SET lockstep.commit_message = '" + describes + "'");
      client.setAutoCommit(isLone);
      try (PreparedStatement insert = client.prepareStatement("INSERT INTO times VALUES (?)")) {
        insert.unwrap(PGStatement.class).setPrepareThreshold(describes ? -1 : 0);
        insert.setTimestamp(1, new Timestamp(epochMillis));
        insert.executeUpdate();
      }
      client.setAutoCommit(true);
    };
  }

  @Test
  void describesAWriteWhoseTableTheCommitHasDropped() throws Exception {
    assertReplays(
        client -> {
          execute(client, "BEGIN");
          try (PreparedStatement insert = client.prepareStatement("INSERT INTO log VALUES (?)")) {
            assertThat(insert.getParameterMetaData().getParameterTypeName(1)).isEqualTo("int4");
          }
          execute(client, "DROP TABLE log; COMMIT");
        });
  }

  @ParameterizedTest
  @ValueSource(strings = {"%s", "BEGIN; %s; COMMIT"})
  void comparesTheSettingsThatAWriteUses(String wrapper) throws Exception {
    execute("CREATE SCHEMA %1$s_b; CREATE TABLE %1$s_b.times (ts timestamptz)".formatted(dataset));
    String job = "SET TimeZone = '%s'; SET search_path = missing, %s; " + wrapper;
    String insert = "INSERT INTO times VALUES ('2026-01-01 00:00')";
    runWithKey(createJob(job.formatted("UTC", dataset, insert)));

    assertSqlState("22023", () -> runWithKey(createJob(job.formatted("Japan", dataset, insert))));
    assertSqlState(
        "22023", () -> runWithKey(createJob(job.formatted("UTC", dataset + "_b", insert))));
  }

  @ParameterizedTest
  @ValueSource(strings = {"%s", "BEGIN; %s; COMMIT"})
  void ignoresTheSettingsThatNoWriteUses(String wrapper) throws Exception {
    String job = "SET TimeZone = '%s'; SET search_path = %s; " + wrapper;
    String insert = "INSERT INTO " + dataset + ".times VALUES ('2026-01-01 00:00+02'), (now())";

    assertThat(runWithKey(createJob(job.formatted("UTC", "a", insert))))
        .isEqualTo(runWithKey(createJob(job.formatted("Japan", "b", insert))));
  }

  @ParameterizedTest
  @CsvSource({"false, %s", "true, %s", "true, BEGIN; %s; COMMIT"})
  void replaysTheFingerprintsOfEarlierReleases(boolean coversOnlyWrites, String wrapper)
      throws Exception {
    String sql = "INSERT INTO log VALUES (1)";
    List<Operation> operations = List.of(createOperation(sql));
    CommitRequest request =
        new CommitRequest(
            dataset, BaseVersion.LATEST, "", operations, List.of(), DatasetRights.ALL, null);
    long version =
        endpoint
            .node()
            .getServices()
            .transactions()
            .commit(
                coversOnlyWrites
                    ? request.withWritesFingerprint(
                        RequestFingerprints.computeForWrites(operations))
                    : request)
            .version();

    assertThat(runWithKey(createJob(wrapper.formatted(sql)))).isEqualTo(Long.toString(version));
    assertSqlState("22023", () -> runWithKey(createJob(wrapper.formatted(sql + ", (2)"))));
    assertThat(query("TABLE log")).containsExactly("1");
  }

  @ParameterizedTest
  @ValueSource(strings = {"balance - 10", "balance * 9 / 10 / id"})
  void readsNoLaterWriteIfTheOutcomeHasNoStartTime(String balance) throws Exception {
    String update = "UPDATE accounts SET balance = " + balance;
    commitWithoutStartTime(update, "UPDATE accounts SET balance = 85");

    runWithKey(
        client -> {
          execute(client, "BEGIN; " + update);
          assertThat(query(client, "SELECT balance FROM accounts")).containsExactly("90");
          execute(client, "UPDATE accounts SET balance = 85; COMMIT");
        });
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "INSERT INTO times VALUES (now())",
        "INSERT INTO times VALUES (current_timestamp)",
        "INSERT INTO times SELECT * FROM clock",
        "CREATE TABLE staged AS SELECT now() AS ts; INSERT INTO times SELECT ts FROM staged"
      })
  void refusesToReadAWrittenTimeIfTheOutcomeHasNoStartTime(String writes) throws Exception {
    execute("CREATE VIEW clock AS SELECT now()");
    commitWithoutStartTime(writes.split("; ", -1));

    assertSqlState("22L01", () -> runWithKey(createJob("BEGIN; " + writes + "; TABLE times")));
  }

  @Test
  void refusesWritesAfterARollbackOfTheKey() throws SQLException {
    execute("SET lockstep.idempotency_key = '" + dataset + "'");
    execute("BEGIN; SAVEPOINT s; SET LOCAL lockstep.idempotency_key = 'undone'");
    execute("INSERT INTO log VALUES (1); ROLLBACK TO s");

    assertSqlState("25001", () -> execute("INSERT INTO log VALUES (1)"));
  }
}
