package dev.lockstep.query.engine;

import static dev.lockstep.query.engine.TestWarehouse.row;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.util.concurrent.Uninterruptibles;
import dev.lockstep.format.schema.TableSchema;
import dev.lockstep.format.table.EntryContent;
import dev.lockstep.query.QueryConfig;
import dev.lockstep.query.QueryContext;
import dev.lockstep.query.QueryEngine;
import dev.lockstep.query.QueryResult;
import dev.lockstep.storage.ForwardingObjectStore;
import dev.lockstep.storage.ObjectStore;
import dev.lockstep.storage.RequestType;
import java.nio.file.Path;
import java.time.Duration;
import java.time.LocalDateTime;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The store requests and bytes of each form of query, with empty caches, in both executors. */
final class ColdQueryTest extends EngineTestBase {
  private static final int DAY_COUNT = 12;
  private static final int TENANT_COUNT = 32;
  private static final int ROWS_PER_TENANT = 2_000;
  private static final int ROW_GROUP_COUNT = 4;
  private static final int FILE_ROW_COUNT = TENANT_COUNT * ROWS_PER_TENANT;

  /** The size of a chunk of random values. */
  private static final long CHUNK_BYTES = (long) FILE_ROW_COUNT / ROW_GROUP_COUNT * Long.BYTES;

  private static final String PERIOD = "time >= '2026-01-03' AND time < '2026-01-10'";

  /** Writes a file for each day, sorted by tenant. The table exceeds the memory cache. */
  @BeforeEach
  void createHistory() {
    engine = openEngine(config -> config.setDecodedFileBytes(4 << 20));
    warehouse.createTable(
        "f.events", "tenant INTEGER, amount BIGINT, padding BIGINT, time TIMESTAMP");
    TableSchema schema = warehouse.getTable("f.events").getSchema();
    for (int day = 0; day < DAY_COUNT; day++) {
      List<Object[]> rows = new ArrayList<>();
      for (int index = 0; index < FILE_ROW_COUNT; index++) {
        int tenant = index / ROWS_PER_TENANT;
        long second = (long) (index % ROWS_PER_TENANT) * TENANT_COUNT + tenant;
        rows.add(
            row(
                tenant,
                computeAmount(day, index),
                computeAmount(-day - 1, index),
                LocalDateTime.of(2026, 1, 1 + day, 0, 0).plusSeconds(second)));
      }
      warehouse.write(
          "f.events",
          new EntryContent.Rows(
              warehouse.stageFile(
                  schema, schema.columns(), rows, FILE_ROW_COUNT / ROW_GROUP_COUNT)));
    }
    warehouse.createTable("f.tenants", "tenant INTEGER, name VARCHAR");
    warehouse.insert(
        "f.tenants",
        IntStream.range(0, TENANT_COUNT)
            .mapToObj(tenant -> row(tenant, "t" + tenant))
            .toArray(Object[][]::new));
  }

  private static long computeAmount(int day, int index) {
    return new SplittableRandom((long) day * FILE_ROW_COUNT + index).nextLong();
  }

  private static String computeMaxAmount(int tenant, int firstDay, int endDay) {
    return Long.toString(
        IntStream.range(firstDay, endDay)
            .boxed()
            .flatMapToLong(
                day ->
                    IntStream.range(0, ROWS_PER_TENANT)
                        .mapToLong(index -> computeAmount(day, tenant * ROWS_PER_TENANT + index)))
            .max()
            .orElseThrow());
  }

  private void assertColdQuery(
      String sql, boolean runsInJava, String expectedRows, int maxRequestCount, double chunkCount) {
    engine.clearCaches();
    warehouse.store.resetCounts();

    QueryResult result = execute(sql);

    assertThat(format(result.readAllRows())).as(sql).isEqualTo(expectedRows);
    assertThat(result.getStats().fallbackReason() == null).as(sql).isEqualTo(runsInJava);
    assertThat(warehouse.store.getRequestCount())
        .as(sql)
        .isBetween(Math.min(1L, maxRequestCount), (long) maxRequestCount);
    assertThat(warehouse.store.getByteCount(RequestType.GET))
        .as(sql)
        .isLessThanOrEqualTo((long) (1.25 * chunkCount * CHUNK_BYTES));
  }

  /** A list makes DuckDB run the statement. */
  private void assertBothExecutors(
      String column, String clauses, String expectedValue, int maxRequestCount, double chunkCount) {
    assertColdQuery(
        "SELECT %s FROM f.events %s".formatted(column, clauses),
        true,
        expectedValue,
        maxRequestCount,
        chunkCount);
    assertColdQuery(
        "SELECT [%s] FROM f.events %s".formatted(column, clauses),
        false,
        "[" + expectedValue + "]",
        maxRequestCount,
        chunkCount);
  }

