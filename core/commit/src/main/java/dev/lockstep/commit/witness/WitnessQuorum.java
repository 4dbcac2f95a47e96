package dev.lockstep.commit.witness;

import dev.lockstep.commit.proto.DatasetReference;
import dev.lockstep.commit.proto.PackDelta;
import dev.lockstep.commit.proto.PublishedDatasets;
import dev.lockstep.commit.proto.WitnessRequest;
import dev.lockstep.commit.proto.WitnessResponse;
import dev.lockstep.commit.runtime.Deadline;
import dev.lockstep.commit.runtime.Scheduler;
import dev.lockstep.commit.warehouse.RootEntry;
import dev.lockstep.commit.warehouse.RootLowerBound;
import dev.lockstep.commit.warehouse.WitnessSet;
import dev.lockstep.common.Backoff;
import dev.lockstep.common.ErrorCode;
import dev.lockstep.common.LockstepException;
import dev.lockstep.format.Messages;
import dev.lockstep.format.edit.SealedPack;
import dev.lockstep.format.pack.NodeReader;
import dev.lockstep.format.pack.NodeRef;
import dev.lockstep.format.pack.PackId;
import dev.lockstep.format.root.Dataset;
import dev.lockstep.format.root.RootPointer;
import dev.lockstep.format.root.Snapshot;
import dev.lockstep.format.schema.Identifiers;
import dev.lockstep.storage.ObjectStore;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A node's client of the witnesses. Blocking and thread-safe. Without a majority, {@link
 * #revealPointer} and {@link #readLatest} throw {@code UNAVAILABLE}. See journal/witnesses.md.
 */
public final class WitnessQuorum {
  private static final Logger LOG = LoggerFactory.getLogger(WitnessQuorum.class);
  private static final Duration TIMEOUT = Duration.ofSeconds(5);
  private static final Duration RESEND_TIMEOUT = Duration.ofSeconds(1);
  private static final Duration CLOCK_TIMEOUT = Duration.ofMillis(250);
  private static final Backoff BACKOFF = new Backoff(Duration.ofMillis(10), Duration.ofMillis(200));

  // These bound the size of a request. Other datasets are found through the root manifest.
  private static final int MAX_DATASETS_PER_READ = 16;
  private static final int MAX_KEY_LENGTH = 255;

  private static final int MAX_CONCURRENT_REFILLS = 4;

  private final WitnessTransport transport;
  private final NodeReader nodeReader;
  private final Scheduler scheduler;
  private final RootLowerBound lowerBound;
  private final WitnessAdmission admission;
  private final SharedReads sharedReads;
  private final Semaphore refillPermits = new Semaphore(MAX_CONCURRENT_REFILLS);
  private final CompletableFuture<Boolean> activation = new CompletableFuture<>();
  private final AtomicReference<@Nullable WitnessSet> activeSet = new AtomicReference<>();

  public WitnessQuorum(
      WitnessTransport transport, NodeReader nodeReader, ObjectStore store, Scheduler scheduler) {
    this.lowerBound = new RootLowerBound(store);
    this.admission = new WitnessAdmission(lowerBound, scheduler);
    this.transport = transport;
    this.nodeReader = nodeReader;
    this.scheduler = scheduler;
    this.sharedReads = new SharedReads(this::startRead, scheduler);
  }

  /** Returns whether this node has seen a root entry that names witnesses. */
  public boolean isActive() {
    return activeSet.get() != null;
  }

  /** Returns a future that completes when {@link #isActive} first holds. */
  public CompletableFuture<?> getActivation() {
    return activation;
  }

  /**
   * Returns the set for the next root swap. A change takes two swaps: one that names the previous
   * witnesses too, and one that omits them.
   *
   * @param revealed the set of a root that {@link #revealPointer} has returned
   */
  public @Nullable WitnessSet planWitnesses(@Nullable WitnessSet revealed) {
    if (revealed != null && !revealed.previousIds().isEmpty()) {
      return revealed.withoutPrevious();
    }
    List<Integer> currentIds = revealed == null ? List.of() : revealed.ids();
    List<Integer> ids = transport.discoverWitnesses(currentIds);
    return ids.equals(currentIds)
        ? revealed
        : new WitnessSet(scheduler.getRandom().nextLong(), ids, currentIds);
  }

