package dev.lockstep.cluster.feed;

import dev.lockstep.cluster.proto.ReadRangeRequest;
import dev.lockstep.cluster.rpc.PeerUnavailableException;
import dev.lockstep.cluster.rpc.RpcClient;
import dev.lockstep.format.pack.RangeReader;
import dev.lockstep.storage.ObjectStore;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Supplier;

/**
 * Reads metadata from the {@link RecentPacks} of this node or the sequencer, and otherwise from the
 * store.
 */
public final class SequencerRangeReader implements RangeReader {
  /**
   * Generous, because a late response usually means that this node is short of CPU time, and a GET
   * costs it several times as much. A stalled sequencer is detected sooner, by its silence.
   */
  private static final Duration TIMEOUT = Duration.ofSeconds(1);

  private final RecentPacks localPacks;
  private final ObjectStore store;
  private final RpcClient rpcClient;
  private final LongAdder readCount = new LongAdder();
  private final Supplier<Optional<String>> sequencerAddress;

  /** Creates a reader. {@code sequencerAddress} must not block. */
  public SequencerRangeReader(
      RecentPacks localPacks,
      ObjectStore store,
      RpcClient rpcClient,
      Supplier<Optional<String>> sequencerAddress) {
    this.localPacks = localPacks;
    this.store = store;
    this.rpcClient = rpcClient;
    this.sequencerAddress = sequencerAddress;
  }

  public long getReadCount() {
    return readCount.sum();
  }

  @Override
  public byte[] readRange(String objectKey, long offset, int length) {
    readCount.increment();
    Optional<byte[]> bytes =
        localPacks
            .findRange(objectKey, offset, length)
            .or(
                () ->
                    sequencerAddress
                        .get()
                        .filter(rpcClient::isResponsive)
                        .flatMap(address -> readFromSequencer(address, objectKey, offset, length)));
    return bytes.isPresent() ? bytes.get() : store.getRange(objectKey, offset, length);
  }

  private Optional<byte[]> readFromSequencer(
      String address, String objectKey, long offset, int length) {
    ReadRangeRequest request =
        ReadRangeRequest.newBuilder()
            .setObjectKey(objectKey)
            .setOffset(offset)
            .setLength(length)
            .build();
    try {
      return Optional.of(
              rpcClient.call(
                  address, FeedMethods.READ_RANGE, request, TIMEOUT, RpcClient.SUSPICION_TIMEOUT))
          .filter(bytes -> bytes.length == length);
    } catch (PeerUnavailableException e) {
      return Optional.empty();
    }
  }
}
