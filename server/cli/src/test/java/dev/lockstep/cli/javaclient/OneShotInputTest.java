package dev.lockstep.cli.javaclient;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.google.common.base.Splitter;
import com.google.common.collect.Iterators;
import dev.lockstep.client.Committed;
import dev.lockstep.client.LockstepClient;
import dev.lockstep.client.Query;
import dev.lockstep.client.StagingHandle;
import dev.lockstep.client.Transaction;
import dev.lockstep.common.ErrorCode;
import dev.lockstep.input.MemoryRows;
import dev.lockstep.staging.RowSource;
import java.io.IOException;
import java.time.Duration;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Retries with rows that can be iterated only once. */
class OneShotInputTest extends JavaClientTestBase {
  private static RowSource createOneShotRows(Object... ids) {
    Iterator<Object> iterator = Iterators.forArray(ids);
    return MemoryRows.of(
        List.of("id"), () -> Iterators.transform(iterator, id -> new Object[] {id}));
  }

  private static Committed commitPartition(String table, RowSource rows) {
    return client.runTransaction(
        "partition " + table,
        transaction -> {
          StagingHandle handle = transaction.createStagingHandle(table);
          transaction.append(
              List.of(handle.stageRows(rows, cluster.readClusterFile().storeCredentials())));
        });
  }

  private static void overwriteWithConflict(String table, Supplier<RowSource> rows) {
    runWithConflict(table, transaction -> transaction.overwrite(table, "true", rows.get()));
  }

  private static RowSource wrapIterator(Iterator<Long> ids) {
    return MemoryRows.of(() -> Iterators.transform(ids, id -> Map.of("id", id)));
  }

  private static void runWithConflict(String table, Consumer<Transaction> body) {
    client.runRepeatableTransaction(
        "overwrite " + table,
        transaction -> {
          insertRivalRow(table);
          body.accept(transaction);
        });
  }

  private static void insertRivalRow(String table) {
    client.runTransaction(
        "insert " + table, other -> other.executeSql("INSERT INTO " + table + " VALUES (9)"));
  }

  @Test
  void commitsNothingFromAFunctionThatCallsCommit() {
    String table = createTable("id BIGINT");
    String key = "commit " + table;
    Consumer<Transaction> insert =
        transaction -> transaction.executeSql("INSERT INTO " + table + " VALUES (1)");
    Consumer<Transaction> insertAndCommit = insert.andThen(Transaction::commit);

    assertThatThrownBy(() -> client.runRepeatableTransaction(key, insertAndCommit))
        .isInstanceOf(IllegalStateException.class);
    assertThat(readRows(table)).isEmpty();

    client.runRepeatableTransaction(key, insert);
    assertThatThrownBy(() -> client.runRepeatableTransaction(key, insertAndCommit))
        .isInstanceOf(IllegalStateException.class);
    assertThat(readRows(table)).containsExactly(List.of(1L));
  }

  @Test
  void replaysOnlyEqualRows() {
    String table = createTable("id BIGINT");
    commitPartition(table, createOneShotRows(1L, 2L));

    assertThatThrownBy(() -> commitPartition(table, createOneShotRows(3L, 4L)))
        .satisfies(hasCode(ErrorCode.IDEMPOTENCY_KEY_REUSED));
    assertThat(commitPartition(table, createOneShotRows(1L, 2L)).replayed()).isTrue();
    RowSource listRows = MemoryRows.of(List.of(Map.of("id", 1L), Map.of("id", 2L)));
    assertThat(commitPartition(table, listRows).replayed()).isTrue();
  }

  @Test
  void commitsInputThatEachRunOpens() {
    String table = createTable("id BIGINT");

    overwriteWithConflict(table, () -> createOneShotRows(1L, 2L));

    assertThat(readRows(table)).containsExactly(List.of(1L), List.of(2L));
  }

  @Test
  void refusesInputThatAnEarlierRunConsumed() {
    RowSource rows = createOneShotRows(1L, 2L);
    Iterator<Map<String, ?>> iterator = List.<Map<String, ?>>of(Map.of("id", 1L)).iterator();

    for (Supplier<RowSource> source :
        List.<Supplier<RowSource>>of(() -> rows, () -> MemoryRows.of(() -> iterator))) {
      String table = createTable("id BIGINT");
      assertThatThrownBy(() -> overwriteWithConflict(table, source))
          .hasMessageContaining("an earlier pass has consumed rows");
      assertThat(readRows(table)).containsExactly(List.of(9L));
    }
  }

