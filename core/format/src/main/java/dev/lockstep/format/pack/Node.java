package dev.lockstep.format.pack;

import com.google.protobuf.ByteString;
import com.google.protobuf.WireFormat;
import dev.lockstep.format.Checksums;
import dev.lockstep.format.Messages;
import dev.lockstep.format.proto.PackProtos;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * An immutable metadata node. All nodes share one envelope, so checkpoints and verification can
 * walk the graph without knowing what a payload means. Thread-safe.
 */
public final class Node {
  private record Decoded(NodeCodec<?> codec, Object value) {}

  private static final int MAX_HEADER_BYTES = 32;

  /** {@code payload} is a view of the node's bytes. */
  private record Envelope(List<NodeRef> children, ByteString payload) {}

  /** The reference bit of {@link NodeCache}. A lost update only affects the order of eviction. */
  boolean wasRead = true;

  private final ByteString bytes;
  private volatile @Nullable Envelope envelope;
  private volatile @Nullable Decoded decoded;

  private Node(ByteString bytes, @Nullable Envelope envelope) {
    this.bytes = bytes;
    this.envelope = envelope;
  }

  private static Node create(List<NodeRef> children, ByteString payload) {
    ByteString refs = children.isEmpty() ? ByteString.EMPTY : CompactRefs.encodeRefs(children);
    MessageWriter message = new MessageWriter(refs.size() + payload.size() + MAX_HEADER_BYTES);
    if (!children.isEmpty()) {
      message.writeBytes(PackProtos.Node.COMPACT_CHILDREN_FIELD_NUMBER, refs);
    }
    ByteString bytes =
        message.writeBytes(PackProtos.Node.PAYLOAD_FIELD_NUMBER, payload).toByteString();
    return new Node(
        bytes, new Envelope(List.copyOf(children), bytes.substring(bytes.size() - payload.size())));
  }

  static <T> Node encode(NodeCodec<T> codec, T value) {
    List<NodeRef> children = new ArrayList<>();
    ByteString payload = codec.encode(value, children);
    Node node = create(children, payload);
    node.decoded = new Decoded(codec, value);
    return node;
  }

  /** Verifies {@code bytes} against the checksum in {@code ref}. */
  public static Node parse(NodeRef ref, ByteString bytes) {
    Checksums.verify(bytes, ref.checksum(), ref);
    return new Node(bytes, null);
  }

  private Envelope getEnvelope() {
    Envelope current = envelope;
    if (current == null) {
      PackProtos.Node proto = Messages.parseWithoutCopying(PackProtos.Node.parser(), bytes);
      List<NodeRef> children =
          proto.getCompactChildren().isEmpty()
              ? NodeRef.decodeAll(proto.getChildrenList())
              : CompactRefs.decodeRefs(proto.getCompactChildren());
      current = new Envelope(children, proto.getPayload());
      envelope = current;
    }
    return current;
  }

  public ByteString toBytes() {
    return bytes;
  }

  public ByteString getPayload() {
    return getEnvelope().payload;
  }

  public List<NodeRef> getChildren() {
    return getEnvelope().children;
  }

  /** Does not decode the node. References are always its first field. */
  boolean hasChildren() {
    int fieldNumber = WireFormat.getTagFieldNumber(bytes.byteAt(0));
    return fieldNumber == PackProtos.Node.COMPACT_CHILDREN_FIELD_NUMBER
        || fieldNumber == PackProtos.Node.CHILDREN_FIELD_NUMBER;
  }

  /** See {@link NodeCodec#GROUP}. Nearly all other nodes are ruled out without decoding. */
  boolean isGroup() {
    int size = bytes.size();
    return hasChildren()
        && bytes.byteAt(size - 1) == 0
        && WireFormat.getTagFieldNumber(bytes.byteAt(size - 2))
            == PackProtos.Node.PAYLOAD_FIELD_NUMBER
        && getPayload().isEmpty();
  }

  Node withChildren(List<NodeRef> newChildren) {
    return create(newChildren, getPayload());
  }

  /** Returns the node's value, decoding it on first use. */
  @SuppressWarnings("unchecked") // The value came from the same codec.
  public <T> T decode(NodeCodec<T> codec) {
    Decoded current = decoded;
    if (current == null || !current.codec.equals(codec)) {
      current = new Decoded(codec, codec.decode(getPayload(), getChildren().iterator()));
      decoded = current;
    }
    return (T) current.value;
  }
}
