package dev.lockstep.format.tree;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.protobuf.ByteString;
import dev.lockstep.format.pack.NodeCodec;
import java.util.List;
import java.util.function.Function;

/**
 * What a {@link Tree} stores. Each subtree has a summary, which lets a scan skip it.
 *
 * @param maxNodeSize the most values or subtrees in one node
 * @param merger merges one or more summaries
 */
public record TreeType<V, S>(
    int maxNodeSize,
    NodeCodec<V> valueCodec,
    NodeCodec<S> summaryCodec,
    Function<V, S> summarizer,
    Function<List<S>, S> merger) {
  /** The summary of a tree that is searched by key only. */
  public enum NoSummary {
    INSTANCE
  }

  public TreeType {
    checkArgument(maxNodeSize >= 4, "maxNodeSize=%s is below 4", maxNodeSize);
  }

  public static <V> TreeType<V, NoSummary> withoutSummary(
      int maxNodeSize, NodeCodec<V> valueCodec) {
    return new TreeType<>(
        maxNodeSize,
        valueCodec,
        NodeCodec.ofLeaf(_ -> ByteString.EMPTY, _ -> NoSummary.INSTANCE),
        _ -> NoSummary.INSTANCE,
        List::getFirst);
  }
}
