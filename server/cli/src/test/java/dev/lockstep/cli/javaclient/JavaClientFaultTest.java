package dev.lockstep.cli.javaclient;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.lockstep.client.Committed;
import dev.lockstep.client.LockstepClient;
import dev.lockstep.client.Query;
import dev.lockstep.client.Transaction;
import dev.lockstep.common.ErrorCode;
import dev.lockstep.common.Futures;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class JavaClientFaultTest extends JavaClientTestBase {
  /** Six requests (open, two schemas, sign, query, commit), each lost before or after arrival. */
  private static final int STEP_COUNT = 12;

  private static final String COLUMNS = "id BIGINT, total BIGINT";

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void jobThatCrashesAtAnyStepCommitsOnceAfterRestart(boolean isRepeatable) {
    String events = createTable(COLUMNS);
    String copies = createTable(COLUMNS);
    List<Long> steps = LongStream.range(0, STEP_COUNT).boxed().toList();

    // Concurrent, because each restart waits for the lease of the crashed job to expire.
    List<Committed> results =
        Futures.mapConcurrently(
            steps,
            step -> crashAndRestart(step, events, copies, isRepeatable),
            Futures.VIRTUAL_THREADS);

    assertThat(readRows(events))
        .isEqualTo(steps.stream().map(step -> List.of(step, 1L)).toList())
        .isEqualTo(readRows(copies));
    assertThat(results.subList(0, STEP_COUNT - 1)).noneMatch(Committed::replayed);
    assertThat(results.getLast().replayed()).isTrue();
  }

  private static Committed crashAndRestart(
      long crashStep, String events, String copies, boolean isRepeatable) {
    String key = "crash %s %d".formatted(events, crashStep);
    Consumer<Transaction> job =
        transaction -> {
          transaction.append(events, createRow(crashStep, 1));
          transaction.append(copies, createRow(crashStep, 1));
          // A read of the concurrent jobs' rows would conflict with their commits.
          assertThat(
                  transaction
                      .query(Query.of("FROM " + events + " WHERE id = " + crashStep))
                      .getRows())
              .containsExactly(List.of(crashStep, 1L));
        };
    AtomicInteger step = new AtomicInteger();
    Set<Boolean> signingSteps = ConcurrentHashMap.newKeySet();
    // Once the job has crashed, nothing more gets through, not even its request to abandon.
    FaultyProxy.Fault crash =
        (request, isResponse) -> {
          // The numbers of renewals and of hedged uploads depend on timing.
          boolean isRepeated =
              request.startsWith("PUT")
                  || (request.endsWith("/sign") && !signingSteps.add(isResponse));
          return (isRepeated ? step.get() : step.incrementAndGet()) > crashStep;
        };
    try (FaultyProxy proxy = new FaultyProxy(config.urls().getFirst(), crash);
        LockstepClient crashing = connectThrough(proxy, Duration.ZERO)) {
      assertThatThrownBy(() -> runJob(crashing, key, job, isRepeatable))
          .satisfies(
              hasCode(
                  crashStep >= STEP_COUNT - 2 ? ErrorCode.OUTCOME_UNKNOWN : ErrorCode.UNAVAILABLE));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return runJob(client, key, job, isRepeatable);
  }

  private static Committed runJob(
      LockstepClient runner, String key, Consumer<Transaction> job, boolean isRepeatable) {
    return isRepeatable
        ? runner.runRepeatableTransaction(key, job)
        : runner.runTransaction(key, job);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void resolvesLostCommitResponseByKey(boolean isRepeatable) throws IOException {
    String table = createTable(COLUMNS);
    AtomicInteger responseCount = new AtomicInteger();
    FaultyProxy.Fault fault =
        (request, isResponse) ->
            isResponse
                && request.equals("POST /v1/commits")
                && responseCount.incrementAndGet() <= 2;
    try (FaultyProxy proxy = new FaultyProxy(config.urls().getFirst(), fault);
        LockstepClient unlucky = connectThrough(proxy, config.retryTimeout())) {
      Consumer<Transaction> job = transaction -> transaction.append(table, createRow(1, 1));
      assertThat(runJob(unlucky, "lost response " + table, job, isRepeatable).replayed()).isTrue();
    }
    assertThat(readRows(table)).hasSize(1);
  }

  @Test
  void renewedTransactionOutlivesOneThatExpires() throws Exception {
    String table = createTable(COLUMNS);
    try (Transaction renewed = beginTransaction("renewed");
        FaultyProxy proxy =
            new FaultyProxy(config.urls().getFirst(), (request, _) -> request.startsWith("PUT"));
        LockstepClient cutOff = connectThrough(proxy, config.retryTimeout());
        Transaction expired = (Transaction) cutOff.beginTransaction("expired")) {
      renewed.append(table, createRow(1, 1));
      expired.append(table, createRow(2, 2));
      beginTransaction("expired").close(); // Waits until the cluster has discarded the first one.

      assertThatThrownBy(expired::commit).satisfies(hasCode(ErrorCode.ATTEMPT_DISCARDED));
      renewed.commit();
    }
    assertThat(readRows(table)).containsExactly(List.of(1L, 1L));
  }

  @ParameterizedTest
  @ValueSource(strings = {"node-0", "node-1"})
  void commitsOnceWhenANodeDiesDuringTheTransaction(String node) throws Exception {
    String table = createTable(COLUMNS);
    AtomicBoolean killed = new AtomicBoolean();
    try {
      client.runRepeatableTransaction(
          "kill " + node,
          transaction -> {
            transaction.append(table, createRow(1, 1));
            if (!killed.getAndSet(true)) {
              assertThatCode(() -> cluster.killProcess(node)).doesNotThrowAnyException();
            }
          });
      assertThat(readRows(table)).hasSize(1);
    } finally {
      cluster.startProcess(node);
      cluster.awaitReady(node);
    }
  }
}
