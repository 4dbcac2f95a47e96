package dev.lockstep.scan;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Lists;
import dev.lockstep.format.change.Change;
import dev.lockstep.format.filter.Filter;
import dev.lockstep.format.filter.Value;
import dev.lockstep.format.table.EntryContent;
import dev.lockstep.format.table.FileEntry;
import dev.lockstep.format.table.Table;
import dev.lockstep.scan.ScanCounters.Counter;
import dev.lockstep.scan.service.ScanService;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Scans of many versions, in any order, share one index of the keys that were written lately. */
class RecentKeysTest extends ScanTestBase {
  private static final int KEY_COUNT = 3_000;

  private record Version(Table table, Map<Long, Long> rows) {}

  private final Map<Long, Long> model = new HashMap<>();
  private Random random;

  // The smaller caches remove old keys from the index, or evict it.
  @ParameterizedTest
  @CsvSource({"1,100000000", "2,100000000", "3,100000000", "4,1500000", "5,700000"})
  void matchesModelAcrossCompactionsAndVersions(long seed, long cacheBytes) {
    random = new Random(seed);
    scanner = openScanner(store, "sized", cacheBytes, LARGE_CACHE_BYTES);
    history.createTable(1, List.of(BIGINT, BIGINT));
    List<Version> versions = new ArrayList<>();
    Change compaction = null;
    for (long step = 0; step < 150; step++) {
      if (compaction != null && random.nextBoolean()) {
        history.commit(compaction);
        compaction = null;
      } else {
        writeRows(step);
      }
      if (compaction == null && random.nextInt(5) == 0) {
        compaction = createMerge();
      }
      versions.add(new Version(history.getTable(), Map.copyOf(model)));
      if (random.nextInt(30) == 0) {
        followCommits();
      }
      for (int count = random.nextInt(3); count > 0; count--) {
        checkScan(
            versions.get(
                Math.max(0, versions.size() - 1 - random.nextInt(1 + random.nextInt(20)))));
      }
    }
    assertThat(counters.get(Counter.RECENT_KEY_LOOKUPS))
        .isGreaterThan(cacheBytes < 10_000_000 ? 0 : 100);
  }

  @Test
  void readsNoKeyOfAMergeWhoseInputsItHas() {
    random = new Random(1);
    history.createTable(1, List.of(BIGINT, BIGINT));
    upsertKeys(LongStream.range(0, KEY_COUNT), 0);
    FileEntry oldest = history.getTable().listEntries(Filter.all()).getFirst();
    for (long value = 1; value <= 40; value++) {
      upsertKeys(random.longs(50, 0, KEY_COUNT), value);
      assertThat(scanRows(selectValue(0), 1)).isNotEmpty();
    }
    List<FileEntry> inputs = new ArrayList<>(history.getTable().listEntries(Filter.all()));
    inputs.remove(oldest);
    history.commit(createMerge(inputs));
    upsertKeys(random.longs(50, 0, KEY_COUNT), 41);
    counters = new ScanCounters();

    assertThat(scanRows(selectValue(0), 1)).hasSize(Collections.frequency(model.values(), 0L));
    assertThat(counters.get(Counter.DECODED_VALUES)).isLessThanOrEqualTo(50);
  }

  private static Filter selectValue(long value) {
    return Filter.equalTo(2, Value.ofLong(value));
  }

  private void writeRows(long value) {
    LongStream keys = random.longs(1 + random.nextInt(1_000), 0, KEY_COUNT);
    switch (random.nextInt(12)) {
      case 0 -> {
        List<Object[]> rows = keys.distinct().mapToObj(key -> new Object[] {key}).toList();
        rows.forEach(row -> model.remove(row[0]));
        history.writeEntries(stageKeyDelete(rows));
      }
      case 1 -> {
        long deletedValue = value - 1 - random.nextInt(5);
        model.values().removeIf(stored -> stored == deletedValue);
        history.writeEntries(history.createDelete(selectValue(deletedValue)));
      }
      default -> upsertKeys(keys, value);
    }
  }

  private void upsertKeys(LongStream keys, long value) {
    List<Object[]> rows = keys.distinct().mapToObj(key -> new Object[] {key, value}).toList();
    rows.forEach(row -> model.put((Long) row[0], value));
    history.writeEntries(history.stageRows(rows, 1_000));
  }

  private EntryContent stageKeyDelete(List<Object[]> keys) {
    return new EntryContent.EqualityDelete(
        history.stageFile(history.getColumns().subList(0, 1), keys, 1_000));
  }

  /** Sometimes merges the whole table, after which no entry has the keys that were deleted. */
  private Change createMerge() {
    boolean takesAll = random.nextInt(8) == 0;
    List<FileEntry> inputs =
        history.getTable().listEntries(Filter.all()).stream()
            .filter(entry -> takesAll || (!entry.isDelete() && random.nextInt(3) == 0))
            .toList();
    return inputs.isEmpty() ? null : createMerge(inputs);
  }

  private Change createMerge(List<FileEntry> inputs) {
    List<FileEntry> files = inputs.stream().filter(entry -> !entry.isDelete()).toList();
    ScanService compactor =
        openScanner(store, "compactor" + random.nextLong(), 0, LARGE_CACHE_BYTES);
    List<Object[]> rows =
        Lists.transform(
            readRows(
                compactor.openScan(this, createRequest(Filter.all(), 1, 2).withEntries(files))),
            List::toArray);
    List<Object[]> deadKeys =
        readRows(compactor.openFiles(this, history.getColumns().subList(0, 1), files)).stream()
            .map(List::getFirst)
            .distinct()
            .filter(key -> !model.containsKey(key))
            .map(key -> new Object[] {key})
            .toList();
    List<EntryContent> outputs = new ArrayList<>();
    if (!rows.isEmpty()) {
      outputs.add(history.stageRows(rows, 500));
    }
    if (!deadKeys.isEmpty()
        && inputs.size() < history.getTable().listEntries(Filter.all()).size()) {
      outputs.add(stageKeyDelete(deadKeys));
    }
    return history.createCompaction(inputs, outputs);
  }

  private void checkScan(Version version) {
    // A selective scan leaves no memo, which would spare later ones their lookups.
    long lastKey = random.nextInt(10) == 0 ? KEY_COUNT : random.nextInt(KEY_COUNT / 20);
    List<List<Object>> expected =
        version.rows().entrySet().stream()
            .filter(row -> row.getKey() <= lastKey)
            .map(row -> List.<Object>of(row.getKey(), row.getValue()))
            .toList();
    assertThat(
            HashMultiset.create(
                readRows(
                    scanner.openScan(
                        this,
                        ScanRequest.of(
                            version.table(), history.getColumns(), selectIds(0, lastKey))))))
        .isEqualTo(HashMultiset.create(expected));
  }
}
