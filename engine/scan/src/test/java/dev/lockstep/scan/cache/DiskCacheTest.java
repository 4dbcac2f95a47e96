package dev.lockstep.scan.cache;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.FileInputStream;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

class DiskCacheTest {
  /** More than a pipe buffers. */
  private static final int CONTENT_BYTES = 4 << 20;

  @Test
  @Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void waitsForWriteInProgressWhenItCloses(@TempDir Path directory) throws Exception {
    Path pipe = directory.resolve("pipe");
    assertThat(new ProcessBuilder("mkfifo", pipe.toString()).start().waitFor()).isZero();
    DiskCache cache = new DiskCache(directory, 2L * CONTENT_BYTES);
    Thread writer =
        Thread.ofPlatform()
            .start(() -> cache.write("pipe", new byte[CONTENT_BYTES], /* isReadAhead= */ false));

    // Opening the pipe waits for the write to start, which cannot end before the pipe is read.
    try (InputStream input = new FileInputStream(pipe.toFile())) {
      Thread closer = Thread.ofPlatform().start(cache::close);
      while (closer.isAlive() && closer.getState() != Thread.State.TIMED_WAITING) {
        Thread.sleep(1);
      }
      assertThat(closer.isAlive()).as("close waits for the write").isTrue();

      assertThat(input.readNBytes(2 * CONTENT_BYTES)).hasSize(CONTENT_BYTES + Integer.BYTES);
      closer.join();
    }
    writer.join();

    cache.write("late", new byte[1], /* isReadAhead= */ false);
    assertThat(directory.resolve("late")).doesNotExist();
  }

  @Test
  @Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void servesAndDropsContentsWhileDiskIsBlocked(@TempDir Path directory) throws Exception {
    Path pipe = directory.resolve("pipe");
    assertThat(new ProcessBuilder("mkfifo", pipe.toString()).start().waitFor()).isZero();
    byte[] content = new byte[CONTENT_BYTES];
    try (DiskCache cache = new DiskCache(directory, Long.MAX_VALUE / 4)) {
      // The writer blocks in opening the pipe.
      cache.write("pipe", content, /* isReadAhead= */ false);
      cache.write("pending", new byte[] {7}, /* isReadAhead= */ false);
      int offerCount = 0;
      do {
        cache.offer("offered" + ++offerCount, content);
      } while (cache.contains("offered" + offerCount) && offerCount < 100);

      assertThat(offerCount).as("the first dropped offer").isLessThan(100);
      assertThat(cache.read("pending", 1)).containsExactly(7);
      assertThat(directory.resolve("pending")).doesNotExist();
      assertThat(Files.readAllBytes(pipe)).hasSize(CONTENT_BYTES + Integer.BYTES);
    }
    assertThat(directory.resolve("pending")).hasSize(1 + Integer.BYTES);
  }
}
