package dev.lockstep.catalogserver;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.toSet;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.ImmutableMultiset;
import com.google.common.collect.Maps;
import com.google.common.collect.Multiset;
import com.google.common.hash.HashCode;
import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import java.io.IOException;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.jute.Record;
import org.apache.zookeeper.KeeperException.NoNodeException;
import org.apache.zookeeper.data.Stat;
import org.apache.zookeeper.server.DataTree;
import org.apache.zookeeper.server.persistence.FileTxnSnapLog;
import org.apache.zookeeper.txn.TxnHeader;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Finds the gaps that one disk cannot show, because an earlier release wrote no {@link EpochLinks}.
 * Intact histories have equal trees at equal zxids. Only a minority can differ from a majority, so
 * the result never leaves too few histories for a start.
 */
final class HistoryComparison {
  private static final Logger LOG = LoggerFactory.getLogger(HistoryComparison.class);

  private HistoryComparison() {}

  /**
   * Returns the indexes of the members whose tree differs from one that a majority of {@code
   * memberCount} has at the end of a history, or lacks a write that such a majority has. No server
   * may be running on {@code copies}.
   */
  static Set<Integer> findDivergentMembers(
      Map<Integer, HistoryFiles> copies, Map<Integer, Long> lastZxids, int memberCount) {
    // A comparison needs a majority and one more member.
    List<Long> commonZxids =
        lastZxids.values().stream()
            .sorted(Comparator.reverseOrder())
            .skip(memberCount / 2 + 1)
            .distinct()
            .toList();
    for (long zxid : commonZxids) {
      Map<Integer, HashCode> digests = new HashMap<>();
      copies.forEach(
          (index, copy) -> computeDigest(copy, zxid).ifPresent(found -> digests.put(index, found)));
      Multiset<HashCode> counts = ImmutableMultiset.copyOf(digests.values());
      Set<Integer> minority =
          Maps.filterValues(digests, digest -> counts.count(digest) <= memberCount / 2).keySet();
      if (!minority.isEmpty() && minority.size() < digests.size()) {
        return Set.copyOf(minority);
      }
    }
    // A member has no digest before its snapshot. The others copy only the most advanced history.
    return Maps.filterValues(lastZxids, Collections.max(lastZxids.values())::equals)
        .keySet()
        .stream()
        .filter(index -> lacksWriteOfMajority(copies, index, memberCount))
        .limit(copies.size() - (memberCount / 2 + 1))
        .collect(toSet());
  }

  private static boolean lacksWriteOfMajority(
      Map<Integer, HistoryFiles> copies, int index, int memberCount) {
    HistoryFiles files = requireNonNull(copies.get(index));
    Multiset<MissingWrites.Write> writes = HashMultiset.create();
    try {
      DataTree tree = replayUpTo(files, Long.MAX_VALUE);
      for (HistoryFiles other : copies.values()) {
        if (!other.equals(files)) {
          writes.addAll(MissingWrites.findWrites(replayUpTo(other, Long.MAX_VALUE), tree, files));
        }
      }
    } catch (IOException | NoNodeException | RuntimeException e) {
      LOG.warn("cannot compare a copy of a history: directory={}", files.root(), e);
    }
    return writes.entrySet().stream().anyMatch(write -> write.getCount() > memberCount / 2);
  }

  /** Returns empty if {@code files} lack {@code zxid}, or their snapshot has later transactions. */
  private static Optional<HashCode> computeDigest(HistoryFiles files, long zxid) {
    try {
      DataTree tree = replayUpTo(files, zxid);
      Hasher hasher = Hashing.sha256().newHasher();
      long lastChangeZxid = hashSubtree(tree, "/", hasher);
      return tree.lastProcessedZxid == zxid && lastChangeZxid <= zxid
          ? Optional.of(hasher.hash())
          : Optional.empty();
    } catch (IOException | NoNodeException | RuntimeException e) {
      LOG.warn("cannot replay a copy of a history: directory={}", files.root(), e);
      return Optional.empty();
    }
  }

  private static DataTree replayUpTo(HistoryFiles files, long zxid) throws IOException {
    FileTxnSnapLog snapLog =
        new FileTxnSnapLog(files.root().toFile(), files.root().toFile()) {
          @Override
          public void processTransaction(
              TxnHeader header, DataTree tree, Map<Long, Integer> sessions, Record transaction)
              throws NoNodeException {
            if (header.getZxid() <= zxid) {
              super.processTransaction(header, tree, sessions, transaction);
            }
          }
        };
    try {
      DataTree tree = new DataTree();
      var _ = snapLog.restore(tree, new ConcurrentHashMap<>(), (_, _, _) -> {});
      return tree;
    } finally {
      snapLog.close();
    }
  }

  /** Hashes each znode's path and the zxid of its data. Returns the zxid of the last change. */
  private static long hashSubtree(DataTree tree, String path, Hasher hasher)
      throws NoNodeException {
    Stat stat = new Stat();
    Set<String> children = new TreeSet<>(tree.getChildren(path, stat, null));
    hasher.putUnencodedChars(path).putLong(stat.getMzxid());
    long lastChangeZxid = Math.max(stat.getMzxid(), stat.getPzxid());
    for (String child : children) {
      String childPath = path.equals("/") ? path + child : path + "/" + child;
      lastChangeZxid = Math.max(lastChangeZxid, hashSubtree(tree, childPath, hasher));
    }
    return lastChangeZxid;
  }
}
