package dev.lockstep.format.pack;

import com.google.common.collect.ImmutableList;
import com.google.protobuf.ByteString;
import java.util.Iterator;
import java.util.List;
import java.util.function.Function;

/** Converts a value to and from a payload and the strong references that it holds. */
public interface NodeCodec<T> {
  /** A node that only holds references, so that its parent need not repeat them. */
  NodeCodec<List<NodeRef>> GROUP =
      new NodeCodec<>() {
        @Override
        public ByteString encode(List<NodeRef> members, List<NodeRef> children) {
          children.addAll(members);
          return ByteString.EMPTY;
        }

        @Override
        public List<NodeRef> decode(ByteString payload, Iterator<NodeRef> children) {
          return ImmutableList.copyOf(children);
        }
      };

  /** Returns the payload, and appends the value's strong references to {@code children}. */
  ByteString encode(T value, List<NodeRef> children);

  /** Consumes from {@code children} exactly the references that {@link #encode} appended. */
  T decode(ByteString payload, Iterator<NodeRef> children);

  /** Returns a codec for values that reference no node. */
  static <T> NodeCodec<T> ofLeaf(Function<T, ByteString> encoder, Function<ByteString, T> decoder) {
    return new NodeCodec<>() {
      @Override
      public ByteString encode(T value, List<NodeRef> children) {
        return encoder.apply(value);
      }

      @Override
      public T decode(ByteString payload, Iterator<NodeRef> children) {
        return decoder.apply(payload);
      }
    };
  }
}
