package dev.lockstep.maintenance.backup;

import com.google.common.base.Joiner;
import dev.lockstep.common.ErrorCode;
import dev.lockstep.common.LockstepException;
import dev.lockstep.storage.ObjectStore;
import dev.lockstep.storage.StoreLocation;
import java.util.List;
import java.util.function.Function;

/**
 * Where the operator allows backups, and how to reach them.
 *
 * @param storeFactory opens a client that its caller closes
 * @param sharesServer whether the locations are on the warehouse's server, which can then copy
 */
public record BackupLocations(
    List<StoreLocation> prefixes,
    Function<StoreLocation, ObjectStore> storeFactory,
    boolean sharesServer) {
  public static final BackupLocations NONE =
      new BackupLocations(
          List.of(),
          location -> {
            throw new IllegalStateException("no prefix allows " + location);
          });

  public BackupLocations {
    prefixes = List.copyOf(prefixes);
  }

  public BackupLocations(
      List<StoreLocation> prefixes, Function<StoreLocation, ObjectStore> storeFactory) {
    this(prefixes, storeFactory, /* sharesServer= */ false);
  }

  StoreLocation parseAllowedLocation(String uri, StoreLocation warehouse) {
    StoreLocation location = StoreLocation.parse(uri);
    if (prefixes.stream().noneMatch(prefix -> prefix.containsKey(location.toString()))) {
      throw new LockstepException(
          ErrorCode.PERMISSION_DENIED,
          "'%s' is not under the node option backup-prefixes=%s"
              .formatted(uri, Joiner.on(',').join(prefixes)));
    }
    if (warehouse.containsKey(location.toString()) || location.containsKey(warehouse.toString())) {
      throw new LockstepException(
          ErrorCode.INVALID_REQUEST, "'%s' overlaps the warehouse %s".formatted(uri, warehouse));
    }
    return location;
  }
}
