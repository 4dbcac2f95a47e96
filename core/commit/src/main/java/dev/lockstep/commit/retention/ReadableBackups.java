package dev.lockstep.commit.retention;

import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import dev.lockstep.commit.proto.RetentionProtos;
import dev.lockstep.format.Messages;
import dev.lockstep.format.pack.PackTrailer;
import dev.lockstep.storage.ObjectNotFoundException;
import dev.lockstep.storage.ObjectStore;
import dev.lockstep.storage.ObjectSummary;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Copies of each dataset's readable versions in the object store, so that a restored catalog serves
 * no dataset whose files are deleted. Those versions only shrink, so the copies are intersected.
 */
final class ReadableBackups {
  private static final String PREFIX = "readable/";

  private ReadableBackups() {}

  /** Stores {@code readable}, and deletes the copies that it makes redundant. */
  static void writeBackup(ObjectStore store, DatasetVersions readable) {
    ByteString bytes = readable.toProto().toByteString();
    String key = PREFIX + Hashing.sha256().hashBytes(bytes.toByteArray());
    store.putIfAbsent(key, PackTrailer.encode(bytes));
    // A key that is not deleted is listed again the next time.
    var _ =
        store.deleteObjects(
            readBackups(store).entrySet().stream()
                .filter(other -> !other.getKey().equals(key))
                .filter(other -> other.getValue().intersect(readable).equals(readable))
                .map(Map.Entry::getKey)
                .toList());
  }

  static DatasetVersions readIntersection(ObjectStore store) {
    return readBackups(store).values().stream()
        .reduce(DatasetVersions.ALL, DatasetVersions::intersect);
  }

  private static Map<String, DatasetVersions> readBackups(ObjectStore store) {
    List<String> keys = listKeys(store);
    Map<String, DatasetVersions> backups = new TreeMap<>();
    try {
      for (String key : keys) {
        ByteString bytes = PackTrailer.read(key, store.getObject(key));
        backups.put(
            key,
            DatasetVersions.fromProto(
                Messages.parse(RetentionProtos.DatasetVersions.parser(), bytes)));
      }
    } catch (ObjectNotFoundException e) {
      // Another node may have replaced it since the listing.
      if (listKeys(store).equals(keys)) {
        throw e;
      }
      return readBackups(store);
    }
    return backups;
  }

  private static List<String> listKeys(ObjectStore store) {
    return store.streamObjects(PREFIX).map(ObjectSummary::key).toList();
  }
}
