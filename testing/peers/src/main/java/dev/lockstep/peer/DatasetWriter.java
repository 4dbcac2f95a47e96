package dev.lockstep.peer;

import dev.lockstep.benchmark.data.Commit;
import dev.lockstep.benchmark.data.Dataset;
import dev.lockstep.benchmark.targets.CommitOutcome;
import dev.lockstep.benchmark.targets.DatasetVersions;
import dev.lockstep.benchmark.targets.Target;
import dev.lockstep.common.Futures;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.ReentrantLock;
import org.apache.iceberg.RewriteFiles;
import org.apache.iceberg.RowDelta;
import org.apache.iceberg.SnapshotUpdate;

/**
 * Commits to the tables of one dataset. Thread-safe.
 *
 * <p>Every batch changes the same fact table, so optimistic commits would mostly be retries.
 * Writers take a lock instead, and write their data files and manifests first.
 */
final class DatasetWriter {
  private record Update(WritableTable table, SnapshotUpdate<?> update) {}

  private final NessieBranch branch;
  private final ExecutorService executor;
  private final DatasetVersions versions;
  private final AtomicLong stagedVersion = new AtomicLong();
  private final List<WritableTable> tables;

  DatasetWriter(
      Dataset dataset,
      String warehouseLocation,
      StoreFileIo io,
      NessieBranch branch,
      ExecutorService executor) {
    this.branch = branch;
    this.executor = executor;
    this.versions = new DatasetVersions(dataset);
    AtomicLong version = stagedVersion;
    this.tables =
        Futures.mapConcurrently(
            dataset.tables(),
            spec ->
                new WritableTable(
                    spec, warehouseLocation + spec.getQualifiedName(), io, version::get),
            executor);
    branch.createTables(dataset, tables);
  }

  CommitOutcome commit(Commit commit, RowDeltaWriter writer) {
    if (versions.hasConflict(commit)) {
      return new CommitOutcome.Conflict();
    }
    List<Update> updates =
        Futures.mapConcurrently(
            commit.operations(),
            operation -> {
              WritableTable table = tables.get(operation.table().index());
              RowDelta delta = writer.writeOperation(table, operation);
              // Writes the manifests, which the commit under the lock reuses.
              delta.apply();
              return new Update(table, delta);
            },
            executor);
    ReentrantLock lock = versions.getCommitLock();

    lock.lock();
    try {
      if (versions.hasConflict(commit)) {
        return new CommitOutcome.Conflict();
      }
      publishUpdates(updates, versions.getVersion() + 1);
      return new CommitOutcome.Committed(versions.recordCommit(commit), Target.ANY_NODE);
    } finally {
      lock.unlock();
    }
  }

  /** Compacts all tables that need it, in one commit. Only one thread may call this. */
  void compactTables(Compactor compactor) {
    List<Update> updates =
        Futures.mapConcurrently(
                tables,
                table ->
                    compactor
                        .rewriteFiles(table)
                        .map(
                            rewrite -> {
                              // Rewrites the affected manifests before the lock is taken.
                              skipValidation(rewrite.scanManifestsWith(executor), table).apply();
                              return new Update(table, rewrite);
                            }),
                executor)
            .stream()
            .flatMap(Optional::stream)
            .toList();
    if (updates.isEmpty()) {
      return;
    }
    versions.getCommitLock().lock();
    try {
      updates.forEach(update -> skipValidation((RewriteFiles) update.update(), update.table()));
      publishUpdates(updates, versions.getVersion());
    } finally {
      versions.getCommitLock().unlock();
    }
  }

  /** A rewrite conflicts only with position deletes and other rewrites, and there are none. */
  private static RewriteFiles skipValidation(RewriteFiles rewrite, WritableTable table) {
    return rewrite.validateFromSnapshot(table.current().currentSnapshot().snapshotId());
  }

  private void publishUpdates(List<Update> updates, long version) {
    stagedVersion.set(version);
    branch.publishTables(
        Futures.mapConcurrently(
            updates,
            update -> {
              update.update().commit();
              return update.table();
            },
            executor));
  }
}
