package dev.lockstep.query;

import static java.util.Objects.requireNonNull;

import dev.lockstep.common.LockstepException;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/** A signal that stops the statements of a context. Thread-safe; it cannot be reset. */
public final class Cancellation {
  private final Set<Runnable> listeners = ConcurrentHashMap.newKeySet();
  private final AtomicReference<@Nullable LockstepException> cause = new AtomicReference<>();

  /** Makes running and later statements fail with {@link QueryCancelledException}. */
  public void cancel() {
    cancel(new QueryCancelledException());
  }

  /** Makes running and later statements fail with {@code error}. Only the first call counts. */
  public void cancel(LockstepException error) {
    if (cause.compareAndSet(null, error)) {
      listeners.forEach(Runnable::run);
    }
  }

  /** Returns the error of the cancelled statements. The signal must be set. */
  public LockstepException getCause() {
    return requireNonNull(cause.get());
  }

  /** Throws the cause if the signal is set. */
  public void checkActive() {
    if (isCancelled()) {
      throw getCause();
    }
  }

  public boolean isCancelled() {
    return cause.get() != null;
  }

  /** Runs {@code listener} at least once if the signal is or gets set before its removal. */
  public void addListener(Runnable listener) {
    listeners.add(listener);
    if (isCancelled()) {
      listener.run();
    }
  }

  public void removeListener(Runnable listener) {
    listeners.remove(listener);
  }
}
