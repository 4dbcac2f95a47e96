package dev.lockstep.catalog;

import java.time.Instant;
import java.util.List;
import java.util.Optional;

/**
 * A small, replicated, versioned key-value store: the only mutable state of a warehouse.
 *
 * <p>A path is {@code /segment/segment/...}; a segment is any non-empty text without {@code /}.
 * Directories are implicit and independent of entries, so {@code /a} and {@code /a/b} can both
 * exist. An implementation may keep an empty directory forever: use a bounded set of directories.
 *
 * <p>All methods are thread-safe, and block for at most a short timeout. A read that times out
 * throws {@code LockstepException(UNAVAILABLE)}; a transaction returns {@link
 * TransactionResult.Unknown}.
 */
public interface Catalog extends AutoCloseable {
  /** The limit on the sum of {@link Operation#getSizeBytes} over one transaction. */
  int MAX_TRANSACTION_BYTES = 256 * 1024;

  /** Reads linearizably: sees every transaction that was applied before this call started. */
  Optional<Entry> read(String path);

  /** Reads from one replica, without a quorum round trip. The result can be arbitrarily old. */
  Optional<Entry> readStale(String path);

  /** Returns the sorted names of the entries directly in {@code directory}, linearizably. */
  List<String> list(String directory);

  /**
   * Returns the entries directly in {@code directory}, sorted by name. Each entry is read
   * linearizably, but together they are not one snapshot: an entry that is created or deleted
   * during the call may be missing.
   */
  List<Entry> listEntries(String directory);

  /** Like {@link #listEntries}, but from one replica, so the result can be arbitrarily old. */
  List<Entry> listEntriesStale(String directory);

  /**
   * Applies all {@code operations} in order, or none of them.
   *
   * @throws dev.lockstep.common.LockstepException with {@code LIMIT_EXCEEDED} above {@link
   *     #MAX_TRANSACTION_BYTES}; nothing is applied
   */
  TransactionResult transact(List<Operation> operations);

  default TransactionResult transact(Operation... operations) {
    return transact(List.of(operations));
  }

  /**
   * Runs {@code listener} after the entry at {@code path}, or any entry below it, may have changed.
   * Notifications are hints: they can be late, merged or spurious. The listener must not block.
   */
  Subscription watch(String path, Runnable listener);

  /**
   * Runs {@code listener} each time this client has replaced its session. The ephemeral entries of
   * the previous session are gone or about to expire, so their owner must create them again. The
   * listener must not block.
   */
  Subscription watchSession(Runnable listener);

  /**
   * Returns a number that changes before a new connection answers its first request. Only between
   * two connections can the catalog have restarted from old disks.
   */
  default long getConnectionId() {
    return 0;
  }

  /**
   * Returns the catalog's wall time, to within about a second, if this client's updates have
   * revealed it. Does no I/O.
   */
  default Optional<Instant> estimateServerTime() {
    return Optional.empty();
  }

  /**
   * Locks clients without the secret out of a catalog that was created without one, if this kind of
   * catalog has access control.
   *
   * @throws dev.lockstep.common.LockstepException with {@code UNAVAILABLE} if it must be repeated
   */
  default void restrictAccess() {}

  /** Ends the session, which deletes its ephemeral entries. */
  @Override
  void close();

  /** A registered listener. Closing it stops the notifications. */
  interface Subscription extends AutoCloseable {
    @Override
    void close();
  }
}
