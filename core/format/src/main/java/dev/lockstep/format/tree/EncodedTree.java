package dev.lockstep.format.tree;

import com.google.protobuf.ByteString;
import dev.lockstep.format.pack.MessageReader;
import dev.lockstep.format.pack.Node;
import dev.lockstep.format.pack.NodeReader;
import dev.lockstep.format.pack.NodeRef;
import dev.lockstep.format.pack.NodeWriter;
import dev.lockstep.format.proto.PackProtos;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.ListIterator;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * One version of a {@link Tree} whose values have at most one child, searched and edited as bytes.
 * Nearly every commit only points existing names to new children, and then copies the payloads of
 * their paths unchanged. See journal/byte-manifests.md. Not thread-safe.
 */
public final class EncodedTree<V> {
  /** Recognizes an edit that changes no payload. */
  @FunctionalInterface
  public interface Relinker<V> {
    /** Returns the child of {@code edited} if both have one and differ in nothing else. */
    @Nullable NodeRef findNewChild(V stored, V edited);
  }

  /** The child of one value. */
  public interface Link {
    NodeRef getChild();

    void replaceChild(NodeRef child);
  }

  private final Tree<V, TreeType.NoSummary> tree;
  private final Relinker<V> relinker;
  private final NodeReader reader;
  private final @Nullable NodeRef root;
  private @Nullable Page rootPage;

  public EncodedTree(
      Tree<V, TreeType.NoSummary> tree,
      Relinker<V> relinker,
      NodeReader reader,
      @Nullable NodeRef root) {
    this.tree = tree;
    this.relinker = relinker;
    this.reader = reader;
    this.root = root;
  }

  public @Nullable NodeRef getRoot() {
    return root;
  }

  public Optional<V> find(ByteString key) {
    MessageReader keyBytes = MessageReader.copyOf(key);
    Page leaf = findLeaf(keyBytes);
    int index = leaf == null ? -1 : leaf.searchKey(keyBytes);
    return leaf == null || index < 0 ? Optional.empty() : Optional.of(leaf.decodeValue(index));
  }

  /** Returns null unless {@code key} has the encoded {@code value}, which must have a child. */
  public @Nullable Link findLink(MessageReader key, MessageReader value) {
    Page leaf = findLeaf(key);
    int index = leaf == null ? -1 : leaf.searchKey(key);
    if (leaf == null || index < 0 || !leaf.hasValue(index, value)) {
      return null;
    }
    int childIndex = leaf.getChildIndex(index);
    return new Link() {
      @Override
      public NodeRef getChild() {
        return leaf.children.get(childIndex);
      }

      @Override
      public void replaceChild(NodeRef child) {
        leaf.replaceChild(childIndex, child);
      }
    };
  }

  /** Writes the paths to the replaced children, and returns the new root. Call it once. */
  public @Nullable NodeRef writeChanges(NodeWriter writer) {
    return rootPage == null ? root : rootPage.writeChanges(writer);
  }

  /** Like {@link Tree#update}. Afterwards this object must not be used. */
  public @Nullable NodeRef update(NodeWriter writer, NavigableMap<ByteString, Optional<V>> edits) {
    for (Map.Entry<ByteString, Optional<V>> edit : edits.entrySet()) {
      if (edit.getValue().isEmpty() || !tryRelink(edit.getKey(), edit.getValue().get())) {
        return tree.update(writer, root, edits);
      }
    }
    return writeChanges(writer);
  }

  private boolean tryRelink(ByteString key, V edited) {
    MessageReader keyBytes = MessageReader.copyOf(key);
    Page leaf = findLeaf(keyBytes);
    int index = leaf == null ? -1 : leaf.searchKey(keyBytes);
    if (leaf == null || index < 0) {
      return false;
    }
    NodeRef child = relinker.findNewChild(leaf.decodeValue(index), edited);
    if (child != null) {
      leaf.replaceChild(leaf.getChildIndex(index), child);
    }
    return child != null;
  }

  private @Nullable Page findLeaf(MessageReader key) {
    if (rootPage == null && root != null) {
      rootPage = new Page(root);
    }
    Page page = rootPage;
    while (page != null && page.isBranch) {
      int index = page.searchKey(key);
      page = page.openSubtree(index >= 0 ? index : Math.max(0, -index - 2));
    }
    return page;
  }

