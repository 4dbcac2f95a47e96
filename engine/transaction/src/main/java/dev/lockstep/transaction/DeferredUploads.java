package dev.lockstep.transaction;

import dev.lockstep.commit.runtime.Scheduler;
import dev.lockstep.common.CommitTimer;
import dev.lockstep.common.MemoryBudget;
import dev.lockstep.storage.ForwardingObjectStore;
import dev.lockstep.storage.ObjectStore;
import java.nio.file.Path;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;

/**
 * Overlaps the PUTs of a commit's files with each other, and with the encoding of its later tables.
 * Thread-safe.
 */
final class DeferredUploads extends ForwardingObjectStore {
  private static final int MAX_PENDING_COUNT = 8;

  private record Upload(CompletableFuture<?> result, int byteCount) {}

  private final Runnable intentBarrier;
  private final Scheduler scheduler;
  private final MemoryBudget.Lease memory;
  private final Queue<Upload> uploads = new ConcurrentLinkedQueue<>();
  private volatile boolean isDeferring;

  /** {@code intentBarrier} returns once an intent covers the objects. */
  DeferredUploads(
      ObjectStore store, Scheduler scheduler, MemoryBudget.Lease memory, Runnable intentBarrier) {
    super(store);
    this.intentBarrier = intentBarrier;
    this.scheduler = scheduler;
    this.memory = memory;
  }

  /** Lets {@link #putIfAbsent} return before its object exists, until {@link #awaitUploads}. */
  void startDeferring() {
    isDeferring = true;
  }

  /** Returns once all objects exist, or throws the failure of a PUT. */
  void awaitUploads() {
    isDeferring = false;
    while (!uploads.isEmpty()) {
      awaitOldestUpload();
    }
  }

  @Override
  public void putFileIfAbsent(String key, Path file) {
    intentBarrier.run();
    super.putFileIfAbsent(key, file);
  }

  @Override
  public boolean tryCopyObject(String sourceKey, String key) {
    intentBarrier.run();
    return super.tryCopyObject(sourceKey, key);
  }

  @Override
  public void putIfAbsent(String key, byte[] content) {
    intentBarrier.run();
    if (uploads.size() >= MAX_PENDING_COUNT) {
      awaitOldestUpload();
    }
    if (isDeferring && memory.tryRetainBytes(content.length)) {
      uploads.add(
          new Upload(
              CompletableFuture.runAsync(() -> super.putIfAbsent(key, content), scheduler),
              content.length));
    } else {
      super.putIfAbsent(key, content);
    }
  }

  /** A failed upload stays in the queue, so a caller that catches its error cannot commit. */
  private synchronized void awaitOldestUpload() {
    Upload upload = uploads.peek();
    if (upload != null) {
      CommitTimer.enterStage(CommitTimer.Stage.UPLOAD);
      scheduler.getResult(upload.result());
      CommitTimer.enterStage(CommitTimer.Stage.EXECUTE);
      memory.releaseBytes(uploads.remove().byteCount());
    }
  }
}
