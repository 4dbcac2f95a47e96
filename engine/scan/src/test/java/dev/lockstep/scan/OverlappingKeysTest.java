package dev.lockstep.scan;

import static com.google.common.base.Preconditions.checkState;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.HashMultiset;
import dev.lockstep.format.filter.Filter;
import dev.lockstep.format.schema.ColumnType;
import dev.lockstep.format.schema.TypeKind;
import dev.lockstep.format.table.EntryContent;
import dev.lockstep.format.table.FileEntry;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

class OverlappingKeysTest extends ScanTestBase {
  private static final int FILE_COUNT = 100;

  /** A scan checks its statement once for each pair of segments whose keys it compares. */
  private final AtomicInteger checkCount = new AtomicInteger();

  @Override
  public void checkActive() {
    checkCount.incrementAndGet();
  }

  @Test
  void comparesFewerThanAllPairsOfSegments() {
    assertFewComparisons();
  }

  @Test
  @ExpectedToFail(
      value = "journal/bugs/overlapping-upserts-exceed-limits.md",
      withExceptions = AssertionError.class)
  void comparesFewerThanAllPairsWhenTheKeysExceedAQuarterOfTheCache() {
    scanner = openScanner(store, "small", 10_000, LARGE_CACHE_BYTES);

    assertFewComparisons();
  }

  /** The keys need several indexes of the least size, which is that of an empty cache. */
  @Test
  void readsEachNewerKeyOnceForTheInputsOfARewrite() {
    int keyCount = 400_000;
    scanner = openScanner(store, "empty", 0, LARGE_CACHE_BYTES);
    history.createTable(1, List.of(BIGINT));
    for (int divisor : List.of(1, 2, 3, 5)) {
      history.writeEntries(
          history.stageRows(
              LongStream.range(0, keyCount)
                  .map(index -> index * 7_919 % keyCount)
                  .filter(key -> key % divisor == 0)
                  .mapToObj(key -> new Object[] {key})
                  .toList(),
              4_000));
    }
    List<FileEntry> oldest = history.getTable().listEntries(Filter.all()).subList(0, 1);

    assertThat(
            readRows(
                    scanner.openScan(
                        this,
                        ScanRequest.of(history.getTable(), history.getColumns(), Filter.all())
                            .withEntries(oldest)))
                .stream()
                .mapToLong(row -> (long) row.getFirst())
                .sorted()
                .toArray())
        .isEqualTo(
            LongStream.range(0, keyCount)
                .filter(key -> key % 2 != 0 && key % 3 != 0 && key % 5 != 0)
                .toArray());
    // There are 10,400 pairs of an older and a newer segment.
    assertThat(checkCount.get()).isLessThan(2_000);
  }

  private void assertFewComparisons() {
    history.createTable(1, List.of(BIGINT));
    for (long id = 1; id <= FILE_COUNT; id++) {
      long firstId = id;
      List<Object[]> rows =
          LongStream.rangeClosed(-10, 10)
              .map(step -> step * FILE_COUNT + firstId)
              .mapToObj(key -> new Object[] {key})
              .toList();
      history.writeEntries(history.stageRows(rows, rows.size()));
    }

    checkState(scanRows(Filter.all(), 1).size() == 21 * FILE_COUNT, "the scan lost rows");
    assertThat(checkCount.get()).isLessThan(20 * FILE_COUNT);
  }

  // The smaller caches hold only some of the merged keys, or evict them during the scan.
  @ParameterizedTest
  @CsvSource({"1,0", "2,100000", "3,400000", "4,100000000", "5,100000000"})
  void readsNewestRowOfEachKeyWithAnyCacheSize(long seed, long cacheBytes) {
    scanner = openScanner(store, "sized", cacheBytes, LARGE_CACHE_BYTES);
    history.createTable(2, List.of(BIGINT, ColumnType.of(TypeKind.VARCHAR), BIGINT));
    Random random = new Random(seed);
    Map<List<Object>, List<Object>> expectedRows = new HashMap<>();
    for (long version = 1; version <= 60; version++) {
      long value = version;
      // The two strings have the same hash code.
      List<Object[]> rows =
          random
              .longs(0, 3_000)
              .distinct()
              .limit(random.nextInt(1, 200))
              .mapToObj(key -> new Object[] {key / 2, key % 2 == 0 ? "Aa" : "BB", value})
              .toList();
      if (random.nextInt(5) == 0) {
        history.writeEntries(
            new EntryContent.EqualityDelete(
                history.stageFile(history.getColumns().subList(0, 2), rows, 64)));
        rows.forEach(row -> expectedRows.remove(List.of(row[0], row[1])));
      } else {
        history.writeEntries(history.stageRows(rows, 64));
        rows.forEach(row -> expectedRows.put(List.of(row[0], row[1]), List.of(row)));
      }
      if (version % 30 == 0) {
        assertThat(scanRows(selectIds(0, 40), 1, 2, 3))
            .containsExactlyInAnyOrderElementsOf(
                expectedRows.values().stream().filter(row -> (long) row.getFirst() <= 40).toList());
        assertThat(HashMultiset.create(scanRows(Filter.all(), 1, 2, 3)))
            .isEqualTo(HashMultiset.create(expectedRows.values()));
      }
    }
  }
}
