package dev.lockstep.scan.service;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterables;
import dev.lockstep.common.Futures;
import dev.lockstep.common.MonotonicClock;
import dev.lockstep.format.root.Snapshot;
import dev.lockstep.format.schema.TableName;
import dev.lockstep.format.table.Table;
import dev.lockstep.format.table.TableManifest;
import dev.lockstep.scan.ScanContext;
import dev.lockstep.scan.file.FileRange;
import dev.lockstep.scan.file.FileStore;
import dev.lockstep.scan.table.IndexCache;
import dev.lockstep.scan.table.ScanEntry;
import dev.lockstep.scan.table.TableView;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Follows the commits to the recently queried tables of one dataset. If it falls behind, it skips
 * to the newest snapshot and fetches each data pack once. Thread-safe.
 */
final class CommitFollower {
  private static final Logger LOG = LoggerFactory.getLogger(CommitFollower.class);

  /** A table with more new rows is prepared on its own thread, so that it delays no other. */
  private static final long MAX_INLINE_ROWS = 20_000;

  /** Statements that started before a compaction still read its inputs. */
  private static final Executor DELAYED_EVICTION =
      CompletableFuture.delayedExecutor(2, TimeUnit.SECONDS, Futures.VIRTUAL_THREADS);

  /**
   * Most of a round's cost is per table, not per commit. So a busy dataset pauses for this multiple
   * of each round's duration, and its scans meanwhile prepare the few files that they need.
   */
  private static final int PAUSE_FACTOR = 30;

  private static final Duration MAX_PAUSE = Duration.ofMillis(250);

  private final MonotonicClock clock;
  private final FileStore store;
  private final IndexCache index;
  private final Supplier<ScanContext> contexts;
  private final Executor executor;
  private final Map<TableName, TableWatch> watches = new ConcurrentHashMap<>();

  // Guarded by this.
  private final Set<TableName> changedTables = new HashSet<>();
  private @Nullable Snapshot newestSnapshot;
  private boolean isRunning;
  private long nextRoundNanos;

  private record Update(
      TableName name, TableWatch watch, TableView view, long version, List<ScanEntry> newEntries) {}

  private record SlowUpdate(Update update, List<FileRange> packedRanges) {}

  CommitFollower(
      FileStore store,
      IndexCache index,
      Supplier<ScanContext> contexts,
      Executor executor,
      MonotonicClock clock) {
    this.clock = clock;
    this.nextRoundNanos = clock.getNanos();
    this.store = store;
    this.index = index;
    this.contexts = contexts;
    this.executor = executor;
  }

  Map<TableName, TableWatch> getWatches() {
    return watches;
  }

  /**
   * Prepares the watched ones of {@code tables} for reads at {@code snapshot}, in the background.
   */
  void followTables(Snapshot snapshot, Collection<TableName> tables) {
    synchronized (this) {
      for (TableName name : tables) {
        if (watches.containsKey(name)) {
          changedTables.add(name);
        }
      }
      if (newestSnapshot == null || newestSnapshot.getVersion() < snapshot.getVersion()) {
        newestSnapshot = snapshot;
      }
      scheduleRound();
    }
  }

  private synchronized void scheduleRound() {
    if (!isRunning && !changedTables.isEmpty()) {
      isRunning = true;
      long pauseNanos = nextRoundNanos - clock.getNanos();
      executor.execute(
          () -> {
            LockSupport.parkNanos(pauseNanos);
            runRound();
          });
    }
  }

  private void runRound() {
    long startNanos = clock.getNanos();
    List<TableName> names;
    Snapshot snapshot;
    synchronized (this) {
      names = List.copyOf(changedTables);
      snapshot = requireNonNull(newestSnapshot);
      changedTables.clear();
    }
    try {
      applyUpdates(snapshot, listUpdates(snapshot, names));
    } catch (RuntimeException e) {
      LOG.debug("Following {} at version {} failed", names, snapshot.getVersion(), e);
    }
    long endNanos = clock.getNanos();
    synchronized (this) {
      nextRoundNanos =
          endNanos + Math.min(MAX_PAUSE.toNanos(), PAUSE_FACTOR * (endNanos - startNanos));
      isRunning = false;
      scheduleRound();
    }
  }

