package dev.lockstep.transaction.workspace;

import dev.lockstep.format.change.Change;
import dev.lockstep.format.edit.ProvisionalSnapshots;
import dev.lockstep.format.root.Snapshot;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Maintains the provisional snapshot of a growing list of changes. */
final class Overlay {
  /** Each layer adds a lookup to every read, and each rebuild applies all changes again. */
  private static final int MAX_LAYER_COUNT = 64;

  private final Supplier<Snapshot> base;
  private @Nullable Snapshot snapshot;
  private int appliedCount;
  private int layerCount;

  Overlay(Supplier<Snapshot> base) {
    this.base = base;
  }

  /** {@code changes} extends the list of the previous call, unless {@link #reset} came between. */
  Snapshot getSnapshot(List<Change> changes) {
    if (snapshot == null
        || (layerCount == MAX_LAYER_COUNT && appliedCount < changes.size())
        || sharesIndexWithAppliedTable(changes.subList(appliedCount, changes.size()))) {
      snapshot = base.get();
      appliedCount = 0;
      layerCount = 0;
    }
    if (appliedCount < changes.size()) {
      snapshot =
          ProvisionalSnapshots.apply(snapshot, changes.subList(appliedCount, changes.size()));
      appliedCount = changes.size();
      layerCount++;
    }
    return snapshot;
  }

  /** A table can share an index only in the layer that creates it. */
  private static boolean sharesIndexWithAppliedTable(List<Change> pendingChanges) {
    Set<Long> createdIds = new HashSet<>();
    for (Change change : pendingChanges) {
      if (change instanceof Change.CreateTable creation) {
        createdIds.add(creation.tableId());
      } else if (change instanceof Change.RestoreEntries restore
          && !createdIds.contains(restore.target().tableId())) {
        return true;
      }
    }
    return false;
  }

  void reset() {
    snapshot = null;
  }
}
