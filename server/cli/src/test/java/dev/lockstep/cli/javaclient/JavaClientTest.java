package dev.lockstep.cli.javaclient;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Iterables;
import dev.lockstep.cli.cluster.Role;
import dev.lockstep.client.ArrowResult;
import dev.lockstep.client.Committed;
import dev.lockstep.client.KeyStatus;
import dev.lockstep.client.LockstepClient;
import dev.lockstep.client.Query;
import dev.lockstep.client.QueryResult;
import dev.lockstep.client.Refused;
import dev.lockstep.client.StagedRows;
import dev.lockstep.client.StagingHandle;
import dev.lockstep.client.Transaction;
import dev.lockstep.common.ErrorCode;
import dev.lockstep.common.Futures;
import dev.lockstep.input.ArrowBatch;
import dev.lockstep.input.InputFiles;
import dev.lockstep.input.MemoryRows;
import dev.lockstep.storage.ObjectStore;
import dev.lockstep.storage.S3Config;
import dev.lockstep.storage.s3.S3ObjectStore;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.ObjectInputStream;
import java.io.ObjectOutputStream;
import java.io.Serializable;
import java.math.BigDecimal;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.Statement;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.apache.arrow.memory.BufferAllocator;
import org.apache.arrow.memory.RootAllocator;
import org.apache.arrow.vector.BigIntVector;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class JavaClientTest extends JavaClientTestBase {
  private static final String PLAIN = "id BIGINT, total BIGINT";
  private static final String KEYED = PLAIN + ", PRIMARY KEY (id)";

  @Test
  void readsOwnWritesBeforeOthersSeeThem() {
    String events = createTable(PLAIN);
    String totals = createTable(KEYED);
    try (Transaction transaction = beginTransaction("own writes")) {
      transaction.append(events, createRow(1, 5));
      transaction.append(events, createRow(2, 6));
      transaction.upsert(totals, createRow(1, 0));
      transaction.executeSql(
          "UPDATE %s SET total = (SELECT sum(total) FROM %s)".formatted(totals, events));
      assertThat(transaction.query(Query.of("SELECT total FROM " + totals)).getRows())
          .containsExactly(List.of(11L));
      transaction.overwrite(events, "id = 1", createRow(1, 7));
      transaction.delete(events, "id = 2");
      assertThat(readRows(events)).isEmpty();

      Committed committed = transaction.commit();

      assertThat(client.findOutcome("own writes").version()).hasValue(committed.version());
      assertThat(client.beginTransaction("own writes"))
          .isEqualTo(new Committed(committed.version(), true));
    }
    assertThat(readRows(events)).containsExactly(List.of(1L, 7L));
    assertThat(readRows(totals)).containsExactly(List.of(1L, 11L));
  }

  @Test
  void roundTripsValuesAndParameters() {
    String table =
        createTable(
            "a BOOLEAN, b BIGINT, c DOUBLE, d DECIMAL(30,2), e VARCHAR, f UUID, g DATE, h TIMESTAMP, i TIMESTAMPTZ, j BLOB");
    Object[] row = {
      true,
      Long.MIN_VALUE,
      Double.NaN,
      new BigDecimal("1234567890123456789012.34"),
      "Zoë 😀",
      new UUID(-1, 2),
      LocalDate.of(1969, 7, 20),
      LocalDateTime.of(2027, 1, 7, 12, 0),
      Instant.parse("2027-01-07T12:00:00.000001Z"),
      new byte[] {0, -1}
    };
    List<String> names = List.of("a", "b", "c", "d", "e", "f", "g", "h", "i", "j");

    client.runRepeatableTransaction(
        "values",
        transaction -> transaction.append(table, MemoryRows.of(names, List.<Object[]>of(row))));

    Query query =
        Query.of(
            "FROM "
                + table
                + " WHERE a = $1 AND b = $2 AND c = $3 AND d = $4 AND e = $5 AND f = $6 AND g = $7 AND h = $8 AND i = $9",
            Arrays.copyOf(row, 9));
    assertThat(Iterables.getOnlyElement(client.query(query).getRows()).toArray()).isEqualTo(row);
  }

  @Test
  void copiesArrowBatchesFromQueryToTable() throws IOException {
    String table = createTable(PLAIN);
    Query source = Query.of("SELECT range AS id FROM range(300000)");
    try (BufferAllocator allocator = new RootAllocator()) {
      try (Transaction transaction = beginTransaction("arrow");
          ArrowResult result = client.queryArrow(source, allocator)) {
        while (result.reader().loadNextBatch()) {
          transaction.append(table, ArrowBatch.of(result.reader().getVectorSchemaRoot()));
        }
        transaction.commit();
      }
      try (ArrowResult result =
          client.queryArrow(Query.of("SELECT count(DISTINCT id) FROM " + table), allocator)) {
        assertThat(result.reader().loadNextBatch()).isTrue();
        assertThat(((BigIntVector) result.reader().getVectorSchemaRoot().getVector(0)).get(0))
            .isEqualTo(300_000);
      }
    }
  }

  @Test
  void stagesAndImportsParquetFiles(@TempDir Path directory) throws Exception {
    String table = createTable(PLAIN);
    Path file = directory.resolve("a.parquet");
    try (Connection connection = DriverManager.getConnection("jdbc:duckdb:");
        Statement statement = connection.createStatement();
        ObjectStore archive =
            S3ObjectStore.open(
                S3Config.forEndpoints(
                    "s3://archive",
                    cluster.readClusterFile().getUrls(Role.STORE),
                    cluster.readClusterFile().storeCredentials()))) {
      statement.execute("COPY (SELECT 7 AS Total, 1 AS ID) TO '%s'".formatted(file));
      for (String key : List.of("own/a.parquet", "owner/a.parquet")) {
        archive.putFileIfAbsent(key, file);
      }
    }

    String write = "\"write\": [\"*\"]";
    try (LockstepClient writer = LockstepClient.create(createTokenConfig(write));
        LockstepClient importer =
            LockstepClient.create(
                createTokenConfig(
                    write + ", \"import\": [\"s3://archive/own\", \"s3://other/\"]"))) {
      assertImportDenied(writer, table, "s3://archive/own/a.parquet");
      for (String uri :
          List.of(
              "s3://archive/owner/a.parquet",
              "s3://archive/own/../owner/a.parquet",
              "s3://archive/",
              "s3://other/a.parquet")) {
        assertImportDenied(importer, table, uri);
      }
      client.runRepeatableTransaction(
          "parquet",
          transaction -> {
            transaction.append(table, InputFiles.open(file));
            transaction.importFiles(table, List.of("s3://archive/owner/a.parquet"));
          });
      importer.runRepeatableTransaction(
          "import", transaction -> transaction.importFiles(table, List.of("s3://archive/own/")));
      assertThatThrownBy(
              () ->
                  importer.runRepeatableTransaction(
                      "import",
                      transaction ->
                          transaction.importFiles(
                              table, List.of("s3://archive/own/"), ZoneId.of("Europe/Berlin"))))
          .satisfies(hasCode(ErrorCode.IDEMPOTENCY_KEY_REUSED));
    }

    assertThat(readRows(table)).hasSize(3).containsOnly(List.of(1L, 7L));
  }

  private static void assertImportDenied(LockstepClient writer, String table, String uri) {
    assertThatThrownBy(
            () ->
                writer.runRepeatableTransaction(
                    uri, transaction -> transaction.importFiles(table, List.of(uri))))
        .satisfies(hasCode(ErrorCode.PERMISSION_DENIED));
  }

  @Test
  void skipsRowsBeyondMaxFutureWhileStaging() {
    String table = createTable(KEYED);
    try (Transaction transaction = beginTransaction("max future")) {
      transaction.executeSql(
          "CREATE OR REPLACE TABLE %s (id BIGINT PRIMARY KEY, seen DATE NOT NULL) LATEST BY (seen)"
              .formatted(table));
      transaction.executeSql("ALTER TABLE %s SET MAX FUTURE INTERVAL 1 DAY".formatted(table));
      transaction.commit();
    }
    LocalDate validDay = LocalDate.of(1990, 1, 1);

    try (Transaction transaction = beginTransaction("future rows")) {
      transaction.upsert(
          table,
          MemoryRows.of(
              List.of(Map.of("id", 1, "seen", validDay), Map.of("id", 1, "seen", "2999-01-01"))));
      assertThat(transaction.getSkippedRowCount()).isOne();
      transaction.commit();
    }

    assertThat(readRows(table)).containsExactly(List.of(1L, validDay));
  }

  @Test
  void commitsOnlyTheStagedRowsThatItIsGiven() throws Exception {
    String table = createTable(KEYED);
    try (Transaction transaction = beginTransaction("tasks");
        Transaction other = beginTransaction("other tasks")) {
      StagingHandle handle = copyBySerialization(transaction.createStagingHandle(table));
      List<StagedRows> parts = new ArrayList<>();
      for (long task = 0; task < 4; task++) {
        parts.add(copyBySerialization(handle.stageRows(createRow(task % 2, task), client)));
      }
      parts.removeLast(); // A speculative task whose result was not used.

      assertThatThrownBy(() -> other.upsert(parts)).hasMessageContaining("another transaction");
      transaction.upsert(parts);
      transaction.commit();
    }
    assertThat(readRows(table)).containsExactly(List.of(0L, 2L), List.of(1L, 1L));
  }

  @SuppressWarnings({"unchecked", "BanSerializableRead"})
  private static <T extends Serializable> T copyBySerialization(T value) throws Exception {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    try (ObjectOutputStream output = new ObjectOutputStream(bytes)) {
      output.writeObject(value);
    }
    return (T) new ObjectInputStream(new ByteArrayInputStream(bytes.toByteArray())).readObject();
  }

  @Test
  void refusesOnlyTheTransactionThatReadAChangedKey() {
    String table = createTable(KEYED);
    try (Transaction sameKey = beginTransaction("same key");
        Transaction otherKey = beginTransaction("other key");
        Transaction blind = beginTransaction("blind")) {
      sameKey.upsert(table, createRow(1, 1));
      otherKey.upsert(table, createRow(2, 2));
      blind.declareNoReads();
      blind.upsert(table, createRow(1, 3));
      client.runRepeatableTransaction(
          "first", transaction -> transaction.upsert(table, createRow(1, 0)));

      assertThatThrownBy(sameKey::commit).satisfies(hasCode(ErrorCode.CONFLICT));
      otherKey.commit();
      blind.commit();
    }
    assertThat(client.beginTransaction("same key")).isInstanceOf(Refused.class);
    assertThat(readRows(table)).containsExactly(List.of(1L, 3L), List.of(2L, 2L));
  }

  @Test
  void overwriteAndDeleteConflictWithoutADeclaredRead() {
    String table = createTable(KEYED);
    try (Transaction overwrite = beginTransaction("default overwrite");
        Transaction delete = beginTransaction("default delete")) {
      overwrite.overwrite(table, "id = 1", createRow(1, 1));
      delete.delete(table, "id = 1");
      client.runRepeatableTransaction(
          "earlier upsert", transaction -> transaction.upsert(table, createRow(1, 7)));

      assertThatThrownBy(overwrite::commit).satisfies(hasCode(ErrorCode.CONFLICT));
      assertThatThrownBy(delete::commit).satisfies(hasCode(ErrorCode.CONFLICT));
    }
    assertThat(readRows(table)).containsExactly(List.of(1L, 7L));
  }

  @Test
  void queriesPreventWriteSkewWithoutDeclaredReads() {
    String table = createTable(KEYED);
    String sql = "SELECT count(*) FROM " + table + " WHERE total = $1";
    try (Transaction first = beginTransaction("skew first");
        Transaction second = beginTransaction("skew second");
        Transaction disjoint = beginTransaction("skew disjoint")) {
      assertThat(first.query(Query.of(sql, 7)).getRows()).containsExactly(List.of(0L));
      first.upsert(table, createRow(1, 7));
      second.upsert(table, createRow(2, 7));
      assertThat(second.query(Query.of(sql, 7)).getRows()).containsExactly(List.of(1L));
      assertThat(disjoint.query(Query.of(sql, 8)).getRows()).containsExactly(List.of(0L));
      disjoint.upsert(table, createRow(3, 8));

      first.commit();
      assertThatThrownBy(second::commit).satisfies(hasCode(ErrorCode.CONFLICT));
      disjoint.commit();
    }
    assertThat(readRows(table)).containsExactly(List.of(1L, 7L), List.of(3L, 8L));
  }

  @Test
  void concurrentIncrementsAreEachAppliedOnce() {
    String table = createTable(KEYED);
    Consumer<Transaction> increment =
        transaction -> {
          QueryResult result =
              transaction.query(Query.of("SELECT coalesce(max(total), 0) FROM " + table));
          transaction.upsert(
              table, createRow(1, (Long) result.getRows().getFirst().getFirst() + 1));
        };

    // Every key runs twice at the same time, like a job and its restarted copy.
    List<Committed> results =
        Futures.mapConcurrently(
            IntStream.range(0, 12).boxed().toList(),
            job -> client.runRepeatableTransaction("increment " + job / 2, increment),
            Futures.VIRTUAL_THREADS);

    assertThat(results.stream().map(Committed::version).distinct()).hasSize(6);
    assertThat(readRows(table)).containsExactly(List.of(1L, 6L));
  }

  @Test
  void refusesAKeyThatCommittedOtherRows() {
    String table = createTable(PLAIN);
    String otherTable = createTable(PLAIN);
    Consumer<Transaction> batch = transaction -> transaction.append(table, createRow(1, 1));
    Consumer<Transaction> otherRows = transaction -> transaction.append(table, createRow(2, 2));
    Consumer<Transaction> otherJob = transaction -> transaction.append(otherTable, createRow(1, 1));
    long version = client.runRepeatableTransaction("offset 1", batch).version();

    for (Consumer<Transaction> body : List.of(batch.andThen(otherRows), otherRows, otherJob)) {
      assertThatThrownBy(() -> client.runRepeatableTransaction("offset 1", body))
          .satisfies(hasCode(ErrorCode.IDEMPOTENCY_KEY_REUSED));
    }

    assertThat(client.runRepeatableTransaction("offset 1", batch))
        .isEqualTo(new Committed(version, true));
    assertThat(readRows(table)).containsExactly(List.of(1L, 1L));
    assertThat(readRows(otherTable)).isEmpty();
  }

  @Test
  void failedTransactionLeavesItsKeyUnused() {
    String table = createTable(KEYED);
    Consumer<Transaction> badValue =
        transaction -> transaction.upsert(table, MemoryRows.of(List.of(Map.of("id", "x"))));
    Consumer<Transaction> badOperation = transaction -> transaction.append(table, createRow(1, 1));

    assertThatThrownBy(() -> client.runRepeatableTransaction("bad", badValue))
        .hasMessageContainingAll(table, "row 1", "column 'id'");
    assertThatThrownBy(() -> client.runRepeatableTransaction("bad", badOperation))
        .satisfies(hasCode(ErrorCode.INVALID_REQUEST));

    assertThat(client.findOutcome("bad#0").state()).isEqualTo(KeyStatus.State.ABSENT);
    assertThat(readRows(table)).isEmpty();
  }

  @Test
  void refusesRowsStagedForADroppedTableOfTheSameName() {
    String table = createTable(PLAIN);
    try (Transaction transaction = beginTransaction("stale table")) {
      transaction.declareNoReads();
      transaction.append(table, createRow(1, 1));
      client.runRepeatableTransaction(
          "replace table",
          other -> {
            other.executeSql("DROP TABLE " + table);
            other.executeSql("CREATE TABLE %s (name VARCHAR)".formatted(table));
          });

      assertThatThrownBy(transaction::commit).satisfies(hasCode(ErrorCode.CONFLICT));
    }
    assertThat(readRows(table)).isEmpty();
  }
}
