package dev.lockstep.cluster.feed;

import com.github.benmanes.caffeine.cache.AsyncCache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.Scheduler;
import dev.lockstep.common.Futures;
import dev.lockstep.common.MonotonicClock;
import dev.lockstep.format.pack.PackId;
import dev.lockstep.storage.CacheMisses;
import dev.lockstep.storage.ForwardingObjectStore;
import dev.lockstep.storage.ObjectStore;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/**
 * Reads small ranges of metadata packs in blocks. A commit's nodes, and its embedded files, are
 * adjacent there, and a cold page of statements needs those of all its tables within moments. See
 * journal/pack-blocks.md. Thread-safe.
 */
public final class PackBlockCache extends ForwardingObjectStore {
  static final int BLOCK_BYTES = 128 << 10;

  /** Readers cache what they decode, so a block only has to outlast one page of statements. */
  static final Duration MAX_IDLE_TIME = Duration.ofSeconds(2);

  private static final Duration MAX_AGE = Duration.ofSeconds(20);

  private static final byte[] UNREAD = new byte[0];

  /** A commit or compaction must not wait for a read that has the priority of a cache miss. */
  private record BlockKey(String objectKey, long blockIndex, boolean isMiss) {}

  private final AsyncCache<BlockKey, byte[]> blocks;

  public PackBlockCache(ObjectStore delegate, long maxBytes, MonotonicClock clock) {
    super(delegate);
    this.blocks =
        Caffeine.newBuilder()
            .maximumWeight(maxBytes)
            .<BlockKey, byte[]>weigher((_, block) -> block.length)
            .expireAfterAccess(MAX_IDLE_TIME)
            .expireAfterWrite(MAX_AGE)
            .ticker(clock::getNanos)
            .executor(Runnable::run)
            // An idle node would otherwise keep the bytes of erased rows.
            .scheduler(Scheduler.systemScheduler())
            .buildAsync();
  }

  @Override
  public byte[] getRange(String key, long offset, int length) {
    if (!key.startsWith(PackId.ROOT) || offset < 0 || length <= 0 || length > BLOCK_BYTES) {
      return super.getRange(key, offset, length);
    }
    byte[] content = new byte[length];
    for (int position = 0; position < length; ) {
      byte[] block = loadBlock(key, (offset + position) / BLOCK_BYTES);
      int start = (int) ((offset + position) % BLOCK_BYTES);
      int count = Math.min(length - position, BLOCK_BYTES - start);
      if (start + count > block.length) {
        // The store reports a truncated object, or the error that this caller's request gets.
        return super.getRange(key, offset, length);
      }
      System.arraycopy(block, start, content, position, count);
      position += count;
    }
    return content;
  }

  /** Returns no bytes if the request of another thread has failed, as by its cancellation. */
  private byte[] loadBlock(String objectKey, long blockIndex) {
    BlockKey key = new BlockKey(objectKey, blockIndex, CacheMisses.isCurrentReadMiss());
    CompletableFuture<byte[]> ownRead = new CompletableFuture<>();
    CompletableFuture<byte[]> sharedRead = blocks.asMap().putIfAbsent(key, ownRead);
    if (sharedRead != null) {
      return Futures.await(sharedRead);
    }
    try {
      byte[] block = getAvailableRange(objectKey, blockIndex * BLOCK_BYTES, BLOCK_BYTES);
      ownRead.complete(block);
      return block;
    } finally {
      if (!ownRead.isDone()) {
        blocks.asMap().remove(key, ownRead);
        ownRead.complete(UNREAD);
      }
    }
  }
}
