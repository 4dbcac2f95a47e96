package dev.lockstep.maintenance.expiry;

import com.google.common.collect.Comparators;
import com.google.common.collect.Lists;
import com.google.common.collect.Multimaps;
import dev.lockstep.commit.Attempt;
import dev.lockstep.commit.retention.SnapshotLease;
import dev.lockstep.commit.retention.VersionSelector;
import dev.lockstep.common.LockstepException;
import dev.lockstep.format.change.Change;
import dev.lockstep.format.change.ChangeSet;
import dev.lockstep.format.change.DefinitionRead;
import dev.lockstep.format.change.ReadSet;
import dev.lockstep.format.change.TableTarget;
import dev.lockstep.format.filter.Filter;
import dev.lockstep.format.filter.RowPredicate;
import dev.lockstep.format.filter.Value;
import dev.lockstep.format.root.CommitInfo;
import dev.lockstep.format.root.Dataset;
import dev.lockstep.format.root.Definition;
import dev.lockstep.format.root.Snapshot;
import dev.lockstep.format.schema.Column;
import dev.lockstep.format.schema.Identifiers;
import dev.lockstep.format.schema.TableName;
import dev.lockstep.format.schema.TableSchema;
import dev.lockstep.format.schema.Timestamps;
import dev.lockstep.format.schema.Ttl;
import dev.lockstep.format.schema.TypeKind;
import dev.lockstep.format.table.EntryContent;
import dev.lockstep.format.table.Table;
import dev.lockstep.maintenance.MaintenanceContext;
import dev.lockstep.maintenance.MaintenanceDuties;
import dev.lockstep.maintenance.MaintenanceMetrics;
import dev.lockstep.maintenance.cleanup.Collector;
import dev.lockstep.query.AccessPolicy;
import dev.lockstep.query.InternalSession;
import dev.lockstep.query.QueryContext;
import dev.lockstep.query.QueryEngine;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Deletes the expired rows of the tables that this node compacts. Each delete is an ordinary commit
 * of a predicate with a fixed cutoff, so no read depends on a clock. See journal/ttl.md. Not
 * thread-safe.
 */
public final class RowExpirer {
  /** The delay before a new TTL is noticed. */
  public static final Duration STEP_INTERVAL = Duration.ofSeconds(10);

  public static final String MESSAGE = CommitInfo.ROW_EXPIRY_MESSAGE;
  private static final Logger LOG = LoggerFactory.getLogger(RowExpirer.class);
  private static final Duration MIN_EXPIRY_INTERVAL = Duration.ofSeconds(30);
  private static final Duration MAX_SILENT_DELAY = Duration.ofMinutes(5);
  private static final Duration SEARCH_TIMEOUT = Duration.ofSeconds(10);

  /**
   * The last check of a table.
   *
   * @param hasDeletedRows whether any check under {@code ttl} has
   */
  private record Check(Ttl ttl, long contentVersion, long nanos, boolean hasDeletedRows) {}

  private final MaintenanceContext context;
  private final QueryEngine engine;
  private final RowArchiver archiver;
  private final MaintenanceDuties duties;
  private final MaintenanceMetrics metrics;
  private final InstantSource earliestClock;
  private final BooleanSupplier isClockConfirmed;
  private final ConfirmedClock confirmedClock;
  private final ExpiryClock clock = new ExpiryClock();
  private final Map<Long, Check> checksByTableId = new HashMap<>();

  /**
   * No cutoff derives from a time after that of {@code earliestClock}.
   *
   * @param isClockConfirmed whether another machine or an admin confirms {@code earliestClock}
   */
  public RowExpirer(
      MaintenanceContext context,
      RowArchiver archiver,
      MaintenanceDuties duties,
      MaintenanceMetrics metrics,
      InstantSource earliestClock,
      BooleanSupplier isClockConfirmed) {
    this.isClockConfirmed = isClockConfirmed;
    this.earliestClock = earliestClock;
    this.context = context;
    this.engine = archiver.engine();
    this.archiver = archiver;
    this.duties = duties;
    this.metrics = metrics;
    this.confirmedClock =
        new ConfirmedClock(
            context.catalog(), context.store(), context.scheduler(), this::readInitialTime);
  }

  /**
   * Gives a catalog without a confirmed time one, before commits date versions by the current wall
   * clock. Thread-safe.
   */
  public void initializeConfirmedTime() {
    var _ = confirmedClock.readOrCreateEntry();
  }

