package dev.lockstep.format.edit;

import dev.lockstep.format.pack.NodeReader;
import dev.lockstep.format.pack.NodeRef;
import dev.lockstep.format.root.Head;
import dev.lockstep.format.root.Snapshot;
import org.jspecify.annotations.Nullable;

/**
 * The head between two commits of a batch. The batch's versions join {@code versionIndex} when it
 * is sealed.
 */
record BatchState(
    long version,
    long timestampMicros,
    NodeRef root,
    @Nullable NodeRef versionIndex,
    @Nullable NodeRef droppedTables,
    @Nullable NodeRef outcomes,
    @Nullable NodeRef sourceHolds) {
  static BatchState of(Head head) {
    return new BatchState(
        head.version(),
        head.timestampMicros(),
        head.root(),
        head.versionIndex(),
        head.droppedTables(),
        head.outcomes(),
        head.sourceHolds());
  }

  Snapshot openSnapshot(NodeReader reader) {
    return Snapshot.openProvisional(reader, version, root);
  }

  BatchState withOutcomes(@Nullable NodeRef newOutcomes) {
    return new BatchState(
        version, timestampMicros, root, versionIndex, droppedTables, newOutcomes, sourceHolds);
  }

  BatchState withRoot(long newVersion, NodeRef newRoot) {
    return new BatchState(
        newVersion, timestampMicros, newRoot, versionIndex, droppedTables, outcomes, sourceHolds);
  }
}
