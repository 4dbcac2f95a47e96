package dev.lockstep.server;

import java.util.ArrayDeque;
import java.util.Deque;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Closes components in the reverse order of their start, even if some fail. Thread-safe. */
final class ShutdownSequence implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(ShutdownSequence.class);

  private final Deque<AutoCloseable> components = new ArrayDeque<>();

  synchronized <T extends AutoCloseable> T add(T component) {
    components.push(component);
    return component;
  }

  @Override
  public synchronized void close() {
    while (!components.isEmpty()) {
      try {
        components.pop().close();
      } catch (Exception e) {
        LOG.warn("a component failed to stop", e);
      }
    }
  }
}
