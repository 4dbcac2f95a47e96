package dev.lockstep.transaction.workspace;

import com.google.common.collect.Iterables;
import dev.lockstep.format.change.Change;
import dev.lockstep.format.change.ChangeSet;
import dev.lockstep.format.change.DefinitionRead;
import dev.lockstep.format.change.PendingVersion;
import dev.lockstep.format.change.ReadSet;
import dev.lockstep.format.change.TableRead;
import dev.lockstep.format.change.TableTarget;
import dev.lockstep.format.filter.Bounds;
import dev.lockstep.format.filter.RowPredicate;
import dev.lockstep.format.root.Definition;
import dev.lockstep.format.root.Snapshot;
import dev.lockstep.format.schema.TableName;
import dev.lockstep.format.schema.TableSchema;
import dev.lockstep.format.table.DataFile;
import dev.lockstep.query.TableScan;
import dev.lockstep.query.sql.filter.FilterSql;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * Collects the rows and definitions that a commit depends on.
 *
 * <p>A statement's own reads always count. A <em>client read</em> is one that a blind write
 * implies: whoever overwrites rows against a numeric base is taken to have read them there.
 *
 * <p>A pending result must store each field of this class that affects conflicts with a numeric
 * base.
 */
public final class ReadTracker {
  private static final class Reads {
    TableTarget target;
    final Set<RowPredicate> predicates = new LinkedHashSet<>();
    boolean coversWrittenKeys;

    Reads(TableTarget target) {
      this.target = target;
    }
  }

  /** Of all {@link ValueLookup}s of a commit. Each hash takes 22 bytes of SQL. */
  static final int MAX_HASH_COUNT = 100_000;

  private final boolean hasNumericBase;
  private final Map<Long, Reads> readsByTableId = new LinkedHashMap<>();
  private final Set<Definition> definitions = new LinkedHashSet<>();
  private final Set<Long> cloneSourceIds = new LinkedHashSet<>();

  /** Has the clones of the base version, for a rollback to a savepoint. */
  private final Map<Long, BoundTable> sourcesByCloneId = new HashMap<>();

  /** The LATEST BY tables that have been written without a read of the written keys. */
  private final Set<Long> conditionallyWrittenIds = new HashSet<>();

  private final List<TableRead> pendingReads = new ArrayList<>();
  private int hashCount;

  ReadTracker(boolean hasNumericBase) {
    this.hasNumericBase = hasNumericBase;
  }

  public void recordRead(BoundTable table, RowPredicate predicate) {
    Reads reads = getReads(table);
    reads.predicates.add(predicate);
    // Which of the commit's own rows the read has seen depends on the live rows of their keys.
    reads.coversWrittenKeys |= conditionallyWrittenIds.contains(table.id());
  }

  boolean tryReserveHashes(int count) {
    if (hashCount + count > MAX_HASH_COUNT) {
      return false;
    }
    hashCount += count;
    return true;
  }

  public void recordScans(List<TableScan> scans) {
    for (TableScan scan : scans) {
      BoundTable table = BoundTable.of(scan.table());
      recordRead(table, FilterSql.createCoveringPredicate(scan.filter(), table.schema()));
    }
  }

  /** Records {@code scans} as of {@code version}. No change or rollback may follow. */
  public void recordPendingScans(List<TableScan> scans, PendingVersion version) {
    for (TableScan scan : scans) {
      BoundTable table = BoundTable.of(scan.table());
      RowPredicate predicate = FilterSql.createCoveringPredicate(scan.filter(), table.schema());
      pendingReads.add(new TableRead(table.toTarget(), List.of(predicate), false, version));
    }
  }

  /** Records the scans of a query. Its result, as with {@code *}, also depends on their schemas. */
  public void recordQuery(List<TableScan> scans) {
    recordScans(scans);
    scans.forEach(scan -> recordSchema(scan.table().getName()));
  }

  /**
   * Returns the change set that equals {@code commits}, each of which has read {@code base} with
   * the changes of the earlier ones.
   */
  public static ChangeSet mergeCommits(List<ChangeSet> commits, Snapshot base) {
    ReadTracker reads = new ReadTracker(/* hasNumericBase= */ true);
    commits.forEach(commit -> reads.recordReadSet(commit.readSet()));
    List<Change> changes = commits.stream().flatMap(commit -> commit.changes().stream()).toList();
    // A delete of an archive's groups records no read, but must not remove later ones either.
    for (Change.WriteRows write : Iterables.filter(changes, Change.WriteRows.class)) {
      write
          .contents()
          .forEach(
              content ->
                  content
                      .findPredicate()
                      .ifPresent(
                          predicate -> reads.getReads(write.target()).predicates.add(predicate)));
    }
    return new ChangeSet(
        changes,
        new ReadSet(
            base.getVersion(),
            reads.listReads(changes),
            reads.listDefinitionReads(changes, () -> base)),
        /* message= */ "");
  }

