package dev.lockstep.commit;

/** The connection on which a client waits for the outcome of its commit. Thread-safe. */
@FunctionalInterface
public interface ClientConnection {
  /** For work that has no client, or whose client's disconnect ends it by other means. */
  ClientConnection ALWAYS_OPEN = () -> true;

  /** Does not block. Once it has returned false, it always does. */
  boolean isOpen();
}
