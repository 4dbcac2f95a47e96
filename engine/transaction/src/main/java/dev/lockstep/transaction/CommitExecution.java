package dev.lockstep.transaction;

import com.google.common.collect.ListMultimap;
import com.google.common.collect.Multimaps;
import dev.lockstep.commit.Attempt;
import dev.lockstep.commit.ClientConnection;
import dev.lockstep.commit.Committer;
import dev.lockstep.commit.KeyReusedException;
import dev.lockstep.commit.OpenResult;
import dev.lockstep.commit.UnrecordedConflictException;
import dev.lockstep.commit.outcome.Fingerprint;
import dev.lockstep.commit.outcome.Outcome;
import dev.lockstep.commit.request.ConflictRecording;
import dev.lockstep.commit.retention.SnapshotLease;
import dev.lockstep.commit.retention.VersionSelector;
import dev.lockstep.commit.runtime.Deadline;
import dev.lockstep.commit.runtime.Scheduler;
import dev.lockstep.common.Backoff;
import dev.lockstep.common.CommitTimer;
import dev.lockstep.common.ErrorCode;
import dev.lockstep.common.LockstepException;
import dev.lockstep.common.MemoryBudget;
import dev.lockstep.format.change.ChangeSet;
import dev.lockstep.format.root.Snapshot;
import dev.lockstep.format.schema.TableName;
import dev.lockstep.query.Cancellation;
import dev.lockstep.transaction.branch.BranchExecutor;
import dev.lockstep.transaction.branch.BranchWrites;
import dev.lockstep.transaction.branch.OpenBranch;
import dev.lockstep.transaction.dml.HotRows;
import dev.lockstep.transaction.history.FinalConflictException;
import dev.lockstep.transaction.workspace.BoundTable;
import dev.lockstep.transaction.workspace.Workspace;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Runs one {@link CommitRequest} to its outcome, in one or more attempts.
 *
 * <p>The first attempt binds table names through the {@link SchemaCache}, so streaming ingest reads
 * neither the catalog nor any metadata. Nothing that a stale entry may have caused is final: the
 * request is bound again on a snapshot. Without a numeric base no conflict is final either, and the
 * request executes again on the latest version.
 */
final class CommitExecution {
  private static final Duration RETRY_TIMEOUT = Duration.ofSeconds(30);

  private static final Backoff BACKOFF = new Backoff(Duration.ofMillis(2), Duration.ofMillis(50));

  private final Dependencies dependencies;
  private final SchemaCache schemaCache;
  private final SchemaLoader schemaLoader;
  private final RetryQueues retryQueues;
  private final CommitRequest request;
  private final ClientConnection connection;
  private final Cancellation cancellation;
  private final Fingerprint fingerprint;
  private final OptionalLong baseVersion;
  private final List<OptionalLong> rowCounts = new ArrayList<>();
  private long skippedRowCount;
  private List<TableName> unreachedArchives = List.of();
  private OptionalLong keptRowCount = OptionalLong.empty();
  private @Nullable OpenBranch branch;
  private Map<TableName, BoundTable> cachedTables;
  private @Nullable SnapshotLease lease;
  private List<Long> contendedTableIds = List.of();
  private String lastConflict = "";
  private Duration executionTime = Duration.ZERO;

  CommitExecution(
      Dependencies dependencies,
      SchemaCache schemaCache,
      SchemaLoader schemaLoader,
      RetryQueues retryQueues,
      CommitRequest request,
      ClientConnection connection,
      Cancellation cancellation) {
    this.dependencies = dependencies;
    this.schemaCache = schemaCache;
    this.schemaLoader = schemaLoader;
    this.retryQueues = retryQueues;
    this.request = request;
    this.connection = connection;
    this.cancellation = cancellation;
    this.fingerprint = runLoad(() -> RequestFingerprints.compute(request));
    this.baseVersion =
        request.base() instanceof BaseVersion.Numbered(long version) && !request.isPublication()
            ? OptionalLong.of(version)
            : OptionalLong.empty();
    this.cachedTables = findCachedTables();
  }

  /** The fingerprint of an Arrow file needs its batches. */
  private <T> T runLoad(Supplier<T> load) {
    return dependencies
        .engine()
        .getMemoryBudget()
        .getLoadQueue()
        .runLoad(cancellation::checkActive, load);
  }

  CommitResult run() {
    Scheduler scheduler = dependencies.config().scheduler();
    long startNanos = scheduler.getNanos();
    Optional<CommitResult> result = runAttempt();
    if (result.isPresent()) {
      return result.get();
    }
    // Waits of the first attempt count, so that a request does not outlive its client by an outage.
    // Its execution does not, so that a long statement can execute again.
    Duration waitTime = scheduler.getElapsedSince(startNanos).minus(executionTime);
    Deadline deadline = Deadline.createAfter(scheduler, RETRY_TIMEOUT.minus(waitTime));
    return retryQueues.runInOrder(contendedTableIds, deadline, () -> retry(deadline));
  }

