package dev.lockstep.scan.table;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import dev.lockstep.format.pack.Node;
import dev.lockstep.format.pack.NodeReader;
import dev.lockstep.format.pack.NodeRef;
import dev.lockstep.format.table.EntrySummary;
import dev.lockstep.format.table.FileEntry;
import dev.lockstep.format.table.Table;
import dev.lockstep.format.table.TableManifest;
import dev.lockstep.scan.cache.CacheSlot;
import dev.lockstep.scan.cache.SlotMap;
import dev.lockstep.scan.file.FileStore;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;

/**
 * The nodes of file indexes by reference, shared by all versions that contain them. Thread-safe.
 */
public final class IndexCache {
  /** With decoded bounds, a node takes about this many times the size of its encoding. */
  private static final long EXPANSION_FACTOR = 12;

  private static final int MIN_LARGE_NODE_BYTES = 512 << 10;

  private static final IndexNode EMPTY_NODE = new IndexNode(List.of(), List.of());

  /**
   * A clone has the nodes of its source, but must not share what is known about its deleted rows.
   */
  private record NodeKey(long tableId, NodeRef ref) {}

  private final FileStore store;
  private final SlotMap<NodeKey, IndexNode> nodes;
  private final StoredVectors storedVectors;
  private final ShardPartials shardPartials;
  private final SlotMap<Long, RecentKeys> recentKeysByTableId;

  public IndexCache(FileStore store) {
    this.store = store;
    this.shardPartials = new ShardPartials(store);
    this.nodes = new SlotMap<>(store.getMemoryBudget());
    this.storedVectors = new StoredVectors(store.getMemoryBudget());
    this.recentKeysByTableId = new SlotMap<>(store.getMemoryBudget());
  }

  CacheSlot<RecentKeys> getRecentKeysSlot(long tableId) {
    return recentKeysByTableId.getSlot(tableId);
  }

  ShardPartials getShardPartials() {
    return shardPartials;
  }

  StoredVectors getStoredVectors() {
    return storedVectors;
  }

  FileStore getStore() {
    return store;
  }

  /**
   * Reads the children of the manifest of {@code table} in one round, and its groups' in another.
   */
  public TableView openView(Table table) {
    return openView(table, EMPTY_NODE);
  }

  /** Also shares the recent entries, and what they have cached, with a view of the same table. */
  public TableView openView(Table table, TableView other) {
    return openView(table, other.getRoot());
  }

  private TableView openView(Table table, IndexNode otherRoot) {
    TableManifest manifest = table.getManifest();
    NodeRef indexRef = manifest.index();
    CacheSlot<IndexNode> slot = indexRef == null ? null : getSlot(table, indexRef);
    IndexNode index = slot == null ? EMPTY_NODE : slot.get();
    List<NodeRef> refs = new ArrayList<>(manifest.recentEntries());
    refs.add(manifest.schema());
    List<Subtree> groups = listSharedGroups(manifest, otherRoot);
    List<NodeRef> newGroupRefs = manifest.groups().subList(groups.size(), manifest.groups().size());
    refs.addAll(newGroupRefs);
    if (index == null) {
      refs.add(requireNonNull(indexRef));
    }
    List<Node> encoded = table.getReader().readNodes(refs);
    if (index == null) {
      index = decodeNode(table, refs.getLast(), encoded.getLast(), requireNonNull(slot));
    }
    int recentCount = manifest.recentEntries().size();
    List<ScanEntry> entries = new ArrayList<>(index.entries().size() + recentCount);
    entries.addAll(index.entries());
    for (int i = 0; i < recentCount; i++) {
      FileEntry entry = encoded.get(i).decode(TableManifest.ENTRY_CODEC);
      entries.add(reuseEntry(table, refs.get(i), entry, otherRoot.entries()));
    }
    List<Subtree> subtrees = new ArrayList<>(index.subtrees());
    subtrees.addAll(groups);
    subtrees.addAll(openGroups(table, newGroupRefs, otherRoot.entries()));
    return new TableView(this, table, table.getSchema(), new IndexNode(subtrees, entries));
  }

  /** Returns the first groups of {@code manifest}, as far as {@code otherRoot} has them. */
  private static List<Subtree> listSharedGroups(TableManifest manifest, IndexNode otherRoot) {
    List<NodeRef> refs = manifest.groups();
    List<Subtree> groups = new ArrayList<>(refs.size());
    for (Subtree subtree : otherRoot.subtrees()) {
      if (groups.size() < refs.size() && subtree.ref().equals(refs.get(groups.size()))) {
        groups.add(subtree);
      }
    }
    return groups;
  }

