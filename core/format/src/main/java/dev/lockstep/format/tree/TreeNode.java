package dev.lockstep.format.tree;

import com.google.common.collect.ImmutableList;
import com.google.protobuf.ByteString;
import dev.lockstep.format.Messages;
import dev.lockstep.format.filter.Value;
import dev.lockstep.format.pack.MessageWriter;
import dev.lockstep.format.pack.NodeCodec;
import dev.lockstep.format.pack.NodeRef;
import dev.lockstep.format.proto.PackProtos;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.ListIterator;

/** A decoded tree node. A leaf has height 0 and holds items; a branch holds subtrees. */
record TreeNode<V, S>(int height, List<Slot<V, S>> slots) {
  /**
   * One member of a node. It keeps its encoded form, so that copying a node encodes only what
   * changed.
   */
  sealed interface Slot<V, S> {
    ByteString key();

    ByteString encoded();
  }

  record Item<V, S>(ByteString key, ByteString encoded, List<NodeRef> children, V value)
      implements Slot<V, S> {}

  /** {@code key} is the least key in the subtree. */
  record Subtree<V, S>(ByteString key, ByteString encoded, NodeRef ref, S summary)
      implements Slot<V, S> {}

  private static final int SLOT_HEADER_BYTES = 6;

  static <V, S> NodeCodec<TreeNode<V, S>> createCodec(TreeType<V, S> type) {
    return new NodeCodec<>() {
      @Override
      public ByteString encode(TreeNode<V, S> node, List<NodeRef> children) {
        int contentBytes = 0;
        for (Slot<V, S> slot : node.slots) {
          contentBytes += slot.key().size() + slot.encoded().size();
          switch (slot) {
            case Item<V, S> item -> children.addAll(item.children);
            case Subtree<V, S> subtree -> children.add(subtree.ref);
          }
        }
        MessageWriter message =
            new MessageWriter(contentBytes + (node.slots.size() + 4) * SLOT_HEADER_BYTES)
                .writeUnsigned(PackProtos.TreeNode.HEIGHT_FIELD_NUMBER, node.height);
        for (Slot<V, S> slot : node.slots) {
          message.writeBytes(PackProtos.TreeNode.KEYS_FIELD_NUMBER, slot.key());
        }
        for (Slot<V, S> slot : node.slots) {
          message.writeBytes(PackProtos.TreeNode.VALUES_FIELD_NUMBER, slot.encoded());
        }
        return message.toByteString();
      }

      @Override
      public TreeNode<V, S> decode(ByteString payload, Iterator<NodeRef> children) {
        var proto = Messages.parse(PackProtos.TreeNode.parser(), payload);
        List<NodeRef> refs = ImmutableList.copyOf(children);
        ListIterator<NodeRef> cursor = refs.listIterator();
        List<Slot<V, S>> slots = new ArrayList<>();
        for (int i = 0; i < proto.getKeysCount(); i++) {
          ByteString encoded = proto.getValues(i);
          if (proto.getHeight() == 0) {
            int firstChild = cursor.nextIndex();
            V value = type.valueCodec().decode(encoded, cursor);
            slots.add(
                new Item<>(
                    proto.getKeys(i),
                    encoded,
                    List.copyOf(refs.subList(firstChild, cursor.nextIndex())),
                    value));
          } else {
            S summary = type.summaryCodec().decode(encoded, Collections.emptyIterator());
            slots.add(new Subtree<>(proto.getKeys(i), encoded, cursor.next(), summary));
          }
        }
        return new TreeNode<>(proto.getHeight(), List.copyOf(slots));
      }
    };
  }

  /** Returns the index of the last slot whose key is at most {@code key}, or -1. */
  int findFloorIndex(ByteString key) {
    int low = 0;
    int high = slots.size();
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (Value.compareBytes(slots.get(middle).key(), key) <= 0) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low - 1;
  }

  S summarize(TreeType<V, S> type) {
    List<S> summaries = new ArrayList<>(slots.size());
    for (Slot<V, S> slot : slots) {
      summaries.add(
          switch (slot) {
            case Item<V, S> item -> type.summarizer().apply(item.value);
            case Subtree<V, S> subtree -> subtree.summary;
          });
    }
    return type.merger().apply(summaries);
  }
}
