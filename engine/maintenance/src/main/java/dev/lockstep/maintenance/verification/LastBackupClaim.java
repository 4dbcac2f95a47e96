package dev.lockstep.maintenance.verification;

import com.google.protobuf.ByteString;
import dev.lockstep.catalog.Catalog;
import dev.lockstep.catalog.Operation;
import dev.lockstep.storage.ObjectNotFoundException;
import dev.lockstep.storage.ObjectStore;
import java.util.Optional;

/**
 * The catalog's record of the object that the last backup has stored in the warehouse. A backup
 * writes no pack, so nothing else shows that a copy of the prefix preceded it.
 */
public final class LastBackupClaim {
  private static final String PATH = "/backup-claim";

  private LastBackupClaim() {}

  /** Call it once {@code key} is stored. */
  public static void recordKey(Catalog catalog, String key) {
    ByteString value = ByteString.copyFromUtf8(key);
    // After a failure the record names an earlier or a concurrent claim, which the store also has.
    var _ =
        catalog.transact(
            catalog
                .read(PATH)
                .<Operation>map(entry -> new Operation.Update(PATH, entry.revision(), value))
                .orElse(new Operation.Create(PATH, value)));
  }

  /** Throws {@code DATA_CORRUPTED} if {@code store} lacks the recorded object. */
  static void checkStored(Catalog catalog, ObjectStore store) {
    Optional<String> key = catalog.read(PATH).map(entry -> entry.value().toStringUtf8());
    if (key.isPresent() && store.findSize(key.get()).isEmpty()) {
      throw new ObjectNotFoundException(key.get());
    }
  }
}