  @Test
  void fetchesTheFootersOfARowPolicysScanConcurrently(@TempDir Path cacheDirectory) {
    warehouse.editPolicy("f.events", "p", "tenant = lockstep_claim('tenant')");
    CountDownLatch requests = new CountDownLatch(DAY_COUNT);
    AtomicInteger timeoutCount = new AtomicInteger();
    ObjectStore store =
        new ForwardingObjectStore(warehouse.store) {
          @Override
          public byte[] getRange(String key, long offset, int length) {
            requests.countDown();
            if (!Uninterruptibles.awaitUninterruptibly(requests, Duration.ofSeconds(5))) {
              timeoutCount.incrementAndGet();
            }
            return super.getRange(key, offset, length);
          }
        };
    QueryContext context =
        warehouse.createTenantContext(warehouse.getSnapshot(), Map.of("tenant", "9"));

    try (QueryEngine reader =
        new DuckDbQueryEngine(QueryConfig.createDefault(cacheDirectory), store)) {
      assertThat(
              format(
                  reader
                      .execute(context, "SELECT sum(tenant) FROM f.events", List.of())
                      .readAllRows()))
          .isEqualTo(Integer.toString(9 * ROWS_PER_TENANT * DAY_COUNT));
    }
    assertThat(timeoutCount).hasValue(0);
  }

  @Test
  void fetchesOneFooterAndOneRangePerDayOfATenant() {
    """
    WHERE tenant = 9 AND @
    WHERE tenant::BIGINT = 9 AND time::DATE BETWEEN '2026-01-03' AND '2026-01-09'
    WHERE tenant::TEXT = '9' AND date_trunc('day', time) BETWEEN '2026-01-03' AND '2026-01-09'
    JOIN f.tenants USING (tenant) WHERE name = 't9' AND @
    LEFT JOIN f.tenants USING (tenant) WHERE name = 't9' AND @
    WHERE tenant IN (SELECT tenant FROM f.tenants WHERE name = 't9') AND @
    WHERE tenant = (SELECT tenant FROM f.tenants WHERE name = 't9') AND @
    WHERE EXISTS (FROM f.tenants t WHERE t.tenant = events.tenant AND name = 't9') AND @
    """
        .replace("@", PERIOD)
        .lines()
        .forEach(
            clauses -> {
              String expected = computeMaxAmount(9, 2, 9);
              assertColdQuery(
                  "SELECT max(amount // 1) FROM f.events " + clauses, true, expected, 2 * 7 + 1, 7);
              // DuckDB evaluates the filter again, and so needs the time column too.
              assertColdQuery(
                  "SELECT [max(amount // 1)] FROM f.events " + clauses,
                  false,
                  "[" + expected + "]",
                  3 * 7 + 1,
                  1.5 * 7);
            });
  }

  @Test
  void readsOneFileForTheLatestRows() {
    String latest =
        LocalDateTime.of(2026, 1, DAY_COUNT, 0, 0).plusSeconds(FILE_ROW_COUNT - 1).toString();

    assertBothExecutors("max(time)", "", latest, 2, 1);
    assertBothExecutors(
        "tenant",
        "ORDER BY time DESC LIMIT 1 OFFSET 49",
        "14",
        1 + 2 * ROW_GROUP_COUNT,
        ROW_GROUP_COUNT);
  }

  @Test
  void countsRowsWithoutARequest() {
    assertColdQuery(
        "SELECT count(*) FROM f.events", true, Integer.toString(DAY_COUNT * FILE_ROW_COUNT), 0, 0);
    assertColdQuery(
        "SELECT count(*) FROM f.events WHERE time::DATE = '2026-01-03'",
        true,
        Integer.toString(FILE_ROW_COUNT),
        0,
        0);
  }

  @Test
  void readsFewRowGroupsForALimit() {
    assertBothExecutors("amount", "LIMIT 1", Long.toString(computeAmount(0, 0)), 8, 4);
  }

  @Test
  void repeatsLookupsFromSlicesOfRowGroups() {
    // A slice of each file fits in this memory, and a row group of each does not.
    engine =
        openEngine(config -> config.setDecodedFileBytes(1 << 20).setDiskCacheBytes(CHUNK_BYTES));
    String sql = "SELECT max(amount // 1) FROM f.events WHERE tenant = $1";

    for (long expectedRequestCount : List.of(3L * DAY_COUNT, 0L)) {
      warehouse.store.resetCounts();
      for (int tenant : List.of(9, 10)) {
        assertThat(query(sql, tenant)).isEqualTo(computeMaxAmount(tenant, 0, DAY_COUNT));
      }
      assertThat(warehouse.store.getRequestCount()).isEqualTo(expectedRequestCount);
    }
    delete("f.events", "time >= '2026-01-02' AND padding <> 0");
    assertThat(query(sql, 9)).isEqualTo(computeMaxAmount(9, 0, 1));
  }

  @Test
  void matchesOnlyTheCanonicalTextOfAnInteger() {
    assertColdQuery(
        "SELECT count(*) FROM f.events WHERE tenant::TEXT IN ('09', '9.0', ' 9', '-0', 'null')",
        true,
        "0",
        0,
        0);
  }
}
