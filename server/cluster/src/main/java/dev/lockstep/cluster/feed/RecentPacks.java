package dev.lockstep.cluster.feed;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import dev.lockstep.cluster.proto.ReadRangeRequest;
import dev.lockstep.cluster.rpc.RpcServer;
import dev.lockstep.format.pack.PackId;
import dev.lockstep.storage.ForwardingObjectStore;
import dev.lockstep.storage.ObjectStore;
import java.time.Duration;
import java.util.Arrays;
import java.util.Optional;

/**
 * Keeps the metadata packs that this node has just written as the sequencer, and serves ranges of
 * them. A node that does not follow a dataset, or missed a push, then walks new metadata at the
 * latency of an RPC instead of a GET. Thread-safe.
 */
public final class RecentPacks extends ForwardingObjectStore {
  private static final byte[] MISS = new byte[0];
  private static final Duration MAX_AGE = Duration.ofMinutes(5);

  private final Cache<String, byte[]> packsByKey;

  public RecentPacks(ObjectStore delegate, long maxBytes) {
    super(delegate);
    // Least recently used first: a policy based on frequency would reject each new pack.
    packsByKey =
        CacheBuilder.newBuilder()
            .concurrencyLevel(1)
            .maximumWeight(maxBytes)
            .<String, byte[]>weigher((_, pack) -> pack.length)
            .expireAfterWrite(MAX_AGE)
            .build();
  }

  public void register(RpcServer rpcServer) {
    rpcServer.registerMethod(FeedMethods.READ_RANGE, this::readRange);
  }

  @Override
  public void putIfAbsent(String key, byte[] content) {
    super.putIfAbsent(key, content);
    if (key.startsWith(PackId.ROOT)) {
      packsByKey.put(key, content);
    }
  }

  Optional<byte[]> findRange(String objectKey, long offset, int length) {
    long end = offset + length;
    return Optional.ofNullable(packsByKey.getIfPresent(objectKey))
        .filter(pack -> end <= pack.length)
        .map(pack -> Arrays.copyOfRange(pack, (int) offset, (int) end));
  }

  private byte[] readRange(ReadRangeRequest request) {
    return findRange(request.getObjectKey(), request.getOffset(), request.getLength()).orElse(MISS);
  }
}
