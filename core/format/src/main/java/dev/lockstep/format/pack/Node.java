package dev.lockstep.format.pack;

import com.google.protobuf.ByteString;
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

  private final List<NodeRef> children;
  private final ByteString bytes;

  /** A view of {@code bytes}. */
  private final ByteString payload;

  private volatile @Nullable Decoded decoded;

  private Node(List<NodeRef> children, ByteString bytes, ByteString payload) {
    this.children = List.copyOf(children);
    this.bytes = bytes;
    this.payload = payload;
  }

  private static Node create(List<NodeRef> children, ByteString payload) {
    ByteString bytes =
        new MessageWriter(payload.size() + (children.size() + 2) * TYPICAL_REF_BYTES)
            .writeRefs(PackProtos.Node.CHILDREN_FIELD_NUMBER, children)
            .writeBytes(PackProtos.Node.PAYLOAD_FIELD_NUMBER, payload)
            .toByteString();
    return new Node(children, bytes, bytes.substring(bytes.size() - payload.size()));
  }

  static <T> Node encode(NodeCodec<T> codec, T value) {
    List<NodeRef> children = new ArrayList<>();
    ByteString payload = codec.encode(value, children);
    Node node = create(children, payload);
    node.decoded = new Decoded(codec, value);
    return node;
  }

  /** Verifies {@code bytes} against the checksum in {@code ref}, and parses the envelope. */
  public static Node parse(NodeRef ref, ByteString bytes) {
    Checksums.verify(bytes.asReadOnlyByteBuffer(), ref.checksum(), ref);
    PackProtos.Node proto = Messages.parseWithoutCopying(PackProtos.Node.parser(), bytes);
    return new Node(NodeRef.decodeAll(proto.getChildrenList()), bytes, proto.getPayload());
  }

  public ByteString toBytes() {
    return bytes;
  }

  public ByteString getPayload() {
    return payload;
  }

  public List<NodeRef> getChildren() {
    return children;
  }

  Node withChildren(List<NodeRef> newChildren) {
    return create(newChildren, payload);
  }

  /** Returns the node's value, decoding it on first use. */
  @SuppressWarnings("unchecked") // The value came from the same codec.
  public <T> T decode(NodeCodec<T> codec) {
    Decoded current = decoded;
    if (current == null || !current.codec.equals(codec)) {
      current = new Decoded(codec, codec.decode(payload, children.iterator()));
      decoded = current;
    }
    return (T) current.value;
  }
}
