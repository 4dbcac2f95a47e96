package dev.lockstep.format.tree;

import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import dev.lockstep.format.filter.Value;
import dev.lockstep.format.pack.Node;
import dev.lockstep.format.pack.NodeCodec;
import dev.lockstep.format.pack.NodeReader;
import dev.lockstep.format.pack.NodeRef;
import dev.lockstep.format.pack.NodeWriter;
import dev.lockstep.format.tree.TreeNode.Item;
import dev.lockstep.format.tree.TreeNode.Slot;
import dev.lockstep.format.tree.TreeNode.Subtree;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The operations of a copy-on-write B-tree with byte-string keys. A tree is its root reference,
 * which is null when it is empty. An update writes new leaves and their paths, and shares the rest.
 */
public final class Tree<V, S> {
  // `item` is null for a removal.
  private record Edit<V, S>(ByteString key, @Nullable Item<V, S> item) {}

  public static final Comparator<ByteString> KEY_ORDER = Value::compareBytes;

  /** The most nodes that a scan fetches concurrently on one level. */
  private static final int SCAN_WIDTH = 64;

  /** An edit copies its leaf, so a leaf holds this much, or one larger value. */
  private static final int MAX_LEAF_BYTES = 1 << 20;

  private final TreeType<V, S> type;
  private final NodeCodec<TreeNode<V, S>> codec;
  private final boolean hasAscendingKeys;

  public Tree(TreeType<V, S> type) {
    this(type, /* hasAscendingKeys= */ false);
  }

  private Tree(TreeType<V, S> type, boolean hasAscendingKeys) {
    this.type = type;
    this.codec = TreeNode.createCodec(type);
    this.hasAscendingKeys = hasAscendingKeys;
  }

  /**
   * Returns a tree for keys that mostly follow all existing ones. A split at its end leaves full
   * nodes behind, so the tree is lower, and the path that each update rewrites is smaller.
   */
  public static <V, S> Tree<V, S> createForAscendingKeys(TreeType<V, S> type) {
    return new Tree<>(type, /* hasAscendingKeys= */ true);
  }

  NodeCodec<V> getValueCodec() {
    return type.valueCodec();
  }

  /** Returns an empty map of edits for {@link #update}. */
  public NavigableMap<ByteString, Optional<V>> createEdits() {
    return new TreeMap<>(KEY_ORDER);
  }

  public Optional<V> find(NodeReader reader, @Nullable NodeRef root, ByteString key) {
    if (root == null) {
      return Optional.empty();
    }
    TreeNode<V, S> node = reader.read(root, codec);
    int index = node.findFloorIndex(key);
    if (index < 0) {
      return Optional.empty();
    }
    return switch (node.slots().get(index)) {
      case Item<V, S> item -> item.key().equals(key) ? Optional.of(item.value()) : Optional.empty();
      case Subtree<V, S> subtree -> find(reader, subtree.ref(), key);
    };
  }

  /** Reads the paths to {@code keys} level by level, so that later calls find them cached. */
  public void prefetch(NodeReader reader, @Nullable NodeRef root, Collection<ByteString> keys) {
    Map<NodeRef, List<ByteString>> level =
        root == null || keys.isEmpty() ? Map.of() : Map.of(root, List.copyOf(keys));
    while (!level.isEmpty()) {
      Iterator<TreeNode<V, S>> nodes =
          reader.readAll(List.copyOf(level.keySet()), codec).iterator();
      Map<NodeRef, List<ByteString>> nextLevel = new LinkedHashMap<>();
      for (List<ByteString> nodeKeys : level.values()) {
        TreeNode<V, S> node = nodes.next();
        for (ByteString key : nodeKeys) {
          if (node.slots().get(Math.max(0, node.findFloorIndex(key)))
              instanceof Subtree<V, S> subtree) {
            nextLevel.computeIfAbsent(subtree.ref(), _ -> new ArrayList<>()).add(key);
          }
        }
      }
      level = nextLevel;
    }
  }

