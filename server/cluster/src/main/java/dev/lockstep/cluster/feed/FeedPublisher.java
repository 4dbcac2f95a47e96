package dev.lockstep.cluster.feed;

import com.google.protobuf.ByteString;
import com.google.protobuf.Empty;
import dev.lockstep.cluster.membership.ClusterView;
import dev.lockstep.cluster.membership.Member;
import dev.lockstep.cluster.proto.HeadMessage;
import dev.lockstep.cluster.rpc.RpcMethod;
import dev.lockstep.commit.sequencer.PublicationListener;
import dev.lockstep.format.edit.DatasetUpdate;
import dev.lockstep.format.edit.SealedPack;
import dev.lockstep.format.pack.NodeBatch;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;

/**
 * On the sequencer, sends each dataset's new metadata to its followers and to no other node. A pack
 * costs at most two messages per follower, however many commits it holds. Thread-safe.
 */
public final class FeedPublisher implements PublicationListener {
  private final Supplier<ClusterView> view;
  private final Pusher pusher;
  private final FilePusher filePusher;
  private final LongAdder metadataBytes = new LongAdder();
  private final LongAdder fileBytes = new LongAdder();

  public FeedPublisher(Supplier<ClusterView> view, Pusher pusher, FilePusher filePusher) {
    this.filePusher = filePusher;
    this.view = view;
    this.pusher = pusher;
  }

  /** Nodes sent after the publication would lose the race against the first query to need them. */
  @Override
  public void onSealed(SealedPack pack) {
    Thread.startVirtualThread(
        () -> {
          pushUpdates(FeedMethods.PUSH_NODES, pack, UnaryOperator.identity());
          filePusher.pushEmbeddedFiles(pack.getFiles());
        });
  }

  @Override
  public void onPublished(SealedPack pack) {
    metadataBytes.add(pack.getMetadataBytes());
    fileBytes.add(pack.getFileBytes());
    Thread.startVirtualThread(
        () -> pushUpdates(FeedMethods.PUSH_HEAD, pack, FeedPublisher::removeNodes));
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

  private void pushUpdates(
      RpcMethod<HeadMessage, Empty> method,
      SealedPack pack,
      UnaryOperator<DatasetUpdate> transform) {
    ClusterView currentView = view.get();
    ByteString encodedPointer = pack.getPointer().toBytes();
    Map<Member, HeadMessage.Builder> messages = new HashMap<>();
    for (DatasetUpdate update : pack.listDatasetUpdates()) {
      ByteString encodedUpdate = transform.apply(update).toBytes();
      for (Member follower : currentView.getFollowers(update.key())) {
        messages
            .computeIfAbsent(follower, _ -> HeadMessage.newBuilder().setRootPointer(encodedPointer))
            .addDatasetUpdates(encodedUpdate);
      }
    }
    messages.forEach((follower, message) -> pusher.pushMessage(follower, method, message.build()));
  }
}
