package dev.lockstep.storage;

import dev.lockstep.common.ErrorCode;
import dev.lockstep.common.LockstepException;
import java.util.Arrays;
import java.util.List;
import java.util.UUID;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The start-up check that a store enforces {@code If-None-Match: *}, which some ignore. */
public final class ConditionalPutProbe {
  /** Objects under this prefix are left only by an unfinished probe and are safe to delete. */
  public static final String KEY_PREFIX = "probes/";

  private static final Logger LOG = LoggerFactory.getLogger(ConditionalPutProbe.class);
  private static final byte[] FIRST_CONTENT = {1};
  private static final byte[] SECOND_CONTENT = {2};

  private ConditionalPutProbe() {}

  /** Writes one key twice and throws unless the store refuses the second write. */
  public static void checkStore(ObjectStore store) {
    String key = KEY_PREFIX + UUID.randomUUID();
    store.putIfAbsent(key, FIRST_CONTENT);
    boolean isEnforced =
        isOverwriteRefused(store, key) && Arrays.equals(store.getObject(key), FIRST_CONTENT);
    List<DeleteFailure> failures = store.deleteObjects(List.of(key));
    if (!failures.isEmpty()) {
      LOG.warn("cleanup cannot delete objects at {}: {}", store.getLocation(), failures);
    }
    if (!isEnforced) {
      throw new LockstepException(
          ErrorCode.INVALID_REQUEST,
          ("the store at %s overwrote an object despite 'If-None-Match: *'; "
                  + "use a store that supports conditional PUT")
              .formatted(store.getLocation()));
    }
  }

  /** Returns whether {@code store} holds more than probes and directory markers. */
  public static boolean hasOtherObjects(ObjectStore store) {
    return store
        .streamObjects("")
        .anyMatch(object -> !object.key().startsWith(KEY_PREFIX) && !object.isDirectoryMarker());
  }

  private static boolean isOverwriteRefused(ObjectStore store, String key) {
    try {
      store.putIfAbsent(key, SECOND_CONTENT);
      return false;
    } catch (ObjectAlreadyExistsException e) {
      return true;
    }
  }
}
