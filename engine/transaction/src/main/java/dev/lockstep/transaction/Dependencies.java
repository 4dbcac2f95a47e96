package dev.lockstep.transaction;

import dev.lockstep.commit.Attempt;
import dev.lockstep.commit.Committer;
import dev.lockstep.commit.outcome.Outcome;
import dev.lockstep.commit.request.ConflictRecording;
import dev.lockstep.commit.retention.SnapshotResolver;
import dev.lockstep.format.change.ChangeSet;
import dev.lockstep.format.table.FileLocation;
import dev.lockstep.query.QueryEngine;
import dev.lockstep.staging.Stager;
import dev.lockstep.storage.ObjectStore;
import dev.lockstep.transaction.conflict.ExactConflictChecker;
import dev.lockstep.transaction.workspace.Workspace;
import java.util.Map;

/** The node's services, and the two steps that one-shot and interactive commits share. */
record Dependencies(
    TransactionConfig config,
    Committer committer,
    SnapshotResolver resolver,
    QueryEngine engine,
    ObjectStore store) {
  Stager createStager(Attempt attempt) {
    return new Stager(
        store,
        attempt.getStagingPrefix(),
        config.scratchDirectory(),
        config.scheduler().getRandom());
  }

  /** Completes {@code attempt} with its data pack, and submits it. */
  Outcome submit(
      Attempt attempt, Workspace workspace, String message, ConflictRecording recording) {
    ChangeSet changeSet = workspace.toChangeSet(message);
    Stager stager = workspace.getStager();
    Map<FileLocation, byte[]> packedFiles = stager.getPackedFiles();
    return committer.uploadAndSubmit(
        attempt,
        changeSet,
        stager.sealPack(changeSet.toBytes()),
        new ExactConflictChecker(engine, resolver, packedFiles),
        recording);
  }
}
