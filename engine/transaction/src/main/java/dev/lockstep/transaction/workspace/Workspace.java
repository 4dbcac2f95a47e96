package dev.lockstep.transaction.workspace;

import com.google.common.base.Suppliers;
import dev.lockstep.commit.request.ValidationLoop;
import dev.lockstep.common.ErrorCode;
import dev.lockstep.common.LoadQueue;
import dev.lockstep.common.LockstepException;
import dev.lockstep.format.change.Change;
import dev.lockstep.format.change.ChangeSet;
import dev.lockstep.format.change.DefinitionRead;
import dev.lockstep.format.change.ReadSet;
import dev.lockstep.format.change.TableRead;
import dev.lockstep.format.change.TableTarget;
import dev.lockstep.format.filter.KeyHashes;
import dev.lockstep.format.filter.RowPredicate;
import dev.lockstep.format.root.Definition;
import dev.lockstep.format.root.Snapshot;
import dev.lockstep.format.schema.Rollup;
import dev.lockstep.format.schema.TableName;
import dev.lockstep.format.table.DataFile;
import dev.lockstep.format.table.EntryContent;
import dev.lockstep.format.table.FileEntry;
import dev.lockstep.format.table.FileLocation;
import dev.lockstep.format.table.Table;
import dev.lockstep.query.Cancellation;
import dev.lockstep.query.InternalSession;
import dev.lockstep.query.QueryContext;
import dev.lockstep.query.QueryEngine;
import dev.lockstep.query.TableScan;
import dev.lockstep.staging.FutureLimit;
import dev.lockstep.staging.StagedFile;
import dev.lockstep.staging.Stager;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.SequencedSet;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The changes and reads of one execution of a transaction. The base snapshot and the stager are
 * opened on first use, so work that needs neither pays for neither. Not thread-safe.
 */
public final class Workspace {
  private static final int MAX_CATALOG_READ_COUNT = 64;

  private final QueryEngine engine;
  private final DatasetRights rights;
  private final OptionalLong numericBase;
  private final Supplier<Snapshot> baseSnapshot;
  private final Supplier<Stager> stagerFactory;
  private final boolean hasAssumedTables;
  private final Map<TableName, BoundTable> resolvedTables;
  private final Map<Long, TableName> namesByTableId = new HashMap<>();
  private final List<Change> changes = new ArrayList<>();

  /**
   * The running total of {@link #countCopiedEntry}, by the index of the change that gets the entry.
   */
  private final NavigableMap<Integer, Long> copiedBytesByChangeIndex =
      new TreeMap<>(Map.of(-1, 0L));

  private final SequencedSet<Long> volatileTableIds = new LinkedHashSet<>();
  private final List<CatalogRead> catalogReads = new ArrayList<>();
  private final List<TableName> unreachedArchives = new ArrayList<>();
  private final ReadTracker reads;
  private final Overlay overlay;
  private UnaryOperator<QueryContext> statementSettings = UnaryOperator.identity();
  private Cancellation cancellation = new Cancellation();
  private @Nullable Stager stager;
  private Instant now;
  private long skippedRowCount;
  private OptionalLong keptRowCount = OptionalLong.empty();
  private boolean isNowVolatile;

  /** Whether an operation since the last rollback has failed without recording its reads. */
  private boolean hasUnrecordedReads;

  private @Nullable RuntimeException recordedFailure;

  /**
   * Creates an empty workspace.
   *
   * @param numericBase the version that the writer read, which {@code baseSnapshot} then opens
   * @param assumedTables possibly stale resolutions of names. With any, queries are refused.
   */
  public Workspace(
      QueryEngine engine,
      DatasetRights rights,
      OptionalLong numericBase,
      Supplier<Snapshot> baseSnapshot,
      Supplier<Stager> stagerFactory,
      Map<TableName, BoundTable> assumedTables) {
    this.engine = engine;
    this.rights = rights;
    this.numericBase = numericBase;
    this.baseSnapshot = Suppliers.memoize(baseSnapshot::get);
    this.stagerFactory = stagerFactory;
    this.hasAssumedTables = !assumedTables.isEmpty();
    this.resolvedTables = new HashMap<>(assumedTables);
    this.reads = new ReadTracker(numericBase.isPresent());
    this.overlay = new Overlay(this.baseSnapshot);
    this.now = engine.readClock();
  }

