package dev.lockstep.commit.outcome;

import dev.lockstep.commit.outcome.OutcomeNodes.RunList;
import dev.lockstep.format.pack.NodeRef;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What one pack changes in the outcomes. It reaches the {@link OutcomeIndex} once published. */
public final class OutcomeUpdate {
  final NodeRef manifest;
  final RunList runs;
  final List<KeyOutcome> added;

  /** If set, all recent outcomes, {@code added} included, moved to the last of {@code runs}. */
  final @Nullable EliasFanoSet newRunFilter;

  OutcomeUpdate(
      NodeRef manifest, RunList runs, List<KeyOutcome> added, @Nullable EliasFanoSet newRunFilter) {
    this.manifest = manifest;
    this.runs = runs;
    this.added = List.copyOf(added);
    this.newRunFilter = newRunFilter;
  }

  /** Returns the new value of the head's outcomes reference. */
  public NodeRef getRef() {
    return manifest;
  }
}