  /** No comparison of runs can tell equal items from a function that always writes one. */
  @ParameterizedTest
  @CsvSource({"1 2 3, false", "1 2 1, true", "1 1 1, true", "1 1 1, false"})
  void takesOneItemOfAnOuterIteratorAndRaisesTheConflict(String items, boolean hasQuery) {
    String table = createTable("id BIGINT");
    Iterator<String> ids = Splitter.on(' ').split(items).iterator();
    Consumer<Transaction> body =
        transaction -> {
          insertRivalRow(table);
          if (hasQuery) {
            transaction.query(Query.of("FROM " + table));
          }
          transaction.overwrite(table, "true", createOneShotRows(Long.valueOf(ids.next())));
        };

    assertThatThrownBy(() -> client.runTransaction("feed " + table, body))
        .satisfies(hasCode(ErrorCode.CONFLICT))
        .hasMessageContainingAll(table, "runRepeatableTransaction");
    assertThatThrownBy(() -> client.runTransaction("feed " + table, body))
        .satisfies(hasCode(ErrorCode.INVALID_REQUEST));

    assertThat(Iterators.size(ids)).isEqualTo(2);
    assertThat(readRows(table)).containsExactly(List.of(9L));
  }

  /** Scala and Kotlin functions also throw checked exceptions, which take the same path. */
  @Test
  void refusesASecondCallAfterAFunctionHasThrownAnError() {
    String table = createTable("id BIGINT");
    Iterator<Long> ids = List.of(1L, 2L).iterator();
    Consumer<Transaction> body =
        transaction -> {
          long id = ids.next();
          transaction.append(table, createOneShotRows(id));
          if (id == 1) {
            throw new OutOfMemoryError("injected");
          }
        };

    assertThatThrownBy(() -> client.runTransaction("feed " + table, body))
        .isInstanceOf(OutOfMemoryError.class);
    assertThatThrownBy(() -> client.runTransaction("feed " + table, body))
        .hasMessageContaining("an earlier call has run its function");
    assertThat(readRows(table)).isEmpty();
  }

  @Test
  void refusesASecondCallAfterAFunctionHasFailed() {
    String table = createTable("id BIGINT");
    Iterator<String> ids = List.of("1", "invalid", "3").iterator();
    Consumer<Transaction> body =
        transaction ->
            ids.forEachRemaining(
                id -> transaction.append(table, createOneShotRows(Long.valueOf(id))));

    assertThatThrownBy(() -> client.runTransaction("feed " + table, body))
        .isInstanceOf(NumberFormatException.class);
    assertThatThrownBy(() -> client.runTransaction("feed " + table, body))
        .hasMessageContaining("an earlier call has run its function");
    assertThat(readRows(table)).isEmpty();

    client.runRepeatableTransaction(
        "feed " + table, transaction -> transaction.append(table, createOneShotRows(1L, 3L)));
    assertThat(readRows(table)).containsExactly(List.of(1L), List.of(3L));
  }

  @Test
  void commitsRerunThatFindsItsWorkDone() {
    String table = createTable("id BIGINT");

    runWithConflict(
        table,
        transaction -> {
          if (transaction.query(Query.of("FROM " + table)).getRows().isEmpty()) {
            transaction.append(table, createOneShotRows(9L));
          }
          transaction.executeSql("INSERT INTO " + table + " VALUES (1)");
        });

    assertThat(readRows(table)).containsExactly(List.of(1L), List.of(9L));
  }

  @Test
  void replaysAFunctionThatIsNotRepeatableAfterALostResponse() throws IOException {
    String table = createTable("id BIGINT");
    Consumer<Transaction> body = transaction -> transaction.append(table, createOneShotRows(1L));
    AtomicBoolean dropsResponse = new AtomicBoolean(true);
    FaultyProxy.Fault fault =
        (request, isResponse) ->
            isResponse && request.equals("POST /v1/commits") && dropsResponse.getAndSet(false);

    try (FaultyProxy proxy = new FaultyProxy(config.urls().getFirst(), fault);
        LockstepClient proxied = connectThrough(proxy, Duration.ZERO)) {
      assertThatThrownBy(() -> proxied.runTransaction("lost " + table, body))
          .satisfies(hasCode(ErrorCode.OUTCOME_UNKNOWN));
      assertThat(proxied.runTransaction("lost " + table, body).replayed()).isTrue();
    }

    assertThat(readRows(table)).containsExactly(List.of(1L));
  }

  @Test
  void resendsTheCommitOfAFunctionThatIsNotRepeatableAfterALostRequest() throws IOException {
    String table = createTable("id BIGINT");
    Consumer<Transaction> body = transaction -> transaction.append(table, createOneShotRows(1L));
    AtomicBoolean dropsCommit = new AtomicBoolean(true);
    FaultyProxy.Fault fault =
        (request, _) -> request.equals("POST /v1/commits") && dropsCommit.get();

    try (FaultyProxy proxy = new FaultyProxy(config.urls().getFirst(), fault);
        LockstepClient proxied = connectThrough(proxy, Duration.ZERO)) {
      for (int index = 0; index < 2; index++) {
        assertThatThrownBy(() -> proxied.runTransaction("lost " + table, body))
            .satisfies(hasCode(ErrorCode.OUTCOME_UNKNOWN));
      }
      dropsCommit.set(false);
      assertThat(proxied.runTransaction("lost " + table, body).replayed()).isTrue();
    }

    assertThat(readRows(table)).containsExactly(List.of(1L));
  }