  private CommitResult retry(Deadline deadline) {
    Scheduler scheduler = dependencies.config().scheduler();
    for (int retryCount = 0; !deadline.hasPassed(); retryCount++) {
      Optional<CommitResult> result = runAttempt();
      if (result.isPresent()) {
        return result.get();
      }
      scheduler.sleep(BACKOFF.getDelay(retryCount, scheduler.getRandom()));
    }
    throw new LockstepException(
        ErrorCode.OVERLOADED,
        "concurrent commits invalidated every execution within %d s; resend the request: %s"
            .formatted(RETRY_TIMEOUT.toSeconds(), lastConflict));
  }

  /** Returns empty after a refusal that was not recorded for the key. */
  private Optional<CommitResult> runAttempt() {
    CommitTimer.enterStage(CommitTimer.Stage.OPEN);
    // Only a request with cached tables is short, and reads nothing that its intent must retain.
    return switch (openAttempt(/* mayDefer= */ !cachedTables.isEmpty())) {
      case OpenResult.Finished(Outcome outcome) -> Optional.of(toResult(outcome, true));
      case OpenResult.Opened(Attempt attempt) -> {
        try (attempt;
            MemoryBudget.Lease packMemory =
                dependencies.engine().getMemoryBudget().openBufferLease();
            var _ =
                baseVersion.isPresent()
                    ? dependencies.resolver().holdHistory(baseVersion.getAsLong())
                    : null) {
          yield executeAndSubmit(attempt, packMemory);
        } catch (LockstepException e) {
          yield Optional.of(findReplay(attempt, e).orElseThrow(() -> translateFailure(e)));
        } finally {
          releaseSnapshot();
        }
      }
    };
  }

  /** A retry of a committed request replays, even if it could not execute again. */
  private Optional<CommitResult> findReplay(Attempt attempt, LockstepException failure) {
    if (!attempt.isDeferred() || failure.getCode() == ErrorCode.OUTCOME_UNKNOWN) {
      return Optional.empty();
    }
    return switch (openAttempt(/* mayDefer= */ false)) {
      case OpenResult.Finished(Outcome outcome) -> Optional.of(toResult(outcome, true));
      case OpenResult.Opened(Attempt unused) -> {
        unused.close();
        yield Optional.empty();
      }
    };
  }

  private RuntimeException translateFailure(LockstepException failure) {
    OptionalLong version =
        lease == null ? baseVersion : OptionalLong.of(lease.getSnapshot().getVersion());
    return version.isEmpty()
        ? failure
        : dependencies.resolver().translateFailure(version.getAsLong(), failure);
  }

  private OpenResult openAttempt(boolean mayDefer) {
    String clientAttemptId = request.clientAttemptId();
    Committer committer = dependencies.committer().withPrincipal(request.rights().principal());
    String dataset = request.findMainDataset().orElse("");
    try {
      if (clientAttemptId != null) {
        return committer.resumeAttempt(request.key(), clientAttemptId, fingerprint, connection);
      }
      return mayDefer
          ? committer.deferAttempt(request.key(), fingerprint, dataset, connection)
          : committer.openAttempt(request.key(), fingerprint, dataset, connection);
    } catch (KeyReusedException e) {
      if (ReplayMatcher.matchesOutcome(request, e, dependencies.config().scheduler())) {
        return new OpenResult.Finished(e.getOutcome());
      }
      throw e;
    }
  }

  private Optional<CommitResult> executeAndSubmit(Attempt attempt, MemoryBudget.Lease packMemory) {
    CommitTimer.enterStage(CommitTimer.Stage.EXECUTE);
    // Validation follows the opening of the attempt, so that a retry replays instead of failing.
    RequestValidator.checkRequest(request);
    baseVersion.ifPresent(dependencies.resolver()::pinHistory);
    Scheduler scheduler = dependencies.config().scheduler();
    long startNanos = scheduler.getNanos();
    Workspace workspace;
    try {
      workspace = executeOperations(attempt, packMemory);
    } catch (FinalConflictException e) {
      Outcome outcome = dependencies.committer().recordConflict(attempt, e.getMessage());
      return Optional.of(toResult(outcome, attempt.isSuperseded()));
    } catch (LockstepException e) {
      request.verifyUploads();
      if (request.clientAttemptId() != null && e.getCode() == ErrorCode.CONFLICT) {
        // SQL found the client's files outdated. CONFLICT would claim an outcome that the key
        // lacks.
        throw createRerunError(e);
      }
      if (cachedTables.isEmpty() || e.getCode().isRetryable()) {
        throw e;
      }
      cachedTables = Map.of();
      workspace = executeOperations(attempt, packMemory);
    }
    request.verifyUploads();
    cancellation.checkActive();
    executionTime = scheduler.getElapsedSince(startNanos);
    try {
      Outcome outcome =
          dependencies.submit(
              attempt, workspace, createChangeSet(workspace), chooseRecording(workspace));
      schemaCache.removeTables(workspace.getRedefinedNames());
      return Optional.of(toResult(outcome, attempt.isSuperseded()));
    } catch (UnrecordedConflictException e) {
      if (request.clientAttemptId() != null) {
        throw createRerunError(e);
      }
      cachedTables = Map.of();
      lastConflict = e.getMessage();
      contendedTableIds = baseVersion.isPresent() ? List.of() : workspace.getReads().listTableIds();
      return Optional.empty();
    }
  }

