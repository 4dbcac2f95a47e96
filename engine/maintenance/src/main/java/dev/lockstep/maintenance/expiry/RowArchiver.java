package dev.lockstep.maintenance.expiry;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import dev.lockstep.commit.Attempt;
import dev.lockstep.commit.outcome.Outcome;
import dev.lockstep.commit.request.ConflictChecker;
import dev.lockstep.commit.retention.SnapshotLease;
import dev.lockstep.commit.retention.VersionSelector;
import dev.lockstep.executor.rollup.ArchiveDefinition;
import dev.lockstep.format.change.Change;
import dev.lockstep.format.change.ChangeSet;
import dev.lockstep.format.change.DefinitionRead;
import dev.lockstep.format.change.ReadSet;
import dev.lockstep.format.change.TableRead;
import dev.lockstep.format.change.TableTarget;
import dev.lockstep.format.filter.Filter;
import dev.lockstep.format.filter.RowPredicate;
import dev.lockstep.format.filter.Value;
import dev.lockstep.format.root.Definition;
import dev.lockstep.format.root.Snapshot;
import dev.lockstep.format.schema.Column;
import dev.lockstep.format.schema.Rollup;
import dev.lockstep.format.schema.TableSchema;
import dev.lockstep.format.schema.Ttl;
import dev.lockstep.format.schema.TypeKind;
import dev.lockstep.format.table.EntryContent;
import dev.lockstep.format.table.FileEntry;
import dev.lockstep.format.table.Table;
import dev.lockstep.maintenance.MaintenanceContext;
import dev.lockstep.maintenance.compaction.GroupFiles;
import dev.lockstep.query.AccessPolicy;
import dev.lockstep.query.InternalSession;
import dev.lockstep.query.QueryContext;
import dev.lockstep.query.QueryEngine;
import dev.lockstep.scan.vector.Batch;
import dev.lockstep.scan.vector.BatchSource;
import dev.lockstep.staging.Stager;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Expires the rows of a table whose views have archives. Each commit deletes some rows and adds
 * their groups to the archives, and conflicts with any concurrent change of those rows. So no
 * version counts a row twice or loses it. See journal/view-archives.md.
 *
 * @param checker must be exact, since the bounds of most commits overlap the expired rows
 */