  /**
   * Returns the pointer of {@code root} once no later read can return an older one. Every pointer
   * from a root swap or a catalog read passes through here before anything is answered from it.
   */
  public RootPointer revealPointer(RootEntry root) {
    WitnessSet witnesses = root.witnesses();
    if (witnesses != null) {
      if (!witnesses.previousIds().isEmpty()) {
        // A witness that has answered for this incarnation refuses the previous one.
        mergePointer(
            new WitnessSet(witnesses.incarnation(), witnesses.previousIds(), List.of()), root);
      }
      mergePointer(witnesses, root);
      activeSet.set(witnesses);
      activation.complete(true);
    }
    return root.pointer();
  }

  private void mergePointer(WitnessSet witnesses, RootEntry root) {
    Supplier<CompletableFuture<QuorumRound.Result>> starter =
        () -> QuorumRound.startMerge(transport, witnesses, admission, root.pointer().toBytes());
    var _ = runRounds(witnesses, starter.get(), starter);
  }

  /** Returns a root at or after every revealed one, or empty unless {@link #isActive}. */
  public Optional<ConfirmedRoot> readLatest(List<String> datasetNames) {
    return startLatestRead(datasetNames).map(PendingRead::awaitResult);
  }

  /** Like {@link #readLatest}, without blocking. */
  public Optional<PendingRead<ConfirmedRoot>> startLatestRead(List<String> datasetNames) {
    WitnessSet witnesses = activeSet.get();
    if (witnesses == null) {
      return Optional.empty();
    }
    List<String> keys = toKeys(datasetNames);
    Supplier<CompletableFuture<QuorumRound.Result>> starter =
        () -> sharedReads.startRead(witnesses, keys);
    CompletableFuture<QuorumRound.Result> firstRound = starter.get();
    return Optional.of(
        new PendingRead<>(
            timeout ->
                scheduler.waitFor(firstRound, timeout)
                    && firstRound.resultNow() instanceof QuorumRound.Confirmed,
            () -> decodeRoot(witnesses, keys, runRounds(witnesses, firstRound, starter))));
  }

  private ConfirmedRoot decodeRoot(
      WitnessSet witnesses, List<String> keys, List<WitnessResponse> responses) {
    RootPointer pointer = RootPointer.fromBytes(responses.getFirst().getPointer());
    List<String> unknownKeys = new ArrayList<>(keys);
    Map<String, Dataset> datasets = new HashMap<>();
    for (WitnessResponse response : responses) {
      for (DatasetReference dataset : response.getDatasetsList()) {
        if (unknownKeys.remove(dataset.getKey()) && !dataset.getName().isEmpty()) {
          datasets.put(
              dataset.getKey(),
              new Dataset(dataset.getName(), NodeRef.decode(dataset.getRelationsList())));
        }
      }
    }
    if (!unknownKeys.isEmpty() && refillPermits.tryAcquire()) {
      scheduler.execute(() -> refillDatasets(witnesses, pointer, unknownKeys));
    }
    return new ConfirmedRoot(pointer, datasets);
  }

  /** Returns the monotonic clock of each witness that answers promptly, by its start id. */
  public Map<Long, Long> readClocks() {
    WitnessSet witnesses = activeSet.get();
    if (witnesses == null) {
      return Map.of();
    }
    List<CompletableFuture<byte[]>> calls =
        broadcastRequest(witnesses, WitnessRequest.newBuilder());
    scheduler.waitFor(
        CompletableFuture.allOf(calls.toArray(CompletableFuture[]::new)), CLOCK_TIMEOUT);
    Map<Long, Long> nanosByStartId = new HashMap<>();
    calls.stream()
        .filter(call -> call.state() == Future.State.SUCCESS)
        .map(call -> Messages.parse(WitnessResponse.parser(), call.resultNow()))
        .filter(response -> !response.getIsObsolete())
        .forEach(response -> nanosByStartId.put(response.getStartId(), response.getClockNanos()));
    return nanosByStartId;
  }

  /** Tells the witnesses which datasets {@code pack} changes, should it be published. */
  public void sendDelta(RootPointer previous, SealedPack pack) {
    WitnessSet witnesses = activeSet.get();
    if (witnesses != null) {
      PackDelta.Builder delta =
          PackDelta.newBuilder()
              .setPointer(pack.getPointer().toBytes())
              .setPreviousPointer(previous.toBytes());
      pack.getChangedDatasets()
          .forEach((key, dataset) -> delta.addDatasets(encodeDataset(key, dataset)));
      broadcastRequest(witnesses, WitnessRequest.newBuilder().setDelta(delta));
    }
  }

