package dev.lockstep.commit.retention;

import com.google.common.base.Joiner;
import com.google.common.base.Splitter;
import com.google.protobuf.ByteString;
import dev.lockstep.common.ErrorCode;
import dev.lockstep.common.LockstepException;
import dev.lockstep.format.pack.PackTrailer;
import dev.lockstep.storage.ObjectStore;
import dev.lockstep.storage.ObjectSummary;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;

/**
 * Copies of the retained set in the object store, so that losing the catalog revives no version.
 * The set only shrinks, so its number of expired versions names a copy and orders it.
 */
final class RetainedBackups {
  private static final String PREFIX = "retained/";

  private RetainedBackups() {}

  /** Returns whether a backup expires at least the versions that {@code retained} lacks. */
  static boolean hasBackup(ObjectStore store, VersionSet retained) {
    return listKeys(store).stream().anyMatch(key -> key.compareTo(getKey(retained)) >= 0);
  }

  /** Stores {@code retained}, and deletes the earlier backups. */
  static void writeBackup(ObjectStore store, VersionSet retained) {
    String key = getKey(retained);
    String text = Joiner.on(' ').join(retained.toEndpoints());
    store.putIfAbsent(key, PackTrailer.encode(ByteString.copyFromUtf8(text)));
    // A key that is not deleted is listed again the next time.
    var _ =
        store.deleteObjects(
            listKeys(store).stream().filter(other -> other.compareTo(key) < 0).toList());
  }

  /** Throws {@code DATA_CORRUPTED} if the latest backup is damaged. */
  static Optional<VersionSet> readLatest(ObjectStore store) {
    List<String> keys = listKeys(store);
    if (keys.isEmpty()) {
      return Optional.empty();
    }
    String key = keys.getLast();
    try {
      String text = PackTrailer.read(key, store.getObject(key)).toStringUtf8();
      return Optional.of(
          VersionSet.fromEndpoints(
              Splitter.on(' ').splitToStream(text).map(Long::valueOf).toList()));
    } catch (LockstepException e) {
      if (e.getCode() != ErrorCode.DATA_CORRUPTED) {
        throw e;
      }
      // Another node may have replaced it since the listing.
      if (!listKeys(store).equals(keys)) {
        return readLatest(store);
      }
      throw new LockstepException(
          ErrorCode.DATA_CORRUPTED,
          "object %s, the backup of the retained versions, is damaged; delete it, and run `lockstep verify` to replace it"
              .formatted(key),
          e);
    }
  }

  private static String getKey(VersionSet retained) {
    long expiredCount =
        retained.listGaps().stream()
            .mapToLong(gap -> gap.upperEndpoint() - gap.lowerEndpoint())
            .sum();
    return PREFIX + HexFormat.of().toHexDigits(expiredCount);
  }

  private static List<String> listKeys(ObjectStore store) {
    return store.streamObjects(PREFIX).map(ObjectSummary::key).toList();
  }
}
