package dev.lockstep.chaos.command;

import static com.google.common.io.Files.fileTraverser;

import dev.lockstep.common.MonotonicClock;
import java.io.File;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.random.RandomGenerator;

/** Damages the data directory of a running node. */
final class DiskFaults {
  /** Copies of stored objects, and files that are still to be uploaded. */
  private static final String CACHE_PATH = "query";

  private static final int FLIPS_PER_FILE = 4;
  private static final int FILL_BLOCK_BYTES = 64 * 1024;

  private DiskFaults() {}

  /** Keeps the file system of {@code directory} full for {@code duration}. */
  static void fillDisk(Path directory, Duration duration) throws IOException, InterruptedException {
    Path filler = directory.resolve("filler");
    long startNanos = MonotonicClock.SYSTEM.getNanos();
    try (FileChannel channel =
        FileChannel.open(
            filler,
            StandardOpenOption.CREATE_NEW,
            StandardOpenOption.WRITE,
            StandardOpenOption.DELETE_ON_CLOSE)) {
      while (!MonotonicClock.SYSTEM.hasElapsed(startNanos, duration)) {
        try {
          channel.write(ByteBuffer.allocate(FILL_BLOCK_BYTES));
        } catch (IOException e) {
          // The disk is full. Keep writing, to take any space that the node frees.
          Thread.sleep(Duration.ofMillis(10));
        }
      }
    }
  }

  /** Flips bits in, or truncates, about half of the cached files. Returns their number. */
  static int damageCache(Path directory, boolean truncate, RandomGenerator random)
      throws IOException {
    int damagedCount = 0;
    for (File file : fileTraverser().breadthFirst(directory.resolve(CACHE_PATH).toFile())) {
      if (file.isFile() && random.nextBoolean()) {
        damagedCount += damageFile(file.toPath(), truncate, random) ? 1 : 0;
      }
    }
    return damagedCount;
  }

  private static boolean damageFile(Path file, boolean truncate, RandomGenerator random)
      throws IOException {
    try (FileChannel channel =
        FileChannel.open(file, StandardOpenOption.READ, StandardOpenOption.WRITE)) {
      long size = channel.size();
      if (size == 0) {
        return false;
      }
      if (truncate) {
        channel.truncate(random.nextLong(size));
        return true;
      }
      for (int flipsLeft = random.nextInt(1, FLIPS_PER_FILE + 1); flipsLeft > 0; flipsLeft--) {
        long position = random.nextLong(size);
        ByteBuffer buffer = ByteBuffer.allocate(1);
        channel.read(buffer, position);
        buffer.put(0, (byte) (buffer.get(0) ^ (1 << random.nextInt(Byte.SIZE))));
        channel.write(buffer.clear(), position);
      }
      return true;
    } catch (NoSuchFileException e) {
      // The node evicted the file after it was listed.
      return false;
    }
  }
}
