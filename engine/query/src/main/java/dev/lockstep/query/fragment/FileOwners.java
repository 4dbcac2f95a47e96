package dev.lockstep.query.fragment;

import com.google.common.hash.Hashing;
import dev.lockstep.scan.service.SelectedFile;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongSupplier;
import java.util.function.Predicate;

/**
 * Gives the files of a scan to nodes by rendezvous hash. Every coordinator chooses the same owner
 * for a file, so the caches of all nodes add up, and a join or a leave moves few files.
 */
public final class FileOwners {
  /** More nodes would add more to the tail than they take from the mean. */
  private static final int MAX_NODE_COUNT = 32;

  /** A node takes no file that would give it more than this multiple of the average rows. */
  private static final double MAX_LOAD_FACTOR = 1.25;

  /** A file with less than this part of a fragment's rows is recent, and the coordinator has it. */
  private static final int SMALL_FILES_PER_FRAGMENT = 16;

  /**
   * The files of one node.
   *
   * @param substitute the node that takes them if {@code owner} fails or is slow
   */
  public record Assignment(String owner, String substitute, List<Long> entryIds) {}

  private FileOwners() {}

  /**
   * Returns each file exactly once, or nothing if one node should read all. The first assignment is
   * that of this node, and may be empty.
   */
  public static List<Assignment> assignFiles(
      FragmentCluster cluster,
      long tableId,
      List<SelectedFile> files,
      long rowsPerFragment,
      LongSupplier repeatedRowCount) {
    Predicate<SelectedFile> isSmall =
        file ->
            file.location().isPacked()
                && file.rowCount() < rowsPerFragment / SMALL_FILES_PER_FRAGMENT;
    List<SelectedFile> shared =
        files.stream()
            .filter(isSmall.negate())
            .sorted(
                Comparator.comparingLong(SelectedFile::rowCount)
                    .reversed()
                    .thenComparingLong(SelectedFile::entryId))
            .toList();
    long rowCount = shared.stream().mapToLong(SelectedFile::rowCount).sum();
    if (rowCount < 2 * rowsPerFragment) {
      return List.of();
    }
    // Each node reads the other tables in full, which must stay a small part of its work.
    long nodeCount =
        Math.min(
            MAX_NODE_COUNT, rowCount / Math.max(rowsPerFragment, 2 * repeatedRowCount.getAsLong()));
    String self = cluster.getOwnName();
    // A power of two keeps the owners while the range of a dashboard moves.
    List<String> candidates =
        rankNodes(cluster.listNodes(), tableId).stream()
            .filter(node -> node.equals(self) || cluster.isResponsive(node))
            .limit(Long.highestOneBit(nodeCount))
            .toList();
    if (candidates.size() < 2) {
      return List.of();
    }
    Map<String, List<Long>> idsByNode = new LinkedHashMap<>();
    idsByNode.put(
        self, new ArrayList<>(files.stream().filter(isSmall).map(SelectedFile::entryId).toList()));
    Map<String, Long> rowCounts = new HashMap<>();
    double maxRowCount = MAX_LOAD_FACTOR * rowCount / candidates.size();
    for (SelectedFile file : shared) {
      List<String> ranked =
          rankNodes(candidates, hashText(file.location().objectKey()) + file.location().offset());
      String owner = chooseOwner(ranked, rowCounts, maxRowCount - file.rowCount());
      rowCounts.merge(owner, file.rowCount(), Long::sum);
      idsByNode.computeIfAbsent(owner, _ -> new ArrayList<>()).add(file.entryId());
    }
    return idsByNode.entrySet().stream()
        .map(
            entry ->
                new Assignment(
                    entry.getKey(),
                    findSubstitute(candidates, entry.getKey(), self),
                    entry.getValue()))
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
