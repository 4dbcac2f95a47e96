package dev.lockstep.format.pack;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import com.google.protobuf.WireFormat;
import dev.lockstep.format.Checksums;
import dev.lockstep.format.proto.PackProtos;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * An immutable metadata node. All nodes share one envelope, so checkpoints and verification can
 * walk the graph without knowing what a payload means. Thread-safe.
 */
public final class Node {
  private record Decoded(NodeCodec<?> codec, Object value) {}

  private static final int MAX_HEADER_BYTES = 32;

  /** The payload is a range of {@link #array}. */
  private record Envelope(List<NodeRef> children, int payloadStart, int payloadEnd) {}

  /** The reference bit of {@link NodeCache}. A lost update only affects the order of eviction. */
  boolean wasRead = true;

  // The bytes, which never change.
  final byte[] array;
  final int start;
  final int length;

  // Racing threads compute equal values, whose fields are final.
  private @Nullable Envelope envelope;
  private volatile @Nullable Decoded decoded;

  Node(byte[] array, int start, int length) {
    this.array = array;
    this.start = start;
    this.length = length;
  }

  private static Node create(List<NodeRef> children, ByteString payload) {
    int payloadBytes = payload.size();
    MessageWriter message =
        new MessageWriter(payloadBytes + (children.size() + 1) * MAX_HEADER_BYTES);
    writeChildren(message, children);
    byte[] bytes = message.writeBytes(PackProtos.Node.PAYLOAD_FIELD_NUMBER, payload).toByteArray();
    Node node = new Node(bytes, 0, bytes.length);
    node.envelope = new Envelope(List.copyOf(children), bytes.length - payloadBytes, bytes.length);
    return node;
  }

  /** Writes the node whose payload is {@code payload} from {@code start} to {@code end}. */
  static void writeEnvelope(
      MessageWriter message, List<NodeRef> children, byte[] payload, int start, int end) {
    writeChildren(message, children);
    message.writeBytes(PackProtos.Node.PAYLOAD_FIELD_NUMBER, payload, start, end);
  }

  private static void writeChildren(MessageWriter message, List<NodeRef> children) {
    if (!children.isEmpty()) {
      int valueStart = message.startDelimited(PackProtos.Node.COMPACT_CHILDREN_FIELD_NUMBER);
      CompactRefs.writeRefs(message, children);
      message.finishDelimited(valueStart);
    }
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
    return new Node(bytes.toByteArray(), 0, bytes.size());
  }

  /** Returns an equal node that keeps no other node's bytes reachable. */
  Node copyBytes() {
    return new Node(Arrays.copyOfRange(array, start, start + length), 0, length);
  }

  private Envelope getEnvelope() {
    Envelope current = envelope;
    if (current == null) {
      current = parseEnvelope();
      envelope = current;
    }
    return current;
  }

  private Envelope parseEnvelope() {
    List<NodeRef> children = List.of();
    int payloadStart = start;
    int payloadEnd = start;
    for (var message = new MessageReader(array, start, start + length); message.hasRemaining(); ) {
      switch (message.readFieldNumber()) {
        case PackProtos.Node.CHILDREN_FIELD_NUMBER ->
            children = NodeRef.readAll(message.readMessage());
        case PackProtos.Node.COMPACT_CHILDREN_FIELD_NUMBER ->
            children = CompactRefs.readRefs(message.readMessage());
        case PackProtos.Node.PAYLOAD_FIELD_NUMBER -> {
          payloadStart = message.skipDelimited();
          payloadEnd = message.getPosition();
        }
        default -> message.skipValue();
      }
    }
    return new Envelope(children, payloadStart, payloadEnd);
  }

  public ByteString toBytes() {
    return UnsafeByteOperations.unsafeWrap(array, start, length);
  }

  public ByteString getPayload() {
    Envelope parsed = getEnvelope();
    return UnsafeByteOperations.unsafeWrap(
        array, parsed.payloadStart, parsed.payloadEnd - parsed.payloadStart);
  }

  /** Returns a reader of the {@code Node} message itself. */
  public MessageReader openEnvelope() {
    return new MessageReader(array, start, start + length);
  }

  public MessageReader openPayload() {
    Envelope parsed = getEnvelope();
    return new MessageReader(array, parsed.payloadStart, parsed.payloadEnd);
  }

  public List<NodeRef> getChildren() {
    return getEnvelope().children;
  }

  /** Does not decode the node. References are always its first field. */
  boolean hasChildren() {
    int fieldNumber = WireFormat.getTagFieldNumber(array[start]);
    return fieldNumber == PackProtos.Node.COMPACT_CHILDREN_FIELD_NUMBER
        || fieldNumber == PackProtos.Node.CHILDREN_FIELD_NUMBER;
  }

  /** See {@link NodeCodec#GROUP}. Nearly all other nodes are ruled out without decoding. */
  boolean isGroup() {
    int end = start + length;
    return hasChildren()
        && array[end - 1] == 0
        && WireFormat.getTagFieldNumber(array[end - 2]) == PackProtos.Node.PAYLOAD_FIELD_NUMBER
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
