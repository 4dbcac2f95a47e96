package dev.lockstep.server.auth;

import com.google.protobuf.ByteString;
import dev.lockstep.catalog.Catalog;
import dev.lockstep.catalog.Entry;
import dev.lockstep.catalog.Operation;
import dev.lockstep.catalog.TransactionResult;
import dev.lockstep.commit.warehouse.Warehouse;
import dev.lockstep.common.ErrorCode;
import dev.lockstep.common.LockstepException;
import dev.lockstep.format.Messages;
import dev.lockstep.server.proto.AccessEntry;
import dev.lockstep.server.proto.PendingRevocationMessage;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.UnaryOperator;

/**
 * The catalog's copy of the last acknowledged entry of the {@link AccessLog}. It lets nodes follow
 * the log, and confirm their state, without store requests. A large entry has no changes here. It
 * also has the {@link PendingRevocation}s.
 */
final class AccessPointer {
  static final String PATH = Warehouse.ACCESS_POINTER_PATH;
  private static final int MAX_COPIED_BYTES = 16 * 1024;
  private static final int MAX_ATTEMPTS = 16;

  private AccessPointer() {}

  /** Returns sequence number 0 for a new, upgraded or restored catalog. */
  static AccessEntry parseEntry(Optional<Entry> pointer) {
    return pointer
        .map(entry -> Messages.parse(AccessEntry.parser(), entry.value()))
        .orElse(AccessEntry.getDefaultInstance());
  }

  /**
   * Returns once the pointer is at or after the stored {@code entry}, which led to {@code state}.
   */
  static void advanceTo(Catalog catalog, AccessEntry entry, AccessState state) {
    AccessEntry copy =
        entry.getSerializedSize() <= MAX_COPIED_BYTES
            ? entry
            : entry.toBuilder().clearChanges().build();
    updatePointer(
        catalog,
        pointer ->
            pointer.getSequence() >= entry.getSequence()
                ? pointer
                : copy.toBuilder()
                    .addAllPendingRevocations(
                        pointer.getPendingRevocationsList().stream()
                            .filter(
                                each -> !PendingRevocation.fromMessage(each).isObsoleteIn(state))
                            .toList())
                    .build());
  }

  static void addRevocations(Catalog catalog, List<PendingRevocation> revocations) {
    updatePointer(
        catalog,
        pointer -> {
          Set<PendingRevocationMessage> pending =
              new LinkedHashSet<>(pointer.getPendingRevocationsList());
          revocations.forEach(revocation -> pending.add(revocation.toMessage()));
          return pointer.toBuilder()
              .clearPendingRevocations()
              .addAllPendingRevocations(pending)
              .build();
        });
  }

  private static void updatePointer(Catalog catalog, UnaryOperator<AccessEntry> change) {
    for (int attemptCount = 0; attemptCount < MAX_ATTEMPTS; attemptCount++) {
      // The pointer never decreases, and the update checks its revision, so a stale read is safe.
      Optional<Entry> pointer = attemptCount == 0 ? catalog.readStale(PATH) : catalog.read(PATH);
      AccessEntry current = parseEntry(pointer);
      AccessEntry next = change.apply(current);
      if (next.equals(current)) {
        return;
      }
      ByteString value = next.toByteString();
      Operation operation =
          pointer.isEmpty()
              ? new Operation.Create(PATH, value)
              : new Operation.Update(PATH, pointer.get().revision(), value);
      if (catalog.transact(operation) instanceof TransactionResult.Applied) {
        return;
      }
    }
    throw new LockstepException(
        ErrorCode.UNAVAILABLE, "the catalog did not confirm the change; list the tokens");
  }
}
