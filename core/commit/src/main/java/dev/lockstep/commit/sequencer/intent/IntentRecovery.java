package dev.lockstep.commit.sequencer.intent;

import com.google.protobuf.ByteString;
import dev.lockstep.commit.intent.ChangeSetSignatures;
import dev.lockstep.commit.intent.Intent;
import dev.lockstep.commit.proto.CommitProtos.AttemptReference;
import dev.lockstep.commit.proto.CommitProtos.SequencerRequest;
import dev.lockstep.commit.proto.CommitProtos.SequencerResponse;
import dev.lockstep.commit.request.ConflictRecording;
import dev.lockstep.commit.request.DataPackState;
import dev.lockstep.commit.request.ValidationLoop;
import dev.lockstep.commit.request.WriterDigester;
import dev.lockstep.commit.runtime.ConcurrencyLimiter;
import dev.lockstep.commit.sequencer.SequencerContext;
import dev.lockstep.commit.sequencer.TermFence;
import dev.lockstep.commit.sequencer.TermStore;
import dev.lockstep.common.LockstepException;
import dev.lockstep.format.change.ChangeSet;
import dev.lockstep.format.data.DataPack;
import dev.lockstep.storage.ObjectNotFoundException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Resolves the intents that their owners have stopped renewing.
 *
 * <p>It sends the requests that the owner would have sent, so it is safe if the owner was only
 * paused: the sequencer accepts whichever comes first. It records no conflict, because the owner
 * might have executed the request again; the client's retry decides.
 */
public final class IntentRecovery {
  private static final Logger LOG = LoggerFactory.getLogger(IntentRecovery.class);
  private static final int MAX_CONCURRENT_RECOVERIES = 1000;

  // A backlog of recoveries must not delay the catalog transactions that keep the term alive.
  // See journal/bugs/recoveries-end-each-term.md.
  private static final int MAX_CONCURRENT_READS = 32;
  private static final int MAX_CONCURRENT_DISCARDS = 4;

  /** Bounds how long a new term tries to roll attempts forward before it accepts requests. */
  private static final Duration INHERITED_RECOVERY_TIMEOUT = Duration.ofSeconds(2);

  private final SequencerContext context;
  private final TermFence fence;
  private final IntentTable intents;
  private final OverdueMarker marker;
  private final TermStore store;
  private final StoredLeaseAges leaseAges;
  private final Function<SequencerRequest.Builder, SequencerResponse> sequencer;
  private final Set<OpenIntent> activeRecoveries = ConcurrentHashMap.newKeySet();
  private final ConcurrencyLimiter readLimiter;
  private final ConcurrencyLimiter discardLimiter;

  /** Reads the stored lease ages, so it must be called before the term accepts requests. */
  public IntentRecovery(
      SequencerContext context,
      TermFence fence,
      IntentTable intents,
      OverdueMarker marker,
      TermStore store,
      Function<SequencerRequest.Builder, SequencerResponse> sequencer) {
    this.context = context;
    this.fence = fence;
    this.intents = intents;
    this.leaseAges = new StoredLeaseAges(fence, context.downtimeEstimator());
    this.marker = marker;
    this.store = store;
    this.sequencer = sequencer;
    this.readLimiter = new ConcurrencyLimiter(MAX_CONCURRENT_READS, context.scheduler());
    this.discardLimiter = new ConcurrencyLimiter(MAX_CONCURRENT_DISCARDS, context.scheduler());
    leaseAges.restoreAges(context.catalog(), intents.listAll());
  }

  /**
   * Resolves the intents that expired between terms. After a long outage they are already late, so
   * they go before the requests that have queued up.
   */
  public void resolveInheritedIntents() {
    CompletableFuture<?>[] resolutions =
        startRecoveries().stream().map(OpenIntent::getResolution).toArray(CompletableFuture[]::new);
    context.scheduler().waitFor(CompletableFuture.allOf(resolutions), INHERITED_RECOVERY_TIMEOUT);
    var _ = intents.discardAll(listOverdueIntents());
  }

