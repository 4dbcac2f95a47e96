package dev.lockstep.transaction;

import static com.google.common.base.Preconditions.checkState;

import dev.lockstep.commit.Attempt;
import dev.lockstep.commit.Committer;
import dev.lockstep.commit.KeyReusedException;
import dev.lockstep.commit.OpenResult;
import dev.lockstep.commit.outcome.Fingerprint;
import dev.lockstep.commit.outcome.KeyOutcome;
import dev.lockstep.commit.outcome.Outcome;
import dev.lockstep.commit.request.ConflictRecording;
import dev.lockstep.commit.retention.VersionSelector;
import dev.lockstep.common.ErrorCode;
import dev.lockstep.common.LockstepException;
import dev.lockstep.common.MemoryBudget;
import dev.lockstep.format.change.ChangeSet;
import dev.lockstep.format.data.StagingPrefix;
import dev.lockstep.format.root.Snapshot;
import dev.lockstep.format.schema.TableName;
import dev.lockstep.query.Cancellation;
import dev.lockstep.query.QueryContext;
import dev.lockstep.query.TableScan;
import dev.lockstep.transaction.branch.BranchWrites;
import dev.lockstep.transaction.branch.OpenBranch;
import dev.lockstep.transaction.workspace.CatalogRead;
import dev.lockstep.transaction.workspace.DatasetRights;
import dev.lockstep.transaction.workspace.Workspace;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/**
 * An interactive, serializable transaction. It reads one version plus its own writes, and commits
 * only if nothing that it read has changed. Not thread-safe.
 */
public final class Transaction implements AutoCloseable {
  /** The fingerprint of generated keys, and of all interactive transactions in format 1. */
  private static final Fingerprint NO_FINGERPRINT = new Fingerprint(0);

  private static final int MAX_REVALIDATION_COUNT = 8;

  /** A state to which a transaction can return. */
  public record Savepoint(int operationCount, int changeCount, int volatileTableCount) {
    public static final Savepoint START = new Savepoint(0, 0, 0);
  }

  private final Dependencies dependencies;
  private final long baseVersion;
  private final boolean canCommit;
  private String key;
  private boolean hasCallerKey;
  private final MemoryBudget.Lease packMemory;
  private final @Nullable OpenBranch branch;
  private final Workspace workspace;
  private final OperationExecutor executor;
  private @Nullable Attempt attempt;
  private boolean ended;
  private int operationCount;

  Transaction(
      Dependencies dependencies,
      Snapshot snapshot,
      DatasetRights rights,
      @Nullable String clientAttemptId,
      @Nullable OpenBranch branch) {
    this.branch = branch;
    this.dependencies = dependencies;
    this.baseVersion = snapshot.getVersion();
    this.canCommit = clientAttemptId == null;
    this.key =
        "transaction-"
            + StagingPrefix.generate(dependencies.config().scheduler().getRandom()).attemptId();
    this.packMemory = dependencies.engine().getMemoryBudget().openBufferLease();
    this.workspace =
        new Workspace(
            dependencies.engine(),
            rights,
            OptionalLong.of(baseVersion),
            () -> branch == null ? snapshot : branch.snapshot(),
            () ->
                clientAttemptId == null
                    ? dependencies.createStager(getAttempt().getStagingPrefix(), packMemory)
                    : dependencies
                        .createStager(new StagingPrefix(clientAttemptId), packMemory)
                        .withoutPacking(),
            Map.of());
    this.executor =
        new OperationExecutor(
            dependencies, workspace, clientAttemptId, branch, /* isPreview= */ true);
  }

  /**
   * Replaces the generated idempotency key. Call it before the first operation.
   *
   * <p>If the key has committed, or if this throws, the transaction keeps its generated key. A
   * conflict leaves a claimed key unused.
   *
   * @return the commit that the key already has, if any
   * @throws AlreadyCommittedException if that commit has no fingerprint
   */
  public Optional<KeyOutcome> claimKey(String callerKey) {
    checkState(!ended && attempt == null, "transaction %s has ended or staged files", key);
    if (getCommitter().openInteractiveAttempt(callerKey)
        instanceof OpenResult.Opened(Attempt opened)) {
      key = callerKey;
      hasCallerKey = true;
      attempt = opened;
      return Optional.empty();
    }
    KeyOutcome recorded =
        getCommitter()
            .findRecordedOutcome(callerKey)
            .orElseThrow(
                () ->
                    new LockstepException(
                        ErrorCode.UNAVAILABLE,
                        "the outcome of idempotency key '%s' has just expired"
                            .formatted(callerKey)));
    if (!(recorded.outcome() instanceof Outcome.Committed(long version))) {
      throw new KeyReusedException(callerKey, recorded);
    }
    if (recorded.fingerprint().equals(NO_FINGERPRINT)) {
      dependencies.checkReplayRights(callerKey, version, workspace.getRights());
      throw new AlreadyCommittedException(callerKey, version);
    }
    return Optional.of(recorded);
  }

