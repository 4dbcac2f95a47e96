package dev.lockstep.catalogserver;

import com.google.common.collect.Sets;
import java.io.IOException;
import java.util.HashSet;
import java.util.Set;
import org.apache.zookeeper.KeeperException.NoNodeException;
import org.apache.zookeeper.data.Stat;
import org.apache.zookeeper.server.DataTree;
import org.apache.zookeeper.server.persistence.FileTxnLog;
import org.apache.zookeeper.server.persistence.TxnLog.TxnIterator;
import org.apache.zookeeper.txn.TxnHeader;

/**
 * Compares two trees at different zxids, for a history whose snapshot is too new to be replayed up
 * to the end of the other. A znode that the later tree has not changed since must be equal in both.
 */
final class MissingWrites {
  /** The last change of a znode. {@code zxid} is {@link #DELETED} if that has removed it. */
  record Write(String path, long zxid) {}

  private static final long DELETED = -1;

  private final DataTree earlier;
  private final DataTree later;
  private final Set<Write> writes = new HashSet<>();

  private MissingWrites(DataTree earlier, DataTree later) {
    this.earlier = earlier;
    this.later = later;
  }

  /**
   * Returns writes that {@code earlier} has and {@code later} has never applied. It first advances
   * {@code earlier} by the log of {@code laterFiles}, so that fewer znodes have changed since.
   */
  static Set<Write> findWrites(DataTree earlier, DataTree later, HistoryFiles laterFiles)
      throws IOException, NoNodeException {
    applyConsecutiveTransactions(earlier, laterFiles);
    MissingWrites comparison = new MissingWrites(earlier, later);
    comparison.compareSubtree("/");
    return comparison.writes;
  }

  /** Stops at a new epoch, before which a member that got a leader's snapshot has a valid gap. */
  private static void applyConsecutiveTransactions(DataTree tree, HistoryFiles files)
      throws IOException {
    try (FileTxnLog log = new FileTxnLog(files.getFileDirectory().toFile());
        TxnIterator iterator = log.read(tree.lastProcessedZxid + 1)) {
      TxnHeader header = iterator.getHeader();
      while (header != null && header.getZxid() == tree.lastProcessedZxid + 1) {
        var _ = tree.processTxn(header, iterator.getTxn());
        header = iterator.next() ? iterator.getHeader() : null;
      }
    }
  }

  /** Both trees have {@code path}. */
  private void compareSubtree(String path) throws NoNodeException {
    Stat earlierStat = new Stat();
    Stat laterStat = new Stat();
    Set<String> earlierNames = Set.copyOf(earlier.getChildren(path, earlierStat, null));
    Set<String> laterNames = Set.copyOf(later.getChildren(path, laterStat, null));
    if (laterStat.getMzxid() < earlierStat.getMzxid()) {
      writes.add(new Write(path, earlierStat.getMzxid()));
    }
    for (String name : Sets.union(earlierNames, laterNames)) {
      String child = path.equals("/") ? path + name : path + "/" + name;
      if (!earlierNames.contains(name)) {
        if (later.statNode(child, null).getCzxid() <= earlier.lastProcessedZxid) {
          writes.add(new Write(child, DELETED));
        }
      } else if (laterNames.contains(name)) {
        compareSubtree(child);
      } else if (laterStat.getPzxid() <= earlier.lastProcessedZxid) {
        // No child has been deleted since.
        writes.add(new Write(child, earlier.statNode(child, null).getCzxid()));
      }
    }
  }
}