  /**
   * Returns whether the children of {@code node}, which belongs to a tree of this type, are those
   * of values.
   */
  public boolean isLeaf(Node node) {
    return node.decode(codec).height() == 0;
  }

  /**
   * Returns the values in {@code node}, which belongs to a tree of this type; none for a branch.
   */
  public List<V> getValues(Node node) {
    List<V> values = new ArrayList<>();
    for (Slot<V, S> slot : node.decode(codec).slots()) {
      if (slot instanceof Item<V, S> item) {
        values.add(item.value());
      }
    }
    return values;
  }

  /** Returns the subtrees of {@code node} in key order, with their summaries; none for a leaf. */
  public Map<NodeRef, S> getSubtrees(Node node) {
    Map<NodeRef, S> subtrees = new LinkedHashMap<>();
    for (Slot<V, S> slot : node.decode(codec).slots()) {
      if (slot instanceof Subtree<V, S> subtree) {
        subtrees.put(subtree.ref(), subtree.summary());
      }
    }
    return subtrees;
  }

  public Optional<S> findSummary(NodeReader reader, @Nullable NodeRef root) {
    return root == null ? Optional.empty() : Optional.of(reader.read(root, codec).summarize(type));
  }

  public List<Map.Entry<ByteString, V>> listAll(NodeReader reader, @Nullable NodeRef root) {
    return list(reader, root, ByteString.EMPTY, _ -> true, _ -> true, Integer.MAX_VALUE);
  }

  /**
   * Returns, in key order, up to {@code limit} items at or after {@code fromKey} whose values pass
   * {@code valueFilter}. Subtrees whose summaries fail {@code summaryFilter} are not read.
   */
  public List<Map.Entry<ByteString, V>> list(
      NodeReader reader,
      @Nullable NodeRef root,
      ByteString fromKey,
      Predicate<S> summaryFilter,
      Predicate<V> valueFilter,
      int limit) {
    return new Scan(reader, fromKey, /* toKey= */ null, summaryFilter, valueFilter, limit)
        .listItems(root);
  }

  /**
   * Returns, in key order, up to {@code limit} values with keys in [fromKey, toKey). A null {@code
   * toKey} is no bound.
   */
  public List<V> listRange(
      NodeReader reader,
      @Nullable NodeRef root,
      ByteString fromKey,
      @Nullable ByteString toKey,
      int limit) {
    return new Scan(reader, fromKey, toKey, _ -> true, _ -> true, limit)
        .listItems(root).stream().map(Map.Entry::getValue).toList();
  }

  private final class Scan {
    private final List<Map.Entry<ByteString, V>> items = new ArrayList<>();
    private final NodeReader reader;
    private final ByteString fromKey;
    private final @Nullable ByteString toKey;
    private final Predicate<S> summaryFilter;
    private final Predicate<V> valueFilter;
    private final int limit;

    Scan(
        NodeReader reader,
        ByteString fromKey,
        @Nullable ByteString toKey,
        Predicate<S> summaryFilter,
        Predicate<V> valueFilter,
        int limit) {
      this.reader = reader;
      this.fromKey = fromKey;
      this.toKey = toKey;
      this.summaryFilter = summaryFilter;
      this.valueFilter = valueFilter;
      this.limit = limit;
    }

    List<Map.Entry<ByteString, V>> listItems(@Nullable NodeRef root) {
      visit(root == null ? List.of() : List.of(root));
      return items;
    }

    private void visit(List<NodeRef> level) {
      for (List<NodeRef> refs : Lists.partition(level, Math.clamp(limit, 1, SCAN_WIDTH))) {
        if (items.size() >= limit) {
          return;
        }
        List<NodeRef> nextLevel = new ArrayList<>();
        for (TreeNode<V, S> node : reader.readAll(refs, codec)) {
          List<Slot<V, S>> slots = node.slots();
          slots
              .subList(Math.max(0, node.findFloorIndex(fromKey)), slots.size())
              .forEach(slot -> visit(slot, nextLevel));
        }
        visit(nextLevel);
      }
    }