  /** Records what an earlier execution on the same base version has read. */
  public void recordReadSet(ReadSet readSet) {
    for (TableRead read : readSet.reads()) {
      Reads reads = getReads(read.target());
      reads.predicates.addAll(read.predicates());
      reads.coversWrittenKeys |= read.readsWrittenKeys();
    }
    readSet.definitions().forEach(read -> recordDefinition(read.definition()));
  }

  /**
   * Counts the rows and schema of a table as read only if the commit also changes it. A clone then
   * succeeds under ingest, but cloning and truncating a table loses no concurrent row.
   */
  public void recordCloneSource(long tableId) {
    cloneSourceIds.add(tableId);
  }

  /** Like {@link #recordCloneSource}, and also counts {@code source} if the clone is undone. */
  public void recordClone(long cloneId, BoundTable source) {
    recordCloneSource(source.id());
    sourcesByCloneId.put(cloneId, source);
  }

  public List<Long> listCloneSourceIds() {
    return List.copyOf(cloneSourceIds);
  }

  void recordChangedCloneSources(List<Change> changes) {
    for (Change change : changes) {
      if (change instanceof Change.OnTable onTable
          && cloneSourceIds.contains(onTable.target().tableId())) {
        recordWholeTable(onTable.target());
      }
    }
  }

  private void recordWholeTable(TableTarget target) {
    getReads(target).predicates.add(RowPredicate.ALL_ROWS);
    recordSchema(target.name());
  }

  public void recordDefinition(Definition definition) {
    definitions.add(definition);
  }

  public void recordSchema(TableName name) {
    recordDefinition(new Definition.Schema(name));
  }

  /**
   * Records a read of every key or imported URI that the commit writes to {@code table}, present or
   * not.
   */
  public void recordKeyRead(BoundTable table) {
    getReads(table).coversWrittenKeys = true;
  }

  public void recordClientRead(BoundTable table, RowPredicate predicate) {
    if (hasNumericBase) {
      recordRead(table, predicate);
    }
  }

  public void recordClientKeyRead(BoundTable table) {
    if (hasNumericBase) {
      recordKeyRead(table);
    } else if (table.schema().hasLatestBy()) {
      conditionallyWrittenIds.add(table.id());
    }
  }

  /** Records a read of the name and schema of {@code table}, which covers none of its rows. */
  public void recordClientDefinitionRead(BoundTable table) {
    if (hasNumericBase) {
      var _ = getReads(table);
    }
  }

  /**
   * Covers all rows of the tables that were looked up by name, or whose written keys were read. A
   * failed statement records no scans, and an undone write leaves no keys.
   */
  public void widenReads(Snapshot snapshot) {
    readsByTableId.values().stream()
        .filter(reads -> reads.coversWrittenKeys)
        .forEach(reads -> reads.predicates.add(RowPredicate.ALL_ROWS));
    for (Definition definition : List.copyOf(definitions)) {
      if (definition instanceof Definition.RelationName(TableName name)) {
        snapshot
            .findTable(name)
            .ifPresent(
                table -> {
                  recordRead(BoundTable.of(table), RowPredicate.ALL_ROWS);
                  // The error can have shown that a column is absent.
                  recordSchema(name);
                });
      }
    }
  }

  /** Keeps what {@code undoneChanges} have read. {@code snapshot} lacks those changes. */
  void recordUndoneChanges(
      List<Change> undoneChanges, boolean hasUnrecordedReads, Snapshot snapshot) {
    if (hasUnrecordedReads
        || !undoneChanges.stream()
            .allMatch(
                change ->
                    change instanceof Change.WriteRows || change instanceof Change.CreateTable)) {
      widenReads(snapshot);
      return;
    }
    Set<Long> createdIds = new HashSet<>();
    for (Change change : undoneChanges) {
      if (change instanceof Change.CreateTable creation) {
        createdIds.add(creation.tableId());
      } else if (change instanceof Change.WriteRows write
          && !createdIds.contains(write.target().tableId())) {
        recordUndoneKeys(write, snapshot);
      }
    }
  }

