package dev.lockstep.cluster.feed;

import com.google.protobuf.Empty;
import dev.lockstep.cluster.proto.HeadMessage;
import dev.lockstep.cluster.proto.ReadHeadRequest;
import dev.lockstep.cluster.rpc.RpcClient;
import dev.lockstep.cluster.rpc.RpcServer;
import dev.lockstep.commit.FeedReceiver;
import dev.lockstep.commit.HeadTracker;
import dev.lockstep.common.MonotonicClock;
import dev.lockstep.format.edit.DatasetUpdate;
import dev.lockstep.format.pack.NodeBatch;
import dev.lockstep.format.pack.NodeCache;
import dev.lockstep.format.root.RootPointer;
import dev.lockstep.format.root.Snapshot;
import dev.lockstep.format.schema.Identifiers;
import dev.lockstep.format.schema.TableName;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.BiConsumer;
import java.util.function.Supplier;

/**
 * Receives the feed, and finds the latest version without reading shared metadata. Thread-safe.
 *
 * <p>An owner hears only of the versions that change its datasets, so it cannot tell from a root
 * pointer alone whether it is up to date. The witnesses therefore add each dataset's reference.
 * Without witnesses the sequencer does, behind one catalog barrier for all concurrent callers. That
 * read is linearizable even on a deposed sequencer.
 */
public final class FeedFollower {
  /** After this long, the node also sends its own barrier, so a stalled sequencer costs little. */
  private static final Duration HEDGE_DELAY = Duration.ofMillis(20);

  private static final Duration READ_TIMEOUT = Duration.ofSeconds(5);

  private final HeadTracker heads;
  private final NodeCache nodeCache;
  private final RpcClient rpcClient;
  private final Supplier<Optional<String>> sequencerAddress;
  private final MonotonicClock clock;
  private final FeedReceiver receiver;
  private final LongAdder directBarrierCount = new LongAdder();
  private final LongAdder receivedBytes = new LongAdder();

  /** Creates a follower. {@code sequencerAddress} must not block. */
  public FeedFollower(
      HeadTracker heads,
      NodeCache nodeCache,
      RpcClient rpcClient,
      Supplier<Optional<String>> sequencerAddress,
      MonotonicClock clock) {
    this.heads = heads;
    this.nodeCache = nodeCache;
    this.rpcClient = rpcClient;
    this.sequencerAddress = sequencerAddress;
    this.clock = clock;
    this.receiver = new FeedReceiver(heads, nodeCache, clock);
  }

  /**
   * Starts to serve the feed's calls. {@code prefetcher} gets each pushed change, and must not
   * block.
   */
  public void register(RpcServer rpcServer, BiConsumer<Snapshot, List<TableName>> prefetcher) {
    rpcServer.registerMethod(FeedMethods.READ_HEAD, this::readHeadLocally);
    PushQueue queue = PushQueue.createSequential("feed-metadata", clock);
    rpcServer.registerMethod(
        FeedMethods.PUSH_NODES,
        queue,
        message -> {
          receivedBytes.add(message.getSerializedSize());
          receiver.applyUpdates(parsePointer(message), parseUpdates(message));
          return Empty.getDefaultInstance();
        });
    rpcServer.registerMethod(
        FeedMethods.PUSH_HEAD,
        queue,
        message -> {
          receivedBytes.add(message.getSerializedSize());
          RootPointer pointer = parsePointer(message);
          List<DatasetUpdate> updates = parseUpdates(message);
          receiver.applyPublication(pointer, updates);
          prefetcher.accept(
              addHints(Snapshot.open(nodeCache, pointer)),
              updates.stream().flatMap(update -> update.changedTables().stream()).toList());
          return Empty.getDefaultInstance();
        });
  }

  /** Like {@link HeadTracker#readLatest}, and also learns the references of {@code datasets}. */
  public RootPointer readLatest(List<String> datasets) {
    if (!heads.hasWitnesses()) {
      return readBehindBarrier(datasets);
    }
    return receiver.readLatest(datasets);
  }

  private RootPointer readBehindBarrier(List<String> datasets) {
    long startNanos = clock.getNanos();
    Optional<RootPointer> pointer =
        sequencerAddress
            .get()
            .filter(rpcClient::isResponsive)
            .flatMap(address -> readHeadFromSequencer(address, datasets));
    if (pointer.isEmpty()) {
      directBarrierCount.increment();
      return heads.readLatest();
    }
    heads.confirm(pointer.get(), startNanos);
    return pointer.get();
  }

  /** Lets {@code snapshot} skip the root manifest for the datasets that the feed has described. */
  public Snapshot addHints(Snapshot snapshot) {
    return receiver.addHints(snapshot);
  }

  public boolean hasWitnesses() {
    return heads.hasWitnesses();
  }

  public FeedReceiver getReceiver() {
    return receiver;
  }

  /** Returns the size of all pushes of metadata that have arrived. */
  public long getReceivedBytes() {
    return receivedBytes.sum();
  }

  /** Returns how often this node read the catalog itself instead of through the sequencer. */
  public long getDirectBarrierCount() {
    return directBarrierCount.sum();
  }

  private Optional<RootPointer> readHeadFromSequencer(String address, List<String> datasets) {
    ReadHeadRequest request = ReadHeadRequest.newBuilder().addAllDatasets(datasets).build();
    try {
      return rpcClient
          .startCall(address, FeedMethods.READ_HEAD, request, READ_TIMEOUT)
          // A response that loses to the direct barrier still supplies its hints.
          .thenApply(this::applyHeadResponse)
          .get(HEDGE_DELAY.toNanos(), TimeUnit.NANOSECONDS);
    } catch (TimeoutException | ExecutionException e) {
      return Optional.empty();
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      return Optional.empty();
    }
  }

  /** Returns empty if this node should read the catalog, to learn of the witnesses. */
  private Optional<RootPointer> applyHeadResponse(HeadMessage message) {
    RootPointer pointer = parsePointer(message);
    receiver.applyUpdates(pointer, parseUpdates(message));
    return message.getHasWitnesses() ? Optional.empty() : Optional.of(pointer);
  }

  private HeadMessage readHeadLocally(ReadHeadRequest request) {
    RootPointer pointer = heads.readLatest();
    Snapshot snapshot = Snapshot.open(nodeCache, pointer);
    HeadMessage.Builder message =
        HeadMessage.newBuilder()
            .setRootPointer(pointer.toBytes())
            .setHasWitnesses(heads.hasWitnesses());
    for (String name : request.getDatasetsList()) {
      message.addDatasetUpdates(
          new DatasetUpdate(
                  Identifiers.normalize(name),
                  snapshot.findDataset(name).orElse(null),
                  new NodeBatch(Map.of(), List.of()),
                  List.of())
              .toBytes());
    }
    return message.build();
  }

  private static RootPointer parsePointer(HeadMessage message) {
    return RootPointer.fromBytes(message.getRootPointer());
  }

  private static List<DatasetUpdate> parseUpdates(HeadMessage message) {
    return message.getDatasetUpdatesList().stream().map(DatasetUpdate::fromBytes).toList();
  }
}
