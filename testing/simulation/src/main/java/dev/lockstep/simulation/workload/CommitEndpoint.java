package dev.lockstep.simulation.workload;

import dev.lockstep.commit.Attempt;
import dev.lockstep.commit.ClientConnection;
import dev.lockstep.commit.OpenResult;
import dev.lockstep.commit.outcome.Outcome;
import dev.lockstep.commit.request.ConflictRecording;
import dev.lockstep.commit.request.DataPackUploader;
import dev.lockstep.common.ErrorCode;
import dev.lockstep.common.LockstepException;
import dev.lockstep.format.change.ChangeSet;
import dev.lockstep.format.data.DataPack;
import dev.lockstep.format.table.EntryContent;
import dev.lockstep.simulation.check.History;
import dev.lockstep.simulation.check.Promise;
import dev.lockstep.simulation.cluster.Node;
import dev.lockstep.simulation.cluster.Request;
import dev.lockstep.simulation.cluster.Tables;
import java.time.Duration;
import java.util.List;
import java.util.function.BiFunction;
import java.util.function.LongSupplier;
import java.util.random.RandomGenerator;

/** What a node does for a commit request. It reports every answer to the {@link History}. */
public record CommitEndpoint(History history, Node node) {
  private static final int LARGE_PACK_INTERVAL = 3;
  private static final int EAGER_OPEN_INTERVAL = 4;
  private static final int SLOW_WRITER_INTERVAL = 3;
  private static final int MAX_WRITER_DELAY_MILLIS = 5000;

  /** Commits {@code request}, staging its file on this node. */
  public Outcome commitRequest(Request request) {
    return commitRequest(request, this::readBaseVersion);
  }

  /** Like {@link #commitRequest(Request)}, for a client that read at {@code baseVersion}. */
  public Outcome commitFromBase(Request request, long baseVersion) {
    return commitRequest(request, () -> baseVersion);
  }

  private Outcome commitRequest(Request request, LongSupplier base) {
    return completeAttempt(
        request,
        base,
        node.scheduler().getRandom().nextInt(EAGER_OPEN_INTERVAL) == 0
            ? node.getCommitter().openAttempt(request.key(), request.getFingerprint())
            : node.getCommitter()
                .deferAttempt(
                    request.key(), request.getFingerprint(), "", ClientConnection.ALWAYS_OPEN),
        (pack, attemptId) -> Tables.addFile(pack, List.of(request.createRow(attemptId))));
  }

  /** Commits an attempt for which the client has uploaded {@code file}. */
  public Outcome commitUpload(Request request, String attemptId, EntryContent file) {
    return completeAttempt(
        request,
        this::readBaseVersion,
        node.getCommitter()
            .resumeAttempt(
                request.key(), attemptId, request.getFingerprint(), ClientConnection.ALWAYS_OPEN),
        (_, _) -> file);
  }

  /** A slow writer's base often precedes the sequencer's term. */
  private long readBaseVersion() {
    long version = node.commits().getHeadTracker().readLatest().version();
    RandomGenerator random = node.scheduler().getRandom();
    if (random.nextInt(SLOW_WRITER_INTERVAL) == 0) {
      node.scheduler().sleep(Duration.ofMillis(random.nextInt(MAX_WRITER_DELAY_MILLIS)));
    }
    return version;
  }

  private Outcome completeAttempt(
      Request request,
      LongSupplier base,
      OpenResult opening,
      BiFunction<DataPack, String, EntryContent> staging) {
    Outcome outcome =
        switch (opening) {
          case OpenResult.Finished(Outcome replayed) -> replayed;
          case OpenResult.Opened(Attempt attempt) -> {
            try (attempt) {
              yield stageAndSubmit(request, base, attempt, staging);
            }
          }
        };
    history.checkOutcome(request.key(), outcome);
    return outcome;
  }

  private Outcome stageAndSubmit(
      Request request,
      LongSupplier base,
      Attempt attempt,
      BiFunction<DataPack, String, EntryContent> staging) {
    long baseVersion = request.readsPartition() ? base.getAsLong() : 0;
    history.recordAttempt(attempt.getId(), request, baseVersion);
    DataPack pack = new DataPack(attempt.getStagingPrefix().getDataPackKey());
    ChangeSet changeSet =
        Tables.createChangeSet(request, staging.apply(pack, attempt.getId()), baseVersion);
    // A large pack is stored by its writer, and a small one by the sequencer.
    if (node.scheduler().getRandom().nextInt(LARGE_PACK_INTERVAL) == 0) {
      pack.addFile(new byte[DataPackUploader.MAX_ATTACHED_PACK_BYTES]);
    }
    byte[] content = pack.finish(attempt.signChangeSet(changeSet));

    ConflictRecording recording =
        node.scheduler().getRandom().nextBoolean() ? ConflictRecording.ALL : ConflictRecording.NONE;
    try {
      return node.getCommitter()
          .uploadAndSubmit(attempt, changeSet, content, node.checker(), recording);
    } catch (LockstepException e) {
      if (e.getCode() != ErrorCode.OUTCOME_UNKNOWN) {
        history.recordFailure(attempt.getId());
      }
      Promise.CONFLICT_DETECTION.checkKept(
          request.readsPartition() || e.getCode().isRetryable(), "an append failed with %s", e);
      throw e;
    }
  }
}