  private List<Subtree> openGroups(
      Table table, List<NodeRef> groupRefs, List<ScanEntry> reusableEntries) {
    if (groupRefs.isEmpty()) {
      return List.of();
    }
    NodeReader reader = table.getReader();
    Iterator<FileEntry> members =
        reader.readAll(reader.listChildren(groupRefs), TableManifest.ENTRY_CODEC).iterator();
    List<Subtree> groups = new ArrayList<>();
    for (NodeRef groupRef : groupRefs) {
      List<ScanEntry> entries = new ArrayList<>();
      for (NodeRef ref : reader.readNode(groupRef).getChildren()) {
        entries.add(reuseEntry(table, ref, members.next(), reusableEntries));
      }
      groups.add(
          new Subtree(
              groupRef,
              EntrySummary.summarizeWithoutBounds(Lists.transform(entries, ScanEntry::getEntry)),
              CacheSlot.createPinned(store.getMemoryBudget(), new IndexNode(List.of(), entries))));
    }
    return groups;
  }

  /** Returns a view without entries, in which nothing deletes the rows of a file. */
  public TableView openEmptyView(Table table) {
    return new TableView(this, table, table.getSchema(), EMPTY_NODE);
  }

  @SuppressWarnings("ReferenceEquality") // A cached node always decodes to one instance.
  private ScanEntry reuseEntry(
      Table table, NodeRef ref, FileEntry entry, List<ScanEntry> candidates) {
    for (int i = candidates.size() - 1; i >= 0; i--) {
      if (candidates.get(i).getEntry() == entry) {
        return candidates.get(i);
      }
    }
    return createEntry(table, ref, entry);
  }

  /**
   * Uncommitted schemas can give different types the same ids, and an import is decoded with those
   * types. So an import in a provisional node shares its decoded columns with no other view.
   */
  private ScanEntry createEntry(Table table, NodeRef ref, FileEntry entry) {
    boolean isPrivate =
        ref.pack().isProvisional()
            && entry.content().findFile().filter(file -> file.location().isImported()).isPresent();
    return new ScanEntry(
        store, isPrivate ? ThreadLocalRandom.current().nextLong() : table.getId(), entry);
  }

  /** Returns the nodes of {@code subtrees}, and reads those that are not cached in one round. */
  List<IndexNode> loadNodes(Table table, List<Subtree> subtrees) {
    List<@Nullable IndexNode> cached = new ArrayList<>(subtrees.size());
    List<NodeRef> missing = new ArrayList<>();
    for (Subtree subtree : subtrees) {
      IndexNode node =
          subtree.ref().length() < MIN_LARGE_NODE_BYTES
              ? subtree.slot().get()
              : loadLargeNode(table, subtree);
      cached.add(node);
      if (node == null) {
        missing.add(subtree.ref());
      }
    }
    Iterator<Node> encoded =
        missing.isEmpty()
            ? Collections.emptyIterator()
            : table.getReader().readNodes(missing).iterator();
    List<IndexNode> loaded = new ArrayList<>(subtrees.size());
    for (int i = 0; i < subtrees.size(); i++) {
      IndexNode node = cached.get(i);
      Subtree subtree = subtrees.get(i);
      loaded.add(
          node == null ? decodeNode(table, subtree.ref(), encoded.next(), subtree.slot()) : node);
    }
    return loaded;
  }

  /** The threads of a scan would otherwise each hold several copies of the node. */
  private IndexNode loadLargeNode(Table table, Subtree subtree) {
    synchronized (subtree.slot()) {
      IndexNode node = subtree.slot().get();
      return node != null
          ? node
          : decodeNode(
              table, subtree.ref(), table.getReader().readNode(subtree.ref()), subtree.slot());
    }
  }

  private IndexNode decodeNode(
      Table table, NodeRef nodeRef, Node encoded, CacheSlot<IndexNode> slot) {
    List<Subtree> subtrees = new ArrayList<>();
    TableManifest.FILE_INDEX
        .getSubtrees(encoded)
        .forEach((ref, summary) -> subtrees.add(new Subtree(ref, summary, getSlot(table, ref))));
    List<ScanEntry> entries = new ArrayList<>();
    TableManifest.FILE_INDEX
        .getValues(encoded)
        .forEach(entry -> entries.add(createEntry(table, nodeRef, entry)));
    IndexNode node = new IndexNode(subtrees, entries);
    long otherBytes = encoded.toBytes().size();
    long predicateHeapBytes = 0;
    for (ScanEntry entry : entries) {
      if (!entry.hasFile() && entry.getPredicate().isLarge()) {
        otherBytes -= entry.getPredicate().estimateBytes();
        predicateHeapBytes += entry.getPredicate().estimateHeapBytes();
      }
    }
    slot.set(node, EXPANSION_FACTOR * Math.max(0, otherBytes) + predicateHeapBytes);
    return node;
  }

  CacheSlot<IndexNode> getSlot(Table table, NodeRef ref) {
    return ref.pack().isProvisional()
        ? new CacheSlot<>(store.getMemoryBudget())
        : nodes.getSlot(new NodeKey(table.getId(), ref));
  }
}
