package dev.lockstep.commit.request;

import com.google.common.base.Ticker;
import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.protobuf.ByteString;
import dev.lockstep.commit.runtime.Scheduler;
import dev.lockstep.format.pack.Node;
import dev.lockstep.format.pack.NodeCache;
import dev.lockstep.format.pack.NodeFetcher;
import dev.lockstep.format.pack.NodeReader;
import dev.lockstep.format.pack.NodeRef;
import dev.lockstep.format.pack.PackId;
import dev.lockstep.storage.ObjectStore;
import dev.lockstep.storage.ObjectSuffix;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/**
 * Reads the nodes of past versions. The changes of tables that commit together share their packs,
 * so after a few misses in a pack, one request reads it for all of them. With a request for each
 * node, reloading commits took longer than making them. Thread-safe.
 */
final class HistoryReader {
  /** Transferring this many bytes costs about as much as {@link #MAX_MISS_COUNT} requests. */
  private static final int MAX_SUFFIX_BYTES = 512 << 10;

  private static final int MAX_MISS_COUNT = 2;

  /** From this many changes on, requests cost more than bytes, so the first miss reads the pack. */
  private static final int MIN_BULK_CHANGE_COUNT = 64;

  private static final int HEAP_BYTES_PER_PACK = 500;
  private static final Duration MAX_AGE = Duration.ofMinutes(1);

  /** What has been read of one pack. */
  private static final class PackState {
    final AtomicInteger missCount = new AtomicInteger();
    final AtomicBoolean isRequested = new AtomicBoolean();
    final CompletableFuture<ObjectSuffix> suffix = new CompletableFuture<>();
    volatile int suffixBytes;
  }

  private final NodeCache nodeCache;
  private final ObjectStore store;
  private final Scheduler scheduler;
  private final Cache<PackId, PackState> packs;

  HistoryReader(NodeCache nodeCache, ObjectStore store, long maxHeapBytes, Scheduler scheduler) {
    this.nodeCache = nodeCache;
    this.store = store;
    this.scheduler = scheduler;
    this.packs =
        CacheBuilder.newBuilder()
            .concurrencyLevel(1)
            .maximumWeight(maxHeapBytes)
            .<PackId, PackState>weigher((_, pack) -> HEAP_BYTES_PER_PACK + pack.suffixBytes)
            .expireAfterWrite(MAX_AGE)
            .ticker(
                new Ticker() {
                  @Override
                  public long read() {
                    return scheduler.getNanos();
                  }
                })
            .build();
  }

  /** Returns a reader for about {@code changeCount} changes of one table. */
  NodeReader createReader(long changeCount) {
    int maxMissCount = changeCount < MIN_BULK_CHANGE_COUNT ? MAX_MISS_COUNT : 0;
    return refs ->
        NodeFetcher.fillMissing(
            refs, nodeCache::findCached, missing -> fetchNodes(missing, maxMissCount));
  }

  private List<Node> fetchNodes(List<NodeRef> refs, int maxMissCount) {
    Map<PackId, CompletableFuture<ObjectSuffix>> suffixesByPack = new HashMap<>();
    refs.stream()
        .map(NodeRef::pack)
        .filter(pack -> !pack.checkpoint())
        .distinct()
        .forEach(
            pack ->
                recordMiss(pack, maxMissCount)
                    .ifPresent(suffix -> suffixesByPack.put(pack, suffix)));
    return NodeFetcher.fillMissing(
        refs,
        ref -> {
          CompletableFuture<ObjectSuffix> suffix = suffixesByPack.get(ref.pack());
          return suffix == null ? null : findNode(scheduler.getResult(suffix), ref);
        },
        nodeCache);
  }

  /** Returns the suffix of a pack that has had enough misses. */
  private Optional<CompletableFuture<ObjectSuffix>> recordMiss(PackId id, int maxMissCount) {
    PackState pack = packs.asMap().computeIfAbsent(id, _ -> new PackState());
    if (pack.missCount.getAndIncrement() >= maxMissCount && !pack.isRequested.getAndSet(true)) {
      var _ = pack.suffix.completeAsync(() -> fetchSuffix(id, pack), scheduler);
    }
    return pack.isRequested.get() ? Optional.of(pack.suffix) : Optional.empty();
  }

  private ObjectSuffix fetchSuffix(PackId id, PackState pack) {
    try {
      ObjectSuffix suffix = store.getSuffix(id.getObjectKey(), MAX_SUFFIX_BYTES);
      pack.suffixBytes = suffix.bytes().length;
      // The cache weighs an entry when it is written.
      packs.put(id, pack);
      return suffix;
    } catch (RuntimeException e) {
      packs.invalidate(id);
      throw e;
    }
  }

  private static @Nullable Node findNode(ObjectSuffix suffix, NodeRef ref) {
    long start = ref.offset() - (suffix.objectSize() - suffix.bytes().length);
    return start < 0 || start + ref.length() > suffix.bytes().length
        ? null
        : Node.parse(ref, ByteString.copyFrom(suffix.bytes(), (int) start, ref.length()));
  }
}
