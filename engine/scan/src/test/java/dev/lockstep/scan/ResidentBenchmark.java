package dev.lockstep.scan;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.format.filter.Filter;
import dev.lockstep.format.table.EntryContent;
import dev.lockstep.scan.ScanCounters.Counter;
import dev.lockstep.scan.resident.ResidentLimits;
import dev.lockstep.scan.service.ScanService;
import dev.lockstep.scan.vector.Batch;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Prints the figures of journal/resident-tables.md. Run it with {@code -Dtest=ResidentBenchmark}.
 */
class ResidentBenchmark extends ResidentTestBase {
  private static final com.sun.management.ThreadMXBean THREADS =
      (com.sun.management.ThreadMXBean) ManagementFactory.getThreadMXBean();
  private static final int ROUND_COUNT = 5;
  private static final int WRITER_COUNT = 4;

  private final Random random = new Random(1);
  private long now = START_TIME;
  private long nextId;

  /** Each commit has the rows of {@code tenantCount} tenants, in no order. */
  @ParameterizedTest
  @CsvSource({
    "appends, UNKEYED, 32000, 500, 100",
    "upserts, KEYED, 3000, 500, 200",
    "overwrites, UNKEYED, 32, 4, 3000"
  })
  void measureCommits(
      String kind, Shape tableShape, int rowCount, int tenantCount, int commitCount) {
    createTable(tableShape, new ResidentLimits(1L << 32, /* isEager= */ true));

    for (int round = 0; round < ROUND_COUNT; round++) {
      Cost applying = new Cost();
      Cost scanning = new Cost();
      long scannedRowCount = 0;
      for (int commit = 0; commit < commitCount; commit++) {
        commitRows(kind, rowCount, tenantCount);
        ScanRequest allRows = createRequest(selectTimesFrom(START_TIME), ID, TIME, AMOUNT);
        applying.measure(() -> resident.openScan(this, allRows).close());
        ScanRequest panel = createPanel(random.nextInt(tenantCount * WRITER_COUNT));
        long[] count = {0};
        scanning.measure(() -> count[0] = drainScan(resident, panel));
        scannedRowCount += count[0];
        if (commit % 100 == 99) {
          runTick();
        }
      }
      System.out.printf(
          "%s: applying %.1f us per commit, %.1f ns and %.1f heap bytes per row; scanning %.1f us for %d rows; %.1f MB%n",
          kind,
          applying.nanos / 1e3 / commitCount,
          (double) applying.nanos / commitCount / rowCount,
          (double) applying.bytes / commitCount / rowCount,
          scanning.nanos / 1e3 / commitCount,
          scannedRowCount / commitCount,
          resident.getResidentBytes() / 1e6);
    }
    assertThat(getTotal(Counter.RESIDENT_SCANS)).isEqualTo((long) ROUND_COUNT * commitCount);
  }

  /** The last two minutes of a large tenant, with 2% of its rows up to five minutes late. */
  @Test
  void measureLargeTenant() {
    createTable(Shape.UNKEYED, new ResidentLimits(1L << 32, /* isEager= */ true));
    for (int commit = 0; commit < 150; commit++) {
      now += MINUTE / 60;
      List<Object[]> rows = new ArrayList<>();
      for (int index = 0; index < 15_000; index++) {
        long delay = random.nextLong(random.nextInt(50) == 0 ? 5 * MINUTE : MINUTE / 30);
        rows.add(createRow(random.nextInt(4), random.nextInt(10_000), now - delay));
      }
      history.writeEntries(history.stageRows(rows, rows.size()));
      drainScan(resident, createPanel(0));
    }
    ScanRequest request =
        createRequest(
            Filter.and(List.of(selectKey(TENANT, 0), selectTimesFrom(now - 2 * MINUTE))),
            ID,
            AMOUNT);
    for (int round = 0; round < ROUND_COUNT; round++) {
      Cost cost = new Cost();
      long[] rowCount = {0};
      for (int scan = 0; scan < 300; scan++) {
        cost.measure(() -> rowCount[0] += drainScan(resident, request));
      }
      System.out.printf("large tenant: %.2f ns per row%n", (double) cost.nanos / rowCount[0]);
    }
    assertThat(drainScan(resident, request)).isEqualTo(drainScan(scanner, request));
  }

  private static final class Cost {
    long nanos;
    long bytes;

    void measure(Runnable task) {
      long startBytes = THREADS.getCurrentThreadAllocatedBytes();
      long startNanos = THREADS.getCurrentThreadCpuTime();
      task.run();
      nanos += THREADS.getCurrentThreadCpuTime() - startNanos;
      bytes += THREADS.getCurrentThreadAllocatedBytes() - startBytes;
    }
  }

  private ScanRequest createPanel(long tenant) {
    Filter filter = Filter.and(List.of(selectKey(TENANT, tenant), selectTimesFrom(START_TIME)));
    return createRequest(filter, ID, TIME, AMOUNT);
  }

  private long drainScan(ScanService service, ScanRequest request) {
    long rowCount = 0;
    try (Scan scan = service.openScan(this, request)) {
      for (Batch batch = scan.readBatch(); batch != null; batch = scan.readBatch()) {
        rowCount += batch.rowCount();
      }
    }
    return rowCount;
  }

  private void commitRows(String kind, int rowCount, int tenantCount) {
    now += MINUTE / 600;
    int writer = random.nextInt(WRITER_COUNT);
    List<Object[]> rows = new ArrayList<>();
    for (int index = 0; index < rowCount; index++) {
      long tenant = (long) random.nextInt(tenantCount) * WRITER_COUNT + writer;
      long id =
          shape == Shape.KEYED
              ? (index + (long) rowCount * random.nextInt(20)) * 0x9E3779B97F4A7C15L
              : nextId++ % 1_000;
      rows.add(
          createRow(
              shape == Shape.KEYED ? (long) index % tenantCount * WRITER_COUNT + writer : tenant,
              id,
              now + random.nextInt(2_000_000)));
    }
    List<EntryContent> entries = new ArrayList<>();
    if (kind.equals("overwrites")) {
      entries.add(
          history.createDelete(
              Filter.or(
                  IntStream.range(0, tenantCount)
                      .mapToObj(index -> selectKey(TENANT, (long) index * WRITER_COUNT + writer))
                      .toList())));
    }
    entries.add(history.stageRows(rows, rowCount));
    history.commit(history.createWrite(entries));
    history.smallFiles.forEach(resident::offerFile);
    history.smallFiles.clear();
  }
}