  @Test
  @ExpectedToFail(
      value = "journal/bugs/repeated-call-consumes-equal-item.md",
      withExceptions = AssertionError.class)
  void losesNoEqualItemOfAnOuterIteratorInARepeatedCall() {
    String table = createTable("id BIGINT");
    Iterator<Long> ids = List.of(1L, 1L).iterator();
    Consumer<Transaction> body =
        transaction -> transaction.append(table, createOneShotRows(ids.next()));
    client.runTransaction("feed " + table, body);

    Throwable refusal = catchThrowable(() -> client.runTransaction("feed " + table, body));

    assertThat(refusal != null || ids.hasNext()).as("the call fails or takes no item").isTrue();
  }

  @Test
  void resumesAtThePositionOfARival() {
    String table = createTable("id BIGINT");
    Consumer<Transaction> consumer =
        transaction -> {
          Long expected = transaction.listPositions("fleet").get(table);
          long offset = expected == null ? 0 : expected;
          transaction.append(table, createOneShotRows(offset));
          transaction.advancePosition("fleet", table, expected, offset + 1);
        };

    client.runRepeatableTransaction(
        "consume " + table,
        transaction -> {
          client.runTransaction("rival " + table, consumer);
          consumer.accept(transaction);
        });

    assertThat(readRows(table)).containsExactly(List.of(0L), List.of(1L));
  }

  @Test
  void refusesIteratorWrappedAgainAfterAnUnknownOutcome() throws IOException {
    String table = createTable("id BIGINT");
    Iterator<Long> ids = List.of(1L, 2L).iterator();
    Consumer<Transaction> body = transaction -> transaction.append(table, wrapIterator(ids));
    AtomicBoolean dropsCommit = new AtomicBoolean(true);

    try (FaultyProxy proxy =
            new FaultyProxy(
                config.urls().getFirst(),
                (request, _) -> request.equals("POST /v1/commits") && dropsCommit.get());
        LockstepClient proxied = connectThrough(proxy, Duration.ZERO)) {
      assertThatThrownBy(() -> proxied.runTransaction("unknown", body))
          .satisfies(hasCode(ErrorCode.OUTCOME_UNKNOWN));
      dropsCommit.set(false);
      beginTransaction("unknown#0").close(); // Waits until the first attempt has expired.

      assertThatThrownBy(() -> proxied.runTransaction("unknown", body))
          .hasMessageContaining("an earlier call has run its function");
    }
    assertThat(client.findOutcome("unknown#0").version()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void commitsOnceAfterAConflictAndALostResponse(boolean usesHandle) throws IOException {
    String table = createTable("id BIGINT");
    Consumer<Transaction> body =
        transaction -> {
          insertRivalRow(table);
          RowSource rows = createOneShotRows(1L, 2L);
          if (usesHandle) {
            StagingHandle handle = transaction.createStagingHandle(table);
            transaction.overwrite("true", List.of(handle.stageRows(rows, client)));
          } else {
            transaction.overwrite(table, "true", rows);
          }
        };
    AtomicInteger responseCount = new AtomicInteger();
    // The first response is the conflict.
    FaultyProxy.Fault fault =
        (request, isResponse) ->
            isResponse
                && request.equals("POST /v1/commits")
                && responseCount.incrementAndGet() == 2;

    try (FaultyProxy proxy = new FaultyProxy(config.urls().getFirst(), fault);
        LockstepClient proxied = connectThrough(proxy, Duration.ZERO)) {
      assertThatThrownBy(() -> proxied.runRepeatableTransaction("lost " + table, body))
          .satisfies(hasCode(ErrorCode.OUTCOME_UNKNOWN));
      assertThat(proxied.runRepeatableTransaction("lost " + table, body).replayed()).isTrue();
    }
    assertThat(readRows(table)).containsExactly(List.of(1L), List.of(2L));
  }

  @Test
  void refusesRemainderOfInputAfterAFailedPass() {
    String table = createTable("id BIGINT");
    RowSource rows = createOneShotRows(1L, "invalid", 3L);

    try (Transaction transaction = beginTransaction("remainder")) {
      assertThatThrownBy(() -> transaction.append(table, rows))
          .satisfies(hasCode(ErrorCode.INVALID_DATA));
      assertThatThrownBy(() -> transaction.append(table, rows))
          .hasMessageContaining("an earlier pass has consumed rows");
    }
  }
}
