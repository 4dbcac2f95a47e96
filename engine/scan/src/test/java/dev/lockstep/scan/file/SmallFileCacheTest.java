package dev.lockstep.scan.file;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.format.table.FileLocation;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SmallFileCacheTest {
  private static final int FILE_BYTES = 30_000;

  /** All files have one checksum, so that only the rest of the location tells them apart. */
  private static FileLocation createLocation(int index) {
    return new FileLocation("pack-" + index / 3, index % 3, FILE_BYTES, 7, null);
  }

  private static byte[] createContent(int index) {
    byte[] content = new byte[FILE_BYTES];
    new Random(index).nextBytes(content);
    return content;
  }

  @ParameterizedTest
  @ValueSource(ints = {0, FILE_BYTES, 100_000, 9 << 20})
  void keepsNewestFilesWithinCapacity(int capacityBytes) {
    SmallFileCache cache = new SmallFileCache(capacityBytes);
    int fileCount = 1_000;
    for (int index = 0; index < fileCount; index++) {
      cache.addFile(createLocation(index), createContent(index));
    }

    for (int index = 0; index < fileCount; index++) {
      long newerBytes = (long) (fileCount - index) * FILE_BYTES;
      if (newerBytes >= capacityBytes) {
        assertThat(cache.containsFile(createLocation(index))).isFalse();
      } else if (newerBytes < 0.95 * capacityBytes) {
        assertThat(cache.copyFile(createLocation(index))).isEqualTo(createContent(index));
        assertThat(cache.copyRange(createLocation(index), 10, 5))
            .isEqualTo(Arrays.copyOfRange(createContent(index), 10, 15));
      }
    }
    assertThat(cache.getUsedBytes()).isLessThanOrEqualTo(capacityBytes);
  }

  @Test
  void erasesOnlyFilesOfEarlierSweeps() {
    SmallFileCache cache = new SmallFileCache(1 << 20);
    cache.addFile(createLocation(0), createContent(0));
    cache.eraseOldFiles(2);
    cache.addFile(createLocation(1), createContent(1));
    assertThat(cache.containsFile(createLocation(0))).isTrue();

    cache.eraseOldFiles(2);

    assertThat(cache.containsFile(createLocation(0))).isFalse();
    assertThat(cache.copyFile(createLocation(1))).isEqualTo(createContent(1));
  }

  @Test
  void returnsNoBytesThatWereOverwrittenDuringRead() {
    SmallFileCache cache = new SmallFileCache(70_000);
    List<byte[]> contents =
        IntStream.range(0, 3).mapToObj(SmallFileCacheTest::createContent).toList();
    AtomicBoolean isReading = new AtomicBoolean(true);
    CompletableFuture<?> writer =
        CompletableFuture.runAsync(
            () -> {
              for (int index = 0; isReading.get(); index = (index + 1) % contents.size()) {
                cache.addFile(createLocation(index), contents.get(index));
              }
            });

    int mismatchCount = 0;
    for (int hitCount = 0; hitCount < 20_000 && !writer.isDone(); ) {
      byte[] content = cache.copyFile(createLocation(0));
      hitCount += content == null ? 0 : 1;
      mismatchCount += content == null || Arrays.equals(content, contents.getFirst()) ? 0 : 1;
    }
    isReading.set(false);
    writer.join();

    assertThat(mismatchCount).isZero();
  }
}
