package dev.lockstep.commit;

import static com.google.common.base.Preconditions.checkState;
import static dev.lockstep.commit.ResponseReader.createDiscardedError;
import static dev.lockstep.commit.ResponseReader.createError;
import static dev.lockstep.commit.ResponseReader.readOutcome;
import static java.util.stream.Collectors.toMap;

import com.google.protobuf.ByteString;
import dev.lockstep.commit.election.LeaseLocator;
import dev.lockstep.commit.intent.ScopedKey;
import dev.lockstep.commit.outcome.Fingerprint;
import dev.lockstep.commit.outcome.KeyOutcome;
import dev.lockstep.commit.outcome.Outcome;
import dev.lockstep.commit.proto.CommitProtos.AttemptReference;
import dev.lockstep.commit.proto.CommitProtos.LockRowsRequest;
import dev.lockstep.commit.proto.CommitProtos.LockedRow;
import dev.lockstep.commit.proto.CommitProtos.OpenRequest;
import dev.lockstep.commit.proto.CommitProtos.OpenTicket;
import dev.lockstep.commit.proto.CommitProtos.RenewRequest;
import dev.lockstep.commit.proto.CommitProtos.SequencerRequest;
import dev.lockstep.commit.proto.CommitProtos.SequencerResponse;
import dev.lockstep.commit.request.ConflictChecker;
import dev.lockstep.commit.request.ConflictRecording;
import dev.lockstep.commit.request.DataPackState;
import dev.lockstep.commit.request.DataPackUploader;
import dev.lockstep.commit.request.Responses;
import dev.lockstep.commit.request.SequencerClient;
import dev.lockstep.commit.request.ValidationLoop;
import dev.lockstep.commit.request.WriterDigester;
import dev.lockstep.commit.runtime.Deadline;
import dev.lockstep.commit.runtime.Scheduler;
import dev.lockstep.common.ErrorCode;
import dev.lockstep.common.LockstepException;
import dev.lockstep.common.WritePosition;
import dev.lockstep.format.change.ChangeSet;
import dev.lockstep.format.change.ColumnHashes;
import dev.lockstep.format.change.PendingVersion;
import dev.lockstep.format.change.TableRead;
import dev.lockstep.format.data.StagingPrefix;
import dev.lockstep.format.filter.KeyHashes;
import dev.lockstep.format.pack.NodeReader;
import dev.lockstep.format.root.Snapshot;
import dev.lockstep.format.schema.Identifiers;
import dev.lockstep.storage.ObjectStore;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The writer's side of the commit protocol, on every node. Blocking and thread-safe.
 *
 * <p>Every method follows a sequencer failover. After {@code UNAVAILABLE} or {@code
 * OUTCOME_UNKNOWN}, the client may send the same request with the same key to any node.
 */
public final class Committer {

  private static final Logger LOG = LoggerFactory.getLogger(Committer.class);

  /** Longer than an intent's lease, so that a retry outlasts the attempt of a dead writer. */
  private static final Duration OPEN_TIMEOUT = Duration.ofSeconds(15);

  private static final Duration SUBMIT_TIMEOUT = Duration.ofSeconds(20);
  private static final Duration SHORT_TIMEOUT = Duration.ofSeconds(5);

  private final String nodeName;
  private final SequencerClient client;
  private final LeaseLocator locator;
  private final AttemptRenewer renewer;
  private final ObjectStore store;
  private final DataPackUploader uploader;
  private final WriterDigester digester;
  private final DeferredOpener opener;
  private final NodeReader nodeReader;
  private final Scheduler scheduler;
  private final String principal;

  Committer(
      String nodeName,
      SequencerClient client,
      LeaseLocator locator,
      AttemptRenewer renewer,
      ObjectStore store,
      NodeReader nodeReader,
      Scheduler scheduler) {
    this.nodeName = nodeName;
    this.client = client;
    this.locator = locator;
    this.renewer = renewer;
    this.store = store;
    this.uploader = new DataPackUploader(store, scheduler);
    this.digester = new WriterDigester();
    this.opener = new DeferredOpener(client, renewer, scheduler);
    this.nodeReader = nodeReader;
    this.scheduler = scheduler;
    this.principal = ScopedKey.SHARED_PRINCIPAL;
  }

