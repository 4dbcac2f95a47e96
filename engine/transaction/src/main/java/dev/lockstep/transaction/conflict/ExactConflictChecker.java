package dev.lockstep.transaction.conflict;

import com.google.common.collect.Lists;
import dev.lockstep.commit.request.ChangeHistory;
import dev.lockstep.commit.request.ConflictChecker;
import dev.lockstep.commit.retention.SnapshotLease;
import dev.lockstep.commit.retention.SnapshotResolver;
import dev.lockstep.commit.retention.VersionSelector;
import dev.lockstep.commit.runtime.ConcurrencyLimiter;
import dev.lockstep.commit.runtime.Scheduler;
import dev.lockstep.common.ErrorCode;
import dev.lockstep.common.LockstepException;
import dev.lockstep.format.change.Change;
import dev.lockstep.format.change.ChangeSet;
import dev.lockstep.format.change.ColumnHashes;
import dev.lockstep.format.change.ConflictScreen;
import dev.lockstep.format.change.ReadDigest;
import dev.lockstep.format.change.TableRead;
import dev.lockstep.format.filter.KeyHashes;
import dev.lockstep.format.filter.RowPredicate;
import dev.lockstep.format.root.Snapshot;
import dev.lockstep.format.table.EntryContent;
import dev.lockstep.format.table.FileEntry;
import dev.lockstep.format.table.FileLocation;
import dev.lockstep.format.table.Table;
import dev.lockstep.format.table.TableChange;
import dev.lockstep.query.AccessPolicy;
import dev.lockstep.query.InternalSession;
import dev.lockstep.query.QueryContext;
import dev.lockstep.query.QueryEngine;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Function;
import java.util.stream.IntStream;

/**
 * Reports a conflict exactly if a later commit added, replaced or deleted a row that a read
 * predicate matches or whose key the change set writes. Maintenance never counts. Thread-safe.
 */
public final class ExactConflictChecker implements ConflictChecker {
  /** For the loads of other checks, which the node shares and runs a few at a time. */
  private static final Duration HISTORY_TIMEOUT = Duration.ofMinutes(1);

  private static final int MAX_CONCURRENT_TABLES = 8;

  /** These scans run in Java, and mostly wait for the store. */
  private static final int MAX_CONCURRENT_SCANS = 32;

  /** Each check renders the delete conditions as SQL, so larger ones are checked in windows. */
  private static final long MAX_CONDITION_HEAP_BYTES = Runtime.getRuntime().maxMemory() / 512;

  private static final LongAdder HASHED_READ_COUNT = new LongAdder();

  private final Scheduler scheduler;
  private final QueryEngine engine;
  private final SnapshotResolver resolver;
  private final Map<FileLocation, byte[]> ownFiles;
  private final Map<FileLocation, ColumnHashes> ownValues;

  /**
   * Creates a checker.
   *
   * @param ownFiles the content of files of the change set, which saves reading them back
   */
  public ExactConflictChecker(
      QueryEngine engine,
      SnapshotResolver resolver,
      Map<FileLocation, byte[]> ownFiles,
      Scheduler scheduler) {
    this(engine, resolver, ownFiles, Map.of(), scheduler);
  }

  /** {@code ownValues} describes files of the change set to the sequencer. */
  public ExactConflictChecker(
      QueryEngine engine,
      SnapshotResolver resolver,
      Map<FileLocation, byte[]> ownFiles,
      Map<FileLocation, ColumnHashes> ownValues,
      Scheduler scheduler) {
    this.ownValues = ownValues;
    this.scheduler = scheduler;
    this.engine = engine;
    this.resolver = resolver;
    this.ownFiles = ownFiles;
  }

  /** Returns the number of reads whose keys this process has hashed. */
  public static long getHashedReadCount() {
    return HASHED_READ_COUNT.sum();
  }

  @Override
  public Optional<String> findConflict(
      ChangeSet changeSet, long validatedVersion, Snapshot snapshot) {
    resolver.pinHistory(validatedVersion);
    snapshot.prefetchTables(
        changeSet.readSet().reads().stream().map(read -> read.target().name()).toList());
    Optional<String> conflict =
        DefinitionCheck.findRefusal(changeSet, snapshot).isPresent()
            ? DefinitionCheck.findConflict(
                changeSet, resolver.readVersionIndex(), snapshot.getVersion())
            : findRowConflict(changeSet, validatedVersion, snapshot);
    return conflict.map(changeSet.readSet()::formatRefusal);
  }

