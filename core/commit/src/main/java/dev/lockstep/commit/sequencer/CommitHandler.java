package dev.lockstep.commit.sequencer;

import static com.google.common.base.Preconditions.checkArgument;
import static dev.lockstep.commit.request.ValidationLoop.getCheckedVersion;

import dev.lockstep.commit.proto.CommitProtos.SequencerResponse;
import dev.lockstep.commit.proto.CommitProtos.SubmitRequest;
import dev.lockstep.commit.request.DataPackUploader;
import dev.lockstep.commit.request.Responses;
import dev.lockstep.commit.request.ValidationLoop;
import dev.lockstep.commit.runtime.Scheduler;
import dev.lockstep.commit.sequencer.intent.OpenIntent;
import dev.lockstep.commit.sequencer.screen.DigestLayouts;
import dev.lockstep.commit.sequencer.screen.ExpectedReruns;
import dev.lockstep.commit.sequencer.screen.LoggedCommit;
import dev.lockstep.commit.sequencer.screen.Probe;
import dev.lockstep.commit.sequencer.screen.PublishedScreen;
import dev.lockstep.commit.sequencer.screen.PublishedScreen.Verdict;
import dev.lockstep.commit.sequencer.screen.RequestDigests;
import dev.lockstep.commit.sequencer.screen.Reservations;
import dev.lockstep.commit.sequencer.screen.WriteLog;
import dev.lockstep.common.ErrorCode;
import dev.lockstep.common.Futures;
import dev.lockstep.common.LockstepException;
import dev.lockstep.common.WritePosition;
import dev.lockstep.format.FeatureSet;
import dev.lockstep.format.change.Change;
import dev.lockstep.format.change.ChangeSet;
import dev.lockstep.format.edit.AttachedPack;
import dev.lockstep.format.edit.HeadEditor;
import dev.lockstep.format.edit.HeadEditor.KeyedChanges;
import dev.lockstep.format.pack.NodeCache;
import dev.lockstep.format.pack.NodeNotCachedException;
import dev.lockstep.format.pack.NodeReader;
import dev.lockstep.format.pack.PinnedNodes;
import dev.lockstep.format.root.RootPointer;
import dev.lockstep.format.root.Snapshot;
import dev.lockstep.format.table.FileEntry;
import dev.lockstep.storage.ObjectStore;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Does the part of a submit that needs no order, on the request's own thread: decoding, throttling,
 * screening and reads from the object store. Thread-safe.
 */
final class CommitHandler {
  private static final Logger LOG = LoggerFactory.getLogger(CommitHandler.class);

  /**
   * A repeated miss needs a node that was written and evicted while the commit was queued. After
   * this many the cache is too small for one pack, and the serial section reads.
   */
  private static final int MAX_CACHE_MISSES = 4;

  private final NodeCache nodeCache;
  private final Scheduler scheduler;
  private final ObjectStore store;
  private final TermFence fence;
  private final WriteThrottle throttle;
  private final FeatureGate featureGate;
  private final PublishedScreen screen;
  private final SerialSection serialSection;
  private final Publisher publisher;
  private final Reservations reservations;
  private final DigestLayouts layouts = new DigestLayouts();
  private final AtomicLong attachedBytes = new AtomicLong();
  private final ExpectedReruns expectedReruns = new ExpectedReruns();

  CommitHandler(
      SequencerContext context,
      TermFence fence,
      SerialSection serialSection,
      Publisher publisher,
      Reservations reservations,
      WriteLog writeLog) {
    this.nodeCache = context.nodeCache();
    this.scheduler = context.scheduler();
    this.store = context.store();
    this.fence = fence;
    this.throttle = context.hooks().throttle();
    this.featureGate = context.hooks().featureGate();
    this.screen = new PublishedScreen(context, fence, writeLog);
    this.serialSection = serialSection;
    this.publisher = publisher;
    this.reservations = reservations;
  }

  /** Returns whether writers should attach small data packs to their requests. */
  boolean acceptsDataPack() {
    return DataPackUploader.offersAttachment(attachedBytes.get());
  }

  /**
   * Answers {@code request}. An error response implies that the attempt was discarded.
   *
   * @throws LockstepException with {@code UNAVAILABLE} if the request should be sent again
   */
  SequencerResponse handleSubmit(OpenIntent intent, SubmitRequest request) {
    CompletableFuture<SequencerResponse> response = new CompletableFuture<>();
    // A slow submit is resent, and must not become slower by that.
    Optional<CompletableFuture<SequencerResponse>> running = intent.joinSubmit(request, response);
    if (running.isPresent()) {
      return fence.waitForResult(running.get());
    }
    return Futures.await(
        response.completeAsync(
            () -> {
              attachedBytes.addAndGet(request.getDataPack().size());
              try {
                return processSubmit(intent, request);
              } finally {
                attachedBytes.addAndGet(-request.getDataPack().size());
                intent.finishSubmit(request);
              }
            },
            Runnable::run));
  }

