package dev.lockstep.commit.sequencer;

import dev.lockstep.catalog.Operation;
import dev.lockstep.catalog.TransactionResult.Applied;
import dev.lockstep.commit.outcome.OutcomeIndex;
import dev.lockstep.commit.outcome.OutcomeUpdate;
import dev.lockstep.commit.runtime.Signal;
import dev.lockstep.commit.sequencer.failover.StandbyFeed;
import dev.lockstep.commit.sequencer.intent.IntentTable;
import dev.lockstep.commit.warehouse.CatalogFreshness;
import dev.lockstep.commit.warehouse.LaterPacks;
import dev.lockstep.commit.warehouse.PackHistory;
import dev.lockstep.commit.warehouse.RootEntry;
import dev.lockstep.commit.warehouse.VersionMarker;
import dev.lockstep.commit.warehouse.WitnessSet;
import dev.lockstep.common.LockstepException;
import dev.lockstep.common.WritePosition;
import dev.lockstep.format.edit.SealedPack;
import dev.lockstep.format.pack.PackId;
import dev.lockstep.format.root.RootPointer;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Stores packs concurrently and publishes them in order. One transaction covers all consecutive
 * batches that are stored: it checks the epoch, swaps the root pointer and deletes their intents.
 * Nothing is acknowledged before that transaction is known to have been applied and a majority of
 * the witnesses has its pointer. Thread-safe.
 */
public final class Publisher {
  /** What a batch with outcomes adds to the warehouse. */
  record Content(SealedPack pack, OutcomeUpdate outcomes) {}

  private record Pending(Batch batch, @Nullable Content content, AtomicBoolean isStored) {}

  private static final Logger LOG = LoggerFactory.getLogger(Publisher.class);

  /** Keeps a transaction below the catalog's size limit. */
  public static final int MAX_INTENTS_PER_TRANSACTION = 1024;

  private static final Duration IDLE_TIMEOUT = Duration.ofMinutes(1);
  private static final Duration DISCOVERY_INTERVAL = Duration.ofSeconds(1);

  private final SequencerContext context;
  private final TermFence fence;
  private final IntentTable intents;
  private final OutcomeIndex outcomes;
  private final StandbyFeed standbyFeed;
  private final PackSizeLimit sizeLimit;
  private final Signal changed;
  private final Deque<Pending> pipeline = new ArrayDeque<>();

  /**
   * The highest sequence of a pack of this term whose {@link VersionMarker} is stored. A restore
   * reads only the newest marker, so that one covers all earlier packs.
   */
  private final AtomicLong markedSequence = new AtomicLong();

  private CompletableFuture<?> cacheUpdate = CompletableFuture.completedFuture(true);
  private volatile RootEntry published;
  private volatile RootPointer sealedPointer;
  private volatile @Nullable WitnessSet witnesses;
  private volatile Runnable progressListener = () -> {};

  Publisher(
      SequencerContext context,
      TermFence fence,
      RootEntry root,
      RootPointer start,
      IntentTable intents,
      OutcomeIndex outcomes,
      StandbyFeed standbyFeed,
      PackSizeLimit sizeLimit) {
    this.sizeLimit = sizeLimit;
    this.standbyFeed = standbyFeed;
    this.context = context;
    this.fence = fence;
    this.intents = intents;
    this.outcomes = outcomes;
    this.changed = new Signal(context.scheduler());
    this.published = root;
    this.witnesses = root.witnesses();
    this.sealedPointer = start;
    fence.addEndListener(changed::wakeWaiters);
  }

  /** Runs {@code listener} whenever batches have left the pipeline. */
  void setProgressListener(Runnable listener) {
    progressListener = listener;
  }

  RootPointer getPublishedPointer() {
    return published.pointer();
  }

  /** Returns the pointer of the latest pack, which only this node's cache may be able to read. */
  RootPointer getSealedPointer() {
    return sealedPointer;
  }

  synchronized int countBatches() {
    return pipeline.size();
  }

  synchronized boolean hasCapacity() {
    return pipeline.size() < PackHistory.MAX_UNPUBLISHED_PACKS;
  }

  /** Appends {@code batch} to the pipeline, which must have capacity. */
  void addBatch(Batch batch, @Nullable Content content) {
    Pending pending = new Pending(batch, content, new AtomicBoolean());
    RootPointer previous;
    synchronized (this) {
      fence.checkActive();
      previous = sealedPointer;
      if (content != null) {
        content.pack().holdInCache(context.nodeCache());
        sealedPointer = content.pack().getPointer();
      }
      pipeline.add(pending);
    }
    if (content == null) {
      var _ = batch.getIntentCreations().thenRun(() -> markStored(pending));
      return;
    }
    standbyFeed.offerPack(content.pack());
    notifyListener(() -> context.hooks().listener().onSealed(content.pack()));
    fence.startTask("storing a version marker", () -> storeMarker(content.pack()));
    fence.startTask(
        "storing a pack",
        () -> {
          context.witnesses().sendDelta(previous, content.pack());
          Map<String, byte[]> objects = content.pack().encodeObjects();
          // A successor adopts a stored pack, and finds its commits by their intents.
          var _ = fence.waitForResult(batch.getIntentCreations());
          objects.forEach((key, bytes) -> storeObject(batch, key, bytes));
          if (previous.head().pack().epoch() != fence.getEpoch()) {
            checkNotRestored();
          }
          markStored(pending);
        });
  }

  private void markStored(Pending pending) {
    pending.isStored().set(true);
    changed.wakeWaiters();
  }

