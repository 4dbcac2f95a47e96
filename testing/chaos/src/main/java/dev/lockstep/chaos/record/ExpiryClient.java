package dev.lockstep.chaos.record;

import dev.lockstep.chaos.history.Event.Audit;
import dev.lockstep.chaos.history.Selector;
import dev.lockstep.common.MonotonicClock;
import dev.lockstep.format.schema.Identifiers;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableMap;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;

/**
 * Writes to a table with a TTL, and audits its reads. Expiry commits are in no history, so the
 * model cannot judge this table. Each commit adds an overdue row, a recent one, one without a time,
 * and one that the shortest TTL misses by {@link #CUTOFF_MARGIN}. Thread-safe.
 */
final class ExpiryClient {
  /** The rows of one kind in one read: their count, and the sum of their batch numbers. */
  private record Summary(long rowCount, long batchSum) {}

  private static final Duration MIN_INITIAL_TTL = Duration.ofDays(30);
  private static final Duration CUTOFF_MARGIN = Duration.ofHours(1);

  private final Instant nearCutoffTime = Instant.now().minus(MIN_INITIAL_TTL).plus(CUTOFF_MARGIN);
  private final long startNanos = MonotonicClock.SYSTEM.getNanos();
  private final Session session;
  private final String dataset;
  private final AtomicLong nextBatch = new AtomicLong();
  private final NavigableMap<Long, Long> batchesByVersion = new ConcurrentSkipListMap<>();
  private final Queue<Response> reads = new ConcurrentLinkedQueue<>();

  ExpiryClient(Session session) {
    this.session = session;
    this.dataset = Identifiers.quote(session.generateName());
  }

  void createTable(RandomGenerator random) {
    Response response =
        commitSql(
            random,
            "CREATE SCHEMA " + dataset,
            "CREATE TABLE %s.readings (batch BIGINT, kind BIGINT, seen TIMESTAMPTZ)"
                .formatted(dataset),
            "CREATE MATERIALIZED VIEW %1$s.totals AS SELECT kind, count(*), sum(batch) FROM %1$s.readings GROUP BY kind"
                .formatted(dataset),
            generateTtlChange(random));
    auditOutcome("creating the table", response);
  }

  void writeAndRead(RandomGenerator random) {
    long batch = nextBatch.incrementAndGet();
    session.submitCommit(
        random,
        Audit.ROW_EXPIRY,
        Requests.encodeSqlCommit(
            "INSERT INTO %1$s.readings VALUES (%2$d, 0, now() - INTERVAL 1 YEAR), (%2$d, 1, now()), (%2$d, 2, NULL), (%2$d, 3, '%3$s')"
                .formatted(dataset, batch, nearCutoffTime.truncatedTo(ChronoUnit.SECONDS))),
        (response, _) -> {
          auditOutcome("inserting rows", response);
          if (response.call().isSuccess()) {
            batchesByVersion.put(response.getVersion(), batch);
          }
        });
    if (random.nextInt(4) == 0) {
      changeTtl(random);
    }
    var _ = readTable(random);
  }

  /** Call it once no write is in progress. */
  void auditReads(RandomGenerator random) {
    changeTtl(random);
    Predicate<Response> isExpired =
        read -> read.call().isSuccess() && readSummary(read, 0).rowCount == 0;
    Response last = session.retryUntil(random, () -> readTable(random), isExpired);
    recordAudit(isExpired.test(last), "all overdue rows expire", last);
    long previousExpiredCount = 0;
    for (Response read :
        reads.stream().sorted(Comparator.comparingLong(Response::getVersion)).toList()) {
      Collection<Long> batches = batchesByVersion.headMap(read.getVersion(), true).values();
      long expiredCount = batches.size() - readSummary(read, 0).rowCount;
      boolean isExpected =
          expiredCount >= previousExpiredCount
              && readSummary(read, 0).equals(summarizeBatches(batches, expiredCount))
              && readSummary(read, 1).equals(summarizeBatches(batches, 0))
              && readSummary(read, 2).equals(summarizeBatches(batches, 0))
              && readSummary(read, 3).equals(summarizeBatches(batches, 0))
              && read.body().at("/results/0/rows").equals(read.body().at("/results/1/rows"));
      recordAudit(
          isExpected,
          "of %d commits, only the oldest lack a row, and at least %d"
              .formatted(batches.size(), previousExpiredCount),
          read);
      previousExpiredCount = Math.max(previousExpiredCount, expiredCount);
    }
  }

  private static Summary summarizeBatches(Collection<Long> batches, long skippedCount) {
    return new Summary(
        batches.size() - skippedCount,
        batches.stream().skip(skippedCount).mapToLong(Long::longValue).sum());
  }

  private static Summary readSummary(Response read, int kind) {
    return read.body()
        .at("/results/0/rows")
        .valueStream()
        .filter(row -> row.path(0).asInt() == kind)
        .map(row -> new Summary(row.path(1).asLong(), row.path(2).asLong()))
        .findFirst()
        .orElse(new Summary(0, 0));
  }

  /** A changed TTL is applied at once, whatever the retention period. */
  private void changeTtl(RandomGenerator random) {
    session.submitCommit(
        random,
        Audit.ROW_EXPIRY,
        Requests.encodeSqlCommit(generateTtlChange(random)),
        (response, _) -> auditOutcome("changing the TTL", response));
  }

  /**
   * The shortest TTL grows with the run, so that no run is too long for {@link #nearCutoffTime}.
   */
  private String generateTtlChange(RandomGenerator random) {
    long seconds =
        MIN_INITIAL_TTL.plus(MonotonicClock.SYSTEM.getElapsedSince(startNanos)).toSeconds()
            + random.nextLong(
                (random.nextBoolean() ? Duration.ofMinutes(1) : Duration.ofDays(270)).toSeconds());
    return "ALTER TABLE %s.readings SET TTL seen + INTERVAL %d SECOND".formatted(dataset, seconds);
  }

  private Response readTable(RandomGenerator random) {
    List<String> statements =
        List.of(
            "SELECT kind, count(*), sum(abs(batch)) FROM %s.readings GROUP BY kind ORDER BY kind"
                .formatted(dataset),
            "FROM %s.totals ORDER BY kind".formatted(dataset));
    Response response =
        session.sendRequest(
            random, "POST", "/v1/query", null, Requests.encodePage(Selector.LATEST, statements));
    if (response.call().isSuccess()) {
      reads.add(response);
    } else if (!response.call().isRetryable()) {
      auditOutcome("reading the table", response);
    }
    return response;
  }

  private Response commitSql(RandomGenerator random, String... statements) {
    return session.commitWithRetries(random, Requests.encodeSqlCommit(statements));
  }

  private void auditOutcome(String action, Response response) {
    recordAudit(response.call().isSuccess(), action, response);
  }

  private void recordAudit(boolean passed, String expectation, Response response) {
    session.recordEvent(
        new Audit(Audit.ROW_EXPIRY, passed, passed ? expectation : expectation + ": " + response));
  }
}