  /** Returns the {@code now()} of all statements, by default the time of this object's creation. */
  public Instant getNow() {
    return now;
  }

  /** Replaces {@link #getNow}. Call it before the first write. */
  public void setNow(Instant newNow) {
    now = newNow;
  }

  /** Records that another run of the same operations had another {@link #getNow}. */
  public void markNowVolatile() {
    isNowVolatile = true;
  }

  boolean isNowVolatile() {
    return isNowVolatile;
  }

  /** Sets the signal that stops the queries of later operations. */
  public Cancellation getCancellation() {
    return cancellation;
  }

  public void setCancellation(Cancellation newCancellation) {
    cancellation = newCancellation;
  }

  public QueryEngine getEngine() {
    return engine;
  }

  public DatasetRights getRights() {
    return rights;
  }

  public ReadTracker getReads() {
    return reads;
  }

  public boolean hasReads() {
    return !reads.isEmpty() || !catalogReads.stream().allMatch(CatalogRead::isEmpty);
  }

  /** Starts a catalog query. Those after the first MAX_CATALOG_READ_COUNT are not revalidated. */
  public CatalogRead openCatalogRead() {
    if (catalogReads.size() == MAX_CATALOG_READ_COUNT) {
      return new CatalogRead(this, baseSnapshot.get(), List.of(), reads);
    }
    catalogReads.add(
        new CatalogRead(this, baseSnapshot.get(), changes, new ReadTracker(hasNumericBase())));
    return catalogReads.getLast();
  }

  public List<CatalogRead> listCatalogReads() {
    return List.copyOf(catalogReads);
  }

  /** Runs {@code load} when its memory is free. See {@link LoadQueue#runLoad}. */
  public <T> T runLoad(Supplier<T> load) {
    return engine.getMemoryBudget().getLoadQueue().runLoad(cancellation::checkActive, load);
  }

  public Stager getStager() {
    if (stager == null) {
      stager = stagerFactory.get();
    }
    return stager;
  }

  public boolean hasNumericBase() {
    return numericBase.isPresent();
  }

  public long getBaseVersion() {
    return numericBase.orElseGet(() -> baseSnapshot.get().getVersion());
  }

  /**
   * Returns the base snapshot with the changes so far. Its lookups of definitions count as reads.
   */
  public Snapshot getSnapshot() {
    return getUnobservedSnapshot().withObserver(reads::recordDefinition);
  }

  /**
   * Like {@link #getSnapshot}, for a caller that records a narrower read, or that depends on none.
   */
  public Snapshot getUnobservedSnapshot() {
    return overlay.getSnapshot(changes);
  }

  /** Returns a context whose lookups of definitions count as reads. */
  public QueryContext getQueryContext() {
    return getQueryContext(reads::recordDefinition);
  }

  /** Returns a context that reports its lookups of definitions to {@code observer} instead. */
  public QueryContext getQueryContext(Consumer<Definition> observer) {
    if (hasAssumedTables) {
      throw new LockstepException(
          ErrorCode.INTERNAL, "a query needs tables that were resolved on its own snapshot");
    }
    Map<FileLocation, byte[]> packedFiles = stager == null ? Map.of() : stager.getPackedFiles();
    return statementSettings.apply(
        QueryContext.builder(getUnobservedSnapshot().withObserver(observer), rights.readPolicy())
            .setNow(now)
            .setCancellation(cancellation)
            .setLocalFiles(
                location -> Optional.ofNullable(packedFiles.get(location)).map(ByteBuffer::wrap))
            .build());
  }

  /** Opens a session for SQL that reads no table, which is allowed with assumed tables too. */
  public InternalSession openFileSession(Duration timeout) {
    return engine.openSession(
        QueryContext.builder(baseSnapshot.get(), rights.readPolicy())
            .setTimeout(timeout)
            .setCancellation(cancellation)
            .build());
  }

