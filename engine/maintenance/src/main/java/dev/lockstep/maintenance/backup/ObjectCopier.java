package dev.lockstep.maintenance.backup;

import dev.lockstep.maintenance.proto.FileTask;
import dev.lockstep.maintenance.proto.FileTaskResult;
import dev.lockstep.maintenance.task.FileBatches;
import dev.lockstep.storage.ObjectNotFoundException;
import dev.lockstep.storage.ObjectStore;
import dev.lockstep.storage.ObjectSuffix;
import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collection;
import java.util.List;
import java.util.Queue;
import java.util.UUID;
import java.util.concurrent.CancellationException;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;

/** Copies objects between stores with bounded concurrency, and reports its progress. */
final class ObjectCopier {
  /** A copy on the server, or of a small object, mostly waits for round trips. */
  static final int MAX_CONCURRENT_COPIES = 128;

  /** Of the objects above {@link #MAX_SMALL_BYTES} that pass through this node. */
  private static final int MAX_CONCURRENT_TRANSFERS = 16;

  static final int MAX_SMALL_BYTES = 256 << 10;

  /** A store that refuses this many copies in a row is not asked again. */
  private static final int MAX_REFUSAL_COUNT = 2 * MAX_CONCURRENT_COPIES;

  /** {@code mapConcurrent} completes in order, so a small window would idle behind a slow copy. */
  private static final int MAX_PENDING_COPIES = 1_024;

  /** A larger object passes through the scratch disk. */
  private static final int MAX_BUFFERED_BYTES = 4 << 20;

  private final long version;
  private final Path scratchDirectory;
  private final Consumer<BackupProgress> progressListener;
  private final LongAdder objectCount = new LongAdder();
  private final LongAdder byteCount = new LongAdder();
  private final Semaphore transferPermits =
      new Semaphore(MAX_CONCURRENT_TRANSFERS, /* fair= */ true);
  private final AtomicInteger refusalCount = new AtomicInteger();
  private volatile boolean copiesOnServer;
  private FileBatches batches = FileBatches.LOCAL;

  ObjectCopier(long version, Path scratchDirectory, Consumer<BackupProgress> progressListener) {
    this.version = version;
    this.scratchDirectory = scratchDirectory;
    this.progressListener = progressListener;
  }

  /** Sets whether {@link #copyMissingObjects} has both its stores on one server. */
  void setCopiesOnServer(boolean isEnabled) {
    copiesOnServer = isEnabled;
  }

  /** Lets other nodes take part in {@link #runShared}. */
  void setBatches(FileBatches newBatches) {
    batches = newBatches;
  }

  /** Gives {@code inputs} to all nodes, and applies {@code task} to those that they leave. */
  <T> void runShared(
      FileTask.Kind kind, List<T> inputs, Function<T, FileTask.Item> encoder, Consumer<T> task) {
    batches.runJob(
        kind,
        inputs,
        encoder,
        batch -> {
          objectCount.add(batch.result().getCopiedObjectCount());
          byteCount.add(batch.result().getCopiedBytes());
          runAll(batch.unfinished(), task);
          reportProgress();
        },
        this::reportProgress);
  }

  /** The other end of {@link #runShared}. */
  FileTaskResult runTask(FileTask task, Consumer<FileTask.Item> work) {
    Queue<Integer> finishedIndexes = new ConcurrentLinkedQueue<>();
    runAll(
        IntStream.range(0, task.getItemsCount()).boxed().toList(),
        index -> {
          if (FileBatches.tryItem(() -> work.accept(task.getItems(index)))) {
            finishedIndexes.add(index);
          }
        });
    return FileTaskResult.newBuilder()
        .addAllFinishedIndexes(finishedIndexes)
        .setCopiedObjectCount(objectCount.sum())
        .setCopiedBytes(byteCount.sum())
        .build();
  }

  private void reportProgress() {
    progressListener.accept(getProgress());
  }

  /** Runs {@code task}, which holds several MiB of memory or a scratch file, among few others. */
  void runLargeTransfer(Runnable task) {
    runWithPermit(transferPermits, task);
  }

  /** Applies {@code task} concurrently. The listener runs on the caller's thread. */
  <T> void runAll(Collection<T> inputs, Consumer<T> task) {
    runConcurrently(inputs, task, this::reportProgress);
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
    runShared(
        FileTask.Kind.COPY_OBJECTS,
        List.copyOf(MissingKeys.findMissingKeys(target, keys)),
        key -> FileTask.Item.newBuilder().setKey(key).build(),
        key -> copyMissingObject(source, target, key));
  }

  void copyMissingObject(ObjectStore source, ObjectStore target, String key) {
    if (!tryCopyOnServer(source, target, key)) {
      copyObject(source, key, target, key);
    }
  }

  private boolean tryCopyOnServer(ObjectStore source, ObjectStore target, String key) {
    if (!copiesOnServer || refusalCount.get() >= MAX_REFUSAL_COUNT) {
      return false;
    }
    long size = source.findSize(key).orElseThrow(() -> new ObjectNotFoundException(key));
    if (!target.tryCopyObject(source.getLocation().toAbsoluteKey(key), key)) {
      refusalCount.incrementAndGet();
      return false;
    }
    refusalCount.set(0);
    recordCopy(size);
    return true;
  }

  void recordCopy(long size) {
    objectCount.increment();
    byteCount.add(size);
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
    ObjectSuffix suffix = source.getSuffix(sourceKey, MAX_SMALL_BYTES);
    if (suffix.bytes().length == suffix.objectSize()) {
      beforePut.run();
      target.putIfAbsent(targetKey, suffix.bytes());
    } else {
      runLargeTransfer(
          () ->
              transferLargeObject(
                  source, sourceKey, suffix.objectSize(), target, targetKey, beforePut));
    }
    recordCopy(suffix.objectSize());
  }

  private void transferLargeObject(
      ObjectStore source,
      String sourceKey,
      long size,
      ObjectStore target,
      String targetKey,
      Runnable beforePut) {
    if (size <= MAX_BUFFERED_BYTES) {
      byte[] content = source.getRange(sourceKey, 0, (int) size);
      beforePut.run();
      target.putIfAbsent(targetKey, content);
    } else {
      Path file = scratchDirectory.resolve("lockstep-" + UUID.randomUUID());
      try (Closeable _ = () -> Files.deleteIfExists(file)) {
        source.downloadRange(sourceKey, 0, size, file);
        beforePut.run();
        target.putFileIfAbsent(targetKey, file);
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
  }

  BackupProgress getProgress() {
    return new BackupProgress(version, objectCount.sum(), byteCount.sum());
  }
}
