package dev.lockstep.maintenance.backup;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.storage.CountingObjectStore;
import dev.lockstep.storage.InMemoryObjectStore;
import dev.lockstep.storage.RequestType;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class MissingKeysTest {
  private static final int KEY_COUNT = 20_000;

  @ParameterizedTest
  @CsvSource({"1, 21, 15", "13, 21, 15", "101, 1, 199"})
  void listsDenseKeysAndLooksUpSparseOnes(int step, int maxListCount, int maxHeadCount) {
    CountingObjectStore store = new CountingObjectStore(new InMemoryObjectStore());
    IntStream.range(0, KEY_COUNT)
        .filter(index -> index % 7 != 0)
        .forEach(index -> store.putIfAbsent(formatKey(index), new byte[0]));

    assertThat(MissingKeys.findMissingKeys(store, listKeys(step)))
        .containsExactlyInAnyOrderElementsOf(listKeys(7 * step));

    assertThat(store.getRequestCount(RequestType.LIST)).isLessThanOrEqualTo(maxListCount);
    assertThat(store.getRequestCount(RequestType.HEAD)).isLessThanOrEqualTo(maxHeadCount);
  }

  private static List<String> listKeys(int step) {
    return IntStream.iterate(0, index -> index < KEY_COUNT, index -> index + step)
        .mapToObj(MissingKeysTest::formatKey)
        .toList();
  }

  private static String formatKey(int index) {
    return "data/%05d.pack".formatted(index);
  }
}