  public TableSession openSession(BoundTable table) {
    return openSession(table, getQueryContext());
  }

  /** Opens a session whose user SQL reads {@code context}, an earlier {@link #getQueryContext}. */
  public TableSession openSession(BoundTable table, QueryContext context) {
    return new TableSession(this, engine.openSession(context), table);
  }

  public BoundTable resolveWritableTable(TableName name) {
    checkWritable(name);
    return resolveTable(name);
  }

  public void checkWritable(TableName name) {
    rights.checkWritable(name.dataset());
    checkNoArchive(name);
  }

  public void checkNoArchive(TableName name) {
    // Other names need no snapshot.
    if (Rollup.findArchivedView(name).isPresent() && getUnobservedSnapshot().isArchive(name)) {
      throw new LockstepException(
          ErrorCode.INVALID_SQL,
          "%s is the archive of a materialized view, which only changes of the view's table reach"
              .formatted(name));
    }
  }

  public void recordUnreachedArchive(TableName view) {
    unreachedArchives.add(view);
  }

  /** Returns a view for each time that a DELETE so far has left its expired rows as they were. */
  public List<TableName> listUnreachedArchives() {
    return List.copyOf(unreachedArchives);
  }

  /** Returns the result of {@link #resolveTable} if no definition has changed since. */
  public Optional<BoundTable> findResolvedTable(TableName name) {
    return Optional.ofNullable(resolvedTables.get(name));
  }

  public BoundTable resolveTable(TableName name) {
    BoundTable table = resolvedTables.get(name);
    if (table == null) {
      // Row writes change no name or schema, so most commits never need the overlay.
      Snapshot snapshot = changesNoDefinition() ? baseSnapshot.get() : getUnobservedSnapshot();
      Table found = snapshot.findTable(name).orElseThrow(() -> createNotFoundError(snapshot, name));
      table = BoundTable.of(found);
      resolvedTables.put(name, table);
    }
    if (hasAssumedTables) {
      checkSingleName(name, table);
    }
    return table;
  }

  /**
   * Reads are merged by table id and keep one name, so the sequencer could not see that another
   * name of that id is stale.
   */
  private void checkSingleName(TableName name, BoundTable table) {
    TableName firstName = namesByTableId.computeIfAbsent(table.id(), _ -> name);
    if (!firstName.equals(name)) {
      throw new LockstepException(
          ErrorCode.INTERNAL,
          "%s and %s resolve to one table, so an assumed name is stale".formatted(firstName, name));
    }
  }

  private LockstepException createNotFoundError(Snapshot snapshot, TableName name) {
    return snapshot.findRelation(name).isPresent()
        ? new LockstepException(ErrorCode.INVALID_SQL, name + " is a view, not a table")
        : new LockstepException(
            ErrorCode.TABLE_NOT_FOUND,
            "table %s does not exist at version %d".formatted(name, getBaseVersion()));
  }

  /** Adds a change to a dataset, to a view, or to the definition of a table. */
  public void addDefinitionChange(Change change) {

    changes.add(change);
    resolvedTables.clear();
  }

  /**
   * Counts an entry that the next change clones or restores. Decoded entries take many times their
   * encoded size, so the limit on a commit's metadata cannot wait for the change set.
   */
  public void countCopiedEntry(FileEntry entry) {
    long copiedBytes =
        copiedBytesByChangeIndex.sequencedValues().getLast() + entry.toProto().getSerializedSize();
    if (copiedBytes > ValidationLoop.MAX_CHANGE_SET_BYTES) {
      throw new LockstepException(
          ErrorCode.LIMIT_EXCEEDED,
          "the cloned or restored tables have more than the limit of %d bytes of metadata for a commit; copy fewer tables at once"
              .formatted(ValidationLoop.MAX_CHANGE_SET_BYTES));
    }
    copiedBytesByChangeIndex.put(changes.size(), copiedBytes);
  }

