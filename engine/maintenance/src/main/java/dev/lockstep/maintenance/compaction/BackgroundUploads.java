package dev.lockstep.maintenance.compaction;

import dev.lockstep.common.Futures;
import dev.lockstep.format.data.StagingPrefix;
import dev.lockstep.format.table.FileLocation;
import dev.lockstep.storage.ForwardingObjectStore;
import dev.lockstep.storage.ObjectStore;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLong;

/**
 * The store of one compaction attempt. The upload of its first data files continues while their
 * writer releases its {@link MergeMemory}, and computes their partial aggregates from the heap. A
 * pool recognizes any other upload as waiting, as it does a future. Thread-safe.
 */
final class BackgroundUploads extends ForwardingObjectStore {
  /** The outputs of a seal step. */
  static final long MAX_BYTES = Math.min(48 << 20, Runtime.getRuntime().maxMemory() / 24);

  private final ObjectStore store;
  private final AtomicLong remainingBytes;
  private final Map<String, byte[]> contentsByKey = new ConcurrentHashMap<>();
  private final Queue<CompletableFuture<Boolean>> uploads = new ConcurrentLinkedQueue<>();

  BackgroundUploads(ObjectStore store, long maxBytes) {
    super(store);
    this.store = store;
    this.remainingBytes = new AtomicLong(maxBytes);
  }

  @Override
  public void putIfAbsent(String key, byte[] content) {
    CompletableFuture<Boolean> upload = startUpload(() -> store.putIfAbsent(key, content));
    if (!key.endsWith(StagingPrefix.PACK_SUFFIX)
        && remainingBytes.addAndGet(-content.length) >= 0) {
      contentsByKey.put(key, content);
      uploads.add(upload);
    } else {
      Futures.await(upload);
    }
  }

  @Override
  public void putFileIfAbsent(String key, Path file) {
    Futures.await(startUpload(() -> store.putFileIfAbsent(key, file)));
  }

  private static CompletableFuture<Boolean> startUpload(Runnable upload) {
    return CompletableFuture.runAsync(upload, Thread::startVirtualThread).thenApply(_ -> true);
  }

  Optional<ByteBuffer> findContent(FileLocation file) {
    return Optional.ofNullable(contentsByKey.get(file.objectKey())).map(ByteBuffer::wrap);
  }

  /** Returns once all files are durable. Nothing may reference them before. */
  void awaitUploads() {
    uploads.forEach(Futures::await);
    contentsByKey.clear();
  }

  /** Waits for the uploads of a rewrite that has failed. */
  void awaitCompletion() {
    uploads.forEach(upload -> Futures.await(upload.exceptionally(_ -> false)));
  }
}
