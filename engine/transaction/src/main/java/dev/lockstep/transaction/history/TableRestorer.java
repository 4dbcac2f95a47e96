package dev.lockstep.transaction.history;

import dev.lockstep.commit.retention.SnapshotResolver;
import dev.lockstep.commit.retention.VersionSelector;
import dev.lockstep.common.ErrorCode;
import dev.lockstep.common.LockstepException;
import dev.lockstep.format.change.Change;
import dev.lockstep.format.schema.TableName;
import dev.lockstep.format.table.FileEntry;
import dev.lockstep.format.table.Table;
import dev.lockstep.transaction.ddl.DdlExecutor;
import dev.lockstep.transaction.workspace.BoundTable;
import dev.lockstep.transaction.workspace.Workspace;
import java.util.List;

/**
 * Restores tables without copying data. A restored table is a new table, with a new id, that
 * references the old files; so every concurrent writer of the replaced table conflicts.
 */
public final class TableRestorer {
  /** The change set lists every entry, and the sequencer applies them in its serial section. */
  private static final int MAX_ENTRY_COUNT = 100_000;

  private final Workspace workspace;
  private final DdlExecutor ddlExecutor;
  private final SnapshotResolver resolver;

  public TableRestorer(Workspace workspace, DdlExecutor ddlExecutor, SnapshotResolver resolver) {
    this.workspace = workspace;
    this.ddlExecutor = ddlExecutor;
    this.resolver = resolver;
  }

  public void restoreTables(List<TableName> names, long version) {
    if (names.isEmpty()) {
      throw new LockstepException(ErrorCode.INVALID_REQUEST, "a restore needs at least one table");
    }
    names.forEach(name -> workspace.getRights().checkWritable(name.dataset()));
    // The lease may end before the commit: the sequencer refuses entries whose objects expired.
    resolver.runRead(
        new VersionSelector.Exact(version),
        snapshot -> {
          if (version > workspace.getBaseVersion()) {
            throw new LockstepException(
                ErrorCode.INVALID_REQUEST,
                "cannot restore version %d, which is after the base version %d"
                    .formatted(version, workspace.getBaseVersion()));
          }
          snapshot.prefetchTables(names);
          names.forEach(name -> restoreTable(snapshot.getTable(name)));
        });
  }

  private void restoreTable(Table source) {
    List<FileEntry> entries = source.listEntries(_ -> true, MAX_ENTRY_COUNT + 1);
    if (entries.size() > MAX_ENTRY_COUNT) {
      throw new LockstepException(
          ErrorCode.LIMIT_EXCEEDED,
          "table %s has more files than the limit of %d for a restore"
              .formatted(source.getName(), MAX_ENTRY_COUNT));
    }
    ddlExecutor.createDataset(source.getName().dataset(), /* ifNotExists= */ true);
    BoundTable table = ddlExecutor.restoreDefinition(source);
    workspace.addDefinitionChange(new Change.RestoreEntries(table.toTarget(), entries));
  }
}
