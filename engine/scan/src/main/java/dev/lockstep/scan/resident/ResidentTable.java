package dev.lockstep.scan.resident;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.common.primitives.Ints;
import com.google.common.util.concurrent.Uninterruptibles;
import dev.lockstep.format.filter.Filter;
import dev.lockstep.format.schema.TableSchema;
import dev.lockstep.format.shard.TableShard;
import dev.lockstep.format.table.DataFile;
import dev.lockstep.format.table.FileEntry;
import dev.lockstep.format.table.Table;
import dev.lockstep.format.table.TableChange;
import dev.lockstep.scan.ScanContext;
import dev.lockstep.scan.ScanCounters;
import dev.lockstep.scan.file.ColumnRef;
import dev.lockstep.scan.file.FileHandle;
import dev.lockstep.scan.file.FileRange;
import dev.lockstep.scan.file.FileStore;
import dev.lockstep.scan.file.Segment;
import dev.lockstep.scan.vector.Batch;
import dev.lockstep.scan.vector.BatchSource;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The resident rows of a table, and the content versions that they cover. After the load it applies
 * the chain of users' commits, which skips maintenance. Thread-safe.
 */
final class ResidentTable {
  /** A version stays readable for at least this many calls of {@link #expireVersions}. */
  private static final int RETAINED_TICK_COUNT = 3;

  /**
   * Or for this many, while statements wait. One whose version is gone reads the files, which makes
   * the next wait longer. See journal/bugs/late-statements-read-files.md.
   */
  private static final int LATE_TICK_COUNT = 30;

  /** The files of this many commits are fetched together. */
  private static final int COMMITS_PER_FETCH = 32;

  private static final Duration LOCK_INTERVAL = Duration.ofMillis(1);

  /**
   * A sweep pauses at most this often for each page, so that a stream of commits cannot stop it.
   */
  private static final int MAX_SWEEP_PAUSE_COUNT = 10;

  /** Limits the commits that a caller applies. */
  record GapLimit(int commitCount, long rowCount, Duration lockTimeout) {}

  private final ResidentEnvironment environment;
  private final FileStore store;
  private final ResidentRows rows;
  private final RecentTime recentTime;
  private final ChangeApplier applier;
  private final WholeCommits wholeCommits;
  private final CommitLog log = new CommitLog();
  private final ResidentViews views;
  private final long baseVersion;
  private final ReentrantLock writerLock = new ReentrantLock();
  private final AtomicLong appliedRowCount = new AtomicLong();
  private final AtomicInteger waitingApplierCount = new AtomicInteger();
  private final Deque<Integer> tickVersions = new ArrayDeque<>();
  private int ticksSinceLateScan = 2 * LATE_TICK_COUNT;
  private volatile long appliedVersion;
  private volatile @Nullable RuntimeException failure;

  /** The rows are empty until {@link #loadRows} has added those of {@code baseVersion}. */
  ResidentTable(
      ResidentEnvironment environment,
      ResidentRows rows,
      RecentTime recentTime,
      long baseVersion,
      Supplier<Table> newestTable) {
    this.environment = environment;
    this.store = environment.store();
    this.rows = rows;
    this.recentTime = recentTime;
    this.applier = new ChangeApplier(store, rows, recentTime);
    this.wholeCommits = new WholeCommits(rows);
    this.baseVersion = baseVersion;
    this.appliedVersion = baseVersion;
    this.views = new ResidentViews(environment, this, newestTable);
    if (rows.getFirstWholeVersion() != Runs.LIVE) {
      log.startAfter(0);
    }
  }

  ResidentViews getViews() {
    return views;
  }

  /** Makes {@link #findCommits} work for the later commits of an unkeyed table. */
  void startLog() {
    if (log.isStarted()) {
      return;
    }
    runLockedWriter(
        () -> {
          if (!log.isStarted()) {
            rows.keepWholeVersionsFrom(getRowVersion(appliedVersion) + 1);
            log.startAfter(getRowVersion(appliedVersion));
          }
        });
  }