  private CompletableFuture<QuorumRound.Result> startRead(WitnessSet witnesses, List<String> keys) {
    return QuorumRound.startRead(transport, witnesses, admission, keys)
        .thenApply(this::applyLowerBound);
  }

  private QuorumRound.Result applyLowerBound(QuorumRound.Result result) {
    if (result instanceof QuorumRound.Confirmed(List<WitnessResponse> responses)) {
      Optional<PackId> missingPack =
          lowerBound.findMissingPack(RootPointer.fromBytes(responses.getFirst().getPointer()));
      if (missingPack.isPresent()) {
        return new QuorumRound.Failed(RootLowerBound.formatMissingPack(missingPack.get()));
      }
    }
    return result;
  }

  private List<WitnessResponse> runRounds(
      WitnessSet witnesses,
      CompletableFuture<QuorumRound.Result> firstRound,
      Supplier<CompletableFuture<QuorumRound.Result>> starter) {
    Deadline deadline = Deadline.createAfter(scheduler, TIMEOUT);
    for (int retryCount = 0; ; retryCount++) {
      switch (waitForRound(retryCount == 0 ? firstRound : starter.get())) {
        case QuorumRound.Confirmed(List<WitnessResponse> responses) -> {
          return responses;
        }
        case QuorumRound.Obsolete _ -> {
          activeSet.updateAndGet(
              active ->
                  active != null && active.incarnation() == witnesses.incarnation()
                      ? null
                      : active);
          throw new ObsoleteWitnessesException();
        }
        case QuorumRound.Failed(String cause) -> {
          // After a pause of this process, the first round alone says nothing about the witnesses.
          if (retryCount > 0 && deadline.hasPassed()) {
            throw new LockstepException(
                ErrorCode.UNAVAILABLE,
                "no majority of the catalog's witnesses confirms the latest version: " + cause);
          }
          scheduler.sleep(BACKOFF.getDelay(retryCount, scheduler.getRandom()));
        }
      }
    }
  }

  private QuorumRound.Result waitForRound(CompletableFuture<QuorumRound.Result> round) {
    try {
      if (scheduler.waitFor(round, RESEND_TIMEOUT)) {
        return round.resultNow();
      }
      sharedReads.abandonRounds(RESEND_TIMEOUT);
      return new QuorumRound.Failed("no response within " + RESEND_TIMEOUT);
    } finally {
      round.cancel(false);
    }
  }

  /** Supplies datasets that have not changed since the witnesses started, or missed a delta. */
  private void refillDatasets(WitnessSet witnesses, RootPointer pointer, List<String> keys) {
    try {
      Snapshot snapshot = Snapshot.open(nodeReader, pointer);
      PublishedDatasets.Builder published =
          PublishedDatasets.newBuilder().setSequence(pointer.getSequence());
      keys.forEach(key -> published.addDatasets(encodeDataset(key, snapshot.findDataset(key))));
      broadcastRequest(witnesses, WitnessRequest.newBuilder().setPublishedDatasets(published));
    } catch (RuntimeException e) {
      LOG.debug("cannot read datasets={} for the witnesses", keys, e);
    } finally {
      refillPermits.release();
    }
  }

  /** Sends no request twice: a lost one only leaves datasets or a clock unknown. */
  private List<CompletableFuture<byte[]>> broadcastRequest(
      WitnessSet witnesses, WitnessRequest.Builder request) {
    byte[] encoded = request.setIncarnation(witnesses.incarnation()).build().toByteArray();
    return witnesses.ids().stream().map(id -> transport.sendRequest(id, encoded)).toList();
  }

  private static List<String> toKeys(List<String> datasetNames) {
    List<String> keys = new ArrayList<>();
    for (String name : datasetNames) {
      String key = Identifiers.normalize(name);
      if (keys.size() < MAX_DATASETS_PER_READ
          && key.length() <= MAX_KEY_LENGTH
          && !keys.contains(key)) {
        keys.add(key);
      }
    }
    return keys;
  }

  private static DatasetReference encodeDataset(String key, Optional<Dataset> dataset) {
    DatasetReference.Builder reference = DatasetReference.newBuilder().setKey(key);
    dataset.ifPresent(
        found ->
            reference.setName(found.name()).addAllRelations(NodeRef.encode(found.relations())));
    return reference.build();
  }
}
