package dev.lockstep.commit.election;

import org.slf4j.event.Level;

/**
 * Names a node.
 *
 * @param address where other nodes reach this node's sequencer; opaque to the commit protocol
 */
public record NodeIdentity(String name, String address) {
  /** Starts the name of a node that only warms up this process, on a warehouse in memory. */
  public static final String SYNTHETIC_NAME_PREFIX = "_warm-up";

  /** Returns the level at which a node logs its start and its terms as the sequencer. */
  public static Level getLogLevel(String name) {
    return name.startsWith(SYNTHETIC_NAME_PREFIX) ? Level.DEBUG : Level.INFO;
  }
}