  private SequencerResponse processSubmit(OpenIntent intent, SubmitRequest request) {
    try {
      checkArgument(intent.getIntent().fingerprint() != null, "no node has claimed the attempt");
      // The writer's node may have a larger heap.
      Optional<String> sizeError = ValidationLoop.findSizeError(request.getChangeSet());
      if (sizeError.isPresent()) {
        return discardAttempt(intent, ErrorCode.LIMIT_EXCEEDED, sizeError.get());
      }
      ChangeSet changeSet = intent.decodeChanges(request.getChangeSet());
      if (changeSet.readSet().hasPendingBaseOutside(fence.getEpoch())) {
        return discardAttempt(
            intent,
            ErrorCode.CONFLICT,
            "the sequencer changed after the commit had read an unpublished row");
      }
      if (request.hasConflictMessage()) {
        return submitConflict(intent, changeSet, request, request.getConflictMessage());
      }
      RequestDigests digests = new RequestDigests(layouts, request);
      return screenAndSubmit(intent, changeSet, request, digests).toBuilder()
          .addAllDigestLayouts(digests.listMissedLayouts())
          .build();
    } catch (LockstepException e) {
      if (e.getCode() == ErrorCode.UNAVAILABLE) {
        throw e;
      }
      return discardAttempt(intent, e.getCode(), e.getMessage());
    } catch (RuntimeException e) {
      // Left open, the attempt would fail in the same way in every recovery.
      LOG.error("cannot apply attempt={}", intent.getIntent().getAttemptId(), e);
      return discardAttempt(intent, ErrorCode.INTERNAL, "cannot apply the commit: " + e);
    }
  }

  /** Checks the published version first, which needs no wait for a batch. */
  private SequencerResponse screenAndSubmit(
      OpenIntent intent, ChangeSet changeSet, SubmitRequest request, RequestDigests digests) {
    RootPointer published = publisher.getPublishedPointer();
    FeatureSet newFeatures = changeSet.getRequiredFeatures().minus(published.requiredFeatures());
    if (!newFeatures.isEmpty()) {
      featureGate.checkMembersSupport(newFeatures);
    }
    List<Probe> probes;
    try {
      probes =
          admitChanges(
              Snapshot.open(nodeCache.getCachedOnlyReader(), published),
              changeSet,
              request,
              digests);
    } catch (NodeNotCachedException _) {
      // The lookups would fetch one table at a time.
      Snapshot snapshot = Snapshot.open(nodeCache, published);
      snapshot.prefetchTables(changeSet.listUsedTables());
      probes = admitChanges(snapshot, changeSet, request, digests);
    }
    return switch (screen.checkReads(
        intent, published, changeSet, probes, getCheckedVersion(request))) {
      case Verdict.Clear(long version) ->
          request.getIsUploading()
              ? Responses.createScreened(version)
              : submitCommit(
                  intent,
                  changeSet,
                  probes,
                  digests.describeWrites(Snapshot.open(nodeCache, published), changeSet),
                  request,
                  version);
      case Verdict.Conflict(String message) -> submitConflict(intent, changeSet, request, message);
      case Verdict.Undecided undecided -> {
        reservations.recordRound(intent.getIntent(), changeSet, request.getValidatedVersion());
        yield createNeedsValidation(published, undecided);
      }
    };
  }

  /** Throttles the first request of an attempt, and returns {@link RequestDigests#createProbes}. */
  private @Nullable List<Probe> admitChanges(
      Snapshot published, ChangeSet changeSet, SubmitRequest request, RequestDigests digests) {
    if (!request.hasScreenedVersion()
        && request.getValidatedVersion() == changeSet.readSet().baseVersion()) {
      throttle.checkWrite(published, changeSet);
    }
    return digests.createProbes(published, changeSet);
  }

