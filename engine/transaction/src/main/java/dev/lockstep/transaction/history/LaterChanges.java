package dev.lockstep.transaction.history;

import static java.util.stream.Collectors.toSet;

import com.google.common.base.Suppliers;
import dev.lockstep.commit.retention.SnapshotResolver;
import dev.lockstep.format.branch.Branch;
import dev.lockstep.format.branch.BranchId;
import dev.lockstep.format.branch.Revert;
import dev.lockstep.format.change.ReadDigest;
import dev.lockstep.format.change.TableRead;
import dev.lockstep.format.change.TableTarget;
import dev.lockstep.format.filter.Filter;
import dev.lockstep.format.filter.RowPredicate;
import dev.lockstep.format.root.Snapshot;
import dev.lockstep.format.root.VersionIndex;
import dev.lockstep.format.schema.TableSchema;
import dev.lockstep.format.table.EntryContent;
import dev.lockstep.format.table.FileEntry;
import dev.lockstep.format.table.Table;
import dev.lockstep.format.table.TableChange;
import dev.lockstep.transaction.workspace.TableSession;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;

/** Decides whether the commits after {@code version} have changed the rows that it changed. */
final class LaterChanges {
  private static final Duration HISTORY_TIMEOUT = Duration.ofMinutes(1);

  // The marks of rows in RowDeltas, by what matches them.
  private static final int CONDITION = 1;
  private static final int KEY = 2;
  private static final int EQUAL_ROW = 4;

  private final SnapshotResolver resolver;
  private final long version;
  private final Set<Long> revertingVersions;
  private final Supplier<VersionIndex> index;

  LaterChanges(SnapshotResolver resolver, long version, List<Revert> reverts) {
    this.resolver = resolver;
    this.version = version;
    this.revertingVersions = reverts.stream().map(Revert::revertingVersion).collect(toSet());
    this.index = Suppliers.memoize(resolver::readVersionIndex);
  }

  /**
   * Throws {@link FinalConflictException} if a later commit to {@code table} affects {@code
   * deltas}.
   */
  void checkUnchanged(TableSession session, Table table, RowDeltas deltas) {
    TableSchema schema = table.getSchema();
    Filter filter =
        session.computeFilter(deltas.bindAllRows(), session.getTable().getIdentityColumns());
    TableRead read =
        new TableRead(TableTarget.of(table), List.of(RowPredicate.of(filter, schema)), false);
    Optional<Long> conflictVersion =
        resolver.findInCandidates(
            table,
            ReadDigest.create(read, List.of(), schema.primaryKey()),
            version,
            HISTORY_TIMEOUT,
            changes ->
                findFirstConflict(
                    schema,
                    deltas,
                    changes.stream()
                        .map(change -> keepRemovals(schema, change, filter))
                        .filter(change -> !change.entries().isEmpty())
                        .toList()));
    if (conflictVersion.isPresent()) {
      throw new FinalConflictException(
          "table %s: version %d changed a row that version %d changed"
              .formatted(table.getName(), conflictVersion.get(), version));
    }
  }

  private static TableChange keepRemovals(TableSchema schema, TableChange change, Filter filter) {
    return new TableChange(
        change.version(),
        /* schemaChanged= */ false,
        change.entries().stream()
            .filter(
                entry ->
                    (entry.isDelete() || schema.hasPrimaryKey())
                        && entry.content().mayMatch(filter))
            .toList(),
        /* keyHashes= */ null);
  }

  /** Bisects {@code changes}, most of which only overlap the rows in their bounds. */
  private Optional<Long> findFirstConflict(
      TableSchema schema, RowDeltas deltas, List<TableChange> changes) {
    if (!affectsRows(
        schema,
        deltas,
        changes.stream().flatMap(change -> change.entries().stream()).toList(),
        /* countsRemovedRows= */ true)) {
      return Optional.empty();
    }
    if (changes.size() > 1) {
      int middle = changes.size() / 2;
      return findFirstConflict(schema, deltas, changes.subList(0, middle))
          .or(() -> findFirstConflict(schema, deltas, changes.subList(middle, changes.size())));
    }
    TableChange change = changes.getFirst();
    Snapshot snapshot = index.get().findSnapshot(change.version()).orElseThrow();
    // A restored row that is older than the TTL just expires again.
    boolean countsRemovedRows = !snapshot.getRootManifest().commit().isRowExpiry();
    return Optional.of(change.version())
        .filter(
            _ ->
                affectsRows(
                    schema, deltas, omitRewrites(schema, change, snapshot), countsRemovedRows));
  }

  /**
   * A condition that matches a row which {@code version} removed would have deleted it too, so
   * restoring that row could undo an erasure, or add it to the rows that have overwritten its
   * range.
   */
  private static boolean affectsRows(
      TableSchema schema, RowDeltas deltas, List<FileEntry> entries, boolean countsRemovedRows) {
    if (entries.isEmpty()) {
      return false;
    }
    deltas.clearMarks();
    deltas.markMatches(
        CONDITION,
        entries.stream().flatMap(entry -> entry.content().findPredicate().stream()).toList());
    deltas.markEqualRows(
        schema.hasPrimaryKey() ? KEY : EQUAL_ROW,
        schema,
        entries.stream().filter(entry -> entry.content().findFile().isPresent()).toList());
    RowDeltas.Counts counts = deltas.countRows();
    return counts.countAdded(CONDITION | KEY | EQUAL_ROW) > 0
        || counts.countRemoved(countsRemovedRows ? CONDITION | KEY : KEY) > 0;
  }

  /**
   * Omits the entries that remove rows of {@code version} only to write them again unchanged. A
   * revert does that to equal rows, and a publication to the new rows that it keeps.
   */
  private List<FileEntry> omitRewrites(TableSchema schema, TableChange change, Snapshot snapshot) {
    if (revertingVersions.contains(change.version()) && !schema.hasPrimaryKey()) {
      return change.entries().stream()
          .filter(entry -> entry.content().findFile().isEmpty())
          .toList();
    }
    Snapshot previous = index.get().findSnapshot(change.version() - 1).orElse(snapshot);
    Set<BranchId> remainingIds =
        Branch.listBranches(snapshot).stream().map(Branch::id).collect(toSet());
    Set<EntryContent> publishedDeletes =
        Branch.listBranches(previous).stream()
            .filter(
                branch ->
                    branch.id().baseVersion() < version && !remainingIds.contains(branch.id()))
            .flatMap(branch -> branch.listEntries(previous.getReader()).stream())
            .map(FileEntry::content)
            .filter(EntryContent::isDelete)
            .collect(toSet());
    List<FileEntry> others =
        change.entries().stream()
            .filter(entry -> !publishedDeletes.contains(entry.content()))
            .toList();
    // The copies of the new rows of a keyed table are the only files with their keys.
    return others.size() < change.entries().size()
        ? others.stream().filter(FileEntry::isDelete).toList()
        : others;
  }
}
