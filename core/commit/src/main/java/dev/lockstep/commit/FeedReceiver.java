package dev.lockstep.commit;

import dev.lockstep.commit.witness.ConfirmedRoot;
import dev.lockstep.format.edit.DatasetUpdate;
import dev.lockstep.format.pack.NodeCache;
import dev.lockstep.format.pack.NodeRef;
import dev.lockstep.format.root.RootPointer;
import dev.lockstep.format.root.Snapshot;
import java.util.List;

/**
 * Applies the feed's messages, whatever their transport. It keeps only facts about immutable roots,
 * so lost, late or reordered messages only cause cache misses. Thread-safe.
 */
public final class FeedReceiver {
  private final HeadTracker heads;
  private final NodeCache nodeCache;
  private final DatasetHints hints = new DatasetHints();

  public FeedReceiver(HeadTracker heads, NodeCache nodeCache) {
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
  }

  /**
   * Like {@link HeadTracker#readLatest}, and caches what the witnesses know of {@code datasets}.
   */
  public RootPointer readLatest(List<String> datasets) {
    ConfirmedRoot root = heads.readLatest(datasets);
    root.datasets().forEach((key, dataset) -> hints.addHint(root.pointer().root(), key, dataset));
    return root.pointer();
  }

  /** Lets {@code snapshot} skip the root manifest for the datasets that the feed has described. */
  public Snapshot addHints(Snapshot snapshot) {
    NodeRef root = snapshot.getRootRef();
    return snapshot.withDatasetHints(dataset -> hints.findHint(root, dataset));
  }
}
