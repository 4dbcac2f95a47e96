package dev.lockstep.format.edit;

import dev.lockstep.format.pack.NodeReader;
import dev.lockstep.format.pack.NodeRef;
import dev.lockstep.format.pack.NodeWriter;
import dev.lockstep.format.root.CommitInfo;
import dev.lockstep.format.root.Dataset;
import dev.lockstep.format.root.Head;
import dev.lockstep.format.root.RootManifest;
import dev.lockstep.format.root.Snapshot;
import dev.lockstep.format.schema.Timestamps;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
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

  /** Returns the latest version, with {@code newerDatasets} by normalized name. */
  Snapshot openSnapshot(NodeReader reader, Map<String, Dataset> newerDatasets) {
    return Snapshot.openProvisional(reader, version, root).withDatasetHints(newerDatasets::get);
  }

  /**
   * Writes maintenance versions that change nothing, up to {@code lastVersion}, and returns the
   * state after each.
   */
  List<BatchState> writeEmptyVersions(NodeWriter writer, long lastVersion) {
    List<BatchState> states = new ArrayList<>();
    for (BatchState previous = this; previous.version < lastVersion; previous = states.getLast()) {
      long emptyVersion = previous.version + 1;
      RootManifest previousRoot = writer.read(previous.root, RootManifest.CODEC);
      RootManifest manifest =
          new RootManifest(
              new CommitInfo(
                  emptyVersion, Timestamps.toInstant(timestampMicros), "", "", true, List.of()),
              previousRoot.datasets(),
              previousRoot.branchIndex());
      writer.supersede(previous.root);
      states.add(withRoot(emptyVersion, writer.write(RootManifest.CODEC, manifest)));
    }
    return states;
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
