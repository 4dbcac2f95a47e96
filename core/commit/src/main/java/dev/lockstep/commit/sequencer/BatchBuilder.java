package dev.lockstep.commit.sequencer;

import static com.google.common.base.Preconditions.checkState;

import dev.lockstep.commit.conflict.IndexWriter;
import dev.lockstep.commit.outcome.KeyOutcome;
import dev.lockstep.commit.outcome.Outcome;
import dev.lockstep.commit.outcome.OutcomeUpdate;
import dev.lockstep.commit.outcome.OutcomeWriter;
import dev.lockstep.commit.outcome.StoredOutcome;
import dev.lockstep.commit.proto.CommitProtos.SequencerResponse;
import dev.lockstep.commit.request.Responses;
import dev.lockstep.commit.sequencer.intent.OpenIntent;
import dev.lockstep.commit.sequencer.screen.OrderedScreen;
import dev.lockstep.commit.sequencer.screen.Reservations;
import dev.lockstep.commit.sequencer.screen.WriteLog;
import dev.lockstep.common.ErrorCode;
import dev.lockstep.format.edit.ChangeRefusedException;
import dev.lockstep.format.edit.HeadEditor;
import dev.lockstep.format.edit.PositionMovedException;
import dev.lockstep.format.edit.SealedPack;
import dev.lockstep.format.pack.NodeReader;
import dev.lockstep.format.pack.PinnedNodes;
import dev.lockstep.format.root.RootPointer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Decides proposals in order and collects them into batches. Every answer that depends on an
 * unpublished version, a refusal too, waits for that version's publication. Not thread-safe.
 */
final class BatchBuilder {

  private static final int MAX_BATCH_INTENTS = 256;

  /**
   * A pack above 2 MiB is not hedged, and all later ones would wait for its slow PUT. Sixteen
   * smaller ones in flight would limit the rate of commits.
   */
  private static final int MAX_BATCH_BYTES = 1536 << 10;

  private final SequencerContext context;
  private final long epoch;
  private final OutcomeWriter outcomeWriter;
  private final Reservations reservations;
  private final RowLocks rowLocks;
  private final Publisher publisher;

  private final WriteLog writeLog;
  private final IndexWriter indexWriter;
  private final NodeReader cachedReader;

  /** The earlier refusals of the commits in {@code batch}, and those that clients are reading. */
  private final Set<StoredOutcome> renewedRefusals = new LinkedHashSet<>();

  /** Those of the commits in {@code batch}. */
  private final PinnedNodes pinnedNodes = new PinnedNodes();

  private Batch batch = new Batch();
  private HeadEditor editor;

  /** Set while each commit gets its own pack. */
  private @Nullable PackSizeLimit sizeLimit;

  /** Completes when the latest version of {@code editor} is published. */
  private CompletableFuture<RootPointer> latestPublication;

  BatchBuilder(
      SequencerContext context,
      TermFence fence,
      OutcomeWriter outcomeWriter,
      Reservations reservations,
      RowLocks rowLocks,
      WriteLog writeLog,
      IndexWriter indexWriter,
      Publisher publisher) {
    this.writeLog = writeLog;
    this.indexWriter = indexWriter;
    this.context = context;
    this.outcomeWriter = outcomeWriter;
    this.reservations = reservations;
    this.rowLocks = rowLocks;
    this.publisher = publisher;
    this.cachedReader = pinnedNodes.createReader(context.nodeCache().getCachedOnlyReader());
    this.epoch = fence.getEpoch();
    this.editor = openEditor();
    this.latestPublication = CompletableFuture.completedFuture(publisher.getSealedPointer());
  }

  private HeadEditor openEditor() {
    return HeadEditor.open(
        pinnedNodes.createReader(context.nodeCache()), publisher.getSealedPointer(), epoch);
  }

  /** Gives each commit its own pack while {@code limit} requires that. Call it before any. */
  void isolateCommits(PackSizeLimit limit) {
    sizeLimit = limit;
  }

  boolean isEmpty() {
    return batch.getResolutions().isEmpty() && renewedRefusals.isEmpty();
  }

  boolean isFull() {
    return batch.getResolutions().size() >= MAX_BATCH_INTENTS
        || editor.getSizeBytes() >= MAX_BATCH_BYTES
        || (sizeLimit != null && !batch.listOutcomes().isEmpty());
  }

  Duration getSealInterval() {
    return SealPolicy.getSealInterval(
        publisher.countBatches(), batch.getResolutions().size(), batch.isUrgent());
  }

  /** Returns the future answer to {@code proposal}. After an exception the intent is still open. */
  CompletableFuture<SequencerResponse> decideProposal(OpenIntent intent, Proposal proposal) {
    if (!intent.startDeciding()) {
      return intent.isInBatch()
          ? intent.getResolution()
          : CompletableFuture.completedFuture(Responses.createRetry("the intent is being written"));
    }
    try {
      String refusal = intent.getIntent().refusal();
      // The writer may already have been told the refusal, so no proposal can replace it.
      return switch (refusal == null ? proposal : new Proposal.Refuse(refusal)) {
        case Proposal.Commit commit -> decideCommit(intent, commit);
        case Proposal.Refuse(String message) -> recordConflict(intent, message);
        case Proposal.Discard(SequencerResponse response) -> discardAttempt(intent, response);
      };
    } catch (RuntimeException e) {
      intent.cancelDeciding();
      throw e;
    }
  }

  private NodeReader getReader(Proposal.Commit commit) {
    return commit.mayBlock() ? pinnedNodes.createReader(context.nodeCache()) : cachedReader;
  }

