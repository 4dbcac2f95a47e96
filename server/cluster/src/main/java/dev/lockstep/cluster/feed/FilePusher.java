package dev.lockstep.cluster.feed;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Maps;
import com.google.common.collect.Multimap;
import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import dev.lockstep.cluster.membership.ClusterView;
import dev.lockstep.cluster.membership.Member;
import dev.lockstep.cluster.proto.PreloadFilesRequest;
import dev.lockstep.cluster.proto.PushFilesRequest;
import dev.lockstep.cluster.proto.PushFilesResponse;
import dev.lockstep.cluster.proto.PushedFile;
import dev.lockstep.common.Futures;
import dev.lockstep.common.MonotonicClock;
import dev.lockstep.format.change.Change;
import dev.lockstep.format.change.ChangeSet;
import dev.lockstep.format.data.DataPack;
import dev.lockstep.format.edit.EmbeddedFile;
import dev.lockstep.format.filter.Bounds;
import dev.lockstep.format.schema.TableName;
import dev.lockstep.format.shard.KeyRanges;
import dev.lockstep.format.shard.ShardAssignment;
import dev.lockstep.format.table.DataFile;
import dev.lockstep.format.table.FileLocation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.function.BiPredicate;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Sends small data files to the followers of their dataset while they are being stored. They arrive
 * before the commit is visible, so its first query needs no store request.
 *
 * <p>Files are keyed by their location and checksum, so those of a failed commit are never read.
 */
public final class FilePusher {
  /**
   * The followers fetch a larger output of compaction themselves, and only the columns they use.
   */
  private static final int MAX_OUTPUT_BYTES = 512 << 10;

  /**
   * A slow follower must not delay compaction, because a longer backlog slows all followers down.
   */
  private static final Duration MAX_PRELOAD_WAIT = Duration.ofMillis(500);

  /** A follower that starts to query a declined table misses its files for this long. */
  static final Duration DECLINE_DURATION = Duration.ofSeconds(5);

  private record Recipient(String memberName, TableName table, boolean areOutputs) {}

  private record OfferedFile(TableName table, FileLocation location, Supplier<Bounds> bounds) {}

  private record Push(PushedFile file, Supplier<Bounds> bounds) {}

  private final Supplier<ClusterView> view;
  private final Pusher pusher;
  private final ShardSubscriptions subscriptions;
  private final Cache<Recipient, Boolean> declines;

  public FilePusher(Supplier<ClusterView> view, Pusher pusher, MonotonicClock clock) {
    this.declines =
        Caffeine.newBuilder()
            .executor(Runnable::run)
            .ticker(clock::getNanos)
            .expireAfterWrite(DECLINE_DURATION)
            .build();
    this.subscriptions = new ShardSubscriptions(clock);
    this.view = view;
    this.pusher = pusher;
  }

  /**
   * Has the followers fetch those of the stored {@code files} that {@link #pushOutputs} cannot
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
                                || file.location().length() > MAX_OUTPUT_BYTES)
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
                      .completeOnTimeout(
                          Optional.empty(), MAX_PRELOAD_WAIT.toNanos(), TimeUnit.NANOSECONDS))
          .toList()
          .forEach(Futures::await);
    }
  }

  /** Pushes the files of a commit for which {@code contents} returns bytes, without blocking. */
  void pushCommit(ChangeSet changeSet, Function<FileLocation, @Nullable ByteString> contents) {
    List<OfferedFile> files = new ArrayList<>();
    for (Change.WriteRows write : changeSet.listWrites()) {
      write.contents().stream()
          .flatMap(content -> content.findFile().stream())
          .forEach(
              file ->
                  files.add(new OfferedFile(write.target().name(), file.location(), file::bounds)));
    }
    pushFiles(files, contents, /* areOutputs= */ false);
  }

  /** Pushes the files of a commit that are objects of their own, without blocking. */
  public void pushUploads(ChangeSet changeSet, Map<FileLocation, byte[]> contents) {
    pushCommit(changeSet, Maps.transformValues(contents, UnsafeByteOperations::unsafeWrap)::get);
  }