  /** Returns whether this transaction's rights cover all that {@code version} has changed. */
  public boolean canReadCommit(long version) {
    return dependencies.canReadCommit(version, workspace.getRights());
  }

  /** Returns the number of rows that a MAX FUTURE has excluded from the operations so far. */
  public long getSkippedRowCount() {
    return workspace.getSkippedRowCount();
  }

  /** See {@link Workspace#listUnreachedArchives}. */
  public List<TableName> listUnreachedArchives() {
    return workspace.listUnreachedArchives();
  }

  /** Records that an earlier run of the same operations had another {@code now()}. */
  public void markNowVolatile() {
    workspace.markNowVolatile();
  }

  /** Sets the {@code now()} of all later statements. Call it before the first operation. */
  public void setNow(Instant now) {
    workspace.setNow(now);
  }

  private Committer getCommitter() {
    return dependencies.committer().withPrincipal(workspace.getRights().principal());
  }

  /** Returns the idempotency key, which resolves an {@code OUTCOME_UNKNOWN} commit. */
  public String getKey() {
    return key;
  }

  public long getBaseVersion() {
    return baseVersion;
  }

  /** Applies {@code operations} in order, and returns their row counts. */
  public List<OptionalLong> applyOperations(List<Operation> operations, Cancellation cancellation) {
    try (var _ = executor.openPrefetcher(operations)) {
      return operations.stream().map(operation -> apply(operation, cancellation)).toList();
    }
  }

  /**
   * Applies {@code operation} completely or, if it throws, not at all.
   *
   * @return the number of rows that it wrote or deleted; empty for DDL other than CREATE TABLE AS,
   *     and for a delete that did not read the table
   */
  public OptionalLong apply(Operation operation) {
    checkState(!ended, "transaction %s has ended", key);
    operationCount++;
    try {
      return workspace.runAtomically(() -> executor.execute(operation));
    } catch (LockstepException e) {
      throw translateFailure(e);
    }
  }

  /** Returns the error to report for {@code failure} of a read of this transaction's writes. */
  public RuntimeException translateFailure(RuntimeException failure) {
    return attempt != null && !ended && failure instanceof LockstepException error
        ? dependencies.committer().translateFailure(attempt, error)
        : failure;
  }

  /** Like {@link #apply(Operation)}, but fails once {@code cancellation} is set. */
  public OptionalLong apply(Operation operation, Cancellation cancellation) {
    cancellation.checkActive();
    workspace.setCancellation(cancellation);
    try {
      return apply(operation);
    } finally {
      workspace.setCancellation(new Cancellation());
    }
  }

  public Savepoint createSavepoint() {
    return new Savepoint(
        operationCount, workspace.getChangeCount(), workspace.getVolatileTableCount());
  }

  /**
   * Undoes the operations since {@code savepoint}. Their reads count, since the client saw them.
   */
  public void rollBackTo(Savepoint savepoint) {
    if (operationCount > savepoint.operationCount()) {
      operationCount = savepoint.operationCount();
      workspace.rollBackChanges(savepoint.changeCount());
      workspace.discardVolatileMarks(savepoint.volatileTableCount());
    }
  }

  /** Lets the commit succeed although rows have changed in tables that it has only read so far. */
  public void discardSourceReads() {
    workspace.discardSourceReads();
  }

  /** Returns a context for queries that see the operations so far. Get it anew after each one. */
  public QueryContext getQueryContext() {
    checkState(!ended, "transaction %s has ended", key);
    return workspace.getQueryContext();
  }

  /** Like {@link #getQueryContext}, for one query that lists definitions. */
  public CatalogRead openCatalogRead() {
    checkState(!ended, "transaction %s has ended", key);
    return workspace.openCatalogRead();
  }

