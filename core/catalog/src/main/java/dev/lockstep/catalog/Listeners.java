package dev.lockstep.catalog;

import java.util.Set;
import java.util.concurrent.CopyOnWriteArraySet;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A thread-safe set of listeners, for {@link Catalog} implementations. */
public final class Listeners {
  private static final Logger LOG = LoggerFactory.getLogger(Listeners.class);

  private final Set<Runnable> registrations = new CopyOnWriteArraySet<>();

  public Catalog.Subscription add(Runnable listener) {
    // The wrapper gives each registration of one listener its own identity.
    Runnable registration = () -> runListener(listener);
    registrations.add(registration);
    return () -> registrations.remove(registration);
  }

  public boolean isEmpty() {
    return registrations.isEmpty();
  }

  /** Runs every listener on the calling thread. One that throws does not affect the others. */
  public void runAll() {
    registrations.forEach(Runnable::run);
  }

  private static void runListener(Runnable listener) {
    try {
      listener.run();
    } catch (RuntimeException e) {
      LOG.error("catalog listener failed", e);
    }
  }
}