  private Committer(Committer shared, String principal) {
    this.nodeName = shared.nodeName;
    this.client = shared.client;
    this.locator = shared.locator;
    this.renewer = shared.renewer;
    this.store = shared.store;
    this.uploader = shared.uploader;
    this.digester = shared.digester;
    this.opener = shared.opener;
    this.nodeReader = shared.nodeReader;
    this.scheduler = shared.scheduler;
    this.principal = principal;
  }

  /** Returns a committer whose idempotency keys are those of {@code newPrincipal}. */
  public Committer withPrincipal(String newPrincipal) {
    return new Committer(this, newPrincipal);
  }

  /**
   * Opens an attempt that this node renews until it is submitted or closed. Waits while another
   * attempt for {@code key} is open.
   *
   * @throws KeyReusedException if the key has an outcome for another fingerprint
   */
  public OpenResult openAttempt(String key, Fingerprint fingerprint) {
    return openAttempt(key, fingerprint, "", ClientConnection.ALWAYS_OPEN);
  }

  /**
   * Like {@link #openAttempt(String, Fingerprint)}, for a client that may disconnect. From then on
   * no attempt is opened, and an open one is renewed only while a retry of the request waits for
   * it.
   *
   * @param dataset the commit's main dataset, for a fair share under overload; empty if unknown
   */
  public OpenResult openAttempt(
      String key, Fingerprint fingerprint, String dataset, ClientConnection connection) {
    return sendOpen(createOpenRequest(key, fingerprint, dataset), 0, connection);
  }

  /**
   * Like {@link #openAttempt(String, Fingerprint, String, ClientConnection)}, but may send nothing
   * yet, so that a small commit takes one request. While the attempt {@link Attempt#isDeferred},
   * its key may have an outcome, and {@link #completeOpen} must precede the storing of any object.
   */
  public OpenResult deferAttempt(
      String key, Fingerprint fingerprint, String dataset, ClientConnection connection) {
    OpenRequest.Builder open = createOpenRequest(key, fingerprint, dataset);
    Optional<OpenTicket> ticket = opener.findTicket();
    if (ticket.isEmpty()) {
      return sendOpen(open, 0, connection);
    }
    String attemptId = StagingPrefix.generate(scheduler.getRandom()).attemptId();
    SequencerResponse assumed =
        Responses.createOpened(attemptId).toBuilder().setAcceptsDataPack(true).build();
    Attempt attempt = createAttempt(open, fingerprint, assumed, connection);
    attempt.setDeferredOpen(open.setAttemptId(attemptId).setTicket(ticket.get()).build());
    return new OpenResult.Opened(attempt);
  }

  /**
   * Makes the intent of {@code attempt} durable. Thread-safe.
   *
   * @throws LockstepException if it stays deferred, as when its key has an outcome
   */
  public void completeOpen(Attempt attempt) {
    synchronized (attempt) {
      if (!attempt.isDeferred()) {
        return;
      }
      SequencerResponse response =
          attempt.isOrphaned()
              ? Responses.ABSENT
              : opener.openAttempt(attempt, Deadline.createAfter(scheduler, OPEN_TIMEOUT));
      if (!response.hasOpened()) {
        throw response.hasError() ? createError(response) : createDiscardedError(attempt, null);
      }
    }
  }

  /** Opens an attempt under a generated key, for work that no client retries. */
  public Attempt openMaintenanceAttempt() {
    String key = "maintenance-" + StagingPrefix.generate(scheduler.getRandom()).attemptId();
    OpenRequest.Builder open =
        createOpenRequest(scopeKey(key)).setFingerprint(0).setIsMaintenance(true);
    return switch (sendOpen(open, 0, ClientConnection.ALWAYS_OPEN)) {
      case OpenResult.Opened(Attempt attempt) -> attempt;
      case OpenResult.Finished _ -> throw new IllegalStateException("duplicate random key=" + key);
    };
  }

