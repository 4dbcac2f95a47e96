package dev.lockstep.chaos.record;

import com.fasterxml.jackson.databind.JsonNode;
import dev.lockstep.chaos.history.Event.Audit;
import dev.lockstep.chaos.history.Selector;
import dev.lockstep.format.schema.Identifiers;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.random.RandomGenerator;

/**
 * Loads one day of a clustered table with each commit, and audits the reports of its tenants. With
 * small files, that history is merged in tiers, has outlier files, and is read through page
 * indexes. Each commit first deletes one tenant. Thread-safe.
 */
final class HistoryClient {
  private static final int TENANT_COUNT = 100;
  private static final int ROWS_PER_TENANT = 600;

  private record Read(int tenant, Response response) {}

  private final Session session;
  private final String dataset;
  private final AtomicLong nextDay = new AtomicLong();
  private final NavigableMap<Long, Long> daysByVersion = new ConcurrentSkipListMap<>();
  private final Queue<Read> reads = new ConcurrentLinkedQueue<>();

  HistoryClient(Session session) {
    this.session = session;
    this.dataset = Identifiers.quote(session.generateName());
  }

  void createTable(RandomGenerator random) {
    Response response =
        session.commitWithRetries(
            random,
            Requests.encodeSqlCommit(
                "CREATE SCHEMA " + dataset,
                "CREATE TABLE %s.trips (tenant BIGINT, day BIGINT, seen TIMESTAMP, noise BIGINT) CLUSTER BY (tenant, seen)"
                    .formatted(dataset),
                "CREATE MATERIALIZED VIEW %1$s.totals AS SELECT tenant, count(*), sum(day) FROM %1$s.trips GROUP BY tenant"
                    .formatted(dataset)));
    recordAudit(response.call().isSuccess(), "creating the table", response);
  }

  /** One row in 53 is days late, and one in 9,973 is years ahead. */
  void loadDay(RandomGenerator random) {
    long day = nextDay.incrementAndGet();
    session.submitCommit(
        random,
        Audit.MERGED_HISTORY,
        Requests.encodeSqlCommit(
            "DELETE FROM %s.trips WHERE tenant = %d".formatted(dataset, getDeletedTenant(day)),
            """
            INSERT INTO %1$s.trips
            SELECT i %% %3$d, %2$d,
              TIMESTAMP '2026-01-01' + to_seconds(i + 86400 * (%2$d + CASE WHEN i %% 53 = 0 THEN -(i %% 7) WHEN i %% 9973 = 0 THEN 3000 ELSE 0 END)),
              (hash(i, %2$d) >> 1)::BIGINT
            FROM range(%4$d) AS numbers(i)
            """
                .formatted(dataset, day, TENANT_COUNT, TENANT_COUNT * ROWS_PER_TENANT)),
        (response, _) -> {
          recordAudit(response.call().isSuccess(), "loading a day", response);
          if (response.call().isSuccess()) {
            daysByVersion.put(response.getVersion(), day);
          }
        });
  }

  private static long getDeletedTenant(long day) {
    return day * 37 % TENANT_COUNT;
  }

  void readTenant(RandomGenerator random) {
    int tenant = random.nextInt(TENANT_COUNT);
    List<String> statements =
        List.of(
            "SELECT tenant, count(*), sum(day) FROM %s.trips WHERE tenant = %d AND abs(noise) >= 0 GROUP BY tenant"
                .formatted(dataset, tenant),
            "FROM %s.totals WHERE tenant = %d".formatted(dataset, tenant));
    Response response =
        session.sendRequest(
            random, "POST", "/v1/query", null, Requests.encodePage(Selector.LATEST, statements));
    if (response.call().isSuccess()) {
      reads.add(new Read(tenant, response));
    } else if (!response.call().isRetryable()) {
      recordAudit(false, "reading a tenant", response);
    }
  }

  /** Call it once no write is in progress. */
  void auditReads() {
    for (Read read : reads) {
      List<Long> days = new ArrayList<>();
      for (long day : daysByVersion.headMap(read.response.getVersion(), true).values()) {
        if (getDeletedTenant(day) == read.tenant) {
          days.clear();
        }
        days.add(day);
      }
      long rowCount = (long) ROWS_PER_TENANT * days.size();
      long daySum = ROWS_PER_TENANT * days.stream().mapToLong(Long::longValue).sum();
      JsonNode rows = read.response.body().at("/results/0/rows");
      recordAudit(
          rows.at("/0/1").asLong() == rowCount
              && rows.at("/0/2").asLong() == daySum
              && rows.equals(read.response.body().at("/results/1/rows")),
          "tenant=%d has rowCount=%d and daySum=%d".formatted(read.tenant, rowCount, daySum),
          read.response);
    }
  }

  private void recordAudit(boolean passed, String expectation, Response response) {
    session.recordEvent(
        new Audit(
            Audit.MERGED_HISTORY, passed, passed ? expectation : expectation + ": " + response));
  }
}