  public void movePosition(Change.MovePosition move) {
    rights.checkWritable(move.dataset());
    // With assumed tables, the sequencer's refusal leads to an execution without them.
    if (!hasAssumedTables && getUnobservedSnapshot().findDataset(move.dataset()).isEmpty()) {
      throw new LockstepException(
          ErrorCode.TABLE_NOT_FOUND, "dataset '%s' does not exist".formatted(move.dataset()));
    }
    changes.add(move);
  }

  public Optional<FutureLimit> findFutureLimit(BoundTable table) {
    return FutureLimit.find(table.schema(), now);
  }

  /** Refuses {@code files} unless their bounds show that no row exceeds the MAX FUTURE. */
  public void checkFutureLimit(BoundTable table, List<StagedFile> files) {
    FutureLimit limit = findFutureLimit(table).orElse(null);
    if (limit != null
        && files.stream()
            .map(StagedFile::file)
            .anyMatch(file -> file.rowCount() > 0 && limit.mayBeExceeded(file.bounds()))) {
      throw new LockstepException(
          ErrorCode.INVALID_DATA,
          "table %s: column '%s' has a value after %s, which MAX FUTURE excludes; delete or omit that row"
              .formatted(table.name(), limit.column().name(), limit.maxValue()));
    }
  }

  /** Records the new rows that a publication has left unchanged. */
  public void recordKeptRows(long rowCount) {
    keptRowCount = OptionalLong.of(rowCount);
  }

  /** Returns empty unless the changes publish a branch. */
  public OptionalLong findKeptRowCount() {
    return keptRowCount;
  }

  public void recordSkippedRows(long rowCount) {
    skippedRowCount += rowCount;
  }

  /** Returns the number of rows that a MAX FUTURE has excluded from the writes so far. */
  public long getSkippedRowCount() {
    return skippedRowCount;
  }

  public void addRows(TableTarget target, List<StagedFile> files) {
    addFiles(target, files, EntryContent.Rows::new);
  }

  /** Returns whether no definition changes, and {@code table} has {@code writeCount} writes. */
  public boolean hasOnlyRowWrites(BoundTable table, int writeCount) {
    return changesNoDefinition()
        && changes.stream().filter(change -> isWriteTo(table, change)).count() == writeCount;
  }

  /** Requires {@link #hasOnlyRowWrites}. No operation may follow. */
  public void replaceRowWrites(BoundTable table, List<StagedFile> files) {
    changes.removeIf(change -> isWriteTo(table, change));
    overlay.reset();
    addRows(table.toTarget(), files);
  }

  private static boolean isWriteTo(BoundTable table, Change change) {
    return change instanceof Change.WriteRows write && write.target().tableId() == table.id();
  }

  private boolean changesNoDefinition() {
    return changes.stream()
        .allMatch(
            change -> change instanceof Change.WriteRows || change instanceof Change.MovePosition);
  }

  /** Deletes the rows that equal a row of {@code files} on the columns of those files. */
  public void deleteEqualRows(BoundTable table, List<StagedFile> files) {
    addFiles(table.toTarget(), files, EntryContent.EqualityDelete::new);
  }

  public void deleteRows(BoundTable table, RowPredicate predicate) {
    changes.add(
        new Change.WriteRows(
            table.toTarget(), List.of(new EntryContent.PredicateDelete(predicate)), null));
  }

  private void addFiles(
      TableTarget target, List<StagedFile> files, Function<DataFile, EntryContent> toContent) {
    List<StagedFile> nonEmptyFiles = files.stream().filter(f -> f.file().rowCount() > 0).toList();
    Optional<KeyHashes> keyHashes =
        nonEmptyFiles.stream()
            .map(StagedFile::keyHashes)
            .reduce((left, right) -> left.flatMap(hashes -> right.flatMap(hashes::union)))
            .flatMap(Function.identity());
    // A write of no rows is kept: it makes the sequencer confirm that the table exists.
    changes.add(
        new Change.WriteRows(
            target,
            nonEmptyFiles.stream().map(StagedFile::file).map(toContent).toList(),
            keyHashes.orElse(null)));
  }

