package dev.lockstep.commit.sequencer;

import dev.lockstep.format.FeatureSet;

/**
 * Keeps the first use of a feature from stopping the older nodes of a rolling upgrade. Safety does
 * not depend on it: a node that it misses refuses the root pointer.
 */
@FunctionalInterface
public interface FeatureGate {
  FeatureGate OPEN = _ -> {};

  /** Throws {@code INVALID_REQUEST} unless every member supports {@code features}. It may block. */
  void checkMembersSupport(FeatureSet features);
}
