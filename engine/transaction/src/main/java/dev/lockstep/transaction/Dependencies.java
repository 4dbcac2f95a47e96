package dev.lockstep.transaction;

import dev.lockstep.commit.Attempt;
import dev.lockstep.commit.Committer;
import dev.lockstep.commit.outcome.Outcome;
import dev.lockstep.commit.request.ConflictChecker;
import dev.lockstep.commit.request.ConflictRecording;
import dev.lockstep.commit.retention.SnapshotLease;
import dev.lockstep.commit.retention.SnapshotResolver;
import dev.lockstep.commit.retention.VersionSelector;
import dev.lockstep.common.ErrorCode;
import dev.lockstep.common.LockstepException;
import dev.lockstep.common.MemoryBudget;
import dev.lockstep.format.change.Change;
import dev.lockstep.format.change.ChangeSet;
import dev.lockstep.format.data.StagingPrefix;
import dev.lockstep.format.root.Snapshot;
import dev.lockstep.format.schema.Identifiers;
import dev.lockstep.format.schema.TableName;
import dev.lockstep.format.table.EntryContent;
import dev.lockstep.format.table.FileLocation;
import dev.lockstep.query.QueryEngine;
import dev.lockstep.staging.Stager;
import dev.lockstep.storage.ObjectStore;
import dev.lockstep.transaction.branch.BranchMonitor;
import dev.lockstep.transaction.branch.BranchResolver;
import dev.lockstep.transaction.branch.OpenBranch;
import dev.lockstep.transaction.conflict.ExactConflictChecker;
import dev.lockstep.transaction.workspace.BoundTable;
import dev.lockstep.transaction.workspace.DatasetRights;
import dev.lockstep.transaction.workspace.Workspace;
import java.util.List;
import java.util.Map;

/** The node's services, and the two steps that one-shot and interactive commits share. */
record Dependencies(
    TransactionConfig config,
    Committer committer,
    SnapshotResolver resolver,
    QueryEngine engine,
    ObjectStore store,
    ClientFileCache clientFileCache,
    LookupKeys lookupKeys,
    BranchResolver branches) {
  BranchMonitor createBranchMonitor() {
    return new BranchMonitor(committer, resolver, engine, this::createStager);
  }

  /** Opens a branch of {@code snapshot}, whose lease the caller holds. */
  OpenBranch openBranch(Snapshot snapshot, String name, DatasetRights rights) {
    return branches.openBranch(snapshot, name, rights.readPolicy(), engine.readClock());
  }

  /** The stager's pack is on the heap until the caller closes {@code packMemory}. */
  Stager createStager(StagingPrefix prefix, MemoryBudget.Lease packMemory) {
    return createStager(store, prefix, packMemory);
  }

  Stager createStager(
      ObjectStore stagingStore, StagingPrefix prefix, MemoryBudget.Lease packMemory) {
    return new Stager(
        stagingStore,
        prefix,
        config.scratchDirectory(),
        config.scheduler().getRandom(),
        packMemory::tryRetainBytes);
  }

  /** Completes {@code attempt} with its data pack, and submits it. */
  Outcome submit(
      Attempt attempt, Workspace workspace, ChangeSet changeSet, ConflictRecording recording) {
    Stager stager = workspace.getStager();
    Map<FileLocation, byte[]> packedFiles = stager.getPackedFiles();
    config.uploadListener().accept(changeSet, stager.getRetainedUploads());
    changeSet.listWrites().forEach(write -> sampleFiles(workspace, write));
    return committer.uploadAndSubmit(
        attempt,
        changeSet,
        stager.sealPack(attempt.signChangeSet(changeSet)),
        // A publication that executes again checks the later commits by itself, and keeps their
        // rows.
        workspace.findKeptRowCount().isPresent() && recording == ConflictRecording.NONE
            ? ConflictChecker.CONSERVATIVE
            : new ExactConflictChecker(
                engine, resolver, packedFiles, stager.getLookupHashes(), config.scheduler()),
        recording);
  }

  private void sampleFiles(Workspace workspace, Change.WriteRows write) {
    TableName name = write.target().name();
    BoundTable table = workspace.findResolvedTable(name).orElse(null);
    if (table != null && table.id() == write.target().tableId()) {
      for (EntryContent content : write.contents()) {
        content
            .findRows()
            .ifPresent(
                file ->
                    workspace
                        .getStager()
                        .sampleFile(
                            file,
                            table.schema(),
                            () -> config.writeLayouts().apply(name.dataset())));
      }
    }
  }

  /** See {@link TransactionManager#checkReplayRights}. */
  void checkReplayRights(String key, long version, DatasetRights rights) {
    // No dataset can have the empty name, so only a policy for all datasets accepts it.
    if (rights.writePolicy().test("")) {
      return;
    }
    if (!listChangedDatasets(version).stream().allMatch(rights.writePolicy())) {
      throw new LockstepException(
          ErrorCode.IDEMPOTENCY_KEY_REUSED,
          "idempotency key '%s' was committed as version %d, to tables that this token may not write; this request applied nothing"
              .formatted(key, version));
    }
  }

  /** A commit that changed no table, or has expired, may belong to any dataset. */
  boolean canReadCommit(long version, DatasetRights rights) {
    if (rights.readPolicy().canReadAll()) {
      return true;
    }
    List<String> datasets = listChangedDatasets(version);
    return !datasets.isEmpty() && datasets.stream().allMatch(rights.readPolicy()::canRead);
  }

  /** Returns normalized names, or none if {@code version} has expired. */
  private List<String> listChangedDatasets(long version) {
    try (SnapshotLease lease = resolver.openSnapshot(new VersionSelector.Exact(version))) {
      return lease.getSnapshot().getRootManifest().commit().changedTables().stream()
          .map(table -> Identifiers.normalize(table.dataset()))
          .toList();
    } catch (LockstepException e) {
      if (e.getCode() == ErrorCode.VERSION_EXPIRED) {
        return List.of();
      }
      throw e;
    }
  }
}