  /**
   * Opens an attempt for a client that stages its own files. The client keeps it open with {@link
   * #renewAttempt} and commits it through {@link #resumeAttempt}, so the caller must not close it.
   *
   * @throws LockstepException with {@code UNAVAILABLE} while another attempt for the key is open
   */
  public OpenResult openClientAttempt(String key) {
    return sendOpen(createOpenRequest(scopeKey(key)), 0, ClientConnection.ALWAYS_OPEN);
  }

  /**
   * Opens an attempt whose content is not known yet. This node renews it until the caller closes it
   * or passes it to {@link #assignFingerprint}.
   */
  public OpenResult openInteractiveAttempt(String key) {
    OpenResult result =
        sendOpen(
            createOpenRequest(scopeKey(key)).setIsInteractive(true),
            0,
            ClientConnection.ALWAYS_OPEN);
    if (result instanceof OpenResult.Opened(Attempt attempt)) {
      renewer.addAttempt(attempt);
    }
    return result;
  }

  /**
   * Replaces an interactive {@code attempt} with one that can be submitted.
   *
   * @param startTime the transaction's {@code now()}, which its outcome records
   */
  public Attempt assignFingerprint(Attempt attempt, Fingerprint fingerprint, Instant startTime) {
    renewer.removeAttempt(attempt);
    OpenResult result =
        sendClaim(
            createOpenRequest(attempt.getScopedKey())
                .setStartTimeNanos(Instant.EPOCH.until(startTime).toNanos()),
            attempt.getId(),
            fingerprint,
            ClientConnection.ALWAYS_OPEN);
    attempt.markFinished();
    if (result instanceof OpenResult.Opened(Attempt resumed)) {
      return resumed;
    }
    throw new LockstepException(
        ErrorCode.ATTEMPT_DISCARDED,
        "another attempt has finished idempotency key '%s'; retry".formatted(attempt.getKey()));
  }

  /**
   * Keeps a client's attempt open for another 10 seconds.
   *
   * @return false if the attempt has been committed, refused or discarded
   */
  public boolean renewAttempt(String key, String attemptId) {
    return sendRenewal(createReference(key, attemptId));
  }

  private boolean sendRenewal(AttemptReference attempt) {
    RenewRequest.Builder renewal =
        RenewRequest.newBuilder().addAttempts(attempt).setFromClient(true);
    return sendLinearizably(SequencerRequest.newBuilder().setRenew(renewal)).hasPending();
  }

  /** Discards a client's attempt, unless it is already resolved. */
  public void abandonAttempt(String key, String attemptId) {
    sendLinearizably(SequencerRequest.newBuilder().setDiscard(createReference(key, attemptId)));
  }

  /**
   * Takes over a client's attempt, like {@link #openAttempt}. Only one call can take it over; any
   * other waits for the outcome.
   *
   * @throws LockstepException with {@code ATTEMPT_DISCARDED} if the attempt is not open
   */
  public OpenResult resumeAttempt(
      String key, String attemptId, Fingerprint fingerprint, ClientConnection connection) {
    return sendClaim(createOpenRequest(scopeKey(key)), attemptId, fingerprint, connection);
  }

  private OpenResult sendClaim(
      OpenRequest.Builder open,
      String attemptId,
      Fingerprint fingerprint,
      ClientConnection connection) {
    return sendOpen(
        open.setFingerprint(fingerprint.value()).setClaimedAttemptId(attemptId),
        locator.readLatestLease().epoch(),
        connection);
  }

