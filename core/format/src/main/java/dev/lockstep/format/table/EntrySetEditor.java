package dev.lockstep.format.table;

import static com.google.common.base.Preconditions.checkState;

import com.google.protobuf.ByteString;
import dev.lockstep.format.pack.MessageWriter;
import dev.lockstep.format.pack.Node;
import dev.lockstep.format.pack.NodeRef;
import dev.lockstep.format.pack.NodeWriter;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Decides where one commit leaves the entries of a table: among the recent ones, in a group or in
 * the file index. Compaction removes most entries within seconds. A group only references those,
 * whereas the index would copy and summarize them. See journal/entry-groups.md. Not thread-safe.
 */
final class EntrySetEditor {
  /**
   * Each manifest repeats its recent entries and its groups. Later groups are larger, so both stay
   * near the square root of the backlog.
   */
  private static final int FIRST_GROUP_SIZE = 6;

  private static final int GROUP_SIZE_INCREMENT = 2;
  private static final int MAX_GROUP_SIZE = 20;

  /** About 66 entries, twice the backlog that starts compaction. Each costs a cold reader a GET. */
  private static final int MAX_GROUP_COUNT = 6;

  /**
   * About 2,500 entries. A busy table gains hundreds between two compactions, and indexing them
   * would take most of the serial section.
   */
  private static final int MAX_BUSY_GROUP_COUNT = 48;

  private static final int MAX_BUSY_GROUP_SIZE = 256;

  /** Applies once the groups are full. Each flush rewrites a path of the index. */
  private static final int MAX_RECENT_ENTRIES = 16;

  /** Larger entries hold long predicates, which a reader must be able to skip by a summary. */
  static final int MAX_GROUPED_ENTRY_BYTES = 4 << 10;

  private final NodeWriter writer;
  private @Nullable NodeRef storedIndex;
  private final List<NodeRef> groups;
  private final List<NodeRef> recentEntries;

  /** False if unknown. */
  private boolean hasGroupableRecentEntries;

  private final NavigableMap<ByteString, Optional<FileEntry>> indexEdits =
      TableManifest.FILE_INDEX.createEdits();

  /** {@code stored} is null for a new table. */
  EntrySetEditor(NodeWriter writer, @Nullable TableManifest stored) {
    this.writer = writer;
    this.storedIndex = stored == null ? null : stored.index();
    this.groups = new ArrayList<>(stored == null ? List.of() : stored.groups());
    this.recentEntries = new ArrayList<>(stored == null ? List.of() : stored.recentEntries());
    this.hasGroupableRecentEntries = stored == null || stored.hints().hasGroupableRecentEntries();
  }

  void shareIndex(NodeRef root) {
    checkState(
        storedIndex == null && indexEdits.isEmpty(), "only a new table can share root=%s", root);
    storedIndex = root;
  }

  /**
   * Returns up to {@code limit} entries of the index from {@code fromKey} on, and has their leaves
   * written anew.
   */
  List<FileEntry> copyEntries(ByteString fromKey, int limit) {
    checkState(indexEdits.isEmpty(), "the index has other edits");
    List<FileEntry> entries =
        TableManifest.FILE_INDEX.listRange(writer, storedIndex, fromKey, /* toKey= */ null, limit);
    entries.forEach(entry -> indexEdits.put(entry.getKey().toBytes(), Optional.of(entry)));
    return entries;
  }

  void addEntry(NodeRef ref, boolean isPackedOrPredicate) {
    hasGroupableRecentEntries &= isPackedOrPredicate && ref.length() <= MAX_GROUPED_ENTRY_BYTES;
    recentEntries.add(ref);
  }

  /** Removes the entries among {@code keys} that exist, and returns them. */
  List<LazyEntry> removeEntries(Collection<FileEntry.Key> keys) {
    Set<FileEntry.Key> remainingKeys = new LinkedHashSet<>(keys);
    List<LazyEntry> removed = new ArrayList<>();
    removeRefs(recentEntries, remainingKeys, removed);
    if (!remainingKeys.isEmpty()) {
      removeFromGroups(remainingKeys, removed);
    }
    List<ByteString> indexKeys =
        remainingKeys.stream()
            .map(FileEntry.Key::toBytes)
            .filter(key -> !indexEdits.containsKey(key))
            .toList();
    TableManifest.FILE_INDEX.prefetch(writer, storedIndex, indexKeys);
    for (ByteString key : indexKeys) {
      TableManifest.FILE_INDEX
          .find(writer, storedIndex, key)
          .map(LazyEntry::of)
          .ifPresent(removed::add);
      indexEdits.put(key, Optional.empty());
    }
    return removed;
  }

