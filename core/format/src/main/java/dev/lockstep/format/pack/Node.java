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

  private static final int TYPICAL_REF_BYTES = 20;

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
    ByteString bytes =
        new MessageWriter(payload.size() + (children.size() + 2) * TYPICAL_REF_BYTES)
            .writeRefs(PackProtos.Node.CHILDREN_FIELD_NUMBER, children)
            .writeBytes(PackProtos.Node.PAYLOAD_FIELD_NUMBER, payload)
            .toByteString();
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
    Checksums.verify(bytes.asReadOnlyByteBuffer(), ref.checksum(), ref);
    return new Node(bytes, null);
  }

  private Envelope getEnvelope() {
    Envelope current = envelope;
    if (current == null) {
      PackProtos.Node proto = Messages.parseWithoutCopying(PackProtos.Node.parser(), bytes);
      current = new Envelope(NodeRef.decodeAll(proto.getChildrenList()), proto.getPayload());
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
    return WireFormat.getTagFieldNumber(bytes.byteAt(0)) == PackProtos.Node.CHILDREN_FIELD_NUMBER;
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
