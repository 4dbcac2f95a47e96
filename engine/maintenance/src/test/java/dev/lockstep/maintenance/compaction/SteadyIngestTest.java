package dev.lockstep.maintenance.compaction;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import dev.lockstep.format.schema.Column;
import dev.lockstep.format.schema.ColumnType;
import dev.lockstep.format.schema.TableName;
import dev.lockstep.format.schema.TableSchema;
import dev.lockstep.format.schema.TypeKind;
import dev.lockstep.maintenance.MaintainedWarehouse;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * An accelerated soak of one table, with the default sizes. The clocks advance by 5 s in each
 * round. See journal/compaction-output-growth.md.
 */
class SteadyIngestTest {
  private static final Duration ROUND_INTERVAL = Duration.ofSeconds(5);
  private static final long ROUND_MICROS = TimeUnit.MICROSECONDS.convert(ROUND_INTERVAL);

  /** Five minutes, the maximum age of packed files and deletes. */
  private static final int ROUNDS_PER_PERIOD = 60;

  private static final int ROUND_COUNT = 20 * ROUNDS_PER_PERIOD;
  private static final int ROUNDS_PER_DELETE = 200;
  private static final int CUSTOMER = 1;
  private static final int TIME = 2;
  private static final TableSchema SCHEMA =
      TableSchema.create(
          List.of(
              new Column(CUSTOMER, "customer", ColumnType.of(TypeKind.BIGINT), false),
              new Column(TIME, "time", ColumnType.of(TypeKind.BIGINT), false),
              new Column(3, "amount", ColumnType.of(TypeKind.BIGINT), false),
              new Column(4, "noise", ColumnType.of(TypeKind.BIGINT), false)),
          List.of(),
          List.of(CUSTOMER, TIME));

  private final Random random = new Random(1);
  private MaintainedWarehouse warehouse;
  private TableName table;

  @BeforeEach
  void startWarehouse(@TempDir Path directory) {
    warehouse = new MaintainedWarehouse(directory);
    table = warehouse.createTable("rows", SCHEMA);
  }

  @AfterEach
  void stopWarehouse() {
    warehouse.close();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void boundsWriteAmplificationAndRecentFilesOverOneHundredMinutes(boolean deletesCustomers) {
    List<Long> versions = new ArrayList<>();
    long recentFileCount = 0;
    for (int round = 0; round < ROUND_COUNT; round++) {
      warehouse.scheduler.setWallClockShift(ROUND_INTERVAL.multipliedBy(round));
      warehouse.sequencerScheduler.setWallClockShift(ROUND_INTERVAL.multipliedBy(round));
      versions.add(appendRows(round));
      if (deletesCustomers && round % ROUNDS_PER_DELETE == 0) {
        warehouse.deleteRows(table, "customer = " + round / ROUNDS_PER_DELETE);
      }
      int agedRound = round - ROUNDS_PER_PERIOD;
      warehouse.compact(warehouse.getLatest(), agedRound < 0 ? -1 : versions.get(agedRound));
      recentFileCount += countFilesSince(agedRound);
    }

    long tableBytes = warehouse.getTable(table).findSummary().orElseThrow().byteCount();
    assertThat(warehouse.metrics.failureCount.sum()).isZero();
    assertThat((double) warehouse.metrics.compactionBytesWritten.sum() / tableBytes)
        .isLessThan(deletesCustomers ? 7.5 : 6.5);
    assertThat((double) recentFileCount / ROUND_COUNT).isLessThan(4);
  }

  private long appendRows(int round) {
    List<List<Object>> rows =
        Stream.generate(
                () ->
                    List.<Object>of(
                        random.nextLong(400),
                        round * ROUND_MICROS + random.nextLong(ROUND_MICROS),
                        random.nextLong(),
                        random.nextLong()))
            .limit(500)
            .toList();
    return warehouse.commit(
        stager ->
            Lists.partition(rows, 250).stream()
                .map(part -> warehouse.stageRows(stager, table, part))
                .toList());
  }

  private int countFilesSince(int round) {
    long minTime = round * ROUND_MICROS;
    return warehouse
        .getTable(table)
        .listEntries(
            _ -> true,
            entry ->
                !entry.isDelete()
                    && entry.content().getBounds().columns().get(TIME).max().toLong() >= minTime,
            Integer.MAX_VALUE)
        .size();
  }
}
