package dev.lockstep.transaction.history;

import static java.util.Objects.requireNonNullElse;

import com.google.common.collect.Lists;
import dev.lockstep.commit.retention.SnapshotResolver;
import dev.lockstep.commit.retention.VersionSelector;
import dev.lockstep.common.ErrorCode;
import dev.lockstep.common.LockstepException;
import dev.lockstep.format.change.Change;
import dev.lockstep.format.root.Snapshot;
import dev.lockstep.format.schema.Rollup;
import dev.lockstep.format.schema.TableName;
import dev.lockstep.format.table.Table;
import dev.lockstep.transaction.ddl.DdlExecutor;
import dev.lockstep.transaction.ddl.TtlChoice;
import dev.lockstep.transaction.sql.CloneStatement;
import dev.lockstep.transaction.workspace.BoundTable;
import dev.lockstep.transaction.workspace.Workspace;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.UnaryOperator;

/**
 * Restores and clones tables without copying data. A restored table is a new table, with a new id,
 * that references the old files; so every concurrent writer of the replaced table conflicts.
 */
public final class TableRestorer {
  private final Workspace workspace;
  private final DdlExecutor ddlExecutor;
  private final SnapshotResolver resolver;

  public TableRestorer(Workspace workspace, DdlExecutor ddlExecutor, SnapshotResolver resolver) {
    this.workspace = workspace;
    this.ddlExecutor = ddlExecutor;
    this.resolver = resolver;
  }

  public void restoreTables(List<TableName> names, long version, TtlChoice ttl) {
    if (names.isEmpty()) {
      throw new LockstepException(ErrorCode.INVALID_REQUEST, "a restore needs at least one table");
    }
    names.forEach(name -> workspace.getRights().checkWritable(name.dataset()));
    readSource(
        new VersionSelector.Exact(version),
        snapshot -> {
          snapshot.prefetchTables(names);
          names.forEach(name -> restoreTable(snapshot.getTable(name), snapshot, ttl));
        });
  }

  public void cloneTables(CloneStatement statement) {
    VersionSelector selector =
        requireNonNullElse(
            statement.selector(), new VersionSelector.Exact(workspace.getBaseVersion()));
    switch (statement) {
      case CloneStatement.CloneTable clone -> {
        workspace.getRights().checkReadable(clone.source().dataset());
        if (ddlExecutor.needsCreation(clone.table(), clone.mode())) {
          readSource(
              selector,
              snapshot ->
                  cloneSources(
                      statement,
                      snapshot,
                      each -> List.of(each.getTable(clone.source())),
                      _ -> clone.table()));
        }
      }
      case CloneStatement.CloneSchema clone -> {
        workspace.getRights().checkReadable(clone.source());
        boolean exists = workspace.getSnapshot().findDataset(clone.dataset()).isPresent();
        ddlExecutor.createDataset(clone.dataset(), clone.ifNotExists());
        if (!exists) {
          readSource(
              selector,
              snapshot ->
                  cloneSources(
                      statement,
                      snapshot,
                      each -> listTables(each, clone.source()),
                      name -> new TableName(clone.dataset(), name.name())));
        }
      }
    }
  }

  private void cloneSources(
      CloneStatement statement,
      Snapshot snapshot,
      Function<Snapshot, List<Table>> sourceLister,
      UnaryOperator<TableName> targetNamer) {
    List<Table> sources = sourceLister.apply(snapshot);
    if (statement.selector() == null) {
      // Uncommitted entries have no sequence yet that a clone could copy.
      if (!Lists.transform(
              sourceLister.apply(workspace.getUnobservedSnapshot()), Table::getManifestRef)
          .equals(Lists.transform(sources, Table::getManifestRef))) {
        throw new LockstepException(
            ErrorCode.INVALID_SQL,
            "this transaction has changed the source of the clone; clone first, or commit the change first");
      }
    }
    for (Table source : sources) {
      BoundTable clone =
          ddlExecutor.copyDefinition(
              targetNamer.apply(source.getName()), source, snapshot, TtlChoice.DROP);
      if (statement.selector() == null) {
        workspace.getReads().recordClone(clone.id(), BoundTable.of(source));
      }
      copyEntries(source, snapshot, clone);
      if (clone.name().equals(source.getName())) {
        restoreArchives(source, snapshot);
      }
    }
  }

  private static List<Table> listTables(Snapshot snapshot, String dataset) {
    return snapshot
        .listTables(
            snapshot
                .findDataset(dataset)
                .orElseThrow(
                    () ->
                        new LockstepException(
                            ErrorCode.TABLE_NOT_FOUND,
                            "dataset '%s' does not exist at version %d"
                                .formatted(dataset, snapshot.getBaseVersion()))))
        .stream()
        .filter(table -> !snapshot.isArchive(table.getName()))
        .toList();
  }

  private void readSource(VersionSelector selector, Consumer<Snapshot> reader) {
    // The lease may end before the commit: the sequencer refuses entries whose objects expired.
    resolver.runRead(
        selector,
        snapshot -> {
          long version = snapshot.getVersion();
          if (version > workspace.getBaseVersion()) {
            throw new LockstepException(
                ErrorCode.INVALID_REQUEST,
                "cannot restore or clone version %d, which is after the base version %d"
                    .formatted(version, workspace.getBaseVersion()));
          }
          reader.accept(snapshot);
        });
  }

  private void restoreTable(Table source, Snapshot snapshot, TtlChoice ttl) {
    ddlExecutor.createDataset(source.getName().dataset(), /* ifNotExists= */ true);
    copyEntries(
        source, snapshot, ddlExecutor.copyDefinition(source.getName(), source, snapshot, ttl));
    restoreArchives(source, snapshot);
  }

  /**
   * Gives the current views of a restored table the archives that they had with {@code source}. The
   * archive of a later view becomes empty, since the restored rows would otherwise count twice.
   */
  private void restoreArchives(Table source, Snapshot snapshot) {
    String dataset = source.getName().dataset();
    for (Rollup rollup : workspace.resolveTable(source.getName()).schema().listArchivedRollups()) {
      BoundTable archive = ddlExecutor.clearArchive(dataset, rollup);
      if (source.getSchema().rollups().stream()
          .anyMatch(
              old ->
                  old.getArchiveName(dataset).equals(archive.name())
                      && old.archiveDefinition().equals(rollup.archiveDefinition()))) {
        copyEntries(snapshot.getTable(archive.name()), snapshot, archive);
      }
    }
  }

  private void copyEntries(Table source, Snapshot snapshot, BoundTable table) {
    var change = Change.RestoreEntries.shareIndex(table.toTarget(), source, snapshot.getVersion());
    change.entries().forEach(workspace::countCopiedEntry);
    workspace.addDefinitionChange(change);
  }
}
