package dev.lockstep.maintenance.backup;

import dev.lockstep.storage.ObjectStore;
import dev.lockstep.storage.ObjectSuffix;
import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collection;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CancellationException;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import java.util.stream.Gatherers;

/** Copies objects between stores with bounded concurrency, and reports its progress. */
final class ObjectCopier {
  private static final int MAX_CONCURRENT_COPIES = 16;

  /** {@code mapConcurrent} completes in order, so a small window would idle behind a slow copy. */
  private static final int MAX_PENDING_COPIES = 1_024;

  /** A larger object passes through the scratch disk. */
  private static final int MAX_BUFFERED_BYTES = 4 << 20;

  private final long version;
  private final Path scratchDirectory;
  private final Consumer<BackupProgress> progressListener;
  private final LongAdder objectCount = new LongAdder();
  private final LongAdder byteCount = new LongAdder();

  ObjectCopier(long version, Path scratchDirectory, Consumer<BackupProgress> progressListener) {
    this.version = version;
    this.scratchDirectory = scratchDirectory;
    this.progressListener = progressListener;
  }

  /** Applies {@code task} concurrently. The listener runs on the caller's thread. */
  <T> void runAll(Collection<T> inputs, Consumer<T> task) {
    runConcurrently(inputs, task, () -> progressListener.accept(getProgress()));
  }

  static <T> void runConcurrently(
      Collection<T> inputs, Consumer<T> task, Runnable completionListener) {
    Semaphore permits = new Semaphore(MAX_CONCURRENT_COPIES, /* fair= */ true);
    inputs.stream()
        .gather(
            Gatherers.mapConcurrent(
                MAX_PENDING_COPIES,
                input -> {
                  runWithPermit(permits, () -> task.accept(input));
                  return input;
                }))
        .forEach(_ -> completionListener.run());
  }

  private static void runWithPermit(Semaphore permits, Runnable task) {
    try {
      permits.acquire();
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
      throw new CancellationException("interrupted while waiting for a copy permit");
    }
    try {
      task.run();
    } finally {
      permits.release();
    }
  }

  /** Copies those of {@code keys} that {@code target} lacks. An interrupted run leaves no part. */
  void copyMissingObjects(ObjectStore source, ObjectStore target, Collection<String> keys) {
    runAll(MissingKeys.findMissingKeys(target, keys), key -> copyObject(source, key, target, key));
  }

  void copyObject(ObjectStore source, String sourceKey, ObjectStore target, String targetKey) {
    transferObject(source, sourceKey, target, targetKey, () -> {});
  }

  /** Deletes what {@code targetKey} holds only after it has read the source. */
  void replaceObject(ObjectStore source, String sourceKey, ObjectStore target, String targetKey) {
    transferObject(
        source,
        sourceKey,
        target,
        targetKey,
        () -> {
          // If the delete fails, so does the PUT.
          var _ = target.deleteObjects(List.of(targetKey));
        });
  }

  private void transferObject(
      ObjectStore source,
      String sourceKey,
      ObjectStore target,
      String targetKey,
      Runnable beforePut) {
    ObjectSuffix suffix = source.getSuffix(sourceKey, MAX_BUFFERED_BYTES);
    if (suffix.bytes().length == suffix.objectSize()) {
      beforePut.run();
      target.putIfAbsent(targetKey, suffix.bytes());
    } else {
      Path file = scratchDirectory.resolve("lockstep-" + UUID.randomUUID());
      try (Closeable _ = () -> Files.deleteIfExists(file)) {
        source.downloadRange(sourceKey, 0, suffix.objectSize(), file);
        beforePut.run();
        target.putFileIfAbsent(targetKey, file);
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
    objectCount.increment();
    byteCount.add(suffix.objectSize());
  }

  BackupProgress getProgress() {
    return new BackupProgress(version, objectCount.sum(), byteCount.sum());
  }
}