  private void storeObject(Batch batch, String key, byte[] content) {
    try {
      context.store().putIfAbsent(key, content);
    } catch (LockstepException e) {
      if (TermStore.isRefusal(e)) {
        sizeLimit.recordRefusal(batch, content.length);
      }
      throw e;
    }
  }

  private void storeMarker(SealedPack pack) {
    new VersionMarker(pack.getPackId(), pack.getPointer().version(), published.pointer().version())
        .writeMarker(context.store());
    markedSequence.accumulateAndGet(pack.getPackId().sequence(), Math::max);
    changed.wakeWaiters();
  }

  private boolean isStoredAndMarked(Pending pending) {
    Content content = pending.content();
    return pending.isStored().get()
        && (content == null || content.pack().getPackId().sequence() <= markedSequence.get());
  }

  private void deleteEarlierMarkers(PackId publishedPack) {
    try {
      VersionMarker.deleteEarlierMarkers(context.store(), publishedPack);
    } catch (RuntimeException e) {
      LOG.warn("cannot delete old version markers: {}", e.getMessage());
    }
  }

  /**
   * A restore writes its fence and then looks for a new epoch. An epoch writes its first pack and
   * then looks for a fence, so at least one of them stops.
   */
  private void checkNotRestored() {
    Optional<PackId> restoreFence =
        LaterPacks.listPacks(context.store(), published.pointer()).findFence();
    if (restoreFence.isPresent()) {
      throw CatalogFreshness.createRefusal(restoreFence.get());
    }
  }

  /**
   * Makes the root entry name the catalog's current witnesses. Call it after the first publication.
   * Blocks until the term ends.
   */
  void followWitnesses() {
    do {
      try {
        if (!hasNewWitnesses()) {
          witnesses = context.witnesses().planWitnesses(witnesses);
        }
      } catch (LockstepException e) {
        LOG.debug("cannot discover the witnesses", e);
      }
      if (hasNewWitnesses()) {
        changed.wakeWaiters();
      }
    } while (!fence.waitForEnd(DISCOVERY_INTERVAL));
  }

  /** Blocks until the term ends. */
  void runPublications() {
    try {
      while (!fence.hasEnded()) {
        changed.waitUntil(
            () -> fence.hasEnded() || hasNewWitnesses() || !listPublishable().isEmpty(),
            IDLE_TIMEOUT);
        List<Pending> group = listPublishable();
        if (!group.isEmpty() || hasNewWitnesses()) {
          swapRoot(group);
          group.forEach(this::acknowledgeBatch);
          progressListener.run();
        }
      }
    } finally {
      fence.endTerm("publication stopped");
      releasePipeline();
    }
  }

  private boolean hasNewWitnesses() {
    return !Objects.equals(witnesses, published.witnesses());
  }

  private synchronized List<Pending> listPublishable() {
    List<Pending> group = new ArrayList<>();
    int intentCount = 0;
    for (Pending pending : pipeline) {
      intentCount += pending.batch().getResolutions().size();
      if (!isStoredAndMarked(pending) || intentCount > MAX_INTENTS_PER_TRANSACTION) {
        break;
      }
      group.add(pending);
    }
    return group;
  }

  private void swapRoot(List<Pending> group) {
    RootPointer next = published.pointer();
    List<Operation> operations = new ArrayList<>();
    for (Pending pending : group) {
      if (pending.content() != null) {
        next = pending.content().pack().getPointer();
      }
      pending
          .batch()
          .getResolutions()
          .forEach(resolution -> operations.add(resolution.intent().createDeletion()));
    }
    WitnessSet nextWitnesses = witnesses;
    List<WritePosition> storePositions = context.store().getWritePositions();
    operations.add(published.withStorePositions(storePositions).createSwap(next, nextWitnesses));
    Applied applied = fence.transact(operations);
    RootEntry swapped =
        new RootEntry(next, nextWitnesses, storePositions, applied.getRevision(RootEntry.PATH));
    var _ = context.witnesses().revealPointer(swapped);
    published = swapped;
  }

  private void acknowledgeBatch(Pending pending) {
    Content content = pending.content();
    if (content != null) {
      // The nodes stay readable until they are released, so no answer needs to wait for the cache.
      cacheUpdate = cacheUpdate.thenRunAsync(() -> cacheNodes(content.pack()), context.scheduler());
      outcomes.applyUpdate(content.outcomes());
      notifyListener(() -> context.hooks().listener().onPublished(content.pack()));
      PackId pack = content.pack().getPackId();
      if (pack.sequence() % VersionMarker.DELETION_INTERVAL == 0) {
        context.scheduler().execute(() -> deleteEarlierMarkers(pack));
      }
    }
    synchronized (this) {
      pipeline.remove();
    }
    pending
        .batch()
        .getResolutions()
        .forEach(resolution -> intents.removeIntent(resolution.intent(), resolution.toResponse()));
    pending.batch().getPublication().complete(published.pointer());
  }

  private void cacheNodes(SealedPack pack) {
    context.nodeCache().add(pack.getNodes());
    context.nodeCache().releaseUnpublished(pack.getPackId());
    context.candidateLoader().index().refreshCache(pack.getPointer());
  }

  private synchronized void releasePipeline() {
    for (Pending pending : pipeline) {
      if (pending.content() != null) {
        context.nodeCache().releaseUnpublished(pending.content().pack().getPackId());
      }
    }
  }

  /** The listener only feeds caches, so its failure must not stop commits. */
  private static void notifyListener(Runnable notification) {
    try {
      notification.run();
    } catch (RuntimeException e) {
      LOG.error("publication listener failed", e);
    }
  }
}
