package dev.lockstep.format.pack;

import com.google.common.collect.Maps;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/**
 * Collects the nodes of one metadata pack and of its companion checkpoint. A node's reference is
 * final as soon as it is written.
 *
 * <p>A writer is not thread-safe, but each {@link #openNested nested} one may have its own thread.
 */
public final class PackWriter {
  // `node` is null for a node that was superseded rather than written.
  private record Event(NodeRef ref, @Nullable Node node) {}

  /** One writer's bytes in an object whose size all writers share. */
  private static final class Allocator {
    final AtomicInteger objectBytes;
    private int firstOffset;
    private int ownBytes;

    Allocator(AtomicInteger objectBytes) {
      this.objectBytes = objectBytes;
    }

    int allocateBytes(int length) {
      int offset = objectBytes.getAndAccumulate(length, Math::addExact);
      firstOffset = ownBytes == 0 ? offset : firstOffset;
      ownBytes += length;
      return offset;
    }

    /** Leaves a gap of zeros if another writer has allocated since this one's first offset. */
    void releaseBytes() {
      objectBytes.compareAndSet(firstOffset + ownBytes, firstOffset);
      ownBytes = 0;
    }
  }

  /** The scope of nodes that belong to no dataset. */
  public static final String SHARED_SCOPE = "";

  private final PackId pack;
  private final PackId checkpoint;
  private final Map<String, List<Event>> eventsByScope = new HashMap<>();
  private final Map<NodeRef, Node> nodes;
  private final Allocator packAllocator;
  private final Allocator checkpointAllocator;

  public PackWriter(long epoch, long sequence) {
    this.pack = new PackId(false, epoch, sequence);
    this.checkpoint = pack.toCheckpoint();
    this.nodes = new ConcurrentHashMap<>();
    this.packAllocator = new Allocator(new AtomicInteger());
    this.checkpointAllocator = new Allocator(new AtomicInteger());
  }

  private PackWriter(PackWriter parent) {
    this.pack = parent.pack;
    this.checkpoint = parent.checkpoint;
    this.nodes = parent.nodes;
    this.packAllocator = new Allocator(parent.packAllocator.objectBytes);
    this.checkpointAllocator = new Allocator(parent.checkpointAllocator.objectBytes);
  }

  public PackId getPackId() {
    return pack;
  }

  public PackId getCheckpointId() {
    return checkpoint;
  }

  public int getPackBytes() {
    return packAllocator.objectBytes.get();
  }

  public int getCheckpointBytes() {
    return checkpointAllocator.objectBytes.get();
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
        return NodeFetcher.fillMissing(refs, PackWriter.this::findNode, source);
      }

      @Override
      public Node readNode(NodeRef ref) {
        Node node = findNode(ref);
        return node != null ? node : source.readNode(ref);
      }

      @Override
      public boolean mayBlock() {
        return source.mayBlock();
      }
    };
  }

  private @Nullable Node findNode(NodeRef ref) {
    return ref.pack().sequence() == pack.sequence() ? nodes.get(ref) : null;
  }

  /** Returns the offset of {@code length} bytes of the pack, which {@link #toBytes} leaves zero. */
  public int reserveBytes(int length) {
    return packAllocator.allocateBytes(length);
  }

  NodeRef append(String scope, Node node, boolean toCheckpoint) {
    ByteString bytes = node.toBytes();
    int offset = (toCheckpoint ? checkpointAllocator : packAllocator).allocateBytes(bytes.size());
    NodeRef ref =
        NodeRef.create(toCheckpoint ? checkpoint : pack, offset, bytes, node.getChildren());
    addEvent(scope, ref, node);
    nodes.put(ref, node);
    return ref;
  }

  private void addEvent(String scope, NodeRef ref, @Nullable Node node) {
    eventsByScope.computeIfAbsent(scope, _ -> new ArrayList<>()).add(new Event(ref, node));
  }

  /**
   * Returns a writer to the same pack, whose nodes all writers can read at once. It must be merged
   * or discarded before the pack's content is used.
   */
  public PackWriter openNested() {
    return new PackWriter(this);
  }

  public void mergeNested(PackWriter nested) {
    nested.eventsByScope.forEach(
        (scope, events) ->
            eventsByScope.computeIfAbsent(scope, _ -> new ArrayList<>()).addAll(events));
  }

  /** Removes all that this writer has written. */
  public void discardNodes() {
    eventsByScope.values().stream()
        .flatMap(List::stream)
        .filter(event -> event.node != null)
        .forEach(event -> nodes.remove(event.ref));
    eventsByScope.clear();
    packAllocator.releaseBytes();
    checkpointAllocator.releaseBytes();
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