public record RowArchiver(
    MaintenanceContext context,
    QueryEngine engine,
    ConflictChecker checker,
    Path scratchDirectory) {
  private static final Logger LOG = LoggerFactory.getLogger(RowArchiver.class);

  /** Aggregating this many rows takes about 0.2 s, during which a writer can cause a conflict. */
  private static final long MAX_COMMIT_ROW_COUNT = 4 << 20;

  private static final int MIN_PART_COUNT = 4;
  private static final int MAX_PART_COUNT = 256;

  /** A writer that keeps adding expired rows with new keys would make the division endless. */
  private static final int MAX_DIVISION_DEPTH = 16;

  /** For rows with one key and one time, which cannot be divided. */
  private static final int MAX_ATTEMPT_COUNT = 8;

  /** Ends a step whose commits keep failing, so that other tables get their turn. */
  private static final int MAX_CONSECUTIVE_FAILURE_COUNT = 64;

  /** A step starts with the rows of about this many of the oldest files. */
  private static final int MIN_STEP_FILE_COUNT = 256;

  private static final long MAX_HEAP_BYTES = Runtime.getRuntime().maxMemory() / 16;
  private static final Duration SCAN_TIMEOUT = Duration.ofMinutes(30);

  /** No time zone moves the start of a bucket further past a time in it. */
  private static final Duration MAX_KEY_SHIFT = Duration.ofDays(2);

  private static final Set<TypeKind> DIVIDED_KINDS =
      Set.of(TypeKind.SMALLINT, TypeKind.INTEGER, TypeKind.BIGINT, TypeKind.VARCHAR, TypeKind.UUID);

  /** What a step has left to do. */
  enum Result {
    COMPLETE,
    /** It has expired only the oldest rows. */
    PARTIAL,
    /** Some rows conflicted at each attempt, or their groups cannot be computed. */
    FAILED
  }

  /** Expires the oldest rows of {@code table}, which has a TTL and a view with an archive. */
  Result expireRows(Table table, Instant now) {
    return new Step(this, table, now).expireRows();
  }

  /** The work on one schema of one table. Each commit reads the latest version. */
  private static final class Step {
    private final RowArchiver archiver;
    private final Table original;
    private final TableSchema schema;
    private final Column timeColumn;
    private final Instant now;
    private final long cutoff;
    private int consecutiveFailureCount;

    Step(RowArchiver archiver, Table table, Instant now) {
      this.archiver = archiver;
      this.original = table;
      this.schema = table.getSchema();
      Ttl ttl = schema.findTtl().orElseThrow();
      this.timeColumn = schema.getColumn(ttl.columnId());
      this.now = now;
      this.cutoff = RowExpirer.toColumnUnits(ttl.computeCutoff(now), timeColumn);
    }

    Result expireRows() {
      deleteRowsOfExpiredGroups();
      for (int fileCount = MIN_STEP_FILE_COUNT; ; fileCount *= 2) {
        long end = findEndOfOldestFiles(fileCount);
        Filter rows = selectTimesBefore(end);
        RowSample sample = sampleRows(rows);
        if (!archiveRows(List.of(rows), sample)) {
          return Result.FAILED;
        }
        if (end == cutoff || sample.getRowCount() > 0) {
          return end == cutoff ? Result.COMPLETE : Result.PARTIAL;
        }
      }
    }

    private Filter selectTimesBefore(long end) {
      return new Filter.Range(timeColumn.id(), null, false, Value.ofLong(end), false);
    }

    /** Returns the cutoff, unless more than {@code fileCount} files may have expired rows. */
    private long findEndOfOldestFiles(int fileCount) {
      Filter expired = selectTimesBefore(cutoff);
      List<FileEntry> files =
          original.listEntries(
              summary -> summary.rowCount() > 0 && expired.mayMatch(summary.bounds()), fileCount);
      List<Long> lastTimes =
          files.stream()
              .flatMap(
                  file -> Stream.ofNullable(file.content().getBounds().findColumn(timeColumn.id())))
              .flatMap(times -> Stream.ofNullable(times.max()))
              .map(Value::toLong)
              .sorted()
              .toList();
      // The median ignores the files of late rows and wrong clocks.
      return files.size() < fileCount || lastTimes.isEmpty()
          ? cutoff
          : Math.min(cutoff - 1, lastTimes.get(lastTimes.size() / 2)) + 1;
    }

    /**
     * Deletes, without reading them, the rows whose groups every view's TTL would remove at once.
     * Devices without a clock send such rows in every commit, so a read of them would always
     * conflict.
     */
    private void deleteRowsOfExpiredGroups() {
      try (SnapshotLease lease = openLatest()) {
        Snapshot snapshot = lease.getSnapshot();
        Table table = findTable(snapshot).orElse(null);
        if (table == null) {
          return;
        }
        long end = cutoff;
        for (Rollup rollup : schema.listArchivedRollups()) {
          TableSchema archive = getArchive(snapshot, rollup).getSchema();
          Ttl ttl = archive.findTtl().orElseThrow();
          Instant keyCutoff = ttl.computeCutoff(now);
          long time = RowExpirer.toColumnUnits(keyCutoff.minus(MAX_KEY_SHIFT), timeColumn);
          if (ArchiveDefinition.of(rollup).computeTimeKey(ttl.columnId(), time)
              >= RowExpirer.toColumnUnits(keyCutoff, archive.getColumn(ttl.columnId()))) {
            return;
          }
          end = Math.min(end, time);
        }
        Filter rows = selectTimesBefore(end);
        try (InternalSession session = openSession(snapshot);
            Attempt attempt = hasRow(session, table, rows) ? openAttempt() : null) {
          if (attempt != null) {
            var _ = submitChanges(attempt, snapshot, List.of(createDelete(table, rows)), List.of());
          }
        }
      }
    }

    /** Returns false if some of the rows that satisfy all {@code conditions} are left. */
    private boolean archiveRows(List<Filter> conditions, RowSample sample) {
      if (sample.getRowCount() == 0) {
        return true;
      }
      Filter rows = Filter.and(conditions);
      List<Filter> parts =
          conditions.size() > MAX_DIVISION_DEPTH
              ? List.of()
              : sample.divideRows(
                  Math.clamp(
                      2 * sample.getRowCount() / MAX_COMMIT_ROW_COUNT,
                      MIN_PART_COUNT,
                      MAX_PART_COUNT));
      int attemptCount =
          parts.isEmpty() ? MAX_ATTEMPT_COUNT : sample.getRowCount() > MAX_COMMIT_ROW_COUNT ? 0 : 1;
      for (int index = 0; index < attemptCount && mayContinue(); index++) {
        if (tryCommit(rows)) {
          consecutiveFailureCount = 0;
          return true;
        }
        consecutiveFailureCount++;
      }
      if (parts.isEmpty() || !mayContinue()) {
        LOG.warn(
            "rowCount={} expired rows of table={} stay until the next expiry, because writers keep changing them, or because an expression of a view fails on them",
            sample.getRowCount(),
            original.getName());
        return false;
      }
      boolean isComplete = true;
      for (Filter part : parts) {
        List<Filter> narrowed =
            ImmutableList.<Filter>builder().addAll(conditions).add(part).build();
        isComplete &= mayContinue() && archiveRows(narrowed, sampleRows(Filter.and(narrowed)));
      }
      return isComplete;
    }

    private boolean mayContinue() {
      return consecutiveFailureCount < MAX_CONSECUTIVE_FAILURE_COUNT;
    }

    /** Dividing by key first keeps the work linear, since history is ordered by key. */
    private RowSample sampleRows(Filter rows) {
      List<Column> columns = new ArrayList<>();
      ArchiveDefinition.of(schema.listArchivedRollups().getFirst())
          .findLookupKey(schema, timeColumn.id())
          .stream()
          .mapToObj(schema::getColumn)
          .filter(column -> DIVIDED_KINDS.contains(column.type().kind()))
          .forEach(columns::add);
      columns.add(timeColumn);
      try (SnapshotLease lease = openLatest();
          InternalSession session = openSession(lease.getSnapshot())) {
        Optional<Table> table = findTable(lease.getSnapshot());
        try (BatchSource source =
            session.openTable(
                table.orElse(original), columns, table.isPresent() ? rows : Filter.none())) {
          return new RowSample(source, columns);
        }
      }
    }

    /** Also returns true if the table has been replaced or altered, which starts another step. */
    private boolean tryCommit(Filter rows) {
      try (Attempt attempt = openAttempt();
          SnapshotLease lease = openLatest();
          InternalSession session = openSession(lease.getSnapshot())) {
        Snapshot snapshot = lease.getSnapshot();
        Table table = findTable(snapshot).orElse(null);
        if (table == null) {
          return true;
        }
        Stager stager =
            new Stager(
                archiver.context.store(),
                attempt.getStagingPrefix(),
                archiver.scratchDirectory,
                archiver.context.scheduler().getRandom());
        List<Change> changes = new ArrayList<>(List.of(createDelete(table, rows)));
        List<TableRead> reads = new ArrayList<>(List.of(createRead(table, rows)));
        for (Rollup rollup : schema.listArchivedRollups()) {
          Table archive = getArchive(snapshot, rollup);
          Filter merged = selectMergedGroups(session, archive, rollup, rows);
          Batch groups =
              session
                  .mergeWithArchive(table, rows, rollup, archive, merged, MAX_HEAP_BYTES)
                  .orElse(null);
          if (groups == null) {
            return false;
          }
          if (!merged.equals(Filter.none())) {
            changes.add(createDelete(archive, merged));
            reads.add(createRead(archive, merged));
          }
          if (groups.rowCount() > 0) {
            EntryContent file =
                new EntryContent.Rows(GroupFiles.stageGroups(stager, archive.getSchema(), groups));
            changes.add(new Change.WriteRows(TableTarget.of(archive), List.of(file), null));
          }
        }
        // Without a change set in the pack, recovery discards the attempt.
        stager.finish(ByteString.EMPTY);
        return submitChanges(attempt, snapshot, changes, reads);
      }
    }

    /**
     * Returns the groups of the bucket at the cutoff, for the keys of {@code rows}. Each expiry
     * adds to them, so without this merge a daily view would store each group 48 times. It is
     * skipped after a failure, which these groups may have caused.
     */
    private Filter selectMergedGroups(
        InternalSession session, Table archive, Rollup rollup, Filter rows) {
      ArchiveDefinition definition = ArchiveDefinition.of(rollup);
      int keyId = archive.getSchema().findTtl().orElseThrow().columnId();
      Filter groups =
          Filter.and(
              List.of(
                  rows.restrictTo(definition.getKeyColumnIds()),
                  Filter.equalTo(
                      keyId, Value.ofLong(definition.computeTimeKey(keyId, cutoff - 1)))));
      return consecutiveFailureCount <= 1 && hasRow(session, archive, groups)
          ? groups
          : Filter.none();
    }

    private static boolean hasRow(InternalSession session, Table table, Filter filter) {
      try (BatchSource rows = session.openTable(table, List.of(), filter)) {
        return rows.readBatch() != null;
      }
    }

    /** The commit is refused if a TTL or a view has changed meanwhile. */
    private boolean submitChanges(
        Attempt attempt, Snapshot snapshot, List<Change> changes, List<TableRead> reads) {
      List<Table> tables = new ArrayList<>(List.of(original));
      schema.listArchivedRollups().forEach(rollup -> tables.add(getArchive(snapshot, rollup)));
      List<DefinitionRead> schemaReads =
          Lists.transform(
              tables, table -> DefinitionRead.of(new Definition.Schema(table.getName()), snapshot));
      ChangeSet changeSet =
          new ChangeSet(
              changes, new ReadSet(snapshot.getVersion(), reads, schemaReads), RowExpirer.MESSAGE);
      return archiver.context.committer().submit(attempt, changeSet, archiver.checker)
          instanceof Outcome.Committed;
    }

    private static Change createDelete(Table table, Filter filter) {
      RowPredicate predicate = RowPredicate.of(filter, table.getSchema());
      return new Change.WriteRows(
          TableTarget.of(table), List.of(new EntryContent.PredicateDelete(predicate)), null);
    }

    private static TableRead createRead(Table table, Filter filter) {
      return new TableRead(
          TableTarget.of(table),
          List.of(RowPredicate.of(filter, table.getSchema())),
          /* readsWrittenKeys= */ false);
    }

    private Optional<Table> findTable(Snapshot snapshot) {
      return snapshot
          .findTable(original.getName())
          .filter(table -> TableTarget.of(table).equals(TableTarget.of(original)));
    }

    private Table getArchive(Snapshot snapshot, Rollup rollup) {
      return snapshot.getTable(rollup.getArchiveName(original.getName().dataset()));
    }

    private Attempt openAttempt() {
      return archiver.context.committer().openMaintenanceAttempt();
    }

    private SnapshotLease openLatest() {
      return archiver.context.snapshots().openSnapshot(new VersionSelector.Latest());
    }

    private InternalSession openSession(Snapshot snapshot) {
      return archiver.engine.openSession(
          QueryContext.builder(snapshot, AccessPolicy.ALLOW_ALL).setTimeout(SCAN_TIMEOUT).build());
    }
  }
}