  /** Like {@link #pushCommit}, for the outputs of a compaction. */
  public void pushOutputs(
      Multimap<TableName, FileLocation> files,
      Function<FileLocation, @Nullable ByteString> contents) {
    Bounds unknown = new Bounds(Map.of());
    pushFiles(
        files.entries().stream()
            .map(file -> new OfferedFile(file.getKey(), file.getValue(), () -> unknown))
            .toList(),
        contents,
        /* areOutputs= */ true);
  }

  private void pushFiles(
      List<OfferedFile> files,
      Function<FileLocation, @Nullable ByteString> contents,
      boolean areOutputs) {
    long maxBytes = areOutputs ? MAX_OUTPUT_BYTES : DataPack.MAX_PUSHED_FILE_BYTES;
    ListMultimap<String, Push> filesByDataset = ArrayListMultimap.create();
    files.forEach(
        file -> {
          TableName table = file.table;
          FileLocation location = file.location;
          ByteString content = location.length() <= maxBytes ? contents.apply(location) : null;
          if (content != null) {
            filesByDataset.put(
                table.dataset(),
                new Push(
                    PushedFile.newBuilder()
                        .setTable(table.name())
                        .setObjectKey(location.objectKey())
                        .setOffset(location.offset())
                        .setChecksum(location.checksum())
                        .setContent(content)
                        .build(),
                    file.bounds));
          }
        });
    for (String dataset : filesByDataset.keySet()) {
      ClusterView currentView = view.get();
      for (Member follower : currentView.getFollowers(dataset)) {
        KeyRanges keys =
            currentView
                .findAssignment(dataset, follower)
                .map(ShardAssignment::keys)
                .orElse(KeyRanges.NONE);
        pushToFollower(follower, dataset, keys, filesByDataset.get(dataset), areOutputs);
      }
    }
  }

  void pushEmbeddedFiles(List<EmbeddedFile> files) {
    List<OfferedFile> offered = new ArrayList<>();
    Map<FileLocation, ByteString> contents = new HashMap<>();
    for (EmbeddedFile file : files) {
      offered.add(new OfferedFile(file.table(), file.location(), file::bounds));
      contents.put(file.location(), file.content());
    }
    pushFiles(offered, contents::get, /* areOutputs= */ false);
  }

  /** {@code keys} are those that {@code follower} holds if it owns a shard, and otherwise none. */
  private void pushToFollower(
      Member follower, String dataset, KeyRanges keys, List<Push> files, boolean areOutputs) {
    boolean ownsShard = !keys.ranges().isEmpty();
    BiPredicate<String, Bounds> isSubscribed =
        ownsShard ? subscriptions.createFileFilter(follower, dataset, keys) : (_, _) -> true;
    Function<String, Recipient> toRecipient =
        table -> new Recipient(follower.name(), new TableName(dataset, table), areOutputs);
    PushFilesRequest.Builder request =
        PushFilesRequest.newBuilder().setDataset(dataset).setAreOutputs(areOutputs);
    for (Push push : files) {
      String table = push.file.getTable();
      if ((!ownsShard || isSubscribed.test(table, push.bounds.get()))
          && declines.getIfPresent(toRecipient.apply(table)) == null) {
        request.addFiles(push.file);
      }
    }
    if (request.getFilesCount() > 0
        || (ownsShard && subscriptions.isRefreshDue(follower, dataset))) {
      var _ =
          pusher
              .pushMessage(follower, FeedMethods.PUSH_FILES, request.build())
              .thenAccept(
                  response -> {
                    response
                        .orElse(PushFilesResponse.getDefaultInstance())
                        .getDeclinedTablesList()
                        .forEach(table -> declines.put(toRecipient.apply(table), true));
                    if (ownsShard && response.isPresent()) {
                      subscriptions.recordResponse(follower, dataset, response.get());
                    }
                  });
    }
  }
}