  /** Returns the commits after one content version up to an applied one, or null if unknown. */
  @Nullable CommitRange findCommits(long fromContentVersion, long toContentVersion) {
    int fromVersion = getRowVersion(fromContentVersion);
    int toVersion = getRowVersion(toContentVersion);
    CommitLog.Changes changes = log.findChanges(fromVersion, toVersion);
    return changes == null
        ? null
        : new CommitRange(environment, rows, changes, fromVersion, toVersion);
  }

  ResidentRows getRows() {
    return rows;
  }

  RowLayout getLayout() {
    return rows.getLayout();
  }

  long getUsedBytes() {
    return rows.getMemory().getUsedBytes();
  }

  RecentTime getRecentTime() {
    return recentTime;
  }

  /** Returns why this table applies no further commit, or null. */
  @Nullable RuntimeException findFailure() {
    return failure;
  }

  /** Returns the number of a content version in the rows, which is negative if it is too old. */
  int getRowVersion(long contentVersion) {
    return Ints.saturatedCast(contentVersion - baseVersion);
  }

  long getContentVersion(int rowVersion) {
    return baseVersion + rowVersion;
  }

  /** See {@link WholeCommits#findReplacement}. */
  Optional<WholeCommits.Replacement> findReplacement(
      List<FileEntry> files, Filter filter, int readVersion) {
    return wholeCommits.findReplacement(files, filter, baseVersion, readVersion);
  }

  /** Returns the rows of the commits since the load. */
  long getAppliedRowCount() {
    return appliedRowCount.get();
  }

  long getAppliedVersion() {
    return appliedVersion;
  }

  /** Returns false only if {@code changes} neither add nor remove a row of {@code filter}. */
  boolean mayAffect(List<TableChange> changes, Filter filter) {
    TableSchema schema = getLayout().getSchema();
    // A row replaces its predecessor whatever their other columns hold.
    Filter compared = schema.hasPrimaryKey() ? filter.restrictTo(schema.primaryKey()) : filter;
    return Iterables.any(
        changes,
        change ->
            change.schemaChanged()
                || Iterables.any(change.entries(), entry -> entry.content().mayMatch(compared)));
  }

  boolean hasApplied(Table table) {
    return table.getContentVersion() <= appliedVersion;
  }

  /** Returns whether more than {@code commitCount} commits of {@code table} are not applied. */
  boolean isBehind(Table table, int commitCount) {
    try {
      return table.listChangeLinks(appliedVersion, commitCount).isEmpty();
    } catch (RuntimeException _) {
      return true; // An unapplied manifest has expired, which ends this table.
    }
  }

  /** Call it before other threads have this table. {@code listener} runs after each buffer. */
  void loadRows(ScanContext context, BatchSource source, Runnable listener) {
    try (Workspace workspace = Workspace.open()) {
      for (Batch batch = source.readBatch(); batch != null; ) {
        workspace.input.clearRows(getLayout());
        for (; batch != null && !workspace.input.isFull(); batch = source.readBatch()) {
          workspace.input.appendBatch(getLayout(), batch);
        }
        rows.appendRows(workspace, 0, /* isConditional= */ false, recentTime.getUsualTimes());
        context.checkActive();
        listener.run();
      }
    }
  }

  /** Returns the commits up to that of {@code table}, or empty if they exceed {@code limit}. */
  Optional<List<TableChange>> listMissingChanges(Table table, GapLimit limit) {
    return table
        .listChangesSince(appliedVersion, limit.commitCount)
        .filter(
            changes -> {
              long rowCount = 0;
              for (DataFile file : listFiles(changes)) {
                rowCount += file.rowCount();
              }
              return rowCount <= limit.rowCount;
            });
  }

  private List<DataFile> listFiles(List<TableChange> changes) {
    List<DataFile> files = new ArrayList<>();
    for (TableChange change : changes) {
      for (FileEntry entry : change.entries()) {
        if (applier.readsFile(entry)) {
          files.add(entry.content().findFile().orElseThrow());
        }
      }
    }
    return files;
  }

  boolean areFilesCached(List<TableChange> changes) {
    return Iterables.all(listFiles(changes), file -> store.isInMemory(file.location()));
  }

