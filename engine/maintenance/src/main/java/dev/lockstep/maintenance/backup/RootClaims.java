package dev.lockstep.maintenance.backup;

import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import dev.lockstep.catalog.Operation;
import dev.lockstep.catalog.TransactionResult;
import dev.lockstep.common.ErrorCode;
import dev.lockstep.common.LockstepException;
import dev.lockstep.format.pack.NodeFetcher;
import dev.lockstep.format.root.Head;
import dev.lockstep.format.root.RootPointer;
import dev.lockstep.maintenance.MaintenanceContext;

/**
 * The catalog's record of the root pointers that were backed up while the store refused writes.
 * Such a store also refuses commits, so one outage leaves one entry.
 */
final class RootClaims {
  private static final String DIRECTORY = "/backup-root-claims/";

  private RootClaims() {}

  /** Returns the latest pointer, whose history includes that of each backup that has started. */
  static RootPointer claimLatestRoot(MaintenanceContext context) {
    RootPointer pointer = context.heads().readFromCatalog();
    // A rejection means that the entry exists.
    if (context.catalog().transact(new Operation.Create(formatPath(pointer), ByteString.EMPTY))
        instanceof TransactionResult.Unknown(String cause)) {
      throw new LockstepException(
          ErrorCode.UNAVAILABLE,
          "neither the store nor the catalog has recorded the backup; run it again: " + cause);
    }
    return pointer;
  }

  /** Returns whether the warehouse is known to have had the claimed {@code pointer}. */
  static boolean isInHistory(MaintenanceContext context, RootPointer pointer) {
    if (context.catalog().read(formatPath(pointer)).isPresent()) {
      return true;
    }
    // A restored catalog lacks the entry. The pointer has the checksum of its head.
    try {
      var _ = Head.read(new NodeFetcher(context.createRangeReader()), pointer);
      return true;
    } catch (LockstepException e) {
      if (e.getCode() != ErrorCode.DATA_CORRUPTED) {
        throw e;
      }
      return false;
    }
  }

  private static String formatPath(RootPointer pointer) {
    return DIRECTORY + Hashing.sha256().hashBytes(pointer.toBytes().toByteArray());
  }
}
