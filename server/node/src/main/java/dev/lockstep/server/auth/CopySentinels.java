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
  private static final String SEQUENCE_SEPARATOR = "_";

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

  /**
   * Creates the sentinel for the entry with {@code sequence}. Returns empty if the store does not
   * list it, as when another node has written that entry and has deleted the other sentinels.
   */
  Optional<CopySentinel> tryCreateSentinel(long sequence) {
    String key = PREFIX + sequence + SEQUENCE_SEPARATOR + UUID.randomUUID();
    store.putIfAbsent(key, new byte[0]);
    return findWriteStamp(key)
        .map(stamp -> CopySentinel.newBuilder().setKey(key).setWriteStamp(stamp).build());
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

  /**
   * Deletes every sentinel that {@code state} has replaced, also those that a failed delete or a
   * crash has left. Later entries may name the others.
   */
  void deleteReplacedSentinels(AccessState state) {
    state
        .sentinel()
        .ifPresent(
            current ->
                store
                    .streamObjects(PREFIX)
                    .map(ObjectSummary::key)
                    .filter(key -> !key.equals(current.getKey()))
                    .filter(key -> parseSequence(key) <= state.sequence())
                    .map(key -> CopySentinel.newBuilder().setKey(key).build())
                    .forEach(this::deleteSentinel));
  }

  /** Returns 0 for a key of release 0.3.0, which has no sequence. */
  private static long parseSequence(String key) {
    int endIndex = key.indexOf(SEQUENCE_SEPARATOR);
    return endIndex < 0 ? 0 : Long.parseLong(key.substring(PREFIX.length(), endIndex));
  }

  private Optional<String> findWriteStamp(String key) {
    return store.streamObjects(key).findFirst().map(ObjectSummary::writeStamp);
  }
}