    private void visit(Slot<V, S> slot, List<NodeRef> nextLevel) {
      if (toKey != null && KEY_ORDER.compare(slot.key(), toKey) >= 0) {
        return;
      }
      switch (slot) {
        case Item<V, S> item -> {
          if (items.size() < limit
              && KEY_ORDER.compare(item.key(), fromKey) >= 0
              && valueFilter.test(item.value())) {
            items.add(Map.entry(item.key(), item.value()));
          }
        }
        case Subtree<V, S> subtree -> {
          if (summaryFilter.test(subtree.summary())) {
            nextLevel.add(subtree.ref());
          }
        }
      }
    }
  }

  /** Applies {@code edits}, where an empty value removes its key, and returns the new root. */
  public @Nullable NodeRef update(
      NodeWriter writer, @Nullable NodeRef root, NavigableMap<ByteString, Optional<V>> edits) {
    return update(writer, root, edits, Map.of());
  }

  /**
   * Like {@link #update(NodeWriter, NodeRef, NavigableMap)}. {@code valueNodes} holds, by key,
   * nodes that the value codec wrote for some of the new values, which are then not encoded again.
   */
  public @Nullable NodeRef update(
      NodeWriter writer,
      @Nullable NodeRef root,
      NavigableMap<ByteString, Optional<V>> valueEdits,
      Map<ByteString, Node> valueNodes) {
    if (valueEdits.isEmpty()) {
      return root;
    }
    List<Edit<V, S>> edits = new ArrayList<>(valueEdits.size());
    valueEdits.forEach(
        (key, value) ->
            edits.add(
                new Edit<>(
                    key,
                    value.isEmpty() ? null : createItem(key, value.get(), valueNodes.get(key)))));
    TreeNode<V, S> oldRoot =
        root == null ? new TreeNode<>(0, List.of()) : readForRewrite(writer, root);
    int height = oldRoot.height();
    List<Slot<V, S>> slots = applyEdits(writer, oldRoot, edits, /* isRightmost= */ true);
    while (slots.size() > type.maxNodeSize() || splitByBytes(height, slots).size() > 1) {
      slots = writeNodes(writer, height++, slots, /* isRightmost= */ true);
    }
    while (slots.size() == 1 && slots.getFirst() instanceof Subtree<V, S> onlyChild) {
      slots = readForRewrite(writer, onlyChild.ref()).slots();
      height--;
    }
    return slots.isEmpty() ? null : writer.write(codec, new TreeNode<>(height, List.copyOf(slots)));
  }

  private TreeNode<V, S> readForRewrite(NodeWriter writer, NodeRef ref) {
    writer.supersede(ref);
    return writer.read(ref, codec);
  }

  /** Returns the slots that replace those of {@code node}; the caller splits them into nodes. */
  private List<Slot<V, S>> applyEdits(
      NodeWriter writer, TreeNode<V, S> node, List<Edit<V, S>> edits, boolean isRightmost) {
    if (edits.isEmpty()) {
      return node.slots();
    }
    return node.height() == 0
        ? applyToLeaf(node, edits)
        : applyToBranch(writer, node, edits, isRightmost);
  }

  private List<Slot<V, S>> applyToLeaf(TreeNode<V, S> leaf, List<Edit<V, S>> edits) {
    List<Slot<V, S>> oldSlots = leaf.slots();
    List<Slot<V, S>> slots = new ArrayList<>(oldSlots.size() + edits.size());
    int index = 0;
    for (Edit<V, S> edit : edits) {
      for (; index < oldSlots.size(); index++) {
        int order = KEY_ORDER.compare(oldSlots.get(index).key(), edit.key);
        if (order > 0) {
          break;
        } else if (order < 0) {
          slots.add(oldSlots.get(index));
        }
      }
      if (edit.item != null) {
        slots.add(edit.item);
      }
    }
    slots.addAll(oldSlots.subList(index, oldSlots.size()));
    return slots;
  }

  private Item<V, S> createItem(ByteString key, V value, @Nullable Node valueNode) {
    if (valueNode != null) {
      return new Item<>(key, valueNode.getPayload(), valueNode.getChildren(), value);
    }
    List<NodeRef> children = new ArrayList<>();
    ByteString encoded = type.valueCodec().encode(value, children);
    return new Item<>(key, encoded, List.copyOf(children), value);
  }

