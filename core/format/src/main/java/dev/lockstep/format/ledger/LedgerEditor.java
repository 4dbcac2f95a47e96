package dev.lockstep.format.ledger;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import dev.lockstep.format.pack.NodeReader;
import dev.lockstep.format.pack.NodeRef;
import dev.lockstep.format.pack.NodeWriter;
import dev.lockstep.format.pack.PackId;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Buffers edits to the ledger, so that a batch rewrites each path once. A nested editor holds one
 * commit's edits until that commit is known to apply. Not thread-safe.
 */
public final class LedgerEditor {
  private final @Nullable LedgerEditor parent;
  private final NavigableMap<ByteString, Optional<ObjectRecord>> edits =
      ObjectLedger.TREE.createEdits();
  private @Nullable NodeRef root;

  private LedgerEditor(@Nullable LedgerEditor parent, @Nullable NodeRef root) {
    this.parent = parent;
    this.root = root;
  }

  public static LedgerEditor open(@Nullable NodeRef root) {
    return new LedgerEditor(null, root);
  }

  public LedgerEditor openNested() {
    return new LedgerEditor(this, root);
  }

  public void mergeIntoParent() {
    LedgerEditor target = requireNonNull(parent);
    target.edits.putAll(edits);
    target.root = root;
  }

  /** Returns the stored tree that the buffered edits apply to. */
  public @Nullable NodeRef getRoot() {
    return root;
  }

  /** Replaces the stored tree with an equivalent one. */
  public void setRelocatedRoot(@Nullable NodeRef relocatedRoot) {
    root = relocatedRoot;
  }

  public void addPack(PackId pack, long firstVersion, long checkpointBytes) {
    put(new ObjectRecord(pack.getObjectKey(), firstVersion, 1, 0, checkpointBytes));
  }

  /** Adds the pack that is being built, so that entries can reference the files in it. */
  public void addPackWithFiles(PackId pack, long firstVersion) {
    put(
        new ObjectRecord(
            pack.getObjectKey(),
            firstVersion,
            1,
            0,
            0,
            /* hasFiles= */ true,
            /* hasReleasedNodes= */ false));
  }

  /**
   * Applies {@code changes} at {@code version}.
   *
   * @return false if one of the objects has already been released for deletion
   */
  public boolean addReferences(NodeReader reader, List<ReferenceChange> changes, long version) {
    if (reader.mayBlock()) {
      ObjectLedger.TREE.prefetch(
          reader,
          root,
          changes.stream()
              .filter(change -> change.firstVersion() < version)
              .map(ReferenceChange::key)
              .toList());
    }
    for (ReferenceChange change : changes) {
      // The stored tree has only objects of earlier versions.
      Optional<ObjectRecord> existing =
          find(reader, change.firstVersion() < version ? root : null, change.key());
      if (existing.isEmpty() && change.firstVersion() != version) {
        return false;
      }
      edits.put(
          change.key(),
          Optional.of(
              existing.isPresent()
                  ? existing.get().addReferences(change.delta(), version)
                  : new ObjectRecord(change.objectKey(), version, change.delta(), 0, 0)));
    }
    return true;
  }

  /**
   * Marks up to {@code limit} metadata objects that {@code head} no longer uses as dropped at
   * {@code version}.
   */
  public void dropUnreferencedPacks(NodeReader reader, NodeRef head, long version, int limit) {
    dropPacks(reader, new ObjectLedger(reader, root).listUnreferencedPacks(head, limit), version);
  }

  /** Releases the nodes of those {@code packs} whose records have not changed since. */
  public void dropPacks(NodeReader reader, List<ObjectRecord> packs, long version) {
    ObjectLedger.TREE.prefetch(reader, root, packs.stream().map(LedgerEditor::getKey).toList());
    for (ObjectRecord pack : packs) {
      if (find(reader, getKey(pack)).equals(Optional.of(pack))) {
        put(pack.releaseNodes(version));
      }
    }
  }

  /**
   * Removes dropped objects, after which nothing can reference them again.
   *
   * @return false if a record differs from the given one, because a restore revived the object
   */
  public boolean removeObjects(NodeReader reader, List<ObjectRecord> objects) {
    ObjectLedger.TREE.prefetch(reader, root, objects.stream().map(LedgerEditor::getKey).toList());
    for (ObjectRecord object : objects) {
      if (!object.isDropped() || !find(reader, getKey(object)).equals(Optional.of(object))) {
        return false;
      }
      edits.put(getKey(object), Optional.empty());
    }
    return true;
  }

  /** Writes the buffered edits and returns the new root. */
  public NodeRef writeTree(NodeWriter writer) {
    return requireNonNull(ObjectLedger.TREE.update(writer, root, edits));
  }

  private Optional<ObjectRecord> find(NodeReader reader, ByteString key) {
    return find(reader, root, key);
  }

  private Optional<ObjectRecord> find(
      NodeReader reader, @Nullable NodeRef storedRoot, ByteString key) {
    for (LedgerEditor editor = this; editor != null; editor = editor.parent) {
      Optional<ObjectRecord> edit = editor.edits.get(key);
      if (edit != null) {
        return edit;
      }
    }
    return ObjectLedger.TREE.find(reader, storedRoot, key);
  }

  private void put(ObjectRecord object) {
    edits.put(getKey(object), Optional.of(object));
  }

  private static ByteString getKey(ObjectRecord object) {
    return ObjectLedger.toKey(object.firstVersion(), object.objectKey());
  }
}
