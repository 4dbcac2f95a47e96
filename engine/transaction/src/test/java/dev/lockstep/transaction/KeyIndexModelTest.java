package dev.lockstep.transaction;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.format.schema.TableName;
import dev.lockstep.maintenance.compaction.DatasetCompactor;
import dev.lockstep.query.AccessPolicy;
import dev.lockstep.query.QueryContext;
import dev.lockstep.query.QueryEngine;
import dev.lockstep.query.engine.DuckDbQueryEngine;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.LongFunction;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Applies random histories to a table whose files are large enough for key indexes, and to a map,
 * and compares lookups in every kind of version.
 */
final class KeyIndexModelTest {
  private static final int STEP_COUNT = Integer.getInteger("keys.stepCount", 18);
  private static final int MAX_OUTPUT_BYTES = 2 << 20;
  private static final int LOADED_KEY_COUNT = 240_000;
  private static final TableName TABLE = TableName.parse("d.sessions");

  /** Spreads consecutive numbers over the integers, and is easy to compute in SQL. */
  private static final long KEY_MULTIPLIER = 2_654_435_761L;

  private static final long KEY_MODULUS = 1L << 40;

  private record Version(long number, Map<Long, Integer> timesByIndex) {}

  private final TestWarehouse warehouse;
  private final DatasetCompactor compactor;
  private final Random random = new Random(1);

  /** Has the keys that differ from the load, whose time is 5. A deleted one has -1. */
  private final Map<Long, Integer> changes = new HashMap<>();

  private final List<Version> versions = new ArrayList<>();
  private boolean hasLatestBy;
  private int nameCount;
  private long coldLookupCount;

  KeyIndexModelTest(@TempDir Path directory) {
    warehouse = new TestWarehouse(directory);
    compactor = warehouse.createCompactor(MAX_OUTPUT_BYTES);
  }

