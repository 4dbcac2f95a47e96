package dev.lockstep.cluster.feed;

import com.google.common.collect.Maps;
import com.google.protobuf.ByteString;
import com.google.protobuf.Empty;
import com.google.protobuf.UnsafeByteOperations;
import dev.lockstep.cluster.membership.ClusterView;
import dev.lockstep.cluster.membership.Member;
import dev.lockstep.cluster.proto.PreloadFilesRequest;
import dev.lockstep.cluster.proto.PushFilesRequest;
import dev.lockstep.cluster.proto.PushedFile;
import dev.lockstep.cluster.rpc.RpcServer;
import dev.lockstep.common.Futures;
import dev.lockstep.format.edit.EmbeddedFile;
import dev.lockstep.format.schema.TableName;
import dev.lockstep.format.table.DataFile;
import dev.lockstep.format.table.FileLocation;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.Supplier;

/**
 * Sends small data files to the followers of their dataset while they are being stored. They arrive
 * before the commit is visible, so its first query needs no store request.
 *
 * <p>Files are keyed by their location and checksum, so those of a failed commit are never read.
 */
public final class FilePusher {
  private static final int MAX_FILE_BYTES = 512 << 10;

  /**
   * A slow follower must not delay compaction, because a longer backlog slows all followers down.
   */
  private static final Duration MAX_PRELOAD_WAIT = Duration.ofMillis(500);

  private final Supplier<ClusterView> view;
  private final Pusher pusher;

  public FilePusher(Supplier<ClusterView> view, Pusher pusher) {
    this.view = view;
    this.pusher = pusher;
  }

  /** Passes the files that other nodes push to {@code cache}, which must verify their checksums. */
  public static void registerReceiver(RpcServer rpcServer, BiConsumer<FileLocation, byte[]> cache) {
    rpcServer.registerMethod(
        FeedMethods.PUSH_FILES,
        request -> {
          for (PushedFile file : request.getFilesList()) {
            byte[] content = file.getContent().toByteArray();
            cache.accept(
                new FileLocation(
                    file.getObjectKey(),
                    file.getOffset(),
                    content.length,
                    file.getChecksum(),
                    null),
                content);
          }
          return Empty.getDefaultInstance();
        });
  }

  /** Passes the requests of {@link #preloadFiles} to {@code loader}, which may block. */
  public static void registerPreloader(
      RpcServer rpcServer, BiConsumer<TableName, List<DataFile>> loader) {
    rpcServer.registerMethod(
        FeedMethods.PRELOAD_FILES,
        request -> {
          loader.accept(
              new TableName(request.getDataset(), request.getTable()),
              request.getFilesList().stream()
                  .map(bytes -> DataFile.fromBytes(bytes.toByteArray()))
                  .toList());
          return Empty.getDefaultInstance();
        });
  }

  /**
   * Has the followers fetch those of the stored {@code files} that {@link #pushFiles} cannot
   * deliver, and waits until they have, or for {@link #MAX_PRELOAD_WAIT}.
   */
  public void preloadFiles(TableName table, List<DataFile> files) {
    PreloadFilesRequest request =
        PreloadFilesRequest.newBuilder()
            .setDataset(table.dataset())
            .setTable(table.name())
            .addAllFiles(
                files.stream()
                    .filter(
                        file ->
                            !file.location().isPacked()
                                || file.location().length() > MAX_FILE_BYTES)
                    .map(file -> ByteString.copyFrom(file.toBytes()))
                    .toList())
            .build();
    if (request.getFilesCount() > 0) {
      view.get().getFollowers(table.dataset()).stream()
          .map(
              follower ->
                  pusher
                      .pushMessage(follower, FeedMethods.PRELOAD_FILES, request)
                      .copy()
                      .completeOnTimeout(false, MAX_PRELOAD_WAIT.toNanos(), TimeUnit.NANOSECONDS))
          .toList()
          .forEach(Futures::await);
    }
  }

  void pushEmbeddedFiles(List<EmbeddedFile> files) {
    Map<String, Map<FileLocation, ByteString>> filesByDataset = new HashMap<>();
    for (EmbeddedFile file : files) {
      filesByDataset
          .computeIfAbsent(file.dataset(), _ -> new HashMap<>())
          .put(file.location(), file.content());
    }
    filesByDataset.forEach(this::pushContents);
  }

  /** Pushes {@code files} without blocking. The caller must not modify them afterwards. */
  public void pushFiles(String dataset, Map<FileLocation, byte[]> files) {
    pushContents(dataset, Maps.transformValues(files, UnsafeByteOperations::unsafeWrap));
  }

  private void pushContents(String dataset, Map<FileLocation, ByteString> files) {
    PushFilesRequest.Builder request = PushFilesRequest.newBuilder();
    files.forEach(
        (location, content) -> {
          if (content.size() <= MAX_FILE_BYTES) {
            request.addFiles(
                PushedFile.newBuilder()
                    .setObjectKey(location.objectKey())
                    .setOffset(location.offset())
                    .setChecksum(location.checksum())
                    .setContent(content));
          }
        });
    if (request.getFilesCount() > 0) {
      PushFilesRequest message = request.build();
      for (Member follower : view.get().getFollowers(dataset)) {
        pusher.pushMessage(follower, FeedMethods.PUSH_FILES, message);
      }
    }
  }
}