  @Override
  public Map<Integer, ColumnHashes> hashWrittenValues(ChangeSet changeSet) {
    Map<Integer, ColumnHashes> valuesByChangeIndex = new HashMap<>();
    for (int index = 0; index < changeSet.changes().size() && !ownValues.isEmpty(); index++) {
      if (changeSet.changes().get(index) instanceof Change.WriteRows write) {
        Optional<ColumnHashes> values =
            write.contents().stream()
                .flatMap(content -> content.findFile().stream())
                .map(file -> Optional.ofNullable(ownValues.get(file.location())))
                .reduce((left, right) -> left.flatMap(hashes -> right.flatMap(hashes::union)))
                .flatMap(Function.identity());
        if (values.isPresent()) {
          valuesByChangeIndex.put(index, values.get());
        }
      }
    }
    return valuesByChangeIndex;
  }

  @Override
  public Map<Long, KeyHashes> hashReadKeys(List<TableRead> reads, long version, long maxRowCount) {
    try (SnapshotLease lease = resolver.openSnapshot(new VersionSelector.Exact(version))) {
      Snapshot snapshot = lease.getSnapshot();
      snapshot.prefetchTables(reads.stream().map(read -> read.target().name()).toList());
      QueryContext context = QueryContext.builder(snapshot, AccessPolicy.ALLOW_ALL).build();
      ConcurrencyLimiter limiter = new ConcurrencyLimiter(MAX_CONCURRENT_SCANS, scheduler);
      Map<Long, KeyHashes> keysByTableId = new ConcurrentHashMap<>();
      var _ =
          scheduler.mapConcurrently(
              reads.stream().filter(read -> canHashKeys(read, snapshot, maxRowCount)).toList(),
              read ->
                  limiter.call(
                      () -> {
                        try (InternalSession session = engine.openSession(context)) {
                          ReadKeyHasher.hashKeys(
                                  session, snapshot.getTable(read.target().name()), read)
                              .ifPresent(keys -> keysByTableId.put(read.target().tableId(), keys));
                          return true;
                        }
                      }));
      HASHED_READ_COUNT.add(keysByTableId.size());
      return keysByTableId;
    } catch (LockstepException e) {
      // The history of a base outlives its files, so the exact check can still succeed.
      if (e.getCode() == ErrorCode.VERSION_EXPIRED || e.getCode() == ErrorCode.DATA_CORRUPTED) {
        return Map.of();
      }
      throw e;
    }
  }

  private static boolean canHashKeys(TableRead read, Snapshot snapshot, long maxRowCount) {
    return read.findTable(snapshot)
        .filter(table -> table.getSchema().hasPrimaryKey())
        .filter(
            table ->
                table.findSummary().map(summary -> summary.rowCount() <= maxRowCount).orElse(true))
        .isPresent();
  }

  private Optional<String> findRowConflict(
      ChangeSet changeSet, long validatedVersion, Snapshot snapshot) {
    List<TableRead> rowReads =
        changeSet.readSet().reads().stream().filter(TableRead::coversRows).toList();
    for (List<TableRead> reads : Lists.partition(rowReads, MAX_CONCURRENT_TABLES)) {
      List<Optional<List<TableChange>>> changes =
          scheduler.mapConcurrently(
              reads,
              read ->
                  snapshot
                      .findTable(read.target().name())
                      .filter(table -> table.getId() == read.target().tableId())
                      .map(table -> listCandidates(changeSet, read, table, validatedVersion))
                      .orElse(Optional.of(List.of())));
      Optional<String> conflict =
          scheduler
              .mapConcurrently(
                  IntStream.range(0, reads.size()).boxed().toList(),
                  index ->
                      changes.get(index).isPresent()
                          ? checkRead(
                              changeSet,
                              reads.get(index),
                              changes.get(index).get(),
                              validatedVersion,
                              snapshot)
                          : Optional.<String>empty())
              .stream()
              .flatMap(Optional::stream)
              .findFirst();
      // A window takes the memory of a whole check, so these tables take turns.
      for (int index = 0; index < reads.size() && conflict.isEmpty(); index++) {
        if (changes.get(index).isEmpty()) {
          conflict = checkReadInWindows(changeSet, reads.get(index), validatedVersion, snapshot);
        }
      }
      if (conflict.isPresent()) {
        return conflict;
      }
    }
    return Optional.empty();
  }

