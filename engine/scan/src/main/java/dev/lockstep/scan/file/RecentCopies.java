package dev.lockstep.scan.file;

import static java.util.Objects.requireNonNull;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.Scheduler;
import com.google.common.primitives.Ints;
import dev.lockstep.format.table.FileLocation;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.OptionalInt;
import java.util.concurrent.atomic.AtomicLong;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps the files of {@link RowGroupWriter} briefly, for the other panels and the next refresh of a
 * dashboard. Each user has its own hard link, so an eviction affects no statement. Thread-safe.
 */
public final class RecentCopies {
  private static final Logger LOG = LoggerFactory.getLogger(RecentCopies.class);
  private static final Duration LIFETIME = Duration.ofMinutes(1);

  /** Determines the content of a copy. */
  record Key(
      FileLocation location,
      List<Integer> rowGroupIndexes,
      List<Integer> columnIndexes,
      String layout) {}

  private record Copy(Path path, int checksum, long byteCount) {}

  private final Path directory;
  private final AtomicLong lastNumber = new AtomicLong();
  private final Cache<Key, Copy> copies;

  public RecentCopies(Path directory, long capacityBytes) {
    this.directory = directory;
    this.copies =
        Caffeine.newBuilder()
            .executor(Runnable::run)
            .scheduler(Scheduler.systemScheduler())
            .expireAfterWrite(LIFETIME)
            .maximumWeight(capacityBytes >> 10)
            .weigher((Key _, Copy copy) -> Ints.saturatedCast(1 + (copy.byteCount >> 10)))
            .removalListener((_, copy, _) -> deleteFile(requireNonNull(copy).path))
            .build();
  }

  /** Makes {@code path} a link to a recent copy, if there is one, and returns its CRC-32C. */
  OptionalInt linkCopy(Key key, Path path) {
    Copy copy = copies.getIfPresent(key);
    if (copy != null) {
      try {
        Files.createLink(path, copy.path);
        return OptionalInt.of(copy.checksum);
      } catch (IOException _) {
        copies.invalidate(key);
      }
    }
    return OptionalInt.empty();
  }

  void addCopy(Key key, Path path, int checksum) {
    try {
      long byteCount = Files.size(path);
      Path link = Files.createLink(directory.resolve(lastNumber.incrementAndGet() + ".copy"), path);
      copies.put(key, new Copy(link, checksum, byteCount));
    } catch (IOException e) {
      LOG.debug("Keeping the copy {} failed", path, e);
    }
  }

  public void clear() {
    copies.invalidateAll();
  }

  private static void deleteFile(Path path) {
    try {
      Files.deleteIfExists(path);
    } catch (IOException e) {
      LOG.warn("Deleting the copy {} failed", path, e);
    }
  }
}
