package dev.lockstep.transaction;

import dev.lockstep.commit.ClientConnection;
import dev.lockstep.commit.Committer;
import dev.lockstep.commit.retention.SnapshotResolver;
import dev.lockstep.format.root.Snapshot;
import dev.lockstep.input.parquet.ParquetImporter;
import dev.lockstep.query.Cancellation;
import dev.lockstep.query.QueryEngine;
import dev.lockstep.storage.ObjectStore;
import dev.lockstep.transaction.branch.BranchMonitor;
import dev.lockstep.transaction.branch.BranchResolver;
import dev.lockstep.transaction.branch.OpenBranch;
import dev.lockstep.transaction.workspace.DatasetRights;
import java.util.concurrent.atomic.LongAdder;
import org.jspecify.annotations.Nullable;

/** The entry point for writes on a node. Blocking and thread-safe. */
public final class TransactionManager {

  private final Dependencies dependencies;
  private final SchemaCache schemaCache = new SchemaCache();
  private final SchemaLoader schemaLoader;
  private final RetryQueues retryQueues;
  private final LongAdder commitRequestCount = new LongAdder();

  public TransactionManager(
      TransactionConfig config,
      Committer committer,
      SnapshotResolver resolver,
      QueryEngine engine,
      ObjectStore store) {
    this.dependencies =
        new Dependencies(
            config,
            committer,
            resolver,
            engine,
            store,
            new ClientFileCache(),
            new LookupKeys(engine, resolver, config.scheduler()),
            new BranchResolver(resolver));
    this.schemaLoader = new SchemaLoader(resolver, config.scheduler(), schemaCache);
    this.retryQueues = new RetryQueues();
  }

  /**
   * Loads the schemas of the latest version, for a few seconds at most. Otherwise each early commit
   * of a returning node would resolve its tables at its own base version, through the store.
   */
  public void loadSchemas() {
    schemaLoader.loadSchemas();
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
    commitRequestCount.increment();
    return new CommitExecution(
            dependencies, schemaCache, schemaLoader, retryQueues, request, connection, cancellation)
        .run();
  }

  /** Throws unless a writer with {@code rights} may import the object {@code uri}. */
  public void checkImportAllowed(String uri, DatasetRights rights) {
    ImportLoader.checkImportAllowed(dependencies, uri, rights);
    ParquetImporter.checkImportable(dependencies.store().getLocation(), uri);
  }

  /** Returns the number of calls of {@link #commit}, whatever their outcome. */
  public long getCommitRequestCount() {
    return commitRequestCount.sum();
  }

  /**
   * Begins a transaction on {@code snapshot}, whose lease the caller holds until it has ended.
   *
   * @param clientAttemptId the attempt whose staged files the operations may refer to. Such a
   *     transaction only shows a client its pending writes, and cannot commit.
   */
  public Transaction begin(
      Snapshot snapshot, DatasetRights rights, @Nullable String clientAttemptId) {
    return begin(snapshot, rights, clientAttemptId, /* branchName= */ null);
  }

  /**
   * Like the other overload, on the branch {@code branchName} of {@code snapshot} unless that is
   * null.
   */
  public Transaction begin(
      Snapshot snapshot,
      DatasetRights rights,
      @Nullable String clientAttemptId,
      @Nullable String branchName) {
    return new Transaction(
        dependencies,
        snapshot,
        rights,
        clientAttemptId,
        branchName == null ? null : dependencies.openBranch(snapshot, branchName, rights));
  }

  /** Opens the branch {@code name} of {@code snapshot}, whose lease the caller holds. */
  public OpenBranch openBranch(Snapshot snapshot, String name, DatasetRights rights) {
    return dependencies.openBranch(snapshot, name, rights);
  }

  public BranchMonitor getBranchMonitor() {
    return dependencies.createBranchMonitor();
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
