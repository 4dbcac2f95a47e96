package dev.lockstep.commit;

import dev.lockstep.format.root.Dataset;
import dev.lockstep.format.root.Snapshot;
import dev.lockstep.format.schema.Identifiers;
import java.util.Optional;

/**
 * A recent version of one dataset, which may not be the latest. A result that has read nothing else
 * is also the result at each version where that dataset is equal. Thread-safe.
 */
public final class UnconfirmedSnapshot {
  private final Snapshot snapshot;
  private final Dataset dataset;
  private volatile boolean hasOtherInput;

  UnconfirmedSnapshot(Snapshot source, Dataset dataset) {
    String key = Identifiers.normalize(dataset.name());
    this.dataset = dataset;
    // Without a hint, every other dataset is found through the root.
    this.snapshot =
        source
            .withDatasetHints(name -> name.equals(key) ? dataset : null)
            .withRootObserver(() -> hasOtherInput = true);
  }

  public Snapshot getSnapshot() {
    return snapshot;
  }

  /** Returns the dataset, unless the version number or another dataset has been read too. */
  public Optional<Dataset> findOnlyInput() {
    return hasOtherInput ? Optional.empty() : Optional.of(dataset);
  }
}