  private List<Update> listUpdates(Snapshot snapshot, List<TableName> names) {
    snapshot.prefetchTables(names);
    List<Update> updates = new ArrayList<>();
    for (TableName name : names) {
      TableWatch watch = watches.get(name);
      Table table = snapshot.findTable(name).orElse(null);
      if (watch == null
          || watch.isBusy.get()
          || table == null
          || table.getId() != watch.getTableId()) {
        continue;
      }
      TableWatch.Prepared base = watch.getPrepared();
      if (table.getManifestRef().pack().sequence() > base.view().getPackSequence()
          || table.getContentVersion() > base.view().getTable().getContentVersion()) {
        TableView view = watch.openView(index, table);
        List<ScanEntry> newEntries = view.listEntriesAfter(base.view(), base.version());
        if (!watch.findShard().isWhole()) {
          // A shard gets its own slices of the commits, and never reads the others.
          newEntries = newEntries.stream().filter(entry -> !entry.getEntry().isBacklog()).toList();
        }
        updates.add(new Update(name, watch, view, snapshot.getVersion(), newEntries));
      }
    }
    return updates;
  }

  private void applyUpdates(Snapshot snapshot, List<Update> updates) {
    ScanContext context = contexts.get();
    List<FileRange> packedRanges = new ArrayList<>();
    List<SlowUpdate> slowUpdates = new ArrayList<>();
    for (Update update : updates) {
      List<FileRange> ranges = new ArrayList<>();
      long rowCount = 0;
      for (ScanEntry entry : Iterables.filter(update.newEntries(), ScanEntry::hasFile)) {
        if (!store.containsWholeFile(entry.getFile().location())
            && update.watch().findShard().isWhole()) {
          ranges.addAll(store.selectRemoteRanges(context, entry.getHandle().listRequiredRanges()));
        }
        rowCount += entry.getRowCount();
      }
      update.watch().recordPreparedRows(rowCount);
      if (ranges.isEmpty()
          && !update.newEntries().isEmpty()
          && Iterables.all(update.newEntries(), CommitFollower::isSmallCommit)) {
        update.watch().deferCommits();
      }
      if (ranges.isEmpty() && rowCount <= MAX_INLINE_ROWS) {
        applyUpdate(context, update, List.of());
      } else {
        ranges.removeIf(range -> !range.location().isPacked());
        packedRanges.addAll(ranges);
        slowUpdates.add(new SlowUpdate(update, ranges));
      }
    }
    if (!packedRanges.isEmpty()) {
      var _ = store.prefetchRanges(context, packedRanges, /* isBulk= */ false);
    }
    for (SlowUpdate slowUpdate : slowUpdates) {
      Update update = slowUpdate.update();
      update.watch().isBusy.set(true);
      executor.execute(
          () -> {
            applyUpdate(contexts.get(), update, slowUpdate.packedRanges());
            update.watch().isBusy.set(false);
            followTables(snapshot, List.of(update.name()));
          });
    }
  }

  private static boolean isSmallCommit(ScanEntry entry) {
    return entry.getEntry().isBacklog()
        && (entry.hasFile()
            ? entry.getFile().isBatch()
            : !entry.getEntry().content().findPredicate().orElseThrow().isLarge());
  }

  /** After a failure, the next scan does the work itself. */
  private void applyUpdate(ScanContext context, Update update, List<FileRange> packedRanges) {
    TableView view = update.view();
    List<ScanEntry> deferred = List.of();
    try {
      // Joins the shared requests, because the preparer waits only for the files that it decodes.
      store.loadRanges(context, packedRanges);
      deferred =
          new TablePreparer(context, store, update.watch(), view)
              .prepareOrDeferEntries(update.newEntries());
      TableView base = update.watch().getPrepared().view();
      TableManifest oldManifest = base.getTable().getManifest();
      TableManifest newManifest = view.getTable().getManifest();
      if (!Objects.equals(oldManifest.index(), newManifest.index())
          || !newManifest.groups().containsAll(oldManifest.groups())
          || Iterables.any(
              update.newEntries(), entry -> entry.getEntry().id() != entry.getEntry().sequence())) {
        DELAYED_EVICTION.execute(base.prepareEviction(view));
      }
    } catch (RuntimeException e) {
      LOG.debug("Preparing {} at version {} failed", update.name(), update.version(), e);
    }
    update.watch().setPrepared(new TableWatch.Prepared(view, update.version(), deferred));
    if (update.watch().hasNewColumns.getAndSet(false)) {
      executor.execute(() -> prepareOlderFiles(update));
    }
  }

  private void prepareOlderFiles(Update update) {
    try {
      new TablePreparer(contexts.get(), store, update.watch(), update.view()).prepareSmallTable();
    } catch (RuntimeException e) {
      LOG.debug("Decoding the older files of {} failed", update.name(), e);
    }
  }
}
