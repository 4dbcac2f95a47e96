package dev.lockstep.format.pack;

import com.google.protobuf.ByteString;
import dev.lockstep.format.Checksums;
import dev.lockstep.format.proto.PackProtos;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Collects the nodes of one metadata pack and of its companion checkpoint. A node's reference is
 * final as soon as it is written. One thread writes; once it has finished, any may read.
 */
public final class PackWriter {
  /** The state to which {@link #rollBack} returns. */
  public record Savepoint(
      int packNodeCount,
      int packBytes,
      int checkpointNodeCount,
      int checkpointBytes,
      int supersededCount) {}

  /** The pack or the checkpoint. */
  private static final class StoredObject {
    final NodeSegment nodes;

    /** The scope of each node. */
    final List<Scope> scopes = new ArrayList<>();

    int sizeBytes;

    StoredObject(PackId id, int byteCapacity) {
      this.nodes = new NodeSegment(id, byteCapacity / TYPICAL_NODE_BYTES, byteCapacity);
    }

    int allocateBytes(int length) {
      int offset = sizeBytes;
      sizeBytes = Math.addExact(offset, length);
      return offset;
    }

    void truncateTo(int nodeCount, int keptBytes) {
      nodes.truncateNodes(nodeCount);
      scopes.subList(nodeCount, scopes.size()).clear();
      sizeBytes = keptBytes;
    }

    /** Adds one segment to the list of each scope that has nodes here. */
    void splitByScope(List<List<NodeSegment>> segmentsByScope) {
      int[] nodeCounts = new int[segmentsByScope.size()];
      int[] byteCounts = new int[nodeCounts.length];
      for (int index = 0; index < scopes.size(); index++) {
        nodeCounts[scopes.get(index).index]++;
        byteCounts[scopes.get(index).index] += nodes.getLength(index);
      }
      for (int index = 0; index < nodeCounts.length; index++) {
        if (nodeCounts[index] > 0) {
          segmentsByScope
              .get(index)
              .add(new NodeSegment(nodes.getPack(), nodeCounts[index], byteCounts[index]));
        }
      }
      for (int index = 0; index < scopes.size(); index++) {
        segmentsByScope.get(scopes.get(index).index).getLast().appendNode(nodes, index);
      }
    }
  }

  private record Scope(int index) {}

  /** The scope of nodes that belong to no dataset. */
  public static final String SHARED_SCOPE = "";

  private static final int TYPICAL_NODE_BYTES = 200;

  private final StoredObject pack;
  private final StoredObject checkpoint;
  private final Map<String, Scope> scopesByName = new HashMap<>();
  private final List<NodeRef> superseded = new ArrayList<>();
  private final List<Scope> supersededScopes = new ArrayList<>();

  /** The nodes that were written from a value, or have been read. */
  private final Map<NodeRef, Node> decodedNodes = new ConcurrentHashMap<>();

  private final MessageWriter envelope = new MessageWriter(TYPICAL_NODE_BYTES);

  public PackWriter(long epoch, long sequence) {
    this(epoch, sequence, /* expectedNodeBytes= */ 0);
  }

  public PackWriter(long epoch, long sequence, int expectedNodeBytes) {
    PackId id = new PackId(false, epoch, sequence);
    this.pack = new StoredObject(id, expectedNodeBytes);
    this.checkpoint = new StoredObject(id.toCheckpoint(), 0);
  }

  public PackId getPackId() {
    return pack.nodes.getPack();
  }

  public PackId getCheckpointId() {
    return checkpoint.nodes.getPack();
  }

  public int getPackBytes() {
    return pack.sizeBytes;
  }

  /** Returns {@link #getPackBytes} without those of {@link #reserveBytes}. */
  public int getNodeBytes() {
    return pack.nodes.getContentBytes();
  }

  public int getCheckpointBytes() {
    return checkpoint.sizeBytes;
  }

  /**
   * Returns a writer whose nodes belong to {@code scope}, and which reads older nodes from {@code
   * source}.
   */
  public NodeWriter openScope(String scope, NodeReader source) {
    return new ScopeWriter(getScope(scope), source);
  }

  private Scope getScope(String name) {
    return scopesByName.computeIfAbsent(name, _ -> new Scope(scopesByName.size()));
  }

  private final class ScopeWriter implements NodeWriter {
    private final Scope scope;
    private final NodeReader source;

    ScopeWriter(Scope scope, NodeReader source) {
      this.scope = scope;
      this.source = source;
    }

    @Override
    public <T> NodeRef write(NodeCodec<T> codec, T value) {
      return appendDecoded(pack, scope, Node.encode(codec, value));
    }

    @Override
    public NodeRef writeEncoded(List<NodeRef> children, byte[] payload, int start, int end) {
      Node.writeEnvelope(envelope.clear(), children, payload, start, end);
      return appendBytes(pack, scope, envelope.getArray(), 0, envelope.getSize(), children);
    }

    @Override
    public NodeRef writeExtended(EncodedChildren kept, List<NodeRef> added, MessageWriter payload) {
      int valueStart =
          envelope.clear().startDelimited(PackProtos.Node.COMPACT_CHILDREN_FIELD_NUMBER);
      MessageReader range = kept.range();
      envelope.writeRawBytes(range.getArray(), range.getPosition(), range.getEnd());
      CompactRefs.writeRefs(envelope, added, kept.lastPack());
      envelope.finishDelimited(valueStart);
      envelope.writeBytes(
          PackProtos.Node.PAYLOAD_FIELD_NUMBER, payload.getArray(), 0, payload.getSize());
      NodeRef ref = appendBytes(pack, scope, envelope.getArray(), 0, envelope.getSize(), added);
      return new NodeRef(
          ref.pack(),
          ref.offset(),
          ref.length(),
          ref.checksum(),
          Math.min(ref.oldestPack(), kept.oldestPack()),
          Math.min(ref.oldestCheckpoint(), kept.oldestCheckpoint()),
          ref.checkpointBytes() + kept.checkpointBytes());
    }

