package dev.lockstep.cluster.feed;

import com.google.common.base.Stopwatch;
import com.google.protobuf.ByteString;
import com.google.protobuf.Empty;
import dev.lockstep.cluster.membership.ClusterView;
import dev.lockstep.cluster.membership.Member;
import dev.lockstep.cluster.proto.DatasetFeed;
import dev.lockstep.cluster.proto.HeadMessage;
import dev.lockstep.cluster.proto.RelayRequest;
import dev.lockstep.cluster.rpc.RpcServer;
import dev.lockstep.commit.sequencer.PublicationListener;
import dev.lockstep.format.edit.DatasetUpdate;
import dev.lockstep.format.edit.SealedPack;
import dev.lockstep.format.pack.NodeBatch;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Supplier;

/**
 * On the sequencer, sends each dataset's new metadata to its followers. A pack costs at most two
 * messages per follower, however many commits it holds. If it has many followers, one relay sends
 * those, so the sequencer's work does not grow with the cluster. Thread-safe.
 */
public final class FeedPublisher implements PublicationListener {
  /** A relay adds a network hop, which is not worth saving fewer messages. */
  private static final int MAX_DIRECT_MESSAGES = 24;

  private static final Duration MAX_FALLBACK_DELAY = Pusher.TIMEOUT.multipliedBy(9).dividedBy(10);

  private final Supplier<ClusterView> view;
  private final Pusher pusher;
  private final FilePusher filePusher;
  private final Executor sender = PushQueue.createFeedThread("feed-sender");
  private final LongAdder metadataBytes = new LongAdder();
  private final LongAdder fileBytes = new LongAdder();

  public FeedPublisher(Supplier<ClusterView> view, Pusher pusher, FilePusher filePusher) {
    this.filePusher = filePusher;
    this.view = view;
    this.pusher = pusher;
  }

  /** Lets this node act as a relay. */
  public void register(RpcServer rpcServer) {
    rpcServer.registerMethod(
        FeedMethods.RELAY,
        request -> {
          pushMessages(request, groupByFollower(request));
          return Empty.getDefaultInstance();
        });
  }

  /** Nodes sent after the publication would lose the race against the first query to need them. */
  @Override
  public void onSealed(SealedPack pack) {
    sender.execute(
        () -> {
          pushUpdates(pack, /* isPublished= */ false);
          filePusher.pushEmbeddedFiles(pack.getFiles());
        });
  }

  @Override
  public void onPublished(SealedPack pack) {
    metadataBytes.add(pack.getMetadataBytes());
    fileBytes.add(pack.getFileBytes());
    sender.execute(() -> pushUpdates(pack, /* isPublished= */ true));
  }

  /** Returns the bytes of metadata in the packs that this node has published. */
  public long getMetadataBytes() {
    return metadataBytes.sum();
  }

  /** Returns the bytes of data files in the packs that this node has published. */
  public long getFileBytes() {
    return fileBytes.sum();
  }

  private static DatasetUpdate removeNodes(DatasetUpdate update) {
    return new DatasetUpdate(
        update.key(), update.dataset(), new NodeBatch(Map.of(), List.of()), update.changedTables());
  }

  private void pushUpdates(SealedPack pack, boolean isPublished) {
    RelayRequest.Builder request =
        RelayRequest.newBuilder()
            .setRootPointer(pack.getPointer().toBytes())
            .setIsPublished(isPublished);
    for (DatasetUpdate update : pack.listDatasetUpdates()) {
      request.addDatasets(
          DatasetFeed.newBuilder()
              .setKey(update.key())
              .setUpdate((isPublished ? removeNodes(update) : update).toBytes()));
    }
    sendUpdates(request.build(), pack.getPointer().getSequence());
  }

  private void sendUpdates(RelayRequest request, long packSequence) {
    Map<Member, List<ByteString>> updates = groupByFollower(request);
    if (!request.getIsPublished()) {
      // The sequencer caches its own nodes, with their decoded form, which a pushed copy lacks.
      updates.keySet().removeIf(pusher::isLocal);
    }
    List<Member> relays = view.get().getRelays();
    if (updates.size() <= MAX_DIRECT_MESSAGES || relays.isEmpty()) {
      pushMessages(request, updates);
      return;
    }
    Member relay = relays.get(Math.floorMod(packSequence, relays.size()));
    Stopwatch stopwatch = Stopwatch.createStarted();
    var _ =
        pusher
            .pushMessage(relay, FeedMethods.RELAY, request)
            .thenAcceptAsync(
                response -> {
                  // A relay that times out is a sign of overload, and the messages are useless by
                  // then.
                  if (response.isEmpty() && stopwatch.elapsed().compareTo(MAX_FALLBACK_DELAY) < 0) {
                    pushMessages(request, updates);
                  }
                },
                sender);
  }

  private Map<Member, List<ByteString>> groupByFollower(RelayRequest request) {
    ClusterView currentView = view.get();
    Map<Member, List<ByteString>> updates = new HashMap<>();
    for (DatasetFeed dataset : request.getDatasetsList()) {
      for (Member follower : currentView.getFollowers(dataset.getKey())) {
        updates.computeIfAbsent(follower, _ -> new ArrayList<>()).add(dataset.getUpdate());
      }
    }
    return updates;
  }

  private void pushMessages(RelayRequest request, Map<Member, List<ByteString>> updatesByFollower) {
    updatesByFollower.forEach(
        (follower, updates) ->
            pusher.pushMessage(
                follower,
                request.getIsPublished() ? FeedMethods.PUSH_HEAD : FeedMethods.PUSH_NODES,
                HeadMessage.newBuilder()
                    .setRootPointer(request.getRootPointer())
                    .addAllDatasetUpdates(updates)
                    .build()));
  }
}
