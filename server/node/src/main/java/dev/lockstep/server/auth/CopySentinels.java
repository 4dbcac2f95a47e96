package dev.lockstep.server.auth;

import dev.lockstep.common.ErrorCode;
import dev.lockstep.common.LockstepException;
import dev.lockstep.server.proto.CopySentinel;
import dev.lockstep.storage.ObjectStore;
import dev.lockstep.storage.ObjectSummary;
import java.util.List;
import java.util.Optional;
import java.util.UUID;

/**
 * Recognizes an {@link AccessLog} that was copied back over the original. The log names an empty
 * object and its write stamp, and each revocation replaces that object. An earlier copy can bring
 * the deleted object back, but the store then gives it a new stamp.
 */
public final class CopySentinels {
  private static final String PREFIX = "access/sentinels/";

  private final ObjectStore store;

  CopySentinels(ObjectStore store) {
    this.store = store;
  }

  /** Makes a catalog restore open {@code store} as a copy. */
  public static void markAsCopy(ObjectStore store) {
    store
        .streamObjects(PREFIX)
        .map(object -> CopySentinel.newBuilder().setKey(object.key()).build())
        .forEach(new CopySentinels(store)::deleteSentinel);
  }

  CopySentinel createSentinel() {
    String key = PREFIX + UUID.randomUUID();
    store.putIfAbsent(key, new byte[0]);
    String writeStamp =
        findWriteStamp(key)
            .orElseThrow(
                () ->
                    new LockstepException(
                        ErrorCode.UNAVAILABLE, "the store does not list the new object " + key));
    return CopySentinel.newBuilder().setKey(key).setWriteStamp(writeStamp).build();
  }

  boolean isOriginal(CopySentinel sentinel) {
    return findWriteStamp(sentinel.getKey()).equals(Optional.of(sentinel.getWriteStamp()));
  }

  /** Throws {@code UNAVAILABLE} if the object may still exist. */
  void deleteSentinel(CopySentinel sentinel) {
    if (!store.deleteObjects(List.of(sentinel.getKey())).isEmpty()) {
      throw new LockstepException(ErrorCode.UNAVAILABLE, "could not delete " + sentinel.getKey());
    }
  }

  private Optional<String> findWriteStamp(String key) {
    return store.streamObjects(key).findFirst().map(ObjectSummary::writeStamp);
  }
}
