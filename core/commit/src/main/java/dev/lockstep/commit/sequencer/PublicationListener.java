package dev.lockstep.commit.sequencer;

import dev.lockstep.format.edit.SealedPack;

/** Observes the sequencer's packs, in order, for the change feed. Methods must not block. */
@FunctionalInterface
public interface PublicationListener {
  /** Runs before {@code pack} is stored. It may never be published, so it can only fill caches. */
  default void onSealed(SealedPack pack) {}

  /**
   * Runs after the root pointer has reached or passed {@code pack}, before writers are answered.
   */
  void onPublished(SealedPack pack);
}
