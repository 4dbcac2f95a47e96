package dev.lockstep.maintenance.expiry;

import com.google.protobuf.ByteString;
import dev.lockstep.format.Messages;
import dev.lockstep.maintenance.proto.ConfirmedTime;
import dev.lockstep.storage.ObjectAlreadyExistsException;
import dev.lockstep.storage.ObjectStore;
import dev.lockstep.storage.ObjectSummary;
import java.util.List;
import java.util.Optional;

/**
 * Keeps the confirmed time in the store while it is behind the wall clock. A restored catalog would
 * otherwise start from the time of the latest version, which that clock has dated.
 */
record ConfirmedTimeCopies(ObjectStore store) {
  private static final String PREFIX = "confirmed-time/";

  Optional<ConfirmedTime> findLatestCopy() {
    return listKeys().reversed().stream()
        .findFirst()
        .map(
            key ->
                Messages.parse(ConfirmedTime.parser(), ByteString.copyFrom(store.getObject(key))));
  }

  void replaceCopy(ConfirmedTime time) {
    String key = "%s%020d".formatted(PREFIX, time.getConfirmedTimeMicros());
    try {
      store.putIfAbsent(key, time.toByteArray());
    } catch (ObjectAlreadyExistsException _) {
      // Another node has stored the same time.
    }
    deleteKeys(listKeys().stream().filter(other -> other.compareTo(key) < 0).toList());
  }

  void deleteCopies() {
    deleteKeys(listKeys());
  }

  /** A copy that remains can only delay expiry. */
  private void deleteKeys(List<String> keys) {
    var _ = store.deleteObjects(keys);
  }

  private List<String> listKeys() {
    return store.streamObjects(PREFIX).map(ObjectSummary::key).toList();
  }
}
