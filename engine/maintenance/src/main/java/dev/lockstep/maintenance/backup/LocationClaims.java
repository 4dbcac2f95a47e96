package dev.lockstep.maintenance.backup;

import dev.lockstep.common.ErrorCode;
import dev.lockstep.common.LockstepException;
import dev.lockstep.format.root.RootPointer;
import dev.lockstep.maintenance.MaintenanceContext;
import dev.lockstep.maintenance.proto.BackupIndex;
import dev.lockstep.maintenance.proto.LocationClaim;
import dev.lockstep.maintenance.verification.LastBackupClaim;
import dev.lockstep.storage.ObjectStore;
import dev.lockstep.storage.ObjectSummary;
import java.util.HexFormat;
import java.util.UUID;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a location to one history. A clone or a rollback of a warehouse's disks has its ids, and
 * writes other content under the same keys.
 *
 * <p>Before a backup copies anything, it stores a new empty object in the warehouse and names it in
 * the index. A store that lacks the object was copied before that backup. If the store refuses the
 * object, one of the {@link RootClaims} takes its role.
 */
final class LocationClaims {
  /**
   * How many predecessors of a location's claim stay, because an outdated copy of the location
   * names one. They admit no other history, which lacks the later claims.
   */
  static final int KEPT_CLAIM_COUNT = 10_000;

  private static final Logger LOG = LoggerFactory.getLogger(LocationClaims.class);
  private static final String PREFIX = "backup-claims/";

  private final MaintenanceContext context;
  private final ObjectStore store;
  private final BackupRepository repository;

  LocationClaims(MaintenanceContext context, BackupRepository repository) {
    this.context = context;
    this.store = context.store();
    this.repository = repository;
  }

  /** Throws {@code INVALID_REQUEST} if another history has claimed the location. */
  void checkClaim(BackupIndex index) {
    LocationClaim claim = index.getClaim();
    if (index.hasClaim() && store.findSize(formatKey(claim)).isEmpty()) {
      // Later backups can have deleted the claim since the read of the index.
      BackupIndex latest = repository.readIndex();
      if (latest.getClaim().equals(claim)) {
        throw createRefusal("the warehouse lacks the object " + formatKey(claim));
      }
      checkClaim(latest);
    }
    if (!index.getClaimedRootPointer().isEmpty()) {
      RootPointer pointer = RootPointer.fromBytes(index.getClaimedRootPointer());
      if (!RootClaims.isInHistory(context, pointer)) {
        throw createRefusal("the warehouse has no record of its version " + pointer.version());
      }
    }
  }

  /**
   * Throws {@code INVALID_REQUEST} if {@code index} has a version above {@code latestVersion},
   * which must be read after it. The backups of release 0.3.0 have no claim.
   */
  void checkVersion(BackupIndex index, long latestVersion) {
    if (index.getBackupsList().stream().anyMatch(backup -> backup.getVersion() > latestVersion)) {
      throw createRefusal("a backup is above the latest version " + latestVersion);
    }
  }

  /** Call it after reading the root pointer, so that a store with the claim has that version. */
  void renewClaim() {
    BackupIndex index = repository.updateIndex(this::replaceClaim);
    if (index.hasClaim()) {
      LocationClaim claim = index.getClaim();
      if (claim.getSequence() > KEPT_CLAIM_COUNT) {
        deleteClaimsBefore(
            claim.toBuilder().setSequence(claim.getSequence() - KEPT_CLAIM_COUNT).build());
      }
    }
  }

  private void deleteClaimsBefore(LocationClaim claim) {
    String endKey = formatSequencePrefix(claim);
    // The next backup repeats a failed delete.
    try {
      var _ =
          store.deleteObjects(
              store
                  .streamObjects(formatLocationPrefix(claim))
                  .map(ObjectSummary::key)
                  .takeWhile(key -> key.compareTo(endKey) < 0)
                  .toList());
    } catch (LockstepException e) {
      LOG.warn("the backup keeps the replaced claims of its location: {}", e.getMessage());
    }
  }

  private BackupIndex replaceClaim(BackupIndex index) {
    checkClaim(index);
    // A copy of a location takes a new id, or it would delete the claim of its original.
    String uri = repository.getStore().getLocation().toString();
    boolean keepsLocationId = index.getClaim().getLocationUri().equals(uri);
    LocationClaim claim =
        LocationClaim.newBuilder()
            .setLocationId(
                keepsLocationId ? index.getClaim().getLocationId() : UUID.randomUUID().toString())
            .setLocationUri(uri)
            .setSequence(index.getClaim().getSequence() + 1)
            .setNonce(UUID.randomUUID().toString())
            .build();
    try {
      store.putIfAbsent(formatKey(claim), new byte[0]);
    } catch (LockstepException e) {
      // A warehouse whose store is full or read-only needs its backup most.
      LOG.warn("the backup records the claim of its location in the catalog: {}", e.getMessage());
      return index.toBuilder()
          .setClaimedRootPointer(RootClaims.claimLatestRoot(context).toBytes())
          .build();
    }
    // This fails after a move, before the index names a claim that only the former store has.
    LastBackupClaim.recordKey(context.catalog(), formatKey(claim));
    return index.toBuilder().setClaim(claim).clearClaimedRootPointer().build();
  }

  private LockstepException createRefusal(String evidence) {
    return new LockstepException(
        ErrorCode.INVALID_REQUEST,
        "%s holds the backups of another history of this warehouse, as after a copy or a rollback of its disks: %s; choose an empty prefix"
            .formatted(repository.getStore().getLocation(), evidence));
  }

  private static String formatLocationPrefix(LocationClaim claim) {
    return PREFIX + claim.getLocationId() + "/";
  }

  private static String formatSequencePrefix(LocationClaim claim) {
    return formatLocationPrefix(claim) + HexFormat.of().toHexDigits(claim.getSequence());
  }

  static String formatKey(LocationClaim claim) {
    return formatSequencePrefix(claim) + "-" + claim.getNonce();
  }
}
