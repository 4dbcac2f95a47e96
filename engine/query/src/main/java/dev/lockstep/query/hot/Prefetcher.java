package dev.lockstep.query.hot;

import static java.util.Objects.requireNonNull;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import dev.lockstep.common.MonotonicClock;
import dev.lockstep.duckdb.Database;
import dev.lockstep.duckdb.Execution;
import dev.lockstep.format.filter.Filter;
import dev.lockstep.format.root.Snapshot;
import dev.lockstep.format.schema.Column;
import dev.lockstep.format.schema.Identifiers;
import dev.lockstep.format.schema.TableName;
import dev.lockstep.format.table.DataFile;
import dev.lockstep.format.table.FileEntry;
import dev.lockstep.format.table.Table;
import dev.lockstep.query.cache.FileCache;
import dev.lockstep.query.cache.FileLoader;
import dev.lockstep.query.cache.Split;
import dev.lockstep.query.scan.FileSet;
import dev.lockstep.query.scan.ReadColumn;
import dev.lockstep.query.scan.ScanPlan;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Follows the commits to recently queried tables, so that their next query need not. Thread-safe.
 */
public final class Prefetcher {
  private static final Logger LOG = LoggerFactory.getLogger(Prefetcher.class);
  private static final Duration MAX_IDLE_TIME = Duration.ofMinutes(5);

  private static final Duration TIMEOUT = Duration.ofMinutes(1);
  private static final int MAX_FILES_PER_TABLE = 256;

  /**
   * Finding a table's new files visits all of its packed entries. A busy table does that less often
   * than it commits; until then, its queries read the copies that writers pushed.
   */
  private static final Duration MIN_LISTING_INTERVAL = Duration.ofSeconds(1);

  private static final int MAX_BACKLOG_FOR_EAGER_LISTING = 8;

  /** A recently queried table. */
  private static final class Watch {
    volatile long lastUseNanos;
    final Set<Integer> columnIds = ConcurrentHashMap.newKeySet();
    volatile long listedVersion;
    volatile long lastListingNanos;

    Watch(long listedVersion, long lastListingNanos) {
      this.listedVersion = listedVersion;
      this.lastListingNanos = lastListingNanos;
    }
  }

  /** The watched tables of one dataset. One thread at a time prefetches them. */
  private static final class Feed {
    final Map<TableName, Watch> watches = new ConcurrentHashMap<>();

    // Guarded by this.
    final Set<TableName> changedTables = new HashSet<>();
    @Nullable Snapshot newestSnapshot;
    boolean running;
  }

  private final Database database;
  private final FileCache files;
  private final MonotonicClock clock;
  private final Cache<String, Feed> feeds =
      Caffeine.newBuilder().expireAfterAccess(MAX_IDLE_TIME).build();
  private final AtomicInteger runningCount = new AtomicInteger();

  public Prefetcher(Database database, FileCache files, MonotonicClock clock) {
    this.database = database;
    this.files = files;
    this.clock = clock;
  }

  public boolean isBusy() {
    return runningCount.get() > 0;
  }

  /** Notes a scan of {@code table}. */
  public void recordUse(Table table, List<Column> columns) {
    Feed feed = feeds.get(Identifiers.normalize(table.getName().dataset()), _ -> new Feed());
    Watch watch =
        feed.watches.computeIfAbsent(
            table.getName(), _ -> new Watch(table.getContentVersion(), clock.getNanos()));
    watch.lastUseNanos = clock.getNanos();
    columns.forEach(column -> watch.columnIds.add(column.id()));
    watch.columnIds.addAll(table.getSchema().primaryKey());
  }