    @Override
    public void supersede(NodeRef ref) {
      superseded.add(ref);
      supersededScopes.add(scope);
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
    public Node peekNode(NodeRef ref) {
      Node node = findView(ref);
      return node != null ? node : source.peekNode(ref);
    }

    @Override
    public boolean mayBlock() {
      return source.mayBlock();
    }
  }

  @Nullable Node findNode(NodeRef ref) {
    if (ref.pack().sequence() != getPackId().sequence()) {
      return null;
    }
    Node node = decodedNodes.get(ref);
    Node view = node == null ? findView(ref) : null;
    return view == null ? node : decodedNodes.computeIfAbsent(ref, _ -> view.copyBytes());
  }

  @Nullable Node findView(NodeRef ref) {
    NodeSegment nodes = (ref.pack().checkpoint() ? checkpoint : pack).nodes;
    return ref.pack().equals(nodes.getPack()) ? nodes.verifyNode(nodes.findIndex(ref), ref) : null;
  }

  /** Returns the offset of {@code length} bytes of the pack, which {@link #toBytes} leaves zero. */
  public int reserveBytes(int length) {
    return pack.allocateBytes(length);
  }

  NodeRef append(String scope, Node node, boolean toCheckpoint) {
    return appendDecoded(toCheckpoint ? checkpoint : pack, getScope(scope), node);
  }

  private NodeRef appendDecoded(StoredObject object, Scope scope, Node node) {
    NodeRef ref =
        appendBytes(object, scope, node.array, node.start, node.length, node.getChildren());
    decodedNodes.put(ref, node);
    return ref;
  }

  private static NodeRef appendBytes(
      StoredObject object,
      Scope scope,
      byte[] source,
      int start,
      int length,
      List<NodeRef> children) {
    int offset = object.allocateBytes(length);
    object.nodes.appendNode(offset, source, start, length);
    object.scopes.add(scope);
    return NodeRef.create(
        object.nodes.getPack(), offset, length, Checksums.compute(source, start, length), children);
  }

  public Savepoint createSavepoint() {
    return new Savepoint(
        pack.scopes.size(),
        pack.sizeBytes,
        checkpoint.scopes.size(),
        checkpoint.sizeBytes,
        superseded.size());
  }

  /** Removes all that was written, reserved or superseded after {@code savepoint}. */
  public void rollBack(Savepoint savepoint) {
    if (savepoint.equals(createSavepoint())) {
      return;
    }
    pack.truncateTo(savepoint.packNodeCount, savepoint.packBytes);
    checkpoint.truncateTo(savepoint.checkpointNodeCount, savepoint.checkpointBytes);
    superseded.subList(savepoint.supersededCount, superseded.size()).clear();
    supersededScopes.subList(savepoint.supersededCount, supersededScopes.size()).clear();
    decodedNodes
        .keySet()
        .removeIf(ref -> ref.offset() >= (ref.pack().checkpoint() ? checkpoint : pack).sizeBytes);
  }

  /** Returns the content of the object {@code id}, the pack or its checkpoint. */
  public byte[] toBytes(PackId id, ByteString trailerPayload) {
    StoredObject object = id.checkpoint() ? checkpoint : pack;
    byte[] trailer = PackTrailer.encode(trailerPayload);
    byte[] content = new byte[object.sizeBytes + trailer.length];
    object.nodes.copyToObject(content);
    System.arraycopy(trailer, 0, content, object.sizeBytes, trailer.length);
    return content;
  }

  public NodeBatch getNodes() {
    // A cache must receive the members of a group before the group.
    Map<NodeRef, Node> ordered = LinkedHashMap.newLinkedHashMap(decodedNodes.size());
    decodedNodes.entrySet().stream()
        .sorted((left, right) -> left.getKey().offset() - right.getKey().offset())
        .forEachOrdered(node -> ordered.put(node.getKey(), node.getValue()));
    return new NodeBatch(
        Arrays.stream(new StoredObject[] {checkpoint, pack})
            .filter(object -> !object.scopes.isEmpty())
            .map(object -> object.nodes.copyTrimmed())
            .toList(),
        ordered,
        superseded);
  }

  /** The batches have no decoded nodes. */
  public Map<String, NodeBatch> getNodesByScope() {
    List<List<NodeSegment>> segments = new ArrayList<>();
    List<List<NodeRef>> supersededRefs = new ArrayList<>();
    for (int index = 0; index < scopesByName.size(); index++) {
      segments.add(new ArrayList<>(1));
      supersededRefs.add(new ArrayList<>());
    }
    checkpoint.splitByScope(segments);
    pack.splitByScope(segments);
    for (int index = 0; index < superseded.size(); index++) {
      supersededRefs.get(supersededScopes.get(index).index).add(superseded.get(index));
    }
    Map<String, NodeBatch> batches = new HashMap<>();
    scopesByName.forEach(
        (name, scope) ->
            batches.put(
                name,
                new NodeBatch(
                    segments.get(scope.index), Map.of(), supersededRefs.get(scope.index))));
    return batches;
  }
}
