package dev.lockstep.commit.warehouse;

import dev.lockstep.storage.ObjectStore;
import dev.lockstep.storage.ObjectSummary;
import java.util.Optional;

/**
 * An empty object with the warehouse id of a backup restore in its key. A copy of another restore
 * overwrites the claim and can have a similar epoch, but leaves this object.
 */
final class ForkMarker {
  private static final String PREFIX = RestoreMarker.ROOT + "fork-";

  private ForkMarker() {}

  static String formatKey(String warehouseId) {
    return PREFIX + warehouseId;
  }

  /** Returns the key of a marker of another warehouse than that in {@code store}. */
  static Optional<String> findForeignKey(ObjectStore store) {
    String ownKey = formatKey(Warehouse.findStoreId(store).orElse(""));
    return store
        .streamObjects(PREFIX)
        .map(ObjectSummary::key)
        .filter(key -> !key.equals(ownKey))
        .findFirst();
  }
}
