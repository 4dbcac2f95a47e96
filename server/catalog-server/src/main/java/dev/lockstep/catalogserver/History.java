package dev.lockstep.catalogserver;

import java.util.Comparator;

/**
 * Describes the transactions that one disk holds.
 *
 * @param currentEpoch the epoch of the last leader that synchronized this disk
 * @param acceptedEpoch the highest epoch promised to any candidate for leader
 * @param catalogId distinguishes catalogs bootstrapped on the same members; empty if not yet known
 */
record History(long currentEpoch, long lastZxid, long acceptedEpoch, String catalogId) {
  /** ZooKeeper's election order: the greatest of a quorum holds every committed transaction. */
  static final Comparator<History> ELECTION_ORDER =
      Comparator.comparingLong(History::currentEpoch).thenComparingLong(History::lastZxid);

  /** Returns whether this is the result of a bootstrap that no leader has followed up. */
  boolean isInitial() {
    return currentEpoch == 0 && lastZxid == 0;
  }
}
