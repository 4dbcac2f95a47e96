package dev.lockstep.query.fragment;

import com.google.common.collect.ListMultimap;
import com.google.common.collect.MultimapBuilder;
import com.google.common.hash.Hashing;
import dev.lockstep.scan.FileSlice;
import dev.lockstep.scan.table.SliceSelection;
import java.nio.charset.StandardCharsets;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.LongSupplier;

/**
 * Gives the slices of a scan to nodes by rendezvous hash. Every coordinator chooses the same owner
 * for a slice, so the caches of all nodes add up, and a join or a leave moves few files.
 */
final class FileOwners {
  /** More nodes would add more to the tail than they take from the mean. */
  private static final int MAX_NODE_COUNT = 32;

  /** A node takes no file that would give it more than this multiple of the average rows. */
  private static final double MAX_LOAD_FACTOR = 1.25;

  /** A file with less than this part of a fragment's rows is recent, and the coordinator has it. */
  private static final int SMALL_FILES_PER_FRAGMENT = 16;

  private final FragmentCluster cluster;
  private final long rowsPerFragment;
  private final boolean hasRecentFiles;

  /** If this node {@code hasRecentFiles}, it reads the small ones itself. */
  FileOwners(FragmentCluster cluster, long rowsPerFragment, boolean hasRecentFiles) {
    this.cluster = cluster;
    this.rowsPerFragment = rowsPerFragment;
    this.hasRecentFiles = hasRecentFiles;
  }

  /** Returns each of {@code items} exactly once, or nothing if this node should read all. */
  List<Assignment> assignSlices(
      long tableId,
      List<SliceSelection.Item> items,
      LongSupplier repeatedRowCount,
      boolean reusesResults) {
    List<SliceSelection.Item> shared =
        items.stream()
            .filter(item -> !isLocal(item))
            .sorted(
                Comparator.comparingLong(SliceSelection.Item::rowCount)
                    .reversed()
                    .thenComparingLong(item -> item.slice().entryId()))
            .toList();
    long rowCount = shared.stream().mapToLong(SliceSelection.Item::rowCount).sum();
    List<String> candidates = listCandidates(tableId, rowCount, repeatedRowCount);
    if (candidates.size() < 2) {
      return List.of();
    }
    String self = cluster.getOwnName();
    ListMultimap<String, FileSlice> slicesByNode =
        MultimapBuilder.treeKeys().arrayListValues().build();
    items.stream().filter(this::isLocal).forEach(item -> slicesByNode.put(self, item.slice()));
    Map<String, Long> rowCounts = new HashMap<>();
    double maxRowCount = MAX_LOAD_FACTOR * rowCount / candidates.size();
    for (SliceSelection.Item item : shared) {
      long key =
          hashText(item.location().objectKey()) + item.location().offset() + item.slice().index();
      String owner =
          chooseOwner(rankNodes(candidates, key), rowCounts, maxRowCount - item.rowCount());
      rowCounts.merge(owner, item.rowCount(), Long::sum);
      slicesByNode.put(owner, item.slice());
    }
    if (slicesByNode.keySet().equals(Set.of(self))) {
      return List.of();
    }
    return slicesByNode.keySet().stream()
        .map(
            owner ->
                new Assignment(
                    owner,
                    findSubstitute(candidates, owner, self),
                    new FragmentRows.Files(slicesByNode.get(owner), reusesResults),
                    /* sharesRefusal= */ false))
        .toList();
  }

  private boolean isLocal(SliceSelection.Item item) {
    return hasRecentFiles
        && item.location().isPacked()
        && item.rowCount() < rowsPerFragment / SMALL_FILES_PER_FRAGMENT;
  }

  private List<String> listCandidates(long tableId, long rowCount, LongSupplier repeatedRowCount) {
    if (rowCount < 2 * rowsPerFragment) {
      return List.of();
    }
    // Each node reads the other tables in full, which must stay a small part of its work.
    long nodeCount =
        Math.min(
            MAX_NODE_COUNT, rowCount / Math.max(rowsPerFragment, 2 * repeatedRowCount.getAsLong()));
    // A power of two keeps the owners while the range of a dashboard moves.
    return rankNodes(cluster.listNodes(), tableId).stream()
        .filter(node -> node.equals(cluster.getOwnName()) || cluster.isResponsive(node))
        .limit(Long.highestOneBit(nodeCount))
        .toList();
  }

  /**
   * Returns the first node with at most {@code maxRowCount} rows, or else the one with the fewest.
   */
  private static String chooseOwner(
      List<String> ranked, Map<String, Long> rowCounts, double maxRowCount) {
    String leastLoaded = ranked.getFirst();
    for (String node : ranked) {
      long rowCount = rowCounts.getOrDefault(node, 0L);
      if (rowCount <= maxRowCount) {
        return node;
      }
      if (rowCount < rowCounts.getOrDefault(leastLoaded, 0L)) {
        leastLoaded = node;
      }
    }
    return leastLoaded;
  }

  /** The coordinator cannot compute while it waits, so it substitutes only if no other node can. */
  private static String findSubstitute(List<String> candidates, String owner, String self) {
    List<String> others = candidates.stream().filter(node -> !node.equals(self)).toList();
    return others.size() < 2 ? self : others.get((others.indexOf(owner) + 1) % others.size());
  }

  private static List<String> rankNodes(List<String> nodes, long key) {
    Map<String, Long> scores = new HashMap<>();
    nodes.forEach(
        node -> scores.put(node, Hashing.murmur3_128().hashLong(key ^ hashText(node)).asLong()));
    return scores.entrySet().stream()
        .sorted(Map.Entry.comparingByValue())
        .map(Map.Entry::getKey)
        .toList();
  }

  private static long hashText(String text) {
    return Hashing.farmHashFingerprint64().hashString(text, StandardCharsets.UTF_8).asLong();
  }
}
