package dev.lockstep.transaction;

import com.google.common.collect.Lists;
import dev.lockstep.commit.ClientConnection;
import dev.lockstep.commit.Committer;
import dev.lockstep.commit.retention.SnapshotLease;
import dev.lockstep.commit.retention.SnapshotResolver;
import dev.lockstep.commit.retention.VersionSelector;
import dev.lockstep.commit.runtime.Deadline;
import dev.lockstep.commit.runtime.Scheduler;
import dev.lockstep.format.root.Dataset;
import dev.lockstep.format.root.Snapshot;
import dev.lockstep.format.table.Table;
import dev.lockstep.query.Cancellation;
import dev.lockstep.query.QueryEngine;
import dev.lockstep.storage.ObjectStore;
import dev.lockstep.transaction.workspace.BoundTable;
import dev.lockstep.transaction.workspace.DatasetRights;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** The entry point for writes on a node. Blocking and thread-safe. */
public final class TransactionManager {
  private static final Duration SCHEMA_LOAD_TIMEOUT = Duration.ofSeconds(5);
  private static final int DATASETS_PER_ROUND = 8;

  private final Dependencies dependencies;
  private final SchemaCache schemaCache = new SchemaCache();
  private final RetryQueues retryQueues;

  public TransactionManager(
      TransactionConfig config,
      Committer committer,
      SnapshotResolver resolver,
      QueryEngine engine,
      ObjectStore store) {
    this.dependencies = new Dependencies(config, committer, resolver, engine, store);
    this.retryQueues = new RetryQueues();
  }

  /**
   * Loads the schemas of the latest version, for a few seconds at most. Otherwise each early commit
   * of a returning node would resolve its tables at its own base version, through the store.
   */
  public void loadSchemas() {
    Scheduler scheduler = dependencies.config().scheduler();
    Deadline deadline = Deadline.createAfter(scheduler, SCHEMA_LOAD_TIMEOUT);
    // A failure only leaves the cache cold.
    scheduler.waitFor(
        CompletableFuture.runAsync(() -> loadSchemas(scheduler, deadline), scheduler),
        SCHEMA_LOAD_TIMEOUT);
  }

  private void loadSchemas(Scheduler scheduler, Deadline deadline) {
    try (SnapshotLease lease = dependencies.resolver().openSnapshot(new VersionSelector.Latest())) {
      Snapshot snapshot = lease.getSnapshot();
      int tableCount = 0;
      for (List<Dataset> datasets : Lists.partition(snapshot.listDatasets(), DATASETS_PER_ROUND)) {
        if (deadline.hasPassed() || tableCount >= SchemaCache.MAX_TABLE_COUNT) {
          return;
        }
        for (List<Table> tables : scheduler.mapConcurrently(datasets, snapshot::listTables)) {
          tables.forEach(
              table -> schemaCache.addTable(BoundTable.of(table), snapshot.getVersion()));
          tableCount += tables.size();
        }
      }
    }
  }

  /**
   * Commits {@code request}, or replays the outcome that its key already has.
   *
   * @throws dev.lockstep.common.LockstepException with {@code CONFLICT}, which is final for the
   *     key; with {@code OUTCOME_UNKNOWN}; or with another code, which leaves the key unused
   */
  public CommitResult commit(CommitRequest request) {
    return commit(request, ClientConnection.ALWAYS_OPEN, new Cancellation());
  }

  /**
   * Like {@link #commit(CommitRequest)}, but starts no execution after the client has left. Until
   * the commit is submitted, {@code cancellation} stops it and leaves the key unused.
   */
  public CommitResult commit(
      CommitRequest request, ClientConnection connection, Cancellation cancellation) {
    return new CommitExecution(
            dependencies, schemaCache, retryQueues, request, connection, cancellation)
        .run();
  }

  /**
   * Begins a transaction on {@code snapshot}, whose lease the caller holds until it has ended.
   *
   * @param clientAttemptId the attempt whose staged files the operations may refer to. Such a
   *     transaction only shows a client its pending writes, and cannot commit.
   */
  public Transaction begin(
      Snapshot snapshot, DatasetRights rights, @Nullable String clientAttemptId) {
    return new Transaction(dependencies, snapshot, rights, clientAttemptId);
  }

  /**
   * Throws {@code IDEMPOTENCY_KEY_REUSED} if a writer with {@code rights} cannot have committed
   * {@code version}. It guards the answers that a writer takes for its own success without having
   * sent its rows. An expired version passes.
   */
  public void checkReplayRights(String key, long version, DatasetRights rights) {
    dependencies.checkReplayRights(key, version, rights);
  }
}