  /**
   * Applies a result of {@link #listMissingChanges}, and returns whether all of it is now applied.
   *
   * @param fetchContext waits for the store, and may abort that without harm
   * @param applyContext any failure of it ends this table
   */
  boolean applyChanges(
      ScanContext fetchContext,
      ScanContext applyContext,
      List<TableChange> changes,
      GapLimit limit) {
    for (List<TableChange> batch : Lists.partition(changes, COMMITS_PER_FETCH)) {
      if (failure != null) {
        return false;
      }
      fetchFiles(fetchContext, listFiles(batch));
      if (tryLockToApply(batch.getLast().version(), limit.lockTimeout)) {
        try {
          runWriter(() -> batch.forEach(change -> applyChange(applyContext, change)));
        } finally {
          writerLock.unlock();
        }
      }
      if (batch.getLast().version() > appliedVersion) {
        return false;
      }
    }
    return true;
  }

  /**
   * Returns false at the timeout, or once another thread has applied {@code version}. Each waiter
   * wakes by itself, because a queue of virtual threads drains slowly on a busy node.
   */
  private boolean tryLockToApply(long version, Duration timeout) {
    waitingApplierCount.incrementAndGet();
    try {
      return pollWriterLock(version, timeout);
    } finally {
      waitingApplierCount.decrementAndGet();
    }
  }

  private boolean pollWriterLock(long version, Duration timeout) {
    for (long count = timeout.toNanos() / LOCK_INTERVAL.toNanos(); count > 0; count--) {
      if (version <= appliedVersion) {
        return false;
      }
      if (Uninterruptibles.tryLockUninterruptibly(writerLock, LOCK_INTERVAL)) {
        return true;
      }
    }
    return false;
  }

  private void fetchFiles(ScanContext context, List<DataFile> files) {
    List<FileHandle> handles =
        files.stream()
            .filter(file -> !store.isInMemory(file.location()))
            .map(store::createPrivateHandle)
            .toList();
    if (handles.isEmpty()) {
      return;
    }
    List<FileRange> ranges = new ArrayList<>();
    handles.forEach(handle -> ranges.addAll(handle.listRequiredRanges()));
    // Small files go to memory, and need no copy on the disk: compaction soon replaces them.
    CompletableFuture<?> smallFiles =
        store.fetchContents(
            context,
            store.selectRemoteRanges(
                context, ranges.stream().filter(FileRange::isWholeFile).toList()),
            /* isBulk= */ false,
            /* writesToDisk= */ false);
    store.loadRanges(context, ranges.stream().filter(range -> !range.isWholeFile()).toList());
    var _ = context.await(smallFiles);
    ranges.clear();
    for (FileHandle handle : handles) {
      if (handle.getFile().location().tail() != null) {
        List<ColumnRef> columns = ColumnRef.of(getLayout().getColumns());
        for (Segment segment : handle.loadSegments(context, List.of())) {
          ranges.addAll(segment.listRequiredRanges(columns));
        }
      }
    }
    store.loadRanges(context, ranges);
  }

  private void applyChange(ScanContext context, TableChange change) {
    if (change.version() <= appliedVersion) {
      return;
    }
    // A restore creates the table anew, and so changes the schema too.
    checkState(!change.schemaChanged(), "version=%s changed the schema", change.version());
    int version = getRowVersion(change.version());
    checkState(version < Runs.LIVE, "version=%s is too far from the load", change.version());
    List<FileEntry> entries = change.entries().stream().filter(applier::mayReachShard).toList();
    boolean isWhole = applier.applyEntries(context, entries, version);
    if (isWhole) {
      wholeCommits.addCommit(version, entries);
    }
    log.addCommit(version, entries, isWhole);
    for (FileEntry entry : entries) {
      long rowCount = entry.content().findFile().map(DataFile::rowCount).orElse(0L);
      appliedRowCount.addAndGet(rowCount);
      store.getTotals().add(ScanCounters.Counter.APPLIED_ROWS, rowCount);
    }
    appliedVersion = change.version();
  }

  /** Runs {@code writer} unless an earlier one has failed. The caller has the lock. */
  private void runWriter(Runnable writer) {
    if (failure == null) {
      try {
        writer.run();
      } catch (RuntimeException e) {
        failure = e;
      } catch (Error e) {
        failure = new IllegalStateException("the rows are half changed", e);
        throw e;
      }
    }
  }

