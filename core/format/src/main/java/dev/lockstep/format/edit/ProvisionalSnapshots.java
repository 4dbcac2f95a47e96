package dev.lockstep.format.edit;

import dev.lockstep.format.change.Change;
import dev.lockstep.format.change.ChangeSet;
import dev.lockstep.format.change.ReadSet;
import dev.lockstep.format.pack.NodeRef;
import dev.lockstep.format.pack.NodeWriter;
import dev.lockstep.format.pack.PackId;
import dev.lockstep.format.pack.PackWriter;
import dev.lockstep.format.root.CommitInfo;
import dev.lockstep.format.root.RootManifest;
import dev.lockstep.format.root.Snapshot;
import java.util.List;

/** Lets a transaction read its own writes, by applying them to a snapshot in memory. */
public final class ProvisionalSnapshots {
  private ProvisionalSnapshots() {}

  /**
   * Returns {@code base} with {@code changes} applied as the next version. {@code base} may itself
   * be provisional.
   *
   * @throws ChangeRefusedException if a change does not fit
   */
  public static Snapshot apply(Snapshot base, List<Change> changes) {
    return apply(base, new ChangeSet(changes, ReadSet.EMPTY, ""));
  }

  /** Like {@link #apply(Snapshot, List)}, and also checks the definitions that were read. */
  public static Snapshot apply(Snapshot base, ChangeSet changeSet) {
    long version = base.getVersion() + 1;
    PackWriter pack =
        new PackWriter(PackId.PROVISIONAL_EPOCH, base.getRootRef().pack().sequence() + 1);
    RootManifest baseRoot = base.getRootManifest();
    NamespaceEditor namespace = new NamespaceEditor(pack, base.getReader(), baseRoot.datasets());
    RootEditor editor =
        new RootEditor(
            namespace,
            version,
            /* packVersion= */ version,
            baseRoot.commit().timestamp().getEpochSecond());
    editor.checkReads(changeSet.readSet(), base);
    // Positions are compared only with the version that the commit follows.
    changeSet.changes().stream()
        .filter(change -> !(change instanceof Change.MovePosition))
        .forEach(editor::apply);
    editor.writeTables(/* isBusy= */ false);
    NodeRef datasets = namespace.writeDatasetTree();
    CommitInfo commit =
        new CommitInfo(
            version,
            baseRoot.commit().timestamp(),
            "",
            "",
            false,
            List.copyOf(editor.changedTables));
    NodeWriter writer = pack.openScope(PackWriter.SHARED_SCOPE, base.getReader());
    NodeRef branchIndex =
        new BranchEditor(writer, version, commit.timestamp(), /* versionIndex= */ null)
            .applyChanges(baseRoot.branchIndex(), changeSet);
    return base.openLayer(
        writer, writer.write(RootManifest.CODEC, new RootManifest(commit, datasets, branchIndex)));
  }
}
