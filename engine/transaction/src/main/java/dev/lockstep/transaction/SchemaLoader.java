package dev.lockstep.transaction;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import dev.lockstep.commit.retention.SnapshotLease;
import dev.lockstep.commit.retention.SnapshotResolver;
import dev.lockstep.commit.retention.VersionSelector;
import dev.lockstep.commit.runtime.Deadline;
import dev.lockstep.commit.runtime.Scheduler;
import dev.lockstep.format.root.Dataset;
import dev.lockstep.format.root.Snapshot;
import dev.lockstep.format.table.Table;
import dev.lockstep.transaction.workspace.BoundTable;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Fills the {@link SchemaCache} by whole datasets. With many ingest nodes, each seldom sees a quiet
 * dataset, so it would take minutes of slow commits to learn its tables from them. Thread-safe.
 */
final class SchemaLoader {
  private static final Logger LOG = LoggerFactory.getLogger(SchemaLoader.class);
  private static final Duration LOAD_TIMEOUT = Duration.ofSeconds(5);
  private static final Duration RELOAD_INTERVAL = Duration.ofMinutes(10);
  private static final int DATASETS_PER_ROUND = 16;
  private static final int MISSES_PER_LOAD = 8;

  private final SnapshotResolver resolver;
  private final Scheduler scheduler;
  private final SchemaCache cache;
  private final AtomicInteger missCount = new AtomicInteger();
  private final AtomicBoolean isLoading = new AtomicBoolean();

  // Guarded by isLoading.
  private final Set<String> loadedDatasets = new HashSet<>();
  private int loadedTableCount;
  private Deadline nextReload;

  SchemaLoader(SnapshotResolver resolver, Scheduler scheduler, SchemaCache cache) {
    this.resolver = resolver;
    this.scheduler = scheduler;
    this.cache = cache;
    this.nextReload = Deadline.createAfter(scheduler, RELOAD_INTERVAL);
  }

  /** Starts a load, and waits a few seconds at most for it. */
  void loadSchemas() {
    scheduler.waitFor(CompletableFuture.runAsync(this::runLoad, scheduler), LOAD_TIMEOUT);
  }

  /** Notes that a commit has found one of its tables uncached. */
  void recordMiss() {
    if (missCount.incrementAndGet() % MISSES_PER_LOAD == 0) {
      scheduler.execute(this::runLoad);
    }
  }

  private void runLoad() {
    if (!isLoading.compareAndSet(false, true)) {
      return;
    }
    try (SnapshotLease lease = resolver.openSnapshot(new VersionSelector.Latest())) {
      if (nextReload.hasPassed()) {
        nextReload = Deadline.createAfter(scheduler, RELOAD_INTERVAL);
        loadedDatasets.clear();
        loadedTableCount = 0;
      }
      loadNewDatasets(lease.getSnapshot());
    } catch (RuntimeException e) {
      LOG.debug("cannot load the schemas, so commits will resolve their own", e);
    } finally {
      isLoading.set(false);
    }
  }

  private void loadNewDatasets(Snapshot snapshot) {
    List<Dataset> newDatasets =
        snapshot.listDatasets().stream()
            .filter(dataset -> !loadedDatasets.contains(dataset.name()))
            .toList();
    for (List<Dataset> datasets : Lists.partition(newDatasets, DATASETS_PER_ROUND)) {
      if (loadedTableCount >= SchemaCache.MAX_TABLE_COUNT) {
        return;
      }
      for (Table table :
          Iterables.concat(
              scheduler.mapConcurrently(
                  datasets, dataset -> listTablesWithSchemas(snapshot, dataset)))) {
        cache.addTable(BoundTable.of(table), snapshot.getVersion());
        loadedDatasets.add(table.getName().dataset());
        loadedTableCount++;
      }
    }
  }

  private static List<Table> listTablesWithSchemas(Snapshot snapshot, Dataset dataset) {
    List<Table> tables = snapshot.listTables(dataset);
    Table.prefetchSchemas(snapshot.getReader(), tables);
    return tables;
  }
}
