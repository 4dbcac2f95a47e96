package dev.lockstep.simulation.workload;

import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import dev.lockstep.commit.Attempt;
import dev.lockstep.commit.retention.SnapshotLease;
import dev.lockstep.commit.retention.VersionSelector;
import dev.lockstep.commit.runtime.Scheduler;
import dev.lockstep.format.change.Change;
import dev.lockstep.format.change.ChangeSet;
import dev.lockstep.format.data.DataPack;
import dev.lockstep.format.table.EntryContent;
import dev.lockstep.format.table.FileEntry;
import dev.lockstep.maintenance.MaintenanceContext;
import dev.lockstep.maintenance.MaintenanceMetrics;
import dev.lockstep.maintenance.checkpoint.Checkpointer;
import dev.lockstep.maintenance.cleanup.CleanupReport;
import dev.lockstep.maintenance.cleanup.Collector;
import dev.lockstep.maintenance.cleanup.OrphanScanner;
import dev.lockstep.simulation.cluster.Node;
import dev.lockstep.simulation.cluster.Row;
import dev.lockstep.simulation.cluster.Tables;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.random.RandomGenerator;

/**
 * Runs the production checkpointer, collector and orphan scan on one node. Every node runs them, as
 * if all believed that it was their duty. Compaction is a stand-in, because the real one needs
 * DuckDB.
 */
public final class Maintainer {
  private final Node node;
  private final MaintenanceContext context;

  public Maintainer(Node node) {
    this.node = node;
    this.context =
        new MaintenanceContext(
            node.catalog(),
            node.store(),
            node.cache(),
            node.getCommitter(),
            node.commits().getHeadTracker(),
            node.retention(),
            node.snapshots(),
            node.scheduler());
  }

  /** Starts the jobs, which repeat while {@code isRunning}. */
  public void startJobs(BooleanSupplier isRunning) {
    MaintenanceMetrics metrics = new MaintenanceMetrics();
    OrphanScanner scanner = new OrphanScanner(context, metrics);
    startJob(Duration.ofMillis(600), isRunning, node.retention()::rotateIfDue);
    startJob(Duration.ofSeconds(5), isRunning, new Checkpointer(context, metrics)::runStep);
    startJob(Duration.ofSeconds(5), isRunning, new Collector(context, metrics)::runStep);
    startJob(Duration.ofSeconds(8), isRunning, () -> scanner.scan(false));
    startJob(Duration.ofSeconds(4), isRunning, this::compactTable);
  }

  /** Starts jobs that keep replacing a clone, which no other workload uses. */
  public void startCloning(BooleanSupplier isRunning) {
    Cloner cloner = new Cloner(node, context);
    startJob(Duration.ofSeconds(6), isRunning, cloner::cloneTable);
    startJob(Duration.ofSeconds(6), isRunning, cloner::replaceEntries);
  }

  /** Runs one orphan scan, and returns its report. */
  public CleanupReport scanOrphans() {
    return new OrphanScanner(context, new MaintenanceMetrics()).scan(false);
  }

  private void startJob(Duration meanGap, BooleanSupplier isRunning, Runnable step) {
    Scheduler scheduler = node.scheduler();
    scheduler.execute(
        () -> {
          while (true) {
            scheduler.sleep(
                Duration.ofNanos(scheduler.getRandom().nextLong(2 * meanGap.toNanos())));
            if (!isRunning.getAsBoolean()) {
              return;
            }
            Requests.tryRequest(step);
          }
        });
  }

  /** Often omits an entry, which must then survive the removal of its group. */
  private List<FileEntry> drawInputs(List<FileEntry> entries) {
    List<FileEntry> inputs = new ArrayList<>(entries);
    if (inputs.size() > 1 && node.scheduler().getRandom().nextBoolean()) {
      inputs.remove(node.scheduler().getRandom().nextInt(inputs.size()));
    }
    return inputs;
  }

  private void compactTable() {
    int tableIndex = node.scheduler().getRandom().nextInt(Tables.TABLE_COUNT);
    try (SnapshotLease lease = node.snapshots().openSnapshot(new VersionSelector.Latest())) {
      List<FileEntry> entries = drawInputs(Tables.listEntries(lease.getSnapshot(), tableIndex));
      if (entries.isEmpty()) {
        return;
      }
      RandomGenerator random = node.scheduler().getRandom();
      List<FileEntry> marked =
          entries.stream()
              .filter(entry -> entry.content().findFile().orElseThrow().hasDeletionVector())
              .toList();
      // A new vector for a kept file, which must outlive its previous vector.
      boolean keepsFiles = !marked.isEmpty() && random.nextBoolean();
      List<FileEntry> inputs = keepsFiles ? marked : entries;
      List<Row> rows = Tables.readRows(node.store(), inputs);
      try (Attempt attempt = node.getCommitter().openMaintenanceAttempt()) {
        DataPack vectors = new DataPack(attempt.getStagingPrefix().generatePackKey(random));
        ChangeSet changeSet =
            node.writeDataPack(
                attempt,
                pack -> {
                  List<EntryContent> outputs =
                      keepsFiles
                          ? inputs.stream()
                              .map(input -> Tables.markFirstRow(vectors, input.content()))
                              .toList()
                          : addOutputs(pack, vectors, rows);
                  if (vectors.getSize() > 0) {
                    storeVectors(vectors);
                  }
                  return ChangeSet.of(
                      new Change.Compact(
                          Tables.getTarget(tableIndex),
                          lease.getSnapshot().getVersion(),
                          Lists.transform(inputs, FileEntry::getKey),
                          outputs));
                });
        context.submit(attempt, changeSet);
      }
    }
  }

  private List<EntryContent> addOutputs(DataPack pack, DataPack vectors, List<Row> rows) {
    RandomGenerator random = node.scheduler().getRandom();
    // Many outputs fill groups and the file index, which the few commits of a run seldom do.
    List<List<Row>> outputs = random.nextInt(3) == 0 ? Lists.partition(rows, 1) : List.of(rows);
    return outputs.stream()
        .map(
            output ->
                output.isEmpty() || random.nextBoolean()
                    ? Tables.addFile(pack, output)
                    : Tables.markFirstRow(vectors, Tables.addFileWithDeletedRow(pack, output)))
        .toList();
  }

  private void storeVectors(DataPack vectors) {
    node.store().putIfAbsent(vectors.getObjectKey(), vectors.finish(ByteString.EMPTY));
  }
}