  private List<Slot<V, S>> applyToBranch(
      NodeWriter writer, TreeNode<V, S> branch, List<Edit<V, S>> edits, boolean isRightmost) {
    List<Slot<V, S>> children = branch.slots();
    List<Slot<V, S>> slots = new ArrayList<>();
    // The members of consecutive rewritten children, which are split anew as one run.
    List<Slot<V, S>> run = new ArrayList<>();
    int end = 0;
    for (int i = 0; i < children.size(); i++) {
      Subtree<V, S> child = (Subtree<V, S>) children.get(i);
      boolean isLastChild = i + 1 == children.size();
      int start = end;
      while (end < edits.size()
          && (isLastChild
              || KEY_ORDER.compare(edits.get(end).key, children.get(i + 1).key()) < 0)) {
        end++;
      }
      List<Edit<V, S>> childEdits = edits.subList(start, end);
      boolean runIsUnderfull =
          !run.isEmpty()
              && run.size() < type.maxNodeSize() / 2
              && (branch.height() > 1 || child.ref().length() <= MAX_LEAF_BYTES / 2);
      if (!childEdits.isEmpty() || runIsUnderfull) {
        run.addAll(
            applyEdits(
                writer,
                readForRewrite(writer, child.ref()),
                childEdits,
                isRightmost && isLastChild));
      } else {
        slots.addAll(writeNodes(writer, branch.height() - 1, run, /* isRightmost= */ false));
        run.clear();
        slots.add(child);
      }
    }
    slots.addAll(writeNodes(writer, branch.height() - 1, run, isRightmost));
    return slots;
  }

  /** Divides the items of leaves into runs within {@link #MAX_LEAF_BYTES}. */
  private List<List<Slot<V, S>>> splitByBytes(int height, List<Slot<V, S>> slots) {
    List<List<Slot<V, S>>> runs = new ArrayList<>();
    int start = 0;
    long byteCount = 0;
    for (int index = 0; height == 0 && index < slots.size(); index++) {
      int itemBytes = slots.get(index).encoded().size();
      if (index > start && byteCount + itemBytes > MAX_LEAF_BYTES) {
        runs.add(slots.subList(start, index));
        start = index;
        byteCount = 0;
      }
      byteCount += itemBytes;
    }
    runs.add(slots.subList(start, slots.size()));
    return runs;
  }

  /** Writes {@code slots} as nodes, and returns the slots that reference them. */
  private List<Slot<V, S>> writeNodes(
      NodeWriter writer, int height, List<Slot<V, S>> slots, boolean isRightmost) {
    List<Slot<V, S>> subtrees = new ArrayList<>();
    for (List<Slot<V, S>> run : splitByBytes(height, slots)) {
      subtrees.addAll(writeRun(writer, height, run, isRightmost && hasAscendingKeys));
    }
    return subtrees;
  }

  /** Splits {@code slots} into the fewest nodes: evenly, or so that all but the last are full. */
  private List<Slot<V, S>> writeRun(
      NodeWriter writer, int height, List<Slot<V, S>> slots, boolean fillsNodes) {
    List<Slot<V, S>> subtrees = new ArrayList<>();
    int start = 0;
    for (int remainingNodes = Math.ceilDiv(slots.size(), type.maxNodeSize());
        remainingNodes > 0;
        remainingNodes--) {
      int end =
          fillsNodes
              ? Math.min(start + type.maxNodeSize(), slots.size())
              : start + Math.ceilDiv(slots.size() - start, remainingNodes);
      TreeNode<V, S> node = new TreeNode<>(height, List.copyOf(slots.subList(start, end)));
      S summary = node.summarize(type);
      ByteString encoded = type.summaryCodec().encode(summary, List.of());
      subtrees.add(
          new Subtree<>(slots.get(start).key(), encoded, writer.write(codec, node), summary));
      start = end;
    }
    return subtrees;
  }
}
