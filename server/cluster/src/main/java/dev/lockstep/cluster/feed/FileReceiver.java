package dev.lockstep.cluster.feed;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.google.protobuf.ByteString;
import com.google.protobuf.Empty;
import dev.lockstep.cluster.proto.PushFilesRequest;
import dev.lockstep.cluster.proto.PushFilesResponse;
import dev.lockstep.cluster.proto.PushedFile;
import dev.lockstep.cluster.rpc.RpcServer;
import dev.lockstep.common.MonotonicClock;
import dev.lockstep.format.schema.TableName;
import dev.lockstep.format.table.DataFile;
import dev.lockstep.format.table.FileLocation;
import java.time.Duration;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Predicate;

/** Serves the calls of other nodes' {@link FilePusher}. Thread-safe. */
public final class FileReceiver {
  /**
   * The use of a table is checked only after this long, so the first query of a new table, or on a
   * new replica, needs no store request.
   */
  static final Duration ACCEPTANCE_PERIOD = Duration.ofMinutes(5);

  /**
   * The period ends early after this many files that arrived beside those of a used table. By then
   * compaction has replaced most of them, so a first query would need the store anyway.
   */
  static final int MAX_UNUSED_FILE_COUNT = 1024;

  /** A preload mostly waits for the store. */
  static final int MAX_CONCURRENT_PRELOADS = 8 * Runtime.getRuntime().availableProcessors();

  /** Confined to the thread that receives files. */
  private static final class Acceptance {
    final long startNanos;
    long fileCount;

    Acceptance(long startNanos) {
      this.startNanos = startNanos;
    }
  }

  private final BiConsumer<FileLocation, ByteString> cache;
  private final Predicate<TableName> isUsed;
  private final MonotonicClock clock;
  private final Cache<TableName, Acceptance> acceptances =
      Caffeine.newBuilder().executor(Runnable::run).expireAfterAccess(ACCEPTANCE_PERIOD).build();

  /**
   * Creates a receiver.
   *
   * @param cache must verify the checksums
   * @param isUsed accepts the tables that this node queries or compacts
   */
  public FileReceiver(
      BiConsumer<FileLocation, ByteString> cache,
      Predicate<TableName> isUsed,
      MonotonicClock clock) {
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

  private PushFilesResponse receiveFiles(PushFilesRequest request) {
    PushFilesResponse.Builder response = PushFilesResponse.newBuilder();
    List<TableName> tables =
        request.getFilesList().stream()
            .map(file -> new TableName(request.getDataset(), file.getTable()))
            .toList();
    boolean hasUsedTable = tables.stream().anyMatch(isUsed);
    for (int index = 0; index < tables.size(); index++) {
      PushedFile file = request.getFiles(index);
      if (!acceptFile(tables.get(index), hasUsedTable)) {
        response.addDeclinedTables(file.getTable());
      } else {
        ByteString content = file.getContent();
        cache.accept(
            new FileLocation(
                file.getObjectKey(), file.getOffset(), content.size(), file.getChecksum(), null),
            content);
      }
    }
    return response.build();
  }

  /** Counts a file of {@code table}, and returns whether it should be cached. */
  private boolean acceptFile(TableName table, boolean isBesideUsedTable) {
    Acceptance acceptance = acceptances.get(table, _ -> new Acceptance(clock.getNanos()));
    acceptance.fileCount += isBesideUsedTable ? 1 : 0;
    if (acceptance.fileCount <= MAX_UNUSED_FILE_COUNT
        && !clock.hasElapsed(acceptance.startNanos, ACCEPTANCE_PERIOD)) {
      return true;
    }
    if (isUsed.test(table)) {
      acceptances.put(table, new Acceptance(clock.getNanos()));
      return true;
    }
    return false;
  }
}