  /** A warehouse without a TTL has nothing to lose, and starts from the clock as a new one does. */
  private Instant readInitialTime() {
    Instant now = earliestClock.instant();
    try (SnapshotLease lease = context.snapshots().openSnapshot(new VersionSelector.Latest())) {
      return listTablesWithTtl(lease.getSnapshot(), MaintenanceDuties.ALL).isEmpty()
          ? now
          : Comparators.min(now, getVersionTime(lease.getSnapshot()));
    }
  }

  public void runStep() {
    // Read first, so that earliestClock includes the clock that confirms it.
    boolean isConfirmed = isClockConfirmed.getAsBoolean();
    Instant wallTime = clock.advanceTime(earliestClock.instant(), context.scheduler().getNanos());
    Instant maxTime = confirmedClock.advanceTime(wallTime, isConfirmed);
    List<TableName> dueTables;
    boolean isIdle;
    try (SnapshotLease lease = context.snapshots().openSnapshot(new VersionSelector.Latest())) {
      dueTables = listDueTables(lease.getSnapshot());
      isIdle = getVersionTime(lease.getSnapshot()).plus(STEP_INTERVAL).isBefore(wallTime);
    }
    if (dueTables.isEmpty()) {
      return;
    }
    if (isIdle) {
      // Only a new version has the current agreed time.
      var _ =
          context.commitChange(new Change.Expire(List.of(), List.of()), Collector.EXPIRE_MESSAGE);
    }
    try (SnapshotLease lease = context.snapshots().openSnapshot(new VersionSelector.Latest())) {
      Snapshot snapshot = lease.getSnapshot();
      Instant versionTime = getVersionTime(snapshot);
      Instant now = Comparators.min(versionTime, maxTime);
      if (now.plus(MAX_SILENT_DELAY).isBefore(versionTime)) {
        LOG.warn(
            "rows expire as of time={}, not versionTime={}, because clocks disagree, have jumped, or are unconfirmed after a downtime; check those of the nodes, the store and the catalog, and if they are right, restart this node now with --confirmed-time={}",
            now,
            versionTime,
            context.scheduler().getWallTime().truncatedTo(ChronoUnit.SECONDS));
      }
      for (Collection<TableName> names :
          Multimaps.index(dueTables, TableName::dataset).asMap().values()) {
        try {
          expireRows(
              snapshot,
              names.stream().flatMap(name -> snapshot.findTable(name).stream()).toList(),
              now);
        } catch (RuntimeException e) {
          metrics.failureCount.increment();
          LOG.warn("the expiry of tables {} failed and will run again", names, e);
        }
      }
    }
  }

  private static Instant getVersionTime(Snapshot snapshot) {
    return snapshot.getRootManifest().commit().timestamp();
  }

  private List<TableName> listDueTables(Snapshot snapshot) {
    List<Table> tables = listTablesWithTtl(snapshot, duties);
    checksByTableId.keySet().retainAll(Set.copyOf(Lists.transform(tables, Table::getId)));
    return tables.stream().filter(this::isDue).map(Table::getName).toList();
  }

  private List<Table> listTablesWithTtl(Snapshot snapshot, MaintenanceDuties owner) {
    List<Table> tables = new ArrayList<>();
    for (Dataset dataset : snapshot.listDatasets()) {
      String name = Identifiers.normalize(dataset.name());
      if (owner.ownsDataset(name)) {
        Predicate<String> isOwned = owner.createTableFilter(name);
        snapshot.listTables(dataset).stream()
            .filter(table -> isOwned.test(table.getName().name()))
            .forEach(tables::add);
      }
    }
    Table.prefetchSchemas(context.nodes(), tables);
    tables.removeIf(table -> table.getSchema().findTtl().isEmpty());
    return tables;
  }

  /**
   * Until its first expiry, every write makes a table due, since it may be loaded after SET TTL.
   */
  private boolean isDue(Table table) {
    Check check = findCheck(table);
    return check == null
        || (!check.hasDeletedRows && check.contentVersion != table.getContentVersion())
        || context.scheduler().hasElapsed(check.nanos, getExpiryInterval(check.ttl));
  }

  private Duration getExpiryInterval(Ttl ttl) {
    return Comparators.min(
        context.getIntervalPolicy().period().dividedBy(2),
        Comparators.max(MIN_EXPIRY_INTERVAL, ttl.estimateDuration().dividedBy(2)));
  }