  /** Runs {@code statement} with {@code settings} applied to the context of each of its queries. */
  public <T> T runStatement(UnaryOperator<QueryContext> settings, Supplier<T> statement) {
    statementSettings = settings;
    try {
      return statement.get();
    } catch (UncheckedIOException e) {
      // A cancellation deletes the temporary files that the statement may be staging.
      cancellation.checkActive();
      throw e;
    } finally {
      statementSettings = UnaryOperator.identity();
    }
  }

  /** Runs {@code operation}, and undoes its changes if it throws. Its reads still count. */
  public <T> T runAtomically(Supplier<T> operation) {
    int changeCount = changes.size();
    boolean hasRecordedReads = false;
    try {
      T result = operation.get();
      hasRecordedReads = true;
      return result;
    } catch (RuntimeException e) {
      hasRecordedReads = e.equals(recordedFailure) && changes.size() == changeCount;
      discardChanges(changeCount);
      throw e;
    } finally {
      hasUnrecordedReads |= !hasRecordedReads;
    }
  }

  /** Declares that the current operation has recorded every read that {@code failure} reveals. */
  public void markReadsRecorded(RuntimeException failure) {
    recordedFailure = failure;
  }

  /** Returns the changes after the first {@code changeCount}. */
  public List<Change> listChangesAfter(int changeCount) {
    return List.copyOf(changes.subList(changeCount, changes.size()));
  }

  public int getChangeCount() {
    return changes.size();
  }

  /** Undoes all changes after the first {@code changeCount}. What they have read still counts. */
  public void rollBackChanges(int changeCount) {
    List<Change> undoneChanges = List.copyOf(changes.subList(changeCount, changes.size()));
    discardChanges(changeCount);
    reads.recordUndoneChanges(undoneChanges, hasUnrecordedReads, getUnobservedSnapshot());
    hasUnrecordedReads = false;
  }

  private void discardChanges(int changeCount) {
    reads.undoDefinitions(changes.subList(changeCount, changes.size()));
    changes.subList(changeCount, changes.size()).clear();
    copiedBytesByChangeIndex.tailMap(changeCount).clear();
    resolvedTables.clear();
    overlay.reset();
  }

  /** Forgets which rows were read from the tables that have no change. */
  public void discardSourceReads() {
    reads.retainChangedTables(changes);
  }

  /** Records that another run of the same operations could write other rows to {@code tableId}. */
  void markVolatile(long tableId) {
    volatileTableIds.add(tableId);
  }

  public int getVolatileTableCount() {
    return volatileTableIds.size();
  }

  /** Undoes {@link #markVolatile} for all tables after the first {@code tableCount}. */
  public void discardVolatileMarks(int tableCount) {
    while (volatileTableIds.size() > tableCount) {
      volatileTableIds.removeLast();
    }
  }

  public boolean readsVolatileRows(List<TableScan> scans) {
    return scans.stream().anyMatch(scan -> volatileTableIds.contains(scan.table().getId()));
  }

  public boolean readsChangedTable(List<TableScan> scans) {
    return changes.stream()
        .anyMatch(
            change ->
                change instanceof Change.OnTable onTable
                    && scans.stream()
                        .anyMatch(scan -> scan.table().getId() == onTable.target().tableId()));
  }

  public boolean hasChanges() {
    return !changes.isEmpty();
  }

  /** Returns the names whose table the changes alter, rename or drop. */
  public List<TableName> getRedefinedNames() {
    return changes.stream()
        .filter(change -> change instanceof Change.OnTable && !(change instanceof Change.WriteRows))
        .map(change -> ((Change.OnTable) change).target().name())
        .toList();
  }

  public ChangeSet toChangeSet(String message) {
    reads.recordChangedCloneSources(changes);
    List<TableRead> tableReads = reads.listReads(changes);
    List<DefinitionRead> definitionReads =
        Stream.concat(
                reads.listDefinitionReads(changes, baseSnapshot).stream(),
                catalogReads.stream().flatMap(read -> read.listDefinitionReads().stream()))
            .distinct()
            .toList();
    return new ChangeSet(
        changes,
        tableReads.isEmpty() && definitionReads.isEmpty() && numericBase.isEmpty()
            ? ReadSet.EMPTY
            : new ReadSet(getBaseVersion(), tableReads, definitionReads),
        message);
  }
}