  /** A group that loses an entry is removed, and its other entries become recent again. */
  private void removeFromGroups(Set<FileEntry.Key> remainingKeys, List<LazyEntry> removed) {
    if (writer.mayBlock()) {
      // One round of requests for all groups.
      writer.readNodes(writer.listChildren(groups));
    }
    List<NodeRef> keptEntries = new ArrayList<>();
    for (NodeRef group : List.copyOf(groups)) {
      if (remainingKeys.isEmpty()) {
        break;
      }
      List<NodeRef> members = new ArrayList<>(writer.peekNode(group).getChildren());
      if (removeRefs(members, remainingKeys, removed)) {
        groups.remove(group);
        writer.supersede(group);
        keptEntries.addAll(members);
      }
    }
    recentEntries.addAll(0, keptEntries);
  }

  /**
   * Returns whether one of {@code refs} was among {@code remainingKeys}, and removes it from both.
   */
  private boolean removeRefs(
      List<NodeRef> refs, Set<FileEntry.Key> remainingKeys, List<LazyEntry> removed) {
    int oldSize = refs.size();
    prefetchEntries(refs);
    refs.removeIf(
        ref -> {
          LazyEntry entry = LazyEntry.parse(writer.peekNode(ref));
          boolean isRemoved = remainingKeys.remove(entry.key());
          if (isRemoved) {
            writer.supersede(ref);
            removed.add(entry);
          }
          return isRemoved;
        });
    return refs.size() < oldSize;
  }

  private void prefetchEntries(List<NodeRef> refs) {
    if (writer.mayBlock()) {
      writer.readNodes(refs);
    }
  }

  private static boolean mayAddGroup(int groupCount, int recentCount, boolean isBusy) {
    return groupCount < (isBusy ? MAX_BUSY_GROUP_COUNT : MAX_GROUP_COUNT)
        && recentCount <= (isBusy ? MAX_BUSY_GROUP_SIZE : MAX_GROUP_SIZE);
  }

  private static int getGroupSize(int groupCount) {
    return FIRST_GROUP_SIZE + GROUP_SIZE_INCREMENT * groupCount;
  }

  /** Returns whether {@code recentCount} entries are too many to stay recent. */
  static boolean mustMoveEntries(int groupCount, int recentCount, boolean isBusy) {
    return mayAddGroup(groupCount, recentCount, isBusy)
        ? recentCount >= getGroupSize(groupCount)
        : recentCount > MAX_RECENT_ENTRIES;
  }

  /** Moves excess recent entries, and returns the new index. Call it once. */
  @Nullable NodeRef writeNodes(boolean isBusy) {
    boolean mayAddGroup = mayAddGroup(groups.size(), recentEntries.size(), isBusy);
    if (!mustMoveEntries(groups.size(), recentEntries.size(), isBusy)) {
      return TableManifest.FILE_INDEX.update(writer, storedIndex, indexEdits);
    }
    List<NodeRef> members = new ArrayList<>();
    Map<ByteString, Node> indexedNodes = new HashMap<>();
    if (!mayAddGroup || !hasGroupableRecentEntries) {
      prefetchEntries(recentEntries);
    }
    for (NodeRef ref : recentEntries) {
      if (mayAddGroup && (hasGroupableRecentEntries || isGroupable(ref))) {
        members.add(ref);
      } else {
        Node node = writer.readNode(ref);
        FileEntry entry = node.decode(TableManifest.ENTRY_CODEC);
        ByteString key = entry.getKey().toBytes();
        indexEdits.put(key, Optional.of(entry));
        indexedNodes.put(key, node);
        writer.supersede(ref);
      }
    }
    recentEntries.clear();
    hasGroupableRecentEntries = true;
    if (members.size() > getGroupSize(groups.size()) / 2) {
      groups.add(writer.writeEncoded(members, new MessageWriter(0)));
    } else {
      recentEntries.addAll(members);
    }
    return TableManifest.FILE_INDEX.update(writer, storedIndex, indexEdits, indexedNodes);
  }

  /** A file with its own object can stay for good. */
  private boolean isGroupable(NodeRef ref) {
    return ref.length() <= MAX_GROUPED_ENTRY_BYTES
        && LazyEntry.parse(writer.peekNode(ref)).isPackedOrPredicate();
  }

  boolean hasGroupableRecentEntries() {
    return hasGroupableRecentEntries || recentEntries.isEmpty();
  }

  List<NodeRef> getGroups() {
    return groups;
  }

  List<NodeRef> getRecentEntries() {
    return recentEntries;
  }
}
