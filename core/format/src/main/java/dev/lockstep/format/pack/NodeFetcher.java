package dev.lockstep.format.pack;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import dev.lockstep.common.ErrorCode;
import dev.lockstep.common.LockstepException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Reads nodes from the object store without caching, one request for neighbors in a pack. */
public final class NodeFetcher implements NodeReader {
  /** Transferring this many unneeded bytes takes under a millisecond, far less than a request. */
  private static final int MAX_GAP_BYTES = 64 << 10;

  private final RangeReader rangeReader;

  public NodeFetcher(RangeReader rangeReader) {
    this.rangeReader = rangeReader;
  }

  /**
   * Returns the nodes that {@code lookup} has, and reads the others with one call to {@code
   * fallback}.
   */
  public static List<Node> fillMissing(
      List<NodeRef> refs, Function<NodeRef, @Nullable Node> lookup, NodeReader fallback) {
    List<@Nullable Node> found = new ArrayList<>(refs.size());
    List<NodeRef> missing = new ArrayList<>();
    for (NodeRef ref : refs) {
      Node node = lookup.apply(ref);
      found.add(node);
      if (node == null) {
        missing.add(ref);
      }
    }
    Iterator<Node> fetched =
        missing.isEmpty() ? Collections.emptyIterator() : fallback.readNodes(missing).iterator();
    List<Node> nodes = new ArrayList<>(refs.size());
    for (Node node : found) {
      nodes.add(node != null ? node : fetched.next());
    }
    return nodes;
  }

  @Override
  public List<Node> readNodes(List<NodeRef> refs) {
    List<List<NodeRef>> groups = groupNeighbors(refs);
    List<byte[]> contents =
        rangeReader.readRanges(groups.stream().map(NodeFetcher::getRange).toList());
    Map<NodeRef, Node> nodes = new HashMap<>();
    for (int i = 0; i < groups.size(); i++) {
      byte[] content = contents.get(i);
      for (NodeRef ref : groups.get(i)) {
        int start = ref.offset() - groups.get(i).getFirst().offset();
        if (start + ref.length() > content.length) {
          throw new LockstepException(
              ErrorCode.DATA_CORRUPTED, "metadata object is truncated at " + ref);
        }
        nodes.put(ref, Node.parse(ref, ByteString.copyFrom(content, start, ref.length())));
      }
    }
    return refs.stream().map(ref -> requireNonNull(nodes.get(ref))).toList();
  }

  private static List<List<NodeRef>> groupNeighbors(List<NodeRef> refs) {
    List<NodeRef> sorted = new ArrayList<>(refs);
    sorted.sort(
        Comparator.comparingLong((NodeRef ref) -> ref.pack().sequence())
            .thenComparing(ref -> ref.pack().checkpoint())
            .thenComparingInt(NodeRef::offset));
    List<List<NodeRef>> groups = new ArrayList<>();
    for (NodeRef ref : sorted) {
      if (groups.isEmpty() || !isNeighbor(groups.getLast().getLast(), ref)) {
        groups.add(new ArrayList<>());
      }
      groups.getLast().add(ref);
    }
    return groups;
  }

  private static boolean isNeighbor(NodeRef first, NodeRef second) {
    return first.pack().equals(second.pack())
        && second.offset() - first.offset() - first.length() <= MAX_GAP_BYTES;
  }

  private static RangeReader.ByteRange getRange(List<NodeRef> group) {
    NodeRef first = group.getFirst();
    NodeRef last = group.getLast();
    return new RangeReader.ByteRange(
        first.pack().getObjectKey(),
        first.offset(),
        last.offset() + last.length() - first.offset());
  }
}