  /** Makes the commit depend on what a query read: pass {@code QueryResult.getScans()}. */
  public void recordScans(List<TableScan> scans) {
    workspace.getReads().recordQuery(scans);
  }

  /** Like {@link #recordScans}, for a read that an added column does not affect. */
  public void recordRowRead(TableScan scan) {
    workspace.getReads().recordScans(List.of(scan));
  }

  /** Makes the commit depend on all rows that a query without a result may have read. */
  public void recordFailedQuery() {
    workspace.getReads().widenReads(workspace.getUnobservedSnapshot());
  }

  /**
   * Returns whether {@code scans} see the same rows in each run of the operations so far.
   *
   * @param hasSnapshotReads whether the runs may have read other versions of their source tables
   */
  public boolean isRepeatable(List<TableScan> scans, boolean hasSnapshotReads) {
    return !(hasSnapshotReads
        ? workspace.readsChangedTable(scans)
        : workspace.readsVolatileRows(scans));
  }

  public boolean hasReads() {
    return workspace.hasReads();
  }

  /**
   * Commits and ends a transaction without a claimed key.
   *
   * @return the new version, or the base version if nothing has changed
   * @throws LockstepException with {@code CONFLICT} if a later commit changed what it read
   */
  public long commit(String message) {
    checkState(!hasCallerKey, "the commit of idempotency key %s needs a fingerprint", key);
    return commit(message, NO_FINGERPRINT);
  }

  /** Like {@link #commit(String)}, and records {@code fingerprint} for the claimed key. */
  public long commit(String message, Fingerprint fingerprint) {
    checkState(!ended && canCommit, "transaction %s has ended or is a preview", key);
    try {
      // A claimed key needs an outcome even without changes, or its retry could change rows.
      if (!hasCallerKey && !workspace.hasChanges()) {
        return baseVersion;
      }
      RequestValidator.checkMessage(message);
      dependencies.resolver().pinHistory(baseVersion);
      if (branch == null) {
        revalidateCatalogReads();
      }
      if (hasCallerKey) {
        attempt =
            dependencies
                .committer()
                .assignFingerprint(getAttempt(), fingerprint, workspace.getNow());
      }
      ConflictRecording recording = hasCallerKey ? ConflictRecording.NONE : ConflictRecording.ALL;
      ChangeSet changeSet = workspace.toChangeSet(message);
      return switch (dependencies.submit(
          getAttempt(),
          workspace,
          branch == null
              ? changeSet
              : BranchWrites.wrapCommit(branch, changeSet, /* isBlind= */ false),
          recording)) {
        case Outcome.Committed(long version) -> version;
        case Outcome.Refused(var code, String reason) -> throw new LockstepException(code, reason);
      };
    } finally {
      close();
    }
  }

  /** Repeats until no definition has changed, since more DDL can commit during a revalidation. */
  private void revalidateCatalogReads() {
    List<CatalogRead> reads =
        workspace.listCatalogReads().stream().filter(CatalogRead::canRevalidate).toList();
    boolean mayBeStale = !reads.isEmpty();
    for (int count = 0; mayBeStale && count < MAX_REVALIDATION_COUNT; count++) {
      mayBeStale = false;
      try (var latest = dependencies.resolver().openSnapshot(new VersionSelector.Latest())) {
        for (CatalogRead read : reads) {
          mayBeStale |= read.revalidateResult(latest.getSnapshot());
        }
      }
    }
  }

  /** Rolls back, unless the transaction has ended. */
  @Override
  public void close() {
    ended = true;
    packMemory.close();
    if (branch != null) {
      branch.close();
    }
    if (attempt != null) {
      attempt.close();
    }
  }

  /** A transaction that stages nothing writes nothing to the catalog. */
  private Attempt getAttempt() {
    if (attempt == null) {
      attempt =
          switch (getCommitter().openAttempt(key, NO_FINGERPRINT)) {
            case OpenResult.Opened(Attempt opened) -> opened;
            case OpenResult.Finished(Outcome.Committed(long version)) ->
                throw new AlreadyCommittedException(key, version);
            case OpenResult.Finished(Outcome.Refused(var code, String reason)) ->
                throw new LockstepException(code, workspace.getRights().redactRefusal(reason));
          };
    }
    return attempt;
  }
}
