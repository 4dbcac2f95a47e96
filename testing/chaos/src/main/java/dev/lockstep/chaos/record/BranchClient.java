package dev.lockstep.chaos.record;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.joining;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.collect.Maps;
import com.google.common.util.concurrent.Uninterruptibles;
import dev.lockstep.chaos.history.Call;
import dev.lockstep.chaos.history.Event.Audit;
import dev.lockstep.chaos.history.Selector;
import dev.lockstep.format.schema.Identifiers;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Queue;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiConsumer;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Corrects rows on branches beside late appends, reverts some appends, and audits all reads. Each
 * batch has one row in each bucket, and a correction increments the amounts of one bucket.
 * Thread-safe.
 */
final class BranchClient {
  private static final int BUCKET_COUNT = 3;

  /** Eight recorders then stay within the limit of a warehouse, however long a fault lasts. */
  private static final int MAX_OPEN_BRANCH_COUNT = 8;

  private record RowKey(long batch, int bucket) {}

  /** A commit that has changed the table. */
  private sealed interface Write {}

  private record Append(long batch) implements Write {}

  private record Revert(long batch) implements Write {}

  private record Correction(long baseVersion, int bucket) implements Write {}

  /** A read of the table, or of the branch that has {@code correction}. */
  private record Read(Response response, @Nullable Correction correction) {}

  /** The outcome of a publication or a revert. */
  private record Decision(Write write, Response response) {}

  private final Session session;
  private final CountDownLatch stopped;
  private final String dataset;
  private final Semaphore branchPermits = new Semaphore(MAX_OPEN_BRANCH_COUNT);
  private final AtomicLong nextBatch = new AtomicLong();
  private final NavigableMap<Long, Write> writesByVersion = new ConcurrentSkipListMap<>();
  private final Queue<Read> reads = new ConcurrentLinkedQueue<>();
  private final Queue<Decision> refusals = new ConcurrentLinkedQueue<>();

  /** A client that waits continues at once when {@code stopped} opens. */
  BranchClient(Session session, CountDownLatch stopped) {
    this.session = session;
    this.stopped = stopped;
    this.dataset = Identifiers.quote(session.generateName());
  }

  void createTable(RandomGenerator random) {
    Response response =
        session.commitWithRetries(
            random,
            Requests.encodeSqlCommit(
                "CREATE SCHEMA " + dataset,
                "CREATE TABLE %s.readings (batch BIGINT, bucket BIGINT, amount BIGINT)"
                    .formatted(dataset),
                "CREATE MATERIALIZED VIEW %1$s.totals AS SELECT bucket, count(*), sum(batch * amount) FROM %1$s.readings GROUP BY bucket"
                    .formatted(dataset)));
    recordAudit(response.call().isSuccess(), "creating the table", response);
  }

  void appendAndRead(RandomGenerator random) {
    long batch = nextBatch.incrementAndGet();
    String sql =
        "INSERT INTO %s.readings SELECT %d, i, 1 FROM range(%d) AS numbers(i)"
            .formatted(dataset, batch, BUCKET_COUNT);
    submitWrite(
        random,
        Requests.encodeSqlCommit(sql),
        new Append(batch),
        (version, source) -> {
          if (source.nextInt(6) == 0) {
            waitUpTo(source, Duration.ofSeconds(3));
            submitWrite(
                source,
                Requests.encodeSqlCommit("REVERT VERSION " + version),
                new Revert(batch),
                (_, _) -> {});
          }
        });
    readTable(random, /* branch= */ null, /* correction= */ null);
  }

  /** One branch in eight outlives the retention period, and with it the history since its base. */
  void correctBucket(RandomGenerator random) {
    if (branchPermits.tryAcquire()) {
      try {
        runCorrection(random);
      } finally {
        branchPermits.release();
      }
    }
  }