  /**
   * Waits for the earlier attempts that update the rows named {@code locks}, and returns those that
   * they have written after {@code baseVersion}. The locks end with the submit, which should follow
   * at once.
   */
  public Map<ByteString, PendingRow> lockRows(
      Attempt attempt, Set<ByteString> locks, long baseVersion) {
    completeOpen(attempt);
    LockRowsRequest.Builder request =
        LockRowsRequest.newBuilder()
            .setAttempt(attempt.toReference())
            .addAllLocks(locks)
            .setBaseVersion(baseVersion);
    SequencerResponse response =
        sendAttemptRequest(
            attempt, SequencerRequest.newBuilder().setLockRows(request), SUBMIT_TIMEOUT);
    return response.getLockedRowsList().stream()
        .collect(
            toMap(
                LockedRow::getLock,
                row ->
                    new PendingRow(
                        new PendingVersion(response.getEpoch(), row.getVersion()), row.getRow())));
  }

  /** Commits {@code changeSet}, or records any conflict as the outcome of the key. */
  public Outcome submit(Attempt attempt, ChangeSet changeSet, ConflictChecker checker) {
    return submit(attempt, changeSet, checker, ConflictRecording.ALL);
  }

  /**
   * Commits {@code changeSet} or records a conflict, and returns the key's durable outcome.
   *
   * @throws UnrecordedConflictException for a conflict that {@code recording} excludes
   * @throws LockstepException with {@code OUTCOME_UNKNOWN} if the commit may still take effect;
   *     with any other code if the attempt was discarded without an outcome
   */
  public Outcome submit(
      Attempt attempt, ChangeSet changeSet, ConflictChecker checker, ConflictRecording recording) {
    return submit(attempt, changeSet, new DataPackState.Stored(), checker, recording);
  }

  /**
   * Stores {@code dataPack} and submits {@code changeSet}, which must be the one in that pack. A
   * small pack is left to the sequencer, so that the commit waits for one PUT and not for two in
   * sequence. See journal/commit-latency.md.
   *
   * @see #submit(Attempt, ChangeSet, ConflictChecker, ConflictRecording)
   */
  public Outcome uploadAndSubmit(
      Attempt attempt,
      ChangeSet changeSet,
      byte[] dataPack,
      ConflictChecker checker,
      ConflictRecording recording) {
    boolean attaches =
        attempt.canAttachDataPack()
            && changeSet.canEmbedFiles()
            && dataPack.length <= DataPackUploader.MAX_ATTACHED_PACK_BYTES;
    if (!attaches || attempt.isOrphaned()) {
      completeOpen(attempt);
    }
    DataPackState state = uploader.attachOrUpload(attempt.getStagingPrefix(), dataPack, attaches);
    return submit(attempt, changeSet, state, checker, recording);
  }

  private Outcome submit(
      Attempt attempt,
      ChangeSet changeSet,
      DataPackState dataPack,
      ConflictChecker checker,
      ConflictRecording recording) {
    return finishAttempt(
        attempt,
        loop ->
            loop.submitChanges(
                attempt.toReference(),
                changeSet,
                dataPack,
                translateFailures(attempt, checker),
                recording));
  }

  /** Records a conflict that the writer has found by itself, and returns the key's outcome. */
  public Outcome recordConflict(Attempt attempt, String message) {
    return finishAttempt(attempt, loop -> loop.submitConflict(attempt.toReference(), message));
  }

