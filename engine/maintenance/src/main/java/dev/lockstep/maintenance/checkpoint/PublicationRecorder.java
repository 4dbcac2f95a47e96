package dev.lockstep.maintenance.checkpoint;

import dev.lockstep.commit.HeadTracker;
import dev.lockstep.commit.warehouse.VersionMarker;
import dev.lockstep.format.root.RootPointer;
import dev.lockstep.maintenance.MaintenanceContext;
import org.jspecify.annotations.Nullable;

/**
 * Records in the store that the last pack of an idle warehouse was published, as the next pack
 * would. A catalog restore can then tell its loss from an interrupted upload. Not thread-safe.
 */
public final class PublicationRecorder {
  private final MaintenanceContext context;
  private @Nullable RootPointer previousRoot;
  private @Nullable RootPointer recordedRoot;

  public PublicationRecorder(MaintenanceContext context) {
    this.context = context;
  }

  /** Needs no catalog, which may just have been lost. */
  public void runStep() {
    RootPointer root =
        context.heads().findCachedHead().map(HeadTracker.CachedHead::pointer).orElse(null);
    if (root != null && root.equals(previousRoot) && !root.equals(recordedRoot)) {
      new VersionMarker(root.head().pack(), root.version(), root.version())
          .writeMarker(context.store());
      recordedRoot = root;
    }
    previousRoot = root;
  }
}