  private ChangeSet createChangeSet(Workspace workspace) {
    ChangeSet changeSet = workspace.toChangeSet(request.message());
    // A condition that needs a query looks up the name of its table.
    return branch == null
        ? changeSet
        : BranchWrites.wrapCommit(
            branch,
            changeSet,
            /* isBlind= */ baseVersion.isEmpty()
                && changeSet.readSet().definitions().isEmpty()
                && request.operations().stream().noneMatch(Operation.Sql.class::isInstance));
  }

  private static LockstepException createRerunError(RuntimeException conflict) {
    return new LockstepException(
        ErrorCode.ATTEMPT_DISCARDED,
        "a statement must execute again, under a new attempt: " + conflict.getMessage(),
        conflict);
  }

  private ConflictRecording chooseRecording(Workspace workspace) {
    boolean isClientAttempt = request.clientAttemptId() != null;
    if (baseVersion.isPresent()) {
      return cachedTables.isEmpty() || isClientAttempt
          ? ConflictRecording.ALL
          : ConflictRecording.ROW_CONFLICTS;
    }
    // A client's files belong to its attempt and to one schema, so a schema conflict is final.
    return isClientAttempt && workspace.getReads().isEmpty()
        ? ConflictRecording.ALL
        : ConflictRecording.NONE;
  }

  private Workspace executeOperations(Attempt attempt, MemoryBudget.Lease packMemory) {
    DeferredUploads uploads =
        new DeferredUploads(
            dependencies.store(),
            dependencies.config().scheduler(),
            packMemory,
            () -> dependencies.committer().completeOpen(attempt));
    OpenBranch opened =
        request.branch() == null
            ? null
            : dependencies.openBranch(getSnapshot(), request.branch(), request.rights());
    branch = opened;
    // On a branch, even a blind write depends on the rows of the base that it replaces.
    Workspace workspace =
        new Workspace(
            dependencies.engine(),
            request.rights(),
            opened == null ? baseVersion : OptionalLong.of(opened.getVersion()),
            opened == null ? this::getSnapshot : opened::snapshot,
            () -> dependencies.createStager(uploads, attempt.getStagingPrefix(), packMemory),
            cachedTables);
    workspace.setCancellation(cancellation);
    OperationExecutor executor =
        new OperationExecutor(
            dependencies, workspace, request.clientAttemptId(), opened, /* isPreview= */ false);
    ListMultimap<Long, Integer> readIndexes =
        Multimaps.index(
            IntStream.range(0, request.reads().size()).iterator(),
            index -> request.reads().get(index).operationCount());
    // Only a request that may execute again may depend on an unpublished commit, and none on a
    // branch.
    HotRows hotRows =
        baseVersion.isEmpty() && opened == null && request.clientAttemptId() == null
            ? executor.deferRowReads()
            : null;
    declareReads(executor, readIndexes.get(0L));
    rowCounts.clear();
    try (var _ = executor.openPrefetcher(request.operations())) {
      for (Operation operation : request.operations()) {
        // Any other operation may read the files of this commit.
        if (operation instanceof Operation.Append || operation instanceof Operation.Upsert) {
          uploads.startDeferring();
        } else {
          uploads.awaitUploads();
        }
        try {
          rowCounts.add(executor.execute(operation));
        } catch (FinalConflictException e) {
          throw e;
        } catch (LockstepException e) {
          LockstepException error = dependencies.committer().translateFailure(attempt, e);
          throw request.operations().size() == 1
              ? error
              : addPosition("operations[" + rowCounts.size() + "]", error);
        }
        declareReads(executor, readIndexes.get((long) rowCounts.size()));
      }
    }
    uploads.awaitUploads();
    if (hotRows != null) {
      attempt.setWrittenRows(
          hotRows.applyPendingRows(
              locks ->
                  dependencies.committer().lockRows(attempt, locks, workspace.getBaseVersion())));
      uploads.awaitUploads();
    }
    skippedRowCount = workspace.getSkippedRowCount();
    unreachedArchives = workspace.listUnreachedArchives();
    keptRowCount = workspace.findKeptRowCount();
    if (keptRowCount.isPresent() && request.base() instanceof BaseVersion.Numbered(long version)) {
      BranchExecutor.checkUnchangedSince(workspace.listChangesAfter(0), version);
    }
    return workspace;
  }