  /** A node, with the ranges of its keys and values. */
  private final class Page {
    private final NodeRef ref;
    private final byte[] array;
    private final int payloadStart;
    private final int payloadEnd;
    private final List<NodeRef> children;
    private final Map<Integer, Page> subtrees = new HashMap<>();
    private final List<@Nullable V> values = new ArrayList<>();

    /** The start and end of each key, and then of each value. */
    private int[] ranges;

    private int keyCount;
    private boolean isBranch;
    private boolean isChanged;
    private int @Nullable [] childIndexes;

    Page(NodeRef ref) {
      Node node = reader.peekNode(ref);
      MessageReader payload = node.openPayload();
      this.ref = ref;
      this.array = payload.getArray();
      this.payloadStart = payload.getPosition();
      this.payloadEnd = payload.getEnd();
      this.children = new ArrayList<>(node.getChildren());
      this.ranges = new int[4 * children.size() + 4];
      // Keys precede values, as their field numbers do.
      for (int size = 0; payload.hasRemaining(); ) {
        int fieldNumber = payload.readFieldNumber();
        if (fieldNumber == PackProtos.TreeNode.HEIGHT_FIELD_NUMBER) {
          isBranch = payload.readVarint() > 0;
          continue;
        }
        ranges = size == ranges.length ? Arrays.copyOf(ranges, 2 * size) : ranges;
        ranges[size++] = payload.skipDelimited();
        ranges[size++] = payload.getPosition();
        if (fieldNumber == PackProtos.TreeNode.KEYS_FIELD_NUMBER) {
          keyCount++;
          values.add(null);
        }
      }
    }

    /** Returns a result like that of {@link Arrays#binarySearch(int[], int)}. */
    int searchKey(MessageReader key) {
      int low = 0;
      int high = keyCount - 1;
      while (low <= high) {
        int middle = (low + high) >>> 1;
        int order =
            Arrays.compareUnsigned(
                array,
                ranges[2 * middle],
                ranges[2 * middle + 1],
                key.getArray(),
                key.getPosition(),
                key.getEnd());
        if (order == 0) {
          return middle;
        }
        low = order < 0 ? middle + 1 : low;
        high = order < 0 ? high : middle - 1;
      }
      return -low - 1;
    }

    Page openSubtree(int index) {
      return subtrees.computeIfAbsent(index, _ -> new Page(children.get(index)));
    }

    boolean hasValue(int index, MessageReader value) {
      int start = ranges[2 * (keyCount + index)];
      int end = ranges[2 * (keyCount + index) + 1];
      return Arrays.equals(
          array, start, end, value.getArray(), value.getPosition(), value.getEnd());
    }

    V decodeValue(int index) {
      V value = values.get(index);
      return value != null
          ? value
          : decodeValue(index, children.listIterator(getChildIndex(index)));
    }

    private V decodeValue(int index, ListIterator<NodeRef> cursor) {
      int start = ranges[2 * (keyCount + index)];
      int end = ranges[2 * (keyCount + index) + 1];
      V value = tree.getValueCodec().decode(ByteString.copyFrom(array, start, end - start), cursor);
      values.set(index, value);
      return value;
    }

    /** Returns the number of children of the values before {@code index}. */
    int getChildIndex(int index) {
      if (children.size() == keyCount) {
        return index;
      }
      if (childIndexes == null) {
        int[] indexes = new int[keyCount];
        ListIterator<NodeRef> cursor = children.listIterator();
        for (int valueIndex = 0; valueIndex < keyCount; valueIndex++) {
          indexes[valueIndex] = cursor.nextIndex();
          var _ = decodeValue(valueIndex, cursor);
        }
        childIndexes = indexes;
      }
      return childIndexes[index];
    }

    void replaceChild(int childIndex, NodeRef child) {
      isChanged |= !children.set(childIndex, child).equals(child);
    }

    NodeRef writeChanges(NodeWriter writer) {
      subtrees.forEach((index, subtree) -> replaceChild(index, subtree.writeChanges(writer)));
      if (!isChanged) {
        return ref;
      }
      writer.supersede(ref);
      return writer.writeEncoded(children, array, payloadStart, payloadEnd);
    }
  }
}