  private void runCorrection(RandomGenerator random) {
    String branch = session.generateName();
    submitStep(
        random,
        Requests.encodeSqlCommit("CREATE BRANCH " + branch),
        (baseVersion, source) -> {
          Correction correction = new Correction(baseVersion, source.nextInt(BUCKET_COUNT));
          String sql =
              "UPDATE %s.readings SET amount = amount + 1 WHERE bucket = %d"
                  .formatted(dataset, correction.bucket);
          submitStep(
              source,
              Requests.encodeSqlCommit(sql).put("branch", branch),
              (_, next) -> auditAndPublish(next, branch, correction));
        });
  }

  private void auditAndPublish(RandomGenerator random, String branch, Correction correction) {
    readTable(random, branch, correction);
    waitUpTo(
        random,
        random.nextInt(8) == 0
            ? session.getConfig().retention().multipliedBy(3)
            : Duration.ofSeconds(4));
    readTable(random, branch, correction);
    session.submitCommit(
        random,
        Audit.BRANCH_CONTENTS,
        Requests.encodeSqlCommit("PUBLISH BRANCH %s KEEP NEW ROWS".formatted(branch)),
        (response, source) -> {
          if (!recordOutcome(correction, response)) {
            readTable(source, branch, correction);
            submitStep(source, Requests.encodeSqlCommit("DROP BRANCH " + branch), (_, _) -> {});
          }
        });
  }

  private void waitUpTo(RandomGenerator random, Duration maxDelay) {
    var _ =
        Uninterruptibles.awaitUninterruptibly(
            stopped, Duration.ofMillis(random.nextLong(maxDelay.toMillis())));
  }

  /** Submits a commit that must succeed and changes no table, and passes its version on. */
  private void submitStep(
      RandomGenerator random, JsonNode body, BiConsumer<Long, RandomGenerator> next) {
    session.submitCommit(
        random,
        Audit.BRANCH_CONTENTS,
        body,
        (response, source) -> {
          recordAudit(response.call().isSuccess(), body.toString(), response);
          if (response.call().isSuccess()) {
            next.accept(response.getVersion(), source);
          }
        });
  }

  private void submitWrite(
      RandomGenerator random, JsonNode body, Write write, BiConsumer<Long, RandomGenerator> next) {
    session.submitCommit(
        random,
        Audit.BRANCH_CONTENTS,
        body,
        (response, source) -> {
          if (recordOutcome(write, response)) {
            next.accept(response.getVersion(), source);
          }
        });
  }

  /** Returns whether {@code write} has committed. */
  private boolean recordOutcome(Write write, Response response) {
    if (response.call().isSuccess()) {
      writesByVersion.put(response.getVersion(), write);
    } else {
      refusals.add(new Decision(write, response));
    }
    return response.call().isSuccess();
  }

  private void readTable(
      RandomGenerator random, @Nullable String branch, @Nullable Correction correction) {
    ObjectNode page =
        Requests.encodePage(
            Selector.LATEST,
            List.of(
                "SELECT bucket, count(*), sum(abs(batch) * amount) FROM %s.readings GROUP BY bucket ORDER BY bucket"
                    .formatted(dataset),
                "FROM %s.totals ORDER BY bucket".formatted(dataset)));
    Response response =
        session.sendRequest(
            random, "POST", "/v1/query", null, branch == null ? page : page.put("branch", branch));
    if (response.call().isSuccess()) {
      reads.add(new Read(response, correction));
    } else if (!response.call().isRetryable()) {
      recordAudit(false, "reading branch=" + branch, response);
    }
  }

