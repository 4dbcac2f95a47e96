package dev.lockstep.format.pack;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Collects the nodes of one metadata pack and of its companion checkpoint. A node's reference is
 * final as soon as it is written. Not thread-safe while it is being written.
 */
public final class PackWriter {
  /** A state that {@link #rollBack} returns to. */
  public record Mark(int eventCount, int packBytes, int checkpointBytes) {}

  // `node` is null for a node that was superseded rather than written.
  private record Event(String scope, NodeRef ref, @Nullable Node node) {}

  /** The scope of nodes that belong to no dataset. */
  public static final String SHARED_SCOPE = "";

  private final PackId pack;
  private final PackId checkpoint;
  private final List<Event> events = new ArrayList<>();
  private final Map<NodeRef, Node> nodes = new HashMap<>();
  private int packBytes;
  private int checkpointBytes;

  public PackWriter(long epoch, long sequence) {
    this.pack = new PackId(false, epoch, sequence);
    this.checkpoint = pack.toCheckpoint();
  }

  public PackId getPackId() {
    return pack;
  }

  public PackId getCheckpointId() {
    return checkpoint;
  }

  public int getPackBytes() {
    return packBytes;
  }

  public int getCheckpointBytes() {
    return checkpointBytes;
  }

  /**
   * Returns a writer whose nodes belong to {@code scope}, and which reads older nodes from {@code
   * source}.
   */
  public NodeWriter openScope(String scope, NodeReader source) {
    return new NodeWriter() {
      @Override
      public <T> NodeRef write(NodeCodec<T> codec, T value) {
        return append(scope, Node.encode(codec, value), false);
      }

      @Override
      public void supersede(NodeRef ref) {
        events.add(new Event(scope, ref, null));
      }

      @Override
      public List<Node> readNodes(List<NodeRef> refs) {
        return NodeFetcher.fillMissing(refs, nodes::get, source);
      }

      @Override
      public Node readNode(NodeRef ref) {
        Node node = nodes.get(ref);
        return node != null ? node : source.readNode(ref);
      }
    };
  }

  NodeRef append(String scope, Node node, boolean toCheckpoint) {
    ByteString bytes = node.toBytes();
    NodeRef ref;
    if (toCheckpoint) {
      ref = NodeRef.create(checkpoint, checkpointBytes, bytes, node.getChildren());
      checkpointBytes = Math.addExact(checkpointBytes, bytes.size());
    } else {
      ref = NodeRef.create(pack, packBytes, bytes, node.getChildren());
      packBytes = Math.addExact(packBytes, bytes.size());
    }
    events.add(new Event(scope, ref, node));
    nodes.put(ref, node);
    return ref;
  }

  public Mark createMark() {
    return new Mark(events.size(), packBytes, checkpointBytes);
  }

  /** Discards everything written since {@code mark}. */
  public void rollBack(Mark mark) {
    while (events.size() > mark.eventCount) {
      Event event = events.removeLast();
      if (event.node != null) {
        nodes.remove(event.ref);
      }
    }
    packBytes = mark.packBytes;
    checkpointBytes = mark.checkpointBytes;
  }

  /** Returns the content of the object {@code id}, the pack or its checkpoint. */
  public byte[] toBytes(PackId id, ByteString trailerPayload) {
    int nodeBytes = id.checkpoint() ? checkpointBytes : packBytes;
    byte[] trailer = PackTrailer.encode(trailerPayload);
    byte[] content = new byte[nodeBytes + trailer.length];
    for (Event event : events) {
      if (event.node != null && event.ref.pack().equals(id)) {
        event.node.toBytes().copyTo(content, event.ref.offset());
      }
    }
    System.arraycopy(trailer, 0, content, nodeBytes, trailer.length);
    return content;
  }

  /** Returns a view of the nodes. Any thread may read it once nothing more is written. */
  public Map<NodeRef, Node> getNodesByRef() {
    return Collections.unmodifiableMap(nodes);
  }

  public NodeBatch getNodes() {
    return toBatch(events);
  }

  public Map<String, NodeBatch> getNodesByScope() {
    return events.stream()
        .collect(
            Collectors.groupingBy(
                Event::scope,
                Collectors.collectingAndThen(Collectors.toList(), PackWriter::toBatch)));
  }

  private static NodeBatch toBatch(List<Event> batchEvents) {
    Map<NodeRef, Node> written = LinkedHashMap.newLinkedHashMap(batchEvents.size());
    List<NodeRef> superseded = new ArrayList<>();
    for (Event event : batchEvents) {
      if (event.node == null) {
        superseded.add(event.ref);
      } else {
        written.put(event.ref, event.node);
      }
    }
    return new NodeBatch(written, superseded);
  }
}
