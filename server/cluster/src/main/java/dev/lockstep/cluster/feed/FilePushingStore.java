package dev.lockstep.cluster.feed;

import dev.lockstep.format.change.Change;
import dev.lockstep.format.change.ChangeSet;
import dev.lockstep.format.data.DataPack;
import dev.lockstep.format.data.StagingPrefix;
import dev.lockstep.format.table.DataFile;
import dev.lockstep.format.table.FileLocation;
import dev.lockstep.storage.ForwardingObjectStore;
import dev.lockstep.storage.ObjectStore;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;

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
      Thread.startVirtualThread(() -> sliceFiles(key, content).forEach(pusher::pushFiles));
    }
    super.putIfAbsent(key, content);
  }

  private static Map<String, Map<FileLocation, byte[]>> sliceFiles(String key, byte[] pack) {
    Map<String, Map<FileLocation, byte[]>> filesByDataset = new HashMap<>();
    for (Change change : ChangeSet.fromBytes(DataPack.readChangeSet(key, pack)).changes()) {
      if (change instanceof Change.WriteRows write) {
        Map<FileLocation, byte[]> files =
            filesByDataset.computeIfAbsent(write.target().name().dataset(), _ -> new HashMap<>());
        write.contents().stream()
            .flatMap(content -> content.findFile().stream())
            .map(DataFile::location)
            .filter(file -> file.objectKey().equals(key))
            .forEach(
                file -> {
                  int offset = Math.toIntExact(file.offset());
                  files.put(
                      file,
                      Arrays.copyOfRange(pack, offset, offset + Math.toIntExact(file.length())));
                });
      }
    }
    return filesByDataset;
  }
}
