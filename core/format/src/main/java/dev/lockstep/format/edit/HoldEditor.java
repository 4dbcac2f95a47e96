package dev.lockstep.format.edit;

import dev.lockstep.format.ledger.ObjectRecord;
import dev.lockstep.format.ledger.SourceHold;
import dev.lockstep.format.pack.NodeRef;
import dev.lockstep.format.pack.NodeWriter;
import dev.lockstep.format.root.VersionIndex;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** Edits the {@link SourceHold}s of one commit. */
record HoldEditor(NodeWriter writer, @Nullable NodeRef versionIndex, long version) {
  /**
   * Holds the source of each new table, and returns the new root.
   *
   * @throws ChangeRefusedException if cleanup may have released an object of a source
   */
  @Nullable NodeRef addHolds(@Nullable NodeRef root, Map<Long, Long> sourceVersionsByTableId) {
    var edits = SourceHold.TREE.createEdits();
    sourceVersionsByTableId.forEach(
        (tableId, sourceVersion) -> {
          // Cleanup removes a version from the index before any of its objects from the ledger.
          if (!hasVersionBetween(sourceVersion, sourceVersion + 1)) {
            throw new ChangeRefusedException("the version to restore", "has expired");
          }
          // The source may itself be a clone.
          LongStream.concat(
                  LongStream.of(sourceVersion),
                  SourceHold.listHolds(writer, root).stream()
                      .filter(hold -> hold.isNeededBy(sourceVersion))
                      .mapToLong(SourceHold::sourceVersion))
              .mapToObj(held -> new SourceHold(tableId, held, version, /* adoptedVersion= */ 0))
              .forEach(hold -> edits.put(hold.getKey(), Optional.of(hold)));
        });
    return SourceHold.TREE.update(writer, root, edits);
  }

  /** Records that {@code tableIds} have no shared entries from this version on. */
  @Nullable NodeRef endHolds(@Nullable NodeRef root, Set<Long> tableIds) {
    if (tableIds.isEmpty()) {
      return root;
    }
    var edits = SourceHold.TREE.createEdits();
    for (SourceHold hold : SourceHold.listHolds(writer, root)) {
      if (tableIds.contains(hold.tableId())) {
        edits.put(
            hold.getKey(),
            Optional.of(
                new SourceHold(
                    hold.tableId(), hold.sourceVersion(), hold.firstVersion(), version)));
      }
    }
    return SourceHold.TREE.update(writer, root, edits);
  }

  /**
   * Removes the holds whose versions have all left the index.
   *
   * @throws ChangeRefusedException if another hold has one of {@code releasedObjects}
   */
  @Nullable NodeRef expireHolds(@Nullable NodeRef root, List<ObjectRecord> releasedObjects) {
    var edits = SourceHold.TREE.createEdits();
    for (SourceHold hold : SourceHold.listHolds(writer, root)) {
      // The versions of the open batch are not indexed yet, but a later one proves that these were.
      if (hold.isAdopted()
          && !hasVersionBetween(hold.firstVersion(), hold.adoptedVersion())
          && hasVersionBetween(hold.adoptedVersion(), Long.MAX_VALUE)) {
        edits.put(hold.getKey(), Optional.empty());
      } else if (releasedObjects.stream().anyMatch(hold::holdsObject)) {
        throw new ChangeRefusedException("an expired object", "is held for a clone");
      }
    }
    return SourceHold.TREE.update(writer, root, edits);
  }

  boolean hasVersionBetween(long start, long end) {
    return !VersionIndex.TREE
        .listRange(writer, versionIndex, VersionIndex.toKey(start), VersionIndex.toKey(end), 1)
        .isEmpty();
  }
}