  /** Fetches the scanned columns of {@code newFiles}, if {@code table} is watched. */
  public void preloadFiles(TableName table, List<DataFile> newFiles) {
    Feed feed = feeds.getIfPresent(Identifiers.normalize(table.dataset()));
    Watch watch = feed == null ? null : feed.watches.get(table);
    if (watch == null) {
      return;
    }
    try (Execution execution = database.openExecution(TIMEOUT)) {
      FileLoader loader = files.createLoader(execution, _ -> Optional.empty());
      loader.loadFooters(newFiles);
      List<Split> splits =
          newFiles.stream()
              .flatMap(
                  file ->
                      loader.listSplits(file, watch.columnIds, List.of(), Filter.all()).stream())
              .toList();
      if (files.canPin(Split.sumBytes(splits))) {
        loader.load(splits);
      }
    }
  }

  /** Prefetches the watched tables of {@code dataset} that pass {@code isChanged}. */
  public void prefetch(Snapshot snapshot, String dataset, Predicate<TableName> isChanged) {
    Feed feed = feeds.getIfPresent(Identifiers.normalize(dataset));
    if (feed == null || snapshot.isProvisional()) {
      return;
    }
    feed.watches.values().removeIf(watch -> clock.hasElapsed(watch.lastUseNanos, MAX_IDLE_TIME));
    synchronized (feed) {
      feed.watches.keySet().stream().filter(isChanged).forEach(feed.changedTables::add);
      if (feed.newestSnapshot == null || feed.newestSnapshot.getVersion() < snapshot.getVersion()) {
        feed.newestSnapshot = snapshot;
      }
      if (feed.running || feed.changedTables.isEmpty()) {
        return;
      }
      feed.running = true;
    }
    runningCount.incrementAndGet();
    Thread.startVirtualThread(() -> drainFeed(feed));
  }

  private void drainFeed(Feed feed) {
    while (true) {
      List<TableName> names;
      Snapshot snapshot;
      synchronized (feed) {
        names = List.copyOf(feed.changedTables);
        snapshot = requireNonNull(feed.newestSnapshot);
        feed.changedTables.clear();
        if (names.isEmpty()) {
          feed.running = false;
          runningCount.decrementAndGet();
          return;
        }
      }
      try (Execution execution = database.openExecution(TIMEOUT)) {
        prefetchTables(feed, snapshot, names, files.createLoader(execution, _ -> Optional.empty()));
      } catch (RuntimeException e) {
        LOG.debug("Prefetching {} at version {} failed", names, snapshot.getVersion(), e);
      }
    }
  }

  private void prefetchTables(
      Feed feed, Snapshot snapshot, List<TableName> names, FileLoader loader) {
    snapshot.prefetchTables(names);
    List<Split> splits = new ArrayList<>();
    for (TableName name : names) {
      Watch watch = feed.watches.get(name);
      Table table = snapshot.findTable(name).orElse(null);
      if (watch == null || table == null) {
        continue;
      }
      if (table.getBacklog() <= MAX_BACKLOG_FOR_EAGER_LISTING
          || clock.hasElapsed(watch.lastListingNanos, MIN_LISTING_INTERVAL)) {
        splits.addAll(listNewPackedFiles(table, watch.listedVersion, loader));
        watch.listedVersion = snapshot.getVersion();
        watch.lastListingNanos = clock.getNanos();
      }
    }
    loader.load(splits);
  }

  /** Includes the output of compaction. */
  private static List<Split> listNewPackedFiles(Table table, long version, FileLoader loader) {
    List<FileEntry> entries =
        table.listEntries(
            summary -> summary.oldestPackedVersion() != Long.MAX_VALUE,
            entry ->
                entry.getAddedVersion() > version
                    && entry
                        .content()
                        .findFile()
                        .filter(file -> file.location().isPacked())
                        .isPresent(),
            MAX_FILES_PER_TABLE);
    // Compaction replaces a commit's files before they leave memory, so they need not reach the
    // disk.
    List<FileEntry> lasting =
        entries.stream()
            .filter(entry -> !(entry.isBacklog() && loader.isCachedWhole(ScanPlan.getFile(entry))))
            .toList();
    return FileSet.create(loader, lasting, ReadColumn.of(table.getSchema().columns())).listSplits();
  }
}
