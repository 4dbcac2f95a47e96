package dev.lockstep.format.pack;

import com.google.common.collect.ImmutableList;
import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import dev.lockstep.format.proto.PackProtos;
import java.util.Collection;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Encodes each reference of a list relative to the previous one. pack.proto defines the layout, and
 * journal/entry-groups.md has its gain over {@link NodeRef#encodeAll}.
 */
public final class CompactRefs {
  private static final int CHECKPOINT_FLAG = 1;
  private static final int EPOCH_FLAG = 2;
  private static final int SUBTREE_FLAG = 4;
  private static final int FLAG_BITS = 3;
  private static final int TYPICAL_REF_BYTES = 16;
  private static final int MIN_REF_BYTES = 7;
  private static final PackId INITIAL_PACK = new PackId(false, 0, 0);

  private CompactRefs() {}

  public static ByteString encodeRefs(Collection<NodeRef> refs) {
    MessageWriter output = new MessageWriter((refs.size() + 1) * TYPICAL_REF_BYTES);
    writeRefs(output, refs);
    return output.toByteString();
  }

  static void writeRefs(MessageWriter output, Collection<NodeRef> refs) {
    writeRefs(output, refs, INITIAL_PACK);
  }

  /** Continues a list whose last reference is to {@code lastPack}. */
  static void writeRefs(MessageWriter output, Collection<NodeRef> refs, PackId lastPack) {
    PackId previous = lastPack;
    for (NodeRef ref : refs) {
      PackId pack = ref.pack();
      boolean hasEpoch = pack.epoch() != previous.epoch();
      boolean hasSubtree = !ref.isLikeLeaf();
      output.writeRawVarint(
          CodedOutputStream.encodeZigZag64(pack.sequence() - previous.sequence()) << FLAG_BITS
              | (pack.checkpoint() ? CHECKPOINT_FLAG : 0)
              | (hasEpoch ? EPOCH_FLAG : 0)
              | (hasSubtree ? SUBTREE_FLAG : 0));
      if (hasEpoch) {
        output.writeRawVarint(pack.epoch());
      }
      output
          .writeRawVarint(ref.offset())
          .writeRawVarint(ref.length())
          .writeRawFixed32(ref.checksum());
      if (hasSubtree) {
        output
            .writeRawVarint(NodeRef.encodeAge(pack, ref.oldestPack()))
            .writeRawVarint(NodeRef.encodeAge(pack, ref.oldestCheckpoint()))
            .writeRawVarint(ref.checkpointBytes());
      }
      previous = pack;
    }
  }

  public static List<NodeRef> decodeRefs(ByteString bytes) {
    return readRefs(MessageReader.copyOf(bytes));
  }

  static List<NodeRef> readRefs(MessageReader input) {
    ImmutableList.Builder<NodeRef> refs =
        ImmutableList.builderWithExpectedSize(
            (input.getEnd() - input.getPosition()) / MIN_REF_BYTES);
    for (PackId previous = INITIAL_PACK; input.hasRemaining(); ) {
      NodeRef ref = readRef(input, previous);
      refs.add(ref);
      previous = ref.pack();
    }
    return refs.build();
  }

  /**
   * Reads the first field of a {@code node}, without an object for each child. Null if it is
   * another.
   */
  public static @Nullable EncodedChildren scanChildren(MessageReader node) {
    if (node.readFieldNumber() != PackProtos.Node.COMPACT_CHILDREN_FIELD_NUMBER) {
      return null;
    }
    MessageReader input = node.readMessage();
    MessageReader range = new MessageReader(input.getArray(), input.getPosition(), input.getEnd());
    int count = 0;
    boolean isCheckpoint = false;
    long epoch = INITIAL_PACK.epoch();
    long sequence = INITIAL_PACK.sequence();
    long oldestPack = NodeRef.NONE;
    long oldestCheckpoint = NodeRef.NONE;
    long checkpointBytes = 0;
    for (; input.hasRemaining(); count++) {
      long header = input.readVarint();
      isCheckpoint = (header & CHECKPOINT_FLAG) != 0;
      epoch = (header & EPOCH_FLAG) != 0 ? input.readVarint() : epoch;
      sequence += CodedInputStream.decodeZigZag64(header >>> FLAG_BITS);
      var _ = input.readVarint();
      long length = input.readVarint();
      var _ = input.readFixed32();
      if ((header & SUBTREE_FLAG) != 0) {
        oldestPack = Math.min(oldestPack, NodeRef.decodeAge(sequence, input.readVarint()));
        oldestCheckpoint =
            Math.min(oldestCheckpoint, NodeRef.decodeAge(sequence, input.readVarint()));
        checkpointBytes += input.readVarint();
      } else if (isCheckpoint) {
        oldestCheckpoint = Math.min(oldestCheckpoint, sequence);
        checkpointBytes += length;
      } else {
        oldestPack = Math.min(oldestPack, sequence);
      }
    }
    PackId lastPack = new PackId(isCheckpoint, epoch, sequence);
    return new EncodedChildren(
        range, count, lastPack, oldestPack, oldestCheckpoint, checkpointBytes);
  }

  private static NodeRef readRef(MessageReader input, PackId previous) {
    long header = input.readVarint();
    PackId decodedPack =
        new PackId(
            (header & CHECKPOINT_FLAG) != 0,
            (header & EPOCH_FLAG) != 0 ? input.readVarint() : previous.epoch(),
            previous.sequence() + CodedInputStream.decodeZigZag64(header >>> FLAG_BITS));
    // The references of one update key a cache, where they can share an object.
    PackId pack = decodedPack.equals(previous) ? previous : decodedPack;
    int offset = (int) input.readVarint();
    int length = (int) input.readVarint();
    int checksum = input.readFixed32();
    if ((header & SUBTREE_FLAG) == 0) {
      return NodeRef.createLeaf(pack, offset, length, checksum);
    }
    return new NodeRef(
        pack,
        offset,
        length,
        checksum,
        NodeRef.decodeAge(pack.sequence(), input.readVarint()),
        NodeRef.decodeAge(pack.sequence(), input.readVarint()),
        input.readVarint());
  }
}