  /** Replaces the read of the keys of an undone {@code write} by a read of their bounds. */
  private void recordUndoneKeys(Change.WriteRows write, Snapshot snapshot) {
    // The entry also keeps the read of the table's schema, which only the write had carried.
    Reads reads = getReads(write.target());
    if (!reads.coversWrittenKeys) {
      return;
    }
    TableSchema schema = snapshot.getTable(write.target().name()).getSchema();
    // Without a primary key, the bounds cover all rows, and so every import of the same URI.
    write.contents().stream()
        .flatMap(content -> content.findFile().stream())
        .map(DataFile::bounds)
        .reduce(Bounds::union)
        .map(
            bounds ->
                FilterSql.createCoveringPredicate(bounds.toFilter(schema.primaryKey()), schema))
        .ifPresent(reads.predicates::add);
  }

  /** Moves the reads to the tables, names and schemas that precede {@code undoneChanges}. */
  void undoDefinitions(List<Change> undoneChanges) {
    for (Change change : undoneChanges.reversed()) {
      switch (change) {
        case Change.CreateTable creation -> undoCreation(creation.tableId());
        case Change.AlterTable alteration -> restoreTarget(alteration.target());
        case Change.RenameTable(var target, var newName) -> {
          restoreTarget(target);
          if (definitions.contains(new Definition.Schema(newName))) {
            recordSchema(target.name());
          }
        }
        default -> {}
      }
    }
  }

  private void undoCreation(long tableId) {
    readsByTableId.remove(tableId);
    BoundTable source = sourcesByCloneId.remove(tableId);
    if (source != null) {
      // A read of the clone has shown the rows of its source.
      recordWholeTable(source.toTarget());
    }
  }

  private void restoreTarget(TableTarget target) {
    Reads reads = readsByTableId.get(target.tableId());
    if (reads != null) {
      reads.target = target;
      // A predicate may name a column or a type that no longer exists.
      reads.predicates.add(RowPredicate.ALL_ROWS);
    }
  }

  void retainChangedTables(List<Change> changes) {
    Set<Long> changedIds = new HashSet<>();
    for (Change change : changes) {
      if (change instanceof Change.OnTable onTable) {
        changedIds.add(onTable.target().tableId());
      }
    }
    readsByTableId.keySet().retainAll(changedIds);
  }

  public boolean isEmpty() {
    return readsByTableId.isEmpty() && pendingReads.isEmpty() && definitions.isEmpty();
  }

  public List<Long> listTableIds() {
    return List.copyOf(readsByTableId.keySet());
  }

  /** Names each table as it was before {@code changes}, and omits the tables that they create. */
  List<TableRead> listReads(List<Change> changes) {
    Set<Long> createdIds = new HashSet<>();
    Map<Long, TableTarget> baseTargets = new HashMap<>();
    for (Change change : changes) {
      if (change instanceof Change.CreateTable creation) {
        createdIds.add(creation.tableId());
      } else if (change instanceof Change.OnTable onTable) {
        baseTargets.putIfAbsent(onTable.target().tableId(), onTable.target());
      }
    }
    Stream<TableRead> baseReads =
        readsByTableId.values().stream()
            .filter(reads -> !createdIds.contains(reads.target.tableId()))
            .map(
                reads ->
                    new TableRead(
                        baseTargets.getOrDefault(reads.target.tableId(), reads.target),
                        reads.predicates.contains(RowPredicate.ALL_ROWS)
                            ? List.of(RowPredicate.ALL_ROWS)
                            : List.copyOf(reads.predicates),
                        reads.coversWrittenKeys));
    return Stream.concat(baseReads, pendingReads.stream()).toList();
  }

  /** Returns the definitions with their values in {@code base}, which precedes {@code changes}. */
  List<DefinitionRead> listDefinitionReads(List<Change> changes, Supplier<Snapshot> base) {
    Set<Definition> baseDefinitions = new LinkedHashSet<>(definitions);
    for (Change change : changes.reversed()) {
      if (change instanceof Change.RenameTable(var target, var newName)
          && baseDefinitions.contains(new Definition.Schema(newName))) {
        baseDefinitions.add(new Definition.Schema(target.name()));
      }
    }
    return baseDefinitions.stream()
        .map(definition -> DefinitionRead.of(definition, base.get()))
        .toList();
  }

  private Reads getReads(BoundTable table) {
    return getReads(table.toTarget());
  }

  private Reads getReads(TableTarget target) {
    return readsByTableId.computeIfAbsent(target.tableId(), _ -> new Reads(target));
  }
}