  /** Stores {@code refusal} again unless it has expired, and returns the batch's publication. */
  CompletableFuture<RootPointer> renewRefusal(StoredOutcome refusal) {
    renewedRefusals.add(refusal);
    return batch.getPublication();
  }

  /** Hands the batch to the publisher. A batch that only discards attempts needs no pack. */
  void closeBatch() {
    if (batch.listOutcomes().isEmpty() && renewedRefusals.isEmpty()) {
      publisher.addBatch(batch, null);
      batch = new Batch();
    } else {
      var _ = sealPack();
    }
  }

  /**
   * Seals the epoch's first pack. Its swap deletes as many of {@code adoptedIntents}, whose
   * outcomes it publishes, as fit into one transaction.
   */
  CompletableFuture<RootPointer> sealFirstPack(List<OpenIntent> adoptedIntents) {
    adoptedIntents.stream()
        .limit(Publisher.MAX_INTENTS_PER_TRANSACTION)
        .forEach(intent -> batch.addResolution(intent, null));
    return sealPack();
  }

  /** Hands the batch to the publisher, with a pack even if it is empty. */
  private CompletableFuture<RootPointer> sealPack() {
    List<KeyOutcome> outcomes = new ArrayList<>(batch.listOutcomes());
    renewedRefusals.stream()
        .filter(outcomeWriter::canRenew)
        .map(StoredOutcome::keyOutcome)
        .forEach(outcomes::add);
    renewedRefusals.clear();
    OutcomeUpdate update =
        outcomeWriter.writeOutcomes(editor.getSharedWriter(), editor.getOutcomes(), outcomes);
    editor.setOutcomes(update.getRef());
    editor.setConflictIndex(
        indexWriter.writeRoot(
            editor.getSharedWriter(), editor.getVersion(), context.clusterClock().getTime()));
    editor.setPublishedVersion(publisher.getPublishedPointer().version());
    SealedPack pack = editor.seal();
    CompletableFuture<RootPointer> publication = batch.getPublication();
    publisher.addBatch(batch, new Publisher.Content(pack, update));
    batch = new Batch();
    pinnedNodes.releaseAll();
    editor = editor.openNext(pack);
    return publication;
  }

  private CompletableFuture<SequencerResponse> decideCommit(
      OpenIntent intent, Proposal.Commit commit) {
    if (sizeLimit != null && !sizeLimit.requiresIsolation()) {
      sizeLimit = null;
    }
    checkState(sizeLimit == null || !isFull(), "an isolated commit needs a batch without outcomes");
    try {
      return applyCommit(intent, commit);
    } finally {
      if (sizeLimit != null && batch.listOutcomes().isEmpty()) {
        // The editor has only this commit, which has exceeded the limit.
        editor = openEditor();
      }
    }
  }

  private CompletableFuture<SequencerResponse> applyCommit(
      OpenIntent intent, Proposal.Commit commit) {
    pinnedNodes.pinAll(commit.pinnedNodes());
    NodeReader reader = getReader(commit);
    long version;
    try {
      OrderedScreen.checkReads(commit, writeLog, editor.getSnapshot(reader));
      context.scheduler().markComputation();
      version = editor.apply(commit.changes(), context.clusterClock().getTime(), reader);
    } catch (OrderedScreen.UndecidedException _) {
      intent.cancelDeciding();
      reservations.recordRound(intent.getIntent(), commit.changeSet(), commit.validatedVersion());
      return latestPublication.thenApply(Responses::createNeedsValidation);
    } catch (PositionMovedException e) {
      return recordConflict(intent, e.getMessage());
    } catch (ChangeRefusedException e) {
      if (commit.recordsSchemaConflict()
          && commit.changeSet().readSet().baseVersion() > 0
          && commit.validatedVersion() < intent.recordRefusingVersion(editor.getVersion())) {
        // Only the writer's checker can afford to search for the version that caused the conflict.
        intent.cancelDeciding();
        return latestPublication.thenApply(Responses::createNeedsValidation);
      }
      return commit.recordsSchemaConflict()
          ? recordConflict(intent, e.getMessage())
          : discardAttempt(intent, Responses.createError(e.getCode(), e.getMessage()));
    }
    if (sizeLimit != null) {
      sizeLimit.checkCommit(intent, editor.getSizeBytes());
    }
    return recordCommit(intent, commit, version);
  }

  private CompletableFuture<SequencerResponse> recordCommit(
      OpenIntent intent, Proposal.Commit commit, long version) {
    writeLog.addCommit(version, commit.writes());
    commit.writes().addToIndex(indexWriter);
    rowLocks.recordCommit(intent, version, commit.writtenRows());
    latestPublication = batch.getPublication();
    renewedRefusals.addAll(intent.getEarlierRefusals());
    return recordOutcome(intent, new Outcome.Committed(version));
  }

  private CompletableFuture<SequencerResponse> recordConflict(OpenIntent intent, String message) {
    return recordOutcome(intent, new Outcome.Refused(ErrorCode.CONFLICT, message));
  }

  private CompletableFuture<SequencerResponse> recordOutcome(OpenIntent open, Outcome outcome) {
    reservations.releaseKey(open.getIntent().key());
    batch.addResolution(open, open.createOutcome(outcome));
    return open.getResolution();
  }

  private CompletableFuture<SequencerResponse> discardAttempt(
      OpenIntent intent, SequencerResponse response) {
    rowLocks.releaseLocks(intent);
    batch.addResolution(intent, null);
    return intent.getResolution().thenApply(_ -> response);
  }
}
