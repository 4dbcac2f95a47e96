package dev.lockstep.query.cache;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.lockstep.common.ErrorCode;
import dev.lockstep.common.LockstepException;
import dev.lockstep.format.Checksums;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DiskCacheTest {
  private static final Set<Integer> COLUMNS = Set.of(1);

  @TempDir Path directory;
  private DiskCache<String> cache;

  @BeforeEach
  void createCache() {
    cache = new DiskCache<>(directory, 30);
  }

  private DiskCache<String>.Entry put(String key) {
    return cache.put(key, COLUMNS, 10, DiskCacheTest::writeZeros);
  }

  private static int writeZeros(Path file) throws IOException {
    Files.write(file, new byte[10]);
    return Checksums.compute(new byte[10]);
  }

  @Test
  void refusesAFileThatDiffersFromWhatWasWritten() {
    DiskCache.Writer faultyDisk =
        file -> {
          Files.write(file, new byte[] {1});
          return Checksums.compute(new byte[] {0});
        };

    assertThatThrownBy(() -> cache.put("key", COLUMNS, 1, faultyDisk))
        .hasMessageContaining("faulty");
    assertThat(directory).isEmptyDirectory();
  }

  @Test
  void evictsTheLeastRecentlyUsedFileThatIsNotPinned() {
    Path pinned = put("pinned").getPath();
    put("used").unpin();
    put("unused").unpin();
    cache.pin("used", COLUMNS).orElseThrow().unpin();

    put("new");

    assertThat(pinned).exists();
    assertThat(cache.pin("unused", COLUMNS)).isEmpty();
    assertThat(cache.pin("used", COLUMNS)).isPresent();
    assertThat(directory.toFile().list()).hasSize(3);
    assertThatThrownBy(() -> put("excess"))
        .isInstanceOfSatisfying(
            LockstepException.class, e -> assertThat(e.getCode()).isEqualTo(ErrorCode.OVERLOADED));
  }

  @Test
  void keepsAReplacedFileUntilItsReaderIsDone() {
    DiskCache<String>.Entry old = put("key");
    put("key").unpin();
    assertThat(old.getPath()).exists();

    old.unpin();

    assertThat(old.getPath()).doesNotExist();
    assertThat(cache.getUsedBytes()).isEqualTo(10);
  }

  @Test
  void freesSpaceWhenTheDiskIsFull() {
    put("old").unpin();
    DiskCache.Writer oneFileDisk =
        file -> {
          Files.write(file, new byte[10]);
          if (directory.toFile().list().length > 1) {
            throw new IOException("No space left on device");
          }
          return Checksums.compute(new byte[10]);
        };

    assertThat(cache.put("new", COLUMNS, 10, oneFileDisk).getPath()).exists();
    assertThatThrownBy(() -> cache.put("excess", COLUMNS, 10, oneFileDisk))
        .hasMessageContaining("disk is full");
    assertThat(directory.toFile().list()).hasSize(1);
    assertThat(cache.getUsedBytes()).isEqualTo(10);
  }
}
