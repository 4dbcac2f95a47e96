package dev.lockstep.cluster.feed;

import com.google.protobuf.UnsafeByteOperations;
import dev.lockstep.format.change.ChangeSet;
import dev.lockstep.format.data.DataPack;
import dev.lockstep.format.data.StagingPrefix;
import dev.lockstep.storage.ForwardingObjectStore;
import dev.lockstep.storage.ObjectStore;

/** Pushes the files of each commit's data pack while the pack is being stored. */
public final class FilePushingStore extends ForwardingObjectStore {
  private final FilePusher pusher;

  public FilePushingStore(ObjectStore delegate, FilePusher pusher) {
    super(delegate);
    this.pusher = pusher;
  }

  @Override
  public void putIfAbsent(String key, byte[] content) {
    if (StagingPrefix.findOwner(key)
        .filter(owner -> owner.getDataPackKey().equals(key))
        .isPresent()) {
      Thread.startVirtualThread(() -> pushFiles(key, content));
    }
    super.putIfAbsent(key, content);
  }

  private void pushFiles(String key, byte[] pack) {
    pusher.pushCommit(
        ChangeSet.fromBytes(DataPack.readChangeSet(key, pack)),
        file ->
            file.objectKey().equals(key)
                ? UnsafeByteOperations.unsafeWrap(
                    pack, Math.toIntExact(file.offset()), Math.toIntExact(file.length()))
                : null);
  }
}