  /** Blocks until the term ends. */
  public void runScans() {
    CompletableFuture<?> witnessActivation = context.witnesses().getActivation();
    do {
      var _ = startRecoveries();
      // A roll-forward needs the store and the serial section. A discard needs only the catalog.
      var _ = intents.discardAll(listOverdueIntents());
      if (store.isStalled()) {
        marker.markIntents(intents.listAll().stream().filter(OpenIntent::isInBatch).toList());
      }
      boolean hasWitnessClocks = witnessActivation.isDone();
      leaseAges.storeAges(intents.listAll());
      if (hasWitnessClocks) {
        fence.waitForEnd(StoredLeaseAges.INTERVAL);
      } else {
        // Ages without those clocks are useless after a restart, so they are replaced early.
        context.scheduler().waitFor(witnessActivation, StoredLeaseAges.INTERVAL);
      }
    } while (!fence.hasEnded());
  }

  /** Returns the expired intents. */
  private List<OpenIntent> startRecoveries() {
    List<OpenIntent> expired = intents.listAll().stream().filter(OpenIntent::hasExpired).toList();
    expired.forEach(this::startRecovery);
    return expired;
  }

  private List<OpenIntent> listOverdueIntents() {
    return intents.listAll().stream()
        .filter(intent -> intent.isOpen() && intent.getLeaseAge().isOverdue())
        .toList();
  }

  private void startRecovery(OpenIntent intent) {
    if (activeRecoveries.size() < MAX_CONCURRENT_RECOVERIES && activeRecoveries.add(intent)) {
      fence.startTask(
          "recovery",
          () -> {
            resolveIntent(intent);
            activeRecoveries.remove(intent);
          });
    }
  }

  /** After a transient failure the intent stays open, for the next scan. */
  private void resolveIntent(OpenIntent openIntent) {
    Intent intent = openIntent.getIntent();
    AttemptReference attempt =
        AttemptReference.newBuilder()
            .setKey(intent.key())
            .setAttemptId(intent.getAttemptId())
            .build();
    // Without a fingerprint, no node has authorized the files that the client staged.
    // A stored refusal becomes the outcome, whatever the request.
    if (intent.fingerprint() != null && intent.refusal() == null) {
      try {
        Optional<ByteString> signed = readLimiter.call(() -> readChangeSet(openIntent));
        if (signed.isPresent()) {
          SequencerResponse response = rollForward(intent, attempt, signed.get());
          LOG.info("recovery of attempt={}: {}", intent.getAttemptId(), response.getResultCase());
        }
        return;
      } catch (ObjectNotFoundException _) {
        LOG.info("discarding attempt={}, which has no data pack", intent.getAttemptId());
      } catch (RuntimeException e) {
        if (e instanceof LockstepException error && error.getCode().isRetryable()) {
          return;
        }
        LOG.warn("discarding attempt={}, which cannot be validated", intent.getAttemptId(), e);
      }
    }
    if (!discardLimiter.call(() -> intents.tryDiscard(openIntent))) {
      var _ = sequencer.apply(SequencerRequest.newBuilder().setDiscard(attempt));
    }
  }

  /** Returns empty if the intent was resolved, or the term ended, while the recovery waited. */
  private Optional<ByteString> readChangeSet(OpenIntent intent) {
    if (fence.hasEnded() || !intent.isOpen()) {
      return Optional.empty();
    }
    String packKey = intent.getIntent().stagingPrefix().getDataPackKey();
    return Optional.of(DataPack.readChangeSet(packKey, context.store().getObject(packKey)));
  }

  private SequencerResponse rollForward(
      Intent intent, AttemptReference attempt, ByteString signed) {
    ChangeSetSignatures.verifySignature(signed, intent);
    ChangeSet changeSet = ChangeSet.fromBytes(signed);
    return new ValidationLoop(
            sequencer, new WriterDigester(), context.nodeCache(), context.scheduler())
        .submitChanges(
            attempt,
            changeSet,
            new DataPackState.Stored(),
            context.hooks().recoveryChecker(),
            ConflictRecording.NONE);
  }
}