  private void runLockedWriter(Runnable writer) {
    writerLock.lock();
    try {
      runWriter(writer);
    } finally {
      writerLock.unlock();
    }
  }

  /** Returns whether {@link #restrictShard} can keep all rows of {@code shard}. */
  boolean containsShard(TableShard shard) {
    return rows.getShard().enclosesShard(shard)
        && (shard.isWhole() || getLayout().findColumn(shard.columnId()) != RowLayout.NONE);
  }

  /** Drops the rows of other keys, if it {@link #containsShard}. Running scans keep theirs. */
  void restrictShard(TableShard shard) {
    runLockedWriter(
        () -> {
          if (containsShard(shard) && !shard.equals(rows.getShard())) {
            rows.restrictShard(shard, getRowVersion(appliedVersion) + 1);
          }
        });
  }

  /** Gives up the versions that were superseded {@link #RETAINED_TICK_COUNT} calls ago. */
  synchronized void expireVersions() {
    wholeCommits.runTick(getRowVersion(appliedVersion));
    log.runTick(getRowVersion(appliedVersion));
    tickVersions.add(getRowVersion(appliedVersion));
    if (tickVersions.size() > LATE_TICK_COUNT + 1) {
      tickVersions.remove();
    }
    ticksSinceLateScan = Math.min(2 * LATE_TICK_COUNT, ticksSinceLateScan + 1);
    // The old versions of a shard's appended rows cost nothing.
    boolean keepsLateVersions =
        ticksSinceLateScan < 2 * LATE_TICK_COUNT
            || (!rows.getShard().isWhole() && !getLayout().hasPrimaryKey());
    int index =
        tickVersions.size() - 1 - (keepsLateVersions ? LATE_TICK_COUNT : RETAINED_TICK_COUNT);
    if (index >= 0) {
      rows.raiseOldestVersion(Iterables.get(tickVersions, index));
    }
  }

  /** Notes a scan of {@code rowVersion}, which the rows no longer have. */
  synchronized void recordLateScan(int rowVersion) {
    if (!tickVersions.isEmpty() && rowVersion >= tickVersions.getFirst()) {
      ticksSinceLateScan = 0;
    }
  }

  /** Frees the rows that no scan can read any more. Commits are applied in between. */
  void sweepRows(ScanContext context) {
    for (int index = 0; index < rows.getPageCount(); index++) {
      int pageIndex = index;
      if (rows.hasPage(pageIndex)) {
        yieldToAppliers();
        runLockedWriter(() -> rows.sweepPage(pageIndex));
        context.checkActive();
      }
    }
  }

  /** A sweep would otherwise take the lock again before a woken waiter has got a core. */
  private void yieldToAppliers() {
    for (int count = 0; count < MAX_SWEEP_PAUSE_COUNT && waitingApplierCount.get() > 0; count++) {
      Uninterruptibles.sleepUninterruptibly(LOCK_INTERVAL);
    }
  }

  /**
   * Raises the floor over about {@code fraction} of the rows, and frees them. Returns false if the
   * floor cannot rise, or would leave not even the present.
   */
  boolean tryShrinkRows(ScanContext context, double fraction) {
    if (!getLayout().allowsFloor()) {
      return false;
    }
    long oldFloor = rows.getFloor();
    runLockedWriter(
        () -> {
          rows.raiseFirstWholeVersion(getRowVersion(appliedVersion) + 1);
          long maxDroppedTime = rows.findTimeQuantile(fraction);
          if (maxDroppedTime < recentTime.getTime()) {
            rows.raiseFloor(maxDroppedTime + 1);
          }
        });
    sweepRows(context);
    return rows.getFloor() > oldFloor;
  }

  /** Frees the rows. Scans that have started keep theirs, and all others read the files. */
  void close() {
    writerLock.lock();
    try {
      if (failure == null) {
        failure = new IllegalStateException("the table is not resident any more");
      }
      rows.freeRows();
    } finally {
      writerLock.unlock();
    }
    views.dropViews();
  }
}