  private Outcome finishAttempt(
      Attempt attempt, Function<ValidationLoop, SequencerResponse> submission) {
    checkState(attempt.getFingerprint() != null, "attempt=%s was not resumed", attempt.getId());
    checkState(attempt.markFinished(), "attempt=%s was submitted or closed", attempt.getId());
    SequencerResponse response;
    try {
      response =
          submission.apply(
              new ValidationLoop(
                  request ->
                      sendAttemptRequest(attempt, completeSubmit(attempt, request), SUBMIT_TIMEOUT),
                  digester,
                  nodeReader,
                  scheduler));
    } catch (RuntimeException e) {
      throw new LockstepException(
          ErrorCode.OUTCOME_UNKNOWN,
          "the commit with key '%s' may or may not take effect; resend it with the same key: %s"
              .formatted(attempt.getKey(), e.getMessage()),
          e);
    } finally {
      renewer.removeAttempt(attempt);
    }
    if (response.hasFinished()) {
      // An outcome of an early release names no attempt, and only a deferred one can meet it here.
      if (KeyOutcome.fromProto(response.getFinished()).isFromOtherAttempt(attempt.getId())
          || (attempt.isDeferred() && response.getFinished().getAttemptHash() == 0)) {
        attempt.markSuperseded();
      }
      return readOutcome(response, attempt.getKey(), attempt.getFingerprint());
    }
    if (response.hasAbsent()) {
      throw createDiscardedError(attempt, null);
    }
    LockstepException error = createError(response);
    throw error.getCode() == ErrorCode.CONFLICT
        ? new UnrecordedConflictException(error.getMessage())
        : error;
  }

  /** The exact check reads the attempt's staged files. */
  private ConflictChecker translateFailures(Attempt attempt, ConflictChecker checker) {
    return new ConflictChecker() {
      @Override
      public Optional<String> findConflict(
          ChangeSet changeSet, long validatedVersion, Snapshot snapshot) {
        try {
          return checker.findConflict(changeSet, validatedVersion, snapshot);
        } catch (LockstepException e) {
          throw translateFailure(attempt, e);
        }
      }

      @Override
      public Map<Integer, ColumnHashes> hashWrittenValues(ChangeSet changeSet) {
        return checker.hashWrittenValues(changeSet);
      }

      @Override
      public Map<Long, KeyHashes> hashReadKeys(
          List<TableRead> reads, long version, long maxRowCount) {
        return checker.hashReadKeys(reads, version, maxRowCount);
      }
    };
  }

  /**
   * Returns the error to report for {@code failure} of a read of the files of {@code attempt},
   * which the caller has not closed. Recovery discards the attempt of a node that is paused or cut
   * off, and cleanup then deletes those files.
   */
  public LockstepException translateFailure(Attempt attempt, LockstepException failure) {
    if (failure.getCode() != ErrorCode.DATA_CORRUPTED || attempt.isDeferred()) {
      return failure;
    }
    try {
      return sendRenewal(attempt.toReference()) ? failure : createDiscardedError(attempt, failure);
    } catch (LockstepException e) {
      e.addSuppressed(failure);
      return e;
    }
  }

  /** Returns the state of {@code key}, linearizably. */
  public KeyState findOutcome(String key) {
    SequencerResponse response =
        sendLinearizably(SequencerRequest.newBuilder().setLookup(scopeKey(key).encode()));
    return switch (response.getResultCase()) {
      case FINISHED -> new KeyState.Finished(readOutcome(response, key, null));
      case PENDING -> new KeyState.Pending();
      case ABSENT -> new KeyState.Absent();
      default -> throw createError(response);
    };
  }

  /** Returns the outcome of {@code key} with its fingerprint, if the key has finished. */
  public Optional<KeyOutcome> findRecordedOutcome(String key) {
    SequencerResponse response =
        sendLinearizably(SequencerRequest.newBuilder().setLookup(scopeKey(key).encode()));
    return switch (response.getResultCase()) {
      case FINISHED -> Optional.of(KeyOutcome.fromProto(response.getFinished()));
      case PENDING, ABSENT -> Optional.empty();
      default -> throw createError(response);
    };
  }

