package dev.lockstep.format.pack;

import com.google.common.collect.Maps;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/**
 * Collects the nodes of one metadata pack and of its companion checkpoint. A node's reference is
 * final as soon as it is written.
 *
 * <p>Different threads may write to different scopes concurrently. Meanwhile one thread may create
 * marks, and discard scopes that no other writes to. All other methods require that no thread is
 * writing.
 */
public final class PackWriter {
  /** A state that {@link #rollBack} returns to. */
  public record Mark(int generation, int packBytes, int checkpointBytes) {}

  // `node` is null for a node that was superseded rather than written.
  private record Event(int generation, NodeRef ref, @Nullable Node node) {}

  /** The scope of nodes that belong to no dataset. */
  public static final String SHARED_SCOPE = "";

  private final PackId pack;
  private final PackId checkpoint;
  private final Map<String, List<Event>> eventsByScope = new ConcurrentHashMap<>();
  private final Map<NodeRef, Node> nodes = new ConcurrentHashMap<>();
  private final AtomicInteger packBytes = new AtomicInteger();
  private final AtomicInteger checkpointBytes = new AtomicInteger();

  /** The number of marks so far. */
  private final AtomicInteger generation = new AtomicInteger();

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
    return packBytes.get();
  }

  public int getCheckpointBytes() {
    return checkpointBytes.get();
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
        addEvent(scope, ref, null);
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

  /** Returns the offset of {@code length} bytes of the pack, which {@link #toBytes} leaves zero. */
  public int reserveBytes(int length) {
    return packBytes.getAndAccumulate(length, Math::addExact);
  }

  NodeRef append(String scope, Node node, boolean toCheckpoint) {
    ByteString bytes = node.toBytes();
    int offset =
        (toCheckpoint ? checkpointBytes : packBytes).getAndAccumulate(bytes.size(), Math::addExact);
    NodeRef ref =
        NodeRef.create(toCheckpoint ? checkpoint : pack, offset, bytes, node.getChildren());
    addEvent(scope, ref, node);
    nodes.put(ref, node);
    return ref;
  }

  private void addEvent(String scope, NodeRef ref, @Nullable Node node) {
    eventsByScope
        .computeIfAbsent(scope, _ -> new ArrayList<>())
        .add(new Event(generation.get(), ref, node));
  }

  public Mark createMark() {
    return new Mark(generation.incrementAndGet(), packBytes.get(), checkpointBytes.get());
  }

  /** Discards everything written since {@code mark}. */
  public void rollBack(Mark mark) {
    discardScopes(mark, eventsByScope.keySet());
    packBytes.set(mark.packBytes);
    checkpointBytes.set(mark.checkpointBytes);
  }

  /** Discards what was written to {@code scopes} since {@code mark}. Its bytes become zeros. */
  public void discardScopes(Mark mark, Set<String> scopes) {
    for (String scope : scopes) {
      List<Event> events = eventsByScope.getOrDefault(scope, List.of());
      while (!events.isEmpty() && events.getLast().generation >= mark.generation) {
        Event event = events.removeLast();
        if (event.node != null) {
          nodes.remove(event.ref);
        }
      }
    }
  }

  /** Returns the content of the object {@code id}, the pack or its checkpoint. */
  public byte[] toBytes(PackId id, ByteString trailerPayload) {
    int nodeBytes = id.checkpoint() ? getCheckpointBytes() : getPackBytes();
    byte[] trailer = PackTrailer.encode(trailerPayload);
    byte[] content = new byte[nodeBytes + trailer.length];
    nodes.forEach(
        (ref, node) -> {
          if (ref.pack().equals(id)) {
            node.toBytes().copyTo(content, ref.offset());
          }
        });
    System.arraycopy(trailer, 0, content, nodeBytes, trailer.length);
    return content;
  }

  public Map<NodeRef, Node> getNodesByRef() {
    return Collections.unmodifiableMap(nodes);
  }

  public NodeBatch getNodes() {
    return toBatch(eventsByScope.values().stream().flatMap(List::stream).toList());
  }

  public Map<String, NodeBatch> getNodesByScope() {
    return Map.copyOf(Maps.transformValues(eventsByScope, PackWriter::toBatch));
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