  /** Call it once no write is in progress. */
  void auditReads(RandomGenerator random) {
    readTable(random, /* branch= */ null, /* correction= */ null);
    NavigableMap<Long, Map<RowKey, Long>> states = replayWrites();
    for (Read read : reads) {
      Correction correction = read.correction;
      Map<RowKey, Long> amounts =
          new HashMap<>(
              getState(
                  states,
                  correction == null ? read.response.getVersion() : correction.baseVersion));
      if (correction != null) {
        amounts.replaceAll((key, amount) -> key.bucket == correction.bucket ? amount + 1 : amount);
      }
      String expectedRows = summarizeBuckets(amounts);
      recordAudit(
          read.response.body().at("/results/0/rows").toString().equals(expectedRows)
              && read.response.body().at("/results/1/rows").toString().equals(expectedRows),
          "a read with %s has rows=%s".formatted(correction, expectedRows),
          read.response);
    }
    refusals.forEach(
        refusal ->
            recordAudit(
                isJustified(refusal, states),
                refusal.write + " is refused for a reason",
                refusal.response));
  }

  /**
   * Returns the amounts by batch and bucket after each write, and audits that none had a conflict.
   */
  private NavigableMap<Long, Map<RowKey, Long>> replayWrites() {
    NavigableMap<Long, Map<RowKey, Long>> states = new TreeMap<>(Map.of(0L, Map.of()));
    writesByVersion.forEach(
        (version, write) -> {
          Map<RowKey, Long> amounts = new HashMap<>(getState(states, version));
          recordAudit(!hasConflict(write, amounts, states), write + " has no conflict", version);
          switch (write) {
            case Append(long batch) ->
                IntStream.range(0, BUCKET_COUNT)
                    .forEach(bucket -> amounts.put(new RowKey(batch, bucket), 1L));
            case Revert(long batch) -> amounts.keySet().removeIf(key -> key.batch == batch);
            case Correction(long baseVersion, int bucket) ->
                selectBucket(getState(states, baseVersion), bucket)
                    .forEach((key, amount) -> amounts.put(key, amount + 1));
          }
          states.put(version, amounts);
        });
    return states;
  }

  /** Once true, it stays true: amounts only grow, and a reverted batch never returns. */
  private static boolean hasConflict(
      Write write, Map<RowKey, Long> amounts, NavigableMap<Long, Map<RowKey, Long>> states) {
    return switch (write) {
      case Append _ -> false;
      case Revert(long batch) ->
          amounts.entrySet().stream()
              .anyMatch(row -> row.getKey().batch == batch && row.getValue() > 1);
      case Correction(long baseVersion, int bucket) ->
          !amounts
              .entrySet()
              .containsAll(selectBucket(getState(states, baseVersion), bucket).entrySet());
    };
  }

  /** A fault can delay a revert until its version has expired. */
  private static boolean isJustified(
      Decision refusal, NavigableMap<Long, Map<RowKey, Long>> states) {
    Call call = refusal.response.call();
    return call.hasError("CONFLICT")
        ? hasConflict(refusal.write, getState(states, Long.MAX_VALUE), states)
        : refusal.write instanceof Revert && call.hasError("VERSION_EXPIRED");
  }

  private static Map<RowKey, Long> getState(
      NavigableMap<Long, Map<RowKey, Long>> states, long version) {
    return requireNonNull(states.floorEntry(version)).getValue();
  }

  private static Map<RowKey, Long> selectBucket(Map<RowKey, Long> amounts, int bucket) {
    return Maps.filterKeys(amounts, key -> key.bucket == bucket);
  }

  private static String summarizeBuckets(Map<RowKey, Long> amounts) {
    return amounts.keySet().stream()
        .map(RowKey::bucket)
        .distinct()
        .sorted()
        .map(
            bucket ->
                "[%d,%d,%d]"
                    .formatted(
                        bucket,
                        selectBucket(amounts, bucket).size(),
                        selectBucket(amounts, bucket).entrySet().stream()
                            .mapToLong(row -> row.getKey().batch * row.getValue())
                            .sum()))
        .collect(joining(",", "[", "]"));
  }

  private void recordAudit(boolean passed, String expectation, Object actual) {
    session.recordEvent(
        new Audit(
            Audit.BRANCH_CONTENTS, passed, passed ? expectation : expectation + ": " + actual));
  }
}
