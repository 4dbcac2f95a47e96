package dev.lockstep.commit.retention;

import java.time.Instant;

/** Chooses the version that a request reads. */
public sealed interface VersionSelector {
  /** Includes every commit that was acknowledged before the request. */
  record Latest() implements VersionSelector {}

  /** That version or a later one. */
  record AtLeast(long version) implements VersionSelector {}

  /** Exactly that version. */
  record Exact(long version) implements VersionSelector {}

  /** The version of a pin. */
  record Pinned(String pin) implements VersionSelector {}

  /** The version of a tag. */
  record Tagged(String tag) implements VersionSelector {}

  /** The version that was the latest at that time, by the sequencer's clock. */
  record AsOf(Instant timestamp) implements VersionSelector {}
}