  /**
   * A window is checked only if no earlier one conflicts. The rows that {@code read} covers are
   * then still those of {@code validatedVersion}, as {@link TableCheck} requires.
   */
  private Optional<String> checkReadInWindows(
      ChangeSet changeSet, TableRead read, long validatedVersion, Snapshot snapshot) {
    Table table = snapshot.getTable(read.target().name());
    AtomicLong changeCount = new AtomicLong();
    return resolver.findInCandidates(
        table,
        createDigest(changeSet, read, table),
        validatedVersion,
        HISTORY_TIMEOUT,
        changes -> {
          if (changeCount.addAndGet(changes.size()) > ChangeHistory.MAX_CHANGE_COUNT) {
            throw new LockstepException(
                ErrorCode.VERSION_EXPIRED,
                "table %s has had more than %d possibly conflicting commits since version %d; read it again"
                    .formatted(table.getName(), ChangeHistory.MAX_CHANGE_COUNT, validatedVersion));
          }
          return checkRead(changeSet, read, changes, validatedVersion, snapshot);
        });
  }

  private Optional<String> checkRead(
      ChangeSet changeSet,
      TableRead read,
      List<TableChange> changes,
      long validatedVersion,
      Snapshot snapshot) {
    Table table = snapshot.getTable(read.target().name());
    List<Change.WriteRows> writes = changeSet.listWrites(table.getId());
    List<Integer> primaryKey = table.getSchema().primaryKey();
    List<FileEntry> laterEntries = new ArrayList<>();
    for (TableChange change : changes) {
      Optional<String> uri = ConflictScreen.findRepeatedImport(read, writes, change);
      if (uri.isPresent()) {
        return Optional.of(
            "table %s: version %d imported '%s'"
                .formatted(table.getName(), change.version(), uri.get()));
      }
      // Screening each entry by itself often rules out the deletes, whose check costs the most.
      for (FileEntry entry : change.entries()) {
        TableChange part =
            new TableChange(change.version(), false, List.of(entry), change.keyHashes());
        if (ConflictScreen.mayConflict(read, writes, primaryKey, part)) {
          laterEntries.add(entry);
        }
      }
    }
    if (laterEntries.isEmpty()) {
      return Optional.empty();
    }
    QueryContext context =
        QueryContext.builder(snapshot, AccessPolicy.ALLOW_ALL)
            .setLocalFiles(
                location -> Optional.ofNullable(ownFiles.get(location)).map(ByteBuffer::wrap))
            .build();
    try {
      TableCheck check =
          new TableCheck(
              () -> engine.openSession(context), table.getSchema(), read, changeSet, laterEntries);
      return check
          .findConflictInFiles()
          .or(() -> checkRemovedRows(check, read, validatedVersion))
          .map(
              conflict ->
                  "table %s: version %d %s"
                      .formatted(table.getName(), conflict.version(), conflict.description()));
    } catch (LockstepException e) {
      if (e.getCode() != ErrorCode.INVALID_SQL
          || read.predicates().stream().allMatch(RowPredicate::hasExactFilter)) {
        throw e;
      }
      return Optional.of(
          "table %s: a condition of this commit fails on the rows that changed after version %d"
              .formatted(table.getName(), validatedVersion));
    }
  }

  private Optional<TableCheck.Conflict> checkRemovedRows(
      TableCheck check, TableRead read, long version) {
    if (!check.mayHaveRemovedRows()) {
      return Optional.empty();
    }
    try (SnapshotLease lease = resolver.openSnapshot(new VersionSelector.Exact(version))) {
      return check.findRemovedRow(lease.getSnapshot().getTable(read.target().name()));
    }
  }

  /** Returns empty if the candidates are too large for one check. */
  private Optional<List<TableChange>> listCandidates(
      ChangeSet changeSet, TableRead read, Table table, long version) {
    return resolver
        .listCandidates(table, createDigest(changeSet, read, table), version, HISTORY_TIMEOUT)
        .filter(changes -> sumConditionBytes(changes) <= MAX_CONDITION_HEAP_BYTES);
  }

  private static long sumConditionBytes(List<TableChange> changes) {
    return changes.stream()
        .flatMap(change -> change.entries().stream())
        .mapToLong(
            entry ->
                entry.content() instanceof EntryContent.PredicateDelete(var predicate)
                    ? predicate.filter().estimateHeapBytes()
                    : 0)
        .sum();
  }

  private static ReadDigest createDigest(ChangeSet changeSet, TableRead read, Table table) {
    return ReadDigest.create(
        read, changeSet.listWrites(table.getId()), table.getSchema().primaryKey());
  }
}
