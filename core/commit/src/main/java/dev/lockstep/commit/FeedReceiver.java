package dev.lockstep.commit;

import com.google.common.collect.Iterables;
import dev.lockstep.commit.witness.ConfirmedRoot;
import dev.lockstep.commit.witness.PendingRead;
import dev.lockstep.common.MonotonicClock;
import dev.lockstep.format.edit.DatasetUpdate;
import dev.lockstep.format.pack.NodeCache;
import dev.lockstep.format.pack.NodeRef;
import dev.lockstep.format.root.Dataset;
import dev.lockstep.format.root.RootPointer;
import dev.lockstep.format.root.Snapshot;
import dev.lockstep.format.schema.Identifiers;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Applies the feed's messages, whatever their transport. It keeps only facts about immutable roots,
 * so lost, late or reordered messages only cause cache misses. Thread-safe.
 */
public final class FeedReceiver {
  /** A node that is not sent a dataset's changes would otherwise read files that are long gone. */
  private static final Duration MAX_RECENT_AGE = Duration.ofSeconds(5);

  private static final int MAX_RECENT_DATASET_COUNT = 16_384;

  private record RecentDataset(RootPointer pointer, Dataset dataset, long arrivalNanos) {}

  private record Confirmation(RootPointer pointer, long startNanos) {}

  private final Map<String, RecentDataset> recentDatasets = new ConcurrentHashMap<>();
  private final Map<String, Confirmation> confirmationsByDataset = new ConcurrentHashMap<>();
  private final MonotonicClock clock;
  private final HeadTracker heads;
  private final NodeCache nodeCache;
  private final DatasetHints hints = new DatasetHints();

  public FeedReceiver(HeadTracker heads, NodeCache nodeCache, MonotonicClock clock) {
    this.clock = clock;
    this.heads = heads;
    this.nodeCache = nodeCache;
  }

  /** Caches the {@code updates} of a pack that may never be published. */
  public void applyUpdates(RootPointer pointer, List<DatasetUpdate> updates) {
    for (DatasetUpdate update : updates) {
      nodeCache.add(update.nodes());
      if (update.dataset() != null) {
        hints.addHint(pointer.root(), update.key(), update.dataset());
      }
    }
  }

  /** Like {@link #applyUpdates}, for a pointer that the sequencer has revealed. */
  public void applyPublication(RootPointer pointer, List<DatasetUpdate> updates) {
    applyUpdates(pointer, updates);
    heads.offer(pointer);
    for (DatasetUpdate update : updates) {
      if (update.dataset() != null) {
        addRecentDataset(pointer, update.key(), update.dataset());
      }
    }
  }

  /**
   * Like {@link HeadTracker#readLatest}, and caches what the witnesses know of {@code datasets}.
   */
  public RootPointer readLatest(List<String> datasets) {
    long startNanos = clock.getNanos();
    return applyConfirmation(heads.readLatest(datasets), startNanos);
  }

  /** Like {@link #readLatest}, without blocking. Empty if the catalog has no witnesses. */
  public Optional<PendingRead<RootPointer>> startLatestRead(List<String> datasets) {
    long startNanos = clock.getNanos();
    return heads
        .startLatestRead(datasets)
        .map(read -> read.mapResult(root -> applyConfirmation(root, startNanos)));
  }

  /**
   * Returns the result of another caller's {@link #readLatest} of {@code datasets} that began after
   * {@code receivedNanos}. A request that has waited since then could have made that read itself.
   */
  public Optional<RootPointer> findLatestSince(long receivedNanos, List<String> datasets) {
    Confirmation last = datasets.isEmpty() ? null : confirmationsByDataset.get(datasets.getFirst());
    return last != null
            && last.startNanos() - receivedNanos > 0
            && Iterables.all(datasets, key -> hints.findHint(last.pointer().root(), key) != null)
        ? Optional.of(last.pointer())
        : Optional.empty();
  }

  private RootPointer applyConfirmation(ConfirmedRoot root, long startNanos) {
    Confirmation confirmation = new Confirmation(root.pointer(), startNanos);
    root.datasets()
        .forEach(
            (key, dataset) -> {
              hints.addHint(root.pointer().root(), key, dataset);
              addRecentDataset(root.pointer(), key, dataset);
              confirmationsByDataset.merge(
                  key,
                  confirmation,
                  (known, added) -> known.startNanos() - startNanos > 0 ? known : added);
            });
    return root.pointer();
  }

  private void addRecentDataset(RootPointer pointer, String key, Dataset dataset) {
    if (recentDatasets.size() >= MAX_RECENT_DATASET_COUNT) {
      recentDatasets.clear();
      confirmationsByDataset.clear();
    }
    recentDatasets.merge(
        key,
        new RecentDataset(pointer, dataset, clock.getNanos()),
        (known, added) ->
            known.pointer().getSequence() > added.pointer().getSequence() ? known : added);
  }

  /** Opens the newest published version of the dataset {@code key} that has arrived recently. */
  public Optional<UnconfirmedSnapshot> openUnconfirmed(String key) {
    RecentDataset recent = recentDatasets.get(key);
    return recent == null || clock.hasElapsed(recent.arrivalNanos(), MAX_RECENT_AGE)
        ? Optional.empty()
        : Optional.of(
            new UnconfirmedSnapshot(Snapshot.open(nodeCache, recent.pointer()), recent.dataset()));
  }

  /** Returns whether the version of {@code root} is known to have exactly {@code dataset}. */
  public boolean hasDataset(NodeRef root, Dataset dataset) {
    return dataset.equals(hints.findHint(root, Identifiers.normalize(dataset.name())));
  }

  public Optional<Dataset> findHint(NodeRef root, String key) {
    return Optional.ofNullable(hints.findHint(root, key));
  }

  /** Adds the result of another node's {@link #findHint}. */
  public void addHint(NodeRef root, Dataset dataset) {
    hints.addHint(root, Identifiers.normalize(dataset.name()), dataset);
  }

  /** Lets {@code snapshot} skip the root manifest for the datasets that the feed has described. */
  public Snapshot addHints(Snapshot snapshot) {
    NodeRef root = snapshot.getRootRef();
    return snapshot.withDatasetHints(dataset -> hints.findHint(root, dataset));
  }
}