  private SequencerResponse submitCommit(
      OpenIntent intent,
      ChangeSet changeSet,
      @Nullable List<Probe> probes,
      LoggedCommit writes,
      SubmitRequest request,
      long screenedVersion) {
    // The pack is then stored only beside the submitter's uploads.
    if (!store.requireWrites(WritePosition.parseList(request.getStorePositions()))) {
      return discardAttempt(
          intent,
          ErrorCode.UNAVAILABLE,
          "the store lacks writes of the submitting node, as after a restart on an older copy; nothing was applied");
    }
    if (expectedReruns.removeConflict(changeSet)) {
      intent.markUrgent();
    }
    SequencerResponse response =
        proposeCommit(intent, changeSet, probes, writes, request, screenedVersion);
    if (response.hasNeedsValidation()) {
      // The commits that left it undecided have been published since, so they can prove a conflict.
      RootPointer published = RootPointer.fromBytes(response.getNeedsValidation());
      return switch (screen.checkReads(intent, published, changeSet, probes, screenedVersion)) {
        case Verdict.Conflict(String message) ->
            submitConflict(intent, changeSet, request, message);
        case Verdict.Undecided undecided -> createNeedsValidation(published, undecided);
        case Verdict.Clear _ -> response;
      };
    }
    return response;
  }

  private static SequencerResponse createNeedsValidation(
      RootPointer published, Verdict.Undecided verdict) {
    return Responses.createNeedsValidation(published).toBuilder()
        .addAllUndecidedTableIds(
            verdict.reads().stream().map(read -> read.target().tableId()).toList())
        .build();
  }

  private SequencerResponse proposeCommit(
      OpenIntent intent,
      ChangeSet changeSet,
      @Nullable List<Probe> probes,
      LoggedCommit writes,
      SubmitRequest request,
      long screenedVersion) {
    AttachedPack attachedPack =
        request.hasDataPack()
            ? new AttachedPack(
                intent.getIntent().stagingPrefix().getDataPackKey(), request.getDataPack())
            : null;
    if (attachedPack != null) {
      attachedPack.verifyFiles(changeSet);
    }
    boolean readsOldNodes =
        changeSet.isMaintenance()
            && !changeSet.changes().stream().allMatch(Change.Compact.class::isInstance);
    String key = changeSet.isMaintenance() ? "" : intent.getIntent().key();
    KeyedChanges changes = new KeyedChanges(changeSet, key, attachedPack);
    PinnedNodes pinnedNodes = new PinnedNodes();
    for (int missCount = 0; ; missCount++) {
      // Users' tables are nearly always cached. A checkpoint skips what is not, without failing.
      if (missCount > 0 || readsOldNodes) {
        loadNodes(pinnedNodes.createPinningReader(nodeCache), changeSet, screenedVersion);
      }
      boolean mayBlock = missCount >= MAX_CACHE_MISSES;
      try {
        return serialSection.submitProposal(
            intent,
            new Proposal.Commit(
                changes,
                probes,
                writes,
                request.getValidatedVersion(),
                screenedVersion,
                request.getRecordsSchemaConflict(),
                mayBlock,
                pinnedNodes,
                request.getWrittenRowsList()));
      } catch (NodeNotCachedException e) {
        LOG.debug("attempt={} left the serial section", intent.getIntent().getAttemptId(), e);
      }
    }
  }

  /** The dry run reads one node at a time, so the tables are loaded concurrently before it. */
  private void loadNodes(NodeReader reader, ChangeSet changeSet, long screenedVersion) {
    Snapshot snapshot = Snapshot.open(reader, publisher.getSealedPointer());
    snapshot.prefetchTables(changeSet.listUsedTables());
    var _ =
        scheduler.mapConcurrently(
            changeSet.changes(),
            change -> {
              if (change instanceof Change.OnTable edit) {
                List<FileEntry.Key> keys =
                    edit instanceof Change.Compact compact ? compact.removed() : List.of();
                snapshot
                    .findTable(edit.target().name())
                    .ifPresent(table -> table.prefetchEdit(keys));
              }
              return true;
            });
    HeadEditor.warmUp(reader, publisher.getSealedPointer(), changeSet, screenedVersion);
  }

  private SequencerResponse submitConflict(
      OpenIntent intent, ChangeSet changeSet, SubmitRequest request, String message) {
    expectedReruns.addConflict(changeSet);
    intent.markUrgent();
    if (!request.getRecordsRowConflict()) {
      reservations.recordRound(intent.getIntent(), changeSet, request.getValidatedVersion());
      return discardAttempt(intent, ErrorCode.CONFLICT, message);
    }
    // Like a commit, a refusal is answered once its pack is published, so it survives the catalog.
    return serialSection.submitProposal(intent, new Proposal.Refuse(message));
  }

  private SequencerResponse discardAttempt(OpenIntent intent, ErrorCode code, String message) {
    return serialSection.submitProposal(
        intent, new Proposal.Discard(Responses.createError(code, message)));
  }
}
