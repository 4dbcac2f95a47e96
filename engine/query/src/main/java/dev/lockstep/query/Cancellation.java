package dev.lockstep.query;

import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/** A signal that stops the statements of a context. Thread-safe; it cannot be reset. */
public final class Cancellation {
  private final Set<Runnable> listeners = ConcurrentHashMap.newKeySet();
  private volatile boolean cancelled;

  /** Makes running and later statements fail with {@link QueryCancelledException}. */
  public void cancel() {
    cancelled = true;
    listeners.forEach(Runnable::run);
  }

  public boolean isCancelled() {
    return cancelled;
  }

  /** Runs {@code listener} at least once if the signal is or gets set before its removal. */
  public void addListener(Runnable listener) {
    listeners.add(listener);
    if (cancelled) {
      listener.run();
    }
  }

  public void removeListener(Runnable listener) {
    listeners.remove(listener);
  }
}
