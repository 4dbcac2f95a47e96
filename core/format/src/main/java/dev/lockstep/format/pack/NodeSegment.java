package dev.lockstep.format.pack;

import com.google.protobuf.UnsafeByteOperations;
import dev.lockstep.format.Checksums;
import dev.lockstep.format.proto.PackProtos;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Some nodes of one pack or checkpoint, concatenated in the order of their offsets. It has no
 * object for each node. Only a {@link PackWriter} changes a segment, before it shares it.
 */
public final class NodeSegment {
  private static final int OBJECT_BYTES = 200;

  private final PackId pack;
  private int nodeCount;

  /** Of each node in its stored object. */
  private int[] offsets;

  /** Of each node in {@link #content}, and then of their end. */
  private int[] positions;

  private byte[] content;

  NodeSegment(PackId pack, int nodeCapacity, int byteCapacity) {
    this.pack = pack;
    this.offsets = new int[nodeCapacity];
    this.positions = new int[nodeCapacity + 1];
    this.content = new byte[byteCapacity];
  }

  PackId getPack() {
    return pack;
  }

  int getNodeCount() {
    return nodeCount;
  }

  int getContentBytes() {
    return positions[nodeCount];
  }

  long getHeapBytes() {
    return OBJECT_BYTES + content.length + 2L * Integer.BYTES * offsets.length;
  }

  int getLength(int index) {
    return positions[index + 1] - positions[index];
  }

  /** {@code offset} must follow all earlier nodes. */
  void appendNode(int offset, byte[] source, int start, int length) {
    int position = positions[nodeCount];
    if (nodeCount == offsets.length) {
      offsets = Arrays.copyOf(offsets, Math.max(16, 2 * nodeCount));
      positions = Arrays.copyOf(positions, offsets.length + 1);
    }
    if (length > content.length - position) {
      content = Arrays.copyOf(content, Math.max(Math.addExact(position, length), 2 * position));
    }
    System.arraycopy(source, start, content, position, length);
    offsets[nodeCount++] = offset;
    positions[nodeCount] = position + length;
  }

  void appendNode(NodeSegment source, int index) {
    appendNode(
        source.offsets[index], source.content, source.positions[index], source.getLength(index));
  }

  /** Keeps the first {@code keptCount} nodes. Views of the others become invalid. */
  void truncateNodes(int keptCount) {
    nodeCount = keptCount;
  }

  /** Returns a copy without unused capacity. */
  NodeSegment copyTrimmed() {
    NodeSegment copy = new NodeSegment(pack, 0, 0);
    copy.nodeCount = nodeCount;
    copy.offsets = Arrays.copyOf(offsets, nodeCount);
    copy.positions = Arrays.copyOf(positions, nodeCount + 1);
    copy.content = Arrays.copyOf(content, getContentBytes());
    return copy;
  }

  /** Returns the index of the node at the offset of {@code ref}, or a negative number. */
  int findIndex(NodeRef ref) {
    return Arrays.binarySearch(offsets, 0, nodeCount, ref.offset());
  }

  /** Returns a view of the node at {@code index}, or null unless that is the one of {@code ref}. */
  @Nullable Node verifyNode(int index, NodeRef ref) {
    return index >= 0
            && getLength(index) == ref.length()
            && Checksums.compute(content, positions[index], ref.length()) == ref.checksum()
        ? getView(index)
        : null;
  }

  /** The result keeps the whole segment reachable; see {@link Node#copyBytes}. */
  Node getView(int index) {
    return new Node(content, positions[index], getLength(index));
  }

  /** Returns a reference that equals the node's, without the facts about its subtree. */
  NodeRef createKey(int index) {
    int length = getLength(index);
    return NodeRef.createLeaf(
        pack, offsets[index], length, Checksums.compute(content, positions[index], length));
  }

  /** Copies each node to its offset in {@code object}. */
  void copyToObject(byte[] object) {
    for (int first = 0, next; first < nodeCount; first = next) {
      next = first + 1;
      while (next < nodeCount && offsets[next] - offsets[next - 1] == getLength(next - 1)) {
        next++;
      }
      System.arraycopy(
          content, positions[first], object, offsets[first], positions[next] - positions[first]);
    }
  }

  PackProtos.NodeSegment toProto() {
    MessageWriter layout = new MessageWriter(3 * nodeCount + 16);
    for (int index = 0, previousEnd = 0; index < nodeCount; index++) {
      layout.writeRawVarint(offsets[index] - previousEnd).writeRawVarint(getLength(index));
      previousEnd = offsets[index] + getLength(index);
    }
    return PackProtos.NodeSegment.newBuilder()
        .setIsCheckpoint(pack.checkpoint())
        .setEpoch(pack.epoch())
        .setSequence(pack.sequence())
        .setNodeCount(nodeCount)
        .setLayout(layout.toByteString())
        .setContent(UnsafeByteOperations.unsafeWrap(content, 0, getContentBytes()))
        .build();
  }

  static NodeSegment fromProto(PackProtos.NodeSegment proto) {
    NodeSegment segment =
        new NodeSegment(
            new PackId(proto.getIsCheckpoint(), proto.getEpoch(), proto.getSequence()),
            proto.getNodeCount(),
            0);
    segment.nodeCount = proto.getNodeCount();
    segment.content = proto.getContent().toByteArray();
    MessageReader layout = MessageReader.copyOf(proto.getLayout());
    for (int index = 0, previousEnd = 0; index < segment.nodeCount; index++) {
      segment.offsets[index] = previousEnd + (int) layout.readVarint();
      segment.positions[index + 1] = segment.positions[index] + (int) layout.readVarint();
      previousEnd = segment.offsets[index] + segment.getLength(index);
    }
    return segment;
  }
}