  private @Nullable Check findCheck(Table table) {
    Check check = checksByTableId.get(table.getId());
    return check != null && check.ttl.equals(table.getSchema().properties().ttl()) ? check : null;
  }

  private void expireRows(Snapshot snapshot, List<Table> tables, Instant now) {
    List<Change> deletes = new ArrayList<>();
    List<DefinitionRead> schemaReads = new ArrayList<>();
    List<Table> archivedTables = new ArrayList<>();
    Map<Long, Check> checks = new HashMap<>();
    for (Table table : tables) {
      Ttl ttl = table.getSchema().properties().ttl();
      if (ttl == null) {
        continue;
      }
      RowPredicate predicate = createPredicate(table.getSchema(), ttl, now);
      boolean deletesRows = mayHaveMatchingRow(snapshot, table, predicate);
      if (deletesRows && !table.getSchema().listArchivedRollups().isEmpty()) {
        archivedTables.add(table);
        continue;
      }
      if (deletesRows) {
        deletes.add(
            new Change.WriteRows(
                TableTarget.of(table), List.of(new EntryContent.PredicateDelete(predicate)), null));
        // The commit is refused if the TTL has been changed or dropped meanwhile.
        schemaReads.add(DefinitionRead.of(new Definition.Schema(table.getName()), snapshot));
      }
      Check previous = findCheck(table);
      checks.put(
          table.getId(),
          new Check(
              ttl,
              table.getContentVersion(),
              context.scheduler().getNanos(),
              deletesRows || (previous != null && previous.hasDeletedRows)));
    }
    if (deletes.isEmpty()
        || commitDeletes(deletes, new ReadSet(snapshot.getVersion(), List.of(), schemaReads))) {
      checksByTableId.putAll(checks);
    }
    archivedTables.forEach(table -> archiveRows(table, now));
  }

  private void archiveRows(Table table, Instant now) {
    RowArchiver.Result result = archiver.expireRows(table, now);
    metrics.failureCount.add(result == RowArchiver.Result.FAILED ? 1 : 0);
    if (result != RowArchiver.Result.PARTIAL) {
      checksByTableId.put(
          table.getId(),
          new Check(
              table.getSchema().findTtl().orElseThrow(),
              table.getContentVersion(),
              context.scheduler().getNanos(),
              /* hasDeletedRows= */ true));
    }
  }

  private boolean commitDeletes(List<Change> deletes, ReadSet reads) {
    try (Attempt attempt = context.committer().openMaintenanceAttempt()) {
      return context.submit(attempt, new ChangeSet(deletes, reads, MESSAGE));
    }
  }

  private static RowPredicate createPredicate(TableSchema schema, Ttl ttl, Instant now) {
    long cutoff = toColumnUnits(ttl.computeCutoff(now), schema.getColumn(ttl.columnId()));
    return RowPredicate.of(
        new Filter.Range(ttl.columnId(), null, false, Value.ofLong(cutoff), false), schema);
  }

  /** Returns the first value of a temporal {@code column} that is not before {@code time}. */
  static long toColumnUnits(Instant time, Column column) {
    long micros = Timestamps.toMicros(time);
    return column.type().kind() == TypeKind.DATE
        ? Math.ceilDiv(micros, TimeUnit.DAYS.toMicros(1))
        : micros;
  }

  /** A delete of no row would still fill the log and the backlog. */
  private boolean mayHaveMatchingRow(Snapshot snapshot, Table table, RowPredicate predicate) {
    Filter filter = predicate.filter();
    if (table
        .listEntries(
            summary -> summary.rowCount() > 0 && filter.mayMatch(summary.bounds()), /* limit= */ 1)
        .isEmpty()) {
      return false;
    }
    QueryContext queryContext =
        QueryContext.builder(snapshot, AccessPolicy.ALLOW_ALL).setTimeout(SEARCH_TIMEOUT).build();
    try (InternalSession session = engine.openSession(queryContext)) {
      String sql =
          "SELECT 1 FROM %s WHERE %s LIMIT 1"
              .formatted(session.bindTable(table, filter), session.renderPredicate(predicate));
      return !session.query(sql).readAllRows().isEmpty();
    } catch (LockstepException e) {
      LOG.info(
          "expiring rows of table={} without a search, after code={}",
          table.getName(),
          e.getCode());
      return true;
    }
  }
}
