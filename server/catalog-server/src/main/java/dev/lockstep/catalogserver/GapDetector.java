package dev.lockstep.catalogserver;

import java.util.NavigableSet;
import org.apache.zookeeper.server.util.ZxidUtils;

/**
 * Checks that a replay skips no transaction. ZooKeeper's replay continues with the next log after a
 * truncated one, and with an older snapshot after a damaged one, so it can reach the last zxid with
 * a tree that no other member has.
 */
final class GapDetector {
  private final NavigableSet<Long> snapshotZxids;
  private long previousZxid;

  /** {@code snapshotZxids} are those of all snapshot files, readable or not. */
  GapDetector(NavigableSet<Long> snapshotZxids) {
    this.snapshotZxids = snapshotZxids;
  }

  /**
   * Throws {@link IllegalStateException} unless {@code zxid} follows the transactions before it,
   * which start after the snapshot at {@code loadedZxid}.
   */
  void checkTransaction(long loadedZxid, long zxid) {
    previousZxid = Math.max(previousZxid, loadedZxid);
    if (zxid > previousZxid + 1 && !isNextEpochStart(zxid)) {
      throw new IllegalStateException(
          "the transaction logs have a gap between zxid=0x%x and zxid=0x%x"
              .formatted(previousZxid, zxid));
    }
    previousZxid = Math.max(previousZxid, zxid);
  }

  /**
   * Zxids do not show where an epoch ended, but a snapshot in between may be the only record of its
   * last transactions. One at counter 0 of an epoch without transactions adds nothing to the logs.
   */
  private boolean isNextEpochStart(long zxid) {
    return ZxidUtils.getCounterFromZxid(zxid) == 1
        && snapshotZxids.subSet(previousZxid, false, zxid, false).stream()
            .allMatch(skipped -> ZxidUtils.getCounterFromZxid(skipped) == 0 && skipped != zxid - 1);
  }
}