  private OpenResult sendOpen(
      OpenRequest.Builder open, long minEpoch, ClientConnection connection) {
    // An attempt opened after its client has timed out would block that client's next retry for a
    // whole lease, which would time out in turn. Only a node, which completes its attempt, waits.
    boolean waitsForOpenAttempt = open.hasFingerprint() || open.getIsInteractive();
    SequencerRequest request =
        SequencerRequest.newBuilder().setMinEpoch(minEpoch).setOpen(open).build();
    Deadline deadline = Deadline.createAfter(scheduler, OPEN_TIMEOUT);
    SequencerResponse response;
    do {
      response = opener.recordResponse(client.sendRequest(request, deadline, connection::isOpen));
    } while (response.hasPending() && waitsForOpenAttempt && !deadline.hasPassed());
    String key = ScopedKey.decode(open.getKey()).key();
    Fingerprint fingerprint = open.hasFingerprint() ? new Fingerprint(open.getFingerprint()) : null;
    return switch (response.getResultCase()) {
      case OPENED -> {
        Attempt attempt = createAttempt(open, fingerprint, response, connection);
        if (fingerprint != null) {
          renewer.addAttempt(attempt);
        }
        yield new OpenResult.Opened(attempt);
      }
      case FINISHED -> new OpenResult.Finished(readOutcome(response, key, fingerprint));
      case PENDING ->
          throw new LockstepException(
              ErrorCode.UNAVAILABLE,
              "another attempt with idempotency key '%s' is in progress; retry".formatted(key));
      case ABSENT ->
          throw new LockstepException(
              ErrorCode.ATTEMPT_DISCARDED,
              "attempt '%s' of key '%s' is not open; open a new one and upload the files again"
                  .formatted(open.getClaimedAttemptId(), key));
      default -> throw createError(response);
    };
  }

  private Attempt createAttempt(
      OpenRequest.Builder open,
      @Nullable Fingerprint fingerprint,
      SequencerResponse response,
      ClientConnection connection) {
    return new Attempt(
        ScopedKey.decode(open.getKey()),
        new StagingPrefix(response.getOpened()),
        fingerprint,
        open.getOwnerToken(),
        response.getEpoch(),
        response.getAcceptsDataPack(),
        connection,
        this::discardAttempt);
  }

  private void discardAttempt(Attempt attempt) {
    renewer.removeAttempt(attempt);
    if (attempt.isDeferred()) {
      return;
    }
    try {
      sendAttemptRequest(
          attempt, SequencerRequest.newBuilder().setDiscard(attempt.toReference()), SHORT_TIMEOUT);
    } catch (LockstepException e) {
      LOG.info("attempt={} is left to recovery: {}", attempt.getId(), e.getMessage());
    }
  }

  private SequencerResponse sendAttemptRequest(
      Attempt attempt, SequencerRequest.Builder request, Duration timeout) {
    return opener.sendRequest(attempt, request, Deadline.createAfter(scheduler, timeout));
  }

  /** Excludes the sequencers that were deposed before this call, whose answers could be stale. */
  private SequencerResponse sendLinearizably(SequencerRequest.Builder request) {
    return client.sendRequest(
        request.setMinEpoch(locator.readLatestLease().epoch()).build(),
        Deadline.createAfter(scheduler, SHORT_TIMEOUT));
  }

  private OpenRequest.Builder createOpenRequest(ScopedKey key) {
    return OpenRequest.newBuilder()
        .setKey(key.encode())
        .setOwnerName(nodeName)
        .setOwnerToken(scheduler.getRandom().nextLong());
  }

  private OpenRequest.Builder createOpenRequest(
      String key, Fingerprint fingerprint, String dataset) {
    return createOpenRequest(scopeKey(key))
        .setFingerprint(fingerprint.value())
        .setDataset(Identifiers.normalize(dataset));
  }

  private AttemptReference createReference(String key, String attemptId) {
    return AttemptReference.newBuilder()
        .setKey(scopeKey(key).encode())
        .setAttemptId(attemptId)
        .build();
  }

  private ScopedKey scopeKey(String key) {
    return new ScopedKey(principal, key);
  }

  private SequencerRequest.Builder completeSubmit(
      Attempt attempt, SequencerRequest.Builder request) {
    if (request.hasSubmit()) {
      request
          .getSubmitBuilder()
          .addAllWrittenRows(attempt.getWrittenRows())
          .setStorePositions(WritePosition.formatList(store.getWritePositions()));
    }
    return request;
  }
}
