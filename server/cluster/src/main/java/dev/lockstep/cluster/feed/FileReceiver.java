package dev.lockstep.cluster.feed;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.google.protobuf.Empty;
import dev.lockstep.cluster.proto.PushFilesRequest;
import dev.lockstep.cluster.proto.PushFilesResponse;
import dev.lockstep.cluster.proto.PushedFile;
import dev.lockstep.cluster.proto.SubscriptionMessage;
import dev.lockstep.cluster.rpc.RpcServer;
import dev.lockstep.common.MonotonicClock;
import dev.lockstep.format.schema.TableName;
import dev.lockstep.format.table.DataFile;
import dev.lockstep.format.table.FileLocation;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.function.Predicate;

/** Serves the calls of other nodes' {@link FilePusher}. Thread-safe. */
public final class FileReceiver {
  /**
   * The use of a table is checked only after this long, so the first query of a new table, or on a
   * new replica, needs no store request.
   */
  static final Duration ACCEPTANCE_PERIOD = Duration.ofMinutes(5);

  /** A preload mostly waits for the store. */
  static final int MAX_CONCURRENT_PRELOADS = 8 * Runtime.getRuntime().availableProcessors();

  private final BiConsumer<FileLocation, byte[]> cache;
  private final Predicate<TableName> isUsed;
  private final Predicate<TableName> ignoresOutputs;
  private final Function<String, Optional<SubscriptionMessage>> subscriptions;
  private final LongAdder receivedBytes = new LongAdder();
  private final LongAdder receivedFileCount = new LongAdder();
  private final MonotonicClock clock;
  private final Cache<TableName, Long> acceptedAtNanos =
      Caffeine.newBuilder().executor(Runnable::run).expireAfterAccess(ACCEPTANCE_PERIOD).build();

  /**
   * Creates a receiver.
   *
   * @param cache must verify the checksums
   * @param isUsed accepts the tables that this node queries or compacts
   * @param ignoresOutputs accepts those of which it reads only the files of users' commits
   * @param subscriptions returns the files that this node needs of a dataset, if that is sharded
   */
  public FileReceiver(
      BiConsumer<FileLocation, byte[]> cache,
      Predicate<TableName> isUsed,
      Predicate<TableName> ignoresOutputs,
      Function<String, Optional<SubscriptionMessage>> subscriptions,
      MonotonicClock clock) {
    this.subscriptions = subscriptions;
    this.ignoresOutputs = ignoresOutputs;
    this.cache = cache;
    this.isUsed = isUsed;
    this.clock = clock;
  }

  /** {@code preloader} gets the requests of {@link FilePusher#preloadFiles}, and may block. */
  public void register(RpcServer rpcServer, BiConsumer<TableName, List<DataFile>> preloader) {
    rpcServer.registerMethod(
        FeedMethods.PUSH_FILES,
        PushQueue.createSequential("feed-files", clock),
        this::receiveFiles);
    rpcServer.registerMethod(
        FeedMethods.PRELOAD_FILES,
        PushQueue.createConcurrent(MAX_CONCURRENT_PRELOADS, clock),
        request -> {
          preloader.accept(
              new TableName(request.getDataset(), request.getTable()),
              request.getFilesList().stream()
                  .map(bytes -> DataFile.fromTrustedBytes(bytes.toByteArray()))
                  .toList());
          return Empty.getDefaultInstance();
        });
  }

  public long getReceivedFileCount() {
    return receivedFileCount.sum();
  }

  /** Returns the size of all pushes of files that have arrived. */
  public long getReceivedBytes() {
    return receivedBytes.sum();
  }

  private PushFilesResponse receiveFiles(PushFilesRequest request) {
    receivedBytes.add(request.getSerializedSize());
    PushFilesResponse.Builder response = PushFilesResponse.newBuilder();
    for (PushedFile file : request.getFilesList()) {
      TableName table = new TableName(request.getDataset(), file.getTable());
      if (isDeclined(table) || (request.getAreOutputs() && ignoresOutputs.test(table))) {
        response.addDeclinedTables(file.getTable());
      } else {
        receivedFileCount.increment();
        byte[] content = file.getContent().toByteArray();
        cache.accept(
            new FileLocation(
                file.getObjectKey(), file.getOffset(), content.length, file.getChecksum(), null),
            content);
      }
    }
    subscriptions.apply(request.getDataset()).ifPresent(response::setSubscription);
    return response.build();
  }

  private boolean isDeclined(TableName table) {
    if (!clock.hasElapsed(acceptedAtNanos.get(table, _ -> clock.getNanos()), ACCEPTANCE_PERIOD)) {
      return false;
    }
    if (isUsed.test(table)) {
      acceptedAtNanos.put(table, clock.getNanos());
      return false;
    }
    return true;
  }
}