  private void declareReads(OperationExecutor executor, List<Integer> indexes) {
    for (int index : indexes) {
      try {
        executor.declareRead(request.reads().get(index));
      } catch (LockstepException e) {
        throw addPosition("reads[" + index + "]", e);
      }
    }
  }

  /**
   * Returns nothing for a request with SQL or an import, which must see one consistent snapshot, or
   * with input that would not fail on a schema without an added column.
   */
  private Map<TableName, BoundTable> findCachedTables() {
    Map<TableName, BoundTable> tables = new HashMap<>();
    if (request.branch() != null
        || request.reads().stream().anyMatch(DeclaredRead.Query.class::isInstance)
        || !request.operations().stream()
            .filter(operation -> !(operation instanceof Operation.MovePosition))
            .allMatch(
                operation ->
                    operation instanceof Operation.OnTable
                        && !(operation instanceof Operation.Import)
                        && !mayIgnoreColumns(operation))) {
      return tables;
    }
    List<TableName> names = listTableNames();
    for (TableName name : names) {
      schemaCache
          .findTable(name, baseVersion.orElse(Long.MAX_VALUE))
          .filter(table -> request.clientAttemptId() == null || isConfirmedByClient(table))
          .ifPresent(table -> tables.put(name, table));
    }
    if (tables.size() < names.size()) {
      schemaLoader.recordMiss();
    }
    return tables;
  }

  private static boolean mayIgnoreColumns(Operation operation) {
    return operation instanceof Operation.WithRows write
        && write.rows() instanceof RowInput.Unstaged(var source)
        && source.mayIgnoreColumns();
  }

  /** A client's attempt cannot be bound again, so it may only assume what its files assume. */
  private boolean isConfirmedByClient(BoundTable table) {
    return request.operations().stream()
        .anyMatch(
            operation ->
                operation instanceof Operation.WithRows write
                    && write.rows() instanceof RowInput.Staged(long tableId, var files)
                    && tableId == table.id()
                    && files.stream()
                        .anyMatch(file -> file.file().schemaId() == table.schema().id()));
  }

  private List<TableName> listTableNames() {
    return Stream.concat(
            request.operations().stream()
                .filter(Operation.OnTable.class::isInstance)
                .map(operation -> ((Operation.OnTable) operation).table()),
            request.reads().stream()
                .filter(DeclaredRead.Rows.class::isInstance)
                .map(read -> ((DeclaredRead.Rows) read).table()))
        .distinct()
        .toList();
  }

  private Snapshot getSnapshot() {
    if (lease == null) {
      lease =
          dependencies
              .resolver()
              .openSnapshot(
                  baseVersion.isPresent()
                      ? new VersionSelector.Exact(baseVersion.getAsLong())
                      : new VersionSelector.Latest());
    }
    Snapshot snapshot = lease.getSnapshot();
    List<TableName> names =
        listTableNames().stream().filter(name -> !cachedTables.containsKey(name)).toList();
    snapshot.prefetchTables(names);
    for (TableName name : names) {
      snapshot
          .findTable(name)
          .ifPresentOrElse(
              table -> schemaCache.addTable(BoundTable.of(table), snapshot.getVersion()),
              () -> schemaCache.removeTables(List.of(name)));
    }
    return snapshot;
  }

  private void releaseSnapshot() {
    if (branch != null) {
      branch.close();
      branch = null;
    }
    if (lease != null) {
      lease.close();
      lease = null;
    }
  }

  private CommitResult toResult(Outcome outcome, boolean replayed) {
    return switch (outcome) {
      case Outcome.Committed(long version) ->
          replayed
              ? CommitResult.ofReplay(version)
              : new CommitResult(
                  version, false, rowCounts, skippedRowCount, unreachedArchives, keptRowCount);
      case Outcome.Refused(var code, String message) ->
          throw new LockstepException(
              code, replayed ? request.rights().redactRefusal(message) : message);
    };
  }

  private static LockstepException addPosition(String position, LockstepException error) {
    return new LockstepException(error.getCode(), position + ": " + error.getMessage(), error);
  }
}