  @AfterEach
  void closeWarehouse() {
    warehouse.close();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void equalsTheModelForListedKeys(boolean isConditional) {
    hasLatestBy = isConditional;
    warehouse.execute(
        "CREATE SCHEMA d",
        "CREATE TABLE d.sessions (id BIGINT PRIMARY KEY, tenant INT, t INT NOT NULL, payload BIGINT) CLUSTER BY (tenant) %s"
            .formatted(hasLatestBy ? "LATEST BY (t)" : ""),
        "CREATE MATERIALIZED VIEW d.totals AS SELECT tenant, count(*) AS n FROM d.sessions GROUP BY tenant",
        "CREATE POLICY own ON d.sessions USING (tenant = lockstep_claim('tenant'))");
    writeRange("OR REPLACE", 0, LOADED_KEY_COUNT, 5, "");
    compactTable();
    for (int step = 0; step < STEP_COUNT; step++) {
      versions.add(new Version(warehouse.getLatestVersion(), Map.copyOf(changes)));
      runStep();
      checkLookups("d.sessions", changes);
    }
    assertThat(warehouse.query("SELECT sum(n) FROM d.totals"))
        .containsExactly(
            Long.toString(
                LongStream.range(0, 2L * LOADED_KEY_COUNT)
                    .filter(index -> findTime(changes, index) >= 0)
                    .count()));
    assertThat(coldLookupCount).isGreaterThan(STEP_COUNT);
  }

  private void runStep() {
    long first =
        random.nextBoolean()
            ? random.nextInt(2_000)
            : LOADED_KEY_COUNT - 1_000L + random.nextInt(2_000);
    int count = 1 + random.nextInt(random.nextBoolean() ? 20 : 800);
    int time = random.nextInt(10);
    Version old = versions.get(random.nextInt(versions.size()));
    switch (random.nextInt(10)) {
      case 0, 1 -> compactTable();
      case 2 ->
          warehouse.execute(
              "ALTER TABLE d.sessions ADD COLUMN extra_%d INT".formatted(nameCount++));
      case 3 -> {
        String name = "d.clone_" + nameCount++;
        warehouse.execute(
            "CREATE TABLE %s CLONE d.sessions AT VERSION %d".formatted(name, old.number));
        checkLookups(name, old.timesByIndex);
      }
      case 4 -> {
        warehouse.execute(
            "DELETE FROM d.sessions WHERE id IN (%s)"
                .formatted(listKeys(LongStream.range(first, first + count))));
        LongStream.range(first, first + count).forEach(index -> changes.put(index, -1));
      }
      case 5, 6 -> {
        writeRange("", first, count, time, "ON CONFLICT DO NOTHING");
        LongStream.range(first, first + count)
            .filter(index -> findTime(changes, index) < 0)
            .forEach(index -> changes.put(index, time));
      }
      default -> {
        writeRange("OR REPLACE", first, count, time, "");
        LongStream.range(first, first + count)
            .filter(index -> !hasLatestBy || findTime(changes, index) <= time)
            .forEach(index -> changes.put(index, time));
      }
    }
  }

  private void writeRange(String prefix, long first, int count, int time, String suffix) {
    warehouse.execute(
        "INSERT %s INTO d.sessions (id, tenant, t, payload) SELECT i * %d %% %d, i %% 8, %d, hash(i) >> 1 FROM range(%d, %d) r(i) %s"
            .formatted(prefix, KEY_MULTIPLIER, KEY_MODULUS, time, first, first + count, suffix));
  }

  private void compactTable() {
    warehouse.compactUntilIdle(compactor, TABLE.toString(), /* agedVersion= */ 0);
  }

  private static int findTime(Map<Long, Integer> timesByIndex, long index) {
    return timesByIndex.getOrDefault(index, index < LOADED_KEY_COUNT ? 5 : -1);
  }

  private static long computeKey(long index) {
    return index * KEY_MULTIPLIER % KEY_MODULUS;
  }

  private static String listKeys(LongStream indexes) {
    return indexes
        .mapToObj(index -> Long.toString(computeKey(index)))
        .collect(Collectors.joining(", "));
  }

  private void checkLookups(String table, Map<Long, Integer> timesByIndex) {
    long[] indexes =
        random
            .longs(40, 0, 5_000)
            .map(index -> index < 2_500 ? index : LOADED_KEY_COUNT - 3_500 + index)
            .distinct()
            .toArray();
    String sql =
        "SELECT id || ':' || t FROM %s WHERE id IN (%s)"
            .formatted(table, listKeys(LongStream.of(indexes)));
    LongFunction<String> formatter =
        index -> computeKey(index) + ":" + findTime(timesByIndex, index);
    long[] liveIndexes =
        LongStream.of(indexes).filter(index -> findTime(timesByIndex, index) >= 0).toArray();

    assertThat(warehouse.query(sql))
        .containsExactlyInAnyOrderElementsOf(
            LongStream.of(liveIndexes).mapToObj(formatter).toList());
    LongStream.of(indexes).limit(4).forEach(index -> checkColdLookup(table, timesByIndex, index));
    if (table.equals(TABLE.toString())) {
      assertThat(warehouse.queryAsTenant(Map.of("tenant", "1"), sql).readAllRows())
          .map(List::getFirst)
          .containsExactlyInAnyOrderElementsOf(
              LongStream.of(liveIndexes)
                  .filter(index -> index % 8 == 1)
                  .mapToObj(formatter)
                  .toList());
    }
  }

  /** Decoded keys need no index, and several keys would select each other's row groups. */
  private void checkColdLookup(String table, Map<Long, Integer> timesByIndex, long index) {
    int time = findTime(timesByIndex, index);
    QueryContext context =
        QueryContext.of(
            warehouse.getSnapshot(warehouse.getLatestVersion()), AccessPolicy.ALLOW_ALL);
    try (QueryEngine engine =
        new DuckDbQueryEngine(
            warehouse.createQueryConfig("cold-" + nameCount++), warehouse.getStore())) {
      String sql = "SELECT t FROM %s WHERE id = %d".formatted(table, computeKey(index));
      assertThat(engine.execute(context, sql, List.of()).readAllRows())
          .map(row -> row.getFirst().toString())
          .isEqualTo(time < 0 ? List.of() : List.of(Integer.toString(time)));
      coldLookupCount += engine.getMetrics().keyIndexLookupCount();
    }
  }
}
